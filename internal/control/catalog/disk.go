package catalog

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"heatsink/internal/sys/stall"
	"heatsink/internal/sys/stderr"
	"heatsink/internal/sys/wait"
)

// probeEvery paces the syncs that show whether the disk answers. An idle etcd makes none.
const probeEvery = 2 * time.Second

// Stalled reports whether the disk has stopped answering.
func (m *Member) Stalled() bool { return m.stalled.Load() }

// watchDisk returns once the context has ended, and no probe is under way.
func (m *Member) watchDisk(ctx context.Context) {
	var probe stall.Activity
	probing, done := context.WithCancel(context.Background())
	go func() {
		defer done()
		for wait.For(ctx, probeEvery) {
			probe.Begin()
			_, _ = m.lock.WriteAt([]byte{'\n'}, 0) // only the time matters: etcd meets errors soon enough
			_ = m.lock.Sync()
			probe.Advance()
			m.etcd.Load().awaitDatabase()
			probe.End()
			if e := m.etcd.Load(); e != nil {
				room(m.cfg.Dir).keepBallast(e.dir)
			}
		}
	}()
	var yielding sync.WaitGroup
	defer yielding.Wait()
	yielding.Go(func() { m.yieldWhileStalled(ctx) })
	for wait.For(probing, stall.LookEvery) {
		e := m.etcd.Load()
		if stalled := stall.Look(e != nil && e.shrinking.Load(), &probe); m.stalled.Swap(stalled) != stalled {
			slog.Warn("the disk's state has changed", "stalled", stalled)
		}
	}
}

// awaitDatabase waits for a commit that is under way, as each of etcd's reads does, whatever its timeout. It accepts nil.
func (e *etcd) awaitDatabase() {
	if e != nil {
		reads := e.Server.Backend().ReadTx()
		reads.RLock()
		defer reads.RUnlock()
	}
}

// yieldWhileStalled hands the lead to each of the other voters in turn. Raft's heartbeats need no disk, so they would not take it.
func (m *Member) yieldWhileStalled(ctx context.Context) {
	for turn := 0; wait.For(ctx, stall.LookEvery); {
		e := m.etcd.Load()
		if e == nil || !m.Stalled() || !e.leading() {
			continue
		}
		others := slices.DeleteFunc(e.voters(), func(v *membership.Member) bool { return v.ID == e.Server.MemberID() })
		if turn++; len(others) > 0 {
			e.handOver(ctx, uint64(others[turn%len(others)].ID))
		}
	}
}

// lastRites sees the errors that etcd can't live with, before they end the process.
type lastRites struct {
	startAfresh func(why string)
	marker      *marker
	otherwise   zapcore.CheckWriteHook
}

func (l lastRites) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok && l.startAfresh != nil && isNoRoom(err) {
			l.startAfresh("the disk is full")
		}
	}
	l.marker.withdraw() // resuming would only meet the same error
	stderr.Log.Flush()
	l.otherwise.OnWrite(entry, fields)
}

// isNoRoom reads the text, because etcd's database doesn't wrap its errors.
func isNoRoom(err error) bool {
	return strings.Contains(err.Error(), syscall.ENOSPC.Error()) || strings.Contains(err.Error(), syscall.EDQUOT.Error())
}

func etcdLogger(cfg Config, marker *marker) *zap.Logger {
	return zap.New(zapcore.NewTee(logBridge{}, saveWatcher{zapcore.NewNopCore(), marker.beforeSaving}),
		zap.WithFatalHook(lastRites{cfg.StartAfresh, marker, zapcore.WriteThenFatal}),
		zap.WithPanicHook(lastRites{cfg.StartAfresh, marker, zapcore.WriteThenPanic}))
}
