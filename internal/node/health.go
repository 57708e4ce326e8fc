package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"heatsink/internal/node/peers"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/stall"
	"heatsink/internal/sys/wait"
)

const (
	// A node whose shards wait on one sync for this long falls silent. Peers then wait another
	// second. Routers get later word, since they soon ask a follower to take over.
	frozenToPeers, frozenToRouters = 600 * time.Millisecond, 1200 * time.Millisecond
	// It warns them well before, or they would not wait that second.
	frozenWarning = frozenToPeers / 3

	// refillPatience bounds how long after its start a node waits for its refills to begin.
	refillPatience = 5 * time.Second

	// statsTimeout is how long a probe or a scrape waits for a busy shard.
	statsTimeout = time.Second
)

// watchStalls notices a disk that stalls. A worker that hangs can only be waiting for the disk too.
// But a job may take seconds for want of a core, so it is the reads that are watched, and not the jobs.
// It outlives the node's tasks, since a stop waits for the disk too.
func (n *node) watchStalls() {
	writers := []*stall.Activity{&n.syncer.busy}
	for _, w := range n.workers {
		writers = append(writers, &w.busy)
	}
	for ok := true; ok; ok = wait.For(n.life, stall.LookEvery) {
		if stalled := lookForStall(&n.disk.Calls().Reads, writers, n.disk.Plodded(), n.disk.WaitingForRoom()); n.stalled.Swap(stalled) != stalled {
			slog.Warn("the disk's state has changed", "stalled", stalled)
		}
	}
	defer watchCalls(n.disk.Calls())()
	<-n.closed
}

// watchCalls ends the process if one call to the disk stalls, until stop has returned. It is for a start or a stop, when no worker runs.
func watchCalls(calls *disk.Calls) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() {
		for wait.For(ctx, stall.LookEvery) {
			stall.Look(false, &calls.Reads, &calls.Changes)
		}
	})
	return func() { cancel(); watching.Wait() }
}

// watchAsOneCall is watchCalls for a little work outside the store.
func watchAsOneCall() (stop func()) {
	calls := new(disk.Calls)
	calls.Changes.Begin()
	return watchCalls(calls)
}

// lookForStall forgives the writers if a slow sync has ended, since the commit that fills a memtable waits for several in a row.
// A read waits for none, so no sync excuses it.
func lookForStall(reads *stall.Calls, writers []*stall.Activity, plodded, waitingForRoom bool) (stalled bool) {
	work := []stall.Work{reads}
	for _, w := range writers {
		if plodded {
			w.Forgive()
		}
		work = append(work, w)
	}
	return stall.Look(waitingForRoom, work...)
}

// longestShardWait is for the mesh's goroutine. A wait for a commit doesn't count: slow disks hold
// up each node at a different moment, and a leader whose disk alone is slow hands over for that.
func (n *node) longestShardWait(now time.Duration) (longest time.Duration) {
	commits, committing := n.disk.Commits()
	diskHoldsUp := n.commitPulse.Look(now, commits, committing) > 0
	for _, w := range n.workers {
		turns := w.turns.Load()
		hasWork := turns%2 == 1 || w.task.Woken()
		longest = max(longest, w.pulse.Look(now, turns/2, hasWork && !diskHoldsUp))
	}
	return longest
}

// tryReads keeps a read under way for as long as reads are slow.
func (n *node) tryReads() {
	for pause := peers.Interval; wait.For(n.life, pause); {
		began := n.now()
		if n.mesh.doubtsReads() {
			disk.TryRead(n.disk)
		}
		pause = began + 2*peers.Interval - n.now()
	}
}

// watchRoom notices a disk that fills. Compactions take room and give it back several times a second,
// and leaders should not come and go with them, so a disk counts as full for a while longer than it is.
func (n *node) watchRoom() {
	const lookEvery, staysFull = 500 * time.Millisecond, 2 * time.Second
	ticker := time.NewTicker(lookEvery)
	defer ticker.Stop()
	var fullUntil time.Duration
	for {
		full, spent := n.disk.Fullness()
		if full {
			fullUntil = n.now() + staysFull
		}
		full = full || n.now() < fullUntil
		if is := fullness(full, spent, n.disk.Exhausted()); is != n.currentConditions().Disk {
			slog.Warn("the disk's state has changed", "full", full, "too_full_to_delete", spent, "reserve_mib", n.cfg.Reserve)
			n.changeConditions(func(c *shard.Conditions) { c.Disk = is })
		}
		select {
		case <-n.life.Done():
			return
		case <-ticker.C:
		case <-n.disk.FullnessChanged():
		}
	}
}

