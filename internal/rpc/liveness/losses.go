package liveness

import "time"

// countGap is how often a connection's losses are counted. It outlasts the round trip in which a retransmission proves needless.
const countGap = 250 * time.Millisecond

// Retransmissions are the segments that a connection has sent again, and those of them that the other end turned out to have had already.
type Retransmissions struct{ All, Needless int }

// A LossCounter finds the packets that a connection has really lost. When the other machine stalls, round trips
// take as long as with a loss, and segments may be sent again too. But those prove needless.
type LossCounter struct {
	next       time.Duration
	sent, lost int
}

// Take returns how many more have been lost. It may be called for every batch, and seldom asks.
func (c *LossCounter) Take(now time.Duration, ask func() Retransmissions) (more int) {
	if now < c.next {
		return 0
	}
	r := ask()
	more = max(0, c.sent-r.Needless-c.lost)
	c.next, c.sent, c.lost = now+countGap, r.All, c.lost+more
	return more
}
