package controller

import (
	"cmp"
	"encoding/binary"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// maxDirty holds creations back while the catalog is slower than they are.
const maxDirty = 50000

// Settled reports whether the table is active, or gone.
func (s *Controller) Settled(id uint64) bool {
	_, unsettled := s.lifecycle.unsettled[s.tables.byID[id]]
	return !unsettled
}

// CreateTable places a new table. The call becomes its ID, by which a second try is known.
func (s *Controller) CreateTable(now time.Duration, call uint64, wallMs int64, request *wire.Table) (*wire.Table, error) {
	if t := s.tables.byID[call]; t != nil {
		return t.describe(), nil
	}
	meta := request.CloneVT()
	meta.Id, meta.CreatedMs, meta.Status, meta.Bytes, meta.Items = call, wallMs, wire.Table_CREATING, 0, 0
	if meta.Restore == nil {
		meta.Seed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, s.cfg.Rand.Uint64()), s.cfg.Rand.Uint64())
	}
	if err := s.mayCreate(now, meta); err != nil {
		return nil, err
	}
	t := &table{TableRecord: &wire.TableRecord{Table: meta, Settings: s.lifecycle.record(nil, meta)}}
	if err := s.Limits.allow(meta.CreatedBy, &wire.Usage{}, initialUsage(t, request.Bytes)); err != nil {
		return nil, err
	}
	if err := s.partitions.place(t, request.Bytes, s.nodes, s.cfg.Rand); err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	t.Directory = s.directories.build(t, 1)
	s.tables.add(t)
	s.lifecycle.adopt(t)
	return t.describe(), nil
}

// RestoreTable creates a table that is to be filled from a backup. It gets the backup's
// hash seed, so that each stretch of the backup belongs to one stretch of the table.
func (s *Controller) RestoreTable(now time.Duration, call uint64, wallMs int64, request *wire.RestoreRequest, backup *wire.Backup) (*wire.Table, error) {
	if t := s.tables.byID[call]; t != nil {
		return t.describe(), nil
	}
	if err := s.Backups.mayRestore(request.By, backup); err != nil {
		return nil, err
	}
	restored := restoredTable(request, backup, s.date())
	restored.Billing = s.cfg.noLower(backup.Table.Billing, restored.Billing)
	table, err := s.CreateTable(now, call, wallMs, restored)
	if err != nil {
		return nil, err
	}
	job := &wire.BackupJob{Id: call, Stage: wire.BackupJob_RESTORING, Backup: backup, By: request.By, KeepsName: backup.Table.Name == table.Name}
	// A table of another cluster, or of a catalog that was lost, has listed no writes here. Nor has one that release 0.2 deleted.
	listed := s.tables.tombstones[backup.Table.Id].GetWritesListed()
	if job.KeepsName {
		job.ForgottenUuidMs = s.barRestoredWrites(now, table, listed)
	}
	s.Backups.save(job)
	return table, nil
}

// barRestoredWrites is for a table that is restored under its own name. It returns the latest date of a UUIDv7 that the table must count as forgotten, or zero.
func (s *Controller) barRestoredWrites(now time.Duration, table *wire.Table, listed bool) (forgottenUUIDMs uint64) {
	if !listed {
		s.earlier.add(now, table.Name, &wire.RecentWrites{TooMany: true})
	}
	if unrecorded := table.Restore.UnrecordedMs; unrecorded != 0 {
		s.earlier.barRetries(table.Name, unrecorded, listed)
		forgottenUUIDMs = s.earlier.latestUUID(table.Name, unrecorded)
	}
	if notice := s.earlier.notice(table); notice != "" {
		s.cfg.Log.Warn("a table that is being restored will refuse some writes", "table", table.Name, "why", notice)
	}
	return forgottenUUIDMs
}

// adoptRestore sets the bars of an unfinished restore that release 0.2 began, which set none.
// The backup had ended by the time the table was created. Loading starts over, since it is loads that tell partitions which UUIDv7s to refuse.
func (s *Controller) adoptRestore(t *table) {
	if meta := t.Table; !meta.Restoring() || meta.Restore.BarsSet || meta.Restore.Backup.GetTable() != meta.Name {
		return
	}
	t.Table = t.Table.CloneVT()
	t.Table.Restore.BarsSet, t.Table.Restore.UnrecordedMs = true, min(t.Table.CreatedMs, s.date())
	s.tables.save(t)
	forgotten := s.barRestoredWrites(0, t.Table, false)
	if job := s.Backups.jobs[t.Table.Id].CloneVT(); job != nil {
		job.KeepsName, job.ForgottenUuidMs = true, forgotten
		s.Backups.save(job)
	}
}

func (s *Controller) mayCreate(now time.Duration, meta *wire.Table) error {
	if err := s.cfg.check(meta); err != nil {
		return err
	}
	if len(meta.Indexes) > 0 {
		if err := s.Levels.Require(now, level.LocalIndexes); err != nil {
			return err
		}
	}
	switch {
	case s.tables.byName[meta.Name] != nil:
		return status.Errorf(codes.AlreadyExists, "Table already exists: %s", meta.Name)
	case s.tables.deleted(meta.Id):
		return status.Errorf(codes.FailedPrecondition, "table %s was created, and has already been deleted", meta.Name)
	case !s.nodes.warm(now):
		return status.Error(codes.Unavailable, "it has just been elected, and is waiting to hear from the nodes")
	case len(s.out.dirty) > maxDirty:
		return status.Error(codes.Unavailable, "it is busy creating other tables")
	}
	return nil
}

