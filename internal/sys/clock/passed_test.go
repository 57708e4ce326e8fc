package clock

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

const month = 30 * 24 * time.Hour

// A process is a node, a router or control, with all that it forgets when it restarts.
type process struct {
	off   time.Duration // of its wall clock
	slept time.Duration // which its monotonic clock has missed
	memory
}

type memory struct {
	date   Clock
	steady Steady
	agreed Memory
	passed Passed
	poll   Poll
	tally  Tally
}

// A fleet passes dates around as a cluster does, once a second.
type fleet struct {
	t              *testing.T
	elapsed        time.Duration
	nodes, routers []*process
	control        *process
	controlDown    bool
}

func newFleet(t *testing.T, routers int) *fleet {
	f := &fleet{t: t, nodes: []*process{{}, {}, {}}, control: new(process)}
	for range routers {
		f.routers = append(f.routers, new(process))
	}
	return f
}

func (f *fleet) all() []*process { return slices.Concat(f.nodes, f.routers, []*process{f.control}) }
func (f *fleet) truth() time.Time {
	return time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC).Add(f.elapsed)
}
func (f *fleet) now(p *process) Instant { return Instant{f.truth().Add(p.off), f.elapsed - p.slept} }

// lag returns how far a node's date for deleting is behind the true one.
func (f *fleet) lag(n *process) time.Duration {
	return f.truth().Sub(time.UnixMilli(n.passed.Ms(f.now(n), n.date.Read(f.now(n)))))
}

// controlsError returns how far control's date is ahead of the true one.
func (f *fleet) controlsError() time.Duration {
	c, at := f.control, f.now(f.control)
	return time.UnixMilli(c.poll.Date(at, c.tally.Agreed(at))).Sub(f.truth())
}

func (f *fleet) exchange() {
	c, at := f.control, f.now(f.control)
	c.poll.Voters, c.tally.Nodes = len(f.nodes), len(f.nodes)
	for i, r := range f.routers {
		c.tally.Remembers(at, fmt.Sprint("router ", i), r.agreed.Ms(f.now(r)))
		c.tally.RouterVotes(at, fmt.Sprint(i), r.steady.Vote(f.now(r)))
		byNodes, _ := c.tally.Reached(at)
		r.date.Hear(f.now(r), f.now(r), c.poll.Result(at), c.tally.Agreed(at))
		r.steady.Hear(f.now(r), byNodes)
		r.agreed.Hear(f.now(r), c.tally.Agreed(at))
	}
	for i, n := range f.nodes {
		now := f.now(n)
		c.poll.Vote(at, fmt.Sprint(i), now.Wall.UnixMilli())
		c.tally.RemembersBeforeReboot(n.agreed.BeforeRebootMs())
		c.tally.NodeVotes(at, fmt.Sprint(i), n.steady.Vote(now))
		c.tally.Remembers(at, fmt.Sprint(i), n.agreed.Ms(now))
		byNodes, byRouters := c.tally.Reached(at)
		n.date.Hear(now, now, c.poll.Result(at), c.tally.Agreed(at))
		n.agreed.Hear(now, c.tally.Agreed(at))
		n.steady.Hear(now, byRouters)
		n.passed.Hear(now, n.date.Read(now), byNodes, byRouters)
	}
}

// run lets ten seconds pass, in which no node's date may be early.
func (f *fleet) run() {
	f.t.Helper()
	for range 10 {
		if f.elapsed += time.Second; !f.controlDown {
			f.exchange()
		}
		for i, n := range f.nodes {
			if lag := f.lag(n); lag < 0 {
				f.t.Fatalf("after %v, node %d would delete %v early", f.elapsed, i, -lag)
			}
		}
	}
}

func (f *fleet) set(off time.Duration, ps ...*process) {
	f.t.Helper()
	for _, p := range ps {
		p.off = off
	}
	f.run()
}

func (f *fleet) restart(off time.Duration, ps ...*process) {
	f.t.Helper()
	for _, p := range ps {
		*p = process{off: off}
	}
	f.run()
}

