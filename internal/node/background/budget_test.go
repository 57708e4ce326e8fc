package background

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

const (
	mb     = 1e6
	stride = 128 << 10
)

// A machine serves a request every millisecond. Each takes longer, the more of the disk that background work has lately used.
type machine struct {
	*Budget
	capacity float64       // of the disk, in bytes a second
	usual    time.Duration // the mean time of a request
	workers  []Kind        // each works whenever it may
	writes   int           // of 390 KB, that a hot key tries each second
	repair   bool
	urgent   bool

	now    time.Duration
	using  float64
	random *rand.Rand
}

func newMachine(capacity float64, limits map[Kind]int) *machine {
	return &machine{Budget: New(limits), capacity: capacity, usual: 500 * time.Microsecond, random: rand.New(rand.NewPCG(1, 2))}
}

// run returns the requests' p99, and the bytes a second that each kind got.
func (m *machine) run(length time.Duration) (p99 time.Duration, got [kinds]float64) {
	const step, memory = time.Millisecond, 0.05 // the disk works off a burst in about so many seconds
	var took []time.Duration
	restsUntil := make([]time.Duration, len(m.workers))
	do := func(kind Kind, bytes float64) {
		got[kind] += bytes / length.Seconds()
		m.using += bytes / memory
	}
	for end := m.now + length; m.now < end; m.now += step {
		for i, kind := range m.workers {
			if m.now >= restsUntil[i] {
				if do(kind, stride); m.repair {
					m.Repairing(m.now)
				}
				if m.urgent {
					m.Hurry(m.now)
				}
				restsUntil[i] = m.now + m.Spend(m.now, kind, stride)
			}
		}
		if m.random.IntN(1000) < m.writes && m.AdmitWrite(m.now, 390_000) {
			do(largeWrites, replicas*390_000)
		}
		m.using *= 1 - step.Seconds()/memory
		took = append(took, time.Duration(m.random.ExpFloat64()*float64(m.usual)/max(0.02, 1-m.using/m.capacity)))
		m.Served(m.now, took[len(took)-1], false)
	}
	slices.Sort(took)
	return took[len(took)*99/100], got
}

func TestWorkTakesWhatRequestsCanSpareOnAnyDisk(t *testing.T) {
	for _, capacity := range []float64{50 * mb, 200 * mb, 1000 * mb} {
		m := newMachine(capacity, nil)
		m.run(10 * time.Second)
		calm, _ := m.run(10 * time.Second)
		m.workers = []Kind{Jobs, Jobs, Jobs, Jobs}
		p99, got := m.run(2 * time.Minute)
		if p99 > 2*calm || got[Jobs] < capacity/8 {
			t.Errorf("of %.0f MB/s it took %.0f, and the p99 went from %v to %v", capacity/mb, got[Jobs]/mb, calm, p99)
		}
	}
}

func TestARestorePaysForItsFollowersExceptAgainstAnOperatorsLimit(t *testing.T) {
	const loaded = floor
	for limit, want := range map[int]time.Duration{0: replicas * time.Second, floor / 10: (10 + replicas - 1) * time.Second} {
		b := New(map[Kind]int{Backups: limit})
		b.rate = floor
		b.SpendForFollowers(0, loaded)
		if rest := b.Spend(0, Backups, loaded); (rest - want).Abs() > 2*workCredit {
			t.Errorf("with a limit of %d it rests for %v", limit, rest)
		}
	}
}

// repairing returns a machine that has learnt its calm, and its p99 then.
func repairing(capacity float64, usual time.Duration) (m *machine, calm time.Duration) {
	m = newMachine(capacity, nil)
	m.usual = usual
	m.run(30 * time.Second)
	calm, _ = m.run(10 * time.Second)
	m.workers, m.repair = slices.Repeat([]Kind{SendingSnapshots}, 8), true
	return m, calm
}

// onset is how long a repair takes to find its pace on the slowest disk.
const onset = 2 * time.Second

func TestARepairKeepsTheTailWithinTwiceTheCalmOrTenMilliseconds(t *testing.T) {
	repairBesideRequests(t, 700*mb, 0)
	repairBesideRequests(t, 200*mb, 0)
	repairBesideRequests(t, 50*mb, onset)
}

func TestARepairKeepsTheTailOfASlowDiskFromItsStart(t *testing.T) {
	if knownbug.Fails(t, "F13", `at 50 MB/s the p99 went`) {
		return
	}
	repairBesideRequests(t, 50*mb, 0)
}

func repairBesideRequests(t *testing.T, capacity float64, unjudged time.Duration) {
	for _, usual := range []time.Duration{500 * time.Microsecond, 4 * time.Millisecond} {
		m, calm := repairing(capacity, usual)
		if unjudged > 0 {
			m.run(unjudged)
		}
		p99, repair := m.run(time.Minute)
		m.repair = false
		_, move := m.run(time.Minute)
		if p99 > max(2*calm, 10*time.Millisecond) {
			t.Errorf("at %.0f MB/s the p99 went from %v to %v", capacity/mb, calm, p99)
		}
		least := move[SendingSnapshots]
		if calm < 5*time.Millisecond {
			least = max(1.3*least, capacity/2)
		}
		if repair[SendingSnapshots] < least {
			t.Errorf("of %.0f MB/s a repair took %.0f, and a move %.0f", capacity/mb, repair[SendingSnapshots]/mb, move[SendingSnapshots]/mb)
		}
	}
}

