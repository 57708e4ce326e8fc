package controller

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

const maxListed = 1000

// A table's record is changed in place. The messages in it are shared, and only ever replaced.
type table struct {
	*wire.TableRecord
	partitions   keyspace.Map[*partition] // without gaps
	unsure       bool                     // since the catalog was founded, some partition has yet to show that it has no later record: see catchUp
	vouched      bool                     // while it is unsure: at least one has shown that
	unseen       bool                     // it was read from the records, and no node has said that it holds any of it
	doomed       bool                     // some partition has logged its deletion
	edited       bool                     // some partition has said that it was written to after its restore
	closed       bool                     // while it is Closing: every partition has logged that
	outcomesLost bool                     // while it is being deleted: some partition can't be asked whether its transactions have finished
	loggedAt     time.Duration            // when all its partitions were first seen to have its settings, or zero
	reservedAt   map[uint64]time.Duration // for each of ReservedSplits that this controller has granted
	recent       *wire.RecentWrites       // while it is being deleted: what its partitions have told this controller
	answered     traffic.Outcomes         // as routers have reported to this controller
	planReceipt  func() error             // see planKept
	tallied      share                    // what keys' tallies hold of it
	counted      countedHealth
}

func (t *table) all() iter.Seq[*partition] {
	return func(yield func(*partition) bool) {
		for _, p := range t.partitions.Overlapping(keyspace.All) {
			if !yield(p) {
				return
			}
		}
	}
}

// describe returns the table with what has been reported of it.
func (t *table) describe() *wire.Table {
	d := t.Table.CloneVT()
	d.Preparation = nil // it can be far larger than the rest, and is no part of a list or a backup
	for _, g := range d.GlobalIndexes {
		g.PreparedHashes = nil
	}
	d.ReadBudget, d.WriteBudget, d.Partitions = t.Settings.ReadBudget, t.Settings.WriteBudget, uint32(t.partitions.Len())
	for p := range t.all() {
		d.Bytes += p.bytes
		d.Items += p.items
		d.IndexCounts = wire.AddCounts(d.IndexCounts, p.indexes)
	}
	d.Load, d.Unsure = t.load(), !t.current()
	if d.Restore != nil {
		d.Restore.Edited = t.edited
	}
	if d.Restoring() && d.Status != wire.Table_DELETING {
		d.Status = wire.Table_CREATING
	}
	return d
}

// takesRequests reports whether routers serve the table.
func (t *table) takesRequests() bool { return t.served() && !t.Table.Restoring() }

// served reports whether all its partitions have been created, and it isn't being deleted.
func (t *table) served() bool {
	return t.Table.Status == wire.Table_ACTIVE || t.Table.Status == wire.Table_UPDATING
}

func (t *table) load() (sum float32) {
	for p := range t.all() {
		sum += p.load
	}
	return sum
}

func (t *table) change() change {
	return change{cursor: t.Changed, table: &wire.TableChange{
		Name: t.Table.Name, Id: t.Table.Id, Deleted: t.Settings.Deleted || t.Table.Closing, MapVersion: t.Table.MapVersion,
		Preparation: t.Table.Preparation.Digest(), GlobalIndexes: wire.IndexesDigest(t.Table.GlobalIndexes), Streams: t.Table.Streams.Digest(),
	}}
}

// routes returns the table and where its partitions are.
func (t *table) routes() *wire.TableRoutes {
	routes := &wire.TableRoutes{Table: t.describe()}
	routes.Table.Preparation = t.Table.Preparation
	for p := range t.all() {
		routes.Routes = append(routes.Routes, p.route)
	}
	slices.SortStableFunc(routes.Routes, func(a, b *wire.Route) int { return cmp.Compare(a.Desc.Generation, b.Desc.Generation) })
	return routes
}

// maxTombstones bounds what creating and deleting tables leaves in the catalog. A node that is
// away while so many more tables are deleted is never told to drop one, and keeps its files.
const maxTombstones = 100_000

