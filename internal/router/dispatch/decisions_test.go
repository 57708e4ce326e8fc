package dispatch

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestOutcomeTellsTheTruth(t *testing.T) {
	fromTheFuture := &wire.Reply{Status: 99}
	ends := []*wire.Reply{{Status: done}, unsent, unanswered, noTable, busy, unreachable, overBudget, fromTheFuture}
	rapid.Check(t, func(t *rapid.T) {
		o := outcome{write: rapid.Bool().Draw(t, "write")}
		var answer *wire.Reply
		mayApply := false
		for _, end := range rapid.SliceOf(rapid.SampledFrom(ends)).Draw(t, "tries") {
			mayApply = mayApply || o.write && (end == unanswered || end == fromTheFuture)
			if answer, _ = o.after(end); answer != nil {
				break
			}
		}
		if answer == nil {
			answer = o.outOfTime()
		}
		allowed := []wire.Reply_Status{done, refused, wire.Reply_NO_TABLE}
		if mayApply {
			allowed = []wire.Reply_Status{done, unknown}
		}
		if !slices.Contains(allowed, answer.Status) {
			t.Fatalf("answered %v; may have applied: %v", answer, mayApply)
		}
	})
}

func waiting(req *wire.Request, heat float32) *call {
	req.Heat = heat
	return &call{req: req}
}

func TestFullBacklogEvictsHotKeysForColdOnes(t *testing.T) {
	b := newBacklog()
	for i := range maxHotBacklog + crowd { // nobody has said that this key is hot
		if b.add(waiting(put(1, i), 0)) != nil {
			t.Fatalf("evicted at %d", i)
		}
	}
	if c := waiting(get(1), 0); b.add(c) != c {
		t.Fatal("one key took more than the hot lane")
	}
	evictions := 0
	for i := range uint64(maxBacklog - crowd) {
		if evicted := b.add(waiting(get(100+i), 0)); evicted != nil {
			if evictions++; evicted.req.Hash != 1 || b.join(waiting(evicted.req.CloneVT(), 0)) {
				t.Fatalf("evicted %v, or still lets copies join it", evicted.req)
			}
		}
	}
	if c := waiting(get(2), 0); evictions != maxHotBacklog || b.add(c) != c || b.len() != maxBacklog {
		t.Fatalf("%d evictions left %d", evictions, b.len())
	}
}

func TestOnlyTrueCopiesJoin(t *testing.T) {
	b := newBacklog()
	first := &call{req: put(1, "x"), deadline: time.Unix(10, 0)}
	b.add(first)
	for name, change := range map[string]func(*call){
		"another ID":          func(c *call) { c.req.RequestId = []byte("y") },
		"another hash":        func(c *call) { c.req.Hash = 2 },
		"another item":        func(c *call) { c.req.Key = []byte("k") },
		"another body":        func(c *call) { c.req.Body = nil },
		"an earlier deadline": func(c *call) { c.deadline = time.Unix(9, 0) },
	} {
		c := &call{req: put(1, "x"), deadline: first.deadline}
		if change(c); b.join(c) {
			t.Errorf("joined with %s", name)
		}
	}
	if !b.join(&call{req: put(1, "x"), deadline: first.deadline}) {
		t.Error("a copy didn't join")
	}
}

func TestReleaseWidensOnlyWithWhatIsServed(t *testing.T) {
	b := newBacklog()
	for i := range uint64(1000) {
		b.add(waiting(get(i), 0))
	}
	roundTrip := func(reply *wire.Reply) (released int) {
		for b.release() != nil {
			released++
		}
		for range released {
			b.returned(reply)
		}
		return released
	}
	served := &wire.Reply{Status: done}
	got := []int{roundTrip(overBudget), roundTrip(unsent), roundTrip(served), roundTrip(served), roundTrip(busy), roundTrip(busy)}
	if want := []int{16, 16, 16, 32, 64, 64}; !slices.Equal(got, want) {
		t.Fatalf("released %v, want %v", got, want)
	}
}

func TestHotterKeysLeaveMoreOfTheRouter(t *testing.T) {
	var c capacity
	for _, heat := range []float32{5000, 500, 5, 0} {
		if !c.enter(1, heat) {
			t.Fatalf("hotter keys left no room for heat %v", heat)
		}
		for c.enter(1, heat) {
		}
	}
	if taken := c.taken.Load(); taken > places+1 {
		t.Fatalf("%d places taken", taken)
	}
}

func TestRoutesEndTheSameInAnyOrder(t *testing.T) {
	middle, top := keyspace.Range{First: 100, Last: 199}, keyspace.Range{First: 200, Last: keyspace.All.Last}
	elected := route(3, top, 3, "b", "a")
	elected.Term = 4
	newest := []*wire.Route{route(1, low, 2, "a"), route(2, middle, 3, "a"), elected}
	history := append([]*wire.Route{route(1, keyspace.All, 1, "a"), route(2, high, 2, "a"), route(3, top, 3, "a", "b")}, newest...)
	rapid.Check(t, func(t *rapid.T) {
		r := newRoutes(func(address string) *node { return &node{address: address} })
		for _, route := range rapid.Permutation(history).Draw(t, "heard") {
			r.learn(route)
		}
		var got []*wire.Route
		for _, to := range r.Overlapping(keyspace.All) {
			got = append(got, to.route)
		}
		if !slices.Equal(got, newest) {
			t.Fatalf("believes %v", got)
		}
	})
}

func TestABacklogReleasesTheOldestFirst(t *testing.T) {
	b, fault := newBacklog(), time.Now()
	for _, ms := range []int{300, 400, 0, 100, 500} { // two had gone to the silent leader
		c := waiting(put(uint64(ms), ms), 0)
		c.began = fault.Add(time.Duration(ms) * time.Millisecond)
		b.add(c)
	}
	var order []uint64
	for c := b.release(); c != nil; c = b.release() {
		order = append(order, c.req.Hash)
	}
	if !slices.Equal(order, []uint64{0, 100, 300, 400, 500}) {
		t.Errorf("released in the order %v", order)
	}
}
