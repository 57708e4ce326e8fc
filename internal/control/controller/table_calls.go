package controller

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// maxDirty holds creations back while the catalog is slower than they are.
const maxDirty = 50000

var errJustElected = status.Error(codes.Unavailable, "it has just been elected, and is waiting to hear from the nodes")

// Settled reports whether the table is active, or gone.
func (s *Controller) Settled(id uint64) bool {
	_, unsettled := s.lifecycle.unsettled[s.tables.byID[id]]
	return !unsettled
}

// Receipt returns a check of whether the table's latest change may be reported as made. A client takes it as complete once the
// table is ACTIVE, and a change of tags or protection leaves it so. By then a partition must have it, or an old catalog would lose it.
func (s *Controller) Receipt(id uint64) (check func() error) {
	t := s.tables.byID[id]
	if t == nil || t.Table.Status != wire.Table_ACTIVE {
		return func() error { return nil }
	}
	version := t.Settings.Version
	return func() error {
		if !s.tables.holds(t) {
			return nil
		}
		var err error
		for p := range t.all() {
			switch {
			case p.settings >= version:
				return nil
			case !s.nodes.neverLed(p): // a table that is lost for good must be able to shed its protection
				err = status.Errorf(codes.Unavailable, "the change to %s is recorded, but none of the table's partitions has logged it yet", t.Table.Name)
			}
		}
		return err
	}
}

// Deleted reports whether the catalog knows that there was such a table, and that it is gone.
func (s *Controller) Deleted(id uint64) bool { return s.tables.deleted(id) }

// tableIDFor returns the ID of the table that a call makes, by which a second try is known. It is the call's number, unless the
// catalog may have missed a first try whose replicas are on a node that is away. Those must never pass for this table's.
func (s *Controller) tableIDFor(call uint64) uint64 {
	known := func(id uint64) bool { return s.tables.byID[id] != nil || s.tables.deleted(id) }
	if other := call ^ bits.Reverse64(s.cfg.Founding); !known(call) && (known(other) || s.roll.anyAbsent()) {
		return other
	}
	return call
}

// CreateTable places a new table.
func (s *Controller) CreateTable(now time.Duration, call uint64, wallMs int64, request *wire.Table) (*wire.Table, error) {
	id := s.tableIDFor(call)
	if t := s.tables.byID[id]; t != nil {
		return s.tables.describe(t), nil
	}
	meta := request.CloneVT()
	meta.Id, meta.CreatedMs, meta.Status, meta.Bytes, meta.Items = id, wallMs, wire.Table_CREATING, 0, 0
	if meta.ClockSetting = 0; s.cfg.ClockSetting != nil {
		meta.ClockSetting = s.cfg.ClockSetting()
	}
	meta.EarlierWritesUntilMs = max(s.earlier.until(meta.Name), s.decisions.missedUntil())
	if meta.Restore == nil {
		meta.Seed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.cfg.Rand.Uint64()), s.cfg.Rand.Uint64())
	}
	for _, g := range meta.GlobalIndexes {
		s.indexes.conceive(g, meta.Restore != nil)
	}
	if err := s.onDemand.carryOver(now, nil, meta); err != nil {
		return nil, err
	}
	if err := s.mayCreate(now, meta); err != nil {
		return nil, err
	}
	if err := s.streams.conceive(now, meta); err != nil {
		return nil, err
	}
	t := s.lifecycle.newTable(meta)
	if err := s.indexes.admit(now, meta.CreatedBy, t, meta, request.Bytes); err != nil {
		return nil, err
	}
	if s.Levels.current == 0 { // so that a new cluster's first table is made at its level
		s.Levels.review(now)
	}
	s.earlier.barUntil(now, meta.Name, s.decisions.missedUntil())
	s.streams.consider(t)
	s.onDemand.consider(t)
	return s.tables.describe(t), nil
}

// RestoreTable creates a table that is to be filled from a backup. It gets the backup's
// hash seed, so that each stretch of the backup belongs to one stretch of the table.
func (s *Controller) RestoreTable(now time.Duration, call uint64, wallMs int64, request *wire.RestoreRequest, backup *wire.Backup) (*wire.Table, error) {
	if t := s.tables.byID[s.tableIDFor(call)]; t != nil {
		return s.tables.describe(t), nil
	}
	if err := s.Backups.mayRestore(request.By, backup); err != nil {
		return nil, err
	}
	restored, err := s.Backups.restoredTable(now, wallMs, request, backup)
	if err != nil {
		return nil, err
	}
	restored.Encrypted = *cmp.Or(request.Encrypted, new(backup.Table.Encrypted && s.cfg.EncryptedAtRest))
	if err := s.onDemand.carryOver(now, backup.Table, restored); err != nil {
		return nil, err
	}
	table, err := s.CreateTable(now, call, wallMs, restored)
	if err != nil {
		return nil, err
	}
	s.Backups.beginRestore(now, table)
	return table, nil
}

