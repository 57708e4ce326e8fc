package backups

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/lab/clocks"
	"heatsink/internal/rpc/clusterclock"
	"heatsink/internal/rpc/wire"
)

const minute, hour = time.Minute, time.Hour

// agentClocks are those of some nodes, which keep the cluster's clock by its real code. The first leads the partition.
type agentClocks struct {
	mu      sync.Mutex
	world   *clocks.World
	clockUs uint64
	seen    []*wire.Misdating
}

func newAgentClocks(nodes int) *agentClocks {
	return &agentClocks{world: clocks.New(1, time.Now().Add(-minute), nodes)}
}

// with brings the machines up to the present.
func (a *agentClocks) with(f func(*clocks.World)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.world.Run(time.Since(a.world.Now))
	f(a.world)
}

func (a *agentClocks) read() (r clusterclock.Reading) {
	a.with(func(w *clocks.World) { r = w.Read() })
	return r
}

func (a *agentClocks) stamp() uint64 { return a.stampAhead(0) }

// stampAhead dates a write, and notes a lead as a shard does.
func (a *agentClocks) stampAhead(lead time.Duration) (stampUs uint64) {
	a.with(func(w *clocks.World) {
		us, _ := w.Nodes[0].Read()
		if a.clockUs = max(a.clockUs, uint64(us+lead.Microseconds())); us != 0 && a.clockUs > uint64(us)+3e6 {
			a.seen = append(a.seen, &wire.Misdating{FromUs: uint64(us), ToUs: a.clockUs})
		}
		stampUs = a.clockUs
	})
	return stampUs
}

func (a *agentClocks) tell(s *wire.Shipment) {
	a.with(func(w *clocks.World) {
		us, record := w.Nodes[0].Read()
		if us == 0 {
			s.Problem = "it has no clock"
			return
		}
		s.Misdatings, s.ClockSetting, a.seen = a.seen, record.Number(), nil
	})
}

// A clockStory has a write in the middle of each second, so that it knows what a restore to each must hold.
type clockStory struct {
	shippingCluster
	*Shipper
	first  int64    // second
	stamps []uint64 // of each second's write
	// Restores up to this second may be off, while nothing has shown that most clocks are wrong, but only by their error and 4 s.
	unknowable int64
	wrongBy    time.Duration
}

func (s *clockStory) clocks(f func(*clocks.World)) { s.agent.clocks.with(f) }

func (s *clockStory) setWalls(wrongBy time.Duration, nodes ...int) {
	s.clocks(func(w *clocks.World) {
		if len(nodes) == 0 {
			w.SetWalls(wrongBy)
		}
		for _, i := range nodes {
			w.Nodes[i].WallError = wrongBy
		}
	})
}

// reboot has every machine start with such a clock. No write comes until the nodes have the cluster's.
func (s *clockStory) reboot(wrongBy time.Duration) {
	s.setWalls(wrongBy)
	s.wrongBy = wrongBy
	s.clocks(func(w *clocks.World) { w.PowerCut(0) })
	s.idle(5)
}

// idle lets some seconds pass without a write.
func (s *clockStory) idle(seconds int) {
	for range seconds {
		s.stamps = append(s.stamps, s.stamps[len(s.stamps)-1])
		time.Sleep(time.Second)
	}
}

func (s *clockStory) trust() { s.clocks(func(w *clocks.World) { s.check(w.Trust()) }) }

// pass lets time go by, and returns its last second. Control may be down.
func (s *clockStory) pass(d time.Duration) int64 {
	for range d / time.Second {
		time.Sleep(time.Second / 2)
		s.stamps = append(s.stamps, s.agent.clocks.stamp())
		if time.Sleep(time.Second / 2); s.Shipper != nil && len(s.stamps)%7 == 0 {
			s.checkOffers()
		}
	}
	return time.Now().Unix() - 1
}

func (s *clockStory) table() *wire.ShippedTable {
	own, err := s.m.Pasts.own(s.Context())
	if s.check(err); len(own.byName["players"]) == 0 {
		return nil
	}
	return own.byName["players"][0]
}

