package load

import (
	"cmp"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// burstGap separates the requests of a burst: a player's client saving its state.
	burstGap = 10 * time.Millisecond
	// settleTime is how long after it is due a write is taken to have left an item to read.
	settleTime = time.Second
)

// Weights returns the share of a Zipf distribution that each of n ranks has.
func Weights(n int, skew float64) []float64 {
	weights, total := make([]float64, n), 0.0
	for i := range weights {
		weights[i] = math.Pow(float64(i+1), -skew)
		total += weights[i]
	}
	for i := range weights {
		weights[i] /= total
	}
	return weights
}

// A zipf holds cumulative weights. The standard library's can't do a skew of 1 or less.
type zipf []float64

func newZipf(n int, skew float64) zipf {
	z := Weights(n, skew)
	for i := 1; i < n; i++ {
		z[i] += z[i-1]
	}
	return z
}

func (z zipf) draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64())
	return min(rank, len(z)-1)
}

// A dealer draws a stream's requests. It never hears how they fared, so a seed always gives the same ones.
type dealer struct {
	*Stream
	index        uint8
	share        float64 // of the stream's rate
	tables, keys zipf
	random       *rand.Rand

	written []Sample // first writes to players, in order
	settled int      // how many of them are older than settleTime

	transfers int // drawn so far
}

func newDealer(plan *Plan, index int, share float64, seed uint64) *dealer {
	s := &plan.Streams[index]
	return &dealer{
		Stream: s, index: uint8(index), share: share, random: rand.New(rand.NewPCG(plan.Seed, scramble(seed<<8|uint64(index)))),
		tables: newZipf(max(s.Tables, 1), s.Skew), keys: newZipf(cmp.Or(s.Window, len(s.Keys)), s.Skew),
	}
}

// fork returns a dealer of the same stream for another goroutine.
func (d *dealer) fork() *dealer {
	forked := *d
	forked.random = rand.New(rand.NewPCG(d.random.Uint64(), d.random.Uint64()))
	return &forked
}

// schedule yields the requests due before the end, in order.
func (d *dealer) schedule(end time.Duration) iter.Seq[Sample] {
	return func(yield func(Sample) bool) {
		var queue []Sample // drawn, but perhaps not the next due
		for at := time.Duration(0); at < end; {
			if at = d.arrival(at, end); at < end {
				queue = d.appendBurst(queue, at)
			}
			due := 0
			for ; due < len(queue) && queue[due].Due <= at; due++ {
				if !yield(queue[due]) {
					return
				}
			}
			queue = slices.Delete(queue, 0, due)
		}
	}
}

// arrival returns when the next player turns up, or the end. It thins a Poisson process at the peak rate.
func (d *dealer) arrival(at, end time.Duration) time.Duration {
	peak := d.Rate.Peak()
	for peak > 0 {
		gap := d.random.ExpFloat64() * float64(max(d.Burst, 1)) / (peak * d.share) * float64(time.Second)
		if gap >= float64(end-at) {
			break
		}
		if at += time.Duration(gap); d.random.Float64()*peak < d.Rate.At(at) {
			return at
		}
	}
	return end
}

func (d *dealer) appendBurst(queue []Sample, at time.Duration) []Sample {
	s := d.draw(at)
	queue = append(queue, s)
	for range d.Burst - 1 {
		s.Due, s.Kind = s.Due+burstGap, d.kind()
		queue = append(queue, s)
	}
	slices.SortStableFunc(queue, func(a, b Sample) int { return cmp.Compare(a.Due, b.Due) })
	return queue
}

func (d *dealer) draw(at time.Duration) Sample {
	s := Sample{Due: at, Stream: d.index, Kind: d.kind(), Table: uint32(d.Table + d.tables.draw(d.random))}
	if s.Kind == Transfer {
		s.Key = d.Transfers.Payers[d.transfers%len(d.Transfers.Payers)]
		d.transfers++
		return s
	}
	if len(d.Keys) > 0 {
		rank := d.keys.draw(d.random)
		if d.Shift > 0 {
			rank += d.Window * int(max(at-d.Start, 0)/d.Shift)
		}
		s.Key = d.Keys[rank%len(d.Keys)]
		return s
	}
	s.Key = d.FirstPlayer + d.random.Uint32N(d.Players)
	if s.Kind == Write {
		d.written = append(d.written, s)
		return s
	}
	// A read that finds nothing is cheap, so reads go to players who have been written.
	// While those are few, some reads go elsewhere, so that none is read more than once a second.
	for d.settled < len(d.written) && d.written[d.settled].Due+settleTime <= at {
		d.settled++
	}
	if d.random.Float64()*d.Rate.At(at)*d.share*d.Reads < float64(d.settled) && d.settled > 0 {
		player := d.written[d.random.IntN(d.settled)]
		s.Table, s.Key = player.Table, player.Key
	}
	return s
}

func (d *dealer) kind() Kind {
	if d.random.Float64() < d.Reads {
		return Read
	}
	return cmp.Or(d.Rest, Write)
}
