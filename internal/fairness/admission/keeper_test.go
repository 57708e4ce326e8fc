package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// A neighbour is one of two nodes, whose messages arrive at the next step.
type neighbour struct {
	*lone
	sent []func(to *admission.Gate, now time.Duration)
	name string
}

func newNeighbour(name string, boot uint64) *neighbour {
	n := &neighbour{lone: newLone(1, 1), name: name}
	n.gate = admission.New(admission.Config{Address: name, Boot: boot, Hints: new(heat.Bulletin)}, n)
	return n
}

func (n *neighbour) Send(_ string, table uint64, m *wire.AdmissionMessage) {
	n.sent = append(n.sent, func(to *admission.Gate, now time.Duration) { to.Receive(now, n.name, table, m) })
}

func (n *neighbour) step(other *neighbour) {
	n.pass(time.Millisecond)
	for _, deliver := range n.sent {
		deliver(other.gate, n.now)
	}
	n.sent = nil
}

func (n *neighbour) lead(table uint64, r keyspace.Range) *admission.Table {
	t := n.gate.Table(table)
	t.Configure(0, &wire.Settings{Version: 1, ReadBudget: 1000, WriteBudget: 1000, Ceiling: 1000})
	t.SetDirectory(&wire.Directory{Version: 1, Hosts: []string{"a", "b"}, PoolHomes: []string{"b"}})
	t.Lead(0, &wire.Descriptor{Id: r.First + 1, First: r.First, Last: r.Last}, 0, nil)
	return t
}

// When a node dies, its followers are asked for the pools of many tables before they have been elected to keep them.
func TestAsksForPoolsThatANodeDoesNotKeepHoldUpNoOtherTable(t *testing.T) {
	const top, orphans, bystander = 1<<64 - 1, 40, 100
	a, b := newNeighbour("a", 1), newNeighbour("b", 2)
	run := func(length time.Duration) {
		for range length / time.Millisecond {
			a.step(b)
			b.step(a)
		}
	}
	for table := range uint64(orphans) {
		a.lead(table, keyspace.Range{First: top, Last: top}).Admit(a.now, new(admission.Ticket), write(top, 1))
	}
	run(10 * time.Millisecond)

	b.lead(bystander, keyspace.Range{First: 0, Last: top - 1})
	ticket := new(admission.Ticket)
	a.lead(bystander, keyspace.Range{First: top, Last: top}).Admit(a.now, ticket, write(top, 1))
	began := a.now
	for ; a.now < began+3*time.Second; run(time.Millisecond) {
		if _, resolved := a.resolved[ticket]; resolved {
			break
		}
	}
	if d, resolved := a.resolved[ticket]; !resolved || d.Verdict != admission.Admitted || a.now-began > 20*time.Millisecond {
		t.Errorf("after %v, a table whose pool is well has %+v (resolved: %v)", a.now-began, d, resolved)
	}
}
