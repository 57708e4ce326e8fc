package dispatch

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const gather = 5 * ms

// share makes the leader ask for reads to be gathered, and grant at most so many readers. Each
// reply's partition counts the reads so far. The story goes on from a read that has just ended.
func (w *world) share(most uint32) {
	var reads uint64
	w.with(func() {
		w.answer = func(req *wire.Request) *wire.Reply {
			reads++
			return &wire.Reply{Status: done, Partition: reads, Readers: min(req.Readers, most), GatherNs: int64(gather)}
		}
	})
	<-w.start(get(1))
	<-w.start(get(1))
}

func (w *world) startReaders(n int) (pending []<-chan result) {
	for range n {
		pending = append(pending, w.start(get(1)))
	}
	return pending
}

func TestReadersOfASharedItemCostOneRequest(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(100)
		pending := w.startReaders(10)
		w.expect(w.start(get(2)), done, roundTrip) // another key doesn't wait
		for _, p := range pending {
			w.expect(p, done, gather+roundTrip)
		}
		if sent := w.requests(wire.Request_GET); len(sent) != 4 || sent[3].Readers != 10 {
			t.Errorf("the leader was sent %v", sent)
		}
	})
}

func TestReadersThatTheLeaderDidNotGrantAreRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(2)
		pending := w.startReaders(3)
		for i, status := range []wire.Reply_Status{done, done, refused} {
			w.expect(pending[i], status, gather+roundTrip)
		}
	})
}

func TestReadersGoOneByOneOnceTheLeaderStopsSharing(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(100)
		w.with(func() { w.answer = nil })
		for _, p := range w.startReaders(3) {
			w.expect(p, done, gather+2*roundTrip)
		}
		if sent := w.requests(wire.Request_GET); len(sent) != 2+3 {
			t.Errorf("three were answered by %v", sent[2:])
		}
		w.expect(w.start(get(1)), done, roundTrip)
	})
}

func TestNobodyJoinsAReadThatIsUnderWay(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(100)
		time.Sleep(gather)
		early := w.start(get(1))
		time.Sleep(roundTrip / 2) // the leader has read, and its reply is on the way
		if late := <-w.start(get(1)); late.Partition <= (<-early).Partition {
			t.Error("a reader was answered by a read that was made before it came")
		}
	})
}

func TestASharedReadIsRetriedForTheSameReaders(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(100)
		answer := w.answer
		w.with(func() { w.answer = always(nil) })
		pending := w.startReaders(3)
		time.Sleep(gather)
		w.set("a", dead)
		late := w.start(get(1))
		time.Sleep(20 * ms)
		w.with(func() { w.answer = answer })
		w.elect(1, "b")
		read := w.expect(late, done, 40*ms).Partition
		for _, p := range pending {
			if w.expect(p, done, 40*ms).Partition == read {
				t.Error("a late reader joined the retry")
			}
		}
	})
}

func TestAHurriedReaderDoesNotHurryOthers(t *testing.T) {
	inWorld(t, func(w *world) {
		w.share(100)
		w.elect(1, "")
		patient := w.start(get(1))
		if reply := w.Do(get(1), time.Now().Add(300*ms)); reply.Status != refused || reply.Refusal != wire.Refusal_UNREACHABLE {
			t.Errorf("the hurried one got %v", reply)
		}
		w.elect(1, "b")
		w.expect(patient, done, time.Second)
	})
}
