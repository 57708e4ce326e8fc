package controller

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/index"
	"heatsink/internal/rpc/wire"
)

// The part that global indexes have in CreateTable and UpdateTable. A call makes and changes
// its hidden tables at once, so that they are committed with it, and count against the next call's limits.

const badParameter = "One or more parameter values were invalid: "

// checkIndexes returns what is wrong with a table's indexes, taken together.
func checkIndexes(t *wire.Table) error {
	if len(t.GlobalIndexes) > index.MaxGlobal {
		return invalid(badParameter+"GlobalSecondaryIndex count exceeds the per-table limit of %d", index.MaxGlobal)
	}
	all, included := slices.Clone(t.Indexes), 0
	for _, g := range t.GlobalIndexes {
		if all = append(all, g.Definition); g.Billing.PayPerRequest != t.Billing.PayPerRequest && g.Stage != wire.GlobalIndex_DROPPING {
			return invalid(badParameter+"ProvisionedThroughput must be specified for index: %s", g.Definition.Name)
		}
	}
	for i, x := range all {
		if included += len(x.Included); slices.ContainsFunc(all[:i], func(other *wire.Index) bool { return other.Name == x.Name }) {
			return invalid(badParameter+"Duplicate index name: %s", x.Name)
		}
	}
	if included > index.MaxAllIncluded {
		return invalid(badParameter+"Number of projected attributes in all indexes exceeds limit of %d, number of projected attributes: %d", index.MaxAllIncluded, included)
	}
	return nil
}

// apply puts what the update asks of global indexes into a table's next description, which already has its next billing.
func (gs *globalIndexes) apply(update *wire.TableUpdate, meta *wire.Table) error {
	for _, resize := range update.GlobalIndexes.GetResize() {
		switch g := meta.GlobalIndex(resize.Name); {
		case g == nil:
			return errNoIndex(meta.Name, resize.Name)
		case g.Stage == wire.GlobalIndex_DROPPING || !g.Billing.EqualVT(resize.Was):
			return status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: another call has just changed or deleted index %s. This call had no effect", resize.Name)
		default:
			g.Billing = resize.Billing
		}
	}
	prepared := &wire.Table{GlobalIndexes: update.GlobalIndexes.GetPrepare()}
	for _, g := range meta.GlobalIndexes {
		if meta.Billing.GetPayPerRequest() && !g.Billing.PayPerRequest {
			g.Billing = &wire.Billing{PayPerRequest: true, Warm: g.Billing.Warm}
		}
		if update.Preparation != nil {
			g.PreparedHashes = prepared.GlobalIndex(g.Definition.Name).GetPreparedHashes()
		}
	}
	return gs.addOrDrop(update.GlobalIndexes, meta)
}

// addOrDrop lets a table gain or lose one index at a time, as DynamoDB does. The one that is being built may be deleted.
func (gs *globalIndexes) addOrDrop(update *wire.IndexUpdate, meta *wire.Table) error {
	for _, name := range update.GetDelete() {
		g := meta.GlobalIndex(name)
		if g == nil {
			return errNoIndex(meta.Name, name)
		}
		g.Stage = wire.GlobalIndex_DROPPING
	}
	for _, g := range update.GetCreate() {
		if meta.GlobalIndex(g.Definition.Name) != nil {
			return invalid("Attempting to create an index which already exists")
		}
		if why := meta.Redefinition(g.Definition); why != "" { // the table may have changed since the router looked
			return invalid(badParameter+"%s", why)
		}
		g = g.CloneVT()
		gs.conceive(g, true)
		meta.GlobalIndexes = append(meta.GlobalIndexes, g)
	}
	changing := slices.DeleteFunc(slices.Clone(meta.GlobalIndexes), func(g *wire.GlobalIndex) bool { return g.Stage == wire.GlobalIndex_READY })
	if len(update.GetDelete())+len(update.GetCreate()) > 0 && len(changing) > 1 {
		return status.Error(codes.ResourceExhausted, "Subscriber limit exceeded: Only 1 online index can be created or deleted simultaneously per table")
	}
	return nil
}

// conceive gives an index the ID of a hidden table that has yet to be made. One that needs no backfill is fed from its table's first moment.
func (gs *globalIndexes) conceive(g *wire.GlobalIndex, backfill bool) {
	g.Table, g.Backfill, g.Stage, g.State = max(gs.random.Uint64(), 1), backfill, wire.GlobalIndex_READY, nil
	if backfill {
		g.Stage = wire.GlobalIndex_ALLOCATING
	}
}

