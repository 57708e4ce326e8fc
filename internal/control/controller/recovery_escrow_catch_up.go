package controller

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// opened is a deposit that control has decrypted, and so knows to be its own.
type opened struct {
	part            wire.Deposit_Part
	origin, version uint64
	plain           []byte
}

// open decrypts a node's deposits, and reports whether it could read them all.
func (e *Escrow) open(theirs *wire.Deposits) (parts [escrowParts]*opened, legible bool) {
	legible = true
	for _, d := range theirs.GetParts() {
		if plain, err := e.opener.open(e.cipher, d); err != nil {
			legible = false
		} else {
			parts[d.Part] = &opened{part: d.Part, origin: d.Origin, version: d.Version, plain: plain}
		}
	}
	return parts, legible
}

// hear takes the deposits in a full report.
//
// They are foreign only if the catalog already counted that store as its own. Release 0.4 left such nodes, as it joined escrows.
func (e *Escrow) hear(now time.Duration, n *node, report *wire.NodeReport) {
	parts, legible := e.open(report.Deposits)
	if !legible {
		e.log.Error("can't decrypt what a node keeps for the catalog; do all control processes have the same cluster.json?", "node", n.identity().Address)
	}
	if nodes := parts[wire.Deposit_NODES]; nodes != nil && e.record.Origin == 0 && !e.caughtUp {
		e.record.Origin = nodes.origin
		e.setPast(founded)
	} else if showsPast(report) {
		e.setPast(unprovenPast)
	}
	h := &holding{illegible: !legible, foreign: e.isForeign(parts), proven: report.ProvesDeposits(), provable: report.FirstBoot != 0}
	e.held[n], e.unsent = h, true
	for _, o := range parts {
		if o == nil {
			continue
		}
		if h.versions[o.part] = o.version; !e.caughtUp {
			e.collect(now, o)
		} else if e.missed(o) || h.foreign {
			e.take(now, o)
		}
	}
}

// collect keeps the latest version of each part for the catch-up.
func (e *Escrow) collect(now time.Duration, o *opened) {
	if e.shown == nil {
		e.shown = map[uint64][escrowParts]*opened{}
	}
	e.missedAny = e.missedAny || e.missed(o) || o.origin != e.record.Origin
	parts := e.shown[o.origin]
	if latest := parts[o.part]; latest != nil && o.version <= latest.version {
		return
	}
	parts[o.part] = o
	e.shown[o.origin] = parts
	if o.origin == e.record.Origin {
		e.followKeepers(now, o)
	}
}

// missed reports whether another copy of the catalog issued the deposit.
func (e *Escrow) missed(o *opened) bool {
	p := e.record.Parts[o.part]
	return o.version > p.Version || p.Inherited < o.version && o.version < e.record.FirstVersion
}

// followKeepers has the catch-up wait for the latest keepers that it has heard of.
func (e *Escrow) followKeepers(now time.Duration, o *opened) {
	nodes := new(wire.NodesDeposit)
	if o.part != wire.Deposit_NODES || nodes.UnmarshalVT(o.plain) != nil || !e.missed(o) && o.version != e.record.Parts[o.part].Version {
		return
	}
	e.record.Keepers = nodes.Keepers
	e.save()
	if e.missed(o) {
		for _, k := range slices.Concat(nodes.Keepers.Present, nodes.Keepers.Former) {
			e.contents.introduce(now, k)
		}
	}
}

func (e *Escrow) take(now time.Duration, o *opened) {
	p := e.record.Parts[o.part]
	if digest := sha256.Sum256(o.plain); !bytes.Equal(digest[:], p.Digest) {
		e.contents.take(now, o, e.caughtUp)
		if o.part == wire.Deposit_CALLS {
			e.record.MissedFounding = e.founding
		}
	}
	p.Version, p.Inherited, p.Digest, e.outdated = max(p.Version, o.version), max(p.Inherited, o.version), nil, true
	e.save()
}

func (e *Escrow) hasShown(n *node) bool {
	h := e.held[n]
	return h != nil && !h.illegible && !h.foreign
}

// unheard returns the keepers that may hold a change of which no other has told, and whether it has had to do without some that an operator has given up.
// One that has come back empty is among them: its disk may have named later keepers, or been the last to hold a change.
func (e *Escrow) unheard() (addresses []string, short bool) {
	for _, keepers := range [][]*wire.Identity{e.record.Keepers.Present, e.record.Keepers.Former} {
		c := e.nodes.countKeepers(keepers, e.hasShown)
		if len(keepers) > 0 && c.yes < readQuorum(len(keepers)) {
			addresses, short = slices.Concat(addresses, c.no, c.emptied), true
		}
	}
	return addresses, short
}

// heardEnough also gives every node that is up time to report, in case a keeper's disk has gone back with the catalog.
func (e *Escrow) heardEnough(now time.Duration) bool {
	waited := now >= silence
	switch unheard, short := e.unheard(); {
	case e.past == noPast:
		return false
	case e.trusted && waited:
		return true
	case e.past == unprovenPast:
		return false
	case len(e.record.Keepers.Present) == 0: // a catalog of a release before 0.4, which told all nodes of revocations
		return !e.lacksKey() && (e.roll.allButOne && !e.roll.forgetful || waited && e.roll.half)
	default:
		return len(unheard) == 0 && (waited || !short && !e.roll.forgetful && e.nodes.warm(now))
	}
}

