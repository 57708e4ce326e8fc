package routing

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestARouterBacksOffForAnothersLossOnlyOnAStrainedLink(t *testing.T) {
	for lateness, want := range map[time.Duration]time.Duration{0: targetDelay, 80 * ms: overflowDelay} {
		b := newBench(500)
		b.send(b.table(1), 0, new(tally))
		b.run(10*ms, func() {})
		n := b.nodes["a"]
		b.Receive(b.time, n.stream, &wire.ReplyBatch{StampNs: 1, LatenessNs: int64(lateness), Losing: true})
		if got := n.aim(b.time).queued; got != want {
			t.Errorf("on a link that is %v late, it aims at %v, want %v", lateness, got, want)
		}
		if batch, _ := b.Pack(b.time, n.stream, nil); batch.Losing {
			t.Error("it passed the news on as its own, which would keep it alive for ever")
		}
		b.Receive(b.time, n.stream, &wire.ReplyBatch{StampNs: 2, LatenessNs: int64(lateness)})
		if got := n.aim(b.time).queued; got != targetDelay {
			t.Errorf("once the losses have ended, it aims at %v", got)
		}
	}
}

func TestARequestSaysHowLongItHasWaitedForItsBatch(t *testing.T) {
	b := newBench(500)
	b.send(b.table(1), 0, new(tally))
	s := b.servers[0]
	if batch, _ := b.Pack(b.time+60*ms, s.stream, s.unsent); batch.Requests[0].QueuedMs != 60 {
		t.Errorf("got %v", batch)
	}
}
