package clock

import (
	"fmt"
	"testing"
	"time"
)

// A machine has a wall clock that is off by some amount, and a monotonic one that stops while it sleeps.
type machine struct {
	truth     time.Time
	off, mono time.Duration
	Clock
}

func newMachine(off time.Duration) *machine {
	return &machine{truth: time.Date(2027, 1, 4, 12, 0, 0, 0, time.UTC), off: off}
}

func (m *machine) now() Instant          { return Instant{m.truth.Add(m.off), m.mono} }
func (m *machine) run(d time.Duration)   { m.truth, m.mono = m.truth.Add(d), m.mono+d }
func (m *machine) sleep(d time.Duration) { m.truth = m.truth.Add(d) }

func (m *machine) hear(off time.Duration) {
	asked := m.now()
	m.run(2 * time.Second)
	m.Hear(asked, m.now(), m.truth.Add(off).UnixMilli(), 0)
}

// expect takes the errors that the two opinions should have.
func (m *machine) expect(t *testing.T, when string, best, other time.Duration) {
	t.Helper()
	r := m.Read(m.now())
	if b, o := r.Best.Sub(m.truth), r.Other.Sub(m.truth); b != best || o != other {
		t.Errorf("%s: the reading is off by %v and %v, want %v and %v", when, b, o, best, other)
	}
}

const year = 365 * 24 * time.Hour

func TestAJumpIsNeverBelieved(t *testing.T) {
	for _, jump := range []time.Duration{10 * time.Minute, -20 * time.Minute, 50 * year, -50 * year} {
		m := newMachine(0)
		m.hear(0)
		m.off = jump
		m.run(24 * time.Hour)
		m.expect(t, "with control down", 0, jump)
		m.hear(0)
		m.hear(0)
		m.expect(t, "once control has spoken", 0, 0)
		m.off = 0
		m.expect(t, "when it jumps back", 0, 0)
		m.hear(0)
		m.hear(time.Hour)
		m.expect(t, "trusted again", 0, time.Hour)
	}
}

func TestAClockThatStartsWrongIsCorrected(t *testing.T) {
	m := newMachine(time.Hour)
	if m.Hear(m.now(), m.now(), 0, 0); m.Read(m.now()).Checked {
		t.Error("checked, though the cluster had no time to give")
	}
	m.hear(0)
	m.run(time.Hour)
	m.expect(t, "an hour after the last word", 0, 0)
}

func TestAMachineThatSleptStillOffersTheRightTime(t *testing.T) {
	m := newMachine(0)
	m.hear(0)
	m.sleep(time.Hour)
	m.expect(t, "on waking", -time.Hour, 0)
	m.hear(0)
	m.expect(t, "once control has spoken", 0, 0)
}

func TestAnAnswerThatWaitedThroughAPauseIsIgnored(t *testing.T) {
	m := newMachine(time.Hour)
	m.hear(0)
	asked, answer := m.now(), m.truth.UnixMilli()
	m.run(20 * time.Minute)
	m.Hear(asked, m.now(), answer, 0)
	m.expect(t, "afterwards", 0, 0)
}

func TestASteadyClockIsKeptThoughTheClusterJumps(t *testing.T) {
	m := newMachine(0)
	m.hear(0)
	m.hear(year)
	m.hear(year)
	m.expect(t, "outvoted", 0, year)
}

func TestAClockThatHasJustBeenPutRightIsKeptThoughTheClusterJumps(t *testing.T) {
	const month = 30 * 24 * time.Hour
	m := newMachine(0)
	m.hear(0)
	m.off = month
	m.hear(0)
	m.off = 0
	m.hear(month)
	m.expect(t, "once it is back and the cluster is ahead", 0, month)
}

func TestAPollNeedsAMajorityThatAgrees(t *testing.T) {
	const none = -1
	for _, c := range []struct {
		votes []time.Duration
		want  time.Duration
	}{
		{nil, none},
		{[]time.Duration{0}, none},
		{[]time.Duration{0, time.Hour}, none},
		{[]time.Duration{0, 0}, 0},
		{[]time.Duration{0, time.Second, 50 * year}, time.Second},
		{[]time.Duration{-year, 0, time.Second}, 0},
		{[]time.Duration{0, 0, 0, time.Hour, time.Hour, time.Hour}, none},
		{[]time.Duration{-time.Hour, 0, time.Hour}, none},
	} {
		m, p := newMachine(-year), new(Poll) // the holder's own clock doesn't matter
		for i, off := range c.votes {
			p.Vote(m.now(), fmt.Sprint(i), m.truth.Add(off).UnixMilli())
			m.run(100 * time.Millisecond)
		}
		got := time.Duration(none)
		if ms := p.Result(m.now()); ms != 0 {
			got = time.UnixMilli(ms).Sub(m.truth)
		}
		if got != c.want {
			t.Errorf("votes %v gave %v, want %v", c.votes, got, c.want)
		}
	}
}

func TestOldVotesDoNotCount(t *testing.T) {
	for name, pass := range map[string]func(*machine, time.Duration){"running": (*machine).run, "asleep": (*machine).sleep} {
		m, p := newMachine(0), new(Poll)
		p.Vote(m.now(), "a", m.truth.UnixMilli())
		p.Vote(m.now(), "b", m.truth.UnixMilli())
		before := p.Result(m.now())
		if pass(m, time.Hour); before == 0 || p.Result(m.now()) != 0 {
			t.Errorf("%s: the result was %d, and an hour later %d", name, before, p.Result(m.now()))
		}
	}
}

func TestDatesFollowTheHoldersClockUnlessThatIsWrong(t *testing.T) {
	const late = 700 * time.Millisecond // the votes, on their way
	for own, want := range map[time.Duration]time.Duration{0: 0, year: -late} {
		m, p := newMachine(own), new(Poll)
		p.Vote(m.now(), "a", m.truth.Add(-late).UnixMilli())
		p.Vote(m.now(), "b", m.truth.Add(-late).UnixMilli())
		if got := time.UnixMilli(p.Date(m.now(), 0)).Sub(m.truth); got != want {
			t.Errorf("with a clock that is off by %v, a date is off by %v", own, got)
		}
	}
}
