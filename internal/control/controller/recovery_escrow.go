package controller

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const escrowParts = int(wire.Deposit_CALLS) + 1

// The Escrow is what an old catalog could not learn from partitions: the nodes, the access keys, and the latest calls.
// Control leaves it, encrypted, with a few nodes, the keepers. See journal/escrow.md.
//
//   - A change is answered only once a writeQuorum of the keepers has synced it.
//   - After a founding, the catalog neither changes nor gives out keys until it has heard a readQuorum (recovery_escrow_catch_up.go).
//   - Every node holds the part that names the keepers, so any of them can tell an empty catalog whom to wait for.
//   - Keepers change through a joint configuration, as Raft's voters do. So the former ones lead to the present ones.
type Escrow struct {
	record   *wire.EscrowRecord
	sealers  [escrowParts]sealer // with the latest deposits, once this controller has made them
	held     map[*node]*holding  // by each node that has reported in full
	next     *round              // that somebody waits for, until the next flush
	owed     func() error        // see TakeReceipt
	outdated bool                // the contents may have changed
	unsent   bool                // some node may lack them
	unaware  int                 // nodes that are being told for the first time that there are keepers

	caughtUp  bool
	trusted   bool // an operator has said not to wait for nodes that are down
	past      clusterPast
	strangers strangers
	shown     map[uint64][escrowParts]*opened // by origin: the latest that nodes hold, until it has caught up
	missedAny bool                            // of those that nodes have shown meanwhile
	explained string                          // why it hasn't, as last logged

	founding uint64
	cipher   cipher.AEAD
	opener   opener
	contents escrowContents
	nodes    *nodeSet
	roll     *rollCall
	levels   *Levels
	out      *outbox
	log      *slog.Logger
	advanced func() // hears that a receipt may have become good
}

// A holding is what one node has synced.
type holding struct {
	versions, bases [escrowParts]uint64
	illegible       bool // it has shown something that control can't decrypt
	foreign         bool // or another escrow's deposits
	proven          bool // to be the latest that it has ever synced
	provable        bool // its run has said which incarnation it is of
	sending, failed bool
}

// A round is the escrow as one flush has left it. Until then it has no versions.
type round struct{ versions [escrowParts]uint64 }

func newEscrowRecord() *wire.EscrowRecord {
	record := &wire.EscrowRecord{Keepers: new(wire.Keepers)}
	for range escrowParts {
		record.Parts = append(record.Parts, new(wire.EscrowPart))
	}
	return record
}

func escrowCipher(key [32]byte) cipher.AEAD {
	block, _ := aes.NewCipher(key[:])              // the length is right
	aead, _ := cipher.NewGCMWithRandomNonce(block) // and the block is AES's
	return aead
}

func (e *Escrow) save() { e.out.put(escrowKey, e.record) }

func (e *Escrow) review(now time.Duration) {
	e.nodes.finishRemovals(now)
	e.strangers.review(now)
	e.explainWait(now)
	if e.roll.over {
		e.noteComplete()
	}
	e.outdated, e.unsent = true, true
	maps.DeleteFunc(e.held, func(n *node, _ *holding) bool { return e.nodes.byAddress[n.identity().Address] != n })
}

func (e *Escrow) flush(now time.Duration) {
	// Until there is a level, the other control processes may be running release 0.3, which would stop on the escrow's record.
	if !e.caughtUp || e.levels.current == 0 && len(e.record.Keepers.Present) == 0 {
		return
	}
	if e.outdated || e.next != nil {
		if e.record.Origin == 0 {
			e.contents.orderPending()
		}
		e.changeKeepers()
		for part := range wire.Deposit_Part(escrowParts) {
			e.renew(part)
		}
	}
	if e.next != nil {
		*e.next = e.latest()
	}
	if e.unsent {
		e.send(now)
	}
	e.next, e.outdated, e.unsent = nil, false, false
}

func (e *Escrow) latest() (r round) {
	for part, p := range e.record.Parts {
		r.versions[part] = p.Version
	}
	return r
}

// changeKeepers takes one step, once the last is where a catch-up would find it.
func (e *Escrow) changeKeepers() {
	keepers := e.record.Keepers
	chosen := e.nodes.chooseKeepers(keepers.Present)
	switch {
	case len(e.lacking(e.latest())) > 0:
	case len(keepers.Former) > 0:
		e.record.Keepers = &wire.Keepers{Present: keepers.Present}
	case !slices.EqualFunc(chosen, keepers.Present, (*wire.Identity).EqualVT):
		e.record.Keepers = &wire.Keepers{Present: chosen, Former: keepers.Present}
	}
}

// renew issues the next version of a part if its contents have changed, or the catalog has just caught up.
func (e *Escrow) renew(part wire.Deposit_Part) {
	p := e.record.Parts[part]
	plain, _ := e.contents.gather(part, e.record.Keepers).MarshalVT() // generated code, which can't fail
	if digest := sha256.Sum256(plain); !bytes.Equal(digest[:], p.Digest) || p.Version < e.record.FirstVersion {
		p.Version, p.Digest = max(p.Version+1, e.record.FirstVersion), digest[:]
		e.record.Origin = cmp.Or(e.record.Origin, p.Version)
		e.save()
	}
	if s := &e.sealers[part]; s.latest.GetVersion() != p.Version {
		s.seal(e.cipher, &wire.Deposit{Part: part, Version: p.Version, Origin: e.record.Origin}, plain, e.levels.allows(level.BasedDeposits))
		e.unsent = true
	}
}

