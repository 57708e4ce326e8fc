package torture

import (
	"context"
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
			hash, err := r.Hash(ctx, crowd.Table, pick(rng, crowd.Keys))
			// A little to one side of a busy key, so that its partition can be split again.
			if hash ^= client.Hash(rng.Uint64() >> rng.IntN(32)); err == nil {
				_, _ = r.Describe(ctx, crowd.Table)
				_ = r.Operator.Split(ctx, crowd.Table, hash)
			}
		}
	}
}

// Mover returns a script that keeps replicas moving, by draining one node after another for the given time.
func (r *Rig) Mover(each time.Duration) func(context.Context) {
	return func(ctx context.Context) {
		rng := rand.New(rand.NewPCG(r.seed, 3<<32))
		for wait.For(ctx, each/4) {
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

// shapes follows the partitions of every table, to show that splits and moves really happened.
type shapes struct {
	mu       sync.Mutex
	first    map[string]int      // by table, its partitions when first seen
	splits   map[string]int      // by table
	replicas map[string][]string // by partition
	moves    int
}

func (s *shapes) note(table string, partitions []client.Partition) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.first == nil {
		s.first, s.splits, s.replicas = map[string]int{}, map[string]int{}, map[string][]string{}
	}
	if s.first[table] == 0 {
		s.first[table] = len(partitions)
	}
	s.splits[table] = max(s.splits[table], len(partitions)-s.first[table])
	for _, p := range partitions {
		for _, node := range p.Replicas {
			if before := s.replicas[p.ID]; before != nil && !slices.Contains(before, node) {
				s.moves++
			}
		}
		s.replicas[p.ID] = p.Replicas
	}
}

func (s *shapes) counts() (splits, moves int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.splits {
		splits += n
	}
	return splits, s.moves
}