// checkOffers judges every second that has passed, and that can be restored. It allows no error unless the second is unknowable.
func (s *clockStory) checkOffers() {
	if !s.clock().Known {
		return
	}
	check := s.awaitClock(s.Context())
	for _, w := range shipped.Windows(s.table()) {
		for second := max(w.From, s.first+1); second <= w.To && second-s.first < int64(len(s.stamps)); second++ {
			at, cutUs := second-s.first, uint64(second+w.LeadS)*1e6
			held, left := at-1, at // the last write that it must hold, and the first that it must not
			if second <= s.unknowable {
				slack := int64(s.wrongBy.Abs()/time.Second) + 4
				held, left = held-slack, left+slack
			}
			lacks := held >= 0 && s.stamps[held] > cutUs
			exceeds := left < int64(len(s.stamps)) && s.stamps[left] <= cutUs && s.stamps[left] != s.stamps[left-1]
			if (lacks || exceeds) && check(second) == nil {
				s.Fatalf("after %d s, a restore to second %d ends at %d, and not between the writes of seconds %d and %d", len(s.stamps), at, cutUs, held, left)
			}
		}
	}
}

func (s *clockStory) want(restorable bool, seconds ...int64) {
	s.Helper()
	for _, second := range seconds {
		backup, err := s.m.Pasts.FindRestorePoint(s.Context(), &wire.RestorePoint{Table: "players", Line: s.Manifest().Line, AtS: second})
		if (err == nil) != restorable || err != nil && !slices.Contains([]codes.Code{codes.OutOfRange, codes.Unimplemented, codes.Unavailable}, status.Code(err)) {
			s.Errorf("second %d should be restorable: %t. From %d, the windows are %v, and it says: %v", second-s.first, restorable, s.first, shipped.Windows(s.table()), err)
		} else if restorable {
			fold, err := foldOf(s.Context(), s.m.store, backup.Point)
			if at := second - s.first; err != nil || s.stamps[at-1] > uint64(fold.AtS)*1e6 || s.stamps[at] <= uint64(fold.AtS)*1e6 {
				s.Errorf("second %d is folded as %d: %v", second, fold.GetAtS(), err)
			}
		}
	}
}

func (s *clockStory) wantWhole() {
	s.Helper()
	if w := shipped.Windows(s.table()); len(w) != 1 || w[0].From > s.first+5 || w[0].To < time.Now().Unix()-65 || len(s.HeldUp()) > 0 || s.Lag().Behind > 65*time.Second {
		s.Errorf("from %d, the windows are %v. The lag is %v, and it says %q", s.first, w, s.Lag(), s.HeldUp())
	}
}

func (s *clockStory) elect(f func()) {
	s.clocks((*clocks.World).Elect)
	defer s.clocks(func(w *clocks.World) { w.Keeper = nil })
	s.shipping(minute, func(shipper *Shipper) {
		s.Shipper = shipper
		defer func() { s.Shipper = nil }()
		f()
	})
}

func (s *clockStory) turnOff() {
	s.check(s.m.decide(s.Context(), func(c *controller.Controller, now time.Duration) error {
		_, err := c.UpdateTable(now, &wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(0))})
		return err
	}))
}

func tellClockStory(t *testing.T, name string, tell func(*clockStory)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			c.agent.clocks = newAgentClocks(6)
			time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
			tell(&clockStory{shippingCluster: c, first: time.Now().Unix()})
		})
	})
}

func TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore(t *testing.T) {
	errors := []time.Duration{time.Second, 2 * time.Second, 12 * time.Second, 5 * minute, hour, 100 * 24 * hour}
	for seed := range uint64(12) {
		tellClockStory(t, strconv.FormatUint(seed, 10), func(s *clockStory) {
			r := rand.New(rand.NewPCG(seed, 0))
			wander := func() {
				for range 5 {
					s.pass(time.Duration(1+r.IntN(70)) * time.Second)
					s.setWalls(errors[r.IntN(len(errors))]*time.Duration(r.IntN(3)-1), r.Perm(6)[:1+r.IntN(6)]...)
					s.clocks(func(w *clocks.World) { w.Nodes[r.IntN(6)].Start() })
				}
			}
			s.elect(wander)
			wander()
			s.elect(func() {
				s.agent.down.Store(seed%2 == 0)
				wander()
				s.agent.down.Store(false)
				s.setWalls(0)
				s.pass(2 * minute)
				s.wantWhole()
			})
		})
	}
}

