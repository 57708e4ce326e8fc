// Package budget keeps a table within its budget, and a partition under its ceiling.
//
// One invariant bounds what a table can spend: a token is minted once, by the leader
// of the partition whose slice it belongs to, and expires Life later wherever it is.
// Any 10 seconds can therefore spend only what was minted in 10 seconds plus Life.
// Nothing else here needs to be right for that to hold. Messages can be lost or late,
// and two nodes can each believe that they keep the pool: that only wastes tokens.
//
// Each node has an Account for each budget of a table, into which all the partitions
// that it leads mint. An account that runs low asks the table's Pool for a loan, and
// the pool calls on accounts for what they can spare. What the pool learns in passing
// is the table's level, which tells every node how hot a key may be and still be served.
// A table with many hosts has a CellPool for each cell of them, between the accounts and its Pool.
//
// A token pays for one unit, and a slice is a partition's part of the budget: about its share of the hashes (DivideSlice).
// A watermark is how full a limit must be for a key to take from it: the hotter, the higher.
//
// An item that is dearer than a loan can be has its tokens gathered from all the hosts. Leaders may mint for it
// in advance, as far as they have saved before and will withhold after (Ledger). Nothing is admitted unpaid.
//
// The package decides and does no I/O: time is an argument, and messages go to a function.
package budget

import (
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// Life is how long a token lasts. It makes the bound 108% of the budget in 10 seconds.
	// A Takeover can add just under 1.2%.
	Life = 800 * time.Millisecond
	// grace is how long work may outlast its tokens. Counted by when answers leave, that is the last 0.8% of the 110%.
	grace = 80 * time.Millisecond

	// Expiry is rounded down to a multiple of slot.
	slot  = 20 * time.Millisecond
	slots = int64(Life/slot) + 1

	// epsilon absorbs rounding when tokens are compared.
	epsilon = 1e-9
)

// A bucket holds tokens by when they expire, and parts with the oldest first.
type bucket struct {
	tokens [slots]float64 // those of slot s are at s % slots, and expire at s × slot
	first  int64          // the earliest slot that hasn't expired
	total  float64
	// expired counts the tokens that have, until its owner sets it back.
	expired float64
}

// expire must precede every other use at a later time.
func (b *bucket) expire(now time.Duration) {
	first := int64(now/slot) + 1
	if first <= b.first {
		return
	}
	for s := b.first; s < min(first, b.first+slots); s++ {
		b.expired += b.tokens[s%slots]
		b.tokens[s%slots] = 0
	}
	b.first, b.total = first, 0
	for _, n := range b.tokens {
		b.total += n
	}
}

func (b *bucket) add(expiry time.Duration, n float64) {
	if s := min(int64(expiry/slot), b.first+slots-1); s >= b.first && n > 0 {
		b.tokens[s%slots] += n
		b.total += n
	}
}

// mint adds the tokens that accrue at this rate between two times.
func (b *bucket) mint(from, to time.Duration, rate float64) {
	for from < to {
		end := min(to, from-from%slot+slot)
		b.add(from+Life, rate*(end-from).Seconds())
		from = end
	}
}

// take removes up to n tokens, and says when the first of them would have expired.
func (b *bucket) take(n float64) (expiry time.Duration) {
	for s := b.first; s < b.first+slots && n > 0; s++ {
		if taken := b.takeFrom(s, n); taken > 0 {
			n -= taken
			if expiry == 0 {
				expiry = time.Duration(s) * slot
			}
		}
	}
	return expiry
}

func (b *bucket) takeFrom(s int64, n float64) float64 {
	n = min(n, b.tokens[s%slots])
	b.tokens[s%slots] -= n
	b.total = max(0, b.total-n)
	return n
}

// lasting counts the tokens that will outlive this time.
func (b *bucket) lasting(until time.Duration) (n float64) {
	for s := max(b.first, int64(until/slot)+1); s < b.first+slots; s++ {
		n += b.tokens[s%slots]
	}
	return n
}

// move passes up to n tokens that will outlive until to another bucket.
func (b *bucket) move(to *bucket, until time.Duration, n float64) {
	for s := max(b.first, int64(until/slot)+1); s < b.first+slots && n > 0; s++ {
		taken := b.takeFrom(s, n)
		to.add(time.Duration(s)*slot, taken)
		n -= taken
	}
}

// give moves up to n tokens that will outlive until into an answer, and returns how many.
//
// Their life is stated from when the question arrived, and the receiver counts it from
// when the question left, which was earlier. So no delay or pause can freshen a token,
// and the two clocks need agree only in rate.
func (b *bucket) give(m *wire.AdmissionMessage, asked, until time.Duration, n float64) (given float64) {
	for s := max(b.first, int64(until/slot)+1); s < b.first+slots && given < n; s++ {
		taken := b.takeFrom(s, n-given)
		if len(m.Tokens) == 0 {
			if taken == 0 {
				continue
			}
			m.LifeNs = int64(time.Duration(s)*slot - asked)
		}
		m.Tokens = append(m.Tokens, taken)
		given += taken
	}
	return given
}

// accept takes the tokens of an answer to a question that this run of the process asked.
func (b *bucket) accept(m *wire.AdmissionMessage) (accepted float64) {
	before := b.total
	for i, n := range m.Tokens {
		b.add(time.Duration(m.StampNs+m.LifeNs)+time.Duration(i)*slot, n)
	}
	return b.total - before
}
