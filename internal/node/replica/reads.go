package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
)

// reads tracks the rounds in which a leader checks with a majority that it still leads.
//
// A strong read joins only a round that starts after it arrived, so no clock is involved.
// Rounds overlap: were there one at a time, a hot key would keep one always under way,
// and every neighbour's read would wait for that one and then for its own.
type reads struct {
	started, confirmed uint64
	wanted             bool
	unapplied          []readRound // confirmed, and waiting for the log to be applied
	inspected          uint64      // the latest round started before the last inspection
}

type readRound struct{ round, index uint64 }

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
			q.confirmed = binary.BigEndian.Uint64(s.RequestCtx[8:])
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

// ReadRound returns the round that a strong read arriving now must wait for. The leader must be Serving.
func (l *Leader) ReadRound() uint64 { return l.reads.join() }

func (l *Leader) startReadRound() {
	if context := l.reads.start(l.term); context != nil {
		l.raft.ReadIndex(context)
	}
}

func (l *Leader) confirmReads(states []raft.ReadState) {
	if round := l.reads.confirm(l.term, l.state.Applied, states); round != 0 {
		l.owner.Confirmed(round)
	}
}
