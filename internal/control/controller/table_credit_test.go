package controller

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestGrantedCreditIsSentUntilItArrives(t *testing.T) {
	players, m, _ := placedTable(t)
	var sent []uint32
	c := &splitCredit{
		wanting: map[*table]struct{}{}, tables: newTableSet(m.out, newChangelog()),
		ask: func(_ time.Duration, _ *partition, op *wire.AdminOp) { sent = append(sent, op.GetSetSplitCredit()) },
	}
	c.tables.load(players)
	spent := amended(players.at(0), func(d *wire.Descriptor) { d.SplitCredit = 0 })
	spent.WantsCredit = true
	m.observe(0, players, spent, true)
	c.want(players)
	c.review(0)
	if c.review(0); len(sent) != 2 || sent[0] == 0 || sent[0] != sent[1] {
		t.Fatalf("sent %v, want the same grant twice", sent)
	}

	m.observe(0, players, amended(players.at(0), func(d *wire.Descriptor) { d.SplitCredit = sent[0] }), true)
	if c.review(0); len(sent) != 2 || len(c.wanting) > 0 {
		t.Errorf("once it had arrived: sent %v, and %d tables want more", sent, len(c.wanting))
	}
}
