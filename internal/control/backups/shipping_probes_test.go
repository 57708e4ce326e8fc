package backups

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

func (a *shippingAgent) WriteFiles(ctx context.Context, _ *wire.WriteFilesRequest, _ ...grpc.CallOption) (*wire.TransferPart, error) {
	for a.exportsHang.Load() && wait.For(ctx, time.Minute) {
	}
	return new(wire.TransferPart), ctx.Err()
}

// startExport takes its time, or zero.
func (c shippingCluster) startExport(s *Shipper, at int64) *wire.Transfer {
	c.Helper()
	t, err := s.m.Transfers.Start(c.Context(), c.origin(), &wire.TransferRequest{Transfer: &wire.Transfer{Table: "players", Bucket: "out", AtS: at}})
	c.check(err)
	return t
}

func (c shippingCluster) exportAfter(s *Shipper, t *wire.Transfer, d time.Duration) *wire.Transfer {
	c.Helper()
	time.Sleep(d)
	t, err := s.m.Transfers.Describe(c.Context(), t.FullName())
	c.check(err)
	return t
}

// writeAhead returns the commit time of a write that a leader without the cluster's clock dated so far ahead.
func (c shippingCluster) writeAhead(lead time.Duration) uint64 {
	return c.agent.clocks.stampAhead(lead)
}

func TestNoClockKeepsAnAcknowledgedWriteFromAnExportOrADeletedTablesHistory(t *testing.T) {
	for name, wrong := range map[string]struct{ control, write time.Duration }{
		"all are right": {}, "control's is slow": {control: -10 * time.Second}, "control's is fast": {control: minute}, "a write is dated ahead": {write: 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newShippingCluster(t)
				c.controlWrongBy = wrong.control
				c.shipping(time.Minute, func(s *Shipper) {
					time.Sleep(5*minute + 30200*time.Millisecond)
					want := shipped.SecondOf(c.writeAhead(wrong.write))
					timed, begun := c.startExport(s, time.Now().Unix()), c.startExport(s, 0)
					if ended := c.exportAfter(s, begun, 3*minute); ended.Status != wire.Transfer_COMPLETED || ended.AtS != want || begun.EarliestSecond() != want {
						t.Errorf("the write is of second %d. The export began as %v, and is now %v", want, begun, ended)
					}
					if ended := c.exportAfter(s, timed, 0); ended.Status != wire.Transfer_COMPLETED {
						t.Errorf("an export of the present second is %v", ended)
					}
					want = shipped.SecondOf(c.writeAhead(wrong.write))
					if s.CatchUp(t.Context(), "players"); !shipped.Windows(s.Manifest().Tables[0])[0].Contains(want) {
						t.Errorf("the last write is of second %d, and the history has %v", want, shipped.Windows(s.Manifest().Tables[0]))
					}
				})
			})
		})
	}
}

func TestAnExportHasATransactionThatStillHeldItsLocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5*minute + time.Second)
			c.agent.lockedUs.Store(c.agent.clocks.stamp())
			begun := c.startExport(s, 0)
			time.Sleep(10 * time.Second)
			commit := shipped.SecondOf(c.writeAhead(2 * time.Second))
			c.agent.lockedUs.Store(0)
			if ended := c.exportAfter(s, begun, 3*minute); ended.Status != wire.Transfer_COMPLETED || ended.AtS < commit || begun.EarliestSecond() != 0 {
				t.Errorf("it committed in second %d. The export began as %v, and is now %v", commit, begun, ended)
			}
		})
	})
}

func TestAnExportWaitsOutAShortLeadAndFailsInALongOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * minute)
			commit := shipped.SecondOf(c.writeAhead(5 * minute))
			if ended := c.exportAfter(s, c.startExport(s, 0), 8*minute); ended.Status != wire.Transfer_COMPLETED || ended.AtS < commit {
				t.Errorf("the write is of second %d, and the export is %v", commit, ended)
			}
			c.writeAhead(24 * time.Hour)
			if ended := c.exportAfter(s, c.startExport(s, 0), 12*minute); ended.Status != wire.Transfer_FAILED || !strings.Contains(ended.Failure, "dated ahead") {
				t.Errorf("the export is %v", ended)
			}
		})
	})
}

