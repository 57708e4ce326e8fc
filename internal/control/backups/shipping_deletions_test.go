package backups

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

func (c shippingCluster) change(s *Shipper, f func(*controller.Controller, time.Duration) (*wire.Table, error)) (table *wire.Table) {
	c.Helper()
	c.check(s.m.decide(c.Context(), func(state *controller.Controller, now time.Duration) (err error) {
		table, err = f(state, now)
		return err
	}))
	return table
}

func (c shippingCluster) delete(s *Shipper) {
	c.Helper()
	c.change(s, func(state *controller.Controller, now time.Duration) (*wire.Table, error) {
		return state.DeleteTable(now, c.origin().Call, "players")
	})
	s.Wake()
}

func (c shippingCluster) waits(s *Shipper) bool {
	c.Helper()
	return c.change(s, func(state *controller.Controller, _ time.Duration) (*wire.Table, error) {
		return state.DescribeTable("players")
	}).Closing
}

// D1027, D1028 and D1029.
func TestADeletionWaitsForItsHistoryWhateverHoldsThatUp(t *testing.T) {
	for _, obstacle := range []string{"none", "the store", "a node", "a lock"} {
		t.Run(obstacle, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newShippingCluster(t)
				var storeDown atomic.Bool
				c.bucket.Refuse = func(string, bool) bool { return storeDown.Load() }
				var lastWrite int64
				wantWaiting := func(s *Shipper) {
					time.Sleep(10 * minute)
					_, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Latest: true})
					if heldUp := strings.Join(s.HeldUp(), "\n"); !c.waits(s) || !strings.Contains(heldUp, "the deletion of players") || status.Code(err) != codes.Unavailable {
						t.Errorf("it must wait, and so must a restore, which gets %v. It says %q", err, heldUp)
					}
				}
				c.shipping(time.Minute, func(s *Shipper) {
					time.Sleep(5*minute + 30200*time.Millisecond)
					lastWrite = shipped.SecondOf(c.agent.clocks.stamp())
					storeDown.Store(obstacle == "the store")
					if c.agent.down.Store(obstacle == "a node"); obstacle == "a lock" {
						c.agent.lockedUs.Store(c.agent.clocks.stamp())
					}
					if c.delete(s); obstacle != "none" {
						wantWaiting(s)
					}
				})
				c.shipping(time.Minute, func(s *Shipper) { // a successor
					if obstacle != "none" {
						wantWaiting(s)
					}
					storeDown.Store(false)
					c.agent.down.Store(false)
					c.agent.lockedUs.Store(0)
					time.Sleep(5 * minute)
					list, err := s.m.Pasts.ListTimelines(t.Context(), &wire.TimelinesRequest{OnlyOwn: true})
					c.check(err)
					if l := list.Timelines[0]; c.waits(s) || !l.Ended || l.GoneAfterS < lastWrite || l.Windows[0].LastS < l.GoneAfterS || len(s.HeldUp()) > 0 {
						t.Errorf("the last write is of second %d, and the timeline is %v: %q", lastWrite, l, s.HeldUp())
					}
					if described := s.Manifest().Tables[0].Table; described.Closing || described.Status == wire.Table_DELETING {
						t.Errorf("it would be restored as %v", described)
					}
				})
			})
		})
	}
}

func TestADeletionNeedNotWaitForAStoreThatIsDown(t *testing.T) {
	for _, based := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			var storeDown atomic.Bool
			c.bucket.Refuse = func(name string, _ bool) bool { return storeDown.Load() || !based && strings.Contains(name, "base-") }
			c.shipping(time.Minute, func(s *Shipper) {
				time.Sleep(5 * minute)
				storeDown.Store(true)
				c.delete(s)
				if time.Sleep(minute); c.waits(s) != based {
					t.Fatalf("it has a first copy: %v; it waits: %v", based, c.waits(s))
				} else if based {
					c.change(s, func(state *controller.Controller, now time.Duration) (*wire.Table, error) {
						return state.UpdateTable(now, &wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(0))})
					})
				}
				if c.waits(s) {
					t.Error("it waits, though its recovery has been turned off")
				}
			})
		})
	}
}

// D1300 and D1304.
func TestNoLineBeginsInABareMountPointThoughTheCatalogHasForgottenTheStore(t *testing.T) {
	for _, hasABackup := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			c.agent.marks = []*wire.ShippingState_Mark{{Line: 7, Round: 1}}
			if hasABackup {
				c.check(c.store.MarkUsed(t.Context()))
			}
			c.shipping(time.Minute, func(s *Shipper) {
				c.delete(s)
				time.Sleep(10 * minute)
				if heldUp := strings.Join(s.HeldUp(), "\n"); !c.waits(s) || !strings.Contains(heldUp, "Is it mounted") {
					t.Errorf("the deletion must wait. It says %q", heldUp)
				}
			})
		})
	}
}
