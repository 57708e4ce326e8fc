package load

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
)

// A fakeStore is a map, which a test can make misbehave.
type fakeStore struct {
	mu     sync.Mutex
	items  map[string][]byte
	before func(*Request) (outcome client.Outcome, apply bool) // called with the store locked
}

func (f *fakeStore) Close() {}

func (f *fakeStore) Caller() Caller {
	return func(r *Request) (Answer, error) {
		f.mu.Lock()
		defer f.mu.Unlock()
		outcome, apply := client.Done, true
		if f.before != nil {
			outcome, apply = f.before(r)
		}
		if apply && r.Kind == Write {
			f.items[string(r.Key)] = bytes.Clone(r.Value)
		}
		return Answer{Outcome: outcome, Value: f.items[string(r.Key)]}, nil
	}
}

func generate(t *testing.T, s Stream, before func(*fakeStore, *Request) (client.Outcome, bool)) []Sample {
	t.Helper()
	s.Keys, s.Sizes = []uint32{1, 2, 3}, []int{100, 2000}
	plan := Plan{Tables: []string{"t"}, Streams: []Stream{s}, Duration: 300 * time.Millisecond}
	store := &fakeStore{items: map[string][]byte{}}
	if err := Fill(t.Context(), store, &plan, &s, s.Keys); err != nil {
		t.Fatal(err)
	}
	if before != nil {
		store.before = func(r *Request) (client.Outcome, bool) { return before(store, r) }
	}
	job := Job{Plan: plan, Target: Target{Endpoints: []string{"fake"}}, Start: time.Now(), Number: 1, Streams: []int{0}, Share: 1}
	record, err := Generate(t.Context(), job, func(Target) (Store, error) { return store, nil }, new(Tally))
	if err != nil {
		t.Fatal(err)
	}
	return record.Samples
}

func count(samples []Sample, match func(Sample) bool) int {
	return len(slices.DeleteFunc(slices.Clone(samples), func(s Sample) bool { return !match(s) }))
}

func TestWrongAnswersAreCaught(t *testing.T) {
	for name, misbehave := range map[string]func(*fakeStore, *Request) (client.Outcome, bool){
		"honest": nil,
		"applies what it refuses": func(_ *fakeStore, r *Request) (client.Outcome, bool) {
			if r.Kind == Write {
				return client.HotKey, true
			}
			return client.Done, true
		},
		"loses items": func(f *fakeStore, _ *Request) (client.Outcome, bool) {
			clear(f.items)
			return client.Done, true
		},
		"damages a byte": func(_ *fakeStore, r *Request) (client.Outcome, bool) {
			if r.Kind == Write {
				r.Value[len(r.Value)-1]++
			}
			return client.Done, true
		},
		"mixes up keys": func(f *fakeStore, _ *Request) (client.Outcome, bool) {
			f.items[KeyName(1)] = f.items[KeyName(2)]
			return client.Done, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			samples := generate(t, Stream{Rate: Level(1000), Reads: 0.5}, misbehave)
			if wrong := count(samples, func(s Sample) bool { return s.Outcome == client.Wrong }); (wrong > 0) != (misbehave != nil) {
				t.Errorf("%d of %d answers were called wrong", wrong, len(samples))
			}
		})
	}
}

func TestAuditAllowsOnlyReadsThatCouldBeLatest(t *testing.T) {
	const a, b, elsewhere = 1<<32 | 1, 1<<32 | 2, 2<<32 | 1
	writes := []Sample{
		{Kind: Write, Version: a, Sent: 10, Done: 20, Outcome: client.Done},
		{Kind: Write, Version: b, Sent: 30, Done: 35, Outcome: client.Unknown},
		{Kind: Write, Version: b, Sent: 40, Done: 50, Outcome: client.Done, Attempt: 1},
	}
	for _, c := range []struct {
		sent    time.Duration
		version uint64
		allowed bool
	}{
		{5, 0, true}, {15, filledVersion, true}, {25, filledVersion, false}, {25, 0, false},
		{5, a, false}, {15, a, true}, {45, a, true}, {55, a, false},
		{25, b, false}, {36, b, true}, {55, b, true}, {55, elsewhere, true},
	} {
		allowed := true
		read := Sample{Kind: Read, Version: c.version, Sent: c.sent, Done: c.sent + 1, Outcome: client.Done}
		audit(append(slices.Clone(writes), read), 1, func(*Sample, error) { allowed = false })
		if allowed != c.allowed {
			t.Errorf("a read of %x at %d: allowed is %v", c.version, c.sent, allowed)
		}
	}
}

func TestAStallIsChargedToEveryRequestItHoldsUp(t *testing.T) {
	var stall sync.Once
	stalled := generate(t, Stream{Rate: Level(1000)}, func(*fakeStore, *Request) (client.Outcome, bool) {
		stall.Do(func() { time.Sleep(400 * time.Millisecond) })
		return client.Done, true
	})
	if calm := generate(t, Stream{Rate: Level(1000)}, nil); len(stalled) != len(calm) {
		t.Errorf("%d requests went to a stalled store, and %d to a quick one", len(stalled), len(calm))
	}
	if quick := count(stalled, func(s Sample) bool { return s.Latency() < 100*time.Millisecond }); quick > 0 {
		t.Errorf("%d requests weren't charged for the stall", quick)
	}
}

