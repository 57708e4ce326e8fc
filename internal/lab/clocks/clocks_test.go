package clocks

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

const (
	second, minute, hour, day = time.Second, time.Minute, time.Hour, 24 * time.Hour
	// exact allows for whole microseconds, and near for a message's delay.
	exact, near = 20 * time.Microsecond, 2 * time.Millisecond
)

var someDay = time.Unix(1_800_000_000, 0)

type trial struct {
	*testing.T
	*World
	seed uint64
	rand *rand.Rand
}

// eachSeed tries clusters of 3 to 9 nodes.
func eachSeed(t *testing.T, seeds uint64, f func(trial)) {
	for seed := range seeds {
		if f(trial{t, New(seed, someDay, 3+int(seed%7)), seed, rand.New(rand.NewPCG(seed, 1))}); t.Failed() {
			return
		}
	}
}

func (t trial) Run(d time.Duration) { t.World.Run(d) }

func (t trial) pick() *Machine { return t.Nodes[t.rand.IntN(len(t.Nodes))] }

func (t trial) wildError() time.Duration {
	errors := []time.Duration{second, 2 * second, 12 * second, hour, day, 20 * 365 * day}
	return errors[t.rand.IntN(len(errors))] * time.Duration(1-2*t.rand.IntN(2))
}

// watch lets time pass, in which every node that has a clock must stay close to a date. By the end all must have one.
func (t trial) watch(d, wrongBy, allowed time.Duration, but ...*Machine) {
	t.Helper()
	for end := t.Now.Add(d); t.Now.Before(end) && !t.Failed(); {
		t.Run(250 * time.Millisecond)
		for i, m := range t.Nodes {
			if off, known := m.Error(); known && (off-wrongBy).Abs() > allowed && (len(but) == 0 || m != but[0]) {
				t.Errorf("seed %d, after %v: node %d of %d is off by %v", t.seed, t.Now.Sub(someDay), i, len(t.Nodes), off)
			}
		}
	}
}

func (t trial) wantAll(wrongBy, allowed time.Duration, disputed bool) {
	t.Helper()
	for i, m := range t.Nodes {
		if off, known := m.Error(); !known || (off-wrongBy).Abs() > allowed {
			t.Errorf("seed %d, after %v: node %d of %d is off by %v, and known is %v", t.seed, t.Now.Sub(someDay), i, len(t.Nodes), off, known)
		}
	}
	if r := t.Read(); !r.Held || (r.Disputed != 0) != disputed {
		t.Errorf("seed %d: control reads %+v", t.seed, r)
	}
}

// fault does something that leaves most machines' uptimes as they are.
func (t trial) fault() {
	switch m := t.pick(); t.rand.IntN(7) {
	case 0:
		t.Keeper = nil
	case 1:
		t.Elect()
	case 2:
		m.Start()
	case 3:
		for _, m := range t.Nodes {
			m.Start()
		}
	case 4:
		if m.Stop(); t.rand.IntN(2) == 0 {
			m.Wipe()
		}
		t.Run(3 * second)
		m.Reboot()
		t.Elect()
		t.Run(4 * second)
	case 5:
		if !t.Rough { // a message that takes as long can hide the sleep, and a node that has just rebooted is then late by a delay
			t.Sleep(time.Duration(t.rand.IntN(60))*second, t.Control)
		}
	}
}

func TestWithRightClocksEveryDateIsExactWhateverFails(t *testing.T) {
	eachSeed(t, 200, func(t trial) {
		t.Rough = true
		for range 30 {
			if t.watch(time.Duration(t.rand.IntN(10))*second, 0, exact); t.rand.IntN(8) == 0 {
				t.PowerCut(time.Duration(t.rand.IntN(1000)) * second)
			} else {
				t.fault()
			}
		}
		t.Elect()
		t.Rough = false
		t.watch(10*second, 0, exact)
		t.wantAll(0, exact, false)
	})
}

func TestVotesThatLieUnreadAgainAndAgainNeitherSlowNorDisputeTheClock(t *testing.T) {
	eachSeed(t, 21, func(t trial) {
		t.watch(10*second, 0, exact)
		for range 30 {
			t.PauseControl(3900 * time.Millisecond)
			t.watch(4*second, 0, exact)
		}
		t.watch(10*second, 0, exact)
		t.wantAll(0, exact, false)
	})
}

