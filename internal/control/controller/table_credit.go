package controller

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// maxReclaims is how many partitions are asked at a time to give up credit that others want.
const maxReclaims = 16

// splitLimit is the most partitions that splits for heat may leave a table with.
func splitLimit(settings *wire.Settings, bytes int64) int {
	spent := &wire.Settings{ReadBudget: settings.ReadBudget, WriteBudget: settings.WriteBudget, Ceiling: settings.Ceiling} // on demand, only such splits make room for the budgets
	needed := min(max(split.InitialPartitions(settings, 1), split.InitialPartitions(spent, 1)), MaxPartitions)
	return 1000 + 4*max(needed, int(uint64(max(bytes, 0))/settings.SplitBytes)+1)
}

// firstCredit hands out three quarters of the room, so that splits go on with control down.
func firstCredit(settings *wire.Settings, partitions int) uint32 {
	return uint32(max(0, splitLimit(settings, 0)-partitions) * 3 / 4 / partitions)
}

// Leaders split for heat without asking anyone, each within its own credit. splitCredit keeps a
// table's partitions plus their credit within the limit, and steers the rest to where it is wanted.
type splitCredit struct {
	wanting map[*table]struct{} // with a partition that has run out

	tables *tableSet
	ask    func(time.Duration, *partition, *wire.AdminOp)
}

func (c *splitCredit) want(t *table) { c.wanting[t] = struct{}{} }

func (c *splitCredit) review(now time.Duration) {
	for t := range c.wanting {
		if !c.tables.holds(t) {
			delete(c.wanting, t)
		} else {
			c.grant(now, t)
		}
	}
}

// grant serves the table's partitions that have run out.
func (c *splitCredit) grant(now time.Duration, t *table) {
	var wanting, holding []*partition
	var bytes int64
	used, granting := 0, false
	for p := range t.all() {
		if p.isPlaceholder() {
			return // its pieces can't be counted yet
		}
		credit := p.route.Desc.SplitCredit
		bytes, used = bytes+p.bytes, used+1+int(max(credit, p.granting))
		switch {
		case p.granting > 0: // it counts as spent, so it has to arrive
			granting = true
			c.set(now, p, p.granting)
		case p.wantsCredit:
			wanting = append(wanting, p)
		case credit > 0 && p.leader() != "":
			holding = append(holding, p)
		}
	}
	spare := splitLimit(t.Settings, bytes) - used
	switch {
	case len(wanting) == 0:
		if !granting {
			delete(c.wanting, t)
		}
	case spare > 0:
		for _, p := range wanting[:min(len(wanting), spare)] {
			p.granting = p.route.Desc.SplitCredit + uint32(max(1, spare/2/len(wanting)))
			c.set(now, p, p.granting)
		}
	default:
		slices.SortStableFunc(holding, func(a, b *partition) int { return cmp.Compare(b.route.Desc.SplitCredit, a.route.Desc.SplitCredit) })
		for _, p := range holding[:min(len(holding), maxReclaims)] {
			c.set(now, p, p.route.Desc.SplitCredit/4) // the rest is spare once its descriptor says so
		}
	}
}

func (c *splitCredit) set(now time.Duration, p *partition, credit uint32) {
	c.ask(now, p, &wire.AdminOp{Generation: p.route.Desc.Generation, Kind: &wire.AdminOp_SetSplitCredit{SetSplitCredit: credit}})
}
