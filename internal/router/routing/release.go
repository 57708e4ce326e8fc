package routing

import (
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// A router tries for releaseTime to remove a lock. By then the lock's leader has begun to see to that.
	releaseTime = 2 * time.Second
	// renewalGap is well under the age at which nodes take a lock for abandoned.
	renewalGap = 400 * time.Millisecond
	// forgetGap is how long the news that an attempt has no locks left waits for more of its kind.
	forgetGap = 20 * time.Millisecond
)

// renewLater keeps a large transaction's lock from being taken for abandoned, while its other steps wait for their ceilings.
func (a *attempt) renewLater(p *part) {
	a.r.at(a.r.now+renewalGap, func() {
		if a.answer != nil && slices.Contains(a.locked, p) {
			a.send(p, &wire.Request{Kind: wire.Request_PROBE, Hash: p.req.Hash, Key: p.req.Key, Renews: a.id}, a.r.now+renewalGap, func(*wire.Reply) {})
			a.renewLater(p)
		}
	})
}

// abort removes the locks that the attempt may have.
func (a *attempt) abort() {
	for _, p := range a.locked {
		p.prepaid = p.prepaid || a.missedCut && p.result != nil // a backup costs no budget, and a refund can't give back what a large item had saved up
		a.finish(p.table, p.req.Hash, p.req.Key, &wire.Step{Role: wire.Step_ABORT, Attempt: a.id, Refunds: a.stopped != nil && !a.missedCut && !final(a.status)}, func(*wire.Reply) {})
	}
	a.locked = nil
}

// carryOut has the attempt's locks record what it has decided, and then lets the anchor forget it.
func (a *attempt) carryOut() {
	role, awaited := wire.Step_COMMIT, len(a.locked)
	if a.reasons != nil {
		role = wire.Step_ABORT
	}
	for _, p := range a.locked {
		a.finish(p.table, p.req.Hash, p.req.Key, &wire.Step{Role: role, Attempt: a.id, Reasons: a.reasons, AfterUs: a.afterUs}, func(reply *wire.Reply) {
			if reply.Status != wire.Reply_DONE {
				return
			}
			if awaited--; awaited == 0 {
				a.forgets.add(a.Coordinator, a.deciders[0], a.id)
			}
		})
	}
}

// finish sends a step that carries out what has been decided. It ranks as an ordinary key's whatever its heat.
// Like a write that is in doubt, it needs no room in a window, and takes no refusal for an answer.
func (co *Coordinator) finish(t *Table, hash uint64, key []byte, step *wire.Step, then func(*wire.Reply)) {
	c := co.finishing(t, hash, key, step)
	c.answer = then
	co.r.route(c)
}

func (co *Coordinator) finishing(t *Table, hash uint64, key []byte, step *wire.Step) *call {
	r := co.r
	req := &wire.Request{Table: t.id, Hash: hash, Kind: wire.Request_WRITE, Key: key, Step: step}
	c := &call{table: t, req: req, arrived: r.now, began: r.now, deadline: r.now + releaseTime, weight: 1, step: true}
	c.outcome = outcome{write: true, doubts: 1}
	r.capacity.taken += c.weight
	return c
}

// forgets gathers finished attempts by their anchor's key, so that a hot one hears of many at a time.
type forgets struct {
	byKey map[tableKey]*forget
	all   []*forget
}

type forget struct {
	table *Table
	hash  uint64
	step  wire.Step
}

func (fs *forgets) add(co *Coordinator, anchor *part, attempt uint64) {
	if fs.all == nil {
		fs.byKey = map[tableKey]*forget{}
		co.r.at(co.r.now+forgetGap, func() { fs.send(co) })
	}
	f := fs.byKey[keyOf(anchor)]
	if f == nil {
		f = &forget{table: anchor.table, hash: anchor.req.Hash, step: wire.Step{Role: wire.Step_FORGET}}
		fs.byKey[keyOf(anchor)], fs.all = f, append(fs.all, f)
	}
	f.step.Attempts = append(f.step.Attempts, attempt)
}

func (fs *forgets) send(co *Coordinator) {
	all := fs.all
	*fs = forgets{}
	for _, f := range all {
		co.finish(f.table, f.hash, nil, &f.step, func(*wire.Reply) {})
	}
}
