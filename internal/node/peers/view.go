package peers

import (
	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// A View is one shard's copy of what the Tracker has announced. Announcements and
// messages reach it in one order, so it can keep the rule that replicas rely on:
// a message is delivered only from the run that the shard was last told is alive.
// What it drops needs no report, since a peer's return changes the epoch on both sides.
type View struct {
	self    *wire.Identity
	known   map[string]replica.Peer
	watched map[string]bool
	news    []replica.Peer
}

// NewView returns a View that knows of nobody.
func NewView(self *wire.Identity) *View {
	return &View{self: self, known: map[string]replica.Peer{}, watched: map[string]bool{}}
}

// Learn takes an announcement.
func (v *View) Learn(p replica.Peer) {
	if p.Boot == 0 {
		delete(v.known, p.Address)
	} else {
		v.known[p.Address] = p
	}
	if v.watched[p.Address] {
		v.news = append(v.news, p)
	}
}

// Watch starts or stops news of the address, and reports whether the Tracker must be told.
func (v *View) Watch(address string, on bool) bool {
	if v.watched[address] == on || address == v.self.Address {
		return false
	}
	if !on {
		delete(v.watched, address)
		return true
	}
	v.watched[address] = true
	if p, ok := v.known[address]; ok {
		v.news = append(v.news, p)
	}
	return true
}

// HasNews reports whether Tell has anything to tell.
func (v *View) HasNews() bool { return len(v.news) > 0 }

// Tell hands over the news, which must be done before any message is delivered.
func (v *View) Tell(hear func(replica.Peer)) {
	for i := 0; i < len(v.news); i++ { // hearing may watch more
		if p := v.news[i]; v.watched[p.Address] {
			hear(p)
		}
	}
	v.news = v.news[:0]
}

// Current reports whether the identity is that of a live peer's present run.
func (v *View) Current(id *wire.Identity) bool {
	p := v.known[id.GetAddress()]
	return p.Alive && p.Boot == id.GetBoot()
}

// Delivers reports whether a message that has arrived may be given to the shard.
func (v *View) Delivers(from *wire.Identity, m *wire.PeerMessage) bool {
	return needsNoPings(m) || from.Boot == v.self.Boot || v.Current(from)
}

// Sends reports whether a message is worth sending.
func (v *View) Sends(address string, m *wire.PeerMessage) bool {
	return needsNoPings(m) || address == v.self.Address || v.known[address].Alive
}

// needsNoPings reports whether a message may pass between any of a table's nodes, though they share no group.
// They lend each other tokens, say which partition holds a hash, feed global indexes, and settle transactions.
func needsNoPings(m *wire.PeerMessage) bool {
	switch m.Kind.(type) {
	case *wire.PeerMessage_Admission, *wire.PeerMessage_WhoHolds, *wire.PeerMessage_Holder, *wire.PeerMessage_FeedBatch, *wire.PeerMessage_FeedReceipt,
		*wire.PeerMessage_Settlement:
		return true
	}
	return false
}

// FlowOf returns a message's flow in its outbox. Loans go first, since ordinary requests wait on them. A group's messages must all keep to one flow.
func FlowOf(m *wire.PeerMessage) queue.Flow {
	return queue.Flow{ID: m.Table, Hot: m.GetAdmission() == nil}
}
