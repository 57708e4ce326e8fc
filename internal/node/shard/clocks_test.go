package shard

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestOneWrongClockBesideADeadNodeDecidesNothingAboutAUUIDv7(t *testing.T) {
	const now, hour = int64(1_800_000_000_000), int64(time.Hour / time.Millisecond)
	for name, c := range map[string]struct {
		clocks       map[string]int64
		signed, date int64
		want         int64
	}{
		"a slow node, and a sound ID":    {map[string]int64{"a": now - hour, "b": now, "c": 0}, now, now, 1},
		"a fast node, and a future ID":   {map[string]int64{"a": now + hour, "b": now, "c": 0}, now, now + hour, 0},
		"right nodes, and a fast client": {map[string]int64{"a": now, "b": now, "c": 0}, now + hour/6, now + hour/6, 0},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.actors["a"].clocks = c.clocks
			req := st.increment(1)
			req.RequestId, req.SignedMs = fmt.Appendf(nil, "%08x-%04x-7abc-9def-0123456789ab", c.date>>16, c.date&0xffff), c.signed
			sent := st.send("a", req)
			st.run(time.Second)
			wantStatus(t, wire.Reply_DONE, sent)
			st.wantCount(1, c.want)
		})
	}
}
