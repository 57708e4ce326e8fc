package shard

import (
	"slices"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

const (
	// The first messages of a new partition often arrive just before the split, or the order,
	// that creates it here. They are kept this long, so that it starts without a round lost.
	earlyMailPatience = 100 * time.Millisecond
	maxEarlyMail      = 4096
	maxEarlyMailBytes = 16 << 20
)

// earlyMail holds messages for replicas that don't exist, oldest first.
type earlyMail struct {
	letters []letter
	bytes   int
}

type letter struct {
	until time.Duration
	from  *wire.Identity
	m     *wire.PeerMessage
}

func (e *earlyMail) next() time.Duration {
	if len(e.letters) == 0 {
		return 0
	}
	return e.letters[0].until
}

func addressee(m *wire.PeerMessage) replica.Name {
	return replica.Name{Table: m.Table, Partition: m.Partition, Replica: m.To}
}

// Deliver takes a message from another node. If the address is watched, PeerChanged
// must already have told of this boot of it, and of no later one.
func (s *Shard) Deliver(now time.Duration, from *wire.Identity, m *wire.PeerMessage) {
	s.now = now
	if am := m.GetAdmission(); am != nil {
		if t := s.tables[m.Table]; t != nil && am.Kind == wire.AdmissionMessage_CALL {
			s.noteUse(t)
		}
		s.gate.Receive(now, from.Address, m.Table, am)
		return
	}
	if m.ToStore != s.cfg.Self.Store {
		if m.GetInquiry() != nil {
			s.host.Send(from.Address, replica.RemovalNotice(from, m, s.newestDescriptor(m.Table, m.Partition)))
		}
		return
	}
	if g := s.group(m.Table, m.Partition); g != nil && g.name.Replica == m.To {
		g.receive(from, m)
	} else if !s.dropped(m.Table) {
		s.deliverToAbsent(from, m)
	}
}

// newestDescriptor is what this store can say in place of an earlier one at its address. It may be nil.
func (s *Shard) newestDescriptor(table, partition uint64) *wire.Descriptor {
	if g := s.group(table, partition); g != nil && g.replica.Descriptor() != nil {
		return g.replica.Descriptor()
	}
	return replica.FindTombstone(s.host.Reader(), replica.Name{Table: table, Partition: partition}).GetProof()
}

func (g *group) receive(from *wire.Identity, m *wire.PeerMessage) {
	g.replica.Receive(g.s.now, from, m)
	g.s.agenda.add(g)
}

func (s *Shard) deliverToAbsent(from *wire.Identity, m *wire.PeerMessage) {
	tombstone := replica.FindTombstone(s.host.Reader(), addressee(m))
	switch g := s.group(m.Table, m.Partition); {
	case m.GetTestimony() != nil:
	case g != nil && g.name.Replica < m.To:
		g.replica.Supplanted(from, m)
		s.agenda.add(g)
	case g != nil && tombstone == nil: // an empty answer would pass for that of one who has promised nothing
	case tombstone != nil || m.GetInquiry() != nil:
		s.host.Send(from.Address, replica.RemovalNotice(from, m, tombstone.GetProof()))
	case len(s.early.letters) < maxEarlyMail && s.early.bytes < maxEarlyMailBytes:
		s.early.letters = append(s.early.letters, letter{s.now + earlyMailPatience, from, m})
		s.early.bytes += m.SizeVT()
	}
}

// deliverEarlyMail gives a new group the messages that came ahead of it.
func (s *Shard) deliverEarlyMail(g *group) {
	s.early.letters = slices.DeleteFunc(s.early.letters, func(l letter) bool {
		if addressee(l.m) != g.name {
			return false
		}
		s.early.bytes -= l.m.SizeVT()
		if !s.outdated(l) {
			g.receive(l.from, l.m)
		}
		return true
	})
}

// outdated reports whether the letter's sender has restarted. Nothing from a node's
// earlier run may be heard once its next is known: vetting depends on it.
func (s *Shard) outdated(l letter) bool {
	boot := s.host.Peer(l.from.Address).Boot
	return boot != 0 && boot != l.from.Boot
}

// openEarlyMail starts an uninitialized replica for each message that has waited in vain.
// An outdated one starts none: that replica would hear nothing, and know nobody to ask.
func (s *Shard) openEarlyMail() {
	for len(s.early.letters) > 0 && s.early.next() <= s.now {
		if first := s.early.letters[0]; !s.outdated(first) {
			if g := s.uninitialized(addressee(first.m)); g != nil {
				s.deliverEarlyMail(g)
				continue
			}
		}
		s.early.bytes -= s.early.letters[0].m.SizeVT()
		s.early.letters = slices.Delete(s.early.letters, 0, 1)
	}
}

// uninitialized starts a replica with no state, or returns nil if that name's time has passed or has yet to come.
func (s *Shard) uninitialized(name replica.Name) *group {
	if s.dropped(name.Table) || replica.FindTombstone(s.host.Reader(), name) != nil || s.group(name.Table, name.Partition) != nil {
		return nil
	}
	return s.add(name, func(g *group) *replica.Replica { return replica.Uninitialized(s.now, s.host, g, name) })
}
