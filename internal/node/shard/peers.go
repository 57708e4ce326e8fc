package shard

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/replica"
)

// Nodes watch each other closely only while they have reason to (package peers). Traffic is the reason.
const (
	// A table that is used twice within busyGap is busy.
	busyGap = 500 * time.Millisecond
	// The other members of its groups are then watched closely for closeWatch, which is renewed every renewWatch.
	closeWatch = time.Second
	renewWatch = 250 * time.Millisecond
)

// A peerSet holds what is known of the nodes that the shard's groups have members on, and tells the Env which to watch.
type peerSet struct {
	env       Env
	byAddress map[string]*watched
}

type watched struct {
	peer   replica.Peer
	groups map[*group]struct{}
	heldAt time.Duration // when the Env was last told to keep a close watch
	timer  replica.AnswerTimer
}

// traffic is what a table remembers of its use.
type traffic struct{ last, renewed time.Duration }

func (p *peerSet) get(address string) replica.Peer {
	if w := p.byAddress[address]; w != nil {
		return w.peer
	}
	return replica.Peer{}
}

// timer returns one that knows nothing, and is not kept, for a node that is yet to be watched.
func (p *peerSet) timer(address string) *replica.AnswerTimer {
	if w := p.byAddress[address]; w != nil {
		return &w.timer
	}
	return new(replica.AnswerTimer)
}

func (p *peerSet) watch(address string, g *group) {
	w := p.byAddress[address]
	if w == nil {
		w = &watched{groups: map[*group]struct{}{}}
		p.byAddress[address] = w
		p.env.Watch(address, true)
	}
	w.groups[g] = struct{}{}
}

func (p *peerSet) unwatch(address string, g *group) {
	if w := p.byAddress[address]; w != nil {
		if delete(w.groups, g); len(w.groups) == 0 {
			delete(p.byAddress, address)
			p.env.Watch(address, false)
		}
	}
}

// update records news of a peer. It returns what was known before, and whom the news concerns.
func (p *peerSet) update(is replica.Peer) (was replica.Peer, groups []*group) {
	w := p.byAddress[is.Address]
	if w == nil {
		return is, nil
	}
	was, w.peer = w.peer, is
	return was, slices.SortedFunc(maps.Keys(w.groups), compareGroups)
}

// noteRequest takes a request for a hash that the group holds.
func (p *peerSet) noteRequest(now time.Duration, g *group) {
	switch {
	case !g.leads(): // a router is looking for the leader, which may have gone silent
		p.watchClosely(now, g)
	case !p.noteUse(now, g.table):
		for _, address := range g.watching {
			p.env.Need(address, 0)
		}
	}
}

// noteUse takes a request or a call for tokens, and reports whether the table is busy.
// Any of its leaders here may have minted the tokens, so all of them need their leases.
func (p *peerSet) noteUse(now time.Duration, t *table) (busy bool) {
	busy = t.traffic.last != 0 && now-t.traffic.last < busyGap
	if t.traffic.last = now; busy && now-t.traffic.renewed >= renewWatch {
		t.traffic.renewed = now
		for _, g := range t.ranges.Overlapping(keyspace.All) {
			if g.leads() {
				p.watchClosely(now, g)
			}
		}
	}
	return busy
}

func (p *peerSet) watchClosely(now time.Duration, g *group) {
	for _, address := range g.watching {
		if w := p.byAddress[address]; now-w.heldAt >= renewWatch {
			w.heldAt = now
			p.env.Need(address, closeWatch)
		}
	}
}
