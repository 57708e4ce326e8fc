package router

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"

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

// timePreload starts a router among so many tables, and returns how long it took to be ready once it had the keys.
func timePreload(t *testing.T, b *backend, c *fakeControl, tables int) time.Duration {
	for i := range tables {
		c.set(fmt.Sprintf("%04d", i), uint64(i), wire.Table_ACTIVE)
	}
	go b.preload(t.Context())
	time.Sleep(time.Minute)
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
