package shard

import (
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// An instalment outlasts the attempt that paid it, and a prompt retry. One that comes later finds the ceiling rested.
	instalmentLife = 10 * time.Second
	// A team does all its work at once, however slowly it has paid. So it may pay by instalments only for so many seconds of the ceiling,
	// which is about what one attempt can pay in an idle partition. A leader keeps enough for four such teams.
	mostTeamSeconds, mostKeptSeconds = 4, 4 * mostTeamSeconds
)

// paysByInstalments takes a step that has other items.
func paysByInstalments(req *wire.Request, ceiling uint64) bool {
	price := uint64(req.Units)
	for _, it := range req.Step.Others {
		price += uint64(it.Units)
	}
	return !req.Step.Reads && ceiling < price && price <= mostTeamSeconds*ceiling
}

// instalments are what a leader's ceiling has been paid for the items of large transactions that have yet to be evaluated.
//
// A team's members are admitted one by one, and its time may run out before the last is. No work has then been done for what the others
// paid. If the retry paid for them again, it would empty the ceiling again, and end as the first attempt did.
// See journal/bug-h165-retries-keep-the-ceiling-empty.md.
type instalments struct {
	byName map[[16]byte]instalment // see wire.WriteName
	units  uint32                  // of them all
	swept  time.Duration
}

type instalment struct {
	units uint32
	until time.Duration
}

func nameOf(c *call) [16]byte { return wire.WriteName(c.req.Key, c.req.RequestId) }

// note takes a member that has been admitted.
func (all *instalments) note(now time.Duration, c *call, ceiling uint64) {
	if all.byName == nil {
		all.byName = map[[16]byte]instalment{}
	}
	if now >= all.swept+time.Second {
		all.swept = now
		for name, paid := range all.byName {
			if paid.until <= now {
				all.remove(name)
			}
		}
	}
	name := nameOf(c)
	if all.remove(name); uint64(all.units+c.req.Units) <= mostKeptSeconds*ceiling {
		all.byName[name], all.units = instalment{c.req.Units, now + instalmentLife}, all.units+c.req.Units
	}
}

// covers reports whether an earlier attempt has paid the ceiling for a call.
func (all *instalments) covers(now time.Duration, c *call) bool {
	if all.units == 0 || c.team == nil || !c.team.large {
		return false
	}
	paid := all.byName[nameOf(c)]
	return now < paid.until && c.req.Units <= paid.units
}

// spend takes a member that is about to be evaluated.
func (all *instalments) spend(c *call) {
	if all.units > 0 {
		all.remove(nameOf(c))
	}
}

func (all *instalments) remove(name [16]byte) {
	all.units -= all.byName[name].units
	delete(all.byName, name)
}
