package router

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// Send implements dynamo.Table. It marks the requests of announced keys, so that they give way here too when links are full.
// A router that has missed an announcement loses only that: leaders have their own copy.
func (t *table) Send(req *wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	event := t.preparation.Load()
	req.Announced = event != nil && event.Names(t.date().UnixMilli(), req)
	t.Table.Send(req, deadline, gone, answer)
}

// heardOfPreparation takes the digest of a table's. A new one is fetched now, since control may be down when the event begins.
func (ts *tables) heardOfPreparation(name string, digest uint64) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	if l := ts.loads[name]; l != nil {
		l.doubted = true
	}
	if t := ts.known[name]; t != nil && t.preparation.Load().Digest() != digest {
		ts.recheckSoon(t)
	}
}
