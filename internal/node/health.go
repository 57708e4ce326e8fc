package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"heatsink/internal/shard"
	"heatsink/internal/wait"
)

const (
	lookEvery = 500 * time.Millisecond
	// Stalls are counted in looks and not by the clock, so a pause of the whole process is never one.
	looksToStall = 5  // then fall silent, so that leaders move away
	looksToExit  = 60 // then end, so that whoever supervises the process finds out

	// statsTimeout is how long a probe or a scrape waits for a busy shard.
	statsTimeout = time.Second
)

// An activity lets one goroutine see that another is stuck in a piece of work.
type activity struct {
	steps atomic.Uint64 // odd during the work

	seen  uint64 // these two are the onlooker's
	looks int
}

func (a *activity) begin() { a.steps.Add(1) }
func (a *activity) end()   { a.steps.Add(1) }

// look returns for how many looks the same piece of work has been going on.
func (a *activity) look() int {
	if steps := a.steps.Load(); steps != a.seen || steps%2 == 0 {
		a.seen, a.looks = steps, 0
	} else {
		a.looks++
	}
	return a.looks
}

// watchDisk notices a disk that fills or stalls. A worker that hangs can only be waiting for the disk too.
func (n *node) watchDisk() {
	for ok := true; ok; ok = wait.For(n.life, lookEvery) {
		stuck := n.syncer.busy.look()
		for _, w := range n.workers {
			stuck = max(stuck, w.busy.look())
		}
		if stuck >= looksToExit && !n.disk.WaitingForRoom() {
			slog.Error("the disk has not answered for too long; exiting", "waited", time.Duration(stuck)*lookEvery)
			os.Exit(1) // a graceful stop would wait for the disk
		}
		if stalled := stuck >= looksToStall; n.stalled.Swap(stalled) != stalled {
			slog.Warn("the disk's state has changed", "stalled", stalled)
		}
		if full := n.disk.Full(); full != n.currentConditions().DiskFull {
			slog.Warn("the disk's state has changed", "full", full, "reserve_mib", n.cfg.Reserve)
			n.changeConditions(func(c *shard.Conditions) { c.DiskFull = full })
		}
	}
}

// ready says what keeps the node from doing its job, if anything.
func (n *node) ready() error {
	switch c := n.currentConditions(); {
	case c.Stopping:
		return errors.New("stopping")
	case c.DiskFull:
		return errors.New("the disk is full")
	case n.stalled.Load():
		return errors.New("the disk has stalled")
	}
	ctx, cancel := context.WithTimeout(n.life, statsTimeout)
	defer cancel()
	switch s := n.stats(ctx); {
	case ctx.Err() != nil:
		return errors.New("too busy to say")
	case s.Waiting > 0:
		return fmt.Errorf("%d of %d replicas wait to hear from their peers, or to catch up", s.Waiting, s.Replicas)
	case s.Replicas == 0 && !n.registered.Load():
		return errors.New("waiting for control")
	}
	return nil
}

// stats adds up the figures of the shards that answer before ctx ends.
func (n *node) stats(ctx context.Context) (sum shard.Stats) {
	for _, w := range n.workers {
		s, _ := ask(ctx, w, func(time.Duration) shard.Stats { return w.shard.Stats() })
		sum.Replicas += s.Replicas
		sum.Leaders += s.Leaders
		sum.Waiting += s.Waiting
		sum.Leaderless += s.Leaderless
		sum.InFlight += s.InFlight
		sum.Served += s.Served
		sum.Misaddressed += s.Misaddressed
		sum.Unknown += s.Unknown
		sum.Elections += s.Elections
		sum.Splits += s.Splits
		sum.Snapshots += s.Snapshots
		sum.Admission.Units += s.Admission.Units
		sum.Admission.Waited += s.Admission.Waited
		sum.Admission.Borrowed += s.Admission.Borrowed
		for cause, count := range s.Refused {
			sum.Refused[cause] += count
		}
	}
	return sum
}
