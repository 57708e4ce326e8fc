package replica

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// maxStrangers is more than the members that a group can gain while one replica looks away.
const maxStrangers = 8

// contacts is a replica's address book: the members in the newest descriptor that it knows, and strangers.
type contacts struct {
	self       Name
	descriptor func() *wire.Descriptor
	post       func(address string, m *wire.PeerMessage)
	strangers  []*wire.Member // replicas that wrote to it and that the descriptor doesn't name
}

// all yields the other replicas.
func (c *contacts) all(yield func(*wire.Member) bool) {
	for _, members := range [...][]*wire.Member{c.descriptor().GetMembers(), c.strangers} {
		for _, m := range members {
			if m.Replica != c.self.Replica && !yield(m) {
				return
			}
		}
	}
}

// find returns nil for a replica that is unknown, and for this one.
func (c *contacts) find(replica uint64) *wire.Member {
	for m := range c.all {
		if m.Replica == replica {
			return m
		}
	}
	return nil
}

// meet notes where to answer a replica that the descriptor doesn't name.
func (c *contacts) meet(replica uint64, node *wire.Identity) {
	if c.find(replica) != nil {
		return
	}
	if len(c.strangers) >= maxStrangers {
		c.strangers = c.strangers[1:]
	}
	c.strangers = append(c.strangers, &wire.Member{Replica: replica, Store: node.Store, Address: node.Address})
}

// prune forgets the strangers that the descriptor has caught up with: it names them, or they have been removed.
func (c *contacts) prune() {
	if c.strangers != nil {
		next := c.descriptor().GetNextReplica()
		c.strangers = slices.DeleteFunc(c.strangers, func(m *wire.Member) bool { return m.Replica < next })
	}
}

// send addresses a message, and drops it if the replica is unknown.
func (c *contacts) send(to uint64, m *wire.PeerMessage) {
	if member := c.find(to); member != nil {
		c.sendTo(member, m)
	}
}

func (c *contacts) sendTo(to *wire.Member, m *wire.PeerMessage) {
	m.Table, m.Partition, m.From, m.To, m.ToStore = c.self.Table, c.self.Partition, c.self.Replica, to.Replica, to.Store
	c.post(to.Address, m)
}
