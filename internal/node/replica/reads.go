package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// reads tracks the rounds in which a leader checks with a majority that it still leads.
//
// A strong read joins only a round that starts after it arrived, so no clock is involved.
// Rounds overlap: were there one at a time, a hot key would keep one always under way,
// and every neighbour's read would wait for that one and then for its own.
//
// The leader and one follower are a majority, so only the quickest is asked, and the others if it is late.
// A later round's answer confirms the earlier ones.
//
// The question is a heartbeat whose context is the round, and which says nothing else. Raft would answer it, and only in the leader's term.
// But it changes no state, so both ends leave the library out: that took three of its Readys for each round (journal/reads-outside-raft.md).
type reads struct {
	started, confirmed uint64
	wanted             bool
	pending            []readRound   // unconfirmed, or waiting for the log to be applied
	inspected          uint64        // the latest round started before the last inspection
	owedSince          time.Duration // since when a round has been under way and none confirmed, or zero

	lastAsked *follower // for the latest round, if that has no second ask yet
	secondAsk secondAsk
}

// A secondAsk is due if a round for which one follower was asked is still unconfirmed at that time. A leader has one at a time.
type secondAsk struct {
	round uint64
	first *follower
	due   time.Duration // zero if there is none
}

// A readRound's reads must see the log up to its index.
type readRound struct{ round, index uint64 }

// asksForReads reports whether a message is the question of a round, or the answer to one.
func asksForReads(m *wire.RaftMessage) bool {
	t := raftpb.MessageType(m.Type)
	return (t == raftpb.MsgHeartbeat || t == raftpb.MsgHeartbeatResp) && len(m.Context) == 8
}

func (q *reads) waiting() bool { return q.confirmed < q.started }

// stuck reports whether a round has gone unconfirmed since the last time it was called.
func (q *reads) stuck() bool {
	stuck := q.confirmed < q.inspected
	q.inspected = q.started
	return stuck
}

// join returns the round that a read arriving now must wait for.
func (q *reads) join() uint64 {
	q.wanted = true
	return q.started + 1
}

// start begins a round if one is wanted, and reports whether it was.
func (q *reads) start(index uint64) bool {
	if !q.wanted {
		return false
	}
	q.wanted = false
	q.started++
	q.pending = append(q.pending, readRound{q.started, index})
	return true
}

// confirm takes the latest round that a majority has answered, and returns the latest whose reads may now be answered, or zero.
func (q *reads) confirm(answered, applied uint64) (round uint64) {
	if answered > q.confirmed {
		invariant.Hold(answered <= q.started, "only a round that this leader began is confirmed")
		q.confirmed, q.owedSince = answered, 0
	}
	ready := 0
	for ; ready < len(q.pending) && q.pending[ready].round <= q.confirmed && q.pending[ready].index <= applied; ready++ {
		round = q.pending[ready].round
	}
	q.pending = append(q.pending[:0], q.pending[ready:]...)
	return round
}

// ReadRound returns the round that a strong read arriving now must wait for. The leader must be Serving or ReadOnly.
func (l *Leader) ReadRound() uint64 { return l.reads.join() }

// A Silence is what a leader has lately heard from a majority.
type Silence struct {
	// Since then their nodes have not all answered one of the shard's leaders. On a link that is only full, they go on doing so.
	Since time.Duration
	// Asking says that a round is under way. Followers answer it without their disks.
	Asking bool
	// NextRound is the first that has yet to begin.
	NextRound uint64
	// Overdue is for how much of the silence its answer has been, by the time that the quickest follower usually takes.
	Overdue time.Duration
}

// Silence returns that of the leader's followers.
func (l *Leader) Silence(now time.Duration) Silence {
	s := Silence{Since: l.followers.heard(now), Asking: l.reads.waiting(), NextRound: l.reads.started + 1}
	if l.reads.owedSince == 0 {
		return s
	}
	if quickest := l.followers.quickest(now, nil); quickest != nil {
		s.Overdue = max(0, now-max(l.reads.owedSince+2*l.followers.timer(quickest).usual(), s.Since))
	}
	return s
}

// startReadRound comes after the Readys of a Flush, when the commit index is at least any that a follower has been told.
// A leader that is read-only (undecided.go) waits for no entry: none that is left changes what its reads ask for.
func (l *Leader) startReadRound(now time.Duration) {
	var index uint64
	if l.established {
		index = l.commit
	}
	if !l.reads.start(index) {
		return
	}
	first := l.followers.quickest(now, nil)
	l.reads.lastAsked = first
	for _, f := range l.followers.list {
		f.toAsk = f.toAsk || first == nil || f == first || l.followers.timer(f).stale(now)
	}
}

// awaitReads ends a Flush. It tells the owner what is confirmed, sees to the second ask, and once that is done with, sets one for the latest round.
func (l *Leader) awaitReads(now time.Duration) {
	q := &l.reads
	if len(q.pending) > 0 {
		if round := q.confirm(l.followers.answeredRound(q.started), l.state.Applied); round != 0 {
			l.owner.Confirmed(round)
		}
	}
	if q.waiting() && q.owedSince == 0 {
		q.owedSince = now
	}
	if q.confirmed >= q.secondAsk.round {
		q.secondAsk = secondAsk{}
	} else if q.secondAsk.due <= now { // only now, when the answers of this turn have been counted
		l.askAgain(now)
	}
	if first := q.lastAsked; q.secondAsk.due == 0 && q.waiting() && first != nil {
		q.secondAsk, q.lastAsked = secondAsk{q.started, first, now + l.followers.timer(first).patience() + l.host.Delay()}, nil
	}
}

// askAgain turns to another follower. If that one's node is late too, the fault is most likely
// the network's or this node's, and more messages would make it worse. It then waits as long again.
func (l *Leader) askAgain(now time.Duration) {
	q := &l.reads
	second := l.followers.quickest(now, q.secondAsk.first)
	if second == nil {
		q.secondAsk = secondAsk{} // the next inspection asks everyone
	} else if t := l.followers.timer(second); t.expected(now) > t.patience() {
		q.secondAsk.due = now + t.expected(now)
	} else {
		q.secondAsk, q.lastAsked, second.toAsk = secondAsk{}, nil, true
	}
}

// ask passes on a question for each follower that is to be asked about the latest round.
func (q *reads) ask(now time.Duration, fs *followers, send func(to uint64, m *raftEnvelope)) {
	for _, f := range fs.list {
		if f.toAsk && q.waiting() {
			fs.timer(f).asked(now, f, q.started)
			send(f.id, newReadMessage(raftpb.MsgHeartbeat, fs.term, q.started))
		}
		f.toAsk = false
	}
}

// roundIn returns the round that a question or an answer names.
func roundIn(m *wire.RaftMessage) uint64 { return binary.LittleEndian.Uint64(m.Context) }

func newReadMessage(t raftpb.MessageType, term, round uint64) *raftEnvelope {
	m := newEnvelope()
	m.Type, m.Term, m.Context = int32(t), term, binary.LittleEndian.AppendUint64(m.context[:0], round)
	return m
}
