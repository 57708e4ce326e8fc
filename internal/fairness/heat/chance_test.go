package heat

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Each of 2,000 players comes every 3.5 s on average, for as many visits as forty runs of the torture. A limit is always near, so none earns a baseline.
func TestPlayersWhoComeAtRandomAreHardlyEverHot(t *testing.T) {
	if knownbug.Fails(t, "F9", `players were hot at some time`) {
		return
	}
	t.Parallel()
	const players, gap, visits, most = 2000, 3500 * time.Millisecond, 4_000_000, 3
	s, rng, hot := newScene(), rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	for range visits {
		s.now += time.Duration(rng.ExpFloat64() * float64(gap) / players)
		if hash := rng.Uint64N(players); s.offer(Offer{Hash: hash}).Hot {
			hot[hash] = true
		}
	}
	if len(hot) > most {
		t.Errorf("%d players were hot at some time", len(hot))
	}
}

func TestAKeyIsHotAfterMoreVisitsIfTheyFollowAnOutage(t *testing.T) {
	for _, c := range []struct {
		name        string
		gap, outage time.Duration // the latter ended this long before, if ever
		visits      int
	}{
		{"ten a second", 100 * time.Millisecond, 0, 7},
		{"three a second", time.Second / 3, 0, 9},
		{"ten a second, in the wake of an outage", 100 * time.Millisecond, 1, 9},
		{"ten a second, well after one", 100 * time.Millisecond, outageWake, 7},
	} {
		s := newScene()
		if c.outage > 0 {
			s.offer(Offer{Hash: 1, Waited: time.Second})
			s.now += c.outage
		}
		visits := 1
		for ; !s.offer(Offer{Hash: 7}).Hot && visits < 100; visits++ {
			s.now += c.gap
		}
		if visits != c.visits {
			t.Errorf("%s: hot at visit %d, want %d", c.name, visits, c.visits)
		}
	}
}

// A player's read is sent again after an outage, and four more requests follow within 0.4 s. Routers refuse a mildly hot key's request that has waited for that long.
func TestAHandfulOfRequestsAfterAnOutageRanksNoKeyAsMildlyHot(t *testing.T) {
	for _, c := range []struct {
		name     string
		waited   time.Duration // by another key's request, just before
		requests int
		line     wire.Line
	}{
		{"after an outage", 3 * time.Second, 5, wire.Line_SUSPECTS},
		{"a key that keeps it up", 3 * time.Second, 12, wire.Line_MILDLY_HOT},
		{"with no outage", 0, 5, wire.Line_MILDLY_HOT},
	} {
		s := newScene()
		s.offer(Offer{Hash: 1, Waited: c.waited})
		for range c.requests {
			s.now += 100 * time.Millisecond
			s.offer(Offer{Hash: 7})
		}
		r := ranking{scene: s, router: NewShedder(nil)}
		if r.review(); r.rankOf(1, 7).Line != c.line || r.rankOf(1, 1) != (Rank{}) {
			t.Errorf("%s: %v and %v, want %v and none", c.name, r.rankOf(1, 7), r.rankOf(1, 1), c.line)
		}
	}
}
