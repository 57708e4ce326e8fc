package controller

import (
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// Revocations keeps a revoked key from coming back with an old catalog. Every node holds the list of revoked keys, and
// shows it in its full reports. The list only grows, so copies are simply joined. See journal/revoked-keys.md.
type Revocations struct {
	held    map[*node]*wire.Revocations // the latest list that each is known to have synced
	sending map[*node]bool
	stale   bool // some node may lack the latest

	keys     *Keyring
	firstKey *wire.AccessKey
	date     func() int64
	nodes    *nodeSet
	escrow   safekeeping
	out      *outbox
	log      *slog.Logger
}

func (r *Revocations) list() *wire.Revocations { return r.keys.record.Revocations }

// add takes a key that is being revoked. The first key is never forgotten, since any empty catalog would bring it back.
func (r *Revocations) add(key *wire.AccessKey) {
	revoked := map[uint64]int64{key.Fingerprint(): r.date()}
	isFirst := func(k *wire.AccessKey) bool { return k.Id == r.firstKey.Id }
	if isFirst(key) || !slices.ContainsFunc(r.keys.record.Keys, isFirst) { // it may have been revoked before there was a list
		revoked[r.firstKey.Fingerprint()] = math.MaxInt64
	}
	r.keys.record.Revocations, r.stale = r.list().With(&wire.Revocations{RevokedMs: revoked}), true
}

// hear takes the list in a full report.
func (r *Revocations) hear(n *node, theirs *wire.Revocations) {
	if all := r.list().With(theirs); all != r.list() {
		r.keys.record.Revocations = all
		r.keys.record.Keys = slices.DeleteFunc(slices.Clone(r.keys.record.Keys), func(key *wire.AccessKey) bool {
			revoked := all.Has(key)
			if revoked {
				r.log.Warn("the catalog had missed that an access key was revoked", "key", key.Id)
			}
			return revoked
		})
		r.keys.publish()
		r.keepAnAdministrator()
	}
	if delete(r.held, n); theirs != nil && theirs.Covers(r.list()) {
		r.held[n] = r.list()
	}
}

// keepAnAdministrator falls back on the key in control's secrets. Below level 4, the keys that were made after an old catalog are lost.
func (r *Revocations) keepAnAdministrator() {
	switch record := r.keys.record; {
	case !r.escrow.isCaughtUp() || r.list() == nil || slices.ContainsFunc(record.Keys, (*wire.AccessKey).RulesCluster):
	case r.list().Has(r.firstKey):
		r.log.Error("all of this catalog's administrators' keys have been revoked; run heatsink secrets new-key, and restart control with those secrets")
	default:
		r.log.Warn("the catalog had no administrator's key left, and has taken the one in control's secrets", "key", r.firstKey.Id)
		record.Keys = append(record.Keys, r.firstKey)
		r.keys.publish()
	}
}

func (r *Revocations) review() {
	r.stale = r.list() != nil
	maps.DeleteFunc(r.held, func(n *node, _ *wire.Revocations) bool { return r.nodes.byAddress[n.identity().Address] != n })
}

// flush sends the list to the nodes that lack it.
func (r *Revocations) flush(now time.Duration) {
	if !r.stale {
		return
	}
	list := r.list()
	for _, address := range slices.Sorted(maps.Keys(r.nodes.byAddress)) {
		if n := r.nodes.byAddress[address]; n.synced && n.up(now) && r.held[n] != list && !r.sending[n] {
			r.sending[n] = true
			r.out.send(address, &wire.AdminOp{Kind: &wire.AdminOp_KeepRevocations{KeepRevocations: list}}, func(_ time.Duration, result *wire.AdminResult) {
				if delete(r.sending, n); succeeded(result) {
					r.held[n], r.stale = list, r.stale || list != r.list()
				}
			})
		}
	}
	r.stale = false
}

// Receipt returns a check of whether the revocations so far may be reported as made. That takes two nodes, since a roll call may miss one.
func (r *Revocations) Receipt() (check func() error) {
	list := r.list()
	return func() error {
		needed := min(placement.Replicas/2+1, len(r.nodes.byAddress))
		for _, n := range r.nodes.byAddress {
			if needed > 0 && r.held[n].Covers(list) {
				needed--
			}
		}
		if needed > 0 {
			return status.Error(codes.Unavailable, "the key is revoked, but too few nodes have recorded that for it to outlast the catalog")
		}
		return nil
	}
}
