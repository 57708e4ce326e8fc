package controller

import (
	"maps"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// The pieces are too few to upset the balance of a cluster that holds many idle partitions.
func TestATableWhoseBudgetIsRaisedIsSpread(t *testing.T) {
	for name, meanwhile := range map[string]func(*world){
		"nothing else happens": func(*world) {},
		"control fails over":   (*world).failOver,
		"for a while no node welcomes a leader": func(w *world) {
			for range 10 {
				for _, h := range w.hosts {
					w.placement.SetBadLink(h.id.Address, w.clock)
				}
				w.run(time.Second)
			}
			w.run(2 * time.Minute)
		},
	} {
		const nodes, pieces = 6, 16
		w := newWorld(t, nodes)
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("others", 1, "heatsink:partitions", "1200")))
		id := w.activeTable("players", 1).Id
		w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", Billing: &wire.Billing{ReadUnits: 2000, WriteUnits: 2000}}))
		w.run(2 * time.Second)
		groups := []*group{w.group(id, 0)}
		for len(groups) < pieces {
			for _, g := range groups {
				upper := w.split(g)
				upper.leader, upper.term = g.leader, g.term
				groups = append(groups, upper)
			}
		}
		meanwhile(w)
		w.run(15 * time.Second)
		led, held := map[string]int{}, map[string]int{}
		for _, g := range groups {
			led[w.leader(g).Address]++
			for _, m := range g.desc.Members {
				held[m.Address]++
			}
		}
		if slices.Max(slices.Collect(maps.Values(led))) > 3 || slices.Max(slices.Collect(maps.Values(held))) > 9 || len(w.enlargements.byTable) > 0 {
			t.Errorf("if %s, the nodes lead %v and hold %v, and %d tables are still being spread", name, led, held, len(w.enlargements.byTable))
		}
	}
}
