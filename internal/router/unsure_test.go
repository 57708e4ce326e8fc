package router

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

// setUnsure has control name a table that no leader has vouched for, as an old catalog does.
func (c *fakeControl) setUnsure(name string, id uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tables[name] = &wire.Table{Name: name, Id: id, Status: wire.Table_ACTIVE, Unsure: true}
}

func TestAnOldCatalogDoesNotMakeARouterDropALaterTable(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.set("again", 2, wire.Table_ACTIVE)
		expect(t, b, "again", 2)
		c.setUnsure("again", 1)
		c.announce(&wire.Changes{LostTrack: true})
		for range 3 {
			expect(t, b, "again", 2)
			time.Sleep(time.Second)
		}
	})
}

// To say that there is no such table would be wrong if the name has been used again.
func TestADeletedTableThatAnOldCatalogNamesIsNotLoadedTwice(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.setUnsure("again", 1)
		expect(t, b, "again", 1)
		b.Forget("again", 1) // its nodes have said that it is gone
		expect(t, b, "again", codes.Unavailable)
		expect(t, b, "again", codes.Unavailable)
		c.set("again", 2, wire.Table_ACTIVE)
		expect(t, b, "again", 2)
	})
}
