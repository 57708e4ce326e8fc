package admission

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"heatsink/internal/fairness/heat"
)

const (
	// One key's requests queue as if they had come at least heat.SteadyGap apart, but none is put back by more than maxSpread.
	// After a failover the retries of a few busy keys arrive together, at a leader that has no evidence against them.
	// Those are put back that far at once, or the keys that come just after them would wait behind them all.
	maxSpread = patience / 6
	// maxWaiting bounds the queue of one table on one node.
	maxWaiting = 4096
)

// waiting holds the requests for which some limit has no room: the lowest watermark first, and then the oldest.
// Watermarks change as keys come again or stay quiet, and every ticket is tried at each pass anyway. So it is a slice that is sorted afresh.
type waiting struct {
	tickets   []*Ticket
	latest    map[uint64]time.Duration // the last place of each flow
	pools     pools
	retryAt   time.Duration
	backlogAt time.Duration // when it last held a request that had piled up at a router
	oneKindAt time.Duration // when one budget or both last had no queue to be watched
	crowded   bool          // somebody waits for work in flight to finish
}

// inTurn puts last the partitions that have no lease, and so perhaps no majority. They mint nothing, and would spend all that their neighbours do.
func inTurn(a, b *Ticket) int {
	if mints := a.partition.advances.minting; mints != b.partition.advances.minting {
		if mints {
			return -1
		}
		return 1
	}
	return cmp.Or(cmp.Compare(a.class.Budget, b.class.Budget), cmp.Compare(a.place, b.place))
}

// flow names its key's requests of its kind. So a key's reads don't delay its first write.
func (tk *Ticket) flow() uint64 { return tk.hash + uint64(tk.kind) }

func (w *waiting) Len() int { return len(w.tickets) }

// push adds a ticket. If the queue is then too long, it removes and returns the last, which may be the new one.
func (w *waiting) push(now time.Duration, tk *Ticket) (evicted *Ticket) {
	tk.place = tk.arrived - tk.waited
	switch latest, follows := w.latest[tk.flow()]; {
	case tk.spared, tk.begun:
		tk.place = 0
	case follows && tk.piledUp(): // a backlog is older than everything else, and only one request of each key gets the place that this earns
		tk.place = now + maxSpread
	case follows:
		tk.place = min(max(now, latest)+heat.SteadyGap, now+maxSpread)
	}
	w.note(tk)
	at := sort.Search(len(w.tickets), func(i int) bool { return inTurn(w.tickets[i], tk) > 0 })
	w.tickets = slices.Insert(w.tickets, at, tk)
	if len(w.tickets) > maxWaiting {
		evicted = w.tickets[maxWaiting]
		w.tickets = slices.Delete(w.tickets, maxWaiting, maxWaiting+1)
	}
	return evicted
}

func (w *waiting) note(tk *Ticket) {
	w.latest[tk.flow()] = max(w.latest[tk.flow()], tk.place)
}

// sweep visits the tickets in turn, by the classes that they have now, and removes those that leave.
func (w *waiting) sweep(leaves func(*Ticket) bool) {
	slices.SortStableFunc(w.tickets, inTurn)
	var changed [64]uint64 // a filter of the flows that have lost a ticket
	bit := func(tk *Ticket) (*uint64, uint64) { return &changed[tk.flow()>>6%64], 1 << (tk.flow() % 64) }
	w.tickets = slices.DeleteFunc(w.tickets, func(tk *Ticket) bool {
		if !leaves(tk) {
			return false
		}
		delete(w.latest, tk.flow())
		word, mask := bit(tk)
		*word |= mask
		return true
	})
	for _, tk := range w.tickets {
		if word, mask := bit(tk); *word&mask != 0 {
			w.note(tk)
		}
	}
}
