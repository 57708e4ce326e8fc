package admission

import (
	"math"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// A pledge is rounded up to a multiple of pledgeStep, and stands for pledgeHold after it was last needed. So few are logged.
	pledgeStep = 1.0 / 16
	pledgeHold = 2 * time.Second
	// One that hasn't taken effect after pledgeRetry is proposed again.
	pledgeRetry = 100 * time.Millisecond
	// outsizedRetry is for a request that can be served only once somebody has raised a limit.
	outsizedRetry = time.Second
)

// figures are those of a wire.Pledge: each budget's share by its kind, the ceiling's debt, and
// the time that remains for each share (budget.Ledger.Remaining). A higher figure binds a successor more.
type figures [2*heat.Kinds + 1]float64

const (
	ofCeiling   = int(heat.Kinds)
	ofRemaining = ofCeiling + 1 // plus the kind
)

func figuresOf(p *wire.Pledge) figures {
	f := figures{p.GetReads(), p.GetWrites(), p.GetCeiling()}
	for kind, past := range [...]float64{heat.Read: p.GetReadsPast(), heat.Write: p.GetWritesPast()} {
		if f[kind] > 0 {
			f[ofRemaining+kind] = 1 - past
		}
	}
	return f
}

func (f figures) pledge() *wire.Pledge {
	past := func(kind heat.Kind) float64 {
		if f[kind] == 0 {
			return 0
		}
		return 1 - f[ofRemaining+int(kind)]
	}
	return &wire.Pledge{Reads: f[heat.Read], Writes: f[heat.Write], Ceiling: f[ofCeiling], ReadsPast: past(heat.Read), WritesPast: past(heat.Write)}
}

// advances are what a leader has admitted large items ahead of its limits, and how far it may.
//
// A successor may know only the partition's log. So the leader first logs a pledge, which says how much is to be made up
// for at most and for how long, and stays within it. It takes the pledge back as it makes up for that itself.
type advances struct {
	ledgers   [heat.Kinds]budget.Ledger
	minting   bool             // it had its lease when it last tried to mint
	accounted time.Duration    // up to when the ledgers know what was minted
	wanted    [heat.Kinds]bool // a large item has asked for an advance, of this leader or of one whose savings it has
	inherited inheritance

	sure       figures // no successor will find less in the log
	proposed   figures
	pending    bool // the log may hold something else than what was proposed
	proposedAt time.Duration
	neededAt   [len(figures{})]time.Duration
}

// inherit is for a leader whose predecessor may mint until mintFrom.
func inherit(now, mintFrom time.Duration, pledge *wire.Pledge) advances {
	a := advances{accounted: max(now, mintFrom), proposed: figuresOf(pledge)}
	a.pending = a.proposed != figures{} // it may come from entries that are not committed, so it is logged again before it is used
	a.neededAt[ofCeiling] = now
	if mintFrom <= now { // or its predecessor's savings may not end before it begins
		a.inherited = inheritance{at: now, pledge: a.proposed, part: 1}
	}
	for kind := range a.ledgers {
		a.ledgers[kind] = a.proposed.ledger(now, kind)
	}
	return a
}

// outstanding returns the least figures that cover what the ledgers have yet to make up for.
func (a *advances) outstanding(now time.Duration) (f figures) {
	for kind := range a.ledgers {
		if f[kind] = a.ledgers[kind].Costs(now, 0); f[kind] > 0 {
			f[ofRemaining+kind] = a.ledgers[kind].Remaining(now)
		}
	}
	return f
}

// mint notes that the leader mints between two times, and returns the share of each slice that it must withhold.
// Any time that it skipped before that is saved: it has its lease, so no other leader can have minted for it.
func (a *advances) mint(now, from, to time.Duration, pace float64) (withheld [heat.Kinds]float64) {
	for kind := range a.ledgers {
		ledger := &a.ledgers[kind]
		if from < to && a.accounted < from {
			ledger.Save(now, a.accounted, from, 1)
		}
		if withheld[kind] = ledger.Withheld(min(from, now)); withheld[kind] > 0 {
			ledger.Save(now, from, to, withheld[kind]*pace)
		}
	}
	if from < to {
		a.accounted = max(a.accounted, to)
	}
	return withheld
}

// rebase follows a change of settings. What was advanced is a smaller part of a raised budget.
// A lowered one needs nothing, since the larger budget is the bound of any window that holds the change.
func (a *advances) rebase(old, next *wire.Settings) {
	for kind, was := range budgetsOf(old) {
		if is := budgetsOf(next)[kind]; is > was && was > 0 {
			a.ledgers[kind].Scale(float64(was) / float64(is))
		}
	}
}

func budgetsOf(s *wire.Settings) [heat.Kinds]uint64 {
	return [...]uint64{heat.Read: s.GetReadBudget(), heat.Write: s.GetWriteBudget()}
}

// creditExpired divides the tokens that have just expired among the partitions that mint, which have this share in all.
func (l *live) creditExpired(now time.Duration, kind heat.Kind, led []*partition, minting float64) {
	tokens, minted := l.accounts[kind].Expired(now), l.minted-budget.Life // at the earliest, since they were there at the last minting
	if pool := l.pools[kind]; pool != nil {
		tokens += pool.Expired(now)
	}
	if pool := l.cellPools[kind]; pool != nil {
		tokens += pool.Expired(now)
	}
	if tokens == 0 {
		return
	}
	for _, p := range led {
		if p.advances.minting {
			p.advances.ledgers[kind].Expired(now, minted, tokens/(minting*l.terms[kind].Budget))
		}
	}
}

