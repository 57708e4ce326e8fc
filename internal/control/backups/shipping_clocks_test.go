package backups

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// agentClocks are those of a partition's nodes, and of the faster nodes whose transactions it takes part in.
type agentClocks struct {
	mu              sync.Mutex
	wrongBy, spread time.Duration
	clockUs         uint64
	unheard         bool          // by control
	stoppedFor      time.Duration // of the agreed date
	seen            []*wire.Misdating
}

func (a *agentClocks) dateUs() uint64 { return uint64(time.Now().Add(a.wrongBy).UnixMicro()) }

func (a *agentClocks) set(wrongBy, spread time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.wrongBy, a.spread = wrongBy, spread
}

func (a *agentClocks) read() *wire.NodeClocks {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.unheard {
		return nil
	}
	return &wire.NodeClocks{EarliestUs: a.dateUs(), LatestUs: a.dateUs() + uint64(a.spread.Microseconds()), AgreedMs: time.Now().Add(-a.stoppedFor).UnixMilli()}
}

// stamp dates a write, and notes a lead as a shard does.
func (a *agentClocks) stamp() uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	date := a.dateUs()
	if a.clockUs = max(a.clockUs, date+uint64(a.spread.Microseconds())); a.clockUs > date+wire.MaxLeadUs {
		a.seen = append(a.seen, &wire.Misdating{FromUs: date, ToUs: a.clockUs, LeadUs: a.clockUs - date})
		if n := len(a.seen); n > 1 && a.seen[n-1].ToUs-a.seen[n-2].ToUs <= 1e6 && a.seen[n-2].FromUs <= date && a.seen[n-2].LeadUs >= a.seen[n-1].LeadUs {
			a.seen[n-2].ToUs, a.seen = a.clockUs, a.seen[:n-1]
		}
	}
	return a.clockUs
}

func (a *agentClocks) take() (seen []*wire.Misdating) {
	a.mu.Lock()
	defer a.mu.Unlock()
	seen, a.seen = a.seen, nil
	return seen
}

// A clockStory has one write a second, so that it knows what a restore to each second would hold.
type clockStory struct {
	shippingCluster
	*Shipper
	first   int64           // second
	stamps  []uint64        // of each second's write
	wrongBy []time.Duration // the most that any clock was, in each second
}

// pass lets time go by with clocks that are so far off, and returns its last second. Control may be down.
func (s *clockStory) pass(d, wrongBy, spread time.Duration) int64 {
	s.agent.clocks.set(wrongBy, spread)
	for range d / time.Second {
		s.stamps, s.wrongBy = append(s.stamps, s.agent.clocks.stamp()), append(s.wrongBy, wrongBy.Abs()+spread)
		if time.Sleep(time.Second); s.Shipper != nil && len(s.stamps)%7 == 0 {
			s.checkOffers()
		}
	}
	return time.Now().Unix() - 1
}

func (s *clockStory) windows() []*wire.Timeline_Window {
	list, err := s.m.Pasts.ListTimelines(s.Context(), &wire.TimelinesRequest{Table: "players", OnlyOwn: true})
	if s.check(err); len(list.Timelines) == 0 {
		return nil
	}
	return list.Timelines[0].Windows
}

// checkOffers judges every second that has passed, and that can be restored.
func (s *clockStory) checkOffers() {
	for _, w := range s.windows() {
		for at := max(w.FirstS-s.first, 0); at <= w.LastS-s.first && at < int64(len(s.stamps)); at++ {
			held, _ := slices.BinarySearch(s.stamps, uint64(s.first+at)*1e6+1)
			if off := time.Duration(int64(held)-1-at) * time.Second; off.Abs() > slices.Max(s.wrongBy[max(at-1, 0):min(int(at)+2, len(s.stamps))])+4*time.Second {
				s.Fatalf("after %d s, a restore to second %d is off by %v, and clocks were by %v", len(s.stamps), at, off, s.wrongBy[at])
			}
		}
	}
}

