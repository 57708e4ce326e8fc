package sim

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"

	"heatsink/internal/backup/shipped"
	"heatsink/internal/backup/shipped/shippedtest"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// The promises of point-in-time recovery.
const (
	RestoresAreRight history.Promise = "a restore has each item's last change that was committed by its second"
	RestorableStays  history.Promise = "a restorable time stays so until it is pruned"
)

// A restoreWatch restores from each manifest as it is written. It judges at the end, when it knows of the changes that came late.
type restoreWatch struct {
	*shipper
	claims   []*wire.ShippedTable
	restores []restore
}

type restore struct {
	table  *wire.Table
	second int64
	items  map[string]item.Item
}

func (rw *restoreWatch) fold(t *wire.ShippedTable, second int64) map[string]item.Item {
	items, err := shippedtest.Fold(rw.ctx, rw.archive, t, second)
	if err != nil {
		rw.w.breach(RestorableStays, "%s at second %d: %v", t.Table.Name, second, err)
	}
	return items
}

func (rw *restoreWatch) closed(last, next *wire.ShippingManifest) {
	w, latest := rw.w, map[string]*wire.ShippedTable{}
	for _, t := range next.Tables {
		now, was := shipped.OpenWindow(t), shipped.OpenWindow(shipped.Find(last, t.Table.Id))
		const dayMs = 24 * 60 * 60 * 1000
		if was.GetBases() > 0 && (now.GetToUs() < was.ToUs || now.FromUs > was.FromUs && now.Oldest.ElapsedMs+uint64(t.Table.GetRecoveryDays())*dayMs > next.ElapsedMs) {
			w.breach(RestorableStays, "the window of %s was %v, and is %v", t.Table.Name, was, now)
		}
		if rw.claims = append(rw.claims, t); !shipped.Restorable(t) || len(shipped.Windows(t)) == 0 {
			continue
		}
		window := shipped.Windows(t)[0]
		second := pick(w, window.From, window.To, window.To, window.From+w.rng.Int64N(window.To-window.From+1))
		if items := rw.fold(t, second); items != nil {
			rw.restores, latest[t.Table.Name] = append(rw.restores, restore{t.Table, second, items}), t
		}
	}
	if pools, players := latest["pools"], latest["players"]; w.bank != nil && pools != nil && players != nil {
		rw.audit(pools, players)
	}
}

// audit needs no model: gold only moves between the accounts.
func (rw *restoreWatch) audit(tables ...*wire.ShippedTable) {
	both := shipped.Window{To: math.MaxInt64}
	for _, t := range tables {
		both = shipped.Window{From: max(both.From, shipped.Windows(t)[0].From), To: min(both.To, shipped.Windows(t)[0].To)}
	}
	if both.From > both.To {
		return
	}
	var gold int64
	for _, t := range tables {
		items := rw.fold(t, both.To)
		for _, h := range rw.w.bank.accounts {
			if h.table == t.Table.Name {
				gold += valueOf(items[string(encoded(h.key))]).Gold
			}
		}
	}
	if rw.w.counts["restores audited"]++; gold != 0 {
		rw.w.breach(history.GoldKept, "the accounts add up to %d at second %d", gold, both.To)
	}
}

func (rw *restoreWatch) judge() {
	w := rw.w
	for _, t := range rw.claims { // to the microsecond, which a restore can't show
		for _, c := range w.histories.changes[t.Table.Id] {
			if window := shipped.OpenWindow(t); window != nil && c.CommitUs <= window.ToUs && c.TimestampUs > wire.CursorsIn(t.Cursors, keyspace.Range{First: c.Home, Last: c.Home})[0].ThroughUs {
				w.breach(RestoresAreRight, "%s was restorable to %d without the change at %v, which is committed at %d", t.Table.Name, window.ToUs, c.Position, c.CommitUs)
				return
			}
		}
	}
	for _, r := range rw.restores {
		model := map[string]item.Item{}
		for _, c := range w.histories.changes[r.table.Id] {
			if shipped.SecondOf(c.CommitUs) <= r.second {
				model[string(c.Key)] = c.New
			}
		}
		maps.DeleteFunc(model, func(_ string, it item.Item) bool { return len(it) == 0 })
		if w.counts["restores"]++; !sameItems(model, r.items) {
			w.breach(RestoresAreRight, "%s at second %d has %v, and not %v", r.table.Name, r.second, r.items, model)
			return
		}
	}
}

func sameItems(a, b map[string]item.Item) bool {
	return maps.EqualFunc(a, b, func(a, b item.Item) bool { return bytes.Equal(a, b) })
}

// unshipped returns "" if a base and all the changes since make each table as its leaders have it.
func (rw *restoreWatch) unshipped() string {
	w := rw.w
	for _, t := range slices.DeleteFunc(slices.Clone(w.control.tables), func(t *table) bool { return t.spec.GetRecoveryDays() == 0 }) {
		entry := shipped.Find(rw.last, t.id).CloneVT()
		if shipped.OpenWindow(entry).GetBases() == 0 {
			return t.name + " has no base"
		}
		stored := map[string]item.Item{}
		for _, status := range w.leaders(t) {
			desc := status.Route.Desc
			w.machine(desc.Member(status.Route.Leader).Address).disk.Scan(store.Hashes(store.Items.Key(t.id), desc.Range()), false, func(key, value []byte) bool {
				stored[string(key[len(partition.Place(0, 0, nil)):])] = bytes.Clone(itemIn(value))
				return true
			})
		}
		shipped.OpenWindow(entry).ToUs = math.MaxInt64 // some partitions' clocks may be hours ahead
		if !sameItems(stored, rw.fold(entry, math.MaxInt64/1_000_000)) {
			return fmt.Sprintf("what has been shipped of %s isn't what its leaders have", t.name)
		}
	}
	return ""
}
