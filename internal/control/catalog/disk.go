package catalog

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"syscall"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"heatsink/internal/sys/stall"
	"heatsink/internal/sys/stderr"
	"heatsink/internal/sys/wait"
)

// probeEvery paces the syncs that show whether the disk answers. An idle etcd makes none.
const probeEvery = 2 * time.Second

// Stalled reports whether the disk has stopped answering. If this member leads, its next write
// will hang and stop its heartbeats too, so the others need no more than that to replace it.
func (m *Member) Stalled() bool { return m.stalled.Load() }

func (m *Member) watchDisk(ctx context.Context) {
	var probe stall.Activity
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		for wait.For(ctx, probeEvery) {
			probe.Begin()
			_, _ = m.lock.WriteAt([]byte{'\n'}, 0) // only the time matters: etcd meets errors soon enough
			_ = m.lock.Sync()
			probe.End()
			if e := m.etcd.Load(); e != nil {
				room(m.cfg.Dir).keepBallast(e.dir)
			}
		}
	})
	for wait.For(ctx, stall.LookEvery) {
		if stalled := stall.Look(false, &probe); m.stalled.Swap(stalled) != stalled {
			slog.Warn("the disk's state has changed", "stalled", stalled)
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
	return zap.New(logBridge{},
		zap.WithFatalHook(lastRites{cfg.StartAfresh, marker, zapcore.WriteThenFatal}),
		zap.WithPanicHook(lastRites{cfg.StartAfresh, marker, zapcore.WriteThenPanic}))
}