// UpdateTable changes a table. An update may overtake another that is still on its way to the partitions.
func (s *Controller) UpdateTable(now time.Duration, update *wire.TableUpdate) (*wire.Table, error) {
	if update.Rejection != nil && update.TtlAttributeWas == nil {
		return nil, rejectionErr(update.Rejection)
	}
	t, err := s.tables.named(update.Name)
	if err != nil {
		return nil, err
	}
	if overtaken(update, t.Table) {
		return nil, status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: another call has just changed the same setting of table %s. This call had no effect", update.Name)
	}
	if update.Rejection != nil {
		if t.unsureOfTimeToLive() {
			return nil, status.Error(codes.Unavailable, "it can't be sure of the table's time to live until it has heard from the leader of each partition")
		}
		return nil, rejectionErr(update.Rejection)
	}
	meta := t.Table.CloneVT()
	if n, set := update.SetTags[partitionsTag]; set && n != meta.Tags[partitionsTag] {
		return nil, invalid("the tag %s can be set only when a table is created", partitionsTag)
	}
	apply(update, meta)
	meta.Billing = s.cfg.noLower(t.Table.Billing, meta.Billing)
	if err := cmp.Or(s.preparations.apply(now, update, meta), s.cfg.check(meta)); err != nil {
		return nil, err
	}
	if meta.Status == wire.Table_DELETING || (meta.Status == wire.Table_CREATING || meta.Restoring()) && !s.cfg.inForce(t, meta) {
		return nil, status.Errorf(codes.FailedPrecondition, "Attempt to change a resource which is still in use: Table %s is %s", meta.Name, t.describe().Status)
	}
	if err := s.Limits.allow(update.By, t.usage(t.Settings), t.usage(s.cfg.settings(meta))); err != nil {
		return nil, err
	}
	if err := s.Limits.awaitSplits(update.By, t, s.cfg.settings(meta)); err != nil {
		return nil, err
	}
	t.hold()
	s.lifecycle.revise(t, meta)
	s.merger.consider(t)
	s.preparations.consider(t)
	return t.describe(), nil
}

// DeleteTable starts to delete a table.
func (s *Controller) DeleteTable(now time.Duration, call uint64, name string) (*wire.Table, error) {
	if id, repeated := s.changes.deletions[call]; repeated { // by now the name may be another table's
		return &wire.Table{Name: name, Id: id, Status: wire.Table_DELETING, Billing: &wire.Billing{}}, nil
	}
	t, err := s.tables.named(name)
	if err != nil {
		return nil, err
	}
	if t.Table.DeletionProtection {
		return nil, invalid("Resource cannot be deleted as it is currently protected against deletion. Disable deletion protection first.")
	}
	if backup := s.Backups.beingWritten(t); backup != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "the backup %s is being made of %s: wait for it, or delete it", backup.Name, name)
	}
	if was := t.Table.Status; was != wire.Table_DELETING {
		meta := t.Table.CloneVT()
		meta.Status, t.DeletedBy = wire.Table_DELETING, call
		s.lifecycle.revise(t, meta)
		if was == wire.Table_CREATING {
			s.lifecycle.abandon(now, t)
		}
	}
	return t.describe(), nil
}

// DescribeTable returns a table.
func (s *Controller) DescribeTable(name string) (*wire.Table, error) {
	t, err := s.tables.named(name)
	if err != nil {
		return nil, err
	}
	found := t.describe()
	found.Preparation, found.Spread = t.Table.Preparation, s.preparations.describe(t)
	found.TtlUnsure = t.unsureOfTimeToLive()
	if found.Restore != nil {
		found.Restore.Problem = s.earlier.notice(found)
	}
	return found, nil
}

func (t *table) unsureOfTimeToLive() bool {
	for p := range t.all() {
		if !p.settingsKnown {
			return true
		}
	}
	return false
}

// DescribeDecided returns the table that a change was made to. By now it may be gone, and the name another's.
func (s *Controller) DescribeDecided(first *wire.Decision, name string) *wire.Table {
	if t := s.tables.byID[first.Table]; t != nil {
		return t.describe()
	}
	return &wire.Table{Name: name, Id: first.Table, Status: wire.Table_DELETING, Billing: &wire.Billing{}}
}

// ListTables returns a page of tables.
func (s *Controller) ListTables(request *wire.ListTablesRequest) *wire.TableList {
	return s.tables.list(request)
}

// Routes returns a table and where its partitions are.
func (s *Controller) Routes(name string) *wire.TableRoutes {
	if t := s.tables.byName[name]; t != nil && !t.Table.Restoring() {
		routes := t.routes()
		routes.Earlier = s.earlier.barredIn(t.Table)
		return routes
	}
	return &wire.TableRoutes{}
}
