package placement

import (
	"maps"
	"slices"
	"time"
)

// reviewedPerPlan is how many partitions a review looks at in one plan, which takes a few milliseconds.
const reviewedPerPlan = 25_000

// A review decides which partitions are to change cells. It goes through the tables twice: to weigh the cells, and then to judge each table.
// Reports and changes wait while a plan is made, so in a large cluster a review takes several plans.
// What changes meanwhile can make its sums a little wrong, and the next review starts afresh.
type review struct {
	*survey
	toWeigh, toJudge []*table
	lonePool         int
	forgets          bool // the homes that partitions had
	imbalanced       bool
	astray           map[int][]*partition // by urgency
}

// reviewHomes begins a review if one is due, and takes the next part of it.
func (pl *plan) reviewHomes() {
	h := &pl.homes
	outdated := h.review != nil && len(h.review.districts) != pl.cells.count+1
	if h.doubted || outdated || h.review == nil && pl.cells.count > 0 && pl.now >= h.nextReview {
		tables := slices.Clone(h.tables)
		h.review = &review{survey: pl.survey(), toWeigh: tables, toJudge: tables, lonePool: pl.cells.lonePool(), forgets: h.doubted || outdated, astray: map[int][]*partition{}}
		h.doubted, h.nextReview = false, pl.now+homesEvery
	}
	r := h.review
	if r == nil || !r.advance(pl.now, h.imbalance.seen && pl.now-h.imbalance.since >= cellPatience) {
		return
	}
	if r.imbalanced != h.imbalance.seen {
		h.imbalance = imbalance{seen: r.imbalanced, since: pl.now}
	}
	h.review, h.astray = nil, nil
	for _, urgency := range slices.Backward(slices.Sorted(maps.Keys(r.astray))) {
		h.astray = append(h.astray, r.astray[urgency]...)
	}
}

// advance reports whether the review is complete.
func (r *review) advance(now time.Duration, mayBalance bool) bool {
	for seen := 0; seen < reviewedPerPlan && len(r.toJudge) > 0; {
		var t *table
		if len(r.toWeigh) > 0 {
			t, r.toWeigh = r.toWeigh[0], r.toWeigh[1:]
			r.weigh(t)
		} else {
			t, r.toJudge = r.toJudge[0], r.toJudge[1:]
			r.judge(t, now, mayBalance)
		}
		seen += len(t.partitions)
	}
	return len(r.toJudge) == 0
}

// wide reports whether the table can be on more hosts than one pool serves.
func (r *review) wide(t *table) bool { return Replicas*len(t.partitions) > r.lonePool }

// house makes sure that the partition has a home, in a cell that there is.
func (r *review) house(p *partition) {
	if p.home >= len(r.districts) {
		p.home = 0
	}
	p.home = p.cell()
}

func (r *review) weigh(t *table) {
	for _, p := range t.partitions {
		if r.forgets {
			p.home, p.bound = 0, false
		}
		r.house(p)
		p.bound = p.awayFrom(p.home) > 0 && (p.bound || r.wide(t))
		r.count(p, +1)
	}
}

// judge takes a table that may have split, moved or been deleted since it was weighed.
func (r *review) judge(t *table, now time.Duration, mayBalance bool) {
	for _, p := range t.partitions {
		r.house(p)
	}
	if len(t.partitions) > 0 && !t.inDoubt() && slices.ContainsFunc(r.districts, (*district).open) {
		r.look(t)
		if r.grow(t, now); r.wide(t) {
			r.shrink(t, now)
		}
		r.imbalanced = r.balance(t, now, mayBalance) || r.imbalanced
	}
	for _, p := range t.partitions {
		if away := p.awayFrom(p.home); away > 0 && p.bound {
			// Busy ones go first, and then those that are nearly home: on the way, a partition makes peers of nodes in two cells.
			urgency := int(p.span())*2*Replicas - away
			r.astray[urgency] = append(r.astray[urgency], p)
		}
	}
}
