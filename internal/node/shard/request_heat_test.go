package shard

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/rpc/wire"
)

func (st *stage) look(name string) (report *wire.HeatReport) {
	q := &wire.HeatQuestion{WallMs: st.now.Milliseconds(), Keys: 5}
	op := &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_DescribeHeat{DescribeHeat: q}}
	st.actors[name].shard.Admin(st.now, op, func(r *wire.AdminResult) { report = r.Heat })
	return report
}

func TestATableIsRecordedOnlyWhileSomebodyLooks(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	traffic := func() {
		for range 100 {
			st.do(st.increment(5))
			st.run(20 * time.Millisecond)
		}
	}
	traffic()
	if first := st.look("a"); len(first.Seconds) > 0 || len(first.Keys) != 1 || first.Keys[0].Name != "" {
		t.Fatalf("the first look found %v", first)
	}
	st.run(time.Second)
	traffic()
	st.run(time.Second)
	p := heatmap.Merge(&wire.HeatQuestion{Keys: 5}, []*wire.HeatReport{st.look("a")})
	var served float32
	for _, s := range p.Seconds {
		served += s.Writes.Served
	}
	if served != 100 || len(p.Keys) != 1 || p.Keys[0].Name != "k" || p.WriteBudget != 1e6 {
		t.Errorf("%v of 100 writes, a budget of %d and the keys %+v", served, p.WriteBudget, p.Keys)
	}

	st.run(time.Minute)
	s := st.actors["a"].shard
	if s.Report(st.now, &wire.NodeReport{}); s.tables.byID[testTable].recorder != nil {
		t.Error("still recording, a minute after the last look")
	}
}

func TestEveryReplicaRemembersASplitThroughARestart(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.admin(100, splitOp())
	st.do(st.increment(5)) // a sync, which takes the record with it
	st.run(time.Second)
	st.restart("b", nil)
	st.run(time.Second)
	for _, name := range st.names {
		if records := st.look(name).Splits.Records; len(records) != 1 || records[0].Pieces != 2 || !strings.Contains(records[0].Reason, "operator") {
			t.Errorf("%s remembers %v", name, records)
		}
	}
}

func TestAnIndexsWritesAreRecorded(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(5))
	leader := st.leader(5)
	st.look(leader)
	st.run(time.Second)
	part := &wire.FeedPart{Hash: 5, Key: st.increment(5).Key, Changes: []*wire.FeedChange{{Item: []byte("gone"), Units: 3}}}
	takeBatch(st.actors[leader].shard.server, leader, testTable, &wire.FeedBatch{Parts: []*wire.FeedPart{part}})
	st.run(2 * time.Second)
	var served float32
	for _, s := range heatmap.Merge(&wire.HeatQuestion{}, []*wire.HeatReport{st.look(leader)}).Seconds {
		served += s.Writes.Served
	}
	if served != 3 {
		t.Errorf("%v units of 3 are shown", served)
	}
}
