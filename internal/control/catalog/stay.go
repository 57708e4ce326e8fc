package catalog

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/sys/wait"
)

const (
	// stayEvery paces a running member's checks.
	stayEvery = 4 * lookEvery
	// evictAfter is how long a voter may be silent. One that is evicted while it is only
	// cut off can't help to form a quorum when it returns, so this is long.
	evictAfter = time.Minute
)

// survived ends a member that was in every quorum, as of the entry that it had applied.
type survived struct {
	dir     string
	applied uint64
}

func (survived) Error() string { return "the only other voter has restarted" }

// wholeLog returns the stopped member's log, if that is sure to hold every write.
func wholeLog(why error) (log, bool) {
	s, ok := errors.AsType[survived](why)
	if !ok {
		return log{}, false
	}
	l, err := readLog(s.dir)
	changedSince := func(e *raftpb.Entry) bool { return e.GetIndex() > s.applied && e.GetType() != raftpb.EntryNormal }
	return l, err == nil && l.start <= s.applied && !slices.ContainsFunc(l.entries, changedSince)
}

// stay returns why the member has to stop.
func (m *Member) stay(ctx context.Context, e *etcd) error {
	silentSince := make([]time.Time, len(m.others))
	for wait.For(ctx, stayEvery) {
		select {
		case <-e.Server.StopNotify():
			return errRemoved
		default:
		}
		applied, voters := e.Server.AppliedIndex(), m.voters(e)
		if e.leading() {
			m.evictTheDead(ctx, e, voters, silentSince)
			continue
		}
		if clear(silentSince); e.Server.Lead() != 0 {
			continue
		}
		switch v := m.look(ctx); {
		case v.soleSurvivor(m.self, voters):
			return survived{e.dir, applied}
		case v.doomed(voters):
			return errors.New("too many voters have restarted")
		}
	}
	return ctx.Err()
}

// voters returns the member ID of each process, or zero if it has no vote.
func (m *Member) voters(e *etcd) []uint64 {
	voters := make([]uint64, len(m.cfg.Controls))
	for _, member := range e.voters() {
		if i := m.indexOf(member.PeerURLs[0]); i >= 0 {
			voters[i] = uint64(member.ID)
		}
	}
	return voters
}

// evictTheDead costs no availability, since a member that has stopped never votes again.
// It lets the two that remain of three restart in turn, each vouching for the other.
func (m *Member) evictTheDead(ctx context.Context, e *etcd, voters []uint64, silentSince []time.Time) {
	for i, s := range m.look(ctx) {
		if s != nil && !waits(s) || voters[i] == 0 {
			silentSince[i] = time.Time{}
			continue
		}
		if silentSince[i].IsZero() {
			silentSince[i] = time.Now()
		}
		dead := waits(s) || time.Since(silentSince[i]) > evictAfter || refuses(m.cfg.Controls[i])
		if dead && m.door.evict(ctx, e, voters[i], len(voters)) == nil {
			slog.Warn("catalog: dropped a member that is down; it will rejoin when it returns", "address", m.cfg.Controls[i])
		}
	}
}

// refuses reports whether the address's machine says that nothing listens there.
func refuses(address string) bool {
	conn, err := net.DialTimeout("tcp", address, askTimeout)
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
