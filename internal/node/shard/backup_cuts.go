package shard

import (
	"maps"
	"slices"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// A cutter moves a leader's partition on to the cuts that its writes call for, one at a time. See partition/cuts.go.
type cutter struct {
	l       *leadership
	wanted  *wire.Cut
	logging bool
	waiting []*call // for that entry

	// early has, by hash, the places whose locks straddled a cut when the fence last rose. No later lock can.
	early      map[uint64][]string
	earlyFence uint64
	earlyOf    copyOf
}

// straddler returns the scopes in which some lock of the hash, as the log will leave it, straddles a cut, and one such lock's place.
func (k *cutter) straddler(hash uint64) (scopes uint32, place []byte) {
	st, locks := k.l.g.replica.State(), &k.l.locks
	if !slices.ContainsFunc(st.Cuts, (*wire.Cut).IsKept) {
		return 0, nil
	}
	if held := locks.current(); k.earlyFence != st.Fence || k.earlyOf != locks.copied {
		k.early, k.earlyFence, k.earlyOf = map[uint64][]string{}, st.Fence, locks.copied
		for _, at := range slices.Sorted(maps.Keys(held)) {
			if lock := held[at]; partition.Straddles(st.Cuts, lock.Lock) != 0 {
				k.early[lock.hash] = append(k.early[lock.hash], at)
			}
		}
	}
	for _, at := range k.early[hash] {
		if in := partition.Straddles(st.Cuts, locks.logged([]byte(at))); in != 0 {
			scopes, place = scopes|in, []byte(at)
		}
	}
	return scopes, place
}

// obstacle returns the place of the lock for which a write was told to wait.
func (k *cutter) obstacle(req *wire.Request) []byte {
	if _, place := k.straddler(req.Hash); place != nil && partition.FollowsCuts(k.l.g.replica.State().Cuts, req.Step) {
		return place
	}
	return partition.Place(req.Table, req.Hash, req.Key)
}

func cutCommand(cut *wire.Cut) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Cut{Cut: cut}}
}

// delays reports whether it has taken a step that can't be evaluated until a cut has been logged.
func (k *cutter) delays(c *call) bool {
	l := k.l
	cut := partition.CutAwaited(l.g.replica.State().Cuts, c.req.Step)
	if cut == nil || c.told || !l.open() {
		return false
	}
	c.rest(l.s)
	k.waiting = append(k.waiting, c)
	k.want(cut)
	return true
}

// yieldRoom comes before a delete from full disks, which would free nothing while old rows are kept. The backup that needs them is told so.
func (k *cutter) yieldRoom() {
	r := k.l.g.replica
	for _, cut := range r.State().Cuts {
		if cut.IsKept() && !r.AsLeader().HasRoom(wire.Fullness_FULL) && !r.AsLeader().Disks().OthersHaveRoom() {
			k.want(cut.At(wire.Cut_RELEASED))
		}
	}
}

// want leaves the logging to review, since it may be called while writes are being proposed.
func (k *cutter) want(cut *wire.Cut) {
	k.wanted = cut
	k.l.s.runQueue.add(k.l.g)
}

// review follows each turn of the group. Steps that wanted another cut than was logged will come back for it.
func (k *cutter) review() {
	if k.wanted == nil || k.logging {
		return
	}
	resume := func(bool) {
		k.logging = false
		k.l.reroute(k.take())
	}
	k.logging = k.l.command(cutCommand(k.wanted), resume)
	if !k.logging {
		resume(false)
	}
}

// take removes the steps that wait.
func (k *cutter) take() (waiting []*call) {
	waiting, k.waiting, k.wanted = k.waiting, nil, nil
	return waiting
}
