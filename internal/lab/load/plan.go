// Package load sends planned traffic to a store and records every attempt.
//
// It is built not to flatter. Requests are due at times fixed by the plan,
// whatever the store does, and are timed from then, so a stall counts against
// every request that it holds up. Each stream has its own pacing, workers and
// connections. Every value read is checked. Nothing is summed or sampled here:
// the caller gets one Sample for each attempt.
package load

import (
	"fmt"
	"time"

	"heatsink/internal/cli/client"
)

// A Plan is the traffic of one run.
type Plan struct {
	Tables   []string
	Streams  []Stream
	Duration time.Duration
	Seed     uint64
	Sorted   bool // the tables have the SortKey

	// If there are GameServers, each request is sent by one of them, and waits for one of its PoolSize connections.
	// Streams with no Retries of their own then retry as the AWS SDKs do.
	GameServers, PoolSize int

	// With SDKIDs, a write has only the ID and the count of attempts that an SDK gives it, and no ID of the application's own.
	SDKIDs bool
}

// A Stream is one kind of traffic.
type Stream struct {
	Name string

	// Protected streams are sent by a process of their own, so that neither
	// the collector nor the scheduler of a flood's generator can delay them.
	Protected bool

	// If Routers isn't zero, it uses only so many of the endpoints, the first ones.
	Routers int

	// It uses Plan.Tables[Table:Table+max(Tables, 1)], the first ones most if there is a Skew.
	Table, Tables int

	// Keys, if any, have been filled beforehand, and are drawn with a weight of 1/rank^Skew.
	// Otherwise each write goes to any of Players keys, and each read to one that has been written.
	Keys    []uint32
	Skew    float64
	Players uint32
	// If Shift isn't zero, the Keys take turns: Window of them are in use, and after each Shift, counted from Start, the next.
	Shift  time.Duration
	Window int
	// FirstPlayer is the lowest of those. Runs that share a table need different ones, since versions repeat from run to run.
	FirstPlayer uint32

	Sizes []int   // of whole items, in bytes; each key keeps one of them
	Reads float64 // the share of requests that are strong reads
	Rest  Kind    // what the other requests are, if not Write
	List  int     // so many NULLs, in a list, are part of each item

	// With Updates, a Write is sent as a game would: an update of the item, which must exist, with a few clauses and a condition.
	Updates bool

	// If Boards isn't zero, each item also has the keys of a global index: a board, which is one of so many, and a score, which every write changes.
	FirstBoard, Boards uint32

	Transfers Transfers // if that is what the Rest are, in place of Keys and Players

	Rate    Ramp          // open loop: requests arrive at random, at this rate
	Burst   int           // if over 1, they come in runs of so many for one key
	Callers int           // closed loop, if not zero: so many callers each send as soon as they are answered
	Start   time.Duration // when they begin

	Retries   int           // further attempts, under the same ID, at a request that isn't done
	RetryWait time.Duration // after a refusal
	Polite    bool          // a refusal for being over a limit is taken as final
	Patience  time.Duration // if not zero, the next attempt also starts once one has gone this long unanswered
}

// A Ramp is a rate that changes in straight lines between points, and is level before and after them.
type Ramp []Point

// A Point is a rate, in requests a second, at a time since the start.
type Point struct {
	At   time.Duration
	Rate float64
}

// Level returns a rate that never changes.
func Level(rate float64) Ramp { return Ramp{{0, rate}} }

// At returns the rate at a time.
func (r Ramp) At(t time.Duration) float64 {
	last := Point{}
	for i, next := range r {
		switch {
		case t >= next.At:
			last = next
		case i == 0:
			return next.Rate
		default:
			return last.Rate + (next.Rate-last.Rate)*float64(t-last.At)/float64(next.At-last.At)
		}
	}
	return last.Rate
}

// Peak returns the highest rate.
func (r Ramp) Peak() (peak float64) {
	for _, p := range r {
		peak = max(peak, p.Rate)
	}
	return peak
}

// A Kind is what a request does.
type Kind uint8

// The kinds of request.
const (
	Read         Kind = iota // strongly consistent
	Write                    // replaces the item
	Touch                    // updates a few bytes of it
	EventualRead             // its value is checked, but not its age

	// These cost the store far more than the others. Of their answers, only the outcome is checked.
	CostlyUpdate  // a Touch under a condition that walks the item's list dozens of times
	InvalidUpdate // has the same condition, and then an error. Its rejection counts as done
	HugeDelete    // has 2 MB of values in a condition that fails
	BatchRead     // of 100 keys
	Scan          // one page, strongly consistent

	// These are a crowd's, and need a Sorted plan.
	Join  // adds one to a counter, under a condition, and is told the sum
	Score // puts a new item under the key, whose sort key is its version
	Top   // queries the highest of those, strongly consistent

	Transfer // a transaction in which the key pays one gold to each of some others
)

// Writes reports whether requests of the kind come out of the write budget.
func (k Kind) Writes() bool { return !k.gets() && k != BatchRead && k != Scan && k != Top }

func (k Kind) gets() bool { return k == Read || k == EventualRead }

// Units returns what DynamoDB's rules charge for an item of this size.
// It is worked out here, so that a store that undercharges is caught.
func (k Kind) Units(size int) int {
	if k == Top {
		size *= TopEntries
	}
	unit := 1 << 10
	if !k.Writes() {
		unit = 4 << 10
	}
	return max(1, (size+unit-1)/unit)
}

// A Sample is one attempt. It holds no pointers, so that millions cost the collector nothing.
type Sample struct {
	Due, Sent, Done time.Duration // since the start

	Version uint64 // the one written or read; zero if there was no item
	Table   uint32
	Key     uint32
	Units   uint16 // what it cost, or would have
	Stream  uint8
	Kind    Kind
	Attempt uint8 // zero for the first
	Outcome client.Outcome
	Router  uint8 // which of the target's endpoints, modulo 256
	Replay  bool  // a write that had been reported done before
	Spent   Spent
}

// Latency runs from when the attempt should have been sent.
func (s *Sample) Latency() time.Duration { return s.Done - s.Due }

// Lag is the part of the latency that is the generator's own doing.
func (s *Sample) Lag() time.Duration { return s.Sent - s.Due }

// Held is how long the attempt tied up a connection.
func (s *Sample) Held() time.Duration { return s.Done - s.Sent - s.In(Pool) }

// Admitted returns the units that the attempt took from its table's budget.
func (s *Sample) Admitted() int {
	if s.Outcome != client.Done || s.Replay {
		return 0
	}
	return int(s.Units)
}

// MaxKey is the largest key, so that every key's name has the same length.
const MaxKey = 99_999_999

// BoardName returns a board as the store sees it.
func BoardName(board uint32) string { return fmt.Sprint("b", board) }

// appendIndexKeys adds the attributes that a write has for the stream's Boards, if it has any.
func (st *Stream) appendIndexKeys(b []byte, s *Sample) []byte {
	if st.Boards == 0 {
		return b
	}
	return fmt.Appendf(b, `"board":{"S":"%s"},"score":{"N":"%d"},`, BoardName(st.FirstBoard+s.Key%st.Boards), scramble(s.Version^uint64(s.Key))%1e6)
}

// KeyName returns a key as the store sees it.
func KeyName(key uint32) string { return string(appendKeyName(nil, key)) }

func appendKeyName(b []byte, key uint32) []byte { return fmt.Appendf(b, "player-%08d", key) }
