package replica

import (
	"errors"
	"math"

	"heatsink/internal/node/lineage"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// reviewPageBytes bounds what one page reads and returns, and so how long the shard serves nobody. A page has at least one entry.
const reviewPageBytes = 1 << 20

// Review returns a page of the writes that a salvage would apply if it kept the whole log.
//
// One that isn't known to be committed may have been acknowledged. Or a later leader may have overwritten it, and told its client that it had
// failed. The survivor's disk is the same either way, so an operator must decide. See journal/doubtful-writes.md.
//
// The commands are applied to a copy of the state, to leave out those that are void. The caller carries that copy from page to page.
func Review(r *Replica, q *wire.LogQuestion) (*wire.LogPage, error) {
	state := q.Resume
	if state == nil {
		state = r.state
	}
	if state.GetDesc().GetId() != r.name.Partition || state.Settings == nil || state.Applied < r.state.Applied {
		return nil, errors.New("the replica has changed while its log was being read")
	}
	state = state.CloneVT()
	state.Desc.Generation, state.Desc.Merge = math.MaxUint64, nil // as in decree
	page, disk, spent := &wire.LogPage{Log: Held(r), Committed: knownCommitted(r, q.Lost)}, r.host.Reader(), 0
	for cmd := range commandsAfter(r, state, r.log.last.index) {
		spent += cmd.SizeVT()
		// The new generation voids some commands that had raised the fence, and with them the writes that were evaluated afterwards.
		write := cmd.GetWrite()
		unkeepable := write.GetFence() > state.Fence
		if applyOutdated(unwritten{disk}, state, cmd) && write != nil || unkeepable {
			for it := range write.Items {
				w := partition.Describe(disk, r.name.Table, it)
				w.Index, w.Unkeepable = state.Applied, unkeepable
				page.Writes, spent = append(page.Writes, w), spent+w.SizeVT()
			}
		}
		if spent >= reviewPageBytes {
			page.Resume = state
			break
		}
	}
	return page, nil
}

// knownCommitted returns how much of a survivor's log is committed, by its own record or by a later split or merge.
// An entry of that one's term, and no later, comes from the same leader's log.
func knownCommitted(r *Replica, lost *wire.Descriptor) uint64 {
	committed := min(r.commit, r.log.last.index)
	for _, proof := range lineage.Committed(lost, r.name.Partition) {
		if p := (position{proof.Term, min(proof.Index, r.log.last.index)}); r.awaitsCommit(p) {
			committed = max(committed, p.index)
		}
	}
	return committed
}

// unwritten is a store that discards what is written to it.
type unwritten struct{ store.Reader }

func (unwritten) Set(_, _ []byte)           {}
func (unwritten) Delete([]byte)             {}
func (unwritten) DeleteSpan(store.Span)     {}
func (unwritten) DeleteLongSpan(store.Span) {}
