package torture

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// Splitter returns a script that splits the busy tables at about the given interval.
// A split that fails under a fault is no breach, so errors are dropped; Reshaped counts what happened.
func (r *Rig) Splitter(interval time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		rng := rand.New(rand.NewPCG(r.seed, 2<<32))
		for wait.For(ctx, interval/2+time.Duration(rng.Int64N(int64(interval)))) {
			crowd := pick(rng, r.busy)
			r.splitNear(ctx, rng, crowd.Table, pick(rng, crowd.Keys))
		}
	}
}

// splitNear splits a little to one side of a key, so that its partition can be split again.
func (r *Rig) splitNear(ctx context.Context, rng *rand.Rand, table, key string) {
	hash, err := r.Hash(ctx, table, key)
	if hash ^= client.Hash(rng.Uint64() >> rng.IntN(32)); err == nil {
		_, _ = r.Describe(ctx, table)
		_ = r.Operator.Split(ctx, table, hash)
	}
}

// Merger returns a script that merges a busy key's partition with one of its neighbours, at about the given interval.
// Like a split, a merge may fail. It is given time for the moves that it needs.
func (r *Rig) Merger(interval time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		rng := rand.New(rand.NewPCG(r.seed, 4<<32))
		for wait.For(ctx, interval/2+time.Duration(rng.Int64N(int64(interval)))) {
			crowd := pick(rng, r.busy)
			r.mergeAround(ctx, rng, crowd.Table, pick(rng, crowd.Keys))
		}
	}
}

func (r *Rig) mergeAround(ctx context.Context, rng *rand.Rand, table, key string) {
	hash, err := r.Hash(ctx, table, key)
	if err != nil {
		return
	}
	if p, err := r.Locate(ctx, table, hash); err == nil {
		_ = r.Operator.Merge(ctx, table, pick(rng, []client.Hash{p.FirstHash, p.LastHash + 1}))
	}
}

// Mover returns a script that keeps replicas moving, by draining one node after another for the given time.
func (r *Rig) Mover(each time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		rng := rand.New(rand.NewPCG(r.seed, 3<<32))
		for wait.For(ctx, each/4) {
			if r.noDrains.Load() {
				continue
			}
			partitions, _ := r.Describe(ctx, pick(rng, r.busy).Table)
			if len(partitions) == 0 {
				continue
			}
			if replicas := pick(rng, partitions).Replicas; len(replicas) > 0 {
				r.drain(ctx, pick(rng, replicas), each)
			}
		}
	}
}

func (r *Rig) drain(ctx context.Context, node string, period time.Duration) {
	which := map[string]string{"Node": node}
	_ = r.Operator.Call(ctx, client.Operator+"DrainNode", which, nil)
	wait.For(ctx, period)
	undoing, cancel := context.WithTimeout(context.WithoutCancel(ctx), recoveryLimit)
	defer cancel()
	_ = workload.Until(undoing, func() error { return r.Operator.Call(undoing, client.Operator+"UndrainNode", which, nil) })
}

// shapes follows the partitions of every table, to show that splits, merges and moves really happened.
type shapes struct {
	mu       sync.Mutex
	first    map[string]int      // by table, its partitions when first seen
	last     map[string]int      // and when last seen
	replicas map[string][]string // by partition, for every one that was ever seen
	moves    int
}

func (s *shapes) note(table string, partitions []client.Partition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first == nil {
		s.first, s.last, s.replicas = map[string]int{}, map[string]int{}, map[string][]string{}
	}
	ids := map[string]bool{} // a parent may stand in for several of its pieces
	for _, p := range partitions {
		ids[p.ID] = true
		for _, node := range p.Replicas {
			if before := s.replicas[p.ID]; before != nil && !slices.Contains(before, node) {
				s.moves++
			}
		}
		s.replicas[p.ID] = p.Replicas
	}
	if len(ids) > 0 {
		s.first[table], s.last[table] = cmp.Or(s.first[table], len(ids)), len(ids)
	}
}

// Reshaping is how many partitions have come by splits and gone by merges, and how many replicas were replaced.
type Reshaping struct{ Splits, Merges, Moves int }

func (c Reshaping) String() string {
	return fmt.Sprintf("splits %d, merges %d, replicas moved %d", c.Splits, c.Merges, c.Moves)
}

func (s *shapes) counts() Reshaping {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := Reshaping{len(s.replicas), len(s.replicas), s.moves}
	for table, first := range s.first {
		c.Splits, c.Merges = c.Splits-first, c.Merges-s.last[table]
	}
	return c
}
