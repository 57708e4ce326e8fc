package router

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const hiddenName = "t/index/x"

// setIndexed gives table t an index, and returns the announcement of that.
func (c *fakeControl) setIndexed(id uint64, stage wire.GlobalIndex_Stage) *wire.Changes {
	c.mu.Lock()
	defer c.mu.Unlock()
	indexes := []*wire.GlobalIndex{{Definition: &wire.Index{Name: "x"}, Table: id, Stage: stage}}
	c.tables["t"] = &wire.Table{Name: "t", Id: 1, Status: wire.Table_ACTIVE, GlobalIndexes: indexes}
	c.tables[hiddenName] = &wire.Table{Name: hiddenName, Id: id, Status: wire.Table_ACTIVE, IndexOf: &wire.IndexOf{Table: 1, Backfilling: stage != wire.GlobalIndex_READY}}
	return &wire.Changes{Tables: []*wire.TableChange{{Name: "t", Id: 1, GlobalIndexes: wire.IndexesDigest(indexes)}}}
}

func TestARouterThatHasUsedATableServesItsIndexWithControlDown(t *testing.T) {
	for name, before := range map[string]func(*testing.T, *backend, *fakeControl){
		"it came with the table": func(_ *testing.T, _ *backend, c *fakeControl) { c.setIndexed(7, wire.GlobalIndex_READY) },
		"it was added": func(t *testing.T, b *backend, c *fakeControl) {
			c.setIndexed(7, wire.GlobalIndex_BACKFILLING)
			expect(t, b, "t", 1)
			c.announce(c.setIndexed(7, wire.GlobalIndex_READY))
		},
		"it was made again, and the news was missed": func(t *testing.T, b *backend, c *fakeControl) {
			c.setIndexed(6, wire.GlobalIndex_READY)
			expect(t, b, "t", 1)
			c.setIndexed(7, wire.GlobalIndex_READY)
			c.announce(&wire.Changes{LostTrack: true})
		},
	} {
		t.Run(name, func(t *testing.T) {
			withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
				before(t, b, c)
				expect(t, b, "t", 1)
				time.Sleep(time.Second)
				c.mu.Lock()
				c.down = true
				c.mu.Unlock()
				if expect(t, b, hiddenName, 7); b.KnownTable([]byte(hiddenName)) != nil {
					t.Error("a client can name the hidden table")
				}
			})
		})
	}
}

func TestAnIndexIsServedTheMomentItIsReady(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.setIndexed(7, wire.GlobalIndex_BACKFILLING)
		expect(t, b, hiddenName, 7)
		go expect(t, b, hiddenName, 7)
		time.Sleep(controlDelay / 2)
		c.setIndexed(7, wire.GlobalIndex_READY)
		if found, err := b.Table(hiddenName, time.Now().Add(time.Second)); err != nil || found.Meta().IndexOf.Backfilling {
			t.Errorf("it has gone by an earlier answer (%v)", err)
		}
	})
}
