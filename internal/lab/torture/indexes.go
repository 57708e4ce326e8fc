package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"heatsink/internal/lab/workload"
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
	r.ladders = l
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
