package sim

import (
	"fmt"
	"slices"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// In the seeds from firstCrowdSeed on, the third table combines its writes as well as sharing its reads.
// One seed in two gives every table local indexes, and one in three splits and merges all the time.
const firstCrowdSeed = 27_000_000_000

const (
	crowdedTable = "crowded"
	crowdedItems = 5
)

// addCrowdedTable adds that table. Its budget has room for the whole crowd, or for half. Each tag is taken off now and then.
func (c *control) addCrowdedTable() {
	w := c.w
	t := c.addTable(crowdedTable, pick(w, 900.0, 900, 150), 0)
	t.tagForCrowds(w)
	c.flickTag(t, wire.ShareReadsTag)
	c.flickTag(t, wire.CombineWritesTag)
}

// tagForCrowds comes before the table's creation is first tried.
func (t *table) tagForCrowds(w *world) {
	t.spec.Tags[wire.ShareReadsTag], t.spec.Tags[wire.CombineWritesTag] = "on", "on"
	budget := w.history.Budgets[t.name]
	budget.SharedReads, budget.CombinedWrites = true, true
	w.history.Budgets[t.name] = budget
}

// itemName gives the crowded table one item that has a key to itself, and puts the others under a second key.
func (t *table) itemName(i int) string {
	if t.name == crowdedTable && i > 0 {
		return fmt.Sprint("cup/", i)
	}
	return keyOf(i)
}

// throng writes and reads two keys, each at about three times the ceiling. Some writes hold only if their item is as it was last seen.
// One in eight is sent ten times within 50 ms, so that its copies meet it in its queue, in its job, in the log and on record.
func (c *clients) throng(t *table, writes, reads []history.Kind) {
	w := c.w
	c.crowd(t, crowdedItems, 300, reads)
	w.every(w.around(3*ms), func() bool {
		if !t.active || c.stopped {
			return !c.stopped
		}
		which := w.rng.IntN(1 + w.rng.IntN(crowdedItems))
		kinds := writes
		if which < crowdedItems-1 { // absence recurs after a delete, and so many reads of it would make the search slow
			kinds = writes[:len(writes)-1]
		}
		o := c.newOperation(t, which, pick(w, kinds...))
		if seen := c.lastSeen[o.Key]; len(seen) > 0 && o.Kind != history.Delete && w.oneIn(3) {
			o.require(seen)
		}
		c.try(o)
		if w.oneIn(8) {
			for range 9 {
				w.after(w.between(0, 50*ms), func() { c.try(o) })
			}
		}
		return true
	})
}

// require makes a write conditional on its item's list.
func (o *operation) require(list []uint64) {
	var elements []item.Value
	for _, op := range list {
		elements = append(elements, item.Int(int64(op)))
	}
	var write wire.Write
	must(write.UnmarshalVT(o.wire.Body))
	write.Condition, write.ReturnOldOnFailure = expr.New(expr.Eq, expr.Attr("list"), expr.Const(item.List(elements...))).Compile(), true
	body, err := write.MarshalVT()
	must(err)
	o.wire.Body, o.IfLast = body, list[len(list)-1]
}

// readByQuery turns half of the crowded table's GETs, or of a bank's, into a Query that finds the same item.
func (c *clients) readByQuery(o *operation) {
	if o.table.name != crowdedTable && c.w.bank == nil || o.wire.Kind != wire.Request_GET || c.w.oneIn(2) {
		return
	}
	body, err := (&wire.RangeRead{Start: o.wire.Key, End: append(slices.Clip(o.wire.Key), 0)}).MarshalVT()
	must(err)
	o.wire.Kind, o.wire.Key, o.wire.Body = wire.Request_QUERY, nil, body
}
