package replica

import (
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
// members of a piece who have missed its split, and so can elect only this one. It then commits its log as far as soundUpTo, and sends them snapshots.
// Any split, merge or move that is still in that log is of an earlier generation, and has no effect.
func Salvage(now time.Duration, old *Replica, owner Owner, order *wire.Salvage) *Replica {
	host := old.host
	state, record := decree(old, order)
	// They come after the writes that are in the log, and before the replica leads: under those that it has, items might expire.
	settings := &wire.Command{Kind: &wire.Command_Settings{Settings: order.Settings}}
	old.log.append([]*raftpb.Entry{{Term: new(record.Term), Index: new(soundUpTo(old, order) + 1), Data: encodeCommand(host.Level(), state, settings)}})

	return StartSalvaged(now, host, owner, Stored{old.name, record, state})
}

// Held says how far a replica with data has got.
func Held(r *Replica) *wire.HeldLog {
	return &wire.HeldLog{Applied: r.state.Desc, LastTerm: r.log.last.term, LastIndex: r.log.last.index}
}

// soundUpTo returns how much of its log a survivor keeps. An entry that it doesn't know to be committed may have been acknowledged.
// But a later leader may have overwritten it, and told its client that the write had failed. The operator has accepted
// that writes are lost, and not that such a one appears. So those entries go if the group may well have gone on without them.
func soundUpTo(r *Replica, order *wire.Salvage) uint64 {
	last, record, committed := r.log.last, r.log.record, knownCommitted(r, order)
	if record.Term > last.term || order.Term > last.term || order.Partition != 0 && order.Partition != r.name.Partition {
		return committed
	}
	for record.Vote == r.name.Replica && last.index > committed { // what it proposed itself may never have left it
		if term, _ := r.log.Term(last.index); term != last.term {
			break
		}
		last.index--
	}
	return last.index
}

// knownCommitted returns how much of a survivor's log is committed, by its own record or by a later split or merge.
// An entry of that one's term, and no later, comes from the same leader's log.
func knownCommitted(r *Replica, order *wire.Salvage) uint64 {
	committed := min(r.commit, r.log.last.index)
	for _, proof := range lineage.Committed(&wire.Descriptor{Id: order.Partition, Lineage: order.Lineage}, r.name.Partition) {
		if p := (position{proof.Term, min(proof.Index, r.log.last.index)}); r.awaitsCommit(p) {
			committed = max(committed, p.index)
		}
	}
	return committed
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
func SalvagePieces(now time.Duration, old *Replica, order *wire.Salvage, lost []*wire.Descriptor) (pieces []Stored) {
	state, record := decree(old, order)
	applyRest(old, state, soundUpTo(old, order), &wire.Command{Kind: &wire.Command_Settings{Settings: order.Settings}})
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
	machine := stateMachine{state: state} // which needs no owner, since no split or merge is of its generation
	apply := func(cmd *wire.Command) {
		if !machine.applyCommand(old.host.Batch(), cmd) {
			partition.Skipped(state, cmd)
		}
	}
	for next := state.Applied + 1; next <= upTo; {
		entries, err := old.log.Entries(next, upTo+1, maxApplyBytes)
		must(err)
		for _, e := range entries {
			if e.GetType() == raftpb.EntryNormal && len(e.Data) > 0 {
				apply(decodeCommand(e.Data))
			}
		}
		next += uint64(len(entries))
	}
	apply(last)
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
