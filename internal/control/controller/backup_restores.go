package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func (b *Backups) mayRestore(by string, backup *wire.Backup) error {
	if b.find(backup.Id, wire.BackupJob_DELETING) != nil {
		return status.Error(codes.NotFound, "the backup has been deleted")
	}
	return b.checkRoom(by)
}

// restoredTable keeps what DynamoDB would: the keys and the billing, but neither time to live
// nor deletion protection. Of the tags it keeps Heatsink's own, which say how the table is to be served.
// A request for all settings gets the other tags here, and the rest from Finish.
func (b *Backups) restoredTable(now time.Duration, wallMs int64, request *wire.RestoreRequest, backup *wire.Backup) (*wire.Table, error) {
	// The table's record holds the backup's. An earlier release, to which the cluster may yet go back, must be able to read that.
	if err := b.levels.Require(now, level.Needed(backup)); err != nil {
		return nil, err
	}
	old := backup.Table
	restore := &wire.Restore{Backup: backup.FullName(), BackupMs: backup.CreatedMs, Source: backup, AllSettings: request.AllSettings, Point: backup.Point}
	restore.Imported = backup.Transfer != nil
	if b.levels.Require(now, level.RestoredIDs) == nil {
		restore.HasAllIds = latecopy.BackupHasAllIDs(backup)
	} else {
		describeTo04(restore, wallMs)
	}
	tags := ownTags(old)
	delete(tags, wire.ClosedTag) // it is the old table that was left behind
	if request.AllSettings {
		tags = maps.Clone(old.Tags)
	}
	if tags[wire.StandbyTag] != "" && backup.Point != nil { // the tags are the latest, but this one describes the items
		tags[wire.StandbyTag] = wire.StandbyRestored
	}
	indexes := slices.DeleteFunc(slices.Clone(old.Indexes), func(x *wire.Index) bool {
		return request.Indexes != nil && !slices.Contains(request.Indexes.Names, x.Name)
	})
	return &wire.Table{
		Name: request.Table, PartitionKey: old.PartitionKey, SortKey: old.SortKey, Billing: cmp.Or(request.Billing, old.Billing),
		CreatedBy: request.By, Tags: tags, Seed: old.Seed, Bytes: old.Bytes, Restore: restore, Indexes: indexes, GlobalIndexes: request.GlobalIndexes,
		OpenedMs: old.OpenedMs,
	}, nil
}

// beginRestore starts the job that loads a table.
func (b *Backups) beginRestore(now time.Duration, table *wire.Table) {
	backup := table.Restore.Source
	// A table of another cluster, or of a catalog that was lost, has listed no writes here. Nor has one that release 0.2 deleted.
	if !table.Restore.Imported && backup.Table.Name == table.Name && !b.tables.tombstones[backup.Table.Id].GetWritesListed() {
		b.earlier.add(now, table.Name, &wire.RecentWrites{TooMany: true})
	}
	// The source's own date counts too: a UUIDv7 is safe for ever, however long ago that table was restored.
	forgotten := max(latecopy.LastUnknownUUID(table), latecopy.LastUnknownUUID(backup.Table))
	job := &wire.BackupJob{Id: table.Id, Stage: wire.BackupJob_RESTORING, Backup: backup, By: table.CreatedBy, ForgottenUuidMs: forgotten}
	if !b.levels.allows(level.RestoredIDs) {
		b.handOverTo04(now, table, job)
	}
	if why := latecopy.WhyReadOnly(table, table.CreatedMs); why != "" {
		b.log.Warn("a table that is being restored will refuse writes for a time", "table", table.Name, "why", why)
	}
	b.save(job)
}

// follow makes the jobs agree with a record that has been taken from the nodes. A table that has opened may have been
// written to since, so its old job must load nothing more. One that is still loading needs a job, and starts over.
func (b *Backups) follow(now time.Duration, t *table) {
	job, restore := b.jobs[t.Table.Id], t.Table.Restore
	switch loading := restore != nil && restore.Stage == wire.Restore_LOADING; {
	case !loading && job.GetStage() == wire.BackupJob_RESTORING:
		b.end(job)
	case loading && job == nil && restore.Source.GetTable() != nil:
		b.beginRestore(now, t.Table)
	}
}