// A tableSet finds tables by ID and by name, keeps their records, and remembers those that were deleted.
type tableSet struct {
	byID        map[uint64]*table
	byName      map[string]*table
	names       []string // sorted
	tombstones  map[uint64]*wire.TableTombstone
	buried      []*wire.TableTombstone // the same, oldest first
	touched     map[*table]struct{}    // whose usage may have changed since the tallies last looked
	ranking     []string               // by load, until rankingEnds
	rankingEnds time.Duration

	checkAllKnown func() error            // whether the catalog may lack tables
	checkFree     func(name string) error // whether a name that no table here has may be that of one which the catalog has missed
	out           *outbox
	changes       *changelog
}

func newTableSet(out *outbox, changes *changelog) *tableSet {
	return &tableSet{
		byID: map[uint64]*table{}, byName: map[string]*table{}, tombstones: map[uint64]*wire.TableTombstone{}, touched: map[*table]struct{}{},
		out: out, changes: changes,
	}
}

// add takes a new table.
func (ts *tableSet) add(t *table) {
	ts.byID[t.Table.Id], ts.byName[t.Table.Name] = t, t
	i, _ := slices.BinarySearch(ts.names, t.Table.Name)
	ts.names = slices.Insert(ts.names, i, t.Table.Name)
	ts.save(t)
}

// load takes a table from the records. The names are sorted once, by loaded.
func (ts *tableSet) load(t *table) {
	ts.byID[t.Table.Id], ts.byName[t.Table.Name] = t, t
	ts.changes.add(t.change())
	ts.touch(t)
}

func (ts *tableSet) loaded() {
	ts.names = slices.Sorted(maps.Keys(ts.byName))
	slices.SortFunc(ts.buried, func(a, b *wire.TableTombstone) int { return cmp.Compare(a.Changed, b.Changed) })
}

func (ts *tableSet) save(t *table) {
	ts.out.put(tableKey(t.Table.Id), t.TableRecord)
	ts.touch(t)
}

// touch notes a change in the table's record, or in its partitions' spans.
func (ts *tableSet) touch(t *table) { ts.touched[t] = struct{}{} }

func (ts *tableSet) takeTouched() (touched map[*table]struct{}) {
	touched, ts.touched = ts.touched, map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
	return touched
}

// announce saves the table, and tells routers that it has changed.
func (ts *tableSet) announce(t *table) {
	t.Changed = ts.changes.next()
	ts.changes.add(t.change())
	ts.changes.trim()
	ts.save(t)
}

// holds reports whether the table is still in the catalog.
func (ts *tableSet) holds(t *table) bool { return ts.byID[t.Table.Id] == t }

// remove replaces the table with a tombstone. One that may not record lost outcomes says that the partitions weren't asked, which dropOrder takes alike.
func (ts *tableSet) remove(t *table) {
	ts.forget(t)
	ts.entomb(&wire.TableTombstone{
		Id: t.Table.Id, Name: t.Table.Name, DeletedBy: t.DeletedBy,
		WritesListed: true, OutcomesLost: t.outcomesLost,
	})
}

// dropOrder returns the order to drop a deleted table. Nodes abort the locks that it would have decided only if every partition has said that none had committed.
func (ts *tableSet) dropOrder(id uint64) *wire.AdminOp {
	op, tombstone := dropTable(id), ts.tombstones[id]
	op.OutcomesLost = tombstone.GetOutcomesLost() || !tombstone.GetWritesListed()
	return op
}

// withdraw has routers drop the table, but leaves no tombstone. So its nodes keep it.
func (ts *tableSet) withdraw(t *table) {
	ts.forget(t)
	ts.changes.add(change{cursor: ts.changes.next(), table: &wire.TableChange{Name: t.Table.Name, Id: t.Table.Id, Deleted: true}})
}

func (ts *tableSet) forget(t *table) {
	i, _ := slices.BinarySearch(ts.names, t.Table.Name)
	ts.names = slices.Delete(ts.names, i, i+1)
	delete(ts.byID, t.Table.Id)
	delete(ts.byName, t.Table.Name)
	ts.touch(t)
	ts.out.delete(tableKey(t.Table.Id))
}

func (ts *tableSet) entomb(tombstone *wire.TableTombstone) {
	tombstone.Changed = ts.changes.next()
	ts.out.put(tombstonePrefix+keyspace.Format(tombstone.Id), tombstone)
	ts.addTombstone(tombstone)
	ts.changes.trim()
	if len(ts.buried) > maxTombstones {
		oldest := ts.buried[0].Id
		ts.buried[0], ts.buried = nil, ts.buried[1:]
		delete(ts.tombstones, oldest)
		ts.out.delete(tombstonePrefix + keyspace.Format(oldest))
	}
}

