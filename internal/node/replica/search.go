package replica

import (
	"math/rand/v2"
	"time"
)

const (
	// A search that goes unanswered is repeated, less and less often.
	firstRetry = 40 * time.Millisecond
	lastRetry  = 2 * time.Second
	// A search has backed off this far at its fourth try.
	failingRetry = 16 * firstRetry
	// How long another candidate is left to get on with it.
	candidateGrace = 100 * time.Millisecond
	// How long a replica insists on its turn. It needs one round trip, but a busy node's can outlast several of a rival's polls.
	insistFor = 500 * time.Millisecond
)

// A search paces a replica that knows no leader.
type search struct {
	due      time.Duration // zero while a leader is known
	retry    time.Duration
	insisted time.Duration // when it first did, on its turn; or zero
}

func (s *search) restart(at time.Duration) { *s = search{due: max(at, 1), retry: firstRetry} }

func (s *search) stop() { s.due = 0 }

// failing reports whether the search has made more tries than an election needs.
func (s *search) failing() bool { return s.retry >= failingRetry }

// backOff schedules the try after this one.
func (s *search) backOff(now time.Duration, random *rand.Rand) {
	s.due = now + s.retry + time.Duration(random.Int64N(int64(s.retry)))
	s.retry = min(2*s.retry, lastRetry)
}

// hasten brings the next try forward, if there is a search.
func (s *search) hasten(to time.Duration) {
	if s.due != 0 {
		s.due = min(s.due, max(to, 1))
	}
}

// giveWay leaves another candidate time to win.
func (s *search) giveWay(now time.Duration) {
	s.due, s.retry = max(s.due, now+candidateGrace), max(s.retry, firstRetry)
}

// insist answers a poll that is out of turn with one of this replica's own, and reports whether it still may. Survivors never
// give a leader up at the same moment. The first to do so is turned down and backs off, so the other would win every partition.
func (s *search) insist(now time.Duration) bool {
	if s.due != 0 && s.insisted == 0 {
		s.due, s.insisted = max(now, 1), max(now, 1)
	}
	return s.due != 0 && now < s.insisted+insistFor
}

// precedes reports whether one replica has its turn to lead before another. The order
// differs by partition, so that a dead node's leaders land evenly on its peers.
func precedes(partition, one, another uint64) bool {
	const mix = 0x9e3779b97f4a7c15
	place := func(replica uint64) uint64 { return (partition ^ replica*mix) * mix }
	return place(one) < place(another)
}