func TestNoJumpMakesTheDateEarlyOrLeavesItLate(t *testing.T) {
	for name, story := range map[string]func(f *fleet, by time.Duration){
		"the nodes jump": func(f *fleet, by time.Duration) { f.set(by, f.nodes...) },
		"all jump":       func(f *fleet, by time.Duration) { f.set(by, f.all()...) },
		"all jump while control is down": func(f *fleet, by time.Duration) {
			f.controlDown = true
			f.set(by, f.all()...)
			f.restart(by, f.nodes...)
			f.controlDown = false
			f.restart(by, f.control)
		},
		"all jump, and all but the routers restart": func(f *fleet, by time.Duration) {
			f.set(by, f.all()...)
			for _, p := range append(f.nodes, f.control) {
				f.restart(by, p)
			}
		},
		"all jump, and all but the nodes restart": func(f *fleet, by time.Duration) {
			f.set(by, f.all()...)
			f.restart(by, append(f.routers, f.control)...)
		},
		"the router that calls first has restarted too": func(f *fleet, by time.Duration) {
			all := f.routers
			f.routers, f.nodes[0], f.nodes[1], f.control = []*process{{off: by}}, &process{off: by}, &process{off: by}, &process{off: by}
			for range 2 {
				f.elapsed += time.Second
				f.exchange()
			}
			f.routers = append(f.routers, all[1:]...)
			f.run()
		},
		"the routers restart with the wrong time before the nodes jump to it": func(f *fleet, by time.Duration) {
			f.restart(by, f.routers...)
			f.set(by, f.nodes...)
		},
		"the nodes restart with the wrong time before the routers jump to it": func(f *fleet, by time.Duration) {
			f.restart(by, f.nodes...)
			f.set(by, f.routers...)
		},
		"all jump, and the nodes restart with one router of two": func(f *fleet, by time.Duration) {
			f.routers = f.routers[:2]
			f.set(by, f.all()...)
			f.restart(by, append(f.nodes, f.routers[0])...)
		},
		"the nodes start wrong":   func(f *fleet, by time.Duration) { f.restart(by, f.nodes...) },
		"the routers start wrong": func(f *fleet, by time.Duration) { f.restart(by, f.routers...) },
	} {
		for _, by := range []time.Duration{30 * time.Second, month, 50 * year, -month} {
			t.Run(fmt.Sprint(name, " by ", by), func(t *testing.T) {
				f := newFleet(t, 3)
				f.run()
				story(f, by)
				f.set(0, f.all()...)
				for i, n := range f.nodes {
					if lag := f.lag(n); lag != 0 {
						t.Errorf("every clock is right again, and node %d deletes %v late", i, lag)
					}
				}
			})
		}
	}
}

func TestOneMachineThatStartsBehindDelaysNoDeletion(t *testing.T) {
	for _, routers := range []int{2, 3} {
		f := newFleet(t, routers)
		f.restart(-month, f.nodes[0], f.routers[0])
		for i, n := range f.nodes {
			if lag := f.lag(n); lag != 0 {
				t.Errorf("with %d routers, node %d deletes %v late", routers, i, lag)
			}
		}
	}
}

// That looks just like a bad time server, so it takes an operator to say that the new time is right.
func TestClocksThatAllStartedBehindAreBelievedOnAnOperatorsWord(t *testing.T) {
	f := newFleet(t, 3)
	f.restart(-month, f.all()...)
	f.set(0, f.all()...)
	if lag := f.lag(f.nodes[0]); lag != month {
		t.Errorf("before the restart, the date is %v late", lag)
	}
	f.restartAll(0)
	if err := f.trust(0); err != nil {
		t.Fatal(err)
	}
	if lag := f.lag(f.nodes[0]); lag != 0 {
		t.Errorf("after it, the date is %v late", lag)
	}
}

// A table that takes a busy one's name refuses all writes that were signed before control's date of the deletion.
// A date that is ahead would shut every client out, and one that is behind would let late copies in.
func TestControlsDateIgnoresWhicheverClocksHaveJumped(t *testing.T) {
	for _, by := range []time.Duration{month, -month} {
		f := newFleet(t, 3)
		f.run()
		for who, jumpers := range map[string][]*process{"the nodes": f.nodes, "control": {f.control}} {
			f.set(by, jumpers...)
			if off := f.controlsError(); off != 0 {
				t.Errorf("%s jumped by %v, and the date is off by %v", who, by, off)
			}
			f.set(0, jumpers...)
		}
	}
}

