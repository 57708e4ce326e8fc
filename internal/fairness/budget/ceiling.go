package budget

import (
	"time"

	"heatsink/internal/fairness/heat"
)

// ceilingDepth is how much of its rate a Ceiling can save up.
const ceilingDepth = 500 * time.Millisecond

// queueWeight makes waiting requests lower a ceiling's level by more than their units, so that
// a hot key which a new leader has let by waits for under a tenth of a second.
const queueWeight = 5

// Unsaved is the part of its savings that a leader of this age isn't yet expected to have.
//
// A new leader starts with no tokens, since its predecessor may have spent all of its own.
// Hot keys would be refused until the levels had risen to their grades, even far below
// any limit. So levels are counted as full at first, and made good little by little.
// This moves no token: a request that a level lets by must still wait for real ones.
func Unsaved(age time.Duration) float64 {
	const youth = 3 * time.Second
	return max(0, 1-float64(age)/float64(youth))
}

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
	// Backlog is rebuilt by its owner: set to zero, then Await for each request that waits.
	Backlog Backlog

	rate, tokens, owed float64
	born, at           time.Duration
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
	repaid := max(0, min(c.owed, c.tokens-heat.OrdinaryGrade*c.depth()))
	c.owed -= repaid
	c.tokens = min(c.tokens-repaid, c.depth())
}

// grown is how much of its depth the ceiling is expected to have filled by now.
func (c *Ceiling) grown() float64 {
	return c.depth() * (1 - Unsaved(c.at-c.born))
}

// Level says how full the ceiling is, from 0 to 1. A hot key must not take unless this is at least its grade.
func (c *Ceiling) Level(now time.Duration) float64 {
	c.fill(now)
	return max(0, min(1, 1+(c.tokens-c.owed-queueWeight*c.Backlog.total()-c.grown())/c.depth()))
}

// floor is what a claim must leave behind. A hot key's grade decides whether it may
// take at all, not how much: otherwise keys with small items would starve the rest.
func (c *Ceiling) floor(claim Claim) float64 {
	if claim.Hot {
		return heat.OrdinaryGrade*c.grown() + c.Backlog.total()
	}
	return claim.Grade*c.grown() + c.Backlog.ahead(claim)
}

// Allows reports whether Take would keep the partition under its ceiling. It doesn't look at the level.
func (c *Ceiling) Allows(now time.Duration, claim Claim) bool {
	c.fill(now)
	if claim.Hot && c.owed > 0 {
		return false
	}
	room := c.tokens - c.floor(claim) + epsilon
	return room >= claim.Units || c.owed == 0 && room >= c.depth()/2
}

// Await adds a claim that Allows has just turned down to the backlog.
func (c *Ceiling) Await(claim Claim) { c.Backlog.add(claim, min(claim.Units, c.depth()/2)) }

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
