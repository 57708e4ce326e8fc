package intake

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestARequestThatWasHeldUpOnItsWayLosesThatTime(t *testing.T) {
	var e Echo
	left := func(sent, arrived time.Duration) uint32 {
		batch := &wire.RequestBatch{SentNs: int64(time.Hour + sent), Requests: []*wire.Request{{TimeoutMs: 4000}}}
		e.Hear(time.Second+arrived, batch)
		return batch.Requests[0].TimeoutMs
	}
	const s = time.Second
	for _, c := range []struct {
		what          string
		sent, arrived time.Duration
		least, most   uint32
	}{
		{"the first", 0, 0, 4000, 4000},
		{"one that is a second late", s, 2 * s, 3000, 3010},
		{"one that is too late", 2 * s, 9 * s, 1, 1},
		{"one that is on time again", 10 * s, 10 * s, 4000, 4000},
		{"one after five quiet minutes, on a clock that is 0.1% fast", 310 * s, 310*s + 300*time.Millisecond, 4000, 4000},
	} {
		if got := left(c.sent, c.arrived); got < c.least || got > c.most {
			t.Errorf("%s has %d ms left", c.what, got)
		}
	}
}

func TestAWriteWhoseTimeRunsOutInTheQueueReachesItsShardAsTimedOut(t *testing.T) {
	in := NewRequests()
	for _, timeout := range []uint32{4000, 6000} {
		in.Offer(Request{Request: &wire.Request{Kind: wire.Request_WRITE, TimeoutMs: timeout}})
	}
	var got []uint32
	in.Turn(func() time.Duration { return 5 * time.Second }, 0, func(q Request, _ time.Duration) { got = append(got, q.TimeoutMs) }, nil)
	if want := []uint32{wire.TimedOut, 6000}; !slices.Equal(got, want) {
		t.Errorf("the timeouts are %v, want %v", got, want)
	}
}
