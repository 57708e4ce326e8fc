package heat

import (
	"testing"
	"time"
)

const modestKey, heavyKey = 7, 8

// twoSteadyKeys have each come ten times a second for ten seconds of calm.
func twoSteadyKeys() *scene {
	s := newScene()
	s.keepSteady(10*time.Second, true)
	return s
}

func (s *scene) keepSteady(d time.Duration, calm bool) {
	for end := s.now + d; s.now < end; {
		s.now += 100 * time.Millisecond
		s.offer(Offer{Hash: modestKey, Calm: calm})
		s.offer(Offer{Hash: heavyKey, Calm: calm})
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

func (s *scene) classOf(hash uint64) Class { return s.Classify(s.now, s.Find(hash), Read, 1, s.now) }

func TestWhenASteadyKeyIsOverdrawn(t *testing.T) {
	const never = 0
	for _, c := range []struct {
		name          string
		heavy, others float64
		shortage      Shortage
		atAudit       int
	}{
		{"all fit", 40, 30, Shortage{Rate: 100}, never},
		{"it is most of the demand", 200, 30, Shortage{Rate: 100}, 1},
		{"the others fit, but not beside it", 45, 65, Shortage{Rate: 100}, lastingAudits},
		{"the same, as the limit falls", 45, 65, Shortage{Rate: 100, Lowered: true}, 1},
		{"a crowd is to blame", 45, 250, Shortage{Rate: 100}, never},
		{"an outage may be", 200, 30, Shortage{Rate: 100, Passing: true}, never},
	} {
		s, at := twoSteadyKeys(), never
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
	s := twoSteadyKeys()
	s.audit(new(Auditor), 200, 30, Shortage{Rate: 100})
	if class := s.classOf(heavyKey); class.Budget <= mostMild*HotWatermark || class.Budget >= HotWatermark {
		t.Errorf("overdrawn, it is %+v", class)
	}
	s.keepSteady(acquittal, false)
	if class := s.classOf(heavyKey); class.Hot || class.Suspect() {
		t.Errorf("afterwards it is %+v", class)
	}
}
