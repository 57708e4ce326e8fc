package router

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

// ListTables gives pages of a hundred, and takes the last table for the only busy one.
func (c *fakeControl) ListTables(_ context.Context, request *wire.ListTablesRequest, _ ...grpc.CallOption) (*wire.TableList, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(c.tables)), func(name string) bool { return name <= request.After })
	if request.Busiest {
		names = names[len(names)-1:]
	}
	list := &wire.TableList{More: len(names) > 100}
	for _, name := range names[:min(len(names), 100)] {
		list.Tables = append(list.Tables, c.tables[name])
	}
	return list, nil
}

// keysAfter is when the router gets the access keys. The wait for those must not count.
const keysAfter = time.Minute

// timePreload starts a router among so many tables, and returns how long it took to be ready once it had the keys.
func timePreload(t *testing.T, b *backend, c *fakeControl, tables int) time.Duration {
	for i := range tables {
		c.set(fmt.Sprintf("%04d", i), uint64(i), wire.Table_ACTIVE)
	}
	go b.preload(t.Context())
	time.Sleep(keysAfter)
	c.announce(&wire.Changes{Keys: &wire.AccessKeyList{}})
	began := time.Now()
	for b.readyForTraffic() != nil {
		time.Sleep(time.Millisecond)
	}
	return time.Since(began)
}

func TestARouterIsReadyOnceItHasLoadedEveryTable(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		const tables = 450
		timePreload(t, b, c, tables)
		for i := range tables {
			if name := fmt.Appendf(nil, "%04d", i); b.KnownTable(name) == nil {
				t.Fatalf("table %s isn't known", name)
			}
		}
		if c.given != tables {
			t.Errorf("control gave %d maps", c.given)
		}
	})
}

func TestARouterIsSoonReadyThoughControlGivesNoMaps(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.down = true
		if took := timePreload(t, b, c, 450); took > preloadTimeout+time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

// slowDown makes each call take longer. It returns a function that waits out those still under way.
func slowDown(c *fakeControl, queue time.Duration) (drain func()) {
	c.queue = queue
	return func() { time.Sleep(time.Minute) }
}

// Control is slow because many routers are starting.
func TestARouterStaysUnreadyWhileMapsKeepComing(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		const tables = 450
		defer slowDown(c, time.Second/2)()
		c.set("0100-has-no-map", tables, wire.Table_CREATING)
		took := timePreload(t, b, c, tables)
		if took <= preloadTimeout || took > 11*time.Second {
			t.Errorf("it was ready after %v, and control needs 15 to 20 calls of half a second", took)
		}
		for i := range tables {
			if name := fmt.Appendf(nil, "%04d", i); b.KnownTable(name) == nil {
				t.Fatalf("it was ready after %v, without table %s", took, name)
			}
		}
	})
}

func TestARouterIsSoonReadyOnceMapsStopComing(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		const lostAfter = 8 * time.Second
		defer slowDown(c, time.Second/2)()
		time.AfterFunc(keysAfter+lostAfter, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.down = true
		})
		if took := timePreload(t, b, c, 2000); took < lostAfter || took > lostAfter+loadTimeout+preloadTimeout {
			t.Errorf("it took %v", took)
		}
	})
}

func TestARouterIsReadyInTheEndThoughMapsOnlyTrickle(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		defer slowDown(c, 900*time.Millisecond)()
		if took := timePreload(t, b, c, 2000); took.Round(time.Second) != 30*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}

// GetMaps is unknown unless the test has set inPart, as it is to release 0.4.
func (c *fakeControl) GetMaps(ctx context.Context, request *wire.MapsRequest, _ ...grpc.CallOption) (*wire.MapsPart, error) {
	c.mu.Lock()
	if c.inPart == 0 {
		c.mu.Unlock()
		return nil, status.Error(codes.Unimplemented, "unknown method")
	}
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(c.tables)), func(name string) bool { return name <= request.After })
	part, list := new(wire.MapsPart), new(wire.RoutesList)
	if len(names) > c.inPart {
		names, part.Last = names[:c.inPart], names[c.inPart-1]
	}
	for _, name := range names {
		list.Tables = append(list.Tables, &wire.TableRoutes{Table: c.tables[name]})
	}
	part.Maps = client.Pack(list)
	down, queue := c.down, c.queue
	c.mu.Unlock()
	if time.Sleep(queue + controlDelay); down {
		<-ctx.Done()
	}
	return part, ctx.Err()
}

// F60. Control is as slow as when hundreds of routers start together.
func TestARouterHasEveryMapOnceItIsReadyThoughManyStartTogether(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		const tables = 2000
		c.inPart = 300
		defer slowDown(c, 900*time.Millisecond)()
		if timePreload(t, b, c, tables); b.count() < tables || c.given > 0 {
			t.Errorf("it was ready with %d maps of %d, and had asked for %d by name", b.count(), tables, c.given)
		}
	})
}

func TestARouterIsSoonReadyThoughControlGivesNoPart(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.inPart, c.down = 100, true
		if took := timePreload(t, b, c, 450); took > preloadTimeout+time.Millisecond {
			t.Errorf("it took %v", took)
		}
	})
}

func TestAMapThatIsOvertakenOnItsWayIsNotUsed(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.inPart = 100
		defer slowDown(c, time.Second)()
		time.AfterFunc(keysAfter+time.Second/2, func() {
			c.set("0001", 1001, wire.Table_ACTIVE)
			c.set("0002", 2, wire.Table_DELETING)
			c.changes <- &wire.Changes{Tables: []*wire.TableChange{{Name: "0001", Id: 1, Deleted: true}, {Name: "0002", Id: 2, Deleted: true}}}
		})
		timePreload(t, b, c, 5)
		if known := b.KnownTable([]byte("0001")); known == nil || known.Meta().Id != 1001 || b.KnownTable([]byte("0002")) != nil || c.given != 2 {
			t.Errorf("it knows %v under a name that has been used again, and asked for %d maps by name", known, c.given)
		}
	})
}

func TestMapsAreDoubtedIfTheRouterLosesTrackWhileTheyCome(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.inPart = 100
		defer slowDown(c, time.Second)()
		time.AfterFunc(keysAfter+time.Second/2, func() {
			c.set("0001", 1001, wire.Table_ACTIVE)
			c.changes <- &wire.Changes{LostTrack: true}
		})
		timePreload(t, b, c, 5)
		b.KnownTable([]byte("0001"))
		time.Sleep(2 * time.Second)
		expect(t, b, "0001", 1001)
	})
}
