package sim

import (
	"fmt"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// An Announcement is what the owner of a scenario's table says of its surge, before any traffic.
type Announcement string

// All but Listed name their keys by a prefix, so that nothing but the ranking differs from a run with none.
const (
	Unannounced Announcement = "none"
	Announced   Announcement = "right"  // the hot keys
	Listed      Announcement = "listed" // the same, of which the first thousand are listed, and so spread
	HalfMissed  Announcement = "half"   // half of them
	FarTooMany  Announcement = "wide"   // the hot keys, and three in four of the bystanders too
)

const eventPrefix, mostListed = "cup#", 1000

// Names reports whether the announcement names the request's key.
func (a Announcement) Names(r Request) bool {
	const mix = 0x9e3779b97f4a7c15 // the hash itself decides a key's place and its size
	quarter := r.Hash * mix >> 62
	hot := r.Class == Hot || r.Class == Entry
	switch a {
	case Announced, Listed:
		return hot
	case HalfMissed:
		return hot && quarter < 2
	case FarTooMany:
		return hot || r.Table == 0 && quarter > 0
	}
	return false
}

func (a Announcement) made() bool { return a != "" && a != Unannounced }

func (a Announcement) keyOf(r Request) string {
	key := keyspace.Format(r.Hash)
	if a.Names(r) {
		key = eventPrefix + key
	}
	if r.Item != 0 {
		key += fmt.Sprint("/", r.Item)
	}
	return key
}

// announce prepares the table, and reports whether that was in force, and its keys spread, in time.
func (p *performance) announce(arrivals []Request) bool {
	a, t, c := p.Scenario.Announce, p.tables[0], p.control
	if !a.made() {
		return true
	}
	listed := map[uint64]bool{}
	var hashes []uint64
	for _, r := range arrivals {
		if a == Listed && a.Names(r) && !listed[r.Hash] && len(hashes) < mostListed {
			listed[r.Hash], hashes = true, append(hashes, r.Hash)
		}
	}
	budget := p.history.Budgets[t.name]
	budget.SharedReads, budget.CombinedWrites = true, true
	p.history.Budgets[t.name] = budget
	event := wire.NewPreparation([][]byte{[]byte(eventPrefix)}, hashes, 0, p.wallMs()+time.Hour.Milliseconds())
	const patience = 90 * time.Second // on the narrowest links, a thousand keys take a minute
	return p.awaitFor(patience, Recovers, func() string {
		found, err := c.DescribeTable(t.name)
		if err == nil && found.Preparation == nil {
			_, err = c.UpdateTable(c.now(), &wire.TableUpdate{Name: t.name, PreparedTable: t.id, Preparation: event})
		}
		switch {
		case err != nil:
			return err.Error()
		case found.Preparation == nil || found.Status != wire.Table_ACTIVE || found.Spread.UnderWay:
			return "the table is still being prepared: " + found.Spread.String()
		}
		t.event = found.Preparation
		return ""
	})
}
