package sim

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/peers"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/shard"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A process is one run of a node: what package node does with goroutines, done with events.
type process struct {
	w           *world
	machine     *machine
	self        *wire.Identity
	incarnation *incarnation.Incarnation
	started     time.Duration
	ended       bool

	tracker *peers.Tracker
	workers []*worker
	hints   heat.Bulletin
	syncing bool

	pauses   int
	deferred []func() // until the pause ends
	stopping bool
	owed     int // replies
}

func newProcess(m *machine, self *wire.Identity, run *incarnation.Incarnation) *process {
	w := m.w
	p := &process{w: w, machine: m, self: self, incarnation: run, started: w.now - ms}
	p.tracker = peers.NewTracker(self.Boot, p)
	count := pick(w, 1, 2)
	for i := range count {
		k := &worker{process: p, view: peers.NewView(self)}
		p.workers = append(p.workers, k)
		k.shard = shard.Open(p.now(), shard.Config{
			Self: self, FirstBoot: run.First, Index: i, Count: count, Engine: m.disk.Engine, Env: k, Hints: &p.hints, LogLimits: m.logLimits,
			ItemCache: 32 << 10, Minted: p.minted, TombstoneReview: pick(w, ms, 3*time.Second),
			Rand: rand.New(rand.NewPCG(w.id(), 0)), Log: slog.New(slog.DiscardHandler),
		})
	}
	p.tellConditions()
	p.after(0, p.tick)
	return p
}

func (p *process) end() {
	p.ended = true
	p.countStats()
}

func (p *process) countStats() {
	for _, k := range p.workers {
		s := k.shard.Stats()
		p.w.counts["elections"] += int(s.Elections)
		p.w.counts["splits"] += int(s.Splits)
		p.w.counts["merges"] += int(s.Merges)
		p.w.counts["replicas that yielded"] += int(s.Yields)
		p.w.counts["snapshots"] += int(s.Snapshots)
		p.w.counts["readers shared at leaders"] += int(s.Shared.Readers)
		p.w.counts["units borrowed"] += int(s.Admission.Borrowed)
	}
}

func (p *process) now() time.Duration {
	return time.Duration(float64(p.w.now-p.started) * p.machine.rate)
}

// worldTime returns the world's time at which the process's clock read at.
func (p *process) worldTime(at time.Duration) time.Duration {
	return p.started + time.Duration(float64(at)/p.machine.rate)
}

// until returns the world's time that passes before the process's clock reads at.
func (p *process) until(at time.Duration) time.Duration {
	return time.Duration(float64(at-p.now())/p.machine.rate) + time.Microsecond
}

// run calls f unless the process has ended, and not while it is paused.
func (p *process) run(f func()) {
	switch {
	case p.ended:
	case p.pauses > 0:
		p.deferred = append(p.deferred, f)
	default:
		f()
	}
}

func (p *process) after(d time.Duration, f func()) { p.w.after(d, func() { p.run(f) }) }

func (p *process) resume() {
	p.pauses--
	deferred := p.deferred
	p.deferred = nil
	for _, f := range deferred {
		p.run(f)
	}
}

func (p *process) tick() {
	wasSlow := p.tracker.Slow()
	p.after(p.until(p.tracker.Tick(p.now())), p.tick)
	if p.tracker.Slow() != wasSlow {
		p.w.counts["changes of fitness to lead"]++
		p.tellConditions()
	}
}

func (p *process) workerOf(table uint64) *worker { return p.workers[shard.Of(table, len(p.workers))] }

func (p *process) tellConditions() {
	c := shard.Conditions{Disk: p.machine.fullness, Stopping: p.stopping, Slow: p.tracker.Slow(), TrustDisk: p.incarnation.Trusted}
	for _, k := range p.workers {
		k.post(func() { k.shard.SetConditions(p.now(), c) })
	}
}

// sync keeps one sync in flight, which covers only what was committed when it began.
func (p *process) sync() {
	if p.syncing {
		return
	}
	disk, tickets, wanted := p.machine.disk, make([]uint64, len(p.workers)), false
	for i, k := range p.workers {
		tickets[i], k.ticket, wanted = k.ticket, 0, wanted || k.ticket != 0
	}
	if p.syncing = wanted; !wanted {
		return
	}
	mark := p.incarnation.Stamp(disk.Engine)
	upTo := disk.Committed()
	p.after(p.w.around(p.machine.syncTime)(), func() {
		if upTo > disk.Committed()-disk.Unsynced() { // or syncNow has overtaken it
			disk.SyncTo(upTo)
			p.machine.mark = mark
		}
		for i, k := range p.workers {
			if tickets[i] != 0 {
				k.post(func() { k.shard.Synced(p.now(), tickets[i]) })
			}
		}
		p.syncing = false
		p.sync()
	})
}

// The three methods below make a process its tracker's peers.Env.

func (p *process) Ping(address string, ping *wire.Ping) {
	ping.WallMs = p.machine.wallMs()
	p.w.network.send(p, address, pings, func(to *process) { to.tracker.Receive(to.now(), p.self, ping) })
}

