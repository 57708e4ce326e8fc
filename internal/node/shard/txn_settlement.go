package shard

import (
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

func sendSettlement(s *server, address string, table uint64, m *wire.Settlement) {
	s.host.sendVia(m.Via, address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_Settlement{Settlement: m}})
}

// takeSettlement takes another leader's question or answer about a transaction (txn_settler.go).
func takeSettlement(s *server, from string, m *wire.Settlement) {
	if m.Kind == wire.Settlement_ASK_OUTCOME || m.Kind == wire.Settlement_ASK_RELEASED {
		asked{s, from, m}.answer(false)
	} else if g := s.tables.holder(m.Asker.Table, m.Asker.Hash); g.leads() && g.lead.admitting {
		g.lead.settler.hear(from, m)
	}
}

// asked is a question at the node that it was sent to.
type asked struct {
	s    *server
	from string
	*wire.Settlement
}

// answer gives only answers that can never change. Logged says that an entry has just been applied which was proposed after the question came.
func (q asked) answer(logged bool) {
	s, none := q.s, wire.Settlement_RELEASED
	if q.Kind == wire.Settlement_ASK_OUTCOME {
		none = wire.Settlement_ABORTED
	}
	g := s.tables.holder(q.Asked.Table, q.Asked.Hash)
	switch {
	case g == nil:
		if q.Kind == wire.Settlement_ASK_OUTCOME && s.tables.outcomesLost(q.Asked.Table) {
			q.reply(wire.Settlement_OUTCOME_LOST, nil)
		} else if s.tables.dropped(q.Asked.Table) { // which waits until no lock needs its commitments (retry_listing.go)
			q.reply(none, nil)
		}
		return
	case !g.leads() || !g.replica.AsLeader().Established():
		s.host.peers.watchClosely(s.now, g) // its leader may have gone silent
		made := partition.CommitmentOf(s.host.disk, q.Asked.Table, q.Asked.Hash, q.Attempt)
		if made != nil && q.Kind == wire.Settlement_ASK_OUTCOME { // there may be no majority, and it takes none to tell what has been applied
			q.tell(g, made.Reasons, made.CommitUs)
		} else if leader, _ := g.replica.Leader(); leader != 0 {
			q.reply(wire.Settlement_ELSEWHERE, g)
		}
		return
	}
	st, z := g.replica.State(), &g.lead.settler
	again := func(took bool) {
		if took && !logged {
			q.answer(true)
		}
	}
	made := z.find(q.Asked.Hash, q.Attempt)
	switch outcome := q.Kind == wire.Settlement_ASK_OUTCOME; {
	case outcome && made != nil:
		q.tell(g, made.reasons, made.commitUs)
	case outcome && q.Epoch < st.Transactions.GetSalvagedIn():
		q.reply(wire.Settlement_OUTCOME_LOST, g)
	case st.Settings.Deleted, outcome && q.Epoch < st.Transactions.GetEpoch():
		q.reply(none, g)
	case outcome:
		z.log(&wire.TransactionCommand{Epoch: q.Epoch + 1}, again)
	case g.lead.locks.hasAny(q.Asked.Hash, q.Attempt):
		q.reply(wire.Settlement_ELSEWHERE, g)
	case logged:
		q.reply(none, g)
	default: // a leader that has been deposed may never have had the lock
		z.log(new(wire.TransactionCommand), again)
	}
}

// tell answers from a commitment.
func (q asked) tell(g *group, reasons wire.Reasons, commitUs uint64) {
	if len(reasons) > 0 {
		q.send(g, &wire.Settlement{Kind: wire.Settlement_ABORTED, Reasons: reasons})
	} else {
		q.send(g, &wire.Settlement{Kind: wire.Settlement_COMMITTED, CommitUs: commitUs})
	}
}

// reply accepts a nil group.
func (q asked) reply(kind wire.Settlement_Kind, g *group) { q.send(g, &wire.Settlement{Kind: kind}) }

func (q asked) send(g *group, answer *wire.Settlement) {
	answer.Attempt, answer.Asker, answer.Asked, answer.Holder, answer.Via = q.Attempt, q.Asker, q.Asked, g.applied(), q.Via
	sendSettlement(q.s, q.from, q.Asker.Table, answer)
}

// hasAny reports whether an attempt has a lock under a hash.
func (t *locks) hasAny(hash, attempt uint64) bool {
	for _, lock := range t.current() {
		if lock.hash == hash && lock.Attempt == attempt {
			return true
		}
	}
	return false
}