func TestNoWallClockMovesATimestamp(t *testing.T) {
	eachSeed(t, 200, func(t trial) {
		t.Run(6 * second)
		for range 30 {
			wrongBy := t.wildError()
			for range t.rand.IntN(2 * len(t.Nodes)) {
				t.pick().WallError = wrongBy
			}
			t.fault()
			t.watch(time.Duration(t.rand.IntN(10))*second, 0, 3*near)
		}
		t.Elect()
		t.SetWalls(0)
		t.Run(20 * second)
		t.wantAll(0, near, false)
	})
}

func TestAMinorityOfWrongClocksDoesNotMoveTheStart(t *testing.T) {
	eachSeed(t, 300, func(t trial) {
		for range 4 { // at founding, and after three power cuts
			t.SetWalls(0)
			wrongBy := t.wildError()
			for range (len(t.Nodes) - 1) / 2 {
				t.pick().WallError = wrongBy
			}
			t.watch(20*second, 0, 2*near)
			t.wantAll(0, 2*near, false)
			t.PowerCut(time.Duration(t.rand.IntN(100)) * minute)
		}
	})
}

func TestOneMachineThatTimedAnOutageOutweighsEveryWallClock(t *testing.T) {
	eachSeed(t, 50, func(t trial) {
		t.Run(6 * second)
		for _, m := range t.Nodes[1:] {
			m.WallError = hour
			m.Reboot()
		}
		t.Run(2 * second)
		t.watch(15*second, 0, near)
		t.wantAll(0, near, true)
	})
}

func TestAnEmptyClusterWaitsForItsNodesBeforeItsClockStarts(t *testing.T) {
	w := New(1, someDay, 5)
	all := w.Nodes
	w.InUse, w.Nodes = false, all[:2]
	w.SetWalls(hour)
	w.Run(minute)
	w.Nodes = all
	w.Run(10 * second)
	trial{T: t, World: w}.wantAll(0, near, false)
}

func TestOneMachineWhoseMonotonicClockIsWrongMovesNoOther(t *testing.T) {
	eachSeed(t, 100, func(t trial) {
		t.Run(6 * second)
		for _, m := range []*Machine{t.pick(), t.Control} {
			for _, rate := range []float64{1. / 12, -1. / 12, 1e-4} {
				m.Rate = rate
				t.watch(2*minute, 0, 3*near, m)
				if off, _ := m.Error(); m != t.Control && off.Abs() > 600*time.Millisecond {
					t.Errorf("seed %d: at a rate of %v it is off by %v", t.seed, rate, off)
				}
			}
			m.Rate, m.WallError = 0, 0
			t.Sleep(minute, m)
			t.watch(10*second, 0, 3*near, m)
			t.wantAll(0, 3*near, false)
		}
	})
}

func TestTheClockFollowsASmallCorrectionSlowly(t *testing.T) {
	eachSeed(t, 14, func(t trial) {
		t.Run(6 * second)
		for _, step := range []time.Duration{300 * time.Millisecond, 0} {
			before, _ := t.Nodes[0].Error()
			t.SetWalls(step)
			t.watch(20*second, before, 11*time.Millisecond)
			t.Run(30 * minute)
			t.wantAll(step, near, false)
		}
	})
}

// Nothing can tell that clocks are wrong from the start.
func TestAnOperatorPutsTheDateRightAndNoTimestampFalls(t *testing.T) {
	eachSeed(t, 200, func(t trial) {
		for range 4 {
			wrongBy := t.wildError()
			t.SetWalls(wrongBy)
			t.Run(10 * second)
			t.SetWalls(0)
			t.Run(10 * second)
			straggler := t.pick()
			straggler.Cut = true
			beforeUs, _ := straggler.Read()
			if r := t.Read(); r.Disputed == 0 {
				t.Fatalf("seed %d: after a start with clocks off by %v, control reads %+v", t.seed, wrongBy, r)
			} else if err := t.Trust(); err != nil {
				t.Fatal(err)
			}
			t.Run(2 * second)
			t.Elect()
			straggler.Cut = false
			t.Run(5 * second)
			t.wantAll(0, near, false)
			us, record := straggler.Read()
			if s := record.Latest(); us < beforeUs || s.FromUs < uint64(beforeUs) || s.DoubtedUs > uint64(beforeUs) || record.TimestampOf(record.DateOf(uint64(us))) != uint64(us) {
				t.Errorf("seed %d: it went from %d to %d, by %v", t.seed, beforeUs, us, s)
			}
			t.PowerCut(0)
			t.Run(6 * second)
			t.wantAll(0, near, false)
			t.Run(20 * second)
			t.PowerCut(0)
		}
	})
}

