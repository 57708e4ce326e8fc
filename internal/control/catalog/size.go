package catalog

import (
	"context"
	"errors"
	"log/slog"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
)

// etcd keeps every version of a record until it is told to compact them, and never gives a file's room back by itself.

const (
	// leastHistory is how many bytes may be written between compactions. Each reads the whole
	// database, so a large catalog may have more: a quarter of its size.
	leastHistory = 16 << 20
	// versionOverhead is about what one version of a record takes besides its name and its value.
	versionOverhead = 100
	// leastWaste is how much of the file may be unused. A large catalog may have as much as it uses.
	leastWaste = 64 << 20
)

// trimHistory counts a commit, and compacts the versions before it if enough has been written.
func (t *Term) trimHistory(ctx context.Context, records map[string][]byte, revision int64) error {
	if len(records) == 0 {
		return nil
	}
	for name, value := range records {
		t.history += int64(len(name) + len(value) + versionOverhead)
	}
	if t.history < max(leastHistory, t.etcd.Server.Backend().SizeInUse()/4) {
		return nil
	}
	t.history = 0
	return t.etcd.compact(ctx, revision)
}

// compact returns once the members have agreed to it. They free the room afterwards.
func (e *etcd) compact(ctx context.Context, revision int64) error {
	_, err := e.Server.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: revision})
	return err
}

// shrink rewrites a file that is mostly unused. The whole of it is sent to each member that joins, and a restart needs room for it twice.
func (e *etcd) shrink() {
	db := e.Server.Backend()
	size, used := db.Size(), db.SizeInUse()
	if e.cannotShrink || size-used < max(leastWaste, used) {
		return
	}
	e.shrinking.Store(true)
	defer e.shrinking.Store(false)
	err := errors.Join(e.Server.Defragment(), syncFolders(e.dir))
	e.cannotShrink = err != nil
	slog.Info("catalog: shrinking the database", "bytes", size, "in_use", used, "err", err)
}
