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
	now, woke time.Duration
}

func newScene() *scene {
	s := &scene{now: time.Minute}
	s.SetCeiling(500)
	return s
}

// offer returns the class of one request.
func (s *scene) offer(o Offer) Class {
	o.Units = max(1, o.Units)
	k := s.Observe(s.now, o)
	class := s.Classify(s.now, k, o.Kind, o.Units, s.now)
	if k != nil {
		k.Admit(o.Kind, float64(o.Units))
	}
	return class
}

// send offers n reads in calm, at this rate, and returns the class of the last.
func (s *scene) send(hash uint64, n int, rate float64) (class Class) {
	for range n {
		s.now += time.Duration(float64(time.Second) / rate)
		class = s.offer(Offer{Hash: hash, Calm: true, Watched: s.now - s.woke})
	}
	return class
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
		{"a batch of 25", []phase{{25, 1000}}, false},
		{"three bursts in two seconds", []phase{{8, 100}, {1, 2}, {7, 100}, {1, 1}, {7, 100}}, false},
		{"a burst that doesn't end", []phase{{50, 100}}, true},
		{"a newcomer at 5 a second", []phase{{10, 5}}, true},
		{"a key that has long sent 10 a second", []phase{{100, 10}}, false},
		{"the same, doubled", []phase{{100, 10}, {100, 20}}, false},
		{"a rare visitor that has just become steady", []phase{{20, 0.5}, {10, 10}}, true},
		{"the same, five seconds later", []phase{{20, 0.5}, {60, 10}}, false},
		{"a steady key that floods", []phase{{20, 2}, {50, 100}}, true},
		{"a flood, however steady", []phase{{5000, 100}}, true},
		{"a flood, a minute later", []phase{{500, 100}, {1, 1.0 / 60}}, false},
	} {
		s := newScene()
		var rank Class
		for _, p := range c.phases {
			rank = s.send(7, p.n, p.rate)
		}
		if rank.Hot != c.hot || rank.Hot != (rank.Ceiling >= HotWatermark) || rank.Ceiling > MaxWatermark {
			t.Errorf("%s: %+v", c.name, rank)
		}
	}
}

func TestABaselineIsLearnedOnlyInCalm(t *testing.T) {
	for calm, hot := range map[int]bool{0: true, 1: true, 4: false} { // seconds
		s := newScene()
		s.send(7, 5*calm, 5)
		var class Class
		for range 300 {
			s.now += 200 * time.Millisecond
			class = s.offer(Offer{Hash: 7})
		}
		if class.Hot != hot || !class.Busy {
			t.Errorf("after %d s of calm, and a minute at a limit: %+v", calm, class)
		}
	}
}

func TestASteadyKeyGoesAheadOfANewcomersSecondVisitAndOfAYoungerSteadyKey(t *testing.T) {
	steady, young, newcomer := newScene().send(7, 100, 5), newScene().send(7, 12, 5), newScene().send(7, 2, 5)
	if steady.Suspect() || !young.Suspect() || !newcomer.Suspect() {
		t.Errorf("%+v, %+v, %+v", steady, young, newcomer)
	}
}

func TestABaselineFollowsTheLastMinute(t *testing.T) {
	s := newScene()
	s.send(7, 12_000, 20)
	s.send(7, 300, 1)
	if class := s.send(7, 40, 20); !class.Hot {
		t.Errorf("a key that was as busy five minutes ago: %+v", class)
	}
}

func TestALargeItemYieldsFromItsFirstRequestButIsNotHot(t *testing.T) {
	s, last := newScene(), 0.0
	if class := s.offer(Offer{Hash: 1, Kind: Write, Units: 6}); class.Suspect() {
		t.Errorf("6 KiB: %+v", class)
	}
	for _, o := range []Offer{{Hash: 2, Kind: Write, Units: 16}, {Hash: 3, Kind: Read, Units: 8}, {Hash: 4, Kind: Write, Units: 400}} {
		class := s.offer(o)
		if class.Ceiling <= last || class.Hot {
			t.Errorf("%+v: %+v", o, class)
		}
		last = class.Ceiling
	}
	s.now += 100 * time.Millisecond
	if class := s.offer(Offer{Hash: 4, Kind: Write, Units: 400}); class.Hot {
		t.Errorf("its second request: %+v", class)
	}
}

func TestASuspectThatGoesQuietIsCleared(t *testing.T) {
	s := newScene()
	if !s.send(7, 3, 10).Suspect() || s.Classify(s.now+2*time.Second, s.Find(7), Read, 1, s.now).Suspect() {
		t.Error("want it suspect at its third visit, and ordinary two seconds later")
	}
}

func TestANewLeaderTakesTheWordOfTheOld(t *testing.T) {
	s := newScene()
	send := func(n int, o Offer) (class Class) {
		for range n {
			s.now += 40 * time.Millisecond
			class = s.offer(o)
		}
		return class
	}
	s.Adopt(s.now, &wire.Baseline{Hash: 8, Visits: 375, Seconds: 15}, false)
	unknown, steady, known := send(30, Offer{Hash: 7}), send(30, Offer{Hash: 8}), send(1, Offer{Hash: 9, Heat: 1})
	if !unknown.Hot || steady.Suspect() || !known.Hot {
		t.Errorf("unknown %+v, steady %+v, known %+v", unknown, steady, known)
	}
}

