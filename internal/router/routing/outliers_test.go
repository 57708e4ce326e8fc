package routing

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// ledBy returns a table for each node.
func (b *bench) ledBy(nodes ...string) (tables []*Table) {
	b.allLead = true
	for i, leader := range nodes {
		tables = append(tables, b.NewTable(uint64(i+1), []*wire.Route{route(1, keyspace.All, 1, leader)}))
	}
	return tables
}

func TestANodeThatAloneFallsBehindIsToldAndGetsTimeToHandOver(t *testing.T) {
	for name, c := range map[string]struct {
		othersGet int
		outlier   bool
	}{"alone": {20, true}, "with all others": {150, false}} {
		b := newBench(100)
		tables, all := b.ledBy("a", "b", "c"), new(tally)
		load := together(b.offer(tables[0], 0, 150, all), b.offer(tables[1], 0, c.othersGet, all), b.offer(tables[2], 0, c.othersGet, all))
		b.run(5*time.Second, load)
		if told := b.nodes["a"].window.fallsBehind(b.time); told != c.outlier || (all.refused == nil) != c.outlier {
			t.Errorf("%s: it is told: %v; %+v", name, told, all)
		}
		b.run(3*time.Second, load)
		all = new(tally)
		if b.run(2*time.Second, b.offer(tables[0], 0, 150, all)); all.refused == nil || all.longest > time.Second {
			t.Errorf("%s: an excess that lasts isn't refused promptly: %+v", name, all)
		}
	}
}

func TestANodeThatWorksOffABacklogDoesNotFallBehind(t *testing.T) {
	b := newBench(100)
	tables, all := b.ledBy("a", "b", "c"), new(tally)
	load := together(b.offer(tables[0], 0, 50, all), b.offer(tables[1], 0, 50, all), b.offer(tables[2], 0, 50, all))
	b.run(time.Second, load)
	b.run(400*ms, together(load, b.offer(tables[0], 0, 600, all)))
	b.run(4*time.Second, func() {
		if load(); b.nodes["a"].window.fallsBehind(b.time) {
			t.Fatalf("it is told so, with %d waiting", b.Stats(b.time).Queued)
		}
	})
}

func TestCallsLeaveANodesLineAsSoonAsTheirPartitionHasAnotherLeader(t *testing.T) {
	b := newBench(100)
	table, all := b.ledBy("a")[0], new(tally)
	b.run(1500*ms, b.offer(table, 0, 200, all))
	if b.nodes["a"].window.waiting() < 50 {
		t.Fatal("few wait")
	}
	table.Learn([]*wire.Route{route(1, keyspace.All, 2, "b", "a")})
	if b.run(2*reviewGap, func() {}); b.nodes["a"].window.waiting() > 0 {
		t.Errorf("%d still wait for the old one", b.nodes["a"].window.waiting())
	}
}