func TestTheClockStartsNoEarlierThanItStoppedNorYearsLater(t *testing.T) {
	for _, wrongBy := range []time.Duration{-hour, -50 * 365 * day, 365 * day} {
		c := trial{T: t, World: New(1, someDay, 5)}
		c.Run(minute)
		c.SetWalls(wrongBy)
		c.PowerCut(10 * minute)
		c.Run(30 * second)
		c.wantAll(-10*minute-10*second, 10*second, true)
		if err := c.Trust(); err == nil {
			t.Errorf("clocks that are off by %v were trusted", wrongBy)
		}
	}
}

func TestTheClockOutlastsAnUpgradeInEitherOrder(t *testing.T) {
	at := func(mono, wrongBy time.Duration) clock.Instant {
		return clock.Instant{Wall: someDay.Add(mono + wrongBy), Mono: mono}
	}
	for wrongBy, want := range map[time.Duration]int64{0: someDay.Add(minute).UnixMicro(), second: 0, -second: 0} {
		var own clusterclock.Own
		own.HearOld(at(second, wrongBy), at(second, wrongBy), someDay.Add(second).UnixMilli())
		own.HearOld(at(2*second, hour), at(2*second, hour), 0)
		if us, _ := own.Read(minute); us != want {
			t.Errorf("under an old control process, with a clock that is off by %v, it reads %d", wrongBy, us)
		}
	}
	k, own := clusterclock.NewKeeper(1), new(clusterclock.Own)
	for mono := second; mono < 5*second; mono += second {
		k.Expect(mono, 3, true)
		for _, old := range []string{"a", "b"} {
			k.Hear(mono, old, (*wire.ClockVote)(nil), someDay.Add(mono).UnixMilli())
		}
		own.Hear(at(mono, hour), at(mono, hour), k.Hear(mono, "c", own.Vote(at(mono, hour)), 0))
	}
	if us, _ := own.Read(minute); us != someDay.Add(minute).UnixMicro() {
		t.Errorf("beside old nodes, it is off by %d µs", us-someDay.Add(minute).UnixMicro())
	}
}

// D1202.
func TestADisputeOutlastsAnyRebootUntilTheClockIsSet(t *testing.T) {
	eachSeed(t, 20, func(t trial) {
		t.SetWalls(15 * second * time.Duration(1-2*t.rand.IntN(2)))
		t.Run(minute)
		t.SetWalls(0)
		t.Run(4 * second)
		doubtedUs := t.Read().DoubtedUs
		for range 2 {
			t.PowerCut(minute)
			t.Run(20 * second)
			if t.wantAll(0, near, true); t.Read().DoubtedUs > doubtedUs {
				t.Errorf("seed %d: it doubted from %d, and now reads %+v", t.seed, doubtedUs, t.Read())
			}
		}
		if err := t.Trust(); err != nil || t.Read().Record.Latest().DoubtedUs > doubtedUs {
			t.Errorf("seed %d: it doubted from %d, and is set as %v: %v", t.seed, doubtedUs, t.Read().Record, err)
		}
		t.Run(6 * second)
		t.wantAll(0, near, false)
	})
}

// F1204.
func TestANodeWithAWrongClockTakesASteadyMedianFromAnOldControlProcess(t *testing.T) {
	for _, wrongBy := range []time.Duration{-second, hour} {
		var own clusterclock.Own
		for i, late := range []time.Duration{3 * second, 5 * second, 0, 0, 0} {
			now := clock.Instant{Wall: someDay.Add(time.Duration(i)*second + wrongBy), Mono: time.Duration(i) * second}
			own.HearOld(now, now, someDay.Add(now.Mono-late).UnixMilli())
		}
		if us, _ := own.Read(minute); us != someDay.Add(minute).UnixMicro() {
			t.Errorf("with a clock that is off by %v, it reads %d", wrongBy, us)
		}
	}
}

func TestTheClockStartsThoughOneNodeOfThreeIsDeadAndOneHasAWrongClock(t *testing.T) {
	if knownbug.Fails(t, "H1208", `it has no clock`) {
		return
	}
	w := New(1, someDay, 3)
	w.Run(minute)
	w.Nodes[1].WallError = second
	w.PowerCut(minute)
	w.Nodes[2].Stop()
	w.Run(minute)
	if off, known := w.Nodes[0].Error(); !known {
		t.Error("it has no clock")
	} else if off.Abs() > near {
		t.Errorf("it is off by %v", off)
	}
}
