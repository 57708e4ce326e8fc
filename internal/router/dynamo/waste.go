package dynamo

import (
	"maps"
	"sync"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

const (
	// wastePerSecond is in bytes of work: 4,000 entries of batches, which is about a fortieth of what one stream can carry.
	wastePerSecond = 2 << 20
	// wasteBurst covers the start of a surge, until its hot keys are known and refused as such.
	wasteBurst = 4 * time.Second
	// wastePause is how long a refusal for waste takes. Clients that ask again at once would otherwise
	// keep all the router's cores busy reading and hashing what it then refuses.
	wastePause = queue.HotPatience * 2 / 3
	// overweightPause is longer, since one such request takes the router as long as a hundred batches.
	overweightPause = defaultRetryAfterMs * time.Millisecond
)

// waste bounds the work that a table's costly requests cause and no unit pays for.
//
// Shedding is by key, so it misses a table that is over its budget with evenly spread keys. That does no harm
// while each request costs its client as much as it costs us. But batches and huge bodies would fill the
// stream to a node, which other tables share. So past the bound the router refuses the table's costly requests itself.
// What it lets through is always more than the budget admits, or it would not be wasted.
//
// Leaders refuse keys that keep coming, and large items, long before they refuse the rest. So a refusal counts only against requests of its own sort.
type waste struct {
	mu      sync.Mutex
	debts   map[account]*debt
	refused refusedKeys
}

// An account is one sort of request to one of a table's two budgets.
type account struct {
	table uint64
	write bool
	sort  wasteSort
}

type wasteSort uint8

const (
	ofSmallItems wasteSort = iota // many in one call
	ofLargeItems
	ofRefusedKeys // for a key that its leader has lately refused, whatever their size
	ofHugeCalls   // for one item, and over hugeBytes. Only these are ever refused as overweight
)

// sortBySize takes a call's work, and the number of its items.
func sortBySize(work, items int) wasteSort {
	if work > items*(heat.ModestBytes+entryBytes) {
		return ofLargeItems
	}
	return ofSmallItems
}

type debt struct {
	repaid   time.Time     // when the waste will have been made up for
	deposits time.Duration // what the requests under way would add to that
	refusal  *wire.Reply
}

// A deposit is one request's. The zero value is none.
type deposit struct {
	with  *debt
	worth time.Duration
}

var (
	overBudget = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, RetryAfterMs: defaultRetryAfterMs}
	overweight = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: defaultRetryAfterMs}
)

func worth(bytes int) time.Duration { return time.Duration(bytes) * time.Second / wastePerSecond }

// note takes the reply to a costly request, or to an entry of one, which was so many bytes of work.
func (w *waste) note(now time.Time, a account, sent *wire.Request, reply *wire.Reply, bytes int) {
	switch {
	case reply == overBudget || reply == overweight: // it was never sent
	case reply.Refusal == wire.Refusal_TABLE_BUDGET && reply.Index == "": // an index's budget says nothing of the writes that don't feed it
		w.charge(now, w.ofKey(now, a, sent.Hash), bytes, overBudget)
		w.refused.add(now, a, sent.Hash)
	case a.sort == ofHugeCalls && len(sent.Body) > hugeBytes: // most of it is the values of expressions, and only items cost units
		w.charge(now, a, bytes, overweight)
	case reply.Status == wire.Reply_DONE:
		w.refused.remove(a, sent.Hash)
	}
}

// ofKey returns the account of a request for this hash, given the one for its size.
func (w *waste) ofKey(now time.Time, a account, hash uint64) account {
	if a.sort != ofHugeCalls && w.refused.renew(now, a, hash) {
		a.sort = ofRefusedKeys
	}
	return a
}

func (w *waste) charge(now time.Time, a account, bytes int, refusal *wire.Reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	d := w.debts[a]
	if d == nil || d.repaid.Before(now) {
		maps.DeleteFunc(w.debts, func(_ account, d *debt) bool { return d.repaid.Before(now) })
		if d = (&debt{repaid: now}); w.debts == nil {
			w.debts = map[account]*debt{}
		}
		w.debts[a] = d
	}
	// However much was in flight, the table isn't shut out for longer than its clients are told to wait.
	d.repaid, d.refusal = now.Add(min(d.repaid.Sub(now)+worth(bytes), wasteBurst+defaultRetryAfterMs*time.Millisecond)), refusal
}

// refusal returns the answer to an account's costly requests, or nil if they may be sent.
func (w *waste) refusal(now time.Time, a account) *wire.Reply {
	_, refusal := w.admit(now, a, 0)
	return refusal
}

// admit is like refusal, for a request of so many bytes of work. Near the bound it takes a deposit, which counts as waste until it is
// released. Otherwise all the table's callers would get in together whenever there was room for one.
func (w *waste) admit(now time.Time, a account, bytes int) (deposit, *wire.Reply) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch d := w.debts[a]; {
	case d == nil || d.repaid.Sub(now) < wasteBurst/2:
		return deposit{}, nil
	case d.repaid.Sub(now)+d.deposits > wasteBurst:
		return deposit{}, d.refusal
	default:
		d.deposits += worth(bytes)
		return deposit{d, worth(bytes)}, nil
	}
}

func (w *waste) release(d deposit) {
	if d.with != nil {
		w.mu.Lock()
		defer w.mu.Unlock()
		d.with.deposits -= d.worth
	}
}

// weigh returns once the call may do so much work for a table, or else why it may not.
func (c *call) weigh(t *table, a account, work int) error {
	c.work, c.account = work, a
	var refusal *wire.Reply
	admitted := func() bool {
		if c.mayBeWaste() {
			c.deposit, refusal = c.server.waste.admit(time.Now(), c.account, work)
		}
		return refusal == nil
	}
	if admitted() {
		// Ask again after the wait: all that were waiting with it passed too.
		if err := c.enterLane(t.flow(), work); err != nil || admitted() {
			return err
		}
	}
	t.Counter().Count(refusal.Refusal)
	t.Counter().Refuse(refusal.Refusal, a.write, 1, false)
	if c.shed, c.pause = t.refusal(refusal, a.write), wastePause; refusal == overweight {
		c.pause = overweightPause
		c.shed.detail = "This router has lately been sent too many requests for this table that come to over 1 MiB with their expression values"
		return new(c.shed) // which is no refusal over a limit, and so needs no inquiry
	}
	return &c.shed
}

func (c *call) costly() bool { return c.work > quickBytes }

func (c *call) mayBeWaste() bool { return c.costly() && !c.seen && c.deposit.with == nil }
