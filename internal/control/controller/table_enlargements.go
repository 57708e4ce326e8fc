package controller

import (
	"cmp"
	"maps"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/fairness/split"
)

const (
	// longestEnlargement gives up on a table that can't be split or spread. Balancing goes by its real load by then.
	longestEnlargement = time.Hour
	// spreadAtOnce bounds the partitions of one review, unless one table has more. Each may take a look at every node.
	spreadAtOnce = 1000
	// A piece that was made for the budget has a slice of over a quarter of the ceiling. Those that heat has made are far narrower.
	leastSliceOfCeiling = 1.0 / 8
)

// enlargements spread a table whose budget or warm throughput has been raised. Its new partitions begin on the nodes of those that they were split from, and
// weigh too little there for balancing to part them before their load comes. A new controller looks at every table, and so carries on.
type enlargements struct {
	byTable map[*table]*enlargement

	tables    *tableSet
	placement *placement.Cluster
	take      func(time.Duration, placement.Step)
}

type enlargement struct {
	since     time.Duration // its first review
	restUntil time.Duration
	crowded   bool // it has been found so, and is spread until it is even
}

// consider is for a table whose settings may have changed.
func (es *enlargements) consider(t *table) {
	if split.EventualPartitions(t.Settings, 1) > 2 { // fewer are never crowded
		es.byTable[t] = &enlargement{crowded: es.byTable[t] != nil && es.byTable[t].crowded}
	}
}

func (es *enlargements) review(now time.Duration) {
	room := spreadAtOnce
	for _, t := range inOrder(maps.Keys(es.byTable)) {
		e := es.byTable[t]
		if e.since = cmp.Or(e.since, now); !es.tables.holds(t) || !t.served() || now-e.since > longestEnlargement {
			delete(es.byTable, t)
			continue
		}
		if now < e.restUntil {
			continue
		}
		ids, known := t.budgeted()
		even := true
		if e.crowded = e.crowded || es.placement.Crowded(ids); e.crowded {
			if room <= 0 {
				continue
			}
			var steps []placement.Step
			steps, even = es.placement.Spread(ids, now, now+4*reviewEvery, "its table's budget has been raised")
			for _, step := range steps {
				es.take(now, step)
			}
			room -= len(ids)
		}
		switch {
		case !even || !known:
		case e.crowded && es.placement.Crowded(ids): // nodes that are late take nothing on, and may recover
			e.restUntil = now + respreadEvery
		default:
			delete(es.byTable, t)
		}
	}
}

// warming reports whether a table that has a warm throughput has yet to be split for it, or is being spread.
func (es *enlargements) warming(t *table) bool {
	if t == nil || t.Table.Billing.GetWarm().Sum() == 0 {
		return false
	}
	for p := range t.all() {
		if p.isPlaceholder() || split.EventualPartitions(t.Settings, p.span.Share()) > 1 {
			return true
		}
	}
	e := es.byTable[t]
	if e == nil || e.restUntil > 0 { // it is as even as the nodes allow
		return false
	}
	ids, _ := t.budgeted()
	return e.crowded || es.placement.Crowded(ids)
}

// budgeted returns the partitions that are there for the table's budget, and whether all have been made and heard of.
// It leaves out those that a preparation spreads.
func (t *table) budgeted() (ids []placement.ID, known bool) {
	prepared, budgets := t.holders(), float64(split.Provision(t.Settings))
	known = true
	for p := range t.all() {
		share := p.span.Share()
		known = known && p.leaderHeard && !p.isPlaceholder() && split.EventualPartitions(t.Settings, share) == 1
		if len(prepared) > 0 && prepared[0] == p {
			prepared = prepared[1:]
		} else if share*budgets >= leastSliceOfCeiling*float64(t.Settings.Ceiling) {
			ids = append(ids, p.id())
		}
	}
	return ids, known
}
