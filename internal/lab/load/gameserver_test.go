package load

import (
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/client"
)

// A funcStore is a store that is one function.
type funcStore Caller

func (f funcStore) Caller() Caller { return Caller(f) }
func (f funcStore) Close()         {}

// generateApart gives each of the plan's streams a generator of its own, and returns each one's samples.
func generateApart(t *testing.T, plan Plan, store funcStore) [][]Sample {
	shared := filepath.Join(t.TempDir(), "counters")
	if err := os.WriteFile(shared, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	samples, start := make([][]Sample, len(plan.Streams)), time.Now()
	var generators sync.WaitGroup
	for i := range plan.Streams {
		generators.Go(func() {
			job := Job{Plan: plan, Target: Target{Endpoints: []string{"fake"}}, Start: start, Number: uint32(i + 1), Streams: []int{i}, Share: 1, Shared: shared}
			record, err := Generate(t.Context(), job, func(Target) (Store, error) { return store, nil }, new(Tally))
			if samples[i] = record.Samples; err != nil {
				t.Error(err)
			}
		})
	}
	generators.Wait()
	return samples
}

func TestHeldRequestsFillAPoolThatAnotherGeneratorShares(t *testing.T) {
	t.Parallel()
	const poolSize, hold = 5, 50 * time.Millisecond
	stream := func(table int) Stream { return Stream{Table: table, Players: 100, Sizes: []int{100}, Rate: Level(200)} }
	plan := Plan{Tables: []string{"held", "quick"}, Streams: []Stream{stream(0), stream(1)}, Duration: 500 * time.Millisecond, GameServers: 1, PoolSize: poolSize}
	var inFlight atomic.Int32
	quick := generateApart(t, plan, func(r *Request) (Answer, error) {
		defer inFlight.Add(-1)
		if n := inFlight.Add(1); n > poolSize {
			t.Errorf("%d requests are in flight", n)
		}
		if r.Table == "held" {
			time.Sleep(hold)
		}
		return Answer{Outcome: client.Done}, nil
	})[1]
	// The pool can pass 100 held requests a second. The line grows, and nobody jumps it.
	if waited := count(quick, func(s Sample) bool { return s.In(Pool) > hold }); waited < len(quick)/3 {
		t.Errorf("only %d of the other table's %d requests waited for the pool", waited, len(quick))
	}
}

func TestGameServersRetryWithinTheirQuota(t *testing.T) {
	t.Parallel()
	// Every request comes early enough for all its retries.
	rate := Ramp{{200 * time.Millisecond, 1000}, {200 * time.Millisecond, 0}}
	plan := Plan{Tables: []string{"t"}, Streams: []Stream{{Players: 100, Sizes: []int{100}, Rate: rate}}, Duration: time.Minute, GameServers: 1, PoolSize: 50}
	samples := generateApart(t, plan, func(*Request) (Answer, error) { return Answer{Outcome: client.Busy}, nil })[0]
	if retries := count(samples, func(s Sample) bool { return s.Attempt > 0 }); retries != retryQuota/failedCost {
		t.Errorf("%d retries among %d attempts", retries, len(samples))
	}
}

func TestRetriesFollowTheSDK(t *testing.T) {
	server := gameServer{counters: new(counters)}
	for _, c := range []struct {
		attempt     uint8
		answer      Answer
		least, most time.Duration
		cost        int64
	}{
		{0, Answer{Outcome: client.HotKey}, 0, time.Second, throttledCost},
		{2, Answer{Outcome: client.Unreachable}, 0, 100 * time.Millisecond, failedCost},
		{0, Answer{Outcome: client.Unknown, RetryAfter: 250 * time.Millisecond}, 250 * time.Millisecond, 250 * time.Millisecond, failedCost},
		{3, Answer{Outcome: client.HotKey}, 0, 0, 0},
		{0, Answer{Outcome: client.Rejected}, 0, 0, 0},
	} {
		if pause, cost := server.retry(c.attempt, 0, c.answer); pause < c.least || pause > c.most || cost != c.cost {
			t.Errorf("attempt %d, %v: a pause of %v, costing %d", c.attempt, c.answer.Outcome, pause, cost)
		}
	}
	server.retry(1, failedCost, Answer{Outcome: client.Done})
	server.retry(0, 0, Answer{Outcome: client.Done})
	if spent := server.quotaSpent.Load(); spent != throttledCost+failedCost-1 {
		t.Errorf("after a retry and a first attempt succeeded, %d is spent", spent)
	}
}
