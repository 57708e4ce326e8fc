package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/rpc/wire"
)

const (
	manyPartitions = 128
	largeKiB       = 380
)

func hashInPartition(i uint64) uint64 { return i<<57 + 1 }

// leaveCBehindInManyPartitions has c miss one large write in each. That is more than any of the bounds.
func leaveCBehindInManyPartitions(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	for _, a := range st.actors {
		a.shard.cfg.LogLimits = replica.DefaultLogLimits
	}
	for i := uint64(1); i < manyPartitions; i++ {
		st.splitAsRelease02("a", hashInPartition(i))
	}
	st.run(2 * time.Second)
	st.sever("c", "a", "b")
	for i := range uint64(manyPartitions) {
		st.do(st.putOf(hashInPartition(i), largeKiB))
	}
	return st
}

// inMemory asks the replicas, and not the shard's own count.
func (a *actor) inMemory() (sum footprint) {
	for g := range a.shard.tables.groups {
		sum.tails += g.replica.TailBytes()
		sum.readAhead += g.replica.ReadAheadBytes()
	}
	return sum
}

func (st *stage) caughtUpEverywhere(name, leader string) bool {
	for i := range uint64(manyPartitions) {
		if st.holder(name, hashInPartition(i)).replica.State().Applied < st.holder(leader, hashInPartition(i)).replica.State().Applied {
			return false
		}
	}
	return true
}

func TestALeadersReadsAheadAreBoundedForTheShard(t *testing.T) {
	for name, c := range map[string]struct {
		loseB bool
		limit uint64
	}{"paced": {false, maxReadAhead}, "needed for a majority": {true, 2 * maxReadAhead}} {
		t.Run(name, func(t *testing.T) {
			st := leaveCBehindInManyPartitions(t)
			if c.loseB {
				st.kill("b")
			}
			// Once a partition has read its entry, c's answers are slow to come.
			st.drop = func(from, _ string, m *wire.PeerMessage) bool {
				g := st.actors["a"].shard.tables.group(testTable, m.Partition)
				return from == "c" && g != nil && g.replica.ReadAheadBytes() > 0
			}
			st.heal("c", "a")
			var most uint64
			watch := func() { most = max(most, st.actors["a"].inMemory().readAhead) }
			st.runUntil(2*time.Second, func() bool { watch(); return false })
			st.drop = nil
			if !st.runUntil(time.Minute, func() bool { watch(); return st.caughtUpEverywhere("c", "a") }) {
				t.Error("c has not caught up")
			}
			if most < c.limit || most > c.limit+1<<20 {
				t.Errorf("the reads held %d bytes, and should have come to %d and stopped", most, c.limit)
			}
		})
	}
}

func TestReadsForAFollowerThatHasGoneHoldNoMemory(t *testing.T) {
	for name, lose := range map[string]func(st *stage){
		"it dies":         func(st *stage) { st.kill("c") },
		"it falls silent": func(st *stage) { st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "c" } },
	} {
		t.Run(name, func(t *testing.T) {
			st := leaveCBehindInManyPartitions(t)
			st.heal("c", "a", "b")
			a := st.actors["a"]
			if !st.runUntil(time.Second, func() bool { return a.inMemory().readAhead > 0 }) {
				t.Fatal("nothing was read")
			}
			lose(st)
			if st.run(10 * time.Second); a.inMemory() != (footprint{}) || a.shard.footprint != (footprint{}) {
				t.Errorf("a holds %+v, and counts %+v", a.inMemory(), a.shard.footprint)
			}
		})
	}
}

// A leader keeps applied entries in memory for the end of a replay. If it then fell idle with them, it would
// keep its part of maxTails for good, and a few such would leave none for the next replay.
func TestALeaderThatFallsIdleAfterARebuildKeepsNoEntriesInMemory(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a, c := st.actors["a"], st.actors["c"]
	a.shard.cfg.LogLimits, a.slow = shortLogs, true
	st.sever("c", "a", "b")
	st.write(150)
	st.heal("c", "a", "b")
	if !st.runUntil(time.Second, func() bool { return len(a.sending) > 0 }) {
		t.Fatal("no snapshot was sent")
	}
	c.stuck = true
	a.finishSnapshots()
	st.write(20)
	if a.inMemory().tails == 0 {
		t.Fatal("nothing is kept for the replay")
	}
	c.unstick()
	if st.run(10 * time.Second); a.inMemory() != (footprint{}) || a.shard.footprint != (footprint{}) {
		t.Errorf("a holds %+v, and counts %+v", a.inMemory(), a.shard.footprint)
	}
}

// A meteredEngine notes the largest batch.
type meteredEngine struct {
	store.Engine
	largest *int
}

func (e meteredEngine) NewBatch() store.Batch {
	return &meteredBatch{Batch: e.Engine.NewBatch(), largest: e.largest}
}

type meteredBatch struct {
	store.Batch
	bytes   int
	largest *int
}

func (b *meteredBatch) Set(key, value []byte) {
	b.bytes += len(value)
	*b.largest = max(*b.largest, b.bytes)
	b.Batch.Set(key, value)
}

// c logs all that it has missed before its disk syncs any, and then has all of it to apply at once.
func TestAFollowersEntriesAndItsBatchAreBoundedForTheShard(t *testing.T) {
	st := leaveCBehindInManyPartitions(t)
	c, largestBatch := st.actors["c"], 0
	c.shard.host.disk = cached.New(meteredEngine{c.disk, &largestBatch}, 1<<20)
	c.stuck = true
	st.heal("c", "a", "b")
	st.run(2 * time.Second)
	if tails := c.inMemory().tails; tails > maxTails || tails < maxTails-1<<20 {
		t.Errorf("c's logs keep %d bytes, and should have come to %d and stopped", tails, maxTails)
	}
	c.unstick()
	if !st.runUntil(time.Minute, func() bool { return st.caughtUpEverywhere("c", "a") }) {
		t.Fatal("c has not caught up")
	}
	if largestBatch > maxBatch+1<<20 {
		t.Errorf("c wrote a batch of %d bytes", largestBatch)
	}
}

func TestNoOldEntriesAreReadForANodeWhoseQueueIsLong(t *testing.T) {
	for _, needed := range []bool{false, true} {
		st, queued := leaveCBehindInManyPartitions(t), int64(maxQueued)
		st.actors["a"].shard.cfg.Queued = func(string) int64 { return queued }
		if needed {
			st.kill("b")
		}
		st.heal("c", "a")
		if read := st.runUntil(2*time.Second, func() bool { return st.actors["a"].inMemory().readAhead > 0 }); read != needed {
			t.Errorf("a majority waits: %v; entries were read: %v", needed, read)
		}
		if queued = 0; !st.runUntil(time.Minute, func() bool { return st.caughtUpEverywhere("c", "a") }) {
			t.Error("c has not caught up since the queue emptied")
		}
	}
}
