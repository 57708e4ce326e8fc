package dynamo

import (
	"strconv"
	"time"

	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
)

// wantsTiming reports whether the client has asked where its request's time goes.
//
// The answer tells a slow queue from a slow disk or network, and makes nothing faster. It is off by default because it adds to
// every reply, at a cost that was not measured. Ask for it while you look into latency, as the benchmarks do.
// It has no journal entry of its own.
func (c *call) wantsTiming() bool { return len(c.http.Header.Get("x-heatsink-timing")) > 0 }

// tellTiming answers that in a Server-Timing header, in milliseconds. The timing is of the request's last
// try, and nil if none was asked for. The router has all the rest, such as a wait for a leader.
func (c *call) tellTiming(t *wire.Timing) {
	if t == nil {
		return
	}
	text := make([]byte, 0, 160)
	add := func(name string, nanoseconds int64) {
		text = strconv.AppendFloat(append(text, name...), float64(max(nanoseconds, 0))/1e6, 'f', 3, 64)
	}
	add("router;dur=", int64(time.Since(c.start)-t.Total()))
	add(", network;dur=", t.Network)
	add(", queue;dur=", t.Queue)
	add(", tokens;dur=", t.Tokens)
	add(", disk;dur=", t.Disk)
	add(", log;dur=", t.Log)
	add(", execute;dur=", t.Execute)
	httpd.AddField(c.http, "Server-Timing", text)
}
