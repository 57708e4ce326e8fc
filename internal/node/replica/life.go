package replica

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Every group's history starts here, and not at zero, so that a replica with no
// state is seen to need a snapshot.
const (
	firstIndex = 10
	firstTerm  = 1
	// The founder leads this term without an election. All others start in it, so
	// nobody else can ever campaign for it.
	founderTerm = 2
)

// The records that a replica keeps, in the order of their keys.
const (
	kindRecord      = 'r'
	kindState       = 's'
	kindDescription = 't'
	kindTombstone   = 'x'
)

func recordKey(table, partition uint64, kind byte) []byte {
	return append(store.Replicas.Key(table, partition), kind)
}

// numberAt returns the nth of the numbers that follow a key's family.
func numberAt(key []byte, n int) uint64 { return binary.BigEndian.Uint64(key[1+8*n:]) }

func marshal(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	must(err)
	return data
}

// Stored is a replica as it was found on the disk.
type Stored struct {
	Name   Name
	record *wire.ReplicaRecord
	state  *wire.PartitionState
}

// Find returns the replicas on the disk that belong to the chosen tables.
func Find(disk store.Reader, chosen func(table uint64) bool) []Stored {
	var found []Stored
	disk.Scan(store.Under(store.Replicas.Key()), false, func(key, value []byte) bool {
		table := numberAt(key, 0)
		switch kind := key[len(key)-1]; {
		case !chosen(table):
		case kind == kindRecord:
			record := new(wire.ReplicaRecord)
			must(level.Unmarshal(value, record))
			found = append(found, Stored{Name: Name{table, numberAt(key, 1), record.Replica}, record: record})
		case kind == kindState: // always written with a record, and sorted just after it
			state := new(wire.PartitionState)
			must(level.Unmarshal(value, state))
			found[len(found)-1].state = state
		case kind == kindDescription: // likewise
			loadDescription(found[len(found)-1].state, value)
		case kind != kindTombstone:
			panic(fmt.Errorf("%w: a replica has a record of kind %q", level.ErrUnknown, kind))
		}
		return true
	})
	return found
}

// Load resumes a stored replica. Unless it is sure to have forgotten nothing, it takes no part until it has recovered.
func Load(now time.Duration, host Host, owner Owner, s Stored) *Replica {
	r := start(host, owner, s.Name, s.record, s.state)
	r.election.grant = forgottenGrant(now)
	r.beginRecovery()
	awaitSealHolder(r, now)
	r.election.searchInTurn(now)
	return r
}

// Uninitialized starts a replica of which this store knows only that somebody is writing to it.
func Uninitialized(now time.Duration, host Host, owner Owner, name Name) *Replica {
	r := start(host, owner, name, &wire.ReplicaRecord{Replica: name.Replica}, nil)
	r.beginRecovery()
	r.election.search.restart(now)
	return r
}

// HasYielded reports whether the replica has ever given up its data. It can't start again from its partition's first state.
func (r *Replica) HasYielded() bool { return r.log.record.Floor != nil }

// Create starts this store's replica of a new partition, from a new table or from a split.
// It takes the place of uninitialized, if there is one, and keeps that one's promises.
//
// The first member founds the group: it leads at once. If that is the leader of
// parent, it mints on from the split once a follower has answered, so a split costs no tokens.
func Create(now time.Duration, host Host, owner Owner, state *wire.PartitionState, uninitialized, parent *Replica) *Replica {
	me := state.Desc.MemberOn(host.Self().Store)
	state.Applied, state.AppliedTerm = firstIndex, firstTerm
	record := &wire.ReplicaRecord{Replica: me.Replica, Term: founderTerm, Truncated: firstIndex, TruncatedTerm: firstTerm}
	// Only in the run that conceived it: an earlier one may have led already, and forgotten.
	founder := me == state.Desc.Members[0] && me.Boot == host.Self().Boot
	if uninitialized != nil && uninitialized.log.record.Term > founderTerm {
		record.Term, record.Vote, founder = uninitialized.log.record.Term, uninitialized.log.record.Vote, false
	}
	if parent != nil && parent.recovery == nil {
		// Had the split come before a life that was forgotten, the parent's recovery would have lasted until it applied.
		record.RecoveredIn = host.Self().Boot
	}
	host.Batch().Set(recordKey(state.Desc.Table, state.Desc.Id, kindRecord), marshal(record))
	if founder {
		record.Term = firstTerm
	}
	r := start(host, owner, Name{state.Desc.Table, state.Desc.Id, me.Replica}, record, state)
	r.saveState(host.Batch())
	if me.Boot != host.Self().Boot { // an earlier run may have created it too, and crashed before that was synced
		r.election.grant = forgottenGrant(now)
	}
	r.beginRecovery()
	r.election.search.restart(now + founderGrace)
	if founder {
		r.found(now, parent)
	} else if !r.alive(state.Desc.Members[0]) && parent != nil {
		r.election.searchInTurn(now)
	}
	if uninitialized != nil && !founder { // its leader may be waiting to send a snapshot, which it no longer needs
		r.ask(uninitialized.election.leader)
	}
	return r
}

