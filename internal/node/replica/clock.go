package replica

import "time"

// maxClockLead is how far the partition's clock runs on once the partition has stalled.
// Request IDs are kept a minute longer than promised, which covers this and the difference between clocks' rates.
const maxClockLead = 30 * time.Second

// A partitionClock is a leader's measure of the time by which request IDs are forgotten.
//
// A write is dated when it is proposed, but its ID must last from when it takes effect, which an outage can
// put off for any length of time. So the clock stops before it is more than maxClockLead past the date of an
// entry that has yet to apply. The log then holds no later date either, and the next leader goes on from the log.
// It also stops for a leader without a majority, since clients can't learn their results meanwhile.
type partitionClock struct {
	reading time.Duration
	at      time.Duration // of the reading, by the node's clock
	stalled bool          // since then
	// No unapplied entry is dated before this: it is the date of the last that applied, or a later time at which none waited.
	settled time.Duration
}

// read returns the partition's time.
func (c *partitionClock) read(now time.Duration) time.Duration {
	c.reading, c.at = c.reading+max(now-c.at, 0), max(now, c.at)
	if c.stalled {
		c.reading = min(c.reading, c.settled+maxClockLead)
	} else {
		c.settled = c.reading
	}
	return c.reading
}

// observe takes the date of the last entry applied, and whether the partition waits for anything from now on.
func (c *partitionClock) observe(now, applied time.Duration, stalled bool) {
	c.reading = max(c.read(now), applied)
	c.settled, c.stalled = max(c.settled, applied), stalled
}
