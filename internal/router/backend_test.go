package router

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/router/dispatch"
	"heatsink/internal/rpc/wire"
)

const controlDelay = 10 * time.Millisecond

// fakeControl reads its state when a call arrives, and answers a little later.
type fakeControl struct {
	wire.ControlClient
	changes chan *wire.Changes

	mu                    sync.Mutex
	tables                map[string]*wire.Table
	down                  bool
	queue                 time.Duration // behind other routers, for each call
	calls, busy, mostBusy int
	given                 int // maps, by name
	inPart                int // maps that GetMaps gives at once
}

func withBackend(t *testing.T, story func(t *testing.T, b *backend, c *fakeControl)) {
	synctest.Test(t, func(t *testing.T) {
		c := &fakeControl{changes: make(chan *wire.Changes), tables: map[string]*wire.Table{}}
		story(t, newBackend(t.Context(), c, dispatch.New(t.Context(), nil, dispatch.Options{})), c)
	})
}

func (c *fakeControl) set(name string, id uint64, s wire.Table_Status) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.tables[name] = &wire.Table{Name: name, Id: id, Status: s}
}

func (c *fakeControl) announce(changes *wire.Changes) {
	c.changes <- changes
	synctest.Wait()
}

func (c *fakeControl) Watch(ctx context.Context, _ *wire.WatchRequest, _ ...grpc.CallOption) (*wire.Changes, error) {
	select {
	case changes := <-c.changes:
		return changes, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *fakeControl) DescribeTable(ctx context.Context, name *wire.TableName, _ ...grpc.CallOption) (*wire.Table, error) {
	list, err := c.GetRoutes(ctx, &wire.TableNames{Names: []string{name.Name}})
	if err != nil {
		return nil, err
	}
	if table := list.Tables[0].Table; table != nil {
		return table, nil
	}
	return nil, status.Error(codes.NotFound, "no such table")
}

// answeredAtOnce is where the fake stops, as control does when the maps are large.
const answeredAtOnce = 40

func (c *fakeControl) GetRoutes(ctx context.Context, request *wire.TableNames, _ ...grpc.CallOption) (*wire.RoutesList, error) {
	list := &wire.RoutesList{}
	c.mu.Lock()
	for _, name := range request.Names[:min(len(request.Names), answeredAtOnce)] {
		list.Tables = append(list.Tables, &wire.TableRoutes{Table: c.tables[name]})
	}
	down, queue := c.down, c.queue
	c.calls, c.busy, c.mostBusy = c.calls+1, c.busy+1, max(c.mostBusy, c.busy+1)
	c.given += len(list.Tables)
	c.mu.Unlock()
	time.Sleep(queue + controlDelay)
	c.mu.Lock()
	c.busy--
	c.mu.Unlock()
	if down {
		<-ctx.Done()
		return nil, status.Error(codes.Unavailable, "down")
	}
	return list, nil
}

// expect checks the ID that a name leads to, or the code of the error.
func expect(t *testing.T, b *backend, name string, want any) {
	t.Helper()
	table, err := b.Table(name, time.Now().Add(4*time.Second))
	var got any = status.Code(err)
	if err == nil {
		got = int(table.Meta().Id)
	}
	if got != want {
		t.Errorf("table %s: got %v, want %v", name, got, want)
	}
}

func TestFirstUseIsNoStampede(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		const tables = 100
		var wg sync.WaitGroup
		for i := range tables {
			c.set(fmt.Sprint(i), uint64(i), wire.Table_ACTIVE)
			for range 20 {
				wg.Go(func() { expect(t, b, fmt.Sprint(i), i) })
			}
		}
		wg.Wait()
		time.Sleep(time.Hour)
		if c.given != tables || c.calls > 2+tables/answeredAtOnce || c.mostBusy > 1 {
			t.Fatalf("%d maps in %d calls, %d at once", c.given, c.calls, c.mostBusy)
		}
	})
}

func TestTableIsServedTheMomentItIsActive(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		expect(t, b, "t", codes.NotFound)
		c.set("t", 1, wire.Table_CREATING)
		go expect(t, b, "t", codes.NotFound)
		time.Sleep(controlDelay / 2)
		c.set("t", 1, wire.Table_ACTIVE)
		expect(t, b, "t", 1) // it finds the earlier load under way
	})
}

func TestNameThatIsUsedAgain(t *testing.T) {
	deletion := func(id uint64) *wire.Changes {
		return &wire.Changes{Tables: []*wire.TableChange{{Name: "t", Id: id, Deleted: true}}}
	}
	for name, change := range map[string]func(*testing.T, *backend, *fakeControl){
		"announced": func(t *testing.T, b *backend, c *fakeControl) {
			expect(t, b, "t", 1)
			c.set("t", 2, wire.Table_ACTIVE)
			c.announce(deletion(1))
			expect(t, b, "t", 2)
		},
		"announced while loading": func(t *testing.T, b *backend, c *fakeControl) {
			go expect(t, b, "t", 1)
			time.Sleep(controlDelay / 2)
			c.set("t", 2, wire.Table_ACTIVE)
			c.announce(deletion(1))
			expect(t, b, "t", 1)
			expect(t, b, "t", 1)
		},
		"never announced": func(t *testing.T, b *backend, c *fakeControl) {
			expect(t, b, "t", 1)
			c.set("t", 2, wire.Table_ACTIVE)
			c.announce(&wire.Changes{LostTrack: true})
			expect(t, b, "t", 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
				c.set("t", 1, wire.Table_ACTIVE)
				change(t, b, c)
				time.Sleep(2 * controlDelay)
				expect(t, b, "t", 2)
			})
		})
	}
}

func TestWhatIsKnownOutlastsControl(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		c.set("known", 1, wire.Table_ACTIVE)
		c.set("unused", 2, wire.Table_ACTIVE)
		expect(t, b, "known", 1)
		c.announce(&wire.Changes{LostTrack: true, Keys: &wire.AccessKeyList{Keys: []*wire.AccessKey{{Id: "k"}}}})
		c.down = true
		for range 3 {
			expect(t, b, "known", 1)
			expect(t, b, "unused", codes.Unavailable)
			time.Sleep(time.Hour)
		}
		if key, _ := b.AccessKey("k"); key == nil || b.ready() != nil {
			t.Fatal("the keys were lost")
		}
	})
}

func TestAccessKeys(t *testing.T) {
	withBackend(t, func(t *testing.T, b *backend, c *fakeControl) {
		only := func(id string) *wire.Changes {
			return &wire.Changes{Keys: &wire.AccessKeyList{Keys: []*wire.AccessKey{{Id: id}}}}
		}
		if _, err := b.AccessKey("old"); err != errNoKeys || b.ready() == nil {
			t.Fatalf("before control was heard: %v", err)
		}
		c.announce(only("old"))
		time.AfterFunc(controlDelay, func() { c.changes <- only("new") })
		if key, err := b.AccessKey("new"); key == nil {
			t.Fatalf("a key used before its announcement came: %v", err)
		}
		for i := range 2 { // as control answers a call that was under way, and the next, though it has no news
			time.AfterFunc(time.Duration(i+1)*100*time.Millisecond, func() { c.changes <- new(wire.Changes) })
		}
		if key, err := b.AccessKey("old"); key != nil || err != nil {
			t.Fatalf("a revoked key: %v, %v", key, err)
		}
	})
}
