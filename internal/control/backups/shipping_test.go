package backups

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// A shippingAgent has a change to ship for every order, which it says is large.
type shippingAgent struct {
	wire.BackupAgentClient
	store *shipped.Store
	down  atomic.Bool
	calls atomic.Int64

	wrongByUs atomic.Int64 // its wall clock
	clockUs   atomic.Uint64
}

func (a *shippingAgent) Export(_ context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	now := uint64(time.Now().UnixMicro())
	return &wire.BackupSegment{First: r.First, Last: r.Last, ClockUs: now, LatestUs: now}, nil
}

func (a *shippingAgent) Ship(ctx context.Context, r *wire.ShipRequest, _ ...grpc.CallOption) (*wire.ShipResponse, error) {
	if a.calls.Add(1); a.down.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	date, hold, response := uint64(time.Now().UnixMicro()+a.wrongByUs.Load()), a.store.NewHold(r), new(wire.ShipResponse)
	now := max(date, a.clockUs.Load())
	a.clockUs.Store(now)
	for _, order := range r.Orders {
		s := &wire.Shipment{Last: order.Last, Generation: 1, ClosedUs: now}
		if now > date+1000*latecopy.MaxSkewMs {
			s.Misdating = &wire.Misdating{FromUs: date, ToUs: now}
		}
		if response.Shipments = append(response.Shipments, s); r.Line == 0 {
			continue
		}
		s.Cursors = []*wire.ShippingCursor{{First: order.First, Last: order.Last, ThroughUs: now, Line: r.Line, Round: r.Round}}
		var err error
		if s.Sections, err = hold.AddRows(ctx, order.Shelf, []*wire.HistoryRow{{TimestampUs: now, CommitUs: now}}); err != nil {
			return nil, err
		}
		s.Sections[0].Bytes = 1 << 20
	}
	return response, hold.Flush(ctx)
}

type shippingCluster struct {
	*cluster
	bucket *shippedtest.Memory
	agent  *shippingAgent
}

func newShippingCluster(t *testing.T) shippingCluster {
	c := shippingCluster{cluster: newCluster(t), bucket: new(shippedtest.Memory)}
	c.store = &Store{archive.In(c.bucket), "memory"}
	c.agent = &shippingAgent{store: shipped.In(c.store.Archive)}
	c.agents = c.agent
	c.term(func(m *Manager) {
		c.check(m.decide(t.Context(), func(s *controller.Controller, now time.Duration) error {
			_, err := s.UpdateTable(now, &wire.TableUpdate{Name: "players", RecoveryDays: new(uint32(1))})
			return err
		}))
	})
	return c
}

func (c shippingCluster) shipping(every time.Duration, f func(*Shipper)) {
	c.term(func(m *Manager) {
		s := NewShipper(m, every, func() int64 { return time.Now().UnixMilli() })
		ctx, depose := context.WithCancel(c.Context())
		var running sync.WaitGroup
		running.Go(func() { s.Run(ctx) })
		defer running.Wait()
		defer depose()
		f(s)
	})
}

func TestTheLagStaysWithinARoundAndShowsWhatHoldsItUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		var storeDown atomic.Bool
		c.bucket.Refuse = func(string, bool) bool { return storeDown.Load() }
		for range 2 { // a successor goes on from the store
			c.shipping(time.Minute, func(s *Shipper) {
				want := func(when string, least, most time.Duration, says string) {
					t.Helper()
					lag, heldUp := s.Lag(), strings.Join(s.HeldUp(), "\n")
					if lag.Behind < least || lag.Behind > most || lag.Waiting > 0 || !strings.Contains(heldUp, says) || says == "" && heldUp != "" {
						t.Errorf("%s: %+v, and it says %q", when, lag, heldUp)
					}
				}
				time.Sleep(5 * time.Second)
				calls := c.agent.calls.Load()
				for range 40 {
					want("in calm", 0, time.Minute, "")
					time.Sleep(15 * time.Second)
				}
				if calls = c.agent.calls.Load() - calls; calls > 11 {
					t.Errorf("ten minutes took %d calls", calls)
				}
				for says, down := range map[string]*atomic.Bool{shippedtest.ErrRefused.Error(): &storeDown, "node node": &c.agent.down} {
					down.Store(true)
					time.Sleep(10 * time.Minute)
					want("in trouble", 10*time.Minute, 11*time.Minute, says)
					down.Store(false)
					time.Sleep(70 * time.Second)
					want("after that", 0, time.Minute, "")
				}
				if n := len(s.Manifest().Tables[0].Windows); n != 1 {
					t.Errorf("there are %d windows", n)
				}
			})
		}
	})
}

func TestSecondsAreNotRestorableWhileWritesAreDatedAhead(t *testing.T) {
	for _, wrongBy := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c := newShippingCluster(t)
			c.shipping(time.Minute, func(s *Shipper) {
				pass := func(d time.Duration) (second int64) {
					time.Sleep(d)
					return time.Now().Unix()
				}
				before := pass(10 * time.Minute)
				pass(2 * time.Minute)
				c.agent.wrongByUs.Store(wrongBy.Microseconds())
				pass(5 * time.Minute)
				c.agent.wrongByUs.Store(0)
				soon, hidden := pass(time.Second), pass(time.Hour)
				misdated := wrongBy > 0
				if lag, heldUp := s.Lag(), s.HeldUp(); lag.Behind >= time.Hour != misdated || len(heldUp) > 0 != misdated {
					t.Errorf("after clocks were off by %v: %+v, and it says %q", wrongBy, lag, heldUp)
				}
				after := pass(time.Hour + time.Minute)
				pass(2 * time.Minute)
				windows := shipped.Windows(s.Manifest().Tables[0])
				for second, want := range map[int64]bool{before: true, soon: !misdated, hidden: !misdated, after: true} {
					if slices.ContainsFunc(windows, func(w shipped.Window) bool { return w.Contains(second) }) != want || len(s.HeldUp()) > 0 {
						t.Errorf("after clocks were off by %v, the windows are %v. Wanted %d: %t", wrongBy, windows, second, want)
					}
				}
			})
		})
	}
}

// The rounds are further apart than control allows, so that days pass quickly.
func TestNothingIsPrunedWhileAnotherClusterRestores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(5*time.Minute, func(s *Shipper) {
			time.Sleep(time.Hour)
			ctx, store, second := t.Context(), c.agent.store, time.Now().Unix()-1000
			base, stretch, err := store.Start(ctx, s.Manifest().Tables[0], second)
			c.check(err)
			restore := func() error {
				_, err := c.store.Manifest(ctx, base)
				sections, unread := store.Sections(ctx, stretch, second)
				for _, section := range sections {
					_, missing := store.Rows(ctx, section)
					err = errors.Join(err, missing)
				}
				return errors.Join(err, unread)
			}
			for end := time.Now().Add(40 * time.Hour); time.Now().Before(end); time.Sleep(markEvery) {
				c.check(c.store.Announce(ctx, archive.Restore{Backup: base.Id, Job: 1}))
			}
			if windows := shipped.Windows(s.Manifest().Tables[0]); windows[0].Contains(second) || restore() != nil {
				t.Fatalf("the window is %v, and a restore to %d finds: %v", windows, second, restore())
			}
			time.Sleep(4 * time.Hour) // that cluster has died
			if err := restore(); !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("the files are still there: %v", err)
			}
		})
	})
}
