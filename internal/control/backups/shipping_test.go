package backups

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A shippingAgent has a change to ship for every order, which it says is large.
type shippingAgent struct {
	wire.BackupAgentClient
	store *shipped.Store
	down  atomic.Bool
	calls atomic.Int64

	exportsHang atomic.Bool
	marks       []*wire.ShippingState_Mark // that every partition has from the start

	lockedUs atomic.Uint64 // zero for no lock
	clocks   *agentClocks
}

func (a *shippingAgent) Export(_ context.Context, r *wire.ExportRequest, _ ...grpc.CallOption) (*wire.BackupSegment, error) {
	now := a.clocks.stamp()
	return &wire.BackupSegment{First: r.First, Last: r.Last, ClockUs: now, LatestUs: now}, nil
}

func (a *shippingAgent) Ship(ctx context.Context, r *wire.ShipRequest, _ ...grpc.CallOption) (*wire.ShipResponse, error) {
	if a.calls.Add(1); a.down.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	now, hold, response := a.clocks.stamp(), a.store.NewHold(r), new(wire.ShipResponse)
	lockedUs := cmp.Or(a.lockedUs.Load(), math.MaxUint64)
	for _, order := range r.Orders {
		s := &wire.Shipment{Last: order.Last, Generation: 1, ClosedUs: min(now, lockedUs), ClockUs: now, LockedUs: lockedUs, Marks: a.marks}
		a.clocks.tell(s)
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

	controlWrongBy time.Duration
}

func newShippingCluster(t *testing.T) shippingCluster { return newShippingClusterAt(t, level.Newest) }

func newShippingClusterAt(t *testing.T, at level.Level) shippingCluster {
	c := shippingCluster{cluster: newClusterAt(t, at), bucket: new(shippedtest.Memory)}
	c.store = &Store{archive.In(c.bucket), "memory"}
	c.agent = &shippingAgent{store: shipped.In(c.store.Archive), clocks: newAgentClocks(1)}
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
		s := NewShipper(m, every, func() int64 { return time.Now().Add(c.controlWrongBy).UnixMilli() }, c.agent.clocks.read)
		places, _ := OpenPlaces(c.Context(), []string{"file://" + c.TempDir() + "/out"}, "file:///backups")
		m.Transfers.Use(places, s.date)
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

func TestPruningSparesJustWhatAnotherClustersRestoreNeeds(t *testing.T) { pruneBesideAReader(t, false) }

func TestPruningSparesJustWhatAStuckExportNeeds(t *testing.T) { pruneBesideAReader(t, true) }

// The rounds are further apart than control allows, so that days pass quickly.
func pruneBesideAReader(t *testing.T, export bool) {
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
			if c.agent.exportsHang.Store(true); export {
				c.startExport(s, second)
			}
			var later *wire.StoredPart
			for end := time.Now().Add(40 * time.Hour); time.Now().Before(end); time.Sleep(markEvery) {
				if time.Until(end) > 34*time.Hour {
					later = shipped.OpenWindow(s.Manifest().Tables[0]).Last
				}
				if !export {
					c.check(c.store.Announce(ctx, archive.Restore{Backup: base.Id, Job: 1}))
				}
			}
			if windows := shipped.Windows(s.Manifest().Tables[0]); windows[0].Contains(second) || restore() != nil {
				t.Fatalf("the window is %v, and a restore to %d finds: %v", windows, second, restore())
			}
			if _, err := store.Link(ctx, later); !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("a later round's files are still there: %v", err)
			}
			c.agent.exportsHang.Store(false)
			time.Sleep(4 * time.Hour) // that cluster has died, or the export has ended
			if err := restore(); !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("the files are still there: %v", err)
			}
		})
	})
}

func TestARestoreFromAStoreThatIsNotMountedCanBeTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5*time.Minute + time.Second)
			synctest.Wait()
			s.m.store.Archive = archive.In(new(shippedtest.Memory))
			if _, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Latest: true}); status.Code(err) != codes.Unavailable {
				t.Error(err)
			}
		})
	})
}

func TestALineThatShippedNothingIsNoSecondCluster(t *testing.T) {
	store := shipped.In(archive.In(new(shippedtest.Memory)))
	first := &wire.ShippingManifest{Line: 1, Round: 5, ElapsedMs: 100, Tables: []*wire.ShippedTable{{Table: new(wire.Table), Windows: []*wire.RecoveryWindow{{ElapsedMs: 100}}}}}
	lost, next, copied := shipped.Follow(first, 2, 6), shipped.Follow(first, 3, 6), shipped.Follow(first, 4, 6)
	copied.Tables[0].Windows[0].ElapsedMs = 200
	for i, added := range [][]*wire.ShippingManifest{{first, lost, next}, {copied}} {
		next.Tables[0].Windows[0].ElapsedMs = 150
		for _, m := range added {
			if err := store.PutManifest(t.Context(), m); err != nil {
				t.Fatal(err)
			}
		}
		others, err := new(pastCache).ofOthers(t.Context(), store, pastOf(nil, true))
		if err != nil || len(others) != i+1 || slices.ContainsFunc(others, func(p *past) bool { return p.manifest.Line == lost.Line }) {
			t.Errorf("it finds %d clusters, and not %d: %v", len(others), i+1, err)
		}
	}
}
