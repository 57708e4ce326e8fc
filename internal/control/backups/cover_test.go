package backups

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/backup/agent"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/sys/wait"
)

// A restlessTable is cut up afresh, and given other leaders, every few seconds. Control hears of that late.
type restlessTable struct {
	mu           sync.Mutex
	dice         *rand.Rand
	truth, known *keyspace.Map[string]
	paused       string
	busy         map[string]int
	busiest      int
	done         []keyspace.Range
}

func (r *restlessTable) reshape() {
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes := []string{"a", "b", "c", "d"}
	r.known, r.truth, r.paused = cmp.Or(r.truth, new(keyspace.Map[string])), new(keyspace.Map[string]), nodes[r.dice.IntN(4)]
	nodes[slices.Index(nodes, r.paused)] = ""
	for _, span := range keyspace.All.Divide(1 + r.dice.IntN(40)) {
		r.truth.Set(span, nodes[r.dice.IntN(4)])
	}
}

func (r *restlessTable) leaders(context.Context) (*keyspace.Map[string], error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	known := r.known
	r.known = r.truth
	return known, nil
}

func (r *restlessTable) step(ctx context.Context, address string, hashes keyspace.Range) (uint64, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy[address]++
	r.busiest = max(r.busiest, r.busy[address])
	takes := time.Duration(r.dice.IntN(1000)) * time.Millisecond
	if address == r.paused {
		takes = 24 * time.Hour
	}
	r.mu.Unlock()
	answered := wait.For(ctx, takes)
	r.mu.Lock()
	r.busy[address]--
	for span, leader := range r.truth.Overlapping(keyspace.Range{First: hashes.First, Last: hashes.First}) {
		if answered && leader == address {
			hashes.Last = hashes.First + min(min(hashes.Last, span.Last)-hashes.First, 1<<58)
			r.done = append(r.done, hashes)
			return hashes.Last, nil
		}
	}
	return 0, errors.New("it doesn't lead that partition")
}

func TestEveryHashIsDoneOnceThroughSplitsMergesAndFailovers(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			table := &restlessTable{dice: rand.New(rand.NewPCG(seed, 0)), busy: map[string]int{}}
			table.reshape()
			table.reshape()
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			go func() {
				for wait.For(ctx, 3*time.Second) {
					table.reshape()
				}
			}()
			if err := (&coverage{leaders: table.leaders, step: table.step, note: func(error) {}}).run(ctx); err != nil {
				t.Fatalf("seed %d: %v", seed, err)
			}
			slices.SortFunc(table.done, func(a, b keyspace.Range) int { return cmp.Compare(a.First, b.First) })
			next := uint64(0)
			for _, hashes := range table.done {
				if hashes.First != next {
					t.Fatalf("seed %d: %v follows %x", seed, hashes, next-1)
				}
				next = hashes.Last + 1
			}
			if next != 0 || len(table.done) == 0 || table.busiest > agent.CallsAtOnce {
				t.Fatalf("seed %d: done below %x, with up to %d calls on a node", seed, next, table.busiest)
			}
		})
	}
}

func TestAJobThatOnlyWaitsItsTurnIsNotHeldUpByAnOldFailure(t *testing.T) {
	for _, atANode := range []int32{0, 1} {
		synctest.Test(t, func(t *testing.T) {
			var problem error
			c := &coverage{note: func(err error) { problem = err }}
			failure := errors.New("the store gave no answer")
			c.leaders = func(context.Context) (*keyspace.Map[string], error) {
				leaders := new(keyspace.Map[string])
				leaders.Set(keyspace.All, "node")
				return leaders, nil
			}
			c.step = func(ctx context.Context, _ string, _ keyspace.Range) (uint64, error) {
				if err := failure; err != nil {
					failure = nil
					time.Sleep(time.Minute)
					return 0, err
				}
				c.calling.Add(atANode)
				<-ctx.Done()
				return 0, ctx.Err()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			if c.run(ctx); (problem != nil) != (atANode > 0) {
				t.Errorf("with %d calls at nodes, its problem is %v", atANode, problem)
			}
		})
	}
}

// H1006. A new table has no leaders at first, and its one step may then take longer than restore-all's patience.
func TestALongStepIsHeldUpOnlyWhileItKeepsFailing(t *testing.T) {
	for name, test := range map[string]struct {
		plans, steps int // that fail
		failAfter    time.Duration
		clearWithin  time.Duration // or never
	}{
		"a plan fails": {plans: 1, clearWithin: time.Second}, "a step fails": {steps: 1, clearWithin: 30 * time.Second},
		"the store is silent": {steps: 1000, failAfter: 2*time.Minute + time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Minute)
			defer cancel()
			began, noted, cleared := time.Now(), false, time.Duration(0)
			c := &coverage{note: func(err error) {
				if noted = noted || err != nil; noted && err == nil {
					cleared = cmp.Or(cleared, time.Since(began))
				}
			}}
			c.leaders = func(context.Context) (*keyspace.Map[string], error) {
				leaders := new(keyspace.Map[string])
				if leaders.Set(keyspace.All, "a"); test.plans > 0 {
					test.plans--
					return nil, errNoLeader
				}
				return leaders, nil
			}
			c.step = func(ctx context.Context, _ string, _ keyspace.Range) (uint64, error) {
				c.calling.Add(1)
				defer c.calling.Add(-1)
				if test.steps--; test.steps < 0 {
					<-ctx.Done()
				}
				wait.For(ctx, test.failAfter)
				return 0, errors.New("it has failed")
			}
			if _ = c.run(ctx); !noted || cleared > test.clearWithin || cleared == 0 && test.clearWithin > 0 {
				t.Errorf("when %s, the problem is cleared after %v", name, cleared)
			}
		})
	}
}
