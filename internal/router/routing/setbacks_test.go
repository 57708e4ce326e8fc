package routing

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestEachRefusalAndLongWaitIsTracedToItsNodeAndCause(t *testing.T) {
	b := newBench(500)
	table := b.table(1)
	var all tally
	if b.run(time.Second, b.offer(table, 0, 300, &all)); len(b.Setbacks.Take()) > 0 {
		t.Fatal("there were setbacks in calm")
	}
	b.run(8*time.Second, b.offer(table, 0, 1000, &all))
	counts := map[Cause]int{}
	for _, s := range b.Setbacks.Take() {
		if counts[s.Cause] += s.Count; s.Node != "a" || s.Table != 1 || s.Window <= 0 {
			t.Errorf("%+v", s)
		}
	}
	if refused := all.refused[wire.Refusal_BUSY]; refused == 0 || counts[lineCut]+counts[lineStood]+counts[lineTooSlow] != refused || counts[waitedLine] == 0 {
		t.Errorf("%d were refused, and these traced: %v", refused, counts)
	}

	b.run(2*time.Second, func() {})
	b.Setbacks.Take()
	b.deaf = true
	b.send(table, 0, &all)
	b.run(700*ms, func() {})
	b.deaf = false
	b.run(100*ms, func() {})
	if got := b.Setbacks.Take(); len(got) != 1 || got[0].Cause != waitedForNode || got[0].Longest < 700*ms {
		t.Errorf("after a stall: %+v", got)
	}
}
