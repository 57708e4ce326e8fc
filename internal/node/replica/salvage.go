package replica

import (
	"errors"
	"iter"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/lineage"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// salvageLeap puts terms and replica IDs above any that the lost members can have used without this one.
const salvageLeap = 1 << 20

// Salvage returns the successor of a group's last replica, which must never be used again.
//
// No entry can commit without a majority, so the new voters are written straight into the state. They start with no data, like the
// members of a piece who have missed its split, and so can elect only this one. It then commits its log as far as keepTo, and sends them snapshots.
// Any split, merge or move that is still in that log is of an earlier generation, and has no effect.
func Salvage(now time.Duration, old *Replica, owner Owner, order *wire.Salvage, keepTo uint64) *Replica {
	host := old.host
	state, record := decree(old, order)
	// They come after the writes that are in the log, and before the replica leads: under those that it has, items might expire.
	// The lost members may have given out later timestamps than that log does, so those of a table with a history begin a new era.
	settings := settingsOf(order)
	old.log.append([]*raftpb.Entry{{Term: new(record.Term), Index: new(keepTo + 1), Data: encodeCommand(host.Level(), state, settings)}})

	return StartSalvaged(now, host, owner, Stored{old.name, record, state})
}

func settingsOf(order *wire.Salvage) *wire.Command {
	return &wire.Command{Kind: &wire.Command_Settings{Settings: order.Settings}}
}

// Held says how far a replica with data has got.
func Held(r *Replica) *wire.HeldLog {
	return &wire.HeldLog{Applied: r.state.Desc, LastTerm: r.log.last.term, LastIndex: r.log.last.index}
}

// KeepTo returns how much of its log the order tells a survivor to keep. It fails if the log isn't as the operator saw it.
func KeepTo(r *Replica, order *wire.Salvage) (uint64, error) {
	last := r.log.last
	for _, v := range order.Verdicts {
		if v.Partition == r.name.Partition && (position{v.LastTerm, v.LastIndex}) == last && min(r.commit, last.index) <= v.KeepTo && v.KeepTo <= last.index {
			return v.KeepTo, nil
		}
	}
	return 0, errors.New("its last replica's log has changed since it was reviewed: run this again")
}

// decree returns a replica's state and record, with the order's voters.
func decree(old *Replica, order *wire.Salvage) (*wire.PartitionState, *wire.ReplicaRecord) {
	state, record := old.state.CloneVT(), old.log.record.CloneVT()
	desc := state.Desc
	desc.Generation, desc.Merge, desc.Members = order.Generation, nil, nil
	desc.NextReplica += salvageLeap
	for _, voter := range order.Voters {
		desc.Members = append(desc.Members, &wire.Member{Replica: desc.NextReplica, Store: voter.Store, Address: voter.Address, Boot: voter.Boot})
		desc.NextReplica++
	}
	desc.Members[0].Replica = old.name.Replica
	partition.ForgetOutcomes(state, order.DateMs)
	partition.BreakWindow(state)
	record.Term, record.Vote, record.Seal = record.Term+salvageLeap, 0, nil
	return state, record
}

// StartSalvaged starts one of the replicas that SalvagePieces has returned.
func StartSalvaged(now time.Duration, host Host, owner Owner, s Stored) *Replica {
	r := start(host, owner, s.Name, s.record, s.state)
	r.saveState(host.Batch())
	r.log.saveRecord(host.Batch())
	r.unsynced.await(now, host.Sync(), nil) // it calls on nobody before then
	r.election.grant = forgottenGrant(now)
	r.election.search.restart(now)
	return r
}

// SalvagePieces is Salvage for a replica that has missed a split, of whose pieces only some are lost. Those are given in order, by
// their ranges and slices. The rest of its range must have moved off this store, and is deleted. The caller must start each piece in the same batch.
//
// No descriptor of the new generation may ever cover the rest, or it would displace healthy partitions. So the log is applied
// here, and the pieces begin with none. A piece with the first hash takes the old replica's name. If there is none, that one lives on without data.
func SalvagePieces(now time.Duration, old *Replica, order *wire.Salvage, keepTo uint64, lost []*wire.Descriptor) (pieces []Stored) {
	state, record := decree(old, order)
	applyRest(old, state, keepTo, settingsOf(order))
	state.Applied, state.AppliedTerm = old.log.last.index+1, record.Term
	record.Truncated, record.TruncatedTerm, record.Shared = state.Applied, state.AppliedTerm, nil

	var descs []*wire.Descriptor
	for _, piece := range lost {
		desc := state.Desc.CloneVT()
		if piece.First != desc.First {
			desc.Id, desc.Lineage = max(old.host.Rand().Uint64(), 1), lineage.Bequest(desc)
		}
		desc.First, desc.Last, desc.Slice, desc.SplitCredit = piece.First, piece.Last, piece.Slice, 0
		descs = append(descs, desc)
	}
	discardAround(old.host.Batch(), state, descs)
	if old.lead != nil { // stranded
		old.stepDown(now)
	}
	uninitialize(old, now)
	for _, st := range partition.Divide(state, descs) {
		pieces = append(pieces, Stored{Name{old.name.Table, st.Desc.Id, old.name.Replica}, record.CloneVT(), st})
	}
	return pieces
}

// applyRest applies to a decreed state the commands that the replica has only logged, up to an index, and then one more.
func applyRest(old *Replica, state *wire.PartitionState, upTo uint64, last *wire.Command) {
	for cmd := range commandsAfter(old, state, upTo) {
		applyOutdated(old.host.Batch(), state, cmd)
	}
	applyOutdated(old.host.Batch(), state, last)
}

// applyOutdated applies a command to a state of a later generation. That needs no owner, since no split or merge takes effect.
func applyOutdated(batch store.ReadWriter, state *wire.PartitionState, cmd *wire.Command) (took bool) {
	machine := stateMachine{state: state}
	if took = machine.applyCommand(batch, cmd); !took {
		partition.Skipped(state, cmd)
	}
	return took
}

// commandsAfter yields the logged commands that a state hasn't applied, up to an index. It moves the state's applied index to each in turn.
func commandsAfter(r *Replica, state *wire.PartitionState, upTo uint64) iter.Seq[*wire.Command] {
	return func(yield func(*wire.Command) bool) {
		for state.Applied < upTo {
			entries, err := r.log.Entries(state.Applied+1, upTo+1, maxApplyBytes)
			must(err)
			for _, e := range entries {
				state.Applied = e.GetIndex()
				if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 && !yield(decodeCommand(e.Data)) {
					return
				}
			}
		}
	}
}

// discardAround deletes a partition's data, except in these parts of its range, which are in order.
func discardAround(w store.Writer, whole *wire.PartitionState, kept []*wire.Descriptor) {
	gap := whole.CloneVT()
	for _, desc := range kept {
		if gap.Desc.First < desc.First {
			gap.Desc.Last = desc.First - 1
			Discard(w, gap)
		}
		gap.Desc.First = desc.Last + 1
	}
	DiscardBeyond(w, whole, kept[len(kept)-1])
}
