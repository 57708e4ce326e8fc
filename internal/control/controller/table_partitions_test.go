package controller

import (
	"math/rand/v2"
	"slices"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// placedTable returns a table of one partition, on the nodes a, b and c.
func placedTable(t *testing.T) (*table, *partitionMap, *nodeSet) {
	nodes, table := testNodes("a", "b", "c"), bareTable(1, "players")
	m := &partitionMap{tables: newTableSet(nil, nil), history: newHistory(new(outbox)), placement: nodes.placement, out: nodes.out}
	if err := m.place(table, 0, nodes, rand.New(rand.NewPCG(1, 2))); err != nil {
		t.Fatal(err)
	}
	m.out.take()
	return table, m, nodes
}

func (t *table) at(hash uint64) *partition {
	p, _ := t.partitions.Get(hash)
	return p
}

// amended is a leader's word that p, changed like this, has entered a new generation.
func amended(p *partition, change func(*wire.Descriptor)) *wire.PartitionStatus {
	desc := p.route.Desc.CloneVT()
	desc.Generation++
	change(desc)
	return &wire.PartitionStatus{Route: &wire.Route{Desc: desc, Leader: 1, Term: 1}, Leading: true}
}

func TestAParentIsAPlaceholderOnBothSidesOfAPiece(t *testing.T) {
	table, m, _ := placedTable(t)
	parent := &wire.PartitionStatus{Route: table.at(0).route}
	seen := m.observe(0, table, amended(table.at(0), func(d *wire.Descriptor) { d.First, d.Last = 10, 19 }), true)
	m.observe(0, table, parent, true) // late, and no news

	var placeholders []bool
	for p := range table.all() {
		placeholders = append(placeholders, p.isPlaceholder())
	}
	if !slices.Equal(placeholders, []bool{true, false, true}) || table.at(10).span != (keyspace.Range{First: 10, Last: 19}) {
		t.Errorf("placeholders %v, around %v", placeholders, table.at(10).span)
	}
	if seen != (observation{current: true, split: true}) {
		t.Errorf("a split brought %+v", seen)
	}
}

func TestALateAnswerDoesNotUndoAReport(t *testing.T) {
	table, m, _ := placedTable(t)
	answer := amended(table.at(0), func(*wire.Descriptor) {})
	report := answer.CloneVT()
	report.Bytes = 100
	m.observe(0, table, report, true)
	if m.observe(0, table, answer, false); table.at(0).bytes != 100 {
		t.Errorf("it has %d bytes", table.at(0).bytes)
	}
}
