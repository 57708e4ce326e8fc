package catalog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// Each etcd member that a process has run has a folder of its own.
const logPrefix = "etcd-"

// A log is the end of one member's write-ahead log. The zero log is an empty disk.
type log struct {
	dir         string
	term, index uint64
}

func newLogDir(root string) string { return filepath.Join(root, logPrefix+rand.Text()[:10]) }

func logDirs(root string) (dirs []string) {
	entries, _ := os.ReadDir(root) // a folder that can't be read holds no log
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), logPrefix) {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	return dirs
}

// bestLog returns the most advanced of the logs that can be read, and deletes those that it outranks.
func bestLog(root string) (best log) {
	for _, dir := range logDirs(root) {
		l, err := readLog(dir)
		if err != nil {
			slog.Warn("catalog: ignoring a log that can't be read", "dir", dir, "err", err)
			continue
		}
		if cmp.Or(cmp.Compare(l.term, best.term), cmp.Compare(l.index, best.index)) > 0 {
			l, best = best, l
		}
		if l.dir != "" {
			_ = os.RemoveAll(l.dir) // only frees space; discardLogs tries again
		}
	}
	return best
}

func discardLogs(root, keep string) (err error) {
	for _, dir := range logDirs(root) {
		if dir != keep {
			err = errors.Join(err, os.RemoveAll(dir))
		}
	}
	return err
}

func readLog(dir string) (log, error) {
	if !wal.Exist(datadir.ToWALDir(dir)) {
		return log{dir: dir}, nil
	}
	if _, err := os.Stat(datadir.ToBackendFileName(dir)); err != nil {
		return log{}, err
	}
	w, end, _, err := openLog(dir)
	if err != nil {
		return log{}, err
	}
	return end, w.Close()
}

// commitLog declares all of a log committed, as electing its owner would. Otherwise etcd
// would found the cluster on what it had noted as committed, and it doesn't sync that note.
func commitLog(dir string) error {
	w, end, state, err := openLog(dir)
	if err != nil {
		return err
	}
	state.Commit, state.Term = new(end.index), new(max(state.GetTerm(), end.term))
	return errors.Join(w.Save(state, nil), w.Sync(), w.Close())
}

// openLog reads a log to its end, cutting off a record that a crash left unfinished.
func openLog(dir string) (*wal.WAL, log, *raftpb.HardState, error) {
	quiet, walDir := zap.NewNop(), datadir.ToWALDir(dir)
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil {
		return nil, log{}, nil, err
	}
	start := &walpb.Snapshot{Index: new(uint64), Term: new(uint64)}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	for repaired := false; ; repaired = true {
		w, err := wal.Open(quiet, walDir, start)
		if err != nil {
			return nil, log{}, nil, err
		}
		_, state, entries, err := w.ReadAll()
		if err != nil {
			w.Close()
			if repaired || !errors.Is(err, io.ErrUnexpectedEOF) || !wal.Repair(quiet, walDir) {
				return nil, log{}, nil, err
			}
			continue
		}
		end := log{dir, start.GetTerm(), start.GetIndex()}
		if n := len(entries); n > 0 {
			end.term, end.index = entries[n-1].GetTerm(), entries[n-1].GetIndex()
		}
		return w, end, cmp.Or(state, &raftpb.HardState{}), nil
	}
}
