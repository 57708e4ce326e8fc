package heat

import (
	"testing"
	"time"
)

const modestKey, heavyKey = 7, 8

// twoSteadyKeys have each come ten times a second for ten seconds of calm. For one more, the heavy key's items have cost so many units.
func twoSteadyKeys(units uint32) *scene {
	s := newScene()
	s.keepSteady(10*time.Second, 1, true)
	s.keepSteady(time.Second, units, false)
	return s
}

func (s *scene) keepSteady(d time.Duration, units uint32, calm bool) {
	for end := s.now + d; s.now < end; {
		s.now += 100 * time.Millisecond
		s.offer(Offer{Hash: modestKey, Calm: calm})
		s.offer(Offer{Hash: heavyKey, Kind: Write, Units: units, Calm: calm})
	}
}

// audit takes the modest key to ask for 10 units a second.
func (s *scene) audit(a *Auditor, heavy, others float64, shortage Shortage) {
	var c Census
	c.AddCold(others)
	c.Add(s.now, s.Find(modestKey), 10)
	c.Add(s.now, s.Find(heavyKey), heavy)
	a.Audit(s.now, &c, shortage)
}

func (s *scene) classOf(hash uint64) Class { return s.Classify(s.now, s.Find(hash), Write, 1, s.now) }

func TestWhenASteadyKeyIsOverdrawn(t *testing.T) {
	const never = 0
	for _, c := range []struct {
		name          string
		units         uint32
		heavy, others float64
		shortage      Shortage
		atAudit       int
	}{
		{"all fit", 4, 40, 30, Shortage{Rate: 100}, never},
		{"it has grown to most of the demand", 8, 200, 30, Shortage{Rate: 100}, 1},
		{"the others fit, but not beside it", 4, 45, 65, Shortage{Rate: 100}, lastingAudits},
		{"it is unchanged, so others have added the excess", 1, 60, 55, Shortage{Rate: 100}, never},
		{"it is unchanged, but the limit has fallen", 1, 45, 65, Shortage{Rate: 100, Lowered: true}, 1},
		{"a crowd is to blame", 4, 45, 250, Shortage{Rate: 100}, never},
		{"an outage may be", 8, 200, 30, Shortage{Rate: 100, Passing: true}, never},
	} {
		s, at := twoSteadyKeys(c.units), never
		var a Auditor
		for n := 1; n <= 3*lastingAudits && at == never; n++ {
			s.audit(&a, c.heavy, c.others, c.shortage)
			if s.classOf(heavyKey).Hot {
				at = n
			}
		}
		if modest := s.classOf(modestKey); at != c.atAudit || modest.Suspect() {
			t.Errorf("%s: overdrawn at audit %d, want %d; the modest key is %+v", c.name, at, c.atAudit, modest)
		}
	}
}

func TestAnOverdrawnKeyRanksBetweenMildAndHotOnesUntilItsBaselineHoldsAgain(t *testing.T) {
	s := twoSteadyKeys(8)
	s.audit(new(Auditor), 200, 30, Shortage{Rate: 100})
	if class := s.classOf(heavyKey); class.Budget <= mostMild*HotWatermark || class.Budget >= HotWatermark {
		t.Errorf("overdrawn, it is %+v", class)
	}
	s.keepSteady(acquittal, 1, false)
	if class := s.classOf(heavyKey); class.Hot || class.Suspect() {
		t.Errorf("afterwards it is %+v", class)
	}
}

// A crowd that heats up on a large budget is made of such keys. Waiting for the usual margin lets it drain the limit.
func TestAFastKeyHasGrownOnceItComesHalfAsOftenAgain(t *testing.T) {
	var tracker Tracker
	tracker.SetCeiling(10_000)
	now := time.Second
	come := func(perSecond time.Duration, lasting time.Duration, calm bool) (k *Key) {
		for end := now + lasting; now < end; now += time.Second / perSecond {
			k = tracker.Observe(now, Offer{Hash: 1, Kind: Write, Units: 1, Calm: calm, Watched: now})
		}
		return k
	}
	if come(20, 30*time.Second, true).grown() {
		t.Error("it has grown, though it keeps to its rate")
	}
	if !come(30, 2*time.Second, false).grown() {
		t.Error("it has not grown after 2 s")
	}
}
