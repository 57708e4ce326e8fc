package shard

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestPeersAreWatchedAsCloselyAsTrafficCallsFor(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	want := func(when, name string, needs ...string) {
		t.Helper()
		a := st.actors[name]
		if !slices.Equal(a.needs, needs) {
			t.Errorf("%s, %s needs %q; want %q", when, name, a.needs, needs)
		}
		a.needs = nil
	}
	st.do(st.increment(1))
	want("after one request", "a", "b 0s", "c 0s")
	for range 10 {
		st.do(st.increment(1))
	}
	want("after a burst", "a", "b 1s", "c 1s")
	st.run(time.Minute)
	want("with no traffic", "a")
	want("as a follower", "b")
	st.ask("b", &wire.Request{Table: testTable, Kind: wire.Request_PROBE})
	want("asked for the leader", "b", "a 1s", "c 1s")
}
