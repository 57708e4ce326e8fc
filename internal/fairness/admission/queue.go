package admission

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

const (
	// An ordinary request would rather wait than be refused, for long enough to outlast
	// the loss of the pool. A hot one waits only for a turn, or for tokens that are its due.
	patience    = 2500 * time.Millisecond
	hotPatience = time.Second
	// In overload a long wait would only delay the refusal. Requests then wait for
	// shortPatience, or on a tiny budget for as long as it takes to mint tinyTokens.
	shortPatience = 50 * time.Millisecond
	tinyTokens    = 16

	// An ordinary request that has waited for a leader for outage ranks like a key's first. Or else a
	// steady key's would stay at the back of the whole backlog. It is well under the time that a failover takes.
	outage = 500 * time.Millisecond
	// A request whose key isn't busy earns as much by waiting here, so that keys whose habits excuse them can't starve it.
	senior = time.Second

	// maxWaiting bounds the queue of one table on one node. Hot keys may fill a quarter, and suspects half.
	maxWaiting = 4096

	// Waiting requests are tried again this often, and at once when something changes.
	// A long queue is tried less often, so that its cost stays small.
	retryGap     = 2 * time.Millisecond
	longQueue    = 128
	longRetryGap = 10 * time.Millisecond

	// retryAfter is what the client of an ordinary key is told to wait.
	retryAfter = 100 * time.Millisecond
)

// A queue holds the requests that are waiting.
type queue struct {
	tickets  []*Ticket
	retryAt  time.Duration
	crowded  bool // somebody waits for work in flight to finish
	overload overload
}

// A wait is a ticket's part in the queue.
type wait struct {
	since     time.Duration
	giveUp    time.Duration // by when its router must have the answer
	grade     float64       // as of the last time that the queue was served
	seniority float64       // from 0 to 1: see outage and senior
	queued    bool
	reprieved bool // it ranks like a key's first request
	refill    bool // it is hot, and the ceiling's level has already let it by
	cleared   bool // it is hot, and the table's level has already let it by
}

func waited(req *wire.Request) time.Duration { return time.Duration(req.WaitedMs) * time.Millisecond }

func seniority(waited, full time.Duration) float64 { return min(1, float64(waited)/float64(full)) }

func waitOf(now time.Duration, req *wire.Request) wait {
	w := wait{giveUp: now + patience, seniority: seniority(waited(req), outage)}
	if req.TimeoutMs != 0 { // leave it time to be served after it is admitted
		w.giveUp = min(w.giveUp, now+time.Duration(req.TimeoutMs)*time.Millisecond*3/4)
	}
	return w
}

// hold queues a new ticket that met an obstacle, or refuses it.
func (t *Table) hold(now time.Duration, tk *Ticket, in obstacle) Decision {
	q, room := &t.live.queue, maxWaiting
	if tk.Hot && !tk.rank().Suspect {
		room /= 4
	} else if tk.Hot {
		room /= 2
	}
	tk.wait.since = now
	if len(q.tickets) >= room || !t.mayWait(now, tk, in) {
		return t.refuse(now, tk, in)
	}
	if len(q.tickets) == 0 {
		q.retryAt = now + retryGap
		t.schedule(q.retryAt)
	}
	q.tickets = append(q.tickets, tk)
	t.await(tk, in)
	t.gate.counters.Waited++
	return Decision{Verdict: Waiting}
}

func (t *Table) mayWait(now time.Duration, tk *Ticket, in obstacle) bool {
	queued := now - tk.wait.since
	minting := func(tokens float64) time.Duration {
		return time.Duration(tokens / max(1, t.live.terms[tk.kind].Budget) * float64(time.Second))
	}
	switch {
	case now >= tk.wait.giveUp:
		return false
	case tk.scan || tk.rank().Suspect:
		return true
	case !tk.Hot:
		return !t.live.queue.overload.on || queued < max(shortPatience, minting(tinyTokens))
	case in == atAccount || in == atRefill:
		return queued < hotPatience+minting(float64(tk.Units))
	default:
		return in == atFlight
	}
}

// await tells the limit that the ticket is waiting for it.
func (t *Table) await(tk *Ticket, in obstacle) {
	q := &t.live.queue
	if tk.cold && in != atFlight {
		q.overload.waiting++
	}
	switch onCeiling, onBudget := tk.claims(); {
	case in == atFlight:
		q.crowded = true
	case in == atAccount:
		t.live.accounts[tk.kind].Await(onBudget)
	case in == atRefill:
		tk.partition.ceiling.Await(onCeiling)
	}
}

// retry has the queue served at the next tick, because something has changed.
func (t *Table) retry(now time.Duration) {
	if t.live != nil && len(t.live.queue.tickets) > 0 {
		t.live.queue.retryAt = now
		t.schedule(now)
	}
}

// serve tries every waiting ticket again, the lowest grades first.
func (t *Table) serve(now time.Duration) {
	q := &t.live.queue
	for i := range t.live.accounts {
		t.live.accounts[i].Backlog = budget.Backlog{}
	}
	for _, tk := range q.tickets {
		tk.partition.ceiling.Backlog, tk.wait.queued = budget.Backlog{}, true
		tk.regrade(now)
	}
	q.crowded, q.overload.waiting = false, 0
	slices.SortStableFunc(q.tickets, func(a, b *Ticket) int {
		return cmp.Or(cmp.Compare(a.wait.grade, b.wait.grade), cmp.Compare(b.wait.seniority, a.wait.seniority))
	})
	for _, tk := range q.tickets {
		t.revisit(now, tk)
	}
	q.overload.judge(now, t.tolerated(now))
	q.tickets = slices.DeleteFunc(q.tickets, func(tk *Ticket) bool { return !tk.wait.queued })
	if q.retryAt = now + retryGap; len(q.tickets) > longQueue {
		q.retryAt = now + longRetryGap
	}
}

// regrade brings a waiting ticket's place in the queue up to date.
func (tk *Ticket) regrade(now time.Duration) {
	w := &tk.wait
	if tk.key != nil {
		tk.key.Acquit(now)
	}
	if tk.key == nil || !tk.key.Busy() || w.reprieved {
		w.seniority = max(w.seniority, seniority(now-w.since, senior))
	}
	w.grade = tk.rank().Grade
}

func (t *Table) revisit(now time.Duration, tk *Ticket) {
	d := Decision{Verdict: NotLed}
	if p, ok := t.partitions.Get(tk.hash); ok {
		tk.partition = p
		switch in := t.plead(now, tk); {
		case in == none:
			d.Verdict = Admitted
		case t.mayWait(now, tk, in):
			t.await(tk, in)
			return
		default:
			d = t.refuse(now, tk, in)
		}
	}
	tk.wait.queued = false
	t.gate.owed = append(t.gate.owed, func() { t.gate.host.Resolve(tk, d) })
}