func (s *Controller) mayCreate(now time.Duration, meta *wire.Table) error {
	if err := cmp.Or(s.cfg.check(meta), requireForImport(now, s.Levels, meta), s.cfg.requireForEncryption(now, s.Levels, meta.Encrypted)); err != nil {
		return err
	}
	switch t := s.tables.byName[meta.Name]; {
	case t != nil && !t.vouchedFor():
		return t.checkCurrent()
	case t != nil:
		return status.Errorf(codes.AlreadyExists, "Table already exists: %s", meta.Name)
	case s.tables.deleted(meta.Id):
		return status.Errorf(codes.FailedPrecondition, "table %s was created, and has already been deleted", meta.Name)
	case !s.nodes.warm(now):
		return errJustElected
	case len(s.out.dirty) > maxDirty:
		return status.Error(codes.Unavailable, "it is busy creating other tables")
	}
	return cmp.Or(s.strays.checkFree(meta.Name), s.Escrow.checkRoom())
}

// UpdateTable changes a table. An update may overtake another that is still on its way to the partitions.
func (s *Controller) UpdateTable(now time.Duration, update *wire.TableUpdate) (*wire.Table, error) {
	if update.Rejection != nil && update.FoundingWas != 0 && update.FoundingWas != s.cfg.Founding { // it may rest on a first attempt that has been lost
		return nil, status.Error(codes.Unknown, "control has restarted its catalog since the table was read; try again")
	}
	if update.Rejection != nil && update.TtlAttributeWas == nil {
		return nil, rejectionErr(update.Rejection)
	}
	t, err := s.tables.toChange(now, update.Name)
	if err != nil {
		return nil, err
	}
	if overtaken(update, t.Table) {
		return nil, status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: another call has just changed the same setting of table %s. This call had no effect", update.Name)
	}
	if update.Rejection != nil {
		return nil, rejectionErr(update.Rejection)
	}
	meta := t.Table.CloneVT()
	if meta.Closing && update.RecoveryDays != nil && *update.RecoveryDays == 0 {
		meta.RecoveryDays = update.RecoveryDays
		s.Shipping.letGo(t, meta)
		t.markOrdered()
		return s.tables.describe(t), nil
	}
	if n, set := update.SetTags[partitionsTag]; set && n != meta.Tags[partitionsTag] {
		return nil, invalid("the tag %s can be set only when a table is created", partitionsTag)
	}
	apply(update, meta)
	noteOpening(t.Table, meta, s.date())
	if err := cmp.Or(s.preparations.apply(now, update, meta), s.indexes.apply(update, meta), s.onDemand.carryOver(now, t.Table, meta)); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.cfg.check(meta), requireForImport(now, s.Levels, meta), s.cfg.requireForEncryption(now, s.Levels, update.GetEncrypted())); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.streams.apply(now, update.Stream, t, meta), s.Shipping.apply(now, update.RecoveryDays, t, meta)); err != nil {
		return nil, err
	}
	if meta.Status == wire.Table_DELETING || (meta.Status == wire.Table_CREATING || meta.Restoring()) && (update.GlobalIndexes != nil || !s.cfg.inForce(t, meta)) {
		return nil, status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: Table %s is %s", meta.Name, t.describe().Status)
	}
	if err := s.Escrow.checkRoom(); err != nil {
		return nil, err
	}
	if err := s.indexes.admit(now, update.By, t, meta, 0); err != nil {
		return nil, err
	}
	s.BackupSets.noteChange(t, meta)
	t.hold()
	s.lifecycle.revise(t, meta)
	t.markOrdered()
	s.indexes.propagate(t)
	s.reconsider(t)
	return s.tables.describe(t), nil
}

