package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// markAgainAfter follows a failure to mark a folder, as on a full disk.
const markAgainAfter = time.Second

// A Folder remembers a level, so that a build which doesn't support that refuses the folder.
type Folder interface {
	Level() level.Level
	SetLevel(level.Level) error
}

// A LevelKeeper is a process's side of an upgrade. It follows the cluster's level, marks the
// process's folder with it, and has the process stop if it is one that this build doesn't support.
type LevelKeeper struct {
	*level.Gate
	folder   Folder
	marked   atomic.Uint32
	outgrown chan error
}

// KeepLevel starts at the level of a folder that has been claimed. A router has none, and passes nil.
func KeepLevel(folder Folder) *LevelKeeper {
	k := &LevelKeeper{Gate: level.NewGate(0), folder: folder, outgrown: make(chan error, 1)}
	if folder != nil {
		k.marked.Store(uint32(level.OfStored(folder.Level())))
		k.Hear(k.marked.Load())
	}
	return k
}

// LevelsAt returns what a process of this build says of itself at a level.
func LevelsAt(l level.Level) *wire.Levels {
	return &wire.Levels{Current: uint32(l), Newest: uint32(level.Newest)}
}

// Report returns what to tell control. Once that shows a level, the folder is closed to builds that don't support it.
func (k *LevelKeeper) Report() *wire.Levels {
	if k.folder == nil {
		return LevelsAt(k.Level())
	}
	return LevelsAt(level.Level(k.marked.Load()))
}

// Hear takes the level in one of control's answers, and reports whether the process may go on.
func (k *LevelKeeper) Hear(l uint32) bool {
	return k.goesOn(cmp.Or(k.MayJoin(level.Level(l)), k.Raise(level.Level(l))))
}

// Follow is Hear for a router or a control process, which belongs to whichever cluster control serves.
func (k *LevelKeeper) Follow(cluster uint64, l uint32) bool {
	return k.goesOn(cmp.Or(k.MayJoin(level.Level(l)), k.Gate.Follow(cluster, level.Level(l))))
}

// HearMember takes the levels in a member's report to control, and reports whether control may go on.
func (k *LevelKeeper) HearMember(address string, theirs *wire.Levels) bool {
	err := k.MayJoin(level.Level(theirs.GetCurrent()))
	if err != nil {
		err = fmt.Errorf("%s has reported: %w", address, err)
	}
	return k.goesOn(err)
}

// StopIfUnknown has the process stop, if the error is a level.ErrUnknown.
func (k *LevelKeeper) StopIfUnknown(err error) {
	if errors.Is(err, level.ErrUnknown) {
		k.goesOn(err)
	}
}

// goesOn has the process stop, if there is a reason.
func (k *LevelKeeper) goesOn(reason error) bool {
	if reason != nil {
		select {
		case k.outgrown <- reason:
		default:
		}
	}
	return reason == nil
}

// Outgrown delivers the reason why the process must stop, to one receiver.
func (k *LevelKeeper) Outgrown() <-chan error { return k.outgrown }

// While runs serve with a context that also ends when the process must stop, and then returns the reason.
func (k *LevelKeeper) While(ctx context.Context, serve func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	served := make(chan error, 1)
	go func() { served <- serve(ctx) }()
	select {
	case err := <-served:
		return err
	case why := <-k.outgrown:
		stop()
		return errors.Join(why, <-served)
	}
}

// Run marks the folder with each level that is reached, until ctx ends.
func (k *LevelKeeper) Run(ctx context.Context) {
	for ctx.Err() == nil && level.Level(k.marked.Load()) < level.Newest {
		select {
		case <-ctx.Done():
			return
		case <-k.Reached(level.Level(k.marked.Load() + 1)):
		}
		at := k.Level()
		if err := k.folder.SetLevel(at); err != nil {
			slog.Warn("can't mark the folder with the cluster's level", "cluster_level", at, "err", err)
			wait.For(ctx, markAgainAfter)
			continue
		}
		k.marked.Store(uint32(at))
		slog.Info("the folder is marked with the cluster's level", "cluster_level", at)
	}
}
