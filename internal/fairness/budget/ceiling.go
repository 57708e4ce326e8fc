package budget

import (
	"time"

	"heatsink/internal/fairness/heat"
)

const (
	// ceilingDepth is how much of its rate a Ceiling can save up.
	ceilingDepth = 500 * time.Millisecond
	// Youth is for how long a leader counts as new.
	Youth = 3 * time.Second
)

// Unsaved is the part of its savings that a leader of this age isn't yet expected to have.
//
// A new leader starts with no tokens, since its predecessor may have spent all of its own.
// Hot keys would be refused until the levels had risen to their watermarks, even far below
// any limit. So levels are counted as full at first, and made good little by little.
// This moves no token: a request that a level lets by must still wait for real ones.
func Unsaved(age time.Duration) float64 { return max(0, 1-float64(age)/float64(Youth)) }

// A Ceiling is the hard limit of one partition: a token bucket with watermarks.
//
// An item that costs more than half the bucket pays that much and owes the rest. There is
// one debt at a time. It is repaid from what hot keys would have had, and they get nothing until it is.
type Ceiling struct {
	Backlog Backlog

	rate, tokens, owed float64
	born, at           time.Duration
	demand             demand
}

// NewCeiling returns an empty ceiling of so many units a second.
func NewCeiling(now time.Duration, rate float64) Ceiling {
	return Ceiling{rate: rate, born: now, at: now}
}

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
	repaid := max(0, min(c.owed, c.tokens-heat.HotWatermark*c.depth()))
	c.owed -= repaid
	c.tokens = min(c.tokens-repaid, c.depth())
}

// grown is how much of its depth the ceiling is expected to have filled by now.
func (c *Ceiling) grown() float64 { return c.depth() * (1 - Unsaved(c.at-c.born)) }

// Level says how full the ceiling is, from 0 to 1.
func (c *Ceiling) Level(now time.Duration) float64 {
	c.fill(now)
	return max(0, min(1, 1+(c.tokens-c.Backlog.ordinary-c.grown())/c.depth()))
}

func (c *Ceiling) downPayment(claim Claim) float64 { return min(claim.Units, c.depth()/2) }

// Allows reports whether Take would keep the partition under its ceiling, and leave enough for cooler keys.
func (c *Ceiling) Allows(now time.Duration, claim Claim) bool {
	c.fill(now)
	down := c.downPayment(claim)
	floor := min(claim.Watermark, 0.5)*c.grown() + c.Backlog.ordinary // which leaves room for any down payment
	return c.tokens-floor+epsilon >= down && (c.owed == 0 || down == claim.Units)
}

// Await adds a claim that Allows has just turned down to the backlog.
func (c *Ceiling) Await(claim Claim) { c.Backlog.add(claim, c.downPayment(claim)) }

// Take charges a claim that Allows has just allowed.
func (c *Ceiling) Take(claim Claim) {
	down := c.downPayment(claim)
	c.tokens, c.owed = c.tokens-down, c.owed+claim.Units-down
}

// Refund returns units that were taken and not used.
func (c *Ceiling) Refund(units float64) {
	forgiven := min(units, c.owed)
	c.owed -= forgiven
	c.tokens = min(c.tokens+units-forgiven, c.depth())
}
