package catalog

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// stayEvery paces a running member's checks.
const stayEvery = 4 * lookEvery

// resume starts the member that the last process ran. To the others it has only been paused.
func (m *Member) resume(ctx context.Context, last log) (_ *etcd, err error) {
	disk := room(m.cfg.Dir)
	for err := disk.check(ctx, last, m.look); err != nil; err = disk.check(ctx, last, m.look) {
		if m.waitsFor(err.Error()); m.look(ctx).allOthersWait(m.self) || !wait.For(ctx, stayEvery) {
			return nil, err
		}
	}
	slog.Info("catalog: the mark proves that the disk is the latest; resuming", "term", last.term, "index", last.index)
	defer func() {
		if cause := recover(); cause != nil { // the next process would meet it too
			m.marker.withdraw()
			panic(cause)
		}
	}()
	e, err := m.start(etcdConfig(m.cfg, m.marker, last.dir))
	if err != nil {
		return nil, err
	}
	m.run(e)
	return e, m.discardLogs(e, last.term)
}

// stay returns why the member has to stop.
func (m *Member) stay(ctx context.Context, e *etcd) error {
	var comparing sync.WaitGroup
	defer comparing.Wait()
	ctx, leave := context.WithCancelCause(ctx)
	defer leave(nil)
	comparing.Go(func() { leave(m.awaitOutvoting(ctx, e)) })
	for ok := true; ok; ok = wait.For(ctx, stayEvery) {
		select {
		case <-e.Server.StopNotify():
			return errRemoved
		default:
		}
		led := e.Server.Lead() != 0
		if led && m.redundant(e) {
			m.settle(e)
			e.shrink()
			continue
		}
		v := m.look(ctx)
		switch leader := v.leader(); {
		case led && e.leading() && v.forsaken(e.founding()) && !m.redundant(e):
			return errors.New("the others have gone on without this founding")
		case led:
			m.waitsFor(strings.TrimSuffix(tooFew+"; "+m.adviceOnAbsent(v), "; "))
		case v.doomed(m.voters(e)):
			return errors.New("too many voters have restarted with no proof of their disks")
		case leader >= 0 && e.Server.Cluster().Member(types.ID(v[leader].Member)) == nil:
			return errors.New("the leader is a member that this one has never heard of") // so it opens no stream to that
		case slices.ContainsFunc(v, waits):
			m.waitsForAbsent(v)
		default:
			m.waitsFor(noLeader)
		}
	}
	return context.Cause(ctx)
}

// settle is for a member of a redundant cluster that has a leader. A founder gets no mark while it is alone, or it could
// resume as the leader of a second cluster, after the others had been told to do without it.
func (m *Member) settle(e *etcd) {
	m.marker.follow(e.dir)
	m.latest.Store(&e.dir)
	m.hasLog.Store(true)
	m.marker.behind.Store(false)
	m.servedIn.Store(e.founding())
	m.vouched.Store(int32(wire.Vouched_NOT_VOUCHED)) // an operator's word is for one wait
	m.waitsFor("")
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
