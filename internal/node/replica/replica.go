package replica

import (
	"io"
	"log"
	"math"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

const (
	maxAppendBytes = 1 << 20 // in one message; an entry that is larger goes alone
	// A follower that doesn't answer is sent this much and no more.
	maxInflightAppends = 512
	maxInflightBytes   = 8 << 20
	// One partition's backlog is applied in steps of this size, with others served between.
	maxApplyBytes = 1 << 20
)

// A Host is what the replicas of one shard share.
type Host interface {
	Neighbourhood
	// Remembers reports whether the disk is known to hold all that was synced since that run of the node began.
	Remembers(boot uint64) bool
	Rand() *rand.Rand
	// MayLead is false while the node is stopping, or otherwise unfit.
	MayLead() bool
	Fullness() wire.Fullness
	LogLimits() LogLimits
	Send(address string, m *wire.PeerMessage)
	// Reader sees everything that has been written to Batch.
	Reader() store.Reader
	// Batch is committed once every replica with work to do has been flushed.
	Batch() store.ReadWriter
	// Sync asks for the batch to be made durable, and returns the ticket that Synced will reach.
	Sync() uint64
}

// An Owner hears what happens to one replica. It is called only from Flush.
type Owner interface {
	Siblings
	// Applied tells a leader what became of a command that it proposed in this term.
	// If took is false the command had no effect.
	Applied(cmd *wire.Command, took bool)
	// Divided hands over the states of the partitions that have just split off.
	Divided(cmd *wire.SplitCommand, pieces []*wire.PartitionState)
	// Confirmed says that reads of this round and earlier ones may be answered.
	Confirmed(round uint64)
	// Lagging asks for a snapshot to be sent to a follower. SnapshotSent must follow.
	Lagging(follower uint64)
}

// A Name identifies a replica. It is never used twice.
type Name struct{ Table, Partition, Replica uint64 }

// A Replica is one member of a partition's Raft group. Its methods only record what
// is to be done; nothing is written or sent for certain until Flush.
type Replica struct {
	host             Host
	owner            Owner
	table, partition uint64
	id               uint64

	// state is nil while the replica is uninitialized: it knows that it is a member, and
	// may vote, but waits for a snapshot or a split to give it data.
	state *wire.PartitionState
	log   *raftLog
	raft  *raft.RawNode

	term, leader, commit uint64 // as of the last Flush

	recovery *recovery    // nil once nothing that it may have forgotten can matter
	grant    grant        // to the leader that it follows
	search   search       // for a leader, while none is known
	lead     *leaderState // nil unless it leads

	unsynced  []unsynced
	askers    []asker        // to answer at the next Flush
	strangers []*wire.Member // replicas that wrote to it and that its descriptor doesn't name
	incoming  *incoming      // the snapshot being installed
	removal   *wire.Tombstone
}

// unsynced holds messages that vouch for a write until that write is durable.
type unsynced struct {
	ticket   uint64
	since    time.Duration
	messages []*raftpb.Message
}

// silent drops the library's commentary, and still panics when it does.
var silent = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ raft.Logger }

func (quietLogger) Debugf(string, ...any)   {}
func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

func start(host Host, owner Owner, name Name, record *wire.ReplicaRecord, state *wire.PartitionState) *Replica {
	r := &Replica{host: host, owner: owner, table: name.Table, partition: name.Partition, id: name.Replica, state: state}
	// The commit index is saved only along with entries, so it may trail what has been applied.
	record.Commit = max(record.Commit, state.GetApplied())
	r.term, r.commit = record.Term, record.Commit
	r.log = openLog(r, record)
	var err error
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:      r.id,
		Storage: r.log,
		Applied: state.GetApplied(),
		// A tick means "send a heartbeat now", and no number of them means anything else.
		// CheckQuorum is on for its other half: followers refuse votes while they have a leader.
		HeartbeatTick:             1,
		ElectionTick:              math.MaxInt32 / 2,
		CheckQuorum:               true,
		PreVote:                   true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          maxInflightBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		Logger:                    silent,
	})
	must(err)
	return r
}

// Name returns the replica's name.
func (r *Replica) Name() Name { return Name{r.table, r.partition, r.id} }

// State returns the applied state, or nil while the replica is uninitialized. It changes in place.
func (r *Replica) State() *wire.PartitionState { return r.state }

// Descriptor returns the newest descriptor that the replica has applied or heard of, or nil.
func (r *Replica) Descriptor() *wire.Descriptor {
	desc := r.state.GetDesc()
	if r.state == nil {
		desc = r.log.record.Heard
	}
	if r.recovery != nil {
		return newer(desc, r.recovery.heard)
	}
	return desc
}

