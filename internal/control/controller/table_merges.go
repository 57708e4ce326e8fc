package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// leastMergeAfter leaves the pieces of a split time to report their load.
const leastMergeAfter = 2 * time.Second

// The merger has neighbours that have cooled brought onto the same nodes, and then tells their leader to join them.
// It remembers no plan, so none can go stale: each review takes the next step from where things are.
// Once a merge has begun, the nodes finish it by themselves (package merge).
type merger struct {
	surplus map[*table]struct{} // that may have more partitions than they need
	after   time.Duration

	tables    *tableSet
	placement *placement.Cluster
	out       *outbox
	take      func(time.Duration, placement.Step)
}

// consider is for a table that has split, or whose settings may have changed.
func (m *merger) consider(t *table) { m.surplus[t] = struct{}{} }

func (m *merger) review(now time.Duration) {
	for _, t := range inOrder(maps.Keys(m.surplus)) {
		open := t.Table.Status == wire.Table_ACTIVE && !m.awaitsFilling(t)
		if !m.tables.holds(t) || t.Settings.ReshapeOff || t.Table.Preparation != nil || open && !m.tidy(now, t) {
			delete(m.surplus, t)
		}
	}
}

// awaitsFilling reports whether the table's partitions only look small, since a restore or a backfill has yet to end.
func (m *merger) awaitsFilling(t *table) bool {
	owner := m.tables.ownerOf(t)
	if owner == nil {
		return t.Table.Restoring()
	}
	return owner.Table.GlobalIndex(t.Table.IndexOf.Definition.Name).GetStage() != wire.GlobalIndex_READY
}

// tidy works on the table's cool runs, and reports whether there is, or may later be, anything to do.
func (m *merger) tidy(now time.Duration, t *table) bool {
	partitions := slices.Collect(t.all())
	neighbours := make([]split.Neighbour, len(partitions))
	for i, p := range partitions {
		neighbours[i] = split.Neighbour{Range: p.span, Peak: p.history.Peak(now, m.after), Bytes: p.bytes}
	}
	least, _ := strconv.Atoi(t.Table.Tags[partitionsTag])
	runs, surplus := split.Cooled(neighbours, least, t.Settings)
	for _, run := range runs {
		m.collapse(now, partitions[run.From:run.To], fmt.Sprintf(
			"cooled: for %v the load here has stayed under %.0f units a second, against a ceiling of %d", m.after, run.Peak+1, t.Settings.Ceiling))
	}
	return surplus
}

// collapse joins the neighbours that are together, and sends the others to the widest, which has the most data.
func (m *merger) collapse(now time.Duration, run []*partition, reason string) {
	host := slices.MaxFunc(run, compareWidths)
	for i := 0; i < len(run); i++ {
		if p := run[i]; i+1 < len(run) && m.placement.Together(p.id(), run[i+1].id()) {
			m.join(now, p, run[i+1], reason)
			i++
		} else if p != host {
			m.gather(now, p, host)
		}
	}
}

func compareWidths(a, b *partition) int {
	return cmp.Compare(a.span.Last-a.span.First, b.span.Last-b.span.First)
}

// join takes the next step toward merging two neighbours.
func (m *merger) join(now time.Duration, left, right *partition, reason string) {
	guest, host := right, left
	if compareWidths(left, right) < 0 {
		guest, host = left, right
	}
	if !m.gather(now, guest, host) {
		return
	}
	left.merging = reason
	// If the order is repeated, the generations turn it down, and the answer brings the news.
	desc, order := left.route.Desc, &wire.MergeOrder{RightGeneration: right.route.Desc.Generation, Reason: reason}
	op := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Generation: desc.Generation, Kind: &wire.AdminOp_Merge{Merge: order}}
	m.out.send(left.leader(), op, func(time.Duration, *wire.AdminResult) {})
}

func (m *merger) gather(now time.Duration, p, host *partition) (arrived bool) {
	steps, arrived := m.placement.Gather(p.id(), host.id(), now)
	for _, step := range steps {
		m.take(now, step)
	}
	return arrived
}

// checkMerge returns what forbids joining the partition that starts at the hash to the one before it.
func (t *table) checkMerge(hash uint64) error {
	if hash == 0 {
		return invalid("the first partition has no neighbour before it to merge with")
	}
	if t.Table.Preparation != nil {
		return invalid("table %s has been prepared for an event, and merges nothing until that is over or cancelled", t.Table.Name)
	}
	left, _ := t.partitions.Get(hash - 1)
	right, _ := t.partitions.Get(hash)
	joined := keyspace.Range{First: left.span.First, Last: right.span.Last}
	if err := split.CheckMerge(joined, left.bytes+right.bytes, t.Settings); err != nil {
		return invalid("%v", err)
	}
	return nil
}
