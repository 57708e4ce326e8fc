package sim

import (
	"errors"
	"slices"
	"time"

	"heatsink/internal/node/background"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var errSnapshotLost = errors.New("the connection broke, or the sender is out of touch")

// refillsAtOnce is how many snapshots a new disk takes together, if they are slow.
const refillsAtOnce = 4

// snapshotRate gives three runs in four a --snapshot-rate, and not all the same, so that many snapshots are left to followers. It slows nothing.
func snapshotRate(run *wire.Identity) *background.Budget {
	return background.New(map[background.Kind]int{background.SendingSnapshots: int(run.Boot%4) << 20})
}

// SendSnapshot offers the snapshot, lets time pass, and installs it. The sender may give up at any point.
func (k *worker) SendSnapshot(snap *shard.Snapshot) {
	w, header, finished := k.w, snap.Header.CloneVT(), false
	finish := func(err error) {
		if !finished {
			if finished = true; err == nil {
				w.rebuilt[rebuildOf(header)] = w.now
			}
			w.log("%s -> %s snapshot of %s at %d: %v", k.self.Address, snap.Address, describe(header.State.Desc), header.State.Applied, err)
			k.post(func() { k.shard.SnapshotSent(k.now(), snap, err) })
		}
	}
	w.snapshotBegun(header)
	takes := w.snapshotTime()
	if to := w.machine(snap.Address); to == w.swapped {
		takes += w.refillTime
	}
	k.after(takes+pick(w, 5*ms, 2*time.Second, 3*time.Second, 3*time.Second), func() { finish(errSnapshotLost) })
	k.sendNow(snap.Address, snapshots, header.SizeVT(), func(to *process) {
		r := to.workerOf(header.State.Desc.Table)
		r.post(func() { r.receiveSnapshot(header, snap, takes, finish) })
	})
}

func (k *worker) receiveSnapshot(header *wire.SnapshotHeader, snap *shard.Snapshot, takes time.Duration, finish func(error)) {
	if !k.view.Current(header.Sender) {
		finish(errSnapshotLost)
		return
	}
	if m := k.machine; m == k.w.swapped && k.w.refillTime > 0 {
		m.receiving = slices.DeleteFunc(m.receiving, func(until time.Duration) bool { return until <= k.w.now })
		if len(m.receiving) >= refillsAtOnce && !header.Urgent {
			finish(shard.ErrReceiverBusy)
			return
		}
		m.receiving = append(m.receiving, k.w.now+takes)
	}
	spans, err := k.shard.OfferSnapshot(k.now(), header)
	if err != nil {
		finish(err)
		return
	}
	data := k.machine.disk.Stage(spans)
	snap.View.Each(func(key, value []byte) bool {
		must(data.Add(key, value))
		return true
	})
	must(data.Finish())
	k.after(takes+k.w.between(ms, pick(k.w, 5*ms, 50*ms, 500*ms)), func() {
		k.post(func() { k.installSnapshot(header, data, finish) })
	})
}

func (k *worker) installSnapshot(header *wire.SnapshotHeader, staged store.Staged, finish func(error)) {
	install := func(data store.Installable) {
		if k.view.Current(header.Sender) {
			finish(k.shard.InstallSnapshot(k.now(), header, data))
		} else {
			data.Discard()
		}
	}
	ingestion := k.shard.BeginIngestion(k.now(), header, staged)
	if ingestion == nil {
		install(staged)
		return
	}
	slowly := func(f func()) { k.after(k.w.between(ms, pick(k.w, 5*ms, 5*ms, 300*ms)), f) }
	slowly(func() {
		ingestion.Write()
		slowly(func() { k.post(func() { install(ingestion) }) })
	})
}