// DeleteTable starts to delete a table.
func (s *Controller) DeleteTable(now time.Duration, call uint64, name string) (*wire.Table, error) {
	if id, repeated := s.changes.deletions[call]; repeated { // by now the name may be another table's
		return &wire.Table{Name: name, Id: id, Status: wire.Table_DELETING, Billing: &wire.Billing{}}, nil
	}
	if stray := s.strays.named(name); stray != nil && s.strays.mayDiscard(stray) {
		s.strays.bury(now, stray)
		s.earlier.add(now, name, &wire.RecentWrites{TooMany: true})
		return &wire.Table{Name: name, Id: stray.Id, Status: wire.Table_DELETING, Billing: &wire.Billing{}}, nil
	}
	t, err := s.tables.toChange(now, name)
	if err != nil {
		return nil, err
	}
	if t.Table.DeletionProtection {
		return nil, invalid("Resource cannot be deleted as it is currently protected against deletion. Disable deletion protection first.")
	}
	if backup := s.Backups.beingWritten(t); backup != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the backup %s is being made of %s: wait for it, or delete it", backup.Name, name)
	}
	if t.Table.Status != wire.Table_DELETING {
		t.DeletedBy = call
		if s.Shipping.noteEnding(t); t.Table.GetRecoveryDays() > 0 && t.takesRequests() && s.Levels.allows(level.ClosingTables) {
			s.lifecycle.beginClosing(t)
		} else {
			s.lifecycle.beginDeleting(now, t)
		}
		t.markOrdered()
	}
	return s.tables.describe(t), nil
}

// DescribeTable returns a table.
func (s *Controller) DescribeTable(name string) (*wire.Table, error) {
	t, err := s.tables.named(name)
	if err != nil {
		return nil, err
	}
	if !t.vouchedFor() {
		return nil, t.checkCurrent()
	}
	if t.Settings.Deleted && t.Settings.Version>>versionShift < s.cfg.Founding { // another copy of the catalog may have said that it is gone
		return nil, status.Errorf(codes.Unavailable, "the catalog may be an old copy, and control is finishing the deletion of table %s", name)
	}
	found := s.tables.describe(t)
	found.Preparation, found.Spread = t.Table.Preparation, s.preparations.describe(t)
	found.Encrypted = found.Encrypted && s.cfg.EncryptedAtRest // the declaration may have been withdrawn
	found.Warming = s.enlargements.warming(t)
	for _, g := range found.GlobalIndexes {
		g.State.Warming = s.enlargements.warming(s.tables.byID[g.Table])
	}
	if found.Restore != nil {
		found.Restore.Problem = latecopy.WhyReadOnly(found, s.date())
	}
	return found, nil
}

// DescribeDecided returns the table that a change was made to. By now it may be gone, and the name another's.
func (s *Controller) DescribeDecided(first *wire.Decision, name string) *wire.Table {
	if t := s.tables.byID[first.Table]; t != nil {
		return s.tables.describe(t)
	}
	return cmp.Or(s.decisions.deletions[first.Table].GetDeleted(), &wire.Table{Name: name, Id: first.Table, Status: wire.Table_DELETING, Billing: &wire.Billing{}})
}

// ListTables returns a page of tables.
func (s *Controller) ListTables(now time.Duration, request *wire.ListTablesRequest) *wire.TableList {
	return s.tables.list(now, request)
}

// CheckComplete returns an error if the page may lack a table, or have one that has been deleted.
func (s *Controller) CheckComplete(page *wire.TableList) error {
	for _, listed := range page.Tables {
		if t := s.tables.byID[listed.Id]; !s.catchUp.looked(t) {
			return t.checkCurrent()
		}
	}
	return s.strays.checkAllKnown()
}

// Routes returns a table and where its partitions are. One that is unsure is served, but none is said not to take requests unless that is sure.
func (s *Controller) Routes(name string) *wire.TableRoutes {
	name, index := wire.SplitName(name)
	t, err := s.tables.named(name)
	if err == nil && (!t.takesRequests() || s.strays.byName[name] != nil && !t.vouchedFor()) {
		err = t.checkCurrent()
	}
	switch {
	case status.Code(err) == codes.Unavailable:
		return &wire.TableRoutes{Unsure: status.Convert(err).Message()}
	case err != nil || t.Table.Restoring() || index != "" && !t.takesRequests():
		return &wire.TableRoutes{}
	}
	routes := s.tables.routes(t, index)
	if routes.Table != nil {
		routes.Earlier = s.earlier.barredIn(routes.Table.Name)
		if !s.Levels.allows(level.RestoredIDs) {
			routes.Earlier = barIn04(routes.Earlier, routes.Table)
		}
	}
	return routes
}