func TestRetriesKeepTheirIDAndAreAdmittedOnce(t *testing.T) {
	for name, stream := range map[string]Stream{
		"after refusals": {Rate: Level(200), Retries: 9},
		"out of haste":   {Rate: Level(200), Retries: 9, Patience: time.Microsecond},
	} {
		attempts := map[string]int{}
		samples := generate(t, stream, func(_ *fakeStore, r *Request) (client.Outcome, bool) {
			if attempts[string(r.ID)]++; attempts[string(r.ID)] < 4 {
				return client.HotKey, false
			}
			time.Sleep(100 * time.Microsecond)
			return client.Done, true
		})
		requests := count(samples, func(s Sample) bool { return s.Attempt == 0 })
		admitted := count(samples, func(s Sample) bool { return s.Admitted() > 0 })
		if requests == 0 || len(attempts) != requests || admitted != requests || len(samples) < 4*requests || len(samples) > 10*requests {
			t.Errorf("%s: %d requests used %d IDs in %d attempts, and %d were admitted", name, requests, len(attempts), len(samples), admitted)
		}
	}
}

func TestScheduleFollowsTheRamp(t *testing.T) {
	for _, burst := range []int{0, 8} {
		plan := Plan{Streams: []Stream{{Players: 12e6, Reads: 0.7, Burst: burst, Rate: Ramp{{2 * time.Second, 0}, {4 * time.Second, 40000}}}}}
		var seconds [6]float64
		last := time.Duration(0)
		for s := range newDealer(&plan, 0, 0.5, 1).schedule(6 * time.Second) {
			if s.Due < last {
				t.Fatalf("%v comes after %v", s.Due, last)
			}
			last = s.Due
			seconds[s.Due/time.Second]++
		}
		for i, want := range []float64{0, 0, 5000, 15000, 20000, 20000} {
			if math.Abs(seconds[i]-want) > 0.15*want {
				t.Errorf("in bursts of %d, second %d has %v requests, not about %v", burst, i, seconds[i], want)
			}
		}
	}
}

func TestReadsFindItemsAndLeaveThemCold(t *testing.T) {
	plan := Plan{Streams: []Stream{{Players: 12e6, Reads: 0.7, Rate: Level(2000)}}}
	written, reads := map[uint32]bool{}, map[uint32]int{}
	for s := range newDealer(&plan, 0, 1, 1).schedule(20 * time.Second) {
		if s.Kind == Write {
			written[s.Key] = true
		} else if reads[s.Key]++; s.Due > 4*time.Second && !written[s.Key] || reads[s.Key] > 25 {
			t.Fatalf("read %d of a key at %v; written: %v", reads[s.Key], s.Due, written[s.Key])
		}
	}
}

func TestHotKeysTakeTurns(t *testing.T) {
	stream := Stream{Keys: []uint32{0, 1, 2, 3, 4, 5}, Window: 2, Shift: time.Second, Start: time.Second, Rate: Level(100)}
	for s := range newDealer(&Plan{Streams: []Stream{stream}}, 0, 1, 1).schedule(4 * time.Second) {
		if want := uint32(max(s.Due/time.Second-1, 0)); s.Key/2 != want {
			t.Fatalf("key %d is used at %v", s.Key, s.Due)
		}
	}
}

func TestStagesAddUpToTheLatency(t *testing.T) {
	s := Sample{Due: time.Second, Sent: time.Second + time.Millisecond, Done: 3 * time.Second}
	s.Spent.readServerTiming([]byte("router;dur=0.020, novel;dur=5, tokens;dur=1500.000"))
	for stage, want := range map[Stage]time.Duration{Generator: time.Millisecond, Router: 20 * time.Microsecond, Tokens: 1500 * time.Millisecond, Socket: 499 * time.Millisecond, Log: 0} {
		if got := s.In(stage); (got - want).Abs() > want/50 {
			t.Errorf("%v in %v, want %v", got, stage, want)
		}
	}
}

func TestItemsHaveTheSizeThatIsCharged(t *testing.T) {
	value := appendValue(nil, &Sample{Key: MaxKey}, 1024)
	if size := len("pk") + len(KeyName(MaxKey)) + len("data") + len(value); size != 1024 || Write.Units(size) != 1 || Write.Units(size+1) != 2 {
		t.Errorf("the item has %d bytes, and costs %d units", size, Write.Units(size))
	}
}

func TestASeriesOfRunsIsAuditedAsOne(t *testing.T) {
	const first, second = 1<<32 | 1, 2<<32 | 1
	for version, allowed := range map[uint64]bool{filledVersion: false, first: false, second: true} {
		condemned := false
		AuditSeries([][]Sample{
			{{Kind: Write, Version: first, Sent: 50, Done: 60, Outcome: client.Done}},
			{{Kind: Write, Version: second, Sent: 10, Done: 20, Outcome: client.Done}},
			{{Kind: Read, Version: version, Outcome: client.Done}},
		}, func(*Sample, error) { condemned = true })
		if condemned == allowed {
			t.Errorf("a read of %x: condemned is %v", version, condemned)
		}
	}
}