// found wins the founder's term, with votes that the others cast by starting in it.
func (r *Replica) found(now time.Duration, parent *Replica) {
	must(r.raft.Campaign())
	for _, answer := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for _, m := range r.state.Desc.Members {
			r.step(&raftpb.Message{Type: &answer, From: new(m.Replica), To: new(r.name.Replica), Term: new(uint64(founderTerm))})
		}
	}
	r.term, r.election.leader = founderTerm, r.name.Replica
	r.becomeLeader(now)
	if parent == nil { // a new table's has no predecessor
		r.lead.lease = lease{}
	} else if parent.lead != nil {
		r.lead.lease = parent.lead.leaseOfPiece()
	}
}

// Prove tells the replica of a descriptor, and reports whether that shows it to have been removed.
func (r *Replica) Prove(desc *wire.Descriptor) (removed bool) {
	removed = desc.GetId() == r.name.Partition && removes(desc, r.name.Replica)
	if removed && !r.mustSplitFirst(desc) && r.owner.MayEnd(desc) {
		r.removal = &wire.Tombstone{NextReplica: r.name.Replica + 1, Proof: desc}
	}
	return removed
}

// removes reports whether the descriptor comes from after the replica's time. IDs only rise.
func removes(desc *wire.Descriptor, replica uint64) bool {
	return replica < desc.GetNextReplica() && desc.Member(replica) == nil
}

// Dissolve deletes the replica, but not its data, and leaves the tombstone. It passes the proof on
// first: whoever still takes it for the leader asks nobody else, and may have been removed too.
func (r *Replica) Dissolve(batch store.Writer, tombstone *wire.Tombstone) {
	for m := range r.Contacts {
		r.sendResponse(m, &wire.RecoveryResponse{Desc: tombstone.Proof})
	}
	batch.DeleteSpan(r.log.span(0, math.MaxUint64))
	batch.Delete(recordKey(r.name.Table, r.name.Partition, kindRecord))
	deleteState(batch, r.name)
	batch.Set(recordKey(r.name.Table, r.name.Partition, kindTombstone), marshal(tombstone))
	r.removal, r.lead = tombstone, nil
}

// Discard deletes the data in a partition's range.
func Discard(w store.Writer, state *wire.PartitionState) {
	for _, span := range partition.Spans(state) {
		w.DeleteSpan(span)
	}
}

// DiscardBeyond deletes the data of an old range that lies above a new one.
func DiscardBeyond(w store.Writer, old *wire.PartitionState, kept *wire.Descriptor) {
	if desc := old.GetDesc(); kept.Last < desc.GetLast() {
		beyond := old.CloneVT() // all of it, since that says which kinds of data there are
		beyond.Desc.First = kept.Last + 1
		Discard(w, beyond)
	}
}

// FindTombstone returns the tombstone that forbids a replica on this store, or nil.
func FindTombstone(disk store.Reader, name Name) *wire.Tombstone {
	value, ok := disk.Get(recordKey(name.Table, name.Partition, kindTombstone))
	if !ok {
		return nil
	}
	tombstone := new(wire.Tombstone)
	must(level.Unmarshal(value, tombstone))
	if name.Replica >= tombstone.NextReplica {
		return nil
	}
	return tombstone
}

// Tombstones returns the proof in each of a table's tombstones.
func Tombstones(disk store.Reader, table uint64) (proofs []*wire.Descriptor) {
	disk.Scan(store.Under(store.Replicas.Key(table)), false, func(key, value []byte) bool {
		if key[len(key)-1] == kindTombstone {
			tombstone := new(wire.Tombstone)
			must(level.Unmarshal(value, tombstone))
			proofs = append(proofs, tombstone.Proof)
		}
		return true
	})
	return proofs
}

// DeleteTombstone deletes the one that holds a proof. Something else must do its work from then on.
func DeleteTombstone(w store.Writer, proof *wire.Descriptor) {
	w.Delete(recordKey(proof.Table, proof.Id, kindTombstone))
}
