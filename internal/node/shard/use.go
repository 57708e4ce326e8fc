package shard

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Nodes watch each other closely only while they have reason to (package peers). This file gives the reasons.
const (
	// A table that is used twice within busyGap is busy.
	busyGap = 500 * time.Millisecond
	// The other members of its groups are then watched closely for closeWatch, which is renewed every renewWatch.
	closeWatch = time.Second
	renewWatch = 250 * time.Millisecond
)

// use is what a table remembers of its traffic.
type use struct{ last, renewed time.Duration }

func (s *Shard) noteRequest(req *wire.Request) {
	switch g := s.holder(req.Table, req.Hash); {
	case g == nil:
	case !g.leads(): // a router is looking for the leader, which may have gone silent
		s.watchClosely(g)
	case !s.noteUse(g.table):
		for _, address := range g.watching {
			s.cfg.Env.Need(address, 0)
		}
	}
}

// noteUse takes a request or a call for tokens, and reports whether the table is busy.
// Any of its leaders here may have minted the tokens, so all of them need their leases.
func (s *Shard) noteUse(t *table) (busy bool) {
	busy = t.use.last != 0 && s.now-t.use.last < busyGap
	if t.use.last = s.now; busy && s.now-t.use.renewed >= renewWatch {
		t.use.renewed = s.now
		for _, g := range t.ranges.Overlapping(keyspace.All) {
			if g.leads() {
				s.watchClosely(g)
			}
		}
	}
	return busy
}

func (s *Shard) watchClosely(g *group) {
	for _, address := range g.watching {
		if w := s.host.peers[address]; s.now-w.heldAt >= renewWatch {
			w.heldAt = s.now
			s.cfg.Env.Need(address, closeWatch)
		}
	}
}