// Each process that restarts is told the date by those that haven't yet.
func TestNothingExpiresEarlyIfAllRestartWhileTheirClocksAreAhead(t *testing.T) {
	f := newFleet(t, 3)
	f.run()
	f.set(month, f.all()...)
	for _, p := range f.all() {
		f.restart(month, p)
	}
}

// It never saw the nodes agree with it, and only what they remember clears its own clock.
func TestControlThatIsElectedWhileTheNodesAreAheadKeepsItsDate(t *testing.T) {
	f := newFleet(t, 3)
	f.run()
	f.set(month, f.nodes...)
	f.restart(0, f.control)
	if off := f.controlsError(); off != 0 {
		t.Errorf("its date is off by %v", off)
	}
}

func TestOneSurvivorKeepsTheDateFromBeingEarly(t *testing.T) {
	for _, routers := range []int{1, 3} {
		for _, by := range []time.Duration{largestCatchUp, month} {
			for survivor := range 4 + routers {
				f := newFleet(t, routers)
				f.run()
				f.set(by, f.all()...)
				f.restart(by, slices.Delete(f.all(), survivor, survivor+1)...)
				f.restart(by, f.all()[survivor])
				if f.set(0, f.all()...); f.lag(f.nodes[0]) != 0 {
					t.Errorf("every clock is right again, and the date is %v late", f.lag(f.nodes[0]))
				}
			}
		}
	}
}

func TestALoneRouterThatStartedSlowDelaysNothingOnceItIsPutRight(t *testing.T) {
	for _, by := range []time.Duration{-30 * time.Second, -month} {
		f := newFleet(t, 1)
		f.restart(by, f.routers...)
		if f.restart(0, f.routers...); f.lag(f.nodes[0]) != 0 {
			t.Errorf("it was off by %v, and the date is %v late", by, f.lag(f.nodes[0]))
		}
	}
}

func TestARouterWhoseClockIsRightKeepsItWhileTheNodesAreAhead(t *testing.T) {
	for name, story := range map[string]func(f *fleet, r *process){
		"it starts meanwhile":            func(f *fleet, r *process) { f.set(month, f.nodes...); f.restart(0, r) },
		"it jumped with them, and back":  func(f *fleet, r *process) { f.set(month, f.all()...); f.set(0, r) },
		"it jumped elsewhere, and back":  func(f *fleet, r *process) { f.set(-month, r); f.set(month, f.nodes...); f.set(0, r) },
		"it came back just as they went": func(f *fleet, r *process) { f.set(month, r); r.off = 0; f.set(month, f.nodes...) },
	} {
		f := newFleet(t, 3)
		f.run()
		r := f.routers[0]
		story(f, r)
		if off := r.date.Read(f.now(r)).Best.Sub(f.truth()); off != 0 {
			t.Errorf("%s: its date is off by %v", name, off)
		}
	}
}

// The machines stay up, so their monotonic clocks show that the outage was an hour and not a month.
func TestTheDateOutlivesAStopOfEveryProcess(t *testing.T) {
	for _, by := range []time.Duration{0, 30 * time.Second, month} {
		for marks := 1; marks <= 3; marks++ {
			f := newFleet(t, 3)
			f.run()
			var saved [][]byte
			for _, n := range f.nodes[:marks] {
				saved = append(saved, n.agreed.Save(f.now(n), Boot{"first", f.elapsed}))
			}
			f.elapsed += time.Hour
			for _, p := range f.all() {
				*p = process{off: by}
			}
			for i, n := range f.nodes[:marks] {
				n.agreed.Load(f.now(n), Boot{"first", f.elapsed}, saved[i])
			}
			if f.run(); f.lag(f.nodes[0]) != 0 {
				t.Errorf("with %d marks, and clocks that are off by %v, the date is %v late", marks, by, f.lag(f.nodes[0]))
			}
		}
	}
}

