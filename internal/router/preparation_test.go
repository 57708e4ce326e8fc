package router

import (
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// The table isn't used between the news and control's end, so the router must not have waited for that.
func TestARouterFetchesAnAnnouncementAtOnceAndKeepsItWithControlDown(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.set("t", 1, wire.Table_ACTIVE)
		expect(t, b, "t", 1)
		prepare := func(event *wire.Preparation) {
			c.mu.Lock()
			c.tables["t"], c.down = &wire.Table{Name: "t", Id: 1, Status: wire.Table_ACTIVE, Preparation: event}, false
			c.mu.Unlock()
			c.announce(&wire.Changes{Tables: []*wire.TableChange{{Name: "t", Id: 1, Preparation: event.Digest()}}})
			time.Sleep(time.Second)
			c.mu.Lock()
			c.down = true
			c.mu.Unlock()
		}
		marks := func(key string) bool {
			req := &wire.Request{Key: item.NewKey(item.String(key), item.Value{})}
			b.KnownTable([]byte("t")).Send(req, time.Now(), nil, func(*wire.Reply) {})
			return req.Announced
		}
		from := time.Now().Add(time.Minute)
		prepare(wire.NewPreparation([][]byte{[]byte("cup#")}, nil, from.UnixMilli(), from.Add(time.Hour).UnixMilli()))
		if marks("cup#1") {
			t.Error("a key is announced before its event")
		}
		if time.Sleep(time.Minute); !marks("cup#1") || marks("player#1") {
			t.Error("not just the event's keys are announced")
		}
		if prepare(nil); marks("cup#1") {
			t.Error("a key is announced after that was cancelled")
		}
	})
}
