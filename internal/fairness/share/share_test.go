package share

import (
	"maps"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const ms = time.Millisecond

func get(key string, readers uint32) *wire.Request {
	return &wire.Request{Table: 1, Hash: 2, Key: []byte(key), Readers: readers}
}

func wantMembers(t *testing.T, g *Group[string], want ...string) {
	t.Helper()
	var got []string
	if g != nil {
		got = slices.Collect(g.Members())
	}
	if !slices.Equal(got, want) {
		t.Fatalf("the group is %v, want %v", got, want)
	}
}

func TestALeadersReadIsOnlyForThoseWhoCameBeforeIt(t *testing.T) {
	var l Leader[string]
	l.Join(0, get("k", 0), "a")
	l.Join(0, get("k", 3), "b")
	first, req := l.Begin(0)
	l.Join(1*ms, get("k", 0), "late")
	if wantMembers(t, first, "a", "b"); req.Readers != 4 {
		t.Errorf("the read is for %d readers", req.Readers)
	}

	g, _ := l.Begin(2 * ms)
	wantMembers(t, g) // one read at a time
	l.End(first, 5*ms)
	if at, _ := l.Next(); at != 5*ms {
		t.Errorf("the next read is due at %v", at)
	}
	g, _ = l.Begin(4 * ms)
	wantMembers(t, g)
	g, _ = l.Begin(5 * ms)
	wantMembers(t, g, "late")

	l.End(g, 5*ms)
	if l.Begin(10 * ms); len(l.lines) != 0 || l.waiting != 0 {
		t.Errorf("an item that nobody reads is remembered: %+v", l)
	}
}

func TestItemsUnderOneKeyAreReadApart(t *testing.T) {
	var l Leader[string]
	l.Join(0, get("k1", 0), "a")
	l.Join(1, get("k2", 0), "b")
	for _, who := range []string{"a", "b"} {
		g, _ := l.Begin(1)
		wantMembers(t, g, who)
	}
}

func TestOneStrongMemberMakesTheReadStrong(t *testing.T) {
	for strong := range 3 {
		var l Leader[string]
		for i := range 3 {
			req := get("k", 0)
			req.Strong = i == strong
			l.Join(0, req, "")
		}
		if _, req := l.Begin(0); !req.Strong {
			t.Errorf("member %d was strong, and the read is not", strong)
		}
	}
}

func TestALeaderHoldsOnlySoMany(t *testing.T) {
	var l Leader[string]
	for range maxWaiting {
		l.Join(0, get("k", 0), "")
	}
	if l.Join(0, get("k", 0), "") {
		t.Error("one too many joined")
	}
}

func TestNoMoreAreAnsweredThanWerePaidFor(t *testing.T) {
	var l Leader[string]
	for _, who := range []string{"a", "b", "c"} {
		l.Join(0, get("k", 3), who)
	}
	g, _ := l.Begin(0)
	for reply, want := range map[*wire.Reply]map[string]uint32{
		{Status: wire.Reply_DONE, Readers: 4}: {"a": 3, "b": 1, "c": 0},
		{Status: wire.Reply_DONE}:             {"a": 1, "b": 0, "c": 0},
		{Status: wire.Reply_REFUSED}:          {"a": 0, "b": 0, "c": 0},
	} {
		if got := maps.Collect(g.Grants(reply)); !maps.Equal(got, want) {
			t.Errorf("%v grants %v, want %v", reply, got, want)
		}
	}
}

func TestARouterGathersOnlyWhileItIsAskedTo(t *testing.T) {
	var r Router[string]
	shared := &wire.Reply{GatherNs: int64(ms)}
	gathers := func(now time.Duration, key string) bool {
		g, _, _ := r.Join(now, get(key, 0), "")
		return g != nil
	}
	if r.Hear(0, get("k", 0), shared); !gathers(0, "k") || gathers(0, "neighbour") {
		t.Error("it should gather for the item that the reply was about, and no other")
	}
	if r.Hear(0, get("k", 0), &wire.Reply{}); gathers(0, "k") {
		t.Error("it gathers after the leader has stopped")
	}
	if r.Hear(0, get("k", 0), shared); gathers(time.Minute, "k") || !r.Empty() {
		t.Error("it gathers for an item that has cooled")
	}
}

func TestARoutersReadIsOnlyForThoseWhoCameBeforeIt(t *testing.T) {
	var r Router[string]
	r.Hear(0, get("k", 0), &wire.Reply{GatherNs: int64(ms)})
	sent, _, _ := r.Join(0, get("k", 0), "a")
	r.Begin(0, sent)
	next, first, at := r.Join(1, get("k", 0), "b")
	if !first || at != ms {
		t.Errorf("b is first: %v, at %v", first, at)
	}
	r.Join(2, get("k", 0), "c")
	wantMembers(t, sent, "a")
	wantMembers(t, next, "b", "c")
}

func TestSharedReadsTakeWhatOthersLeave(t *testing.T) {
	const ceiling = 500
	for _, c := range []struct{ items, units, others, want float64 }{
		{1, 1, 0, 425}, {1, 1, 200, 225}, {4, 1, 100, 325}, {1, 8, 100, 325},
		{1, 1, 500, 33}, {40, 1, 0, 1333}, // what doesn't fit is left to admission
	} {
		var p Pace
		var others, taken float64
		var due time.Duration
		for now := time.Duration(0); now < 3*time.Second; now += ms / 100 {
			if others += c.others / 100_000; others >= 1 {
				others--
				p.Count(now, &wire.Request{}, 1, keyspace.All, ceiling)
			}
			if now >= due {
				p.Count(now, get("k", 9), float64(c.items*c.units), keyspace.All, ceiling)
				due = now + p.Gap(float64(c.units), ceiling)
				if now >= time.Second {
					taken += c.items * c.units / 2
				}
			}
		}
		if taken < 0.95*c.want || taken > 1.05*c.want {
			t.Errorf("%+v: shared reads took %.0f units a second", c, taken)
		}
	}
}
