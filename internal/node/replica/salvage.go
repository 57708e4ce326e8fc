package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// salvageLeap puts terms and replica IDs above any that the lost members can have used without this one.
const salvageLeap = 1 << 20

// Salvage returns the successor of a group's last replica, which must never be used again.
//
// No entry can commit without a majority, so the new voters are written straight into the state. They start with no data, like the
// members of a piece who have missed its split, and so can elect only this one. It then commits its whole log, and sends them snapshots.
// Any split, merge or move that is still in that log is of an earlier generation, and has no effect.
func Salvage(now time.Duration, old *Replica, owner Owner, order *wire.Salvage) *Replica {
	host, state, record := old.host, old.state.CloneVT(), old.log.record.CloneVT()
	desc := state.Desc
	desc.Generation, desc.Merge, desc.Members = order.Generation, nil, nil
	desc.NextReplica += salvageLeap
	for _, voter := range order.Voters {
		desc.Members = append(desc.Members, &wire.Member{Replica: desc.NextReplica, Store: voter.Store, Address: voter.Address, Boot: voter.Boot})
		desc.NextReplica++
	}
	desc.Members[0].Replica = old.name.Replica
	partition.ForgetOutcomes(state, order.DateMs)
	state.Level = max(state.Level, uint32(level.LostPartitions))
	record.Term, record.Vote, record.Seal = record.Term+salvageLeap, 0, nil
	// They come after the writes that are in the log, and before the replica leads: under those that it has, items might expire.
	settings := &wire.Command{Kind: &wire.Command_Settings{Settings: order.Settings}}
	old.log.append([]*raftpb.Entry{{Term: new(record.Term), Index: new(old.log.last.index + 1), Data: encodeCommand(host.Level(), state, settings)}})

	r := start(host, owner, old.name, record, state)
	r.saveState(host.Batch())
	r.log.saveRecord(host.Batch())
	r.unsynced.await(now, host.Sync(), nil) // it calls on nobody before then
	r.election.grant = forgottenGrant(now)
	r.election.search.restart(now)
	return r
}
