package controller

import (
	"cmp"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	maxListed = 1000
	// maxDirty holds creations back while the catalog is slower than they are.
	maxDirty = 50000
)

// A table's record is changed in place. The messages in it are shared, and only ever replaced.
type table struct {
	*wire.TableRecord
	partitions     keyspace.Map[*partition] // without gaps
	membersChanged bool                     // since its directory was last made
	loggedAt       time.Duration            // when all its partitions were first seen to have its settings, or zero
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
	d.ReadBudget, d.WriteBudget, d.Partitions = t.Settings.ReadBudget, t.Settings.WriteBudget, uint32(t.partitions.Len())
	for p := range t.all() {
		d.Bytes += p.bytes
		d.Items += p.items
	}
	d.Load = t.load()
	return d
}

func (s *Controller) enter(t *table) {
	s.tables[t.Table.Id], s.byName[t.Table.Name] = t, t
	if t.Table.Status != wire.Table_ACTIVE {
		s.unsettled[t] = struct{}{}
	}
}

func (s *Controller) save(t *table) { s.dirty[tableKey(t.Table.Id)] = t.TableRecord }

func (s *Controller) named(name string) (*table, error) {
	if t := s.byName[name]; t != nil {
		return t, nil
	}
	return nil, status.Errorf(codes.NotFound, "Requested resource not found: Table: %s not found", name)
}

// Settled reports whether the table is active, or gone.
func (s *Controller) Settled(id uint64) bool {
	_, unsettled := s.unsettled[s.tables[id]]
	return !unsettled
}

// CreateTable places a new table. The call becomes its ID, by which a second try is known.
func (s *Controller) CreateTable(now time.Duration, call uint64, wallMs int64, request *wire.Table) (*wire.Table, error) {
	s.now = now
	if t := s.tables[call]; t != nil {
		return t.describe(), nil
	}
	meta := request.CloneVT()
	meta.Id, meta.CreatedMs, meta.Status, meta.Bytes, meta.Items = call, wallMs, wire.Table_CREATING, 0, 0
	meta.Seed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.cfg.Rand.Uint64()), s.cfg.Rand.Uint64())
	if err := s.mayCreate(meta); err != nil {
		return nil, err
	}
	t := &table{TableRecord: &wire.TableRecord{Table: meta, Settings: s.cfg.settings(meta)}}
	t.Settings.Version = 1
	if err := s.place(t); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	s.enter(t)
	i, _ := slices.BinarySearch(s.names, meta.Name)
	s.names = slices.Insert(s.names, i, meta.Name)
	t.Directory = s.directory(t, 1)
	s.save(t)
	s.touched[t] = struct{}{}
	return t.describe(), nil
}

func (s *Controller) mayCreate(meta *wire.Table) error {
	if err := s.cfg.check(meta); err != nil {
		return err
	}
	switch _, deleted := s.tombstones[meta.Id]; {
	case s.byName[meta.Name] != nil:
		return status.Errorf(codes.AlreadyExists, "Table already exists: %s", meta.Name)
	case deleted:
		return status.Errorf(codes.FailedPrecondition, "table %s was created, and has already been deleted", meta.Name)
	case !s.warm():
		return status.Error(codes.Unavailable, "it has just been elected, and is waiting to hear from the nodes")
	case len(s.dirty) > maxDirty:
		return status.Error(codes.Unavailable, "it is busy creating other tables")
	}
	return nil
}

// place makes the table's first descriptors. They are committed with it, so that
// whoever repeats the creation of a replica says exactly the same.
func (s *Controller) place(t *table) error {
	spans := keyspace.All.Divide(initialPartitions(t.Table, t.Settings))
	ids := make([]placement.ID, len(spans))
	for i, span := range spans {
		ids[i] = placement.ID{Table: t.Table.Id, First: span.First}
	}
	placed, err := s.placement.Place(ids)
	if err != nil {
		return err
	}
	credit := firstCredit(t.Settings, len(spans))
	for i, span := range spans {
		desc := &wire.Descriptor{
			Table: t.Table.Id, Id: s.newID(), First: span.First, Last: span.Last,
			Generation: firstGeneration, NextReplica: placement.Replicas + 1, SplitCredit: credit,
		}
		for j, address := range placed[i] {
			id := s.nodes[address].identity()
			desc.Members = append(desc.Members, &wire.Member{Replica: uint64(j + 1), Store: id.GetStore(), Address: address, Boot: id.GetBoot()})
		}
		t.partitions.Set(span, &partition{table: t, span: span, route: &wire.Route{Desc: desc}})
		s.dirty[partitionKey(ids[i])] = desc
	}
	return nil
}

