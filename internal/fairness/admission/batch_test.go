package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func TestThreeBatchesOfWritesMakeNoPlayerHot(t *testing.T) {
	if knownbug.Fails(t, "F68", `the player is hot`) {
		return
	}
	n := newLone(400, 500)
	for range 3 {
		for range 25 {
			req := write(7, 1)
			req.BatchItems = 25
			tk, _ := n.offer(req)
			n.Finish(n.now, tk, 1)
		}
		n.pass(10 * time.Millisecond)
	}
	if n.Hot(n.now, 7) {
		t.Error("the player is hot")
	}
}

func TestABatchThatWaitsAtItsRouterMakesNoPlayerHot(t *testing.T) {
	n := newLone(400, 500)
	for range 100 {
		n.Notice(n.now, &wire.Notice{Hash: 7, Units: 1, BatchItems: 100})
	}
	if n.Hot(n.now, 7) {
		t.Error("the player is hot")
	}
}

// Every 100 ms another key is read in a batch of 100, which is two and a half times the budget. Five players each come three times in a row, 500 ms apart.
func TestBatchesThatWaitStayBehindReturningPlayers(t *testing.T) {
	n := newLone(400, 10000)
	read := func(hash uint64, items uint32) admission.Verdict {
		tk, d := n.offer(&wire.Request{Hash: hash, Kind: wire.Request_GET, Units: 1, BatchItems: items})
		if d.Verdict != admission.Waiting {
			n.resolved[tk] = d
		}
		n.finishResolved()
		return d.Verdict
	}
	for step := range uint64(600) {
		if step%10 == 0 {
			for range 100 {
				read(100+step, 100)
			}
		}
		if step%10 == 5 && step/150%2 == 1 {
			if verdict := read(1+step/10%5, 0); verdict != admission.Admitted {
				t.Fatalf("after %d ms a player got verdict %v", 10*step, verdict)
			}
		}
		for range 10 {
			n.pass(time.Millisecond)
			n.finishResolved()
		}
	}
}

func (n *lone) finishResolved() {
	for tk := range n.resolved {
		n.Finish(n.now, tk, 1)
		delete(n.resolved, tk)
	}
}

// A hundred connections each send another write as soon as they are answered. Three times a second, some reads wait for a moment.
func TestBurstsOfReadsHideNoStuckQueueOfWrites(t *testing.T) {
	n := newLone(300, 10000)
	writes := map[*admission.Ticket]bool{}
	for ms := range 2000 {
		for len(writes) < 100 {
			switch tk, d := n.cold(1); d.Verdict {
			case admission.Refused:
				return
			case admission.Admitted:
				n.Finish(n.now, tk, 1)
			default:
				writes[tk] = true
			}
		}
		for waiting := 0; ms%300 == 0 && waiting < 15; {
			n.fresh++
			if tk, d := n.offer(&wire.Request{Hash: n.fresh, Kind: wire.Request_GET, Units: 1}); d.Verdict == admission.Admitted {
				n.Finish(n.now, tk, 1)
			} else {
				waiting++
			}
		}
		n.pass(time.Millisecond)
		for tk := range n.resolved {
			delete(writes, tk)
		}
		n.finishResolved()
	}
	t.Error("after 2 s the writes still hold their connections")
}
