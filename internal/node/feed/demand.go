package feed

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// oneWrite is what a write counts for at first. A count loses one part in memorySeconds each second.
	oneWrite      = 1 << 8
	memorySeconds = 30

	// A key has a counter in each row, and the least of them is its count.
	rows, rowBits = 3, 13

	// A key's rank rises by ranksPerDoubling each time that its count doubles.
	// Announced keys have ranks of their own, above all those.
	unannouncedRanks, ranksPerDoubling = 128, 8
	ranks                              = 2 * unannouncedRanks
	// The writes of a table's hot keys have the highest, and don't count against the index's keys that they feed.
	hotKeysRank = ranks - 1

	// A quiet key can reach chanceRanks by chance: it takes about five writes.
	chanceRanks = 21

	// The writes that are spared come to at most sparedShare of what the index takes, so that it catches up meanwhile.
	sparedShare = 0.9
)

// A demand ranks an index's keys by the writes that have lately been tried under each, refused ones too. Queues can't
// stand in for that: a crowd of hot keys leaves each the room for only a change or two, which a quiet key has as well.
//
// Keys share its counters, so its size is fixed. Any goroutine may call count and spares.
type demand struct {
	counts [rows][1 << rowBits]atomic.Uint32
	latest [ranks]atomic.Uint32 // writes since the last review
	ration atomic.Int64         // writes of the lowest rank that doesn't fit, which may yet be spared this second

	since, faded   time.Duration
	tried          [ranks]average
	taken, seconds float64 // changes that the index has taken, and in what time, over about the last indexLag
}

// count counts a write against a key of the index, and returns its rank.
func (d *demand) count(hash uint64, announced bool) int {
	count := uint32(math.MaxUint32)
	for row := range rows {
		count = min(count, d.counts[row][hash>>(row*rowBits)%(1<<rowBits)].Add(oneWrite)-oneWrite)
	}
	rank := min(int(ranksPerDoubling*math.Log2(1+float64(count)/oneWrite)), unannouncedRanks-1)
	if announced {
		rank += unannouncedRanks
	}
	return rank
}

// spares takes a write, and reports whether it is among those that fit, given how many ranks do.
func (d *demand) spares(rank, fitting int) bool {
	d.latest[rank].Add(1)
	return rank < fitting || rank == fitting && d.ration.Add(-1) >= 0
}

// takes returns how many changes a second the index takes from this node. It is a long mean, since the nodes' parts come unevenly.
func (d *demand) takes(now time.Duration) float64 {
	return d.taken / max(d.seconds+(now-d.faded).Seconds(), 1)
}

// review returns how many of the lowest ranks ask for no more than the index takes. They aren't why it is behind.
func (d *demand) review(now time.Duration) (fitting int) {
	left := sparedShare * d.takes(now)
	for rank := range ranks {
		d.tried[rank].add(now, int(d.latest[rank].Swap(0)))
		if rate := d.tried[rank].sum / keyLag.Seconds(); rank == fitting && rate < left {
			fitting, left = fitting+1, left-rate
		}
	}
	if elapsed := (now - d.faded).Seconds(); elapsed >= 1 {
		kept := math.Exp(-elapsed / indexLag.Seconds())
		d.faded, d.taken, d.seconds = now, kept*d.taken, kept*(d.seconds+elapsed)
		d.ration.Store(int64(left / 2)) // if all keys are alike, they are slowed while it catches up, and not shut out
		d.fadeCounts()
	}
	return fitting
}

// unsettled reports whether a crowd's keys may have yet to rise above quiet ones: counting began lately, and most writes are under keys that return.
func (d *demand) unsettled(now time.Duration) bool {
	returning := 0.0
	for _, tried := range d.tried[1:] {
		returning += tried.sum
	}
	return now-d.since < memorySeconds*time.Second && returning > d.tried[0].sum
}

func (d *demand) fadeCounts() {
	for row := range d.counts {
		for i := range d.counts[row] {
			if n := d.counts[row][i].Load(); n > 0 {
				d.counts[row][i].Add(-((n + memorySeconds - 1) / memorySeconds))
			}
		}
	}
}
