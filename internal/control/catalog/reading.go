package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A log is one member's write-ahead log. The zero log is an empty disk.
type log struct {
	dir         string
	database    string // the file that the entries apply to
	member      uint64
	cluster     uint64          // drawn at each founding
	start       uint64          // the index of its latest snapshot
	entries     []*raftpb.Entry // those after that
	term, index uint64          // where it ends
}

// isFailedCall reports whether the system could not do what it was asked. That says nothing of what the disk holds.
func isFailedCall(err error) bool {
	errno, fromSystem := errors.AsType[syscall.Errno](err)
	return fromSystem && errno != syscall.ENOENT
}

// isDamaged reports whether an error of readLog's proves that. The libraries word some failed reads as damage, so it has to recur.
func isDamaged(dir string, err error) bool {
	if isFailedCall(err) {
		return false
	}
	_, again := readLog(dir)
	return again != nil && again.Error() == err.Error()
}

// exists is in the place of etcd's functions for that, which take any error for a no.
func exists(path string) (bool, error) {
	_, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// readLog reads a log to its end, but for a last record that a crash left unfinished.
// It fails unless the database and the log, between them, hold every entry up to there.
// If only the database is at fault, it returns the log too.
func readLog(dir string) (log, error) {
	l := log{dir: dir, database: datadir.ToBackendFileName(dir)}
	segments, err := fileutil.ReadDir(datadir.ToWALDir(dir), fileutil.WithExt(".wal"))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if len(segments) > 0 {
		err = l.readSegments()
	}
	if err != nil {
		return log{}, err
	}
	db, err := checkDatabase(l.database)
	switch {
	case isFailedCall(err):
		return log{}, err
	case db.applied > max(l.index, 1): // transplant gives a new database one entry, before it has a log
		return l, cmp.Or[error](err, aheadError{db.applied, l.index})
	case len(segments) == 0: // a database that is unfinished may be all that a crash left of a first start
		return l, nil
	case err == nil && db.applied < l.start:
		return l, fmt.Errorf("its database ends at entry %d, and its log begins after entry %d", db.applied, l.start)
	}
	if err != nil {
		return l, err
	}
	if err = db.check(l.entries); err != nil && db.appliedTerm > l.term { // a later leader's entries were about to replace the log's last
		return l, aheadError{db.applied, l.index}
	}
	return l, err
}

func (l *log) readSegments() (err error) {
	defer func() {
		if cause := recover(); cause != nil { // at a record that doesn't fit its type
			err = fmt.Errorf("its log is damaged: %v", cause)
		}
	}()
	quiet, walDir := zap.NewNop(), datadir.ToWALDir(l.dir)
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil {
		return err
	}
	start := &walpb.Snapshot{Index: new(uint64), Term: new(uint64)}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	w, err := wal.OpenForRead(quiet, walDir, start)
	if err != nil {
		return err
	}
	defer func() { _ = w.Close() }() // it is only read
	metadata, state, entries, err := w.ReadAll()
	var owner etcdserverpb.Metadata
	if err := cmp.Or(err, proto.Unmarshal(metadata, &owner)); err != nil {
		return err
	}
	l.member, l.cluster = owner.GetNodeID(), owner.GetClusterID()
	l.start, l.term, l.index, l.entries = start.GetIndex(), start.GetTerm(), start.GetIndex(), entries

	// No checksum covers a record's type either, so a state can be read as an entry, and an entry as a state.
	for _, e := range entries {
		if e.GetTerm() < l.term {
			return fmt.Errorf("entry %d is of an earlier term than the one before it", e.GetIndex())
		}
		l.term, l.index = e.GetTerm(), e.GetIndex()
	}
	if l.term > state.GetTerm() || l.index < state.GetCommit() {
		return fmt.Errorf("its log ends at entry %d of term %d, though it is in term %d and has committed entry %d", l.index, l.term, state.GetTerm(), state.GetCommit())
	}

	// A snapshot that has been logged and not yet installed is still under its own name.
	received := filepath.Join(datadir.ToSnapDir(l.dir), fmt.Sprintf("%016x.snap.db", l.start))
	waits, err := exists(received)
	if waits {
		l.database = received
	}
	return err
}