func (p *process) Changed(peer replica.Peer) {
	p.w.log("%s sees %s: alive %v, boot %04x, epoch %d", p.self.Address, peer.Address, peer.Alive, peer.Boot>>48, peer.Epoch)
	for _, k := range p.workers {
		k.post(func() { k.view.Learn(peer) })
	}
}

func (p *process) HangUp(address string) { p.w.network.hangUp(p, address) }

// A worker owns a shard, and is its shard.Env.
type worker struct {
	*process
	shard *shard.Shard
	view  *peers.View

	inbox  []func()
	awake  bool
	alarm  time.Duration
	ticket uint64
}

func (k *worker) post(f func()) {
	k.inbox = append(k.inbox, f)
	k.wake()
}

func (k *worker) wake() {
	if !k.awake {
		k.awake = true
		k.after(k.w.between(10*time.Microsecond, 300*time.Microsecond+k.machine.stall), k.turn)
	}
}

func (k *worker) turn() {
	inbox := k.inbox
	k.inbox, k.awake = nil, false
	for _, f := range inbox {
		k.tellNews()
		f()
	}
	k.tellNews()
	next := k.shard.Flush(k.now())
	if k.view.HasNews() {
		k.wake()
	}
	if next != 0 && (k.alarm <= k.now() || next < k.alarm) {
		k.alarm = next
		k.after(k.until(next), k.wake)
	}
}

func (k *worker) tellNews() {
	k.view.Tell(func(p replica.Peer) { k.shard.PeerChanged(k.now(), p) })
}

func (k *worker) Send(address string, m *wire.PeerMessage) {
	if m.GetAdmission() == nil {
		k.w.counts[groupMessages]++
		k.w.entries += uint64(len(m.GetRaft().GetEntries()))
	}
	deliver := func(to *process) {
		r := to.workerOf(m.Table)
		r.post(func() {
			if r.view.Delivers(k.self, m) {
				if k.w.trace != nil && m.GetAdmission() == nil {
					k.w.log("%s -> %s %s", k.self.Address, address, describeMessage(m))
				}
				r.shard.Deliver(r.now(), k.self, m)
			}
		})
	}
	if address == k.self.Address {
		deliver(k.process)
	} else if k.view.Sends(address, m) {
		m = m.CloneVT() // as a socket would
		k.w.network.send(k.process, address, messages, deliver)
	}
}

func (k *worker) Watch(address string, on bool) {
	if k.view.Watch(address, on) {
		k.tracker.Watch(k.now(), address, on)
	}
}

// Run lets time pass before each job reads the disk, and again before its shard hears of it. A few jobs take very long.
func (k *worker) Run(jobs []*shard.Job) {
	for _, j := range jobs {
		k.after(k.jobDelay(), func() {
			if (j.Deadline == 0 || k.now() <= j.Deadline) && !j.Run(k.machine.disk.Engine) {
				k.Run([]*shard.Job{j})
				return
			}
			k.after(k.jobDelay(), func() { k.post(func() { k.shard.JobDone(k.now(), j) }) })
		})
	}
}

func (k *worker) jobDelay() time.Duration {
	limit := 200 * time.Microsecond
	switch luck := k.w.id() % 1000; {
	case luck == 0 && (k.w.faults == nil || !k.w.faults.single): // a stall is a fault, and could fall beside another
		limit = time.Second
	case luck < 50:
		limit = 20 * ms
	}
	return k.w.between(time.Microsecond, limit)
}

func (k *worker) Progress() {}

func (k *worker) Need(address string, hold time.Duration) { k.tracker.Need(k.now(), address, hold) }

func (k *worker) Lease(address string) (uint64, time.Duration) { return k.tracker.Lease(address) }

func (k *worker) Lateness() time.Duration { return k.tracker.Lateness() }

func (k *worker) LatenessTo(address string) time.Duration { return k.tracker.LatenessTo(address) }

func (k *worker) WallClock(address string) int64 {
	if address == k.self.Address {
		return k.machine.wallMs()
	}
	return k.tracker.WallClock(address)
}

func (k *worker) Sync(ticket uint64) {
	k.ticket = ticket
	k.sync()
}

var errSnapshotLost = errors.New("the connection broke, or the sender is out of touch")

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
	k.after(takes+pick(w, 5*ms, 2*time.Second, 3*time.Second, 3*time.Second), func() { finish(errSnapshotLost) })
	w.network.send(k.process, snap.Address, snapshots, func(to *process) {
		r := to.workerOf(header.State.Desc.Table)
		r.post(func() { r.receiveSnapshot(header, snap, takes, finish) })
	})
}

func (k *worker) receiveSnapshot(header *wire.SnapshotHeader, snap *shard.Snapshot, takes time.Duration, finish func(error)) {
	if !k.view.Current(header.Sender) {
		finish(errSnapshotLost)
		return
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

func must(err error) {
	if err != nil {
		panic(err)
	}
}
