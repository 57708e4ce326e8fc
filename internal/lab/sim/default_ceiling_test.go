//go:build !race

package sim

import (
	"fmt"
	"testing"

	"heatsink/internal/rpc/wire"
)

// These are the sizes that a ceiling of 500 never serves (H164, H165), and the largest that there can be.
func TestTheDefaultCeilingServesTheLargestTransactions(t *testing.T) {
	for _, c := range []struct{ tables, items, kib int }{{1, 1, 390}, {1, 60, 25}, {2, 2, 300}, {1, 10, 390}, {1, 100, 39}} {
		t.Run(fmt.Sprintf("%dx%dx%d", c.tables, c.items, c.kib), func(t *testing.T) {
			playMarketIn(t, *first, Cluster{Nodes: 3, Routers: 1, Ceiling: 10_000}, 1000, func(m market) {
				if reply := m.putAll("all", c.kib, m.idleTables(c.tables, c.items, 4000)); reply.Status != wire.Reply_DONE {
					t.Errorf("it was refused as %v", reply.Refusal)
				}
			})
		})
	}
}
