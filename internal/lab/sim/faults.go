package sim

import (
	"slices"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// faults overlap freely: any number of nodes may be down, paused or cut off at once.
// Only the loss of data is rationed, to one disk until the cluster is whole again.
// With two, a write's whole majority could forget it, and no system could bring it back.
type faults struct {
	w        *world
	undo     []*func() // nil once done
	lastUndo time.Duration
	ended    bool
	single   bool     // this run has one fault at a time, and checks that the cluster keeps serving
	damaged  *machine // whose lost data may not have been made good yet
}

// A fault begins at once, and returns what ends it, or nil if it can't happen now.
type fault struct {
	name  string
	begin func(f *faults, m *machine) (undo func())
}

var allFaults = []fault{
	{"kill", func(_ *faults, m *machine) func() { m.crash(false); return m.start }},
	{"power cut", func(_ *faults, m *machine) func() { m.crash(true); return m.start }},
	{"blackout", (*faults).blackout},
	{"graceful stop", (*faults).stop},
	{"rolling restart", (*faults).restartInTurn},
	{"pause", (*faults).pause},
	{"isolation", (*faults).isolate},
	{"one-way cut", (*faults).cutOneWay},
	{"partial cut", (*faults).cutPair},
	{"firewall", (*faults).firewall},
	{"bad network", (*faults).degrade},
	{"slow disk", func(f *faults, m *machine) func() { return raise(&m.syncTime, f.w.between(20*ms, 600*ms)) }},
	{"overload", func(f *faults, m *machine) func() { return raise(&m.stall, f.w.between(10*ms, 1500*ms)) }},
	{"clock jump", func(f *faults, m *machine) func() {
		return raise(&m.wallError, f.w.between(-48*time.Hour, 48*time.Hour))
	}},
	{"full disk", (*faults).fillDisk},
	{"empty disk", func(f *faults, m *machine) func() { return f.swap(m, disk{Engine: memory.New()}) }},
	{"old disk", func(f *faults, m *machine) func() { return f.swap(m, pick(f.w, m.backups...)) }},
	{"new control", func(f *faults, _ *machine) func() { return f.w.control.failOver }},
	{"betrayal", (*faults).betray},
	{"blackout with slow disks", (*faults).slowBlackout},
}

var amnesias = []string{"empty disk", "old disk", "betrayal"}

// These slow a group down or take its majority away. Any other, on its own, must cost only a failover.
var beyondFailover = []string{"rolling restart", "blackout", "bad network", "slow disk", "overload", "betrayal", "blackout with slow disks"}

func newFaults(w *world) *faults {
	f := &faults{w: w}
	f.single = w.oneIn(4)
	kinds := f.drawKinds()
	if f.single {
		w.clients.probe()
	}
	f.schedule(kinds)
	return f
}

// drawKinds draws some for this run. A few kinds at a time meet each other far more often than all would.
func (f *faults) drawKinds() (kinds []fault) {
	w := f.w
	for n := 2 + w.rng.IntN(6); len(kinds) < n; {
		if kind := pick(w, allFaults...); !f.single || !slices.Contains(beyondFailover, kind.name) {
			kinds = append(kinds, kind)
		}
	}
	if !f.single && w.oneIn(8) { // an old disk is most dangerous once its peers have been replaced
		kinds = slices.DeleteFunc(slices.Clone(allFaults), func(k fault) bool { return !slices.Contains(amnesias, k.name) })
	}
	return kinds
}

func (f *faults) schedule(kinds []fault) {
	w := f.w
	longest := pick(w, 300*ms, 2*time.Second, 4*time.Second)
	w.after(w.between(0, time.Second), func() {
		w.every(w.around(pick(w, 400*ms, time.Second, 2*time.Second)), func() bool {
			if !f.ended && (!f.single || f.calm()) {
				f.reviewTroubles()
				f.inject(pick(w, kinds...), f.victim(), w.between(ms, longest))
			}
			return !f.ended
		})
	})
	w.every(w.around(500*ms), func() bool {
		pick(w, w.machines...).backUp()
		f.reviewTroubles()
		f.reviewDisks()
		return !f.ended
	})
}

// reviewDisks notes that no disk is in doubt any more, once the cluster is whole.
func (f *faults) reviewDisks() {
	w := f.w
	inDoubt := func(m *machine) bool { return m.process != nil && (m.unproven || m == f.damaged) }
	if !slices.ContainsFunc(w.machines, inDoubt) || w.unwell() != "" {
		return
	}
	for _, m := range w.machines {
		m.unproven = m.unproven && m.process == nil
	}
	if f.damaged != nil && f.damaged.process != nil {
		f.damaged = nil
	}
}

// calm also waits for a probe that began after the last fault ended, or two failovers would be timed as one.
func (f *faults) calm() bool {
	return f.w.clients.probed > f.lastUndo && f.over()
}

// over reports whether every fault so far has been undone, and made good.
func (f *faults) over() bool {
	return !slices.ContainsFunc(f.undo, func(undo *func()) bool { return *undo != nil }) && f.w.unwell() == ""
}

func (f *faults) reviewTroubles() {
	if f.w.troubles.any() && f.over() {
		f.w.troubles.end()
	}
}

// victim is a leader half of the time.
func (f *faults) victim() *machine {
	if route := f.w.somePartition(); route.GetLeader() != 0 && f.w.oneIn(2) {
		if leader := route.Desc.Member(route.Leader); leader != nil {
			return f.w.machine(leader.Address)
		}
	}
	return pick(f.w, f.w.machines...)
}

func (f *faults) inject(kind fault, m *machine, length time.Duration) {
	if undo := kind.begin(f, m); undo != nil {
		f.w.log("FAULT %s of %s for %v", kind.name, m.address, length)
		f.w.history.Faults = append(f.w.history.Faults, history.Fault{Kind: kind.name, From: f.w.now, To: f.w.now + length})
		f.w.troubles.begin(kind, m)
		f.later(length, undo)
	}
}

// later calls undo after a time, or when the faults end if that is sooner.
func (f *faults) later(d time.Duration, undo func()) {
	f.undo = append(f.undo, &undo)
	f.w.after(d, func() {
		f.lastUndo = f.w.now
		callOnce(&undo)
	})
}

func callOnce(f *func()) {
	if call := *f; call != nil {
		*f = nil
		call()
	}
}

func (f *faults) end() {
	f.w.log("FAULTS END")
	f.ended = true
	for i := 0; i < len(f.undo); i++ { // undoing one step of a fault may begin its next
		callOnce(f.undo[i])
	}
}

func raise[T int | float64 | time.Duration](value *T, by T) (undo func()) {
	*value += by
	return func() { *value -= by }
}

func together(undo ...func()) func() {
	return func() {
		for _, f := range undo {
			f()
		}
	}
}

// toOthers applies a fault between the machine and each other one. Each router, and control, may be on either side.
func (f *faults) toOthers(m *machine, begin func(other *host) func()) func() {
	var undo []func()
	for _, other := range f.w.machines {
		if other != m {
			undo = append(undo, begin(other.host))
		}
	}
	for _, r := range f.w.routers {
		if f.w.oneIn(2) {
			undo = append(undo, begin(r.host))
		}
	}
	if f.w.oneIn(2) {
		undo = append(undo, begin(f.w.control.host))
	}
	return together(undo...)
}

func (f *faults) blackout(*machine) func() {
	for _, m := range f.w.machines {
		m.crash(true)
	}
	return func() {
		for _, m := range f.w.machines {
			f.later(f.w.between(0, 500*ms), m.start)
		}
	}
}

// slowBlackout cuts the power when every disk has much that is unsynced.
func (f *faults) slowBlackout(*machine) func() {
	var undo []func()
	for _, m := range f.w.machines {
		undo = append(undo, raise(&m.syncTime, f.w.between(20*ms, 300*ms)))
	}
	return func() {
		together(undo...)()
		f.later(f.w.between(0, 500*ms), f.blackout(nil))
	}
}

func (f *faults) stop(m *machine) func() {
	p := m.process
	if p == nil {
		return nil
	}
	p.stopping = true
	p.tellConditions()
	return func() {
		if m.process == p {
			m.crash(false)
			f.later(f.w.between(0, 500*ms), m.start)
		}
	}
}

// restartInTurn stops each node and starts it again at once, without waiting for the last to be ready.
func (f *faults) restartInTurn(*machine) func() {
	var at time.Duration
	for _, m := range f.w.machines {
		at += f.w.between(10*ms, 700*ms)
		f.later(at, func() {
			if stopped := f.stop(m); stopped != nil {
				f.later(f.w.between(0, 300*ms), stopped)
			}
		})
	}
	return func() {}
}

func (f *faults) pause(m *machine) func() {
	if m.process == nil {
		return nil
	}
	m.process.pauses++
	return m.process.resume
}

func (f *faults) cutBothWays(a, b *host) func() {
	return together(f.w.network.cut(a, b), f.w.network.cut(b, a))
}

func (f *faults) isolate(m *machine) func() {
	return f.toOthers(m, func(other *host) func() { return f.cutBothWays(m.host, other) })
}

func (f *faults) cutPair(m *machine) func() {
	return f.cutBothWays(m.host, pick(f.w, f.w.machines...).host)
}

func (f *faults) cutOneWay(m *machine) func() {
	deaf := f.w.oneIn(2)
	return f.toOthers(m, func(other *host) func() {
		if deaf {
			return f.w.network.cut(other, m.host)
		}
		return f.w.network.cut(m.host, other)
	})
}

// firewall makes the others believe at once that the machine has died, while it has no idea.
func (f *faults) firewall(m *machine) func() {
	return f.toOthers(m, func(other *host) func() {
		return together(raise(&f.w.network.path(other, m.host).rejects, 1), f.w.network.cut(m.host, other))
	})
}

func (f *faults) degrade(m *machine) func() {
	n := f.w.network
	return f.toOthers(m, func(other *host) func() {
		path := pick(f.w, n.path(m.host, other), n.path(other, m.host))
		return together(raise(&path.lossy, pick(f.w, 0, 0.125)), raise(&path.delay, pick(f.w, 0, 30*ms, 700*ms)))
	})
}

func (f *faults) fillDisk(m *machine) func() {
	set := func(is wire.Fullness) {
		if m.fullness = is; m.process != nil {
			m.process.tellConditions()
		}
	}
	set(wire.Fullness_FULL)
	return func() { set(wire.Fullness_ROOMY) }
}

func (f *faults) swap(m *machine, d disk) func() {
	if f.ended || f.damaged != nil && f.damaged != m || d.store != m.disk.store && f.w.owner.needsKeeper(m) {
		return nil
	}
	f.damaged = m
	m.swapDisk(d)
	return m.start
}

// betray is the sequence that an old disk needs to do harm, which chance alone seldom finds.
// One replica misses some writes. A second forgets them. The third, which has them, is cut off.
func (f *faults) betray(*machine) func() {
	w := f.w
	route := w.somePartition()
	if route == nil {
		return nil
	}
	members := slices.Clone(route.Desc.Members)
	w.rng.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	ignorant, traitor, informed := w.machine(members[0].Address), w.machine(members[1].Address), w.machine(members[2].Address)
	backup, heal := pick(w, pick(w, traitor.backups...), traitor.backUp()), f.isolate(ignorant)
	return func() {
		defer heal()
		if restart := f.swap(traitor, backup); restart != nil {
			w.log("FAULT %s is rolled back, %s is cut off and %s returns", traitor.address, informed.address, ignorant.address)
			f.later(w.between(time.Second, 3*time.Second), f.isolate(informed))
			restart()
		}
	}
}