// restartAll stops every process, and starts it again with its wall clock so far off. The machines stay up.
func (f *fleet) restartAll(off time.Duration) {
	for _, p := range f.all() {
		saved := p.agreed.Save(f.now(p), Boot{"first", f.elapsed})
		if *p = (process{off: off}); slices.Contains(f.nodes, p) {
			p.agreed.Load(f.now(p), Boot{"first", f.elapsed}, saved)
		}
	}
	f.run()
}

// The machines were frozen for a month, which their monotonic clocks didn't count, so here it is the wall clocks that are right.
// No process can tell this from the next test. A router that accepted the remembered date would serve requests that were captured a month ago.
func TestARouterAcceptsNoOldDateAfterAllMachinesWereFrozen(t *testing.T) {
	f := newFleet(t, 3)
	f.run()
	f.restartAll(month)
	r := f.routers[0]
	now := f.now(r)
	if date := r.date.Read(now); !Agree(date.Best, now.Wall) || !Agree(date.Other, now.Wall) {
		t.Errorf("it accepts signatures that are %v and %v old", now.Wall.Sub(date.Best), now.Wall.Sub(date.Other))
	}
}

// A bad time server can do this, with nothing restarted.
func TestARouterKnowsTheDateAfterEveryMembersClockHasSteppedBack(t *testing.T) {
	if knownbug.Fails(t, "H25", `its dates are off by -1h`) {
		return
	}
	f := newFleet(t, 3)
	f.run()
	for _, p := range f.all() {
		p.off = -time.Hour
	}
	f.run()
	r := f.routers[0]
	if date := r.date.Read(f.now(r)); !Agree(date.Best, f.truth()) && !Agree(date.Other, f.truth()) {
		t.Errorf("its dates are off by %v and %v", date.Best.Sub(f.truth()), date.Other.Sub(f.truth()))
	}
}

// The outage was short, and the clocks are wrong. A signature is accepted if it fits either of a router's two dates, and the clients' clocks are right.
func TestARouterKnowsTheDateAfterAllHaveRestartedWithTheirClocksAhead(t *testing.T) {
	if knownbug.Fails(t, "H25", `its dates are off by 720h`) {
		return
	}
	f := newFleet(t, 3)
	f.run()
	f.restartAll(month)
	r := f.routers[0]
	if date := r.date.Read(f.now(r)); !Agree(date.Best, f.truth()) && !Agree(date.Other, f.truth()) {
		remembered := time.UnixMilli(r.agreed.Ms(f.now(r)))
		t.Errorf("its dates are off by %v and %v, and the one that it was handed by %v", date.Best.Sub(f.truth()), date.Other.Sub(f.truth()), remembered.Sub(f.truth()))
	}
}

// powerCut reboots every machine after an outage, with its wall clock so far off.
func (f *fleet) powerCut(outage, off time.Duration, machines ...*process) {
	f.t.Helper()
	for _, p := range machines {
		saved := p.agreed.Save(f.now(p), Boot{"before", time.Minute})
		if *p = (process{off: off}); slices.Contains(f.nodes, p) {
			p.agreed.Load(f.now(p), Boot{"after", year}, saved) // the disk may have moved to a machine that has long been up
		}
	}
	f.elapsed += outage
	f.run()
}

func (f *fleet) trust(off time.Duration) error {
	f.t.Helper()
	defer f.run()
	return f.control.tally.Trust(f.now(f.control), f.truth().Add(off))
}

func TestAfterEveryMachineHasRebootedTheDateWaitsForAnOperator(t *testing.T) {
	for _, by := range []time.Duration{0, 2 * time.Minute, month, 50 * year} {
		f := newFleet(t, 3)
		f.run()
		f.powerCut(time.Hour, by, f.all()...)
		f.powerCut(time.Hour, by, f.all()...)
		f.restart(by, f.control)
		if lag := f.lag(f.nodes[0]); lag > 2*time.Hour+10*time.Second {
			t.Errorf("after two hours of outages, the date is %v late", lag)
		}
		if shown := f.control.tally.Lateness(f.now(f.control)); shown != f.lag(f.nodes[0])+by {
			t.Errorf("operators are told that it is %v late", shown)
		}
		if by != 0 && f.trust(0) == nil {
			t.Errorf("clocks that are %v ahead of the operator's were trusted", by)
		}
		f.restartAll(0)
		if f.trust(month) == nil {
			t.Error("an operator's wrong clock was trusted")
		}
		err := f.trust(0)
		f.restart(0, f.control)
		if lag := f.lag(f.nodes[0]); err != nil || lag != 0 {
			t.Errorf("the operator's word got %v, and the date is %v late", err, lag)
		}
	}
}

