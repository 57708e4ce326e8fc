package controller

import (
	"slices"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestADirectoryIsSentOnlyWhenItChanges(t *testing.T) {
	players, m, nodes := placedTable(t)
	ds := &directories{stale: map[*table]struct{}{}, tables: newTableSet(m.out, newChangelog()), nodes: nodes, placement: m.placement}
	players.Directory = ds.build(players, 1)
	ds.tables.add(players)
	expect := func(version uint64, to ...string) {
		t.Helper()
		ds.invalidate(players)
		ds.flush(0)
		var got []string
		for _, c := range m.out.take().Commands {
			got = append(got, c.Address)
		}
		if !slices.Equal(got, to) || players.Directory.Version != version {
			t.Errorf("sent version %d to %v, want %d to %v", players.Directory.Version, got, version, to)
		}
	}
	expect(1)

	nodes.heard(0, reportFrom("d", true))
	m.observe(0, players, amended(players.at(0), func(d *wire.Descriptor) { d.Members = append(d.Members, &wire.Member{Address: "d"}) }), true)
	expect(2, "a", "b", "c", "d")

	ds.check(0, "b", players, 1)
	expect(2, "b")
	ds.check(0, "b", players, 7) // the catalog was rolled back
	expect(8, "a", "b", "c", "d")
}
