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

// ReadRound returns the round that a strong read arriving now must wait for. The leader must be Serving.
func (r *Replica) ReadRound() uint64 {
	r.lead.reads.wanted = true
	return r.lead.reads.started + 1
}

func (r *Replica) startReadRound() {
	if q := &r.lead.reads; q.wanted {
		q.wanted = false
		q.started++
		// The term tells this round from one of an earlier term that Raft still remembers.
		r.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), r.term), q.started))
	}
}

func (r *Replica) confirmReads(states []raft.ReadState) {
	q := &r.lead.reads
	for _, s := range states {
		if binary.BigEndian.Uint64(s.RequestCtx) == r.term {
			q.confirmed = binary.BigEndian.Uint64(s.RequestCtx[8:])
			q.unapplied = append(q.unapplied, readRound{q.confirmed, s.Index})
		}
	}
	ready := 0
	for ready < len(q.unapplied) && q.unapplied[ready].index <= r.state.Applied {
		ready++
	}
	if ready > 0 {
		round := q.unapplied[ready-1].round
		q.unapplied = append(q.unapplied[:0], q.unapplied[ready:]...)
		r.owner.Confirmed(round)
	}
}
