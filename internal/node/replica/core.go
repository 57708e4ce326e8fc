package replica

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

const (
	// A follower that doesn't answer is sent this many appends and no more.
	maxInflightAppends = 512
	// One partition's backlog is applied in steps of this size, with others served between.
	maxApplyBytes = 32 << 10
)

// A core is a replica's part in Raft itself, whatever its role. The roles are built on it, and can't reach each other.
type core struct {
	host Host
	name Name
	stateMachine
	log      *raftLog
	raft     *raft.RawNode
	unsynced syncQueue
	catchUp  catchUp

	term, commit uint64   // as of the last Flush
	proven       position // an entry that others know to be committed, until Raft has been told (committed.go)
	oldSplits    oldSplits
	shared       sharedLog
	seals        seals
}

// silent drops the library's commentary, and still panics when it does.
var silent = quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}}

type quietLogger struct{ raft.Logger }

func (quietLogger) Debugf(string, ...any)   {}
func (quietLogger) Infof(string, ...any)    {}
func (quietLogger) Warningf(string, ...any) {}

func newCore(host Host, owner Owner, name Name, record *wire.ReplicaRecord, state *wire.PartitionState) *core {
	// The commit index is saved only along with entries, so it may trail what has been applied.
	record.Commit = max(record.Commit, state.GetApplied())
	c := &core{
		host: host, name: name, stateMachine: stateMachine{owner: owner, state: state},
		log: openLog(host, name, record), term: record.Term, commit: record.Commit,
		shared: sharedLog{both: position{record.Shared.GetTerm(), record.Shared.GetIndex()}},
	}
	var err error
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:      name.Replica,
		Storage: storage{c.log, &c.stateMachine, &c.catchUp},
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
		MaxSizePerMsg:             host.LogLimits().InFlight / 8, // an entry that is larger goes alone
		MaxInflightMsgs:           maxInflightAppends,
		MaxInflightBytes:          host.LogLimits().InFlight,
		MaxCommittedSizePerReady:  maxApplyBytes,
		Logger:                    silent,
	})
	must(err)
	return c
}

// alive reports whether the member's node can be talked to.
func (c *core) alive(m *wire.Member) bool {
	if m.Replica == c.name.Replica {
		return true
	}
	p := c.host.Peer(m.Address)
	return p.Alive && p.Store == m.Store
}

// step ignores errors: they only say that a message came from a former member, or too late.
func (c *core) step(m *raftpb.Message) { _ = c.raft.Step(m) }

// adoptTerm moves the replica to a term, if that is later than its own, as a follower of nobody.
func (c *core) adoptTerm(term uint64) {
	if term > c.raft.BasicStatus().GetTerm() {
		c.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// storage is the log and the state as the Raft library sees them.
type storage struct {
	*raftLog
	machine *stateMachine
	catchUp *catchUp
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hard := &raftpb.HardState{Term: new(s.record.Term), Vote: new(s.record.Vote), Commit: new(s.record.Commit)}
	return hard, confState(s.machine.state.GetDesc()), nil
}

// FirstIndex is what Raft asks first, whenever it looks for something to send.
func (s storage) FirstIndex() (uint64, error) {
	s.catchUp.postponed = false
	return s.raftLog.FirstIndex()
}

// Entries is asked for applied ones only by a leader, for a follower.
func (s storage) Entries(from, to, maxBytes uint64) ([]*raftpb.Entry, error) {
	if applied := s.machine.state.GetApplied(); s.record.Truncated < from && from <= applied && !s.inMemory(from) {
		if entries := s.catchUp.take(s.raftLog, from, applied, maxBytes); entries != nil {
			return entries, nil
		}
		return nil, raft.ErrCompacted
	}
	return s.raftLog.Entries(from, to, maxBytes)
}

// Snapshot only names the state. The data is read when there is room to send it, and may be newer by then.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	if s.catchUp.postponed {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return snapshotOf(s.machine.state), nil
}

func snapshotOf(st *wire.PartitionState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: confState(st.Desc), Index: new(st.Applied), Term: new(st.AppliedTerm),
	}}
}
