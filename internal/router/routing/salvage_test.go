package routing

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// D1000. The leader is silent, and a node that is to get a replica says that it leads what it held before a salvage.
func TestNoAnswerCountsFromAReplicaThatASalvageHasOverruled(t *testing.T) {
	const ours = wire.SalvageLeap + 2
	for theirs, served := range map[uint64]int{4: 0, ours - 1: 1} {
		b, got := newBench(10_000), new(tally)
		table := b.NewTable(1, []*wire.Route{route(1, keyspace.All, ours, "a", "b", "c")})
		b.paused, b.deposed = "a", []*wire.Route{route(2, keyspace.All, theirs, "b", "c", "d")}
		b.send(table, 7, got)
		if b.run(5*time.Second, func() {}); got.served != served || got.served+len(got.refused) != 1 {
			t.Errorf("from generation %d: %+v", theirs, got)
		}
	}
}
