package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/feed"
	"heatsink/internal/node/incarnation"
	"heatsink/internal/node/intake"
	"heatsink/internal/node/peers"
	"heatsink/internal/node/shard"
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

	tracker     *peers.Tracker
	effort      peers.Effort // which has no CPU here
	workers     []*worker
	backlogs    feed.Room
	hints       heat.Bulletin
	witnesses   intake.Witnesses
	ration      intake.InquiryRation
	hintsTold   uint64        // the cursor of the clients that come directly
	echoed      time.Duration // the latest stamp that a router has
	congestion  intake.Congestion
	ambient     intake.Ambient
	lines       map[string]*line
	streams     []*stream
	short, long runners
	lastMinted  map[slice]*stretch

	syncing  bool
	lastSync time.Duration // how long it took

	reportLost bool // the last one to control

	pauses   int
	deferred []func() // until the pause ends
	stopping bool
	owed     int // replies
}

func newProcess(m *machine, self *wire.Identity, run *incarnation.Incarnation) *process {
	w := m.w
	p := &process{w: w, machine: m, self: self, incarnation: run, started: w.now - ms, lines: map[string]*line{}, lastMinted: map[slice]*stretch{}}
	p.short.init(intake.ShortRunners, intake.ShortJobTime)
	p.long.init(longRunners, intake.LongJobTime)
	p.tracker = peers.NewTracker(self.Boot, p)
	count := pick(w, 1, 2)
	for i := range count {
		k := &worker{process: p, view: peers.NewView(self), requests: intake.NewRequests(), sampler: intake.Sampler{Congestion: &p.congestion, Clock: p.now}}
		p.workers = append(p.workers, k)
		k.shard = shard.Open(p.now(), shard.Config{
			Self: self, FirstBoot: run.First, Index: i, Count: count, Engine: watchedDisk{m.disk.Engine, p}, Env: k, Hints: &p.hints, Backlogs: &p.backlogs, LogLimits: m.logLimits,
			ItemCache: m.itemCache, Lacks: m.lacks, Minted: p.minted, Level: w.level, TombstoneReview: pick(w, ms, 3*time.Second),
			Nodes: func() []string { return m.allNodes }, HistoryRoom: func() int64 { return w.histories.room(m) },
			Rand: rand.New(rand.NewPCG(w.id(), 0)), Log: slog.New(slog.DiscardHandler), Background: snapshotRate(self),
		})
	}
	p.tellConditions()
	p.after(0, p.tick)
	p.after(0, func() { p.report(true) })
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
		p.w.counts["snapshots sent by followers"] += int(s.Delegated)
		p.w.counts["readers shared at leaders"] += int(s.Shared.Readers)
		p.w.counts["writes combined"] += int(s.Combined.Writes)
		p.w.counts["locks settled by nodes"] += int(s.LocksSettled)
		p.w.counts["units borrowed"] += int(s.Admission.Borrowed)
		p.w.counts["partitions compared"] += int(s.Compared.Passes)
		if s.Compared.Mismatches > 0 {
			p.w.breach(Agrees, "%s found that the digests of %d stretches differed", p.self.Address, s.Compared.Mismatches)
		}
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
	wasSlow, wasLate := p.tracker.Slow(), p.tracker.Lateness()
	var wait time.Duration
	for _, k := range p.workers {
		wait = max(wait, k.pulse.Look(p.now(), k.turns, k.awake))
	}
	p.tracker.Worked(p.now(), p.effort)
	p.tracker.ShardsWaited(p.now(), wait)
	p.witnesses.Review(p.now())
	p.tracker.RoutersSay(p.witnesses.Backlog(p.now()) > 0)
	p.tracker.RouterEchoed(p.echoed)
	p.after(p.until(p.tracker.Tick(p.now())), p.tick)
	p.ambient.Observe(p.now(), p.tracker.Lateness(), &p.witnesses)
	if late := p.tracker.Lateness(); late != wasLate {
		p.w.log("%s is late by %v", p.self.Address, late)
	}
	if p.tracker.Slow() != wasSlow {
		p.w.log("%s is slow: %v", p.self.Address, !wasSlow)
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
	took := p.w.around(p.machine.syncTime)()
	p.after(took, func() {
		p.lastSync = took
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

// gap is what the node leaves between batches.
func (p *process) gap() time.Duration { return p.congestion.Gap(p.now(), p.tracker.Lateness()) }

// offer puts a request in its shard's inbox, and sees to it that there is exactly one reply.
func (p *process) offer(req *wire.Request, reply func(*wire.Reply, queue.Flow)) {
	k := p.workerOf(req.Table)
	p.owed++
	for _, q := range k.requests.Offer(intake.Request{Request: req, From: &debt{p, req, reply, req.Heat > 0 && p.w.floods}, Arrived: p.now()}) {
		q.Refuse()
	}
	k.wake()
}

// A debt is a reply that a process owes, and the shard.Client that takes it.
type debt struct {
	process  *process
	req      *wire.Request
	reply    func(*wire.Reply, queue.Flow) // nil once it is paid
	flooding bool                          // its key floods, and its router knew that
}

func (d *debt) Reply(r *wire.Reply, flow queue.Flow) {
	p, reply := d.process, d.reply
	if reply == nil {
		p.w.breach(AnswersOnce, "%s answered again: %v", p.self.Address, r)
		return
	}
	if r.Refusal == wire.Refusal_HOT_KEY && d.flooding && !flow.Hot {
		p.w.breach(HotKeysYield, "%s queued its refusal as ordinary", p.self.Address)
	}
	p.w.histories.replied(d.req, r)
	d.reply = nil
	p.owed--
	reply(r, flow)
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