// Leader returns the replica that is believed to lead, or zero, and the term.
func (r *Replica) Leader() (replica, term uint64) { return r.leader, r.term }

// Removal returns a tombstone once the replica has learned that it is no longer a member.
// It must then be destroyed.
func (r *Replica) Removal() *wire.Tombstone { return r.removal }

// Flush writes, sends and applies whatever is pending. If it returns true, it left
// work for another call, so that one partition's backlog can't hold up the rest.
func (r *Replica) Flush(now time.Duration) (more bool) {
	if due := r.Due(); due != 0 && due <= now {
		r.wake(now)
	}
	if r.lead != nil {
		r.startReadRound()
	}
	// The first pass takes in what arrived; the others, what was proposed on applying it.
	const passes = 3
	for range passes {
		if r.removal != nil || !r.raft.HasReady() {
			break
		}
		r.handleReady(now, r.raft.Ready())
		if r.lead != nil {
			r.advanceMembership(now)
		}
	}
	if r.removal != nil {
		return false
	}
	r.respond()
	r.followUp(now)
	return r.raft.HasReady()
}

// Due returns when Flush must next be called even if nothing arrives, or zero.
func (r *Replica) Due() time.Duration {
	if r.lead != nil {
		return r.lead.due
	}
	return r.search.due
}

func (r *Replica) wake(now time.Duration) {
	if r.lead != nil {
		r.inspect(now)
	} else if r.raft.BasicStatus().Lead == raft.None { // one accepted since the last Flush is about to count on this replica
		r.seekLeader(now)
	}
}

func (r *Replica) handleReady(now time.Duration, rd raft.Ready) {
	term := r.term
	if r.lead != nil && !r.dividing() {
		r.lead.wholeAt = now
	}
	if rd.HardState != nil {
		r.term, r.commit = rd.GetTerm(), rd.GetCommit()
	}
	if rd.SoftState != nil {
		r.leader = rd.Lead
	} else if r.term != term || r.leader == 0 {
		// A Ready shows no change if a founder is deposed before its first, or a leader is forgotten and accepted again between two.
		r.leader = r.raft.BasicStatus().Lead
	}
	if r.lead != nil && (r.leader != r.id || r.term != term) {
		r.stepDown()
	}
	if r.lead == nil && r.leader == r.id {
		r.becomeLeader(now)
	}
	for _, m := range rd.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			r.persist(now, m, rd.MustSync)
		case raftpb.MsgStorageApply:
			r.apply(now, m.Entries)
			r.deliver(m.Responses)
		case raftpb.MsgSnap:
			r.requestSnapshot(now, m)
		default:
			r.sendRaft(m)
		}
	}
	if r.lead != nil {
		r.confirmReads(rd.ReadStates)
	}
}

// persist writes entries and votes, and holds back the messages that vouch for them.
func (r *Replica) persist(now time.Duration, m *raftpb.Message, mustSync bool) {
	if m.Term != nil {
		r.log.record.Term, r.log.record.Vote, r.log.record.Commit = m.GetTerm(), m.GetVote(), m.GetCommit()
	}
	if m.Snapshot != nil {
		r.install()
		mustSync = true
	}
	switch {
	case mustSync:
		r.log.append(m.Entries)
		r.log.saveRecord(r.host.Batch())
		r.unsynced = append(r.unsynced, unsynced{r.host.Sync(), now, m.Responses})
	case len(r.unsynced) > 0:
		last := &r.unsynced[len(r.unsynced)-1]
		last.messages = append(last.messages, m.Responses...)
	default:
		r.deliver(m.Responses)
	}
}

// Synced releases what waited for this ticket or an earlier one.
func (r *Replica) Synced(ticket uint64) {
	for len(r.unsynced) > 0 && r.unsynced[0].ticket <= ticket {
		r.deliver(r.unsynced[0].messages)
		r.unsynced = r.unsynced[1:]
	}
	if len(r.unsynced) == 0 {
		r.unsynced = nil
	}
}

// Unsynced returns the latest ticket that the replica waits for, or zero.
func (r *Replica) Unsynced() uint64 {
	if len(r.unsynced) == 0 {
		return 0
	}
	return r.unsynced[len(r.unsynced)-1].ticket
}

func (r *Replica) deliver(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == r.id {
			r.step(m)
		} else {
			r.sendRaft(m)
		}
	}
}

// step ignores errors: they only say that a message came from a former member, or too late.
func (r *Replica) step(m *raftpb.Message) { _ = r.raft.Step(m) }

func newer(a, b *wire.Descriptor) *wire.Descriptor {
	if a == nil || b.GetGeneration() > a.Generation {
		return b
	}
	return a
}

// must is for failures that only a bug or a damaged disk can cause. Stopping is the safe answer to both.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
