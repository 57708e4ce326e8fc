package shard

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

func addressee(m *wire.PeerMessage) replica.Name {
	return replica.Name{Table: m.Table, Partition: m.Partition, Replica: m.To}
}

// Deliver takes a message from another node. If the address is watched, PeerChanged
// must already have told of this boot of it, and of no later one.
func (s *Shard) Deliver(now time.Duration, from *wire.Identity, m *wire.PeerMessage) {
	s.now = now
	origin, passed := s.host.passOn(from.Address, m)
	if passed {
		return
	}
	if am := m.GetAdmission(); am != nil {
		switch t := s.tables.byID[m.Table]; {
		case t == nil:
		case am.Kind == wire.AdmissionMessage_CALL:
			s.host.peers.noteUse(now, t)
		case am.Kind == wire.AdmissionMessage_ASK && am.StandIn, am.Kind == wire.AdmissionMessage_BASELINES, am.Kind == wire.AdmissionMessage_SAVINGS:
			// It may lead nothing, and so not have been told the budgets.
			for _, g := range t.ranges.Overlapping(keyspace.All) {
				t.admission.Configure(now, g.replica.State().Settings)
				break
			}
		}
		s.server.gate.Receive(now, from.Address, m.Table, am)
		return
	}
	switch kind := m.Kind.(type) {
	case *wire.PeerMessage_Committed:
		s.hearCommitted(m)
		return
	case *wire.PeerMessage_WhoHolds:
		s.tellHolder(from, m.Table, kind.WhoHolds)
		return
	case *wire.PeerMessage_Settlement:
		takeSettlement(s.server, origin, kind.Settlement)
		return
	case *wire.PeerMessage_FeedBatch:
		takeBatch(s.server, origin, m.Table, kind.FeedBatch)
		return
	case *wire.PeerMessage_FeedReceipt:
		if t := s.tables.byID[m.Table]; t != nil && t.feeder != nil {
			t.feeder.Receive(now, origin, kind.FeedReceipt)
		}
		return
	case *wire.PeerMessage_Delegation:
		s.snapshots.requests = append(s.snapshots.requests, m)
		return
	case *wire.PeerMessage_DelegationResult:
		s.snapshots.hear(kind.DelegationResult)
		return
	case *wire.PeerMessage_Stretch:
		if g := s.tables.group(m.Table, m.Partition); g.leads() {
			g.lead.comparer.hear(m.From, kind.Stretch)
		}
		return
	case *wire.PeerMessage_Holder:
		s.hearOf(kind.Holder)
		return
	}
	s.hearOf(m.GetRecoveryResponse().GetDesc())
	if theirs := m.GetRecoveryRequest().GetDesc(); theirs != nil {
		s.tellCommitted(from, m.From, theirs)
	}
	if m.GetRecoveryRequest() != nil && s.newestDescriptor(m.Table, m.Partition) == nil && s.collector.answer(from, m) {
		return
	}
	if m.ToStore != s.cfg.Self.Store {
		if m.GetRecoveryRequest() != nil {
			s.answerForEarlierStore(from, m)
		}
		return
	}
	if g := s.tables.group(m.Table, m.Partition); g != nil && g.name.Replica == m.To {
		g.receive(from, m)
	} else if !s.tables.dropped(m.Table) {
		s.deliverToAbsent(from, m)
	}
}

// answerForEarlierStore takes a recovery request that was meant for a store which this one has replaced at its address.
func (s *Shard) answerForEarlierStore(from *wire.Identity, m *wire.PeerMessage) {
	answer := replica.RemovalNotice(from, m, s.newestDescriptor(m.Table, m.Partition))
	answer.GetRecoveryResponse().OtherStore = true
	if g := s.tables.group(m.Table, m.Partition); g != nil {
		answer.GetRecoveryResponse().Vouches = !g.replica.Wait().Asking
	}
	s.host.Send(from.Address, answer)
}

// newestDescriptor is what this store can say in place of an earlier one at its address. It may be nil.
func (s *Shard) newestDescriptor(table, partition uint64) *wire.Descriptor {
	if g := s.tables.group(table, partition); g != nil && g.replica.Descriptor() != nil {
		return g.replica.Descriptor()
	}
	return replica.FindTombstone(s.host.Reader(), replica.Name{Table: table, Partition: partition}).GetProof()
}

func (g *group) receive(from *wire.Identity, m *wire.PeerMessage) {
	g.replica.Receive(g.s.now, from, m)
	g.s.runQueue.add(g)
}

func (s *Shard) deliverToAbsent(from *wire.Identity, m *wire.PeerMessage) {
	tombstone := replica.FindTombstone(s.host.Reader(), addressee(m))
	switch g := s.tables.group(m.Table, m.Partition); {
	case m.GetRecoveryResponse() != nil:
	case g != nil && g.name.Replica < m.To:
		g.replica.Supplanted(from, m)
		s.runQueue.add(g)
	case g != nil && tombstone == nil: // an empty answer would pass for that of one who has promised nothing
	case tombstone != nil || m.GetRecoveryRequest() != nil:
		s.host.Send(from.Address, replica.RemovalNotice(from, m, tombstone.GetProof()))
	default:
		s.early.keep(s.now, from, m)
	}
}

// deliverEarly gives a new group the messages that came ahead of it.
func (s *Shard) deliverEarly(g *group) {
	for _, e := range s.early.take(g.name) {
		g.receive(e.from, e.m)
	}
}

// startUninitialized starts a replica with no state for messages that have waited in vain,
// unless that name's time has passed or has yet to come.
func (s *Shard) startUninitialized(name replica.Name) {
	if s.tables.dropped(name.Table) || replica.FindTombstone(s.host.Reader(), name) != nil || s.tables.group(name.Table, name.Partition) != nil {
		return
	}
	s.deliverEarly(s.add(name, func(g *group) *replica.Replica { return replica.Uninitialized(s.now, s.host, g, name) }))
}
