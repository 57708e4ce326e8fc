package controller

import (
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// globalIndexes makes the hidden tables agree with the records of the tables that own them.
//
// The owner's record is the only truth about an index: that it exists, its budget, its stage, and which hidden table is its.
// Each step follows from that record and from what the partitions have logged, so a successor carries on, and a catalog
// that has caught up with the owner has caught up with its indexes. No step is taken by a record that may be out of date.
//
// A hidden table holds nothing that can't be worked out again. If the one that a record names is gone, the index starts over under a new ID.
type globalIndexes struct {
	pending map[*table]struct{} // owners and hidden tables with a step still to come
	due     map[*table]struct{} // to be looked at by the next flush

	policy      Policy
	random      *rand.Rand
	date        func() int64
	tables      *tableSet
	nodes       *nodeSet
	lifecycle   *lifecycle
	strays      *strays
	directories *directories
	limits      *Limits
	log         *slog.Logger
	reconsider  func(*table)
}

// consider is for a table of which there is news.
func (gs *globalIndexes) consider(t *table) {
	if owner := gs.tables.ownerOf(t); owner != nil {
		gs.due[owner] = struct{}{}
	}
	if t.Table.Hidden() || len(t.Table.GlobalIndexes) > 0 {
		gs.due[t] = struct{}{}
	}
	for hidden := range gs.tables.hiddenUnder(t.Table.Name) { // it may be gone, or no longer list them
		gs.due[hidden] = struct{}{}
	}
}

// hear is for a table of which a partition has reported, perhaps that its backfill is over.
func (gs *globalIndexes) hear(t *table) {
	if !allReady(t.Table) {
		gs.due[t] = struct{}{}
	}
}

func (gs *globalIndexes) review(now time.Duration) {
	maps.Copy(gs.due, gs.pending)
	for _, s := range slices.SortedFunc(maps.Values(gs.strays.byID), compareStrays) {
		if s.meta.Hidden() && gs.nodes.warm(now) && gs.disowned(s.meta) {
			gs.strays.bury(now, s)
		}
	}
}

func (gs *globalIndexes) flush(now time.Duration) {
	if len(gs.due) == 0 || !gs.nodes.warm(now) {
		return
	}
	due := inOrder(maps.Keys(gs.due))
	gs.due = map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
	for _, t := range due {
		advance := gs.advanceOwner
		if t.Table.Hidden() {
			advance = gs.advanceHidden
		}
		if gs.pending[t] = struct{}{}; !gs.tables.holds(t) || advance(now, t) {
			delete(gs.pending, t)
		}
	}
	gs.lifecycle.flush(now)
}

// advanceHidden deletes a hidden table that no index wants. It reports whether nothing is left to do.
func (gs *globalIndexes) advanceHidden(now time.Duration, hidden *table) (done bool) {
	if hidden.current() && gs.disowned(hidden.Table) {
		gs.lifecycle.beginDeleting(now, hidden)
		return true
	}
	owner := gs.tables.ownerOf(hidden)
	return owner != nil && owner.current() && owner.wants(hidden.Table)
}

// wants reports whether the table's record has a future for a hidden table.
func (t *table) wants(hidden *wire.Table) bool {
	g := t.Table.GlobalIndex(hidden.IndexOf.Definition.Name)
	return g.GetTable() == hidden.Id && g.Stage != wire.GlobalIndex_DROPPING && (t.Table.Status != wire.Table_DELETING || t.Table.Closing)
}

// disowned reports whether it is sure that nothing feeds a hidden table, or ever will.
func (gs *globalIndexes) disowned(hidden *wire.Table) bool {
	owner := gs.tables.byID[hidden.IndexOf.Table]
	if owner == nil {
		return gs.gone(hidden.IndexOf.Table)
	}
	if owner.wants(hidden) || !owner.current() || !gs.policy.inForce(owner, owner.Table) {
		return false
	}
	for p := range owner.all() {
		if p.settings < owner.Settings.Version && !p.listed {
			return false
		}
	}
	return true
}

// gone reports whether a table that the catalog lacks won't be found on the nodes either.
func (gs *globalIndexes) gone(id uint64) bool {
	return gs.tables.deleted(id) || gs.strays.byID[id] == nil && gs.strays.checkAllKnown() == nil
}

// advanceOwner takes the next step with each of a table's indexes. It reports whether nothing is left to do.
func (gs *globalIndexes) advanceOwner(now time.Duration, t *table) (done bool) {
	if !t.current() {
		return false
	}
	if t.Table.Status == wire.Table_DELETING {
		for hidden := range gs.tables.hiddenOf(t.Table) {
			gs.advanceHidden(now, hidden)
		}
		return false
	}
	meta := t.Table.CloneVT()
	meta.GlobalIndexes = slices.DeleteFunc(slices.Clone(meta.GlobalIndexes), func(g *wire.GlobalIndex) bool { return gs.step(now, t, g) })
	if !meta.EqualVT(t.Table) {
		gs.lifecycle.revise(t, meta)
	}
	gs.directories.refresh(now, t)
	return gs.propagate(t) && allReady(t.Table)
}

func allReady(meta *wire.Table) bool {
	return !slices.ContainsFunc(meta.GlobalIndexes, func(g *wire.GlobalIndex) bool { return g.Stage != wire.GlobalIndex_READY })
}

// step moves a copy of one of the table's indexes to its next stage, if it can, and reports whether the index has ended.
func (gs *globalIndexes) step(now time.Duration, t *table, g *wire.GlobalIndex) (ended bool) {
	switch hidden := gs.tables.byID[g.Table]; {
	case g.Stage == wire.GlobalIndex_DROPPING && hidden == nil:
		return gs.gone(g.Table)
	case g.Stage == wire.GlobalIndex_DROPPING:
		gs.advanceHidden(now, hidden)
	case hidden == nil:
		gs.recover(now, t, g)
	case g.Stage == wire.GlobalIndex_ALLOCATING && hidden.takesRequests() && t.Table.Status != wire.Table_CREATING && !t.Settings.Restoring:
		g.Stage = wire.GlobalIndex_BACKFILLING
	case g.Stage == wire.GlobalIndex_BACKFILLING && t.lagOf(g).Unfilled == 0:
		g.Stage = wire.GlobalIndex_READY
		gs.reconsider(hidden) // it may have begun with too many partitions
	}
	return false
}

// recover is for an index whose hidden table the catalog has missed. It takes that from the nodes if they have all of it, and else makes another.
func (gs *globalIndexes) recover(now time.Duration, t *table, g *wire.GlobalIndex) {
	switch s := gs.strays.byID[g.Table]; {
	case s != nil && !s.Believed: // the owner's record is as good as an operator's word
		gs.strays.believe(s)
	case s != nil && gs.strays.mayDiscard(s):
		gs.strays.bury(now, s)
	case gs.gone(g.Table) && gs.checkName(t.Table, g) == nil:
		anew := g.CloneVT()
		gs.conceive(anew, true)
		if gs.lifecycle.place(gs.newHidden(t.Table, anew), expectedBytes(t, g.Definition)) == nil {
			g.Table, g.Stage, g.Backfill = anew.Table, anew.Stage, anew.Backfill
			gs.log.Warn("the nodes don't hold a global index that its table's record lists, so it is built again", "table", t.Table.Name, "index", g.Definition.Name)
		}
	}
}

// propagate has the table's hidden tables take what they inherit from it, and reports whether all have.
func (gs *globalIndexes) propagate(t *table) (done bool) {
	done = true
	for _, g := range t.Table.GlobalIndexes {
		hidden := gs.tables.byID[g.Table]
		if hidden == nil || !hidden.current() || hidden.Table.Status == wire.Table_DELETING || !t.wants(hidden.Table) {
			done = false
		} else if meta := gs.inherited(hidden.Table, t.Table, g); !meta.EqualVT(hidden.Table) {
			hidden.hold()
			gs.lifecycle.revise(hidden, meta)
			gs.reconsider(hidden)
		}
	}
	return done
}
