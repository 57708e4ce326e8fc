package sim

import (
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
)

// Seeds from firstSharingSeed on have a third table, which shares its reads. Its crowd is
// larger than all the others together, so the seeds below are spared it.
const firstSharingSeed = 1_000_000_000

// addWatchedTable adds that table. Its budget has room for all its readers, or for half of them.
func (c *control) addWatchedTable() {
	w := c.w
	t := c.addTable("watched", pick(w, 600.0, 200), 0)
	t.spec.Tags[wire.ShareReadsTag] = "on"
	budget := w.history.Budgets[t.name]
	budget.SharedReads = true
	w.history.Budgets[t.name] = budget
	c.flickTag(t, wire.ShareReadsTag)
}

// flickTag takes a tag off now and then and puts it back, which reaches each partition in its own time.
func (c *control) flickTag(t *table, tag string) {
	w := c.w
	w.every(w.around(time.Second), func() bool {
		tags := map[string]string{tag: pick(w, "on", "on", "on", "on", "on", "off")}
		_, _ = c.UpdateTable(c.now(), &wire.TableUpdate{Name: t.name, SetTags: tags}) // it is refused until the table is active
		return w.now < faultsEnd
	})
}

const watchedKeys = 2

// watch reads two keys at over three times the ceiling, while they are written.
func (c *clients) watch(t *table, writes, reads []history.Kind) {
	c.crowd(t, watchedKeys, 400, reads)
	c.crowd(t, watchedKeys, 30, writes[:5]) // no deletes: absence would recur, and so many reads of it make the search slow
}