// newHidden returns an index's hidden table, which has yet to be placed. It shares its owner's seed.
func (gs *globalIndexes) newHidden(owner *wire.Table, g *wire.GlobalIndex) *table {
	x := g.Definition
	meta := &wire.Table{
		Name: wire.HiddenName(owner.Name, x.Name), Id: g.Table, Seed: owner.Seed, CreatedMs: gs.date(),
		PartitionKey: x.PartitionKey,
		IndexOf:      &wire.IndexOf{Table: owner.Id, PartitionKey: owner.PartitionKey, SortKey: owner.SortKey, Definition: x},
	}
	return gs.lifecycle.newTable(gs.inherited(meta, owner, g))
}

// inherited returns a hidden table's description with all that follows from its owner's: the budgets, Heatsink's own tags and the announced event.
func (gs *globalIndexes) inherited(hidden, owner *wire.Table, g *wire.GlobalIndex) *wire.Table {
	meta := hidden.CloneVT()
	meta.Billing = gs.policy.ofIndex(owner.Billing, g.Billing)
	meta.Tags, meta.Preparation = ownTags(owner), owner.Preparation.CloneVT()
	if event := meta.Preparation; event != nil {
		if event.Hashes = g.PreparedHashes; g.Definition.PartitionKey.Type != owner.PartitionKey.Type {
			event.Prefixes = nil
		}
	}
	return meta
}

// ownTags returns the tags that say how a table is to be served.
func ownTags(meta *wire.Table) map[string]string {
	tags := maps.Clone(meta.Tags)
	maps.DeleteFunc(tags, func(key, _ string) bool { return !strings.HasPrefix(key, ownTagPrefix) })
	return tags
}

// checkName waits for the hidden table of an earlier index of that name to go.
func (gs *globalIndexes) checkName(owner *wire.Table, g *wire.GlobalIndex) error {
	name := wire.HiddenName(owner.Name, g.Definition.Name)
	if gs.tables.byName[name] != nil {
		return status.Errorf(codes.Unavailable, "an earlier index named %s is still being deleted", g.Definition.Name)
	}
	return gs.strays.checkFree(name)
}

// admit is the last check of a table's next description, together with the hidden tables that it calls for.
// If that passes, it places those of them all that are new.
func (gs *globalIndexes) admit(now time.Duration, by string, t *table, next *wire.Table, bytes int64) error {
	changes, err := gs.plan(t, next)
	changes = append(changes, plannedChange{t, next, bytes})
	if err := cmp.Or(err, gs.limits.allowAll(by, gs.policy, changes)); err != nil {
		return err
	}
	// An index's size is only a guess, so it is no reason to refuse one.
	sized := slices.Clone(changes)
	for i, c := range sized {
		if c.next.Hidden() && !gs.tables.holds(c.table) {
			sized[i].bytes = expectedBytes(t, c.next.IndexOf.Definition)
		}
	}
	if gs.limits.allowAll(by, gs.policy, sized) == nil {
		changes = sized
	}
	for _, c := range changes {
		if gs.tables.holds(c.table) {
			continue
		}
		if err := gs.lifecycle.place(c.table, c.bytes); err != nil { // if there are nodes for the first, there are for all
			return err
		}
	}
	return nil
}

// expectedBytes guesses the size of a new global index from its table's, or that of the backup which is being restored.
// If few items have its key, its partitions merge once it has been filled.
func expectedBytes(owner *table, x *wire.Index) int64 {
	const keysBytes = 100 // of an entry that has little else
	contents := owner.Table.GetRestore().GetSource().GetTable()
	if !owner.Table.Restoring() {
		contents = owner.describe()
	}
	if x.Projection == wire.Index_ALL {
		return contents.GetBytes()
	}
	return min(contents.GetBytes(), keysBytes*contents.GetItems())
}

// plan returns what a table's next description would do to its hidden tables.
func (gs *globalIndexes) plan(t *table, next *wire.Table) (changes []plannedChange, err error) {
	for _, g := range next.GlobalIndexes {
		hidden, last := gs.tables.byID[g.Table], t.Table.GlobalIndex(g.Definition.Name)
		switch {
		case last == nil || !gs.tables.holds(t):
			hidden, err = gs.newHidden(next, g), gs.checkName(next, g)
		case g.Stage == wire.GlobalIndex_DROPPING: // so an index can be deleted whatever has become of it
			continue
		case hidden == nil:
			return nil, status.Error(codes.Unavailable, notFoundYet(g))
		case hidden.Table.Status == wire.Table_CREATING && !gs.policy.inForce(hidden, gs.inherited(hidden.Table, next, g)):
			err = status.Errorf(codes.Unavailable, "the partitions of index %s are still being created", g.Definition.Name)
		default:
			err = hidden.checkCurrent()
		}
		meta := gs.inherited(hidden.Table, next, g)
		if err := cmp.Or(gs.policy.check(meta), err); err != nil {
			return nil, err
		}
		changes = append(changes, plannedChange{table: hidden, next: meta})
	}
	return changes, nil
}
