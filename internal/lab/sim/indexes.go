package sim

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// In the seeds from firstIndexSeed on, every table has local indexes. Most reads go through one, and so must be
// linearizable with the writes. And all the time, each disk's entries are compared with its items.
const firstIndexSeed = 20_000_000_000

func hasIndexes(seed uint64) bool {
	return among(seed, firstIndexSeed) || among(seed, firstCrowdSeed) && seed%2 == 0
}

// simulatedIndexes are all on the counter, which most writes change and some don't.
var simulatedIndexes = []*wire.Index{
	{Name: "whole", SortKey: "count", SortType: "N"},
	{Name: "keys", SortKey: "count", SortType: "N", Projection: wire.Index_KEYS_ONLY},
}

// A write costs about 4 units with them, and the mix of reads and writes 2.5 times as much as without. The limits are raised to match,
// so that the same requests fill them as far as in the other families: the checks of prompt service assume that the roomy table has room.
const indexedWritePrice, indexedMixPrice = 4, 2.5

// addIndexes comes before the tables' creation is first tried.
func (c *control) addIndexes() {
	w := c.w
	for _, t := range c.tables {
		budget := w.history.Budgets[t.name]
		budget.Write *= indexedWritePrice
		t.spec.Indexes, t.spec.Billing.WriteUnits, w.history.Budgets[t.name] = simulatedIndexes, uint64(budget.Write), budget
	}
	w.every(w.around(200*ms), func() bool {
		return !slices.ContainsFunc(w.machines, misindexed) && !w.clients.stopped
	})
}

// readThroughIndex turns two reads in three into a Query of an index, if their key has only the one item.
func (c *clients) readThroughIndex(o *operation) {
	if len(o.table.spec.Indexes) == 0 || o.Kind.Writes() || strings.Contains(o.Key, "/") || c.w.oneIn(3) {
		return
	}
	keys, which := index.Entries(item.Key(o.wire.Key).Prefixed()), c.w.rng.IntN(len(simulatedIndexes))
	through := &wire.IndexRead{Index: uint32(which), Fetch: simulatedIndexes[which].Projection != wire.Index_ALL}
	body, err := (&wire.RangeRead{Start: keys.Start, End: keys.End, Reverse: c.w.oneIn(2), Index: through}).MarshalVT()
	must(err)
	o.wire.Kind, o.wire.Body = wire.Request_QUERY, body
	c.w.counts["reads through an index"]++
}

// misindexed reports a breach if a disk has an entry that none of its items calls for, or lacks one. That holds for
// every moment and every disk, whether or not a replica owns the data, since items and entries come and go in one batch.
func misindexed(m *machine) bool {
	w, want, have := m.w, map[string][]byte{}, 0
	for _, t := range w.control.tables {
		prefix := store.Items.Key(t.id)
		m.disk.Scan(store.Under(prefix), false, func(place, row []byte) bool {
			hash, key := place[len(prefix):][:8], place[len(prefix)+8:]
			for i, x := range wire.IndexesOf(t.spec) {
				it := itemIn(row)
				want[string(slices.Concat(store.Indexes.Key(t.id), []byte{byte(i)}, hash, x.EntryKey(key, it)))] = bytes.Clone(x.Project(it))
			}
			return true
		})
	}
	wrong := ""
	m.disk.Scan(store.Under(store.Indexes.Key()), false, func(place, row []byte) bool {
		if have++; !bytes.Equal(want[string(place)], itemIn(row)) {
			wrong = ", such as " + itemIn(row).String() + ", which no item calls for"
		}
		return true
	})
	w.counts["entries compared"] += have
	if wrong != "" || have != len(want) {
		w.breach(history.IndexesExact, "the items on %s call for %d entries, and it has %d%s", m.address, len(want), have, wrong)
	}
	return wrong != "" || have != len(want)
}

func itemIn(row []byte) item.Item {
	_, n := binary.Uvarint(row)
	return row[n:]
}