func (s *clockStory) want(restorable bool, seconds ...int64) {
	s.Helper()
	for _, second := range seconds {
		if slices.ContainsFunc(s.windows(), func(w *wire.Timeline_Window) bool { return w.FirstS <= second && second <= w.LastS }) != restorable {
			s.Errorf("second %d should be restorable: %t. From %d, the windows are %v", second-s.first, restorable, s.first, s.windows())
		}
	}
}

func (s *clockStory) elect(f func()) {
	s.shipping(time.Minute, func(shipper *Shipper) {
		s.Shipper = shipper
		defer func() { s.Shipper = nil }()
		f()
	})
}

func tellClockStory(t *testing.T, name string, wrongBy time.Duration, tell func(*clockStory)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			s := &clockStory{shippingCluster: newShippingCluster(t), first: time.Now().Unix()}
			s.agent.clocks.set(wrongBy, 0)
			tell(s)
		})
	})
}

const minute = time.Minute

func TestNoLeadOfTheClocksMakesARestoreWrong(t *testing.T) {
	for _, lead := range []time.Duration{10 * time.Second, 5 * minute, 20 * minute} {
		for _, lasts := range []time.Duration{2 * time.Second, 3 * minute} {
			tellClockStory(t, lead.String()+" for "+lasts.String(), 0, func(s *clockStory) {
				s.elect(func() {
					before := s.pass(5*minute+10*time.Second, 0, 0) - 15
					s.pass(lasts, lead, 0)
					after := s.pass(lead+2*minute, 0, 0)
					s.pass(2*minute, 0, 0)
					if s.want(true, before, after); len(s.HeldUp()) > 0 {
						s.Errorf("it says %q", s.HeldUp())
					}
				})
			})
		}
	}
	tellClockStory(t, "from the start", 5*minute, func(s *clockStory) {
		s.elect(func() {
			s.pass(10*minute, 5*minute, 0)
			s.pass(7*minute, 0, 0)
		})
	})
	tellClockStory(t, "while control is down", 0, func(s *clockStory) {
		var before int64
		s.elect(func() { before = s.pass(5*minute, 0, 0) - 70 })
		s.pass(minute, 3*minute, 0)
		after := s.pass(10*minute, 0, 0)
		s.elect(func() {
			s.pass(2*minute, 0, 0)
			s.want(true, before, after)
		})
	})
	tellClockStory(t, "put right just before a power cut", 0, func(s *clockStory) {
		s.elect(func() {
			s.pass(5*minute, 0, 0)
			s.pass(5*minute+10*time.Second, 3*minute, 0)
		})
		s.pass(10*minute, 0, 0)
		s.agent.clocks.stoppedFor = 10 * minute
		s.elect(func() { s.pass(2*minute, 0, 0) })
	})
	tellClockStory(t, "put right while the store is down", 0, func(s *clockStory) {
		s.elect(func() {
			s.pass(10*minute, 0, 0)
			s.pass(5*minute, 2*minute, 0)
			s.agent.down.Store(true)
			s.pass(5*minute, 0, 0)
		})
	})
	tellClockStory(t, "of some nodes, which are then put right", 0, func(s *clockStory) {
		s.elect(func() {
			s.pass(10*minute, 0, 3*minute)
			s.pass(6*minute, 0, 0)
		})
	})
}

func TestOperatorsAreToldOfALeadUntilItHasPassed(t *testing.T) {
	tellClockStory(t, "20m", 0, func(s *clockStory) {
		s.elect(func() {
			s.pass(5*minute, 0, 0)
			s.pass(2*minute, 20*minute, 0)
			for _, stage := range []struct {
				lasts time.Duration
				told  bool
			}{{10 * minute, true}, {13 * minute, false}} {
				s.pass(stage.lasts, 0, 0)
				if lag, heldUp := s.Lag(), s.HeldUp(); lag.Behind >= 10*minute != stage.told || len(heldUp) > 0 != stage.told {
					s.Errorf("after another %v: %+v, and it says %q", stage.lasts, lag, heldUp)
				}
			}
		})
	})
}

