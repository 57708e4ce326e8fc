package sim

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A partition follows its settings only as it logs something else, so an empty one can be several changes behind at its first write.
// Each run makes a table of mostly empty partitions, and then changes its settings among its first writes, splits and merges.
func TestEachChangeOfSettingsRacesATablesFirstWrites(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(*first+seed, nil)
			w.workLimit = 1 << 40
			w.judge(func() { raceSettings(w, seed) }).check(t)
		})
	}
}

func raceSettings(w *world, variant uint64) {
	w.build(Cluster{Nodes: 4, Ceiling: 500}, usualPolicy)
	w.faults = &faults{w: w}
	w.runFor(2 * reportEvery)
	spec := specOf("guilds", 10, 4000, 16, true)
	g := addGuilds(w, spec, 4000)
	if !g.checkEnding() {
		return
	}
	w.runFor(idleBefore)
	changes := []*wire.TableUpdate{
		{GlobalIndexes: &wire.IndexUpdate{Delete: []string{guildIndexes[0].Name}}},
		{GlobalIndexes: &wire.IndexUpdate{Create: []*wire.GlobalIndex{globalIndex(guildIndexes[1], 4000)}}},
		{TtlAttribute: new("expires")},
		{SetTags: map[string]string{wire.CombineWritesTag: "on"}},
	}
	first := variant % uint64(len(changes))
	changes[0], changes[first] = changes[first], changes[0]
	changes = append(changes, &wire.TableUpdate{TtlAttribute: new("")}, &wire.TableUpdate{SetTags: map[string]string{wire.CombineWritesTag: "off"}})
	for _, change := range changes {
		change.Name = spec.Name
		if !w.await(Recovers, func() string {
			if _, err := w.control.UpdateTable(w.control.now(), change); err != nil {
				return err.Error()
			}
			return ""
		}) {
			return
		}
		w.control.nudge()
		for range 100 {
			w.after(w.between(0, 30*ms), func() { g.write(fmt.Sprint("player", w.rng.IntN(1000)), 0) })
		}
		w.after(w.between(0, 30*ms), w.reshape)
		w.after(w.between(0, 30*ms), w.merge)
		w.runFor(pick(w, 10*ms, 100*ms, 2*time.Second))
	}
	w.runFor(time.Second)
	w.clients.stop()
	w.faults.end()
	g.checkEnding()
}
