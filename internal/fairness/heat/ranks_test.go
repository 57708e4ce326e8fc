package heat

import (
	"math"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A ranking is a leader whose requests wait at a router, and that router.
type ranking struct {
	*scene
	router *Shedder
	bytes  int // of all hints
}

func newRanking() *ranking { return &ranking{scene: newScene(), router: NewShedder(nil)} }

func (r *ranking) review() {
	var batch wire.ReplyBatch
	if hint := r.Rank(r.now, 1, func(uint64) bool { return true }); hint != nil {
		batch.Hints = append(batch.Hints, hint)
	}
	r.router.Hear(r.now, batch.Hints)
	r.bytes += batch.SizeVT()
}

func (r *ranking) rankOf(table, hash uint64) Rank {
	return r.router.Stamp(r.now, &wire.Request{Table: table, Hash: hash})
}

func TestAtARouterAPlayerMovesUpAndASurgesKeyFallsBack(t *testing.T) {
	const player, surging = 7, 8
	r := newRanking()
	visit := func(after time.Duration, hashes ...uint64) {
		r.now += after
		for _, hash := range hashes {
			r.offer(Offer{Hash: hash})
		}
		r.review()
	}
	visit(0, player, surging)
	visit(200*time.Millisecond, player, surging)
	first := r.rankOf(1, player)
	if first.Line != wire.Line_SUSPECTS || first != r.rankOf(1, surging) {
		t.Fatalf("after the same two visits they are %v and %v", first, r.rankOf(1, surging))
	}
	visit(800*time.Millisecond, surging)
	visit(800*time.Millisecond, surging)
	if rank := r.rankOf(1, player); rank != (Rank{}) {
		t.Errorf("the player is still %v", rank)
	}
	if rank := r.rankOf(1, surging); rank.Line != wire.Line_SUSPECTS || rank.Asked < first.Asked+1 {
		t.Errorf("the key that came again went from %v to %v", first, rank)
	}
}

func TestOnePacketRanksHundredsOfKeys(t *testing.T) {
	r, ranked := newRanking(), 0
	for range 6 {
		r.now += 100 * time.Millisecond
		for hash := range uint64(1000) {
			r.offer(Offer{Hash: hash<<40 | hash, Units: 3})
		}
	}
	r.review()
	for hash := range uint64(1000) {
		if rank := r.rankOf(1, hash<<40|hash); rank.Line == wire.Line_MILDLY_HOT && math.Abs(float64(rank.Asked)-17) < 2 {
			ranked++
		}
		if rank := r.rankOf(2, hash<<40|hash); rank != (Rank{}) {
			t.Fatalf("another table's key is %v", rank)
		}
	}
	if ranked < 250 || r.bytes > 1450 {
		t.Errorf("%d bytes ranked %d keys", r.bytes, ranked)
	}
}

// While routers refuse a hot key, its leader sees little of it.
func TestARankOutdatesAHotKeysHintOnlyOnceThatShedsNoMore(t *testing.T) {
	for after, hot := range map[time.Duration]bool{shedFor / 2: true, shedFor: false} {
		s, req := NewShedder(nil), &wire.Request{Table: 1, Hash: 7}
		s.Hear(time.Second, []*wire.HeatHint{{Table: 1, Hash: 7, Heat: 50}})
		s.Hear(time.Second+after, []*wire.HeatHint{{Table: 1, Ranks: Rank{wire.Line_SUSPECTS, 2}.Pack(nil, 7)}})
		if rank := s.Stamp(time.Second+after, req); req.Heat > 0 != hot || rank.Line == wire.Line_SUSPECTS == hot {
			t.Errorf("ranked %v after its hint, it has heat %v and is %v", after, req.Heat, rank)
		}
	}
}

func suspects(first, n uint64) []*wire.HeatHint {
	hint := &wire.HeatHint{Table: 1}
	for hash := range n {
		hint.Ranks = Rank{wire.Line_SUSPECTS, 2}.Pack(hint.Ranks, first+hash)
	}
	return []*wire.HeatHint{hint}
}

func TestARouterThatIsFullOfRanksHasRoomOnceTheyAreOld(t *testing.T) {
	const room = stripes * stripeSize
	s := NewShedder(nil)
	s.Hear(0, suspects(0, room))
	taken := func(at time.Duration) bool {
		s.Hear(at, suspects(room, 1))
		return s.Stamp(at, &wire.Request{Table: 1, Hash: room}).Line == wire.Line_SUSPECTS
	}
	at := time.Duration(0)
	for at < time.Minute && !taken(at) {
		at += 70 * time.Millisecond
	}
	if at < rememberFor || at > rememberFor+time.Second {
		t.Errorf("it took another rank after %v", at)
	}
}

// Every router hears the whole cluster's ranks. Here 50,000 keys are ranked each second.
func BenchmarkHearingRanks(b *testing.B) {
	const batch = 50
	s := NewShedder(nil)
	for i := uint64(0); b.Loop(); i++ {
		s.Hear(time.Duration(i)*time.Millisecond, suspects(i*batch, batch))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*batch), "ns/rank")
}
