package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store/ring"
)

func (e *Engine) check(err error) {
	if err != nil {
		e.fail(err)
	}
}

// fail ends the process. That takes a moment, in which the store changes no file and confirms no sync ([Engine.haltIfFailed]).
func (e *Engine) fail(err error) {
	e.failure.CompareAndSwap(nil, new(err))
	e.haltIfFailed()
}

// haltIfFailed doesn't return once any goroutine has met a fatal error.
func (e *Engine) haltIfFailed() {
	if first := e.failure.Load(); first != nil {
		e.reported.Do(func() { e.report(*first) })
		e.options.exit()
	}
}

// report tells the next run not to use the files, but only on evidence in their bytes. An error from
// the system, be it a failed read, a failed sync or too many open files, says nothing about them, and can strike
// all three replicas at once. Pebble reports some failed reads as corruption, so after one its word doesn't count.
func (e *Engine) report(err error) {
	if isDamage(err) && !e.readFailed.Load() {
		slog.Error("the store is damaged; when restarted, this node will set it aside and be refilled", "dir", e.path(), "err", err)
		notes{e}.leave(damagedNote, err.Error())
	} else {
		slog.Error("the store can't go on", "dir", e.path(), "err", err)
	}
}

func isDamage(err error) bool {
	return errors.Is(err, errDamaged) || errors.Is(err, ring.ErrDamaged) || pebble.IsCorruptionError(err)
}

// isSystemError reports whether a call failed, for another reason than that its file is missing.
func isSystemError(err error) bool {
	_, failed := errors.AsType[syscall.Errno](err)
	return failed && !errors.Is(err, fs.ErrNotExist)
}

// backgroundError hears of failed flushes and compactions, which Pebble would retry for ever.
func (e *Engine) backgroundError(err error) {
	if isNoRoom(err) {
		e.scheduler.pause()
	} else if isDamage(err) || isDiskError(err) {
		e.fail(err)
	}
	slog.Warn("a flush or compaction failed", "err", err)
}

type logger struct{ engine *Engine }

func (logger) Infof(format string, args ...any)  { slog.Debug(fmt.Sprintf(format, args...)) }
func (logger) Errorf(format string, args ...any) { slog.Warn(fmt.Sprintf(format, args...)) }

func (l logger) Fatalf(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	for _, arg := range args {
		if cause, ok := arg.(error); ok && isDamage(cause) {
			err = fmt.Errorf("%w: %w", errDamaged, err)
		}
	}
	l.engine.fail(err)
}

// synced never lets a failed sync return. The kernel has marked the lost pages clean, so a second try would
// succeed without writing them. Nothing that was acknowledged is among them, and the next start makes
// durable whatever it still sees of them ([Engine.secureManifest], [ring.Ring.Resume]).
func (e *Engine) synced(err error) error {
	if err != nil {
		e.fail(fmt.Errorf("a sync failed: %w", err))
	}
	return nil
}
