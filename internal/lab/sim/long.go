package sim

import (
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// Most runs hold twenty seconds, snapshots that take a moment, and a recovery without load.
// Two further kinds reach what only shows with time. Each has a million seeds of its own.
const (
	firstLargeSeed  = 7_000_000_000
	firstOutageSeed = 8_000_000_000
)

func among(seed, first uint64) bool { return first <= seed && seed < first+1_000_000 }

// Rebuilds is promised of runs whose partitions are large, which here means that each snapshot takes seconds.
const Rebuilds history.Promise = "replicas are rebuilt while writes go on"

// rebuildLimit leaves time for every partition to need two snapshots, one after the other.
const rebuildLimit = 2 * time.Minute

// largeLogLimits make what is logged during a snapshot more than is usually kept, and more than is sent at once.
var largeLogLimits = replica.LogLimits{Cut: 2, Spare: 4, Bytes: 2 << 10, InFlight: 1 << 10}

// A rebuild is one leader's effort for one follower.
type rebuild struct{ partition, generation, term, follower uint64 }

func rebuildOf(h *wire.SnapshotHeader) rebuild {
	return rebuild{h.State.Desc.Id, h.State.Desc.Generation, h.Term, h.To}
}

// snapshotBegun wants no snapshot to follow straight on one that succeeded, once the faults are over.
// At these rates a follower would soon be lucky, and catch up between two writes. At real ones it never would.
func (w *world) snapshotBegun(h *wire.SnapshotHeader) {
	if at := w.rebuilt[rebuildOf(h)]; among(w.history.Seed, firstLargeSeed) && at > faultsEnd+time.Second && w.now-at < time.Second {
		w.breach(Rebuilds, "replica %d of %s needs another snapshot, %v after the last", h.To, describe(h.State.Desc), w.now-at)
	}
}

// snapshotTime is what the size of a partition adds to a snapshot.
func (w *world) snapshotTime() time.Duration {
	if !among(w.history.Seed, firstLargeSeed) {
		return 0
	}
	return w.between(time.Second, 4*time.Second)
}

// awaitRebuilds keeps the load on until every replica is back.
func (w *world) awaitRebuilds() {
	for deadline := w.now + rebuildLimit; w.unwell() != ""; w.runFor(250 * ms) {
		if w.now > deadline {
			w.breach(Rebuilds, "%s", w.unwell())
			return
		}
	}
}

// outlastIDs cuts every node off from every other, for longer than a request ID is kept. Afterwards
// every key is written to, which moves its partition's clock, and each write that is still in doubt is tried again.
func (w *world) outlastIDs() {
	var heal []func()
	for _, m := range w.machines {
		heal = append(heal, w.faults.isolate(m))
	}
	w.log("FAULT a long outage")
	w.troubles.add(w.machines...)
	w.clients.cutOff = true
	w.faults.end()
	w.runFor(time.Second)
	w.clients.stop()
	w.runFor(partition.IDLife + w.between(0, time.Minute))
	together(heal...)()
	w.runFor(3 * time.Second)
	for _, t := range w.control.tables {
		for key := range keysPerTable {
			w.clients.try(w.clients.newOperation(t, key, history.Append))
		}
	}
	w.runFor(time.Second)
	for _, o := range w.clients.inDoubt {
		if !o.decided {
			w.counts["retries after an outage"]++
			w.clients.try(o)
			w.runFor(20 * ms)
		}
	}
}
