package replica

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"heatsink/internal/sys/invariant"
)

// reads tracks the rounds in which a leader checks with a majority that it still leads.
//
// A strong read joins only a round that starts after it arrived, so no clock is involved.
// Rounds overlap: were there one at a time, a hot key would keep one always under way,
// and every neighbour's read would wait for that one and then for its own.
//
// The leader and one follower are a majority, so only the quickest is asked, and the others if it is late. To Raft,
// which counts the answers, the heartbeats that are withheld are merely lost. A later round's answer confirms the earlier ones.
//
// Raft confirms nothing for a leader that has yet to commit an entry. One that is read-only (undecided.go) counts the
// answers itself, by the number of the followers' round, which its messages name and their answers repeat.
type reads struct {
	started, confirmed uint64
	wanted             bool
	unapplied          []readRound   // confirmed, and waiting for the log to be applied
	inspected          uint64        // the latest round started before the last inspection
	unestablished      []ownRound    // unconfirmed, and begun while the leader was read-only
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

type readRound struct{ round, index uint64 }

// An ownRound is confirmed once a majority has answered in that round of the followers', or a later one.
type ownRound struct{ round, followersRound uint64 }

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

// start begins a round if one is wanted, and returns the context for Raft's ReadIndex, or nil.
// The term tells the round from one of an earlier term that Raft still remembers.
func (q *reads) start(term uint64) []byte {
	if !q.wanted {
		return nil
	}
	q.wanted = false
	q.started++
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), term), q.started)
}

// confirm takes what Raft has confirmed, and returns the latest round whose reads may now be answered, or zero.
func (q *reads) confirm(term, applied uint64, states []raft.ReadState) (round uint64) {
	for _, s := range states {
		if binary.BigEndian.Uint64(s.RequestCtx) == term {
			q.confirmed, q.owedSince = binary.BigEndian.Uint64(s.RequestCtx[8:]), 0
			invariant.Hold(q.confirmed <= q.started, "only a round that this leader began is confirmed")
			q.unapplied = append(q.unapplied, readRound{q.confirmed, s.Index})
		}
	}
	ready := 0
	for ; ready < len(q.unapplied) && q.unapplied[ready].index <= applied; ready++ {
		round = q.unapplied[ready].round
	}
	q.unapplied = append(q.unapplied[:0], q.unapplied[ready:]...)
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

func (l *Leader) startReadRound(now time.Duration) {
	context := l.reads.start(l.term)
	if context == nil {
		return
	}
	if !l.established {
		l.followers.round++
		l.reads.unestablished = append(l.reads.unestablished, ownRound{l.reads.started, l.followers.round})
		l.raft.Tick()
		return
	}
	if l.reads.lastAsked = l.followers.quickest(now, nil); l.reads.lastAsked != nil {
		l.followers.askOnly(l.reads.lastAsked, func(t *AnswerTimer) bool { return t.stale(now) })
	}
	l.raft.ReadIndex(context)
}

// awaitReads ends a Flush. It sees to the second ask, and once that is done with, sets one for the latest round.
func (l *Leader) awaitReads(now time.Duration) {
	q := &l.reads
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
		q.secondAsk, q.lastAsked = secondAsk{}, nil
		l.followers.askOnly(second, func(*AnswerTimer) bool { return false })
		l.raft.Tick() // its heartbeats name the latest round
	}
}

// confirmByRaft tells the owner of the rounds that Raft has confirmed.
func (q *reads) confirmByRaft(c *core, states []raft.ReadState) {
	if round := q.confirm(c.term, c.state.Applied, states); round != 0 {
		c.owner.Confirmed(round)
	}
}

// confirmOwn waits for no entry to be applied: none that is left changes what those reads ask for.
func (q *reads) confirmOwn(fs *followers, owner Owner) {
	for len(q.unestablished) > 0 && q.unestablished[0].followersRound <= fs.answeredRound() {
		round := q.unestablished[0].round
		q.unestablished, q.confirmed, q.owedSince = q.unestablished[1:], max(q.confirmed, round), 0
		owner.Confirmed(round)
	}
}
