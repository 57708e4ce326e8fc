package heat

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A scene offers requests to a tracker, and admits them all.
type scene struct {
	Tracker
	now time.Duration
}

func newScene() *scene {
	s := &scene{now: time.Minute}
	s.SetCeiling(500)
	return s
}

// send offers n requests at this rate, and returns the rank of the last.
func (s *scene) send(hash uint64, n int, rate float64) (rank Rank) {
	for range n {
		s.now += time.Duration(float64(time.Second) / rate)
		if k := s.Observe(s.now, Offer{Hash: hash, Units: 1}); k != nil {
			k.Admit(Read, 1)
			rank = k.Rank
		}
	}
	return rank
}

func TestWhoIsHot(t *testing.T) {
	type phase struct {
		n    int
		rate float64
	}
	for _, c := range []struct {
		name   string
		phases []phase
		hot    bool
	}{
		{"a first request", []phase{{1, 1}}, false},
		{"a few requests", []phase{{3, 1}}, false},
		{"a burst of eight", []phase{{8, 100}}, false},
		{"three bursts in two seconds", []phase{{8, 100}, {1, 2}, {7, 100}, {1, 1}, {7, 100}}, false},
		{"a burst that doesn't end", []phase{{50, 100}}, true},
		{"a newcomer at 5 a second", []phase{{10, 5}}, true},
		{"a key that has long sent 10 a second", []phase{{100, 10}}, false},
		{"the same, doubled", []phase{{100, 10}, {100, 20}}, false},
		{"a steady key that floods", []phase{{20, 2}, {50, 100}}, true},
		{"a flood, however steady", []phase{{5000, 100}}, true},
		{"a flood, a minute later", []phase{{500, 100}, {1, 1.0 / 60}}, false},
	} {
		s := newScene()
		var rank Rank
		for _, p := range c.phases {
			rank = s.send(7, p.n, p.rate)
		}
		if rank.Hot != c.hot || rank.Hot != (rank.Grade >= HotGrade) || rank.Grade > MaxGrade {
			t.Errorf("%s: %+v", c.name, rank)
		}
	}
}

func TestAKeyNeedsOnlyTwoSecondsOfCalmToHaveAHabit(t *testing.T) {
	for calm, hot := range map[time.Duration]bool{time.Second: true, 2100 * time.Millisecond: false} {
		s := newScene()
		limit := s.now + calm + 500*time.Millisecond
		s.send(7, 2, 2) // and no request comes between the end of its epoch and the surge
		var k *Key
		for s.now = limit; s.now < limit+time.Minute; s.now += 500 * time.Millisecond {
			k = s.Observe(s.now, Offer{Hash: 7, Units: 1, Contended: s.now - limit + 1})
		}
		if k.Rank.Hot != hot {
			t.Errorf("first seen %v before the limit was reached: %+v", calm, k.Rank)
		}
	}
}

func TestANewLeaderPutsAKeyThatNobodyCalledHotAheadOfThoseThatAre(t *testing.T) {
	s := newScene()
	s.send(7, 15, 10) // too briefly for a habit
	doubtful := s.Observe(s.now, Offer{Hash: 7, Units: 1, NewLeader: true, Contended: time.Second}).Rank
	known := s.Observe(s.now, Offer{Hash: 8, Units: 1, NewLeader: true, Heat: 1}).Rank
	if doubtful.Grade >= known.Grade || doubtful.Hot && !doubtful.Suspect {
		t.Errorf("%+v, beside a hot key's %+v", doubtful, known)
	}
}

func TestHotterKeysRankHigher(t *testing.T) {
	last := -1.0
	for _, n := range []int{1, 20, 60, 300, 1000} {
		rank := newScene().send(7, n, 500)
		if rank.Grade <= last {
			t.Errorf("%d requests: grade %v, after %v", n, rank.Grade, last)
		}
		last = rank.Grade
	}
}

func TestReadsDoNotCostAKeyItsWrites(t *testing.T) {
	if rank := newScene().send(7, 1000, 500); rank.Budget[Write] != HotGrade || rank.Budget[Read] != rank.Grade {
		t.Errorf("%+v", rank)
	}
}

func TestMemoryIsBoundedAndHotKeysSurviveAFlood(t *testing.T) {
	s := newScene()
	for i := range uint64(100_000) {
		s.send(1000+i, 1+int(i%2), 1e6)
		if i%100 == 0 {
			s.send(7, 1, 1e6)
		}
	}
	if keys, glimpses := len(s.byHash), len(s.glimpses)+len(s.older); keys > MaxKeys || glimpses > 2*maxGlimpses {
		t.Errorf("%d keys and %d glimpses", keys, glimpses)
	}
	if k := s.Track(s.now, 7); k.requests < 900 {
		t.Errorf("of the hot key's 1,000 requests, %v are remembered", k.requests)
	}
	s.Age(s.now + time.Minute)
	if s.Age(s.now + 2*time.Minute); !s.Empty() {
		t.Error("keys are remembered after two minutes")
	}
}

func TestAShedderShedsItsShareOfOneKeyForAWhile(t *testing.T) {
	s := NewShedder(rand.New(rand.NewPCG(1, 1)).Float64)
	s.Hear(0, []*wire.HeatHint{{Table: 1, Hash: 7, ShedReads: 0.75, Heat: 99}})
	count := func(now time.Duration, table, hash uint64, write bool) (shed int) {
		for range 1000 {
			if s.Shed(now, table, hash, write) {
				shed++
			}
		}
		return shed
	}
	if n := count(time.Second, 1, 7, false); n < 700 || n > 800 {
		t.Errorf("shed %d of 1,000 reads", n)
	}
	if n := count(0, 1, 7, true) + count(0, 2, 7, false) + count(0, 1, 7+stripes, false) + count(shedFor+1, 1, 7, false); n > 0 {
		t.Errorf("shed %d requests that the hint doesn't cover", n)
	}
	for now, want := range map[time.Duration][2]float32{0: {99, 3}, shedFor + 1: {99, 0}, rememberFor: {0, 0}} {
		req := &wire.Request{Table: 1, Hash: 7}
		if s.Stamp(now, req); [2]float32{req.Heat, req.Shed} != want {
			t.Errorf("after %v: stamped heat %v and %v shed, want %v", now, req.Heat, req.Shed, want)
		}
	}
}

func TestEachReaderOfABulletinGetsEachFreshHintOnce(t *testing.T) {
	var b Bulletin
	b.Post(0, &wire.HeatHint{Hash: 1 << 40}) // stale by the time it is read
	const now, hints = time.Minute, 1000
	var wg sync.WaitGroup
	for range 3 {
		wg.Go(func() {
			var cursor, next uint64
			for next < hints {
				for _, h := range b.Since(now, &cursor) {
					if h.Hash != next {
						t.Errorf("got hint %d, want %d", h.Hash, next)
						return
					}
					next++
				}
			}
		})
	}
	for i := range uint64(hints) {
		b.Post(now, &wire.HeatHint{Hash: i})
	}
	wg.Wait()

	for range 2 * bulletinSize {
		b.Post(now, &wire.HeatHint{})
	}
	if n := len(b.Since(now, new(uint64))); n != bulletinSize {
		t.Errorf("a late reader got %d hints", n)
	}
}

func BenchmarkShed(b *testing.B) {
	s := NewShedder(rand.Float64)
	s.Hear(0, []*wire.HeatHint{{Table: 1, Hash: 7, ShedReads: 0.9}})
	for name, hash := range map[string]uint64{"cold": 8, "hot": 7} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				s.Shed(0, 1, hash, false)
			}
		})
	}
}