func (e *Escrow) send(now time.Duration) {
	keepers := slices.Concat(e.record.Keepers.Present, e.record.Keepers.Former)
	e.unaware = 0
	for _, address := range slices.Sorted(maps.Keys(e.nodes.byAddress)) {
		n := e.nodes.byAddress[address]
		h := e.held[n]
		if h == nil || !n.synced || !n.up(now) {
			continue
		}
		if h.versions[wire.Deposit_NODES] == 0 && !h.failed {
			e.unaware++
		}
		keeps := slices.ContainsFunc(keepers, func(k *wire.Identity) bool { return k.Address == address })
		due := &wire.Deposits{ToStore: n.identity().Store}
		if keeps && h.provable && !h.proven && e.levels.allows(level.ProvenKeepers) {
			due.RenewedIn = n.identity().Boot
		}
		for _, s := range e.sealers {
			if d := s.latest; due.RenewedIn != 0 || h.versions[d.Part] < d.Version && (keeps || d.Part == wire.Deposit_NODES) {
				due.Parts = append(due.Parts, s.forHolderOf(h.bases[d.Part]))
			}
		}
		if len(due.Parts) > 0 && !h.sending {
			e.deliver(n, h, due)
		}
	}
}

// deliver leaves a failure to the next review.
func (e *Escrow) deliver(n *node, h *holding, due *wire.Deposits) {
	h.sending = true
	op := &wire.AdminOp{Kind: &wire.AdminOp_KeepDeposits{KeepDeposits: due}}
	e.out.send(n.identity().Address, op, func(_ time.Duration, result *wire.AdminResult) {
		h.sending, h.failed = false, !succeeded(result)
		if h.failed {
			n.behind = n.behind || result != nil // it may hold a later version
			clear(h.bases[:])                    // or another base
			return
		}
		for _, d := range due.Parts {
			h.versions[d.Part], h.bases[d.Part] = d.Version, d.BaseId
		}
		h.proven = h.proven || due.RenewedIn != 0
		e.unsent, e.outdated = true, e.outdated || len(e.record.Keepers.Former) > 0
		e.advanced()
	})
}

// lacking returns the keepers that don't hold the round, unless enough others do.
func (e *Escrow) lacking(r round) []string {
	holds := func(n *node) bool {
		for part, version := range r.versions {
			if h := e.held[n]; h == nil || h.versions[part] < version {
				return false
			}
		}
		return true
	}
	for _, keepers := range [][]*wire.Identity{e.record.Keepers.Present, e.record.Keepers.Former} {
		if c := e.nodes.countKeepers(keepers, holds); c.yes < writeQuorum(len(keepers)) && len(c.no) > 0 {
			return c.no
		}
	}
	return nil
}

// receipt returns a check of whether all that has been decided so far would outlast the catalog.
func (e *Escrow) receipt() (check func() error) {
	if e.next == nil {
		e.next = new(round)
	}
	r := e.next
	return func() error {
		anyLeft := e.nodes.countKeepers(e.record.Keepers.Present, func(*node) bool { return true }).yes > 0
		// Nodes that know of no keepers can't tell an empty catalog whom to wait for.
		if *r == (round{}) || !anyLeft || e.unaware > 1 || len(e.lacking(*r)) > 0 {
			return status.Error(codes.Unavailable, "the call has been decided, but too few nodes have recorded that for it to outlast the catalog")
		}
		return nil
	}
}

// TakeReceipt returns a check that must pass before anyone is told what [Once] has just returned, or nil if none must.
func (e *Escrow) TakeReceipt() (check func() error) {
	check, e.owed = e.owed, nil
	return check
}

// waiting tells an operator which nodes hold changes up, and which are turned away.
func (e *Escrow) waiting(now time.Duration) []string {
	lines := e.heldUp(now)
	if foreign := e.strangers.foreign(); len(foreign) > 0 {
		lines = append(lines, "control turns away "+someOf(foreign)+`: they belong to another cluster with the same secrets, so "heatsink found" has been run twice. See docs/runbooks/old-catalog.md`)
	}
	return lines
}

func (e *Escrow) heldUp(now time.Duration) []string {
	if err := e.CheckCaughtUp(); err != nil && (len(e.nodes.byAddress) > 0 || e.past == noPast) {
		return []string{"control makes no change, and gives routers no keys: " + status.Convert(err).Message()}
	}
	for _, keepers := range [][]*wire.Identity{e.record.Keepers.Present, e.record.Keepers.Former} {
		if c := e.nodes.countKeepers(keepers, func(n *node) bool { return n.up(now) }); c.yes < writeQuorum(len(keepers)) && len(c.no) > 0 {
			return []string{"control confirms no change to tables or keys, since it must first record each on the nodes " + someOf(c.no) + ". Bring them back, or run heatsink declare-lost for those whose disks are gone for good"}
		}
	}
	return nil
}