func TestAWindowThatEndsWhileClocksAreAheadKeepsNoFalseEnd(t *testing.T) {
	for name, away := range map[string]time.Duration{"in one term": 0, "while control is down": 3 * minute} {
		for _, early := range []time.Duration{0, 10 * minute} {
			tellClockStory(t, name, early, func(s *clockStory) {
				var end int64
				s.elect(func() {
					s.pass(15*minute, early, 0)
					s.pass(3*minute, 10*minute, 0)
					s.check(s.m.decide(s.Context(), func(c *controller.Controller, now time.Duration) error {
						_, err := c.UpdateTable(now, &wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(0))})
						return err
					}))
					if s.pass(2*minute, 10*minute, 0); away == 0 {
						end = s.pass(minute, 0, 0)
					}
				})
				end = max(end, s.pass(away, 0, 0))
				s.elect(func() {
					s.pass(12*minute, 0, 0)
					s.want(true, s.first+13*60)
					s.want(false, end, end+60)
				})
			})
		}
	}
}

func TestClocksThatAreSlowOrApartLeaveRecoveryWhole(t *testing.T) {
	tellClockStory(t, "apart", 0, func(s *clockStory) {
		s.elect(func() {
			s.pass(20*minute, 0, 5*minute)
			if w := s.windows(); len(w) != 1 || w[0].LastS < time.Now().Unix()-60 || len(s.HeldUp()) > 0 {
				s.Errorf("the windows are %v, and it says %q", w, s.HeldUp())
			}
		})
	})
	tellClockStory(t, "slow", 0, func(s *clockStory) {
		s.elect(func() {
			before := s.pass(30*minute, 0, 0)
			s.pass(2*minute, -20*minute, 0)
			after := s.pass(2*minute, 0, 0)
			s.pass(2*minute, 0, 0)
			s.want(true, before-22*60, before-16*60, before-70, after) // all but the seconds that they showed again
		})
	})
	tellClockStory(t, "1970", 0, func(s *clockStory) {
		var before int64
		s.elect(func() { before = s.pass(10*minute+30*time.Second, 0, 0) - 70 })
		wrongBy := -time.Since(time.Unix(100, 0))
		s.pass(time.Second, wrongBy, 0)
		s.elect(func() {
			s.pass(5*minute, wrongBy, 0)
			s.want(true, s.first+60, before)
		})
		s.pass(time.Second, 0, 0)
		s.elect(func() {
			after := s.pass(2*minute, 0, 0)
			s.pass(2*minute, 0, 0)
			s.want(true, s.first+60, before, after)
			s.want(false, before+60) // a quiet partition's later writes may be dated before it
		})
	})
}

func TestSecondsAreRestorableSoonAfterALargeLead(t *testing.T) {
	if knownbug.Fails(t, "D880", "should be restorable: true") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		s := &clockStory{shippingCluster: newShippingCluster(t), first: time.Now().Unix()}
		s.elect(func() {
			s.pass(5*minute, 0, 0)
			s.pass(2*minute, 100*24*time.Hour, 0)
			soon := s.pass(2*minute, 0, 0)
			s.pass(3*minute, 0, 0)
			s.want(true, soon)
		})
	})
}

// goUnheard has control miss most nodes' reports from just before a round, while their clocks are right.
func goUnheard(t *testing.T, d time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		s := &clockStory{shippingCluster: newShippingCluster(t), first: time.Now().Unix()}
		s.elect(func() {
			before := s.pass(5*minute-time.Second, 0, 0) - 20
			for _, unheard := range []bool{true, false} {
				s.agent.clocks.mu.Lock()
				s.agent.clocks.unheard = unheard
				s.agent.clocks.mu.Unlock()
				s.pass(d, 0, 0)
			}
			s.pass(2*minute, 0, 0)
			s.want(true, before)
		})
	})
}

func TestARoundWaitsAMomentForTheNodesClocks(t *testing.T) { goUnheard(t, 3*time.Second) }

func TestNoSecondIsRefusedThoughMostNodesGoUnheardForARound(t *testing.T) {
	if !knownbug.Fails(t, "D883", "should be restorable: true") {
		goUnheard(t, 30*time.Second)
	}
}
