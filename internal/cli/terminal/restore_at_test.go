package terminal

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
)

func TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond(t *testing.T) {
	const latest = 0
	table := func(name, cluster string, first, last second) timeline {
		return timeline{TableName: name, Cluster: cluster, Own: cluster == "ours", CreationDateTime: float64(first - 10), Windows: []window{{first, last}}}
	}
	ended := func(t timeline) timeline {
		t.Ended = true
		return t
	}
	players, guilds, old := table("players", "ours", 100, 9000), table("guilds", "ours", 500, 8990), ended(table("old", "ours", 100, 200))
	staging, lost := table("players", "staging", 50, 9050), table("players", "lost", 50, 300)
	off := old
	off.TurnedOff = true
	outlived := old
	outlived.GoneAfter = 400
	deletedMuchLater := old
	deletedMuchLater.GoneAfter = 9000
	unbased := timeline{TableName: "brief", Cluster: "ours", Own: true, CreationDateTime: 300, Ended: true, GoneAfter: 400}
	misdated := guilds // by a control process whose clock was fast
	misdated.CreationDateTime, misdated.Listed = 9999, 491
	for _, c := range []struct {
		at        second
		timelines []timeline
		want      string
	}{
		{latest, []timeline{players, guilds, old, staging}, "8990 ours [guilds players] lacking []"},
		{latest, []timeline{players, off}, "9000 ours [players] lacking [old]"},
		{400, []timeline{players, outlived}, "400 ours [players] lacking [old]"},
		{401, []timeline{players, outlived}, "401 ours [players] lacking []"},
		{299, []timeline{players, unbased}, "299 ours [players] lacking [] gone <nil> later [brief]"},
		{350, []timeline{players, unbased}, "350 ours [players] lacking [brief]"},
		{401, []timeline{players, unbased}, "401 ours [players] lacking [] gone [brief]"},
		{latest, []timeline{lost, unbased}, "300 lost [players] lacking []"},
		{490, []timeline{players, misdated}, "490 ours [players] lacking [] gone <nil> later [guilds]"},
		{495, []timeline{players, misdated}, "495 ours [players] lacking [guilds]"},
		{8995, []timeline{players, misdated}, "8995 ours [players] lacking [guilds]"},
		{600, []timeline{misdated, staging}, "600 ours [guilds] lacking []"},
		{150, []timeline{players, off}, "150 ours [old players] lacking []"},
		{latest, []timeline{ended(players), ended(guilds)}, "8990 ours [guilds players] lacking []"},
		{latest, []timeline{players, table("stuck", "ours", 100, 200)}, "stuck can be restored only up to"},
		// D1022: the cluster that was lost is the one that lacks the latest seconds.
		{latest, []timeline{lost, staging}, "several clusters could be meant\n  lost: 1 table, up to 1970-01-01T00:05:00Z: players\n  staging: 1 table"},
		{301, []timeline{lost, staging}, "several clusters"},
		// D1021: a new cluster has had a test, under another name or the same.
		{latest, []timeline{lost, old}, "several clusters"},
		{latest, []timeline{lost, ended(players)}, "several clusters"},
		{latest, []timeline{table("kept", "staging", 50, 9050), ended(players)}, "9000 ours [players] lacking []"},
		{60, []timeline{lost, old}, "60 lost [players] lacking []"},
		// D1023: the tables went on without a history.
		{latest, []timeline{off}, "old outlived its history"},
		{latest, []timeline{off, ended(table("early", "ours", 100, 150))}, "old outlived its history"},
		{latest, []timeline{deletedMuchLater}, "old outlived its history"},
		// D1245: a table without recovery may have taken the name.
		{latest, []timeline{ended(lost)}, "of cluster lost that had recovery was deleted"},
		{300, []timeline{ended(lost)}, "300 lost [players] lacking []"},
		{latest, []timeline{{TableName: "players", Cluster: "ours", Own: true}, staging}, "no time can be restored yet"},
		{150, []timeline{players, guilds, old, staging}, "150 ours [old players] lacking []"},
		{495, []timeline{players, guilds, old}, "495 ours [players] lacking [guilds]"},
		{8995, []timeline{players, guilds}, "8995 ours [players] lacking [guilds]"},
		{9010, []timeline{players, staging}, "no table can be restored to"},
		{60, []timeline{players, lost}, "60 lost [players] lacking []"},
		{60, []timeline{lost, staging}, "several clusters"},
		{60, nil, "no history"},
	} {
		found, err := sourceOf(c.timelines, c.at, []string{"kept"})
		timelines, at, got := found.timelines, found.at, fmt.Sprint(err)+found.rivals
		if err == nil {
			plan, names := planSecond(timelines, at, ""), []string{}
			for _, table := range plan.tables {
				names = append(names, table.name)
			}
			got = fmt.Sprintf("%d %s %v lacking %v", at, plan.tables[0].in["SourceCluster"], names, slices.Sorted(maps.Keys(plan.missing)))
			got += fmt.Sprintf(" gone %v later %v", plan.answer["LeftOut"], plan.answer["CreatedLater"])
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("at %d: got %q, want %q", c.at, got, c.want)
		}
	}
}
