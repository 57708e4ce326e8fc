package admission

import (
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// A page of a Query or a Scan takes one read in each partition, and is charged to that one's ceiling: at once, or if it is large in instalments.
// The budget is charged once, for the whole page, just before the router sends it. So the budget pays for no page that is then refused,
// and the 110% holds for what clients receive. See journal/pages.md.

const (
	// No page begins while those that wait here would take over lineSeconds of the budget. Its SDK would give up before its turn came.
	lineSeconds = 30
	// turnLife is well above the time between two tries of a waiting request.
	turnLife = 25 * retryGap
	// A large read needs a full ceiling, and hot keys never leave one. So once pages have had nothing for
	// ceilingPatience, one may take from the lower half, provided that ordinary keys have left the level at its watermark.
	ceilingPatience = 500 * time.Millisecond
	// leastQueryUnits is what a Query may cost on any budget and still rank as its key does. A dearer one is a page like a Scan's.
	leastQueryUnits = 4
)

// A step says which limits a ticket pays.
type step uint8

const (
	whole   step = iota // both: it is for an item, or for a small page that takes one read
	opening             // the ceiling, for a page's first read. It is refused if the budget is unlikely to pay for the page
	reading             // the ceiling, for a later read or an instalment
	paying              // the budget, for a page that has been read
)

// stepOf returns a request's first step. A Query begins as whole, since nearly all are small.
func stepOf(req *wire.Request) step {
	switch {
	case req.PageStep == wire.PageStep_PAYMENT:
		return paying
	case req.PageStep == wire.PageStep_LATER_READ, req.PageStep == wire.PageStep_INSTALMENT:
		return reading
	case req.Kind == wire.Request_SCAN:
		return opening
	}
	return whole
}

func (s step) paysBudget() bool  { return s == whole || s == paying }
func (s step) paysCeiling() bool { return s != paying }

// pageLine is the large pages that wait on this node for the table's budget.
type pageLine struct {
	budget.Turn
	units float64
}

// instalment is the most that a page pays a ceiling at once. More would be a large item to it.
func instalment(ceiling uint64) uint64 {
	return max(min(ceiling/4, 1<<10), min(leastQueryUnits, ceiling))
}

// PageLimits returns the limits of a read that has been admitted.
func (t *Table) PageLimits(now time.Duration, tk *Ticket) budget.PageLimits {
	limits := budget.PageLimitsOf(t.settings.GetReadBudget(), t.settings.GetCeiling())
	units := instalment(t.settings.GetCeiling())
	if tk.step == whole && !tk.scan { // a hot key's Query can't wait for the ceiling to fill
		units = min(units, max(leastQueryUnits, uint64(tk.partition.ceiling.Spare(now, float64(tk.Units)))))
		limits.SmallUnits = max(limits.SmallUnits, leastQueryUnits)
	}
	limits.ReadBytes = int(units) * item.ReadUnitBytes
	return limits
}

// Read notes what a read has turned out to be, and reports whether the ticket covers that. If not, it needs a Reprice.
// A read that is unpaid is part of a page, and costs the budget nothing yet.
func (tk *Ticket) Read(units uint32, unpaid bool) (covered bool) {
	if tk.next = whole; unpaid {
		tk.next = max(tk.step, opening)
	}
	return tk.next == tk.step && units <= tk.Units
}

// shutsOut reports whether the ticket would begin a page that shouldn't begin. A hot key's page joins no line at all.
func (l *pageLine) shutsOut(tk *Ticket, s *wire.Settings) bool {
	return tk.step == opening && (l.units > lineSeconds*float64(s.ReadBudget) || l.units > 0 && tk.class.Hot)
}

// tryPage is try for a ticket that isn't whole.
func (t *Table) tryPage(now time.Duration, tk *Ticket) obstacle {
	p, account := tk.partition, &t.live.accounts[tk.kind]
	onCeiling, onBudget := tk.claims()
	onBudget.Page, onBudget.Since = tk.largePage, tk.pageSince
	watermark := onCeiling.Watermark
	if now-max(tk.arrived, p.pageRead) > ceilingPatience {
		onCeiling.Watermark = 0
	}
	switch {
	case t.live.pages.shutsOut(tk, t.settings), onBudget.Page && t.live.pages.Behind(now, tk.pageSince):
		return atLevel
	case tk.step != reading && (account.Level(now) < onBudget.Watermark || account.Yields(now, onBudget)):
		return atLevel
	case tk.step.paysCeiling() && (p.pageTurn.Behind(now, tk.pageSince) || p.ceiling.Level(now) < watermark || p.ceiling.Yields(now, budget.Claim{Units: onCeiling.Units, Watermark: watermark})):
		return atCeiling
	}
	in := t.take(now, tk, onCeiling, onBudget)
	if in == none && tk.step.paysCeiling() {
		p.pageTurn, p.pageRead = budget.Turn{}, now
	} else if in == none && onBudget.Page {
		t.live.pages.Turn = budget.Turn{}
	}
	return in
}

// takesTurns reports whether the ticket waits as a page, in order of age. Such a wait is no sign of overload, since
// one page can be seconds of a limit. So it makes no queue stand, and only its deadline ends it.
func (tk *Ticket) takesTurns(in obstacle) bool {
	if in.ofBudget() {
		return tk.largePage
	}
	return tk.step != whole && !tk.class.Hot
}
