package router

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// ListTables gives one table on each page.
func (c *fakeControl) ListTables(_ context.Context, request *wire.ListTablesRequest, _ ...grpc.CallOption) (*wire.TableList, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.down {
		return nil, status.Error(codes.Unavailable, "down")
	}
	list := new(wire.TableList)
	for _, name := range slices.Sorted(maps.Keys(c.tables)) {
		if name > request.After && len(list.Tables) == 0 {
			list.Tables = append(list.Tables, c.tables[name])
		} else if name > request.After {
			list.More = true
		}
	}
	return list, nil
}

// The nodes of such a table would go on serving it, so not even the first request may reach them.
func TestATableThatARefoundedCatalogHasLostIsNotServed(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		change := func(f func()) {
			c.mu.Lock()
			defer c.mu.Unlock()
			f()
		}
		c.announce(&wire.Changes{Founding: 1, LostTrack: true})
		for id, name := range []string{"again", "lost", "stays"} {
			c.set(name, uint64(id), wire.Table_ACTIVE)
			expect(t, b, name, id)
		}
		c.set("again", 7, wire.Table_ACTIVE)
		change(func() { delete(c.tables, "lost"); c.down = true })
		c.announce(&wire.Changes{Founding: 2, LostTrack: true})
		time.Sleep(time.Minute)
		unchecked := b.checkedFounding.Load()
		change(func() { c.down = false })
		time.Sleep(time.Second)
		if checked := b.checkedFounding.Load(); unchecked != 1 || checked != 2 {
			t.Errorf("it reports the founding %d before it has listed the tables, and %d after", unchecked, checked)
		}

		expect(t, b, "again", 7)
		expect(t, b, "lost", codes.NotFound)
		change(func() { c.down = true })
		expect(t, b, "stays", 2)
		time.Sleep(time.Minute) // for the call that this has caused
	})
}