func TestARepairDoesMoreHarmOnlyToMeetItsDeadline(t *testing.T) {
	run := func(pace float64) (time.Duration, float64) {
		m, _ := repairing(80*mb, time.Millisecond)
		m.run(onset)
		m.SetDuePace(pace)
		p99, got := m.run(time.Minute)
		t.Logf("with %.0f MB/s due it took %.0f, and the p99 was %v", pace/mb, got[SendingSnapshots]/mb, p99)
		return p99, got[SendingSnapshots]
	}
	if p99, rate := run(10 * mb); p99 > 10*time.Millisecond || rate > 40*mb {
		t.Error("it should have held back, since it was on time")
	}
	if p99, rate := run(45 * mb); p99 > 20*time.Millisecond || rate < 43*mb {
		t.Error("it should have kept about the pace that was due")
	}
	if p99, _ := run(500 * mb); p99 > 20*time.Millisecond {
		t.Error("no deadline is worth so much harm")
	}
}

// A lost zone of production's size is always due at 50 MB a second.
func TestALostZoneIsRebuiltInTimeWithinTwiceTheCalm(t *testing.T) {
	if knownbug.Fails(t, "F832", `it took \d+ MB/s, and the p99 went`) {
		return
	}
	const due = 50 * mb
	m, calm := repairing(80*mb, time.Millisecond)
	m.run(onset)
	m.SetDuePace(due)
	if p99, got := m.run(time.Minute); got[SendingSnapshots] < due || p99 > max(2*calm, 10*time.Millisecond) {
		t.Errorf("it took %.0f MB/s, and the p99 went from %v to %v", got[SendingSnapshots]/mb, calm, p99)
	}
}

// A zone's loss slows requests by itself, since the survivors lead more and each write waits for both of its replicas.
func TestARepairSoonLearnsThatRequestsAreSlowWithoutIt(t *testing.T) {
	m, _ := repairing(400*mb, time.Millisecond)
	m.run(onset)
	m.usual *= 8
	m.run(6 * time.Second)
	if _, got := m.run(4 * time.Second); got[SendingSnapshots] < 50*mb {
		t.Errorf("it still gets only %.0f MB/s", got[SendingSnapshots]/mb)
	}
}

func TestARepairGetsMostOfTheBudget(t *testing.T) {
	m, _ := repairing(200*mb, 500*time.Microsecond)
	m.run(onset)
	m.workers = append(m.workers, Backups, Backups)
	if _, got := m.run(time.Minute); got[SendingSnapshots] < 3*got[Backups] || got[Backups] < floor {
		t.Errorf("it got %.0f MB/s, and a backup %.0f", got[SendingSnapshots]/mb, got[Backups]/mb)
	}
}

func TestNoKindIsStarvedHoweverLateRequestsAre(t *testing.T) {
	m := newMachine(1*mb, nil)
	m.run(10 * time.Second)
	m.workers, m.writes = []Kind{Jobs, Jobs, Jobs, Jobs, SendingSnapshots, ReceivingSnapshots, Backups, Shipping}, 100
	m.run(2 * time.Second)
	_, got := m.run(20 * time.Second)
	for kind, rate := range got {
		if share := floor / float64(kinds); rate < 0.8*share || rate > 2*share {
			t.Errorf("kind %d got %.1f MB/s, and a share of the floor is %.1f", kind, rate/mb, share/mb)
		}
	}
}

func TestWorkIsNotBlamedForRequestsThatHaveSlowedByThemselves(t *testing.T) {
	m := newMachine(400*mb, nil)
	m.run(10 * time.Second)
	m.workers = []Kind{Backups, Backups}
	m.run(10 * time.Second)
	m.usual *= 5
	m.run(30 * time.Second)
	if _, got := m.run(30 * time.Second); got[Backups] < 4*floor {
		t.Errorf("it still gets only %.0f MB/s", got[Backups]/mb)
	}
}

func TestLargeWritesAreRefusedOnlyWhileOthersSufferForThem(t *testing.T) {
	const tried = 25 * replicas * 390_000
	for capacity, allServed := range map[float64]bool{35 * mb: false, 2000 * mb: true} {
		m := newMachine(capacity, nil)
		m.run(10 * time.Second)
		calm, _ := m.run(10 * time.Second)
		m.writes = 25
		if _, got := m.run(time.Minute); got[largeWrites] > 0.9*tried != allServed {
			t.Errorf("on a disk of %.0f MB/s, whose calm p99 is %v, they got %.0f", capacity/mb, calm, got[largeWrites]/mb)
		}
	}
	idle := New(nil)
	for now := time.Duration(0); now < 5*time.Second; now += 100 * time.Microsecond {
		if !idle.AdmitWrite(now, 390_000) {
			t.Fatalf("with nobody else on the node, one was refused at %v", now)
		}
	}
}

func TestAnOperatorsLimitHoldsOnlyItsKind(t *testing.T) {
	m := newMachine(1e6*mb, map[Kind]int{Backups: 1 * mb})
	m.workers = []Kind{Backups, Backups, Jobs}
	if _, got := m.run(time.Minute); got[Backups] < 0.95*mb || got[Backups] > 1.05*mb || got[Jobs] < 50*mb {
		t.Errorf("backups got %.2f MB/s, and jobs %.0f", got[Backups]/mb, got[Jobs]/mb)
	}
}

func TestWorkThatClientsWaitForYieldsOnlyToAnOperator(t *testing.T) {
	speed := func(urgent bool, limit int) float64 {
		m := newMachine(50*mb, map[Kind]int{ReceivingSnapshots: limit})
		m.run(10 * time.Second)
		m.workers, m.urgent = []Kind{ReceivingSnapshots}, urgent
		_, got := m.run(20 * time.Second)
		return got[ReceivingSnapshots] / mb
	}
	if usual, urgent, limited := speed(false, 0), speed(true, 0), speed(true, 4*mb); urgent < 2*usual || limited > 4.1 {
		t.Errorf("it went at %.1f MB a second, at %.1f when urgent, and then at %.1f under a limit of 4", usual, urgent, limited)
	}
}
