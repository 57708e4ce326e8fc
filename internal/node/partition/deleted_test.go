package partition

import (
	"math"
	"testing"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/store/cached"
	"heatsink/internal/node/store/disk"
	"heatsink/internal/rpc/wire"
)

// A key is used as a queue, on the real engine.
func TestAQueryBehindDeletedItemsTakesNoMoreWorkThanItPaysFor(t *testing.T) {
	queryPastDeletedItems(t, 0)
}

// A fix may make the Query cheaper or dearer.
func TestAQueryAcrossDeletedItemsTakesNoMoreWorkThanItPaysFor(t *testing.T) {
	if knownbug.FailsSlowly(t, "F21", `behind \d+ deleted items`) {
		return
	}
	queryPastDeletedItems(t, 1)
}

// queryPastDeletedItems leaves so many items before the deleted ones, and one after them.
func queryPastDeletedItems(t *testing.T, before int) {
	const queue, fresh, deleted = 1, 2, 20_000
	engine := must(disk.Open(disk.Options{Dir: t.TempDir(), Cache: 64 << 20}))
	defer engine.Close()
	st, batch := newTable().parts[0].state, cached.New(engine, 0)
	do := func(w write) {
		req := w.request()
		stored, _ := batch.Get(Place(st.Desc.Table, req.Hash, req.Key))
		e := BasisOf(st, 0).Evaluate(batch, req, stored, 1, unlimited)
		Apply(batch, st, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}})
		batch.Commit()
	}
	for i := range deleted {
		do(put(keyOf(queue, i)))
		do(remove(keyOf(queue, i)))
	}
	// The fastest of many is the one that a busy machine has disturbed least.
	timePerUnit := func(key int) time.Duration {
		for i := range before {
			do(put(keyOf(key, i)))
		}
		do(put(keyOf(key, deleted)))
		keys, least := keyOf(key, 0).Partition().Prefixed(), time.Duration(math.MaxInt64)
		req := &wire.Request{Kind: wire.Request_QUERY, Hash: hashOf(keys.Start), Body: marshal(&wire.RangeRead{Start: keys.Start, End: keys.End})}
		for range 50 {
			began, walk := time.Now(), WalkOf(st.Desc.Table, req)
			batch.BeginWalk(walk)
			outcome, _ := ReadRange(engine, st.Desc, req, walk, budget.PageLimitsOf(500, 500), unlimited)
			batch.EndWalk(walk)
			least = min(least, time.Since(began)/time.Duration(outcome.Units))
		}
		return least
	}
	// Any request costs a node some 100 µs outside its store.
	if behind, usual := timePerUnit(queue), timePerUnit(fresh); behind > 5*(usual+100*time.Microsecond) {
		t.Errorf("a unit takes %v behind %d deleted items, and %v behind none", behind, deleted, usual)
	}
}
