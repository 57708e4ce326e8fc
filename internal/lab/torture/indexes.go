package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// Ladders adds a table with local indexes, and returns a script that writes to it, reshapes it, and compares it with them.
// Verdict compares once more.
func (r *Rig) Ladders(ctx context.Context) (func(context.Context), error) {
	l := &workload.Ladders{Client: r.Operator, Table: fmt.Sprint("ladders-", r.seed), Keys: workload.Keys("ladder", 6)}
	creating, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := l.Create(creating, r.ceiling); err != nil {
		return nil, err
	}
	r.indexed = append(r.indexed, indexedTable{l, history.IndexesExact, []string{l.Table}})
	return func(ctx context.Context) {
		var reshaping sync.WaitGroup
		defer reshaping.Wait()
		reshaping.Go(func() {
			for rng := rand.New(rand.NewPCG(r.seed, 5<<32)); wait.For(ctx, splitInterval); {
				r.splitNear(ctx, rng, l.Table, pick(rng, l.Keys))
				r.mergeAround(ctx, rng, l.Table, pick(rng, l.Keys))
			}
		})
		// A turn takes some 16 write units and 30 read units, so together they stay under the budget.
		l.Play(ctx, r.seed, time.Duration(len(l.Keys))*45*time.Second/time.Duration(r.ceiling))
	}, nil
}

// Leagues is Ladders for a table with global indexes. Its script reshapes those too, and keeps adding and deleting another.
func (r *Rig) Leagues(ctx context.Context) (func(context.Context), error) {
	l := &workload.Leagues{Client: r.Operator, Table: fmt.Sprint("leagues-", r.seed), Clients: 3}
	creating, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := l.Create(creating, r.ceiling/2); err != nil {
		return nil, err
	}
	names := []string{l.Table}
	for _, x := range workload.LeagueIndexes {
		names = append(names, wire.HiddenName(l.Table, x.Name))
	}
	r.indexed = append(r.indexed, indexedTable{l, history.IndexesCatchUp, names})
	return func(ctx context.Context) {
		var reshaping sync.WaitGroup
		defer reshaping.Wait()
		for i, name := range names {
			reshaping.Go(func() {
				for rng := rand.New(rand.NewPCG(r.seed, 8<<32+uint64(i))); wait.For(ctx, splitInterval); {
					r.reshapeAnywhere(ctx, rng, name)
				}
			})
		}
		l.Play(ctx, r.seed, 250*time.Second/time.Duration(r.ceiling), r.ceiling/2)
	}, nil
}

// reshapeAnywhere splits a table or a global index at one hash, and merges it at another.
func (r *Rig) reshapeAnywhere(ctx context.Context, rng *rand.Rand, name string) {
	_ = r.Operator.Split(ctx, name, client.Hash(rng.Uint64()))
	if partitions, _ := r.Describe(ctx, name); len(partitions) > 1 {
		_ = r.Operator.Merge(ctx, name, pick(rng, partitions[1:]).FirstHash)
	}
}

// An indexedTable stays out of the history, since its items aren't of that form. Its own clients check it.
type indexedTable struct {
	clients interface {
		Verdict(context.Context) (comparisons int, differences []string)
	}
	promise history.Promise
	names   []string // its own, and those of its global indexes
}