func TestADeletedTablesTimelineSaysUntilWhenItMayHaveExisted(t *testing.T) {
	for _, outage := range []time.Duration{0, 10 * minute} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingClusterAt(t, level.ClosingTables-1)
			c.shipping(time.Minute, func(s *Shipper) {
				time.Sleep(5 * minute)
				s.CatchUp(t.Context(), "players") // for a deletion that is refused
				c.agent.down.Store(outage > 0)
				time.Sleep(outage + 10500*time.Millisecond)
				s.CatchUp(t.Context(), "players")
				time.Sleep(3 * time.Second) // in which it takes writes (D1029)
				c.check(s.m.decide(t.Context(), func(state *controller.Controller, now time.Duration) error {
					_, err := state.DeleteTable(now, c.origin().Call, "players")
					return err
				}))
				deleted := time.Now().Unix()
				time.Sleep(2 * minute)
				list, err := s.m.Pasts.ListTimelines(t.Context(), &wire.TimelinesRequest{OnlyOwn: true})
				c.check(err)
				if l := list.Timelines[0]; l.GoneAfterS < deleted || l.GoneAfterS > deleted+60 || l.Windows[0].LastS >= deleted || (l.Windows[0].LastS < deleted-10) != (outage > 0) {
					t.Errorf("after an outage of %v it was deleted in second %d, and its timeline is %v", outage, deleted, l)
				}
			})
		})
	}
}

func TestATableThatEndedWithNothingToRestoreIsListedForItsPeriod(t *testing.T) {
	for _, how := range []struct{ storeDown, turnedOff bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			var storeDown atomic.Bool
			c.bucket.Refuse = func(string, bool) bool { return storeDown.Load() }
			change := func(s *Shipper, days uint32, deleted bool) {
				c.check(s.m.decide(t.Context(), func(state *controller.Controller, now time.Duration) (err error) {
					if deleted {
						_, err = state.DeleteTable(now, c.origin().Call, "players")
					} else {
						_, err = state.UpdateTable(now, &wire.TableUpdate{Name: "players", RecoveryDays: &days})
					}
					return err
				}))
			}
			listed := func(s *Shipper) []*wire.Timeline {
				list, err := s.m.Pasts.ListTimelines(t.Context(), &wire.TimelinesRequest{OnlyOwn: true})
				c.check(err)
				return list.Timelines
			}
			var endedS int64
			c.shipping(time.Hour, func(s *Shipper) {
				time.Sleep(minute)
				change(s, 0, false)
				if time.Sleep(36 * time.Hour); len(listed(s)) > 0 {
					t.Fatalf("%+v: its first history has not expired: %v", how, listed(s))
				}
				storeDown.Store(how.storeDown)
				c.agent.down.Store(true) // so it gets no base
				change(s, 1, false)
				time.Sleep(2 * time.Hour)
				change(s, 0, !how.turnedOff)
				endedS = time.Now().Unix()
			})
			storeDown.Store(false)
			c.shipping(time.Hour, func(s *Shipper) { // a successor
				time.Sleep(23 * time.Hour)
				if l := listed(s); len(l) != 1 || len(l[0].Windows) > 0 || !l[0].Ended || l[0].TurnedOff != how.turnedOff || l[0].ListedS == 0 || !how.turnedOff && l[0].GoneAfterS < endedS {
					t.Errorf("%+v: it ended in second %d, and the timelines are %v", how, endedS, l)
				}
				if time.Sleep(3 * time.Hour); len(listed(s)) > 0 {
					t.Errorf("%+v: after its period the timelines are %v", how, listed(s))
				}
			})
		})
	}
}
