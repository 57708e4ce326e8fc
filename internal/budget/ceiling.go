package budget

import (
	"time"

	"heatsink/internal/heat"
)

// ceilingDepth is how much of its rate a Ceiling can save up.
const ceilingDepth = 500 * time.Millisecond

// A Claim is what a request asks of a limit.
type Claim struct {
	Units float64
	Grade float64 // the share of the limit that it must leave to cooler keys
	Hot   bool
}

// A Ceiling is the hard limit of one partition: a token bucket, graded by heat.
//
// An item too large for the bucket pays what it can and owes the rest. There is one
// debt at a time. It is repaid only from above the ordinary keys' reserve, and hot keys
// get nothing until it is.
type Ceiling struct {
	// Awaited is the units that ordinary requests are waiting for. Hot keys leave them too.
	Awaited float64

	rate, tokens, owed float64
	at                 time.Duration
}

// NewCeiling returns an empty ceiling of so many units a second.
func NewCeiling(now time.Duration, rate float64) Ceiling { return Ceiling{rate: rate, at: now} }

// SetRate changes the ceiling from now on.
func (c *Ceiling) SetRate(now time.Duration, rate float64) {
	c.fill(now)
	c.rate = rate
}

func (c *Ceiling) depth() float64 { return c.rate * ceilingDepth.Seconds() }

func (c *Ceiling) fill(now time.Duration) {
	if now > c.at {
		c.tokens += c.rate * (now - c.at).Seconds()
		c.at = now
	}
	repaid := max(0, min(c.owed, c.tokens-heat.OrdinaryGrade*c.depth()))
	c.owed -= repaid
	c.tokens = min(c.tokens-repaid, c.depth())
}

// floor is what a claim must leave behind. A hot key's grade decides whether it may
// take at all, not how much: otherwise keys with small items would starve the rest.
func (c *Ceiling) floor(claim Claim) float64 {
	if claim.Hot {
		return heat.OrdinaryGrade*c.depth() + c.Awaited
	}
	return claim.Grade * c.depth()
}

// Allows reports whether Take would keep the partition under its ceiling.
func (c *Ceiling) Allows(now time.Duration, claim Claim) bool {
	c.fill(now)
	if claim.Hot && c.tokens-c.owed-c.Awaited < claim.Grade*c.depth() {
		return false
	}
	room := c.tokens - c.floor(claim) + epsilon
	return room >= claim.Units || c.owed == 0 && room >= c.depth()/2
}

// Take charges a claim that Allows has just allowed.
func (c *Ceiling) Take(claim Claim) {
	paid := min(claim.Units, c.tokens-c.floor(claim)+epsilon)
	c.tokens -= paid
	c.owed += claim.Units - paid
}

// Refund returns units that were taken and not used.
func (c *Ceiling) Refund(units float64) {
	forgiven := min(units, c.owed)
	c.owed -= forgiven
	c.tokens = min(c.tokens+units-forgiven, c.depth())
}
