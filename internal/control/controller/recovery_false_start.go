package controller

import (
	"slices"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// An empty catalog that hears only new nodes, three or more, takes them for a new cluster, and begins a second escrow. That is a false start.
// A running router prevents or undoes it. Without one, the catalog goes on, and merges the earlier escrow into its own as it meets it.

// A routerWitness is what a router that has known an earlier catalog last showed of that.
type routerWitness struct {
	otherNodes bool
	at         time.Duration
}

// Origin tells this escrow from one that a false start has begun, or has missed. Routers repeat it.
func (e *Escrow) Origin() uint64 { return e.record.Origin }

// HearOfEarlierFounding takes the call of a router that was last answered in one. After a reboot that may have been of this very catalog,
// so the router is then believed only if it has known an earlier escrow. A later one was itself a false start.
func (e *Escrow) HearOfEarlierFounding(now time.Duration, origin uint64, otherNodes bool) {
	if origin != 0 && e.record.Origin != 0 {
		if origin >= e.record.Origin {
			return
		}
		e.beganEmpty = e.beganEmpty || e.record.PresumedNewFounding != 0
	}
	e.HearOfEarlierCatalog(now, otherNodes)
}

// HearOfEarlierCatalog takes the call of a router that has known one, and whether its list of nodes differs from this catalog's.
func (e *Escrow) HearOfEarlierCatalog(now time.Duration, otherNodes bool) {
	for _, n := range e.nodes.byAddress {
		otherNodes = otherNodes || !n.synced // the catalog may know it only from a refilled replica's list of members
	}
	e.witness = routerWitness{otherNodes, now}
	if e.caughtUp && !e.trusted && e.routerKnowsBetter(now) {
		e.catchUpAgain(now)
	}
}

// routerKnowsBetter reports whether the cluster looks new by its catalog and nodes, and a router that is still calling shows that it isn't.
func (e *Escrow) routerKnowsBetter(now time.Duration) bool {
	return e.beganEmpty && e.witness.otherNodes && now-e.witness.at < 3*silence
}

// tooFewToBeNew reports whether the nodes that look new are too few for a table. A new cluster loses nothing by waiting for more.
func (e *Escrow) tooFewToBeNew() bool {
	return e.beganEmpty && len(e.record.Keepers.Present) == 0 && len(e.held) < placement.Replicas
}

// presumeNew ends the catch-up of an empty catalog that has met no sign of a past.
// A catalog is empty, to its next controller too, until its keyring has been saved. No other record can say so below level 4.
func (e *Escrow) presumeNew() {
	e.out.put(keyringKey, e.contents.keys.record)
	e.record.PresumedNewFounding = e.founding
}

// knowsOfPast follows a node's sign that the cluster isn't new. The nodes then say whom to wait for, and routers no longer do.
func (e *Escrow) knowsOfPast() {
	if e.beganEmpty {
		e.out.put(keyringKey, e.contents.keys.record)
	}
	e.beganEmpty, e.record.PresumedNewFounding = false, 0
}

// catchUpAgain has the nodes show their deposits again, so that what has been acknowledged since the false start is kept.
func (e *Escrow) catchUpAgain(now time.Duration) {
	e.log.Warn("this is not a new cluster: a running router knows other nodes, and control waits for those")
	e.caughtUp, e.record.CaughtUpFounding = false, 0
	if e.inUse() {
		e.save()
	}
	for n := range e.held {
		n.behind = true
	}
	clear(e.held)
	e.roll.over = false
	e.roll.count(now, false)
}

// meet takes the list of keepers of an earlier escrow that has turned up after the catch-up.
func (e *Escrow) meet(o *opened) {
	nodes := new(wire.NodesDeposit)
	if o.version > e.record.Earlier.GetVersion() && nodes.UnmarshalVT(o.plain) == nil {
		e.awaitEarlierNodes(nodes.Nodes)
		e.record.Earlier = &wire.EarlierEscrow{Origin: o.origin, Version: o.version, Keepers: nodes.Keepers}
		e.knowsOfPast()
		e.save()
	}
}

// awaitEarlierNodes begins the roll call again for those that have yet to report, since they may hold tables that the catalog lacks.
func (e *Escrow) awaitEarlierNodes(earlier []*wire.NodeRecord) {
	e.roll.over = false
	for _, theirs := range earlier {
		if n := e.nodes.byAddress[theirs.Node.GetAddress()]; n != nil && !n.synced && e.held[n] == nil {
			n.record.AnsweredFounding = 0
			e.nodes.save(n)
		}
	}
}

// takeOver makes this escrow the continuation of the earlier one, once enough of that one's keepers have shown what they hold.
// Sooner, its versions would replace keys that it has never seen. If it never did, any stale copy of the earlier one would outrank it.
func (e *Escrow) takeOver() {
	earlier := e.record.Earlier
	if earlier == nil || !e.hasMet(earlier.Keepers.GetPresent()) || !e.hasMet(earlier.Keepers.GetFormer()) {
		return
	}
	e.record.Origin, e.record.Earlier = earlier.Origin, nil
	for _, p := range e.record.Parts {
		p.Digest = nil // so that it is issued again
	}
}

// hasMet differs from countKeepers in that a keeper which the catalog doesn't know may yet return.
func (e *Escrow) hasMet(keepers []*wire.Identity) bool {
	c := e.nodes.countKeepers(keepers, e.hasShown)
	unknown := slices.ContainsFunc(keepers, func(k *wire.Identity) bool { return e.nodes.byAddress[k.Address].identity().GetStore() == 0 })
	return c.yes >= readQuorum(len(keepers)) || len(c.no) == 0 && !unknown
}
