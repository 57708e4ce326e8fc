package catalog

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// Each etcd member that a process has run has a folder of its own. One that is set aside gets another prefix, which says why.
const logPrefix, damagedPrefix, overruledPrefix = "etcd-", "damaged-", "overruled-"

// draftFolder is a founder's while it is being made.
const draftFolder = "unfinished"

func newLogDir(root string) string { return filepath.Join(root, logPrefix+rand.Text()[:10]) }

func logDirs(root string) (dirs []string, err error) {
	entries, err := os.ReadDir(root)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), logPrefix) && !entry.Type().IsRegular() {
			dirs = append(dirs, filepath.Join(root, entry.Name()))
		}
	}
	return dirs, err
}

// Claim makes sure that a process's folder is this cluster's. Nothing in etcd's own files says so, and therefore each member's folder is claimed too.
func Claim(keys *secrets.Secrets, root string) error {
	dirs, err := logDirs(root)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = keys.Claim(root, dirs...)
	if noRoom := errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT); noRoom && os.Remove(room(root).ballastPath()) == nil {
		slog.Warn("catalog: there is no room to mark the folder; giving up the ballast")
		err = keys.Claim(root, dirs...)
	}
	return err
}

// holdings are what a process has found on its disk.
type holdings struct {
	best    log
	damaged string // a folder whose log can't be used, if there is any
	witness log    // that folder's, if the mark proves it whole, and only its database can't be used
	unread  error  // why, if one of those may be sound
}

// readPatience is how long a disk's fault may last before the others go on without its log. That is safe only if none of theirs is an old copy.
const readPatience = 5 * time.Second

// awaitLogs reads the logs until that succeeds, or they aren't needed. A fault that passes can strike every process at
// once, and each would then seem to have nothing, so that the first to recover would found the catalog, however old its log.
func (m *Member) awaitLogs(ctx context.Context) (holdings, error) {
	for began := time.Now(); ; {
		h, err := m.readLogs()
		if err != nil || h.unread == nil || time.Since(began) > readPatience && m.look(ctx).hasSoundMajority() {
			return h, err
		}
		if errors.Is(h.unread, syscall.EWOULDBLOCK) && m.cfg.StartAfresh != nil {
			m.cfg.StartAfresh("a database is locked, as etcd leaves it if its start fails midway")
		}
		m.waitsFor(fmt.Sprintf("waiting until its copy of the catalog can be read: %v", h.unread))
		if !wait.For(ctx, retryAfter) {
			return h, ctx.Err()
		}
	}
}

// readLogs finds the most advanced of the sound logs, and discards those that it outranks.
func (m *Member) readLogs() (h holdings, err error) {
	dirs, err := logDirs(m.cfg.Dir)
	if err := errors.Join(err, os.RemoveAll(filepath.Join(m.cfg.Dir, draftFolder))); err != nil {
		return h, err
	}
	for _, dir := range dirs {
		l, err := readLog(dir)
		if err != nil {
			switch h.damaged = dir; {
			case !isDamaged(dir, err):
				h.unread = fmt.Errorf("%s: %w", dir, err)
			case m.isLatest(l.dir):
				h.witness = l
				slog.Warn("catalog: the log is whole and counts, but the database must be copied from another process", "dir", dir, "because", err)
			default:
				slog.Warn("catalog: ignoring a damaged log", "dir", dir, "err", err)
			}
			continue
		}
		if cmp.Or(cmp.Compare(l.term, h.best.term), cmp.Compare(l.index, h.best.index)) > 0 {
			l, h.best = h.best, l
		}
		if l.dir != "" {
			_ = m.discardLog(l, h.best) // only frees space; discardLogs tries again
		}
	}
	return h, nil
}

// discardLogs is for the logs that a running member, in this term, has replaced.
// One that can't be read is kept whole, since nothing shows that it held no more than the others.
func (m *Member) discardLogs(e *etcd, term uint64) error {
	successor := log{cluster: uint64(e.Server.Cluster().ID()), term: term}
	dirs, err := logDirs(m.cfg.Dir)
	for _, dir := range dirs {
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
	overruled, err := exists(filepath.Join(old.dir, overruledFile))
	if err != nil {
		return err
	}
	founding := foundingOf(successor.term)
	tookPart := foundingOf(old.term) < founding && m.pledges.highest.Load() >= founding && !overruled
	if old.index == 0 || old.cluster == successor.cluster || tookPart {
		return removeLog(old.dir)
	}
	return setAside(old.dir, overruledPrefix, "the catalog was founded anew without it")
}

// overruledFile, in a log's folder, says that the others have done without it, though its process has taken part in a founding since.
const overruledFile = "overruled"

// markOverruled leaves the logs in use, since they may yet be the best that there are.
func markOverruled(root string) error {
	dirs, err := logDirs(root)
	for _, dir := range dirs {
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
