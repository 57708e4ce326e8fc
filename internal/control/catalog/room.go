package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

const (
	// The ballast holds the room that a start needs, where other programs can't take it.
	// After a power cut only the best log can restart the catalog, so all would wait for its disk.
	ballastFile = "BALLAST"
	// With more than ballastBelow free, no disk fills between two looks at it.
	ballastBelow = 8 << 30
)

// roomNeeded is for a new member beside the one in a folder, if any. It takes a segment
// of log and a spare, and a database, which is briefly there twice.
func roomNeeded(dir string) int64 {
	const slack = 16 << 20
	need := 2*wal.SegmentSizeBytes + slack
	if db, err := os.Stat(datadir.ToBackendFileName(dir)); dir != "" && err == nil {
		need += 2 * db.Size()
	}
	return need
}

func freeBytes(root string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(root, &disk) != nil {
		return math.MaxInt64
	}
	return int64(disk.Bavail) * int64(disk.Bsize)
}

// checkRoom says if a new member would not fit beside the old one.
// It gives up the ballast only while nobody leads, since whoever has filled the disk may take that too.
func (m *Member) checkRoom(ctx context.Context, old log) error {
	root, need := m.cfg.Dir, roomNeeded(old.dir)
	if freeBytes(root) < need && m.hasBallast() && m.look(ctx).leader() < 0 {
		slog.Warn("catalog: the disk is full and nobody leads; giving up the ballast", "err", os.Remove(m.ballastPath()))
	}
	if freeBytes(root) < need {
		return fmt.Errorf("the disk is full: waiting for %d MiB to be free in %s", need>>20+1, root)
	}
	return nil
}

func (m *Member) ballastPath() string { return filepath.Join(m.cfg.Dir, ballastFile) }

func (m *Member) ballast() int64 {
	info, err := os.Stat(m.ballastPath())
	if err != nil {
		return 0
	}
	return info.Size()
}

func (m *Member) hasBallast() bool { return m.ballast() > 0 }

// keepBallast does its best, and leaves the running member as much again.
func (m *Member) keepBallast() {
	e := m.etcd.Load()
	if e == nil {
		return
	}
	const growth = 16 << 20 // of the database, once the disk is too full for more ballast
	need, held, free := roomNeeded(e.dir)+growth, m.ballast(), freeBytes(m.cfg.Dir)
	if held >= need || free > ballastBelow || free+held < 2*need {
		return
	}
	file, err := os.OpenFile(m.ballastPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil && errors.Join(fileutil.Preallocate(file, need, true), file.Close()) != nil {
		_ = os.Remove(m.ballastPath()) // it may hold part of the room
	}
}