func TestRequestsThatAnOutagePiledUpCountAsTheyArose(t *testing.T) {
	release := func(count int, aroseEvery, arriveEvery time.Duration) (class Class) {
		s := newScene()
		s.now += time.Minute
		for left := time.Duration(count - 1); left >= 0; left-- {
			s.now += arriveEvery
			class = s.offer(Offer{Hash: 7, Waited: left * (aroseEvery - arriveEvery)})
		}
		return class
	}
	for count := 1; count <= 12; count++ {
		const gap = 1100 * time.Millisecond
		if class, onTime := release(count, gap, 40*time.Millisecond), release(count, gap, gap); class != onTime || class.Busy {
			t.Fatalf("a player's %d requests: %+v, and had they come on time: %+v", count, class, onTime)
		}
	}
	if class := release(12, 100*time.Millisecond, 0); !class.Hot {
		t.Errorf("a hot key's: %+v", class)
	}
}

func TestHotterKeysRankHigher(t *testing.T) {
	last := -1.0
	for _, n := range []int{1, 20, 60, 300, 1000} {
		class := newScene().send(7, n, 500)
		if class.Ceiling <= last {
			t.Errorf("%d requests: watermark %v, after %v", n, class.Ceiling, last)
		}
		last = class.Ceiling
	}
}

func TestReadsDoNotCostAKeyItsWrites(t *testing.T) {
	s := newScene()
	read := s.send(7, 1000, 500)
	if write := s.offer(Offer{Hash: 7, Kind: Write}); write.Budget != HotWatermark || read.Budget != read.Ceiling {
		t.Errorf("%+v, and then %+v", read, write)
	}
}

func TestAKeyThatIsBeingStarvedSoonHasItsPastForgiven(t *testing.T) {
	s := newScene()
	s.send(7, 1000, 500)
	k := s.Find(7)
	for range 20 {
		k.Refuse(Read)
		s.now += 250 * time.Millisecond
		s.Age(s.now)
	}
	if k.attained() > 50 {
		t.Errorf("after five seconds of refusals, %v units still count against it", k.attained())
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
	if keys, glimpses := len(s.byHash), len(s.glimpses)+len(s.older); keys > MaxKeys || glimpses > 4*MaxKeys {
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
			if s.Shed(now, table, hash, nil, write) {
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

func TestSomethingAlwaysGetsThroughAShedder(t *testing.T) {
	s, req := NewShedder(func() float64 { return 0.9999 }), &wire.Request{Hash: 7}
	s.Hear(0, []*wire.HeatHint{{Hash: 7, ShedReads: 1}})
	if s.Stamp(0, req); s.Shed(0, 0, 7, nil, false) || req.Shed > 1e4 {
		t.Errorf("it is shed, or stands for %v others", req.Shed)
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
				s.Shed(0, 1, hash, nil, false)
			}
		})
	}
}

func TestRoutersAreToldToLetThroughALittleMoreThanIsServed(t *testing.T) {
	for served, passing := range map[int][2]float64{100: {115, 160}, 0: {1, 5}} { // of 1,000 a second
		s := newScene()
		var share float32
		for i := range 30_000 {
			s.now += time.Millisecond
			if k := s.Observe(s.now, Offer{Hash: 7, Units: 1}); k != nil && i%1000*served%1000 < served {
				k.Admit(Read, 1)
			} else if k != nil {
				k.Refuse(Read)
			}
			if i%250 == 249 {
				if hint := s.Find(7).Hint(s.now, 1, true); hint != nil {
					share = hint.ShedReads
				}
			}
		}
		if got := 1000 * float64(1-share); got < passing[0] || got > passing[1] {
			t.Errorf("with %d served, %.1f are let through", served, got)
		}
	}
}

func TestAShortPastCountsForLessWhereOthersCouldBeLonger(t *testing.T) {
	fresh, old := newScene(), newScene()
	fresh.woke = fresh.now
	if a, b := fresh.send(7, 20, 5), old.send(7, 20, 5); a.Ceiling >= b.Ceiling || b.Hot {
		t.Errorf("four seconds of one key on a new table: %+v; on an old one: %+v", a, b)
	}
}

func TestAKeyIsOrdinaryAgainSecondsAfterALongFlood(t *testing.T) {
	s := newScene()
	for range 60_000 {
		s.now += time.Millisecond
		s.offer(Offer{Hash: 7})
	}
	if k := s.Find(7); !k.Hot(s.now+time.Second) || k.Hot(s.now+6*time.Second) {
		t.Error("want it hot a second later, and not six")
	}
}

func TestAShedderRemembersOnlySoManyKeys(t *testing.T) {
	s := NewShedder(rand.Float64)
	for i := range uint64(1000) {
		s.Hear(0, []*wire.HeatHint{{Hash: i * stripes}})
	}
	if n := len(s.stripes[0].hints); n > 100 {
		t.Errorf("%d in one stripe", n)
	}
}

func TestALargeItemCountsForLittleBesideASurgeOfSmallOnes(t *testing.T) {
	beside := func(units uint32) float64 {
		s := newScene()
		for hash := range uint64(500) {
			s.offer(Offer{Hash: hash, Kind: Write, Units: units})
		}
		return s.offer(Offer{Hash: 1000, Kind: Write, Units: 20}).Budget
	}
	if small, large := beside(1), beside(20); 4*small >= large {
		t.Errorf("its watermark is %.2f beside small items, and %.2f beside large ones", small, large)
	}
}
