package shard

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

func TestABackupHoldsAKeyAsItWasAtOneMomentThoughALockStraddlesItsCut(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a, cut, anchor := st.actors["a"], &wire.Cut{Number: 1, Stage: wire.Cut_KEPT}, &wire.Party{Table: testTable + 1}
	keyOf := func(name string) item.Key { return append(slices.Clone(testKey), name...) }
	write := func(name string, step *wire.Step) *wire.Request {
		req := st.increment(1)
		req.Key, req.Units, req.Step = keyOf(name), 2, step
		return req
	}
	st.do(write("prize", &wire.Step{Role: wire.Step_PREPARE, Attempt: 7, Anchor: anchor}))
	a.do(func() { st.holder("a", 1).lead.cutter.want(cut) })
	st.run(20 * time.Millisecond)

	late := st.send("a", write("late", &wire.Step{Role: wire.Step_DECIDE, Attempt: 8, Cuts: &wire.CutNumbers{Table: 1}, PatienceMs: 1000}))
	st.do(write("ticket", nil))
	if st.run(20 * time.Millisecond); late.reply != nil {
		t.Errorf("a transaction that the backup must lack went before one that it will hold: %v", late.reply)
	}
	st.do(&wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_WRITE, Key: keyOf("prize"), Step: &wire.Step{Role: wire.Step_COMMIT, Attempt: 7}})
	st.do(write("after", nil))
	if st.run(20 * time.Millisecond); late.reply == nil || late.reply.Status != wire.Reply_DONE {
		t.Errorf("once the lock had gone, that transaction got %v", late.reply)
	}

	var held []string
	a.do(func() {
		a.shard.SnapshotItems(st.now, testTable, keyspace.All, cut, func(s *partition.Snapshot, err error) {
			must(err)
			defer s.Close()
			s.Each(func(e item.Entry, _ int) bool { held = append(held, string(e.Key[len(testKey):])); return true })
		})
	})
	if st.run(time.Second); !slices.Equal(held, []string{"prize", "ticket"}) {
		t.Errorf("the backup holds %q", held)
	}
}

func TestStepsThatWaitForABackupAreNotTakenForACrowd(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	anchor := &wire.Party{Table: testTable + 1}
	st.prepare(1, 100, anchor)
	st.actors["a"].do(func() { st.holder("a", 1).lead.cutter.want(&wire.Cut{Number: 1, Stage: wire.Cut_KEPT}) })
	st.run(20 * time.Millisecond)
	for i := range byte(2 * standingWaiters) {
		req := st.increment(1)
		req.Key, req.Units = append(slices.Clone(testKey), i), 2
		req.Step = &wire.Step{Role: wire.Step_PREPARE, Attempt: 1 + uint64(i), Anchor: anchor, Cuts: &wire.CutNumbers{Table: 1}, PatienceMs: 2000}
		sent := st.send("a", req)
		if st.run(25 * time.Millisecond); sent.reply != nil {
			t.Fatalf("step %d got %v", i, sent.reply)
		}
	}
}
