package partition

import (
	"fmt"
	"slices"
	"testing"

	"heatsink/internal/data/expr"
	"heatsink/internal/rpc/wire"
)

// decide runs a transaction within one partition. It returns the first item's answer, and the size of the log entry.
func (t *table) decide(token string, writes []write) (result *wire.StepResult, entryBytes int) {
	p := t.parts[0]
	basis := BasisOf(p.state, t.now().UnixMilli())
	var requests []*wire.Request
	var each []*Evaluation
	for i, w := range writes {
		req := w.as(token).request()
		req.Step = &wire.Step{Role: wire.Step_DECIDE, Digest: 1, OtherDigest: 2}
		requests = append(requests, req)
		first := requests[0].Step
		first.Reasons, first.Positions, first.Others = append(first.Reasons, 0), append(first.Positions, byte(i)), make([]*wire.Step_Item, i)
	}
	for _, req := range requests {
		stored, _ := p.disk.Get(Place(7, req.Hash, req.Key))
		each = append(each, new(basis.EvaluateOn(p.disk, req, Item{Row: stored}, unlimited, unlimited)))
	}
	entry := basis.Together(requests, each)
	entryBytes = entry.SizeVT()
	p.apply(&wire.Command{Kind: &wire.Command_Write{Write: entry}})
	result = new(wire.StepResult)
	return must(result, result.UnmarshalVT(each[0].Body)), entryBytes
}

// fill gives one key so many items of a size, and returns a write for each.
func (t *table) fill(items, size int, change func(write) write) (writes []write) {
	for i := range items {
		t.decide("", []write{put(keyOf(1, i), padding(size))})
		writes = append(writes, change(increment(keyOf(1, i)).returning(wire.Write_NONE)))
	}
	return writes
}

func TestATransactionThatRewritesTooMuchStaysRejected(t *testing.T) {
	tb, unchanged := newTable(), func(w write) write { return w }
	first, _ := tb.decide("token", tb.fill(45, 390<<10, unchanged))
	late, _ := tb.decide("token", tb.fill(45, 1, unchanged))
	if !wire.Reasons(first.Reasons).Any() || late.Status != wire.StepResult_REPLAYED || !slices.Equal(late.Reasons, first.Reasons) {
		t.Errorf("got %v %v, and with small items %v %v", first.Status, first.Reasons, late.Status, late.Reasons)
	}
}

func TestACancellationsEntryIsBounded(t *testing.T) {
	tb := newTable()
	result, size := tb.decide("token", tb.fill(100, 390<<10, func(w write) write {
		w = w.when(expr.Exists, "absent")
		w.ReturnOldOnFailure = true
		return w
	}))
	if size > maxReturnedBytes+1<<20 || len(result.Reasons) != 100 || slices.Contains(result.Reasons, 0) {
		t.Errorf("the entry has %d bytes, and the reasons %v", size, result.Reasons)
	}
}

func TestARetryWhoseRecordsFitNoReplyIsSentBack(t *testing.T) {
	tb := newTable()
	writes := tb.fill(45, 390<<10, func(w write) write {
		w = w.when(expr.Exists, "absent")
		w.ReturnOldOnFailure = true
		return w
	})
	tb.decide("token", writes)
	if retry, _ := tb.decide("token", writes); retry.Status != wire.StepResult_TOO_LARGE {
		t.Errorf("got %v", retry.Status)
	}
}

// The lock's attempt may have committed at an anchor that can no longer be asked.
func TestABarWaitsForALockUnderItsID(t *testing.T) {
	p := newTable().parts[0]
	basis, prepare := BasisOf(p.state, 0), increment(keyOf(1, 1)).as("token").request()
	prepare.Step = &wire.Step{Role: wire.Step_PREPARE, Attempt: 1}
	locked := Item{}.After(basis.EvaluateOn(p.disk, prepare, Item{}, unlimited, unlimited).Command)
	for id, waits := range map[string]bool{"token": true, "another": false} {
		bar := &wire.Request{Kind: wire.Request_PROBE, Hash: prepare.Hash, Key: prepare.Key, RequestId: []byte(id), Bar: wire.Refusal_BUSY}
		if e := basis.EvaluateOn(p.disk, bar, locked, 0, unlimited); e.Waits != waits || (e.Command == nil) != waits {
			t.Errorf("a bar of %q: %+v", id, e)
		}
	}
}

func TestCopiesForIndexesGetNoTransactionRejected(t *testing.T) {
	tb, indexed := newTable(), &wire.Table{PartitionKey: &wire.KeyAttribute{Name: "p", Type: "N"}, SortKey: &wire.KeyAttribute{Name: "s", Type: "N"}}
	for i := range 5 {
		indexed.Indexes = append(indexed.Indexes, &wire.Index{Name: fmt.Sprint(i), SortKey: "n", SortType: "N", Projection: wire.Index_INCLUDE, Included: []string{"z"}})
	}
	tb.parts[0].state.Settings.Indexed = indexed.Indexed()
	var writes []write
	for i := range 100 {
		writes = append(writes, put(keyOf(1, i), number("n", 1), number("other", 1), padding(30_000)))
	}
	if result, size := tb.decide("token", writes); result.Status != wire.StepResult_TOO_LARGE || size > 10_000 {
		t.Errorf("got %v, and an entry of %d bytes", result.Status, size)
	}
}