func TestSecondsAreRestorableSoonAfterALargeLead(t *testing.T) {
	for _, wrongBy := range []time.Duration{2 * time.Second, -3 * time.Second, 1500 * time.Millisecond, 10 * minute, 100 * 24 * hour, -hour} {
		for _, away := range []bool{false, true} {
			tellClockStory(t, wrongBy.String()+" "+strconv.FormatBool(away), func(s *clockStory) {
				var before, doubted int64
				s.elect(func() {
					before = s.pass(5*minute) - 30
					s.unknowable = math.MaxInt32
					s.reboot(wrongBy)
					s.pass(30 * time.Second)
					s.setWalls(0)
					s.pass(3 * time.Second)
					s.unknowable = 0
					doubted = s.pass(2*minute) - 70
					if s.want(false, doubted); s.Lag().Behind < 2*minute {
						s.Errorf("while the clock is disputed, the lag is %v", s.Lag())
					}
					s.agent.down.Store(away)
					s.trust()
					s.pass(10 * time.Second)
					s.want(false, doubted)
				})
				s.agent.down.Store(false)
				s.elect(func() {
					soon := s.pass(70 * time.Second)
					s.pass(2 * minute)
					s.want(false, doubted)
					if s.want(true, before, soon); len(s.HeldUp()) > 0 || s.Lag().Behind > 65*time.Second {
						s.Errorf("the lag is %v, and it says %q", s.Lag(), s.HeldUp())
					}
					if ended := s.exportAfter(s.Shipper, s.startExport(s.Shipper, 0), 2*minute); ended.Status != wire.Transfer_COMPLETED || time.Now().Unix()-ended.AtS > 125 || time.Now().Unix()-ended.AtS < 115 {
						s.Errorf("an export is %v", ended)
					}
				})
			})
		}
	}
}

func TestNoSecondIsOfferedThatALeaderDatedByAnOldSetting(t *testing.T) {
	tellClockStory(t, "slept", func(s *clockStory) {
		s.elect(func() {
			before := s.pass(62*minute) - 30
			s.clocks(func(w *clocks.World) { w.Sleep(20*time.Second, append([]*clocks.Machine{w.Control}, w.Nodes...)...) })
			s.idle(20)
			s.unknowable, s.wrongBy = time.Now().Unix()+10, 20*time.Second
			s.pass(20 * time.Second)
			s.clocks(func(w *clocks.World) { w.Nodes[0].Cut = true })
			s.trust()
			s.unknowable = 0
			doubted := s.pass(3*minute) - 90
			s.clocks(func(w *clocks.World) { w.Nodes[0].Cut = false })
			after := s.pass(2 * minute)
			s.pass(2 * minute)
			s.want(false, doubted)
			s.want(true, before, after)
		})
	})
}

func TestAWindowThatEndsWhileTheClockIsAheadKeepsNoFalseEnd(t *testing.T) {
	tellClockStory(t, "10m", func(s *clockStory) {
		s.elect(func() {
			before := s.pass(5*minute) - 30
			s.unknowable = before + 3600
			s.reboot(10 * minute)
			s.pass(2 * minute)
			s.turnOff()
			s.pass(2 * minute)
			s.setWalls(0)
			s.pass(10 * time.Second)
			s.trust()
			end := s.pass(12 * minute)
			s.want(true, before)
			s.want(false, s.first+6*60, end-12*60, end-8*60, end-5*60)
		})
	})
}

func TestAWindowKeepsNoFalseEndThoughClocksArePutRightWhileControlIsDown(t *testing.T) {
	tellClockStory(t, "10m", func(s *clockStory) {
		var before int64
		s.elect(func() {
			before = s.pass(5*minute) - 30
			s.unknowable = before + 3600
			s.reboot(10 * minute)
			s.pass(2 * minute)
			s.turnOff()
			s.pass(2 * minute)
		})
		s.setWalls(0)
		s.pass(3 * minute)
		s.elect(func() {
			s.pass(10 * time.Second)
			s.trust()
			end := s.pass(12 * minute)
			s.want(true, before)
			s.want(false, s.first+6*60, end-12*60, end-11*60, end-8*60, end-5*60)
		})
	})
}