// weighStore is apart from watchRoom, since it may wait for the disk.
func (n *node) weighStore() {
	for wait.For(n.life, reportEvery) {
		n.space.Store(new(n.disk.Space()))
	}
}

func fullness(full, spent, exhausted bool) wire.Fullness {
	switch {
	case spent && exhausted:
		return wire.Fullness_EXHAUSTED
	case spent:
		return wire.Fullness_SPENT
	case full:
		return wire.Fullness_FULL
	}
	return wire.Fullness_ROOMY
}

// silent reports whether pings are to go unanswered, so that peers and routers give this node up. A leader
// whose syncs hang hands over by itself, and sooner. This is for one that is stuck in the disk, or gets no turn, and can't.
func (n *node) silent(frozen time.Duration) bool {
	return n.stalled.Load() || n.stuck.Load() || n.disk.Frozen(frozen)
}

// ready says what keeps the node from doing its job, if anything.
func (n *node) ready() error {
	switch c := n.currentConditions(); {
	case c.Stopping:
		return errors.New("stopping")
	case c.DiskFull():
		return errors.New("the disk is full")
	case n.stalled.Load():
		return errors.New("the disk has stalled")
	}
	if alive, _ := n.mesh.census(); n.cutOff.Load() && len(alive) == 0 { // control's word may be its last
		return errors.New("it reaches none of the other nodes, though they are up: check the network")
	}
	ctx, cancel := context.WithTimeout(n.life, statsTimeout)
	defer cancel()
	switch s := n.stats(ctx); {
	case ctx.Err() != nil:
		return errors.New("too busy to say")
	case s.Waiting > 0:
		return fmt.Errorf("%d of %d replicas wait to hear from their peers, to rule out that this disk is an old copy. %s", s.Waiting, s.Replicas, n.remedy())
	case s.Replicas == 0 && !n.registered.Load():
		return errors.New("waiting for control")
	case n.awaitsRefills():
		return errors.New("waiting for its partitions to begin refilling it")
	}
	return nil
}

func (n *node) health(ctx context.Context) *wire.NodeHealth {
	s := n.stats(ctx)
	health := &wire.NodeHealth{Replicas: uint32(s.Replicas), Leaders: uint32(s.Leaders), Leaderless: uint32(s.Leaderless)}
	if err := n.ready(); err != nil {
		health.Waiting = err.Error()
	}
	return health
}

// awaitsRefills keeps a node that has lost its disk from calling itself ready before its partitions have noticed. Whoever
// then rebooted the next node would leave them waiting for an operator. Control's word may be its last, so it lapses.
func (n *node) awaitsRefills() bool { return n.refillsToBegin.Load() && n.now() < refillPatience }

// stats adds up the figures of the shards that answer before ctx ends.
func (n *node) stats(ctx context.Context) (sum shard.Stats) {
	for _, w := range n.workers {
		s, _ := ask(ctx, w, func(time.Duration) shard.Stats { return w.shard.Stats() })
		addStats(&sum, s)
	}
	return sum
}

func addStats(sum *shard.Stats, s shard.Stats) {
	sum.Replicas += s.Replicas
	sum.Leaders += s.Leaders
	sum.Waiting += s.Waiting
	sum.Leaderless += s.Leaderless
	sum.Tombstones += s.Tombstones
	sum.InFlight += s.InFlight
	sum.Served += s.Served
	sum.Misaddressed += s.Misaddressed
	sum.Unknown += s.Unknown
	sum.Shared.Reads += s.Shared.Reads
	sum.Shared.Readers += s.Shared.Readers
	sum.Combined.Entries += s.Combined.Entries
	sum.Combined.Writes += s.Combined.Writes
	sum.Elections += s.Elections
	sum.Handovers += s.Handovers
	sum.Splits += s.Splits
	sum.Merges += s.Merges
	sum.Snapshots += s.Snapshots
	sum.Delegated += s.Delegated
	sum.Yields += s.Yields
	sum.LocksSettled += s.LocksSettled
	sum.Compared.Stretches += s.Compared.Stretches
	sum.Compared.Passes += s.Compared.Passes
	sum.Compared.Mismatches += s.Compared.Mismatches
	sum.Compared.Disputes += s.Compared.Disputes
	sum.Admission.Admitted += s.Admission.Admitted
	sum.Admission.Units += s.Admission.Units
	sum.Admission.Waited += s.Admission.Waited
	sum.Admission.Borrowed += s.Admission.Borrowed
	for cause, count := range s.Refused {
		sum.Refused[cause] += count
		sum.Admission.Refused[cause] += s.Admission.Refused[cause]
	}
}