func (ts *tableSet) addTombstone(t *wire.TableTombstone) {
	ts.tombstones[t.Id] = t
	ts.buried = append(ts.buried, t)
	ts.changes.add(change{t.Changed, &wire.TableChange{Name: t.Name, Id: t.Id, Deleted: true}, t.DeletedBy})
}

// deleted reports whether there was such a table. One that the catalog has never heard of is not deleted.
func (ts *tableSet) deleted(id uint64) bool {
	_, found := ts.tombstones[id]
	return found
}

func (ts *tableSet) named(name string) (*table, error) {
	if t := ts.byName[name]; t != nil {
		return t, nil
	}
	return nil, cmp.Or(ts.checkFree(name), errNoTable(name))
}

// contested reports whether an old catalog may be about to create a table whose name has since been given to another.
func (ts *tableSet) contested(t *table) bool {
	return t.unsure && t.Table.Status == wire.Table_CREATING && ts.checkAllKnown() != nil
}

func errNoTable(name string) error {
	return status.Errorf(codes.NotFound, "Requested resource not found: Table: %s not found", name)
}

// toChange is named for a call that changes the table. After an election it gives the leaders a moment to report,
// in case the catalog has gone back without a founding, as it can if a whole machine is rolled back with its memory.
func (ts *tableSet) toChange(now time.Duration, name string) (*table, error) {
	t, err := ts.named(name)
	if err != nil {
		return nil, err
	}
	for p := range t.all() {
		if !p.leaderHeard && now < silence {
			return nil, errJustElected
		}
	}
	return t, t.checkCurrent()
}

// list returns a page of tables.
func (ts *tableSet) list(now time.Duration, request *wire.ListTablesRequest) *wire.TableList {
	list, limit := &wire.TableList{}, min(int(cmp.Or(request.Limit, maxListed)), maxListed)
	from, _ := slices.BinarySearch(ts.names, request.After+"\x00")
	names, viewer := ts.names[from:], &wire.AccessKey{Tables: request.Patterns}
	if request.Busiest {
		names = ts.busiest(now)
	}
	for _, name := range names {
		if t := ts.byName[name]; t == nil || t.Table.Hidden() || !strings.Contains(name, request.Containing) || len(viewer.Tables) > 0 && !viewer.Covers(name) {
			continue
		}
		if request.WithStreams && len(ts.byName[name].Table.Streams.GetAll()) == 0 {
			continue
		}
		if list.More = len(list.Tables) == limit; list.More {
			break
		}
		list.Tables = append(list.Tables, ts.describe(ts.byName[name]))
	}
	return list
}

// rankingLife, for each table, is about fifty times what it takes to rank it. With 30,000 that is less than the age of most partitions' figures.
const rankingLife = 100 * time.Microsecond

// busiest names the tables that have lately had traffic, by load. Some may be gone.
func (ts *tableSet) busiest(now time.Duration) []string {
	if now >= ts.rankingEnds {
		ts.ranking, ts.rankingEnds = ts.rank(), now+time.Duration(len(ts.byID))*rankingLife
	}
	return ts.ranking
}

// rank looks at every partition.
func (ts *tableSet) rank() []string {
	type loaded struct {
		name string
		load float32
	}
	var busy []loaded
	for _, t := range ts.byID {
		load := t.load()
		for hidden := range ts.hiddenOf(t.Table) {
			load += hidden.load()
		}
		if load > 0 {
			busy = append(busy, loaded{t.Table.Name, load})
		}
	}
	slices.SortFunc(busy, func(a, b loaded) int {
		if a.load != b.load {
			return cmp.Compare(b.load, a.load)
		}
		return cmp.Compare(a.name, b.name)
	})
	names := make([]string, len(busy))
	for i, t := range busy {
		names[i] = t.name
	}
	return names
}

// inOrder is for whatever changes placement, which must not depend on the order of a map if a simulation is to repeat.
func inOrder(tables iter.Seq[*table]) []*table {
	return slices.SortedFunc(tables, func(a, b *table) int { return cmp.Compare(a.Table.Id, b.Table.Id) })
}
