package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
)

const (
	// The ballast holds the room that a start needs, where other programs can't take it.
	// After a power cut only the best log can restart the catalog, so all would wait for its disk.
	ballastFile = "BALLAST"
	// A disk with more than ballastBelow free seldom fills between two looks at it.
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

// RoomWanted returns how many bytes other users of the process's folder should leave free: enough for a new member, and as much again.
func (m *Member) RoomWanted() int64 { return 2 * (roomNeeded("") + 2*m.Bytes()) }

// A room is the free space of the process's folder.
type room string

func (r room) free() int64 {
	disk, err := vfs.Default.GetDiskUsage(string(r))
	if err != nil {
		return math.MaxInt64
	}
	return int64(disk.AvailBytes)
}

// check says if a new member would not fit beside the old one.
// It gives up the ballast only while nobody leads, since whoever has filled the disk may take that too.
func (r room) check(ctx context.Context, old log, look func(context.Context) view) error {
	need := roomNeeded(old.dir)
	if r.free() < need && r.ballast() > 0 && look(ctx).leader() < 0 {
		slog.Warn("catalog: the disk is full and nobody leads; giving up the ballast", "err", os.Remove(r.ballastPath()))
	}
	if r.free() < need {
		return fmt.Errorf("the disk is full: waiting for %d MiB to be free in %s", need>>20+1, r)
	}
	return nil
}

func (r room) ballastPath() string { return filepath.Join(string(r), ballastFile) }

func (r room) ballast() int64 {
	info, err := os.Stat(r.ballastPath())
	if err != nil {
		return 0
	}
	return info.Size()
}

// keepBallast does its best for the member that runs in a folder, and leaves it as much again.
func (r room) keepBallast(dir string) {
	const growth = 16 << 20 // of the database, once the disk is too full for more ballast
	need, held, free := roomNeeded(dir)+growth, r.ballast(), r.free()
	if held >= need || free > ballastBelow || free+held < 2*need {
		return
	}
	file, err := os.OpenFile(r.ballastPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil && errors.Join(fileutil.Preallocate(file, need, true), file.Close()) != nil {
		_ = os.Remove(r.ballastPath()) // it may hold part of the room
	}
}