// offer answers a node that gathers tokens for a large item. Only a partition whose lease runs now may mint in advance.
func (g *Gate) offer(now time.Duration, t *Table, to string, kind heat.Kind, m *wire.AdmissionMessage) {
	t.mint(now) // what is withheld from now on must not count for the time before
	var minters []budget.Minter
	for _, p := range t.led {
		p.advances.wanted[kind] = true
		if g.host.MintUntil(t.id, p.desc.Id) >= now {
			minters = append(minters, budget.Minter{
				Slice: p.share * t.live.terms[kind].Budget, Ledger: &p.advances.ledgers[kind],
				Pledge: func(share float64) bool {
					enough, longEnough := g.pledged(now, t, p, int(kind), share), g.pledged(now, t, p, ofRemaining+int(kind), 1)
					return enough && longEnough
				},
			})
		}
	}
	t.live.accounts[kind].Offer(now, to, m, minters)
}

// pledged reports whether one figure of the partition's pledge is at least this much, and otherwise has it raised.
func (g *Gate) pledged(now time.Duration, t *Table, p *partition, figure int, needed float64) bool {
	if needed == 0 {
		return true
	}
	a := &p.advances
	if needed > a.proposed[figure]-2*pledgeStep {
		a.neededAt[figure] = now
	}
	if needed <= a.sure[figure] {
		return true
	}
	raised := a.proposed
	raised[figure] = max(raised[figure], roundUp(needed))
	g.pledge(now, t, p, raised)
	return false
}

// ceilingAllows reports whether the ceiling has room for a claim, and its debt has been pledged.
func (g *Gate) ceilingAllows(now time.Duration, t *Table, p *partition, claim budget.Claim) bool {
	return p.ceiling.Allows(now, claim) && g.pledged(now, t, p, ofCeiling, p.ceiling.Owing(claim))
}

func roundUp(figure float64) float64 { return math.Ceil(figure/pledgeStep) * pledgeStep }

// reviewPledge takes back what has been made up for. A ceiling's debt never lasts as long as pledgeHold.
func (g *Gate) reviewPledge(now time.Duration, t *Table, p *partition) {
	if !p.hasPledged() {
		return
	}
	a := &p.advances
	lowered := a.proposed
	for figure, outstanding := range a.outstanding(now) {
		if now-a.neededAt[figure] >= pledgeHold {
			lowered[figure] = min(lowered[figure], roundUp(outstanding))
		}
	}
	g.pledge(now, t, p, lowered)
}

// hasPledged reports whether there is a pledge to take back. A leader without a lease tries only once, since it may have no majority.
func (p *partition) hasPledged() bool {
	if a := &p.advances; a.pending {
		return a.minting
	}
	return p.advances.proposed != figures{}
}

// pledge proposes these figures, unless they are logged or on their way.
func (g *Gate) pledge(now time.Duration, t *Table, p *partition, f figures) {
	a := &p.advances
	if g.cfg.Pledge == nil || f == a.proposed && (!a.pending || now-a.proposedAt < pledgeRetry) {
		return
	}
	p.propose(now, f)
	serial, id := p.pledges, p.desc.Id
	logged := func() {
		if p.pledges == serial {
			a.sure, a.pending = f, false
		}
	}
	g.owed = append(g.owed, func() {
		if t.find(id) == p && p.pledges == serial {
			g.cfg.Pledge(t.id, id, f.pledge(), logged)
		}
	})
	t.schedule(now)
}

// propose notes figures that are about to be. Lower ones bind from now, and higher ones count only once they are logged.
func (p *partition) propose(now time.Duration, f figures) {
	a := &p.advances
	for i := range f {
		a.sure[i] = min(a.sure[i], f[i])
	}
	a.proposed, a.pending, a.proposedAt = f, true, now
	p.pledges++
}

// Settle is for a leader that is about to hand over. It returns a pledge of only what is still to be made up for,
// or nil if that is no less than the last. If the leader logs it, its successor's requests are spared a wait for the rest.
func (g *Gate) Settle(now time.Duration, table, partition uint64) *wire.Pledge {
	t := g.Table(table)
	p := t.find(partition)
	if p == nil || p.advances.proposed == (figures{}) {
		return nil
	}
	t.wake(now)
	a := &p.advances
	left := a.outstanding(now)
	left[ofCeiling] = p.ceiling.Settle(now)
	for figure, proposed := range a.proposed {
		left[figure] = min(left[figure], proposed)
	}
	if left == a.proposed {
		return nil
	}
	p.propose(now, left)
	return left.pledge()
}

// outsized refuses a price that the table's budget, or the ceiling, could never hold. Otherwise it returns the zero Decision.
func (tk *Ticket) outsized(s *wire.Settings, units uint32) Decision {
	if least := budget.LeastBudget(uint32(math.Ceil(tk.price(units)))); uint64(least) > budgetsOf(s)[tk.kind] {
		return Decision{Verdict: Refused, Cause: wire.Refusal_TABLE_BUDGET, RetryAfter: outsizedRetry, Least: least}
	}
	if least := budget.LeastCeiling(units); uint64(least) > s.Ceiling {
		return Decision{Verdict: Refused, Cause: wire.Refusal_PARTITION_CEILING, RetryAfter: outsizedRetry, Least: least}
	}
	return Decision{}
}