func TestARouterThatLivesThroughTheNodesRebootHasTimedIt(t *testing.T) {
	f := newFleet(t, 1)
	f.run()
	f.powerCut(time.Hour, month, append(f.nodes, f.control)...)
	if lag := f.lag(f.nodes[0]); lag != 0 {
		t.Errorf("the date is %v late", lag)
	}
}

func TestAMachineThatHasTimedTheOutageCountsThoughItsNodeStartsLast(t *testing.T) {
	for _, by := range []time.Duration{0, month} {
		f := newFleet(t, 3)
		f.run()
		spared := f.nodes[2]
		f.nodes = f.nodes[:2]
		f.powerCut(time.Hour, by, f.all()...)
		f.nodes = append(f.nodes, spared)
		if f.run(); f.lag(f.nodes[0]) != 0 {
			t.Errorf("with clocks that are off by %v, the date is %v late", by, f.lag(f.nodes[0]))
		}
	}
}

func TestClocksThatAllStartedBehindAreBelievedOnceAllHaveStoppedTogether(t *testing.T) {
	if knownbug.Fails(t, "F97", `after it, the date is 720h`) {
		return
	}
	f := newFleet(t, 3)
	f.restart(-month, f.all()...)
	f.set(0, f.all()...)
	if lag := f.lag(f.nodes[0]); lag != month {
		t.Errorf("before the restart, the date is %v late", lag)
	}
	f.powerCut(0, 0, f.all()...)
	if lag := f.lag(f.nodes[0]); lag != 0 {
		t.Errorf("after it, the date is %v late", lag)
	}
}

// A node that has no date leaves its group with none as soon as one other clock goes wrong.
func TestANodeLearnsTheDateThoughControlsClockKeepsJumping(t *testing.T) {
	f := newFleet(t, 2)
	f.run()
	late := f.nodes[0]
	*late = process{}
	for _, off := range []time.Duration{10 * time.Minute, -10 * time.Minute, month, -month, 0} {
		f.control.off = off
		for range 2 {
			f.elapsed += time.Second
			f.exchange()
		}
		if lag := f.lag(late); lag != 0 {
			t.Errorf("with control %v ahead, the node's date lags by %v", off, lag)
		}
	}
}

// Votes that control carries through a sleep of its machine are as much too early.
func TestASleepOfControlsMachineLeavesTheDateRight(t *testing.T) {
	f := newFleet(t, 2)
	f.run()
	f.elapsed += time.Hour
	f.control.slept = time.Hour
	*f.nodes[0] = process{}
	f.run()
	f.set(-month, f.nodes[0], f.routers[0])
	for i, n := range f.nodes {
		if lag := f.lag(n); lag != 0 {
			t.Errorf("node %d's date lags by %v", i, lag)
		}
	}
}

func TestTheDateThatHasPassedOutlivesARestartButNoReboot(t *testing.T) {
	for boot, known := range map[string]bool{"first": true, "second": false} {
		f := newFleet(t, 2)
		f.run()
		n := f.nodes[0]
		saved := n.passed.Save(f.now(n), Boot{"first", f.elapsed})
		f.controlDown, f.elapsed, *n = true, f.elapsed+time.Hour, process{off: month}
		n.passed.Load(f.now(n), Boot{boot, f.elapsed}, saved)
		if f.run(); n.passed.Known() != known || known && f.lag(n) != 0 {
			t.Errorf("in the %s boot the date is known: %t, and lags by %v", boot, n.passed.Known(), f.lag(n))
		}
	}
}
