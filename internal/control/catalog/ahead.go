package catalog

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"go.uber.org/zap/zapcore"
)

// etcd lets a member apply what a majority has committed while it is still writing that to its own log. So a kill can leave
// the database ahead of the log, and the member can then resume. But damage looks the same, since no checksum covers the
// database's number of its last entry, or the length of a log's record. So before each save of the database, the mark
// notes the last entry that it can hold. See journal/bugs/h400-a-killed-follower-must-join-anew.md.

// An aheadError is for a database that is sound, except that it holds entries which its log doesn't.
type aheadError struct{ database, log uint64 }

func (e aheadError) Error() string {
	return fmt.Sprintf("its database ends at entry %d, which is not in its log. That ends at entry %d", e.database, e.log)
}

// excuses reports whether an error of readLog's, for the folder that the mark proves, shows only what the last process foresaw.
func (m *marker) excuses(err error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	ahead, is := errors.AsType[aheadError](err)
	return is && ahead.database <= m.saved
}

// beforeSaving relies on etcd to raise its committed index before it applies any entry up to there.
func (m *marker) beforeSaving() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if e := m.member.Load(); e != nil && filepath.Base(e.dir) == m.at.Member && e.Server.CommittedIndex() > m.saved {
		if m.saved = e.Server.CommittedIndex(); m.marked {
			m.write()
		}
	}
}

// A saveWatcher is a log for etcd that writes nothing. etcd offers no other hook before a save of its database than the line
// that bbolt logs then. If that ever goes, a member that is ahead is taken for damaged, and a test fails.
type saveWatcher struct {
	zapcore.Core
	before func()
}

func (saveWatcher) Enabled(level zapcore.Level) bool { return level == zapcore.DebugLevel }

func (w saveWatcher) With([]zapcore.Field) zapcore.Core { return w }

func (w saveWatcher) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if strings.HasPrefix(entry.Message, "Committing transaction") {
		w.before()
	}
	return checked
}