func TestOperatorsAreToldOfALeadUntilItHasPassed(t *testing.T) {
	tellClockStory(t, "20m", func(s *clockStory) {
		s.elect(func() {
			s.pass(5 * minute)
			s.writeAhead(20 * minute)
			for _, stage := range []struct {
				lasts time.Duration
				told  bool
			}{{11 * minute, true}, {13 * minute, false}} {
				s.pass(stage.lasts)
				if lag, heldUp := s.Lag(), s.HeldUp(); lag.Behind >= 10*minute != stage.told || len(heldUp) > 0 != stage.told {
					s.Errorf("after another %v: %+v, and it says %q", stage.lasts, lag, heldUp)
				}
			}
		})
	})
}

func TestNoSecondIsRefusedThoughMostNodesGoUnheardForARound(t *testing.T) {
	tellClockStory(t, "30s", func(s *clockStory) {
		s.elect(func() {
			s.pass(5*minute - 10*time.Second)
			for _, cut := range []bool{true, false} {
				s.clocks(func(w *clocks.World) {
					for _, m := range w.Nodes {
						m.Cut = cut
					}
				})
				s.pass(40 * time.Second)
			}
			s.pass(2 * minute)
			s.wantWhole()
		})
	})
}

func TestWhatRelease05HasRefusedStaysRefused(t *testing.T) {
	tellClockStory(t, "stored", func(s *clockStory) {
		var m *wire.ShippingManifest
		s.elect(func() { s.pass(10 * minute); m = s.Manifest().CloneVT() })
		us := func(second int64) uint64 { return uint64(s.first+second) * 1e6 }
		w := shipped.OpenWindow(m.Tables[0])
		w.Misdatings, w.Ahead, w.UntimedMs = []*wire.Misdating{{FromUs: us(100), ToUs: us(200)}}, &wire.Misdating{FromUs: us(500), ToUs: us(700)}, 5000
		m.Round, m.Clocks = m.Round+1, &wire.NodeClocks{EarliestUs: us(500), LatestUs: us(500), UntimedMs: 5000}
		s.check(s.agent.store.PutManifest(s.Context(), m))
		s.elect(func() {
			s.pass(5 * minute)
			want := []shipped.Window{{From: shipped.SecondOf(w.FromUs), To: s.first + 100}, {From: s.first + 201, To: s.first + 500}}
			if got := shipped.Windows(s.table()); len(got) != 3 || !slices.Equal(got[:2], want) || got[2].From != s.first+701 || s.Manifest().Clocks != nil {
				s.Errorf("from %d, the windows are %v, and the clocks %v", s.first, got, s.Manifest().Clocks)
			}
			s.want(true, s.first+50, s.first+300, s.first+750)
		})
	})
}

// D1201 and F1205.
func TestADeletedTablesLatestRestoreHasAllItsWritesThoughTheirSecondsAreRefused(t *testing.T) {
	tellClockStory(t, "2s", func(s *clockStory) {
		s.elect(func() {
			s.pass(5 * minute)
			s.setWalls(2 * time.Second)
			last := s.pass(20 * time.Second)
			latest := func() *wire.RestorePoint { // twice, as for a router
				point := &wire.RestorePoint{Table: "players", Latest: true}
				for range 2 {
					backup, err := s.m.Pasts.FindRestorePoint(s.Context(), point)
					s.check(err)
					point = backup.Point
				}
				return point
			}
			latest()
			s.delete(s.Shipper)
			s.idle(60)
			s.trust()
			s.idle(90)
			s.want(false, last)
			if fold, err := foldOf(s.Context(), s.m.store, latest()); err != nil || uint64(fold.AtS)*1e6 < s.stamps[last-s.first] {
				s.Errorf("the last write is of second %d, and the restore ends at %d: %v", last, fold.GetAtS(), err)
			}
		})
	})
}

// F1203.
func TestEarlierSecondsCanBeRestoredWhileHalfOfTheNodesAreUnheard(t *testing.T) {
	tellClockStory(t, "3 of 6", func(s *clockStory) {
		s.elect(func() {
			before := s.pass(5*minute) - 2
			s.clocks(func(w *clocks.World) {
				for _, m := range w.Nodes[3:] {
					m.Stop()
				}
			})
			after := s.pass(3*minute) - 90
			s.want(true, before)
			s.want(false, after)
		})
	})
}
