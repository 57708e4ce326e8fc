package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/node/store"
	polling "heatsink/internal/router/stream"
	records "heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// From trimmedSeeds on, streams keep their records for only a few seconds, and their readers often fall further behind than that.
// In every other seed, disks also run short of room for them.
const trimmedSeeds = streamedSeeds + 50_000

const shortRetention = 6 * time.Second

func trimsStreams(seed uint64) bool { return seed%1_000_000 >= trimmedSeeds }

// watchHistories comes before the tables' creation is first tried.
func (c *control) watchHistories() {
	w := c.w
	w.histories = c.newHistoryWatch()
	if !trimsStreams(w.history.Seed) {
		w.histories.retention, w.consumers = time.Hour, c.addStreams()
		return
	}
	l := laggards{&consumers{w: w, rng: rand.New(rand.NewPCG(w.history.Seed, 5))}}
	for _, t := range c.tables {
		view := []wire.Stream_View{wire.Stream_NEW_IMAGE, wire.Stream_NEW_AND_OLD_IMAGES}[l.rng.IntN(2)]
		t.spec.Streams, t.spec.Tags[wire.StreamShardsTag] = &wire.Streams{All: []*wire.Stream{{View: view}}}, fmt.Sprint(1+l.rng.IntN(3))
	}
	l.repeat(time.Second, func() bool { l.start(); return w.now < faultsEnd })
	l.repeat(200*ms, func() bool { l.runAhead(); return w.now < faultsEnd })
	l.repeat(time.Second, func() bool {
		if f := w.faults; f != nil && !f.ended && !f.single && w.history.Seed%2 == 1 && l.rng.IntN(3) == 0 {
			for _, i := range l.rng.Perm(len(w.machines))[:1+l.rng.IntN(3)] {
				f.inject(fault{"crowded disk", (*faults).crowdDisk}, w.machines[i], l.upTo(time.Second))
			}
		}
		return w.now < faultsEnd
	})
}

func (f *faults) crowdDisk(m *machine) func() {
	m.crowded, f.w.histories.crowded = true, true
	return func() { m.crowded = false }
}

// shorten gives an order's settings the run's retention, which is less than an owner could ask for. It accepts nil.
func (h *historyWatch) shorten(op *wire.AdminOp) {
	for _, settings := range []*wire.Settings{op.GetConfigure(), op.GetCreate().GetSettings()} {
		if h != nil && h.retention == shortRetention && settings.GetHistory() != nil {
			settings.History.KeepS = uint32(h.retention / time.Second)
		}
	}
}

// laggards read with production's merge, and stall now and then. Each must get every record, or be told that it has missed one.
type laggards struct{ *consumers }

func (l laggards) start() {
	t := l.w.control.tables[l.rng.IntN(len(l.w.control.tables))]
	if described, _ := l.w.control.DescribeTable(t.name); t.active && described.GetStreams().Enabled() != nil {
		era := described.Streams.Enabled().LastEra()
		l.follow(t, polling.Iterator{Shard: polling.ShardOf(era, l.rng.Uint32N(era.Shards)), Oldest: true}, 0)
	}
}

// runAhead puts some partition's clock ahead, as wrong wall clocks would. Otherwise dates alone would keep timestamps in order.
func (l laggards) runAhead() {
	w, hash := l.w, l.rng.Uint64()
	t := w.control.tables[l.rng.IntN(len(w.control.tables))]
	if described, _ := w.control.DescribeTable(t.name); t.active && described.GetStreams().Enabled() != nil {
		body, err := (&wire.HistoryRead{Era: described.Streams.Era, LastHash: hash, TickToUs: uint64(1000 * (w.wallMs() + l.upTo(shortRetention/2).Milliseconds()))}).MarshalVT()
		must(err)
		l.send(nil, t, &wire.Request{Kind: wire.Request_HISTORY, Hash: hash, Body: body}, func(*wire.Reply) {})
	}
}

// follow is told when the reader got its first page.
func (l laggards) follow(t *table, it polling.Iterator, began time.Duration) {
	w := l.w
	l.poll(t, it, []int{2, 40, polling.MaxRecords}[l.rng.IntN(3)], func(page polling.Page, err error) {
		switch {
		case err == polling.ErrTrimmed:
			w.counts["readers that fell too far behind"]++
			it = polling.Iterator{Shard: it.Shard, Oldest: true}
		case err == nil:
			if it.Oldest {
				began = w.now
			}
			l.check(t, it, page, began)
			it = page.Next
		}
		pause := l.upTo(time.Second)
		if l.rng.IntN(8) == 0 {
			pause = l.upTo(2 * shortRetention)
		}
		if w.now+pause < faultsEnd {
			w.after(pause, func() { l.follow(t, it, began) })
		}
	})
}

// check wants a page to pass over no row. One that asked for the oldest may pass over those that are old enough.
// If that led to rows before others which were gone, the later pages may pass over those, and over rows that were old enough by then.
func (l laggards) check(t *table, it polling.Iterator, page polling.Page, began time.Duration) {
	h := l.w.histories
	for _, at := range h.filedIn(t.id, it.Era, it.Hashes()) {
		if !at.After(it.After) || at.After(page.Next.After) || slices.ContainsFunc(page.Records, func(r records.Record) bool { return r.Position == at }) {
			continue
		}
		if it.Oldest {
			h.checkAge(h.era(t.id, it.Era), at, "is not among the oldest")
		} else if row := h.era(t.id, it.Era).rows[at]; it.ForgivenUs == 0 || (row.gone == 0 || row.gone > began) && began-row.logged < h.retention {
			l.w.breach(HistoryIsKept, "a reader of %s goes from %v to %v, without the row at %v", t.name, it.After, page.Next.After, at)
		}
	}
}

// checkEnding waits until every row has gone. It accepts nil.
func (h *historyWatch) checkEnding() bool {
	if h == nil || h.retention != shortRetention {
		return true
	}
	return h.w.await(Recovers, func() (why string) {
		for _, m := range h.w.machines {
			m.disk.Scan(store.Under(store.History.Key()), false, func(key, value []byte) bool {
				if _, _, at := h.parse(key); len(value) > 0 {
					why = fmt.Sprintf("%s still has the row at %v", m.address, at)
				}
				return why == ""
			})
		}
		return why
	})
}