// lacksKey reports whether control can't decrypt what several nodes hold. That is then its own secrets' fault, and no one node's.
func (e *Escrow) lacksKey() bool {
	illegible := 0
	for _, h := range e.held {
		if h.illegible {
			illegible++
		}
	}
	return illegible > 1
}

// provesComplete reports whether the catalog can lack no table, though nodes are unheard. It is asked just before the catch-up, which makes every keeper current.
//
// No node hears of a table before a writeQuorum of keepers. So if the catalog lacked none when it was last caught up, and a readQuorum shows
// it nothing new, it lacks none now. But those keepers must prove their disks: they may have gone back with the catalog, and would then show just the same.
// Half of all nodes must show nothing new either, since an operator may have given up keepers that have now returned.
func (e *Escrow) provesComplete() bool {
	wasComplete := e.record.CompleteFounding != 0 && e.record.CompleteFounding == e.record.CaughtUpFounding
	if !wasComplete || e.missedAny || !e.roll.half || len(e.record.Keepers.Present) == 0 {
		return false
	}
	for _, keepers := range [][]*wire.Identity{e.record.Keepers.Present, e.record.Keepers.Former} {
		proven := e.nodes.countKeepers(keepers, func(n *node) bool { return e.hasShown(n) && e.held[n].proven })
		if len(keepers) > 0 && proven.yes < readQuorum(len(keepers)) {
			return false
		}
	}
	return true
}

func (e *Escrow) noteComplete() {
	if e.record.CompleteFounding != e.founding && e.levels.allows(level.ProvenKeepers) {
		e.record.CompleteFounding = e.founding
		e.save()
	}
}

// catchUp takes what the catalog has missed.
func (e *Escrow) catchUp(now time.Duration) {
	newest := e.shown[e.record.Origin]
	delete(e.shown, e.record.Origin)
	if calls := newest[wire.Deposit_CALLS]; calls != nil && e.missed(calls) && calls.version < e.record.FirstVersion {
		e.contents.disown(now, e.record.CaughtUpFounding)
	}
	for _, o := range newest {
		if o != nil && e.missed(o) {
			e.take(now, o)
		}
	}
	e.caughtUp = true
	for _, origin := range slices.Sorted(maps.Keys(e.shown)) {
		for _, o := range e.shown[origin] {
			if o != nil {
				e.take(now, o)
			}
		}
	}
	e.setPast(founded)
	// A founding's number leans on a clock, so it alone might not outrank what the nodes hold.
	epoch := e.founding
	for _, p := range e.record.Parts {
		p.Inherited, epoch = p.Version, max(epoch, p.Version>>versionShift+1)
	}
	e.record.CaughtUpFounding, e.record.FirstVersion = e.founding, epoch<<versionShift
	e.outdated, e.shown = true, nil
	if e.roll.forgetful || len(e.record.Keepers.Present) > 0 { // routers are told the level with the keys
		e.levels.review(now)
	}
	e.contents.catchUp.review()
	e.contents.revocations.keepAnAdministrator()
}

// CheckCaughtUp must pass before the catalog is changed for a client, or says which access keys there are.
func (e *Escrow) CheckCaughtUp() error {
	if e.caughtUp {
		return nil
	}
	if e.lacksKey() {
		return status.Error(codes.Unavailable, "control can't decrypt what the nodes keep for its catalog. Restart it with its latest secrets, or if they are lost, run heatsink trust-disks")
	}
	switch e.past {
	case noPast:
		return errUnfounded
	case unprovenPast:
		return errUnproven
	}
	whom := "half of the nodes"
	if unheard, _ := e.unheard(); len(unheard) > 0 {
		whom = "more of the nodes " + someOf(unheard)
	}
	return status.Errorf(codes.Unavailable, "the catalog may be an old copy, and control has yet to hear from %s what it has missed. If they won't return, or have lost their disks, run heatsink trust-disks", whom)
}

// explainWait logs each new reason for a catch-up that outlasts the nodes' first reports, and at once that the cluster is yet to be founded.
func (e *Escrow) explainWait(now time.Duration) {
	if e.caughtUp || e.past != noPast && now < silence {
		return
	}
	if why := status.Convert(e.CheckCaughtUp()).Message(); why != e.explained {
		e.explained = why
		e.log.Warn("control is waiting", "because", why)
	}
}

// Trust takes an operator's word that the nodes which are down know of no later catalog. Those that are up are still heard.
func (e *Escrow) Trust() { e.trusted = true }

// callRoll follows whatever nodes have said of themselves.
func (e *Escrow) callRoll(now time.Duration) {
	e.roll.needless = e.caughtUp && e.record.CompleteFounding != 0 && e.record.CompleteFounding == e.founding
	e.roll.count(now, e.caughtUp)
	if !e.caughtUp && e.heardEnough(now) {
		if len(e.record.Keepers.Present) == 0 { // no escrow shows that it has missed nothing
			e.record.MissedFounding = e.founding
		}
		e.roll.needless = e.provesComplete()
		e.catchUp(now)
		e.roll.count(now, true) // the escrow may have named more nodes
	}
	if e.roll.needless {
		e.noteComplete()
	}
}

func (e *Escrow) isCaughtUp() bool { return e.caughtUp }

func (e *Escrow) missedFounding() uint64 { return e.record.MissedFounding }
