package routing

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// runStarved has the first router stopped again and again, and running for only 10 ms between. Its node serves so many a second, 20 ms away.
func (f *fleet) runStarved(d, stop time.Duration, capacity int, load *demand) {
	b, arrived := f.routers[0], 0
	var answered []*wire.Reply
	var stream *Stream
	for now, end := b.time+ms, b.time+d; now <= end; now += ms {
		if f.random.Float64() < load.times*fleetCapacity/fleetRouters/1000 {
			arrived++
		}
		for f.credit = min(f.credit, 999) + capacity; f.credit >= 1000 && len(f.queue) > 0 && now-f.queue[0].sent >= 20*ms; f.credit -= 1000 {
			stream, answered = f.queue[0].stream, append(answered, &wire.Reply{Id: f.queue[0].id, Status: done})
			f.queue = slices.Delete(f.queue, 0, 1)
		}
		if now%(stop+10*ms) < stop {
			continue
		}
		b.time = now - ms
		b.run(ms, func() {
			if len(answered) > 0 {
				b.Receive(b.time, stream, &wire.ReplyBatch{Replies: answered})
			}
			for answered = nil; arrived > 0; arrived-- {
				f.send(b, f.tables[0], load)
			}
		})
		f.takeFrom(b)
	}
}

func TestARoutersOwnLagIsNotTakenForItsNodesQueue(t *testing.T) {
	for _, stop := range []time.Duration{200 * ms, 300 * ms, 500 * ms} {
		f, load := newFleet(1), &demand{times: 2.4}
		if f.runStarved(30*time.Second, stop, 10_000, load); len(load.refused) > 0 || len(load.served) < 700 || quantile(load.served, 0.99) > 2*stop+100*ms {
			t.Errorf("stops of %v: %v", stop, load)
		}
	}
}

func TestAStarvedRouterStillBoundsWhatItSendsToAFullNode(t *testing.T) {
	const capacity = 50
	f, load := newFleet(1), &demand{times: 10}
	f.runStarved(20*time.Second, 300*ms, capacity, load)
	if len(f.queue) > capacity || len(load.served) < 20*capacity*3/4 {
		t.Errorf("%d wait at the node; %v", len(f.queue), load)
	}
}