// UpdateTable changes a table. An update may overtake another that is still on its way to the partitions.
func (s *Controller) UpdateTable(update *wire.TableUpdate) (*wire.Table, error) {
	t, err := s.named(update.Name)
	if err != nil {
		return nil, err
	}
	meta := t.Table.CloneVT()
	if n, set := update.SetTags[partitionsTag]; set && n != meta.Tags[partitionsTag] {
		return nil, invalid("the tag %s can be set only when a table is created", partitionsTag)
	}
	apply(update, meta)
	if err := s.cfg.check(meta); err != nil {
		return nil, err
	}
	if meta.Status == wire.Table_DELETING || meta.Status == wire.Table_CREATING && !s.inForce(t, meta) {
		return nil, status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: Table %s is %s", meta.Name, meta.Status)
	}
	s.revise(t, meta)
	return t.describe(), nil
}

func apply(update *wire.TableUpdate, meta *wire.Table) {
	meta.Billing = cmp.Or(update.Billing, meta.Billing)
	if update.TtlAttribute != nil {
		meta.TtlAttribute = *update.TtlAttribute
	}
	if update.DeletionProtection != nil {
		meta.DeletionProtection = *update.DeletionProtection
	}
	if meta.Tags == nil {
		meta.Tags = map[string]string{}
	}
	maps.Copy(meta.Tags, update.SetTags)
	for _, key := range update.RemoveTags {
		delete(meta.Tags, key)
	}
}

// DeleteTable starts to delete a table.
func (s *Controller) DeleteTable(call uint64, name string) (*wire.Table, error) {
	if tombstone := s.deletedBy[call]; tombstone != nil { // by now the name may be another table's
		return &wire.Table{Name: name, Id: tombstone.Id, Status: wire.Table_DELETING, Billing: &wire.Billing{}}, nil
	}
	t, err := s.named(name)
	if err != nil {
		return nil, err
	}
	if t.Table.DeletionProtection {
		return nil, invalid("Resource cannot be deleted as it is currently protected against deletion. Disable deletion protection first.")
	}
	if was := t.Table.Status; was != wire.Table_DELETING {
		meta := t.Table.CloneVT()
		meta.Status, t.DeletedBy = wire.Table_DELETING, call
		s.revise(t, meta)
		if was == wire.Table_CREATING { // some partition may never have a leader to log it
			s.bury(t)
		}
	}
	return t.describe(), nil
}

// DescribeTable returns a table.
func (s *Controller) DescribeTable(name string) (*wire.Table, error) {
	t, err := s.named(name)
	if err != nil {
		return nil, err
	}
	return t.describe(), nil
}

// ListTables returns a page of tables.
func (s *Controller) ListTables(request *wire.ListTablesRequest) *wire.TableList {
	list, limit := &wire.TableList{}, min(int(cmp.Or(request.Limit, maxListed)), maxListed)
	from, _ := slices.BinarySearch(s.names, request.After+"\x00")
	names, viewer := s.names[from:], &wire.AccessKey{Tables: request.Patterns}
	if request.Busiest {
		names = s.busiest()
	}
	for _, name := range names {
		if !strings.Contains(name, request.Containing) || len(viewer.Tables) > 0 && !viewer.Covers(name) {
			continue
		}
		if list.More = len(list.Tables) == limit; list.More {
			break
		}
		list.Tables = append(list.Tables, s.byName[name].describe())
	}
	return list
}

// busiest names the tables that have traffic, by load. It looks at every partition.
func (s *Controller) busiest() []string {
	type loaded struct {
		name string
		load float32
	}
	var busy []loaded
	for _, t := range s.tables {
		if load := t.load(); load > 0 {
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

func (t *table) load() (sum float32) {
	for p := range t.all() {
		sum += p.load
	}
	return sum
}

// Routes returns a table and where its partitions are.
func (s *Controller) Routes(name string) *wire.TableRoutes {
	t := s.byName[name]
	if t == nil {
		return &wire.TableRoutes{}
	}
	routes := &wire.TableRoutes{Table: t.describe()}
	for p := range t.all() {
		routes.Routes = append(routes.Routes, p.route)
	}
	slices.SortStableFunc(routes.Routes, func(a, b *wire.Route) int { return cmp.Compare(a.Desc.Generation, b.Desc.Generation) })
	return routes
}
