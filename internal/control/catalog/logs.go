package catalog

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/sys/secrets"
)

// Each etcd member that a process has run has a folder of its own. One that is set aside gets another prefix, which says why.
const logPrefix, damagedPrefix, overruledPrefix = "etcd-", "damaged-", "overruled-"

// A log is one member's write-ahead log. The zero log is an empty disk.
type log struct {
	dir         string
	member      uint64
	cluster     uint64          // drawn at each founding
	start       uint64          // the index of its latest snapshot
	entries     []*raftpb.Entry // those after that
	term, index uint64          // where it ends
	applied     uint64          // the last entry that its database claims to have applied
}

// database returns the file that the entries apply to.
func (l log) database() string {
	// A snapshot that has been logged and not yet installed is still under its own name.
	if path, err := snap.New(zap.NewNop(), datadir.ToSnapDir(l.dir)).DBFilePath(l.start); err == nil {
		return path
	}
	return datadir.ToBackendFileName(l.dir)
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

// Claim makes sure that a process's folder is this cluster's. Nothing in etcd's own files says so, and therefore each member's folder is claimed too.
func Claim(keys *secrets.Secrets, root string) error { return keys.Claim(root, logDirs(root)...) }

// bestLog returns the most advanced of the logs that can be read, and discards those that it outranks.
// It also names one that can't be read, if there is any.
func (m *Member) bestLog() (best log, damaged string) {
	for _, dir := range logDirs(m.cfg.Dir) {
		l, err := readLog(dir)
		if err != nil {
			slog.Warn("catalog: ignoring a log that can't be read", "dir", dir, "err", err)
			damaged = dir
			continue
		}
		if cmp.Or(cmp.Compare(l.term, best.term), cmp.Compare(l.index, best.index)) > 0 {
			l, best = best, l
		}
		if l.dir != "" {
			_ = m.discardLog(l, best) // only frees space; discardLogs tries again
		}
	}
	return best, damaged
}

// discardLogs is for the logs that a running member, in this term, has replaced.
// One that can't be read is kept whole, since nothing shows that it held no more than the others.
func (m *Member) discardLogs(e *etcd, term uint64) (err error) {
	successor := log{cluster: uint64(e.Server.Cluster().ID()), term: term}
	for _, dir := range logDirs(m.cfg.Dir) {
		if dir == e.dir {
			continue
		}
		if old, damage := readLog(dir); damage != nil {
			err = errors.Join(err, setAside(dir, damagedPrefix, damage.Error()))
		} else {
			err = errors.Join(err, m.discardLog(old, successor))
		}
	}
	return err
}

// discardLog deletes a log if its successor is of the same cluster, or of a founding in which this process took part.
// Otherwise the others did without it, perhaps on an operator's mistaken word, and it may have the only copy of a change.
func (m *Member) discardLog(old, successor log) error {
	founding := foundingOf(successor.term)
	tookPart := foundingOf(old.term) < founding && m.pledges.highest.Load() >= founding && !fileutil.Exist(filepath.Join(old.dir, overruledFile))
	if old.index == 0 || old.cluster == successor.cluster || tookPart {
		return removeLog(old.dir)
	}
	return setAside(old.dir, overruledPrefix, "the catalog was founded anew without it")
}

// overruledFile, in a log's folder, says that the others have done without it, though its process has taken part in a founding since.
const overruledFile = "overruled"

// markOverruled leaves the logs in use, since they may yet be the best that there are.
func markOverruled(root string) (err error) {
	for _, dir := range logDirs(root) {
		err = errors.Join(err, os.WriteFile(filepath.Join(dir, overruledFile), nil, 0o600), syncPath(dir))
	}
	return err
}

func setAside(dir, prefix, why string) error {
	aside := filepath.Join(filepath.Dir(dir), prefix+strings.TrimPrefix(filepath.Base(dir), logPrefix))
	slog.Warn("catalog: setting aside a log; delete it once the cluster is healthy and nothing is missing", "dir", aside, "because", why)
	return os.Rename(dir, aside)
}

// removeLog first takes the folder out of sight, or what a crash left of it would pass for a damaged log.
func removeLog(dir string) error {
	trash := filepath.Join(filepath.Dir(dir), "discarded")
	if err := os.RemoveAll(trash); err != nil {
		return err
	}
	if os.Rename(dir, trash) != nil { // the disk may be too full even for that
		return os.RemoveAll(dir)
	}
	return os.RemoveAll(trash)
}

// readLog reads a log to its end, but for a last record that a crash left unfinished.
// It fails unless the database and the log, between them, hold every entry up to there.
func readLog(dir string) (log, error) {
	quiet, walDir := zap.NewNop(), datadir.ToWALDir(dir)
	if !wal.Exist(walDir) {
		// A database that can't be read, or has only the entry that transplant gives a new one, may be all that a crash left of a first start.
		if db, _ := checkDatabase(datadir.ToBackendFileName(dir)); db.applied > 1 {
			return log{}, errors.New("it has a database, and no log")
		}
		return log{dir: dir}, nil
	}
	snapshots, err := wal.ValidSnapshotEntries(quiet, walDir)
	if err != nil {
		return log{}, err
	}
	start := &walpb.Snapshot{Index: new(uint64), Term: new(uint64)}
	if len(snapshots) > 0 {
		start = snapshots[len(snapshots)-1]
	}
	w, err := wal.OpenForRead(quiet, walDir, start)
	if err != nil {
		return log{}, err
	}
	defer w.Close()
	l := log{dir: dir, start: start.GetIndex(), term: start.GetTerm(), index: start.GetIndex()}
	var metadata []byte
	if metadata, _, l.entries, err = w.ReadAll(); len(l.entries) > 0 {
		last := l.entries[len(l.entries)-1]
		l.term, l.index = last.GetTerm(), last.GetIndex()
	}
	var owner etcdserverpb.Metadata
	err = errors.Join(err, proto.Unmarshal(metadata, &owner))
	l.member, l.cluster = owner.GetNodeID(), owner.GetClusterID()
	db, damage := checkDatabase(l.database())
	if damage == nil && db.applied < l.start {
		damage = fmt.Errorf("its database ends at entry %d, and its log begins after entry %d", db.applied, l.start)
	}
	l.applied = db.applied
	return l, errors.Join(err, cmp.Or(damage, db.check(l.entries)))
}
