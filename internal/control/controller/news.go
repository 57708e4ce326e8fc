package controller

import (
	"slices"
	"sort"

	"heatsink/internal/rpc/wire"
)

// maxNotices is how far a router may fall behind before it has to check every table that it uses.
const maxNotices = 20000

// news is what routers watch. Each record carries the cursor of its own latest
// change, so a successor can rebuild the log, and a failover loses no router's place.
type news struct {
	cursor uint64
	floor  uint64 // changes up to here are forgotten
	log    []notice
}

type notice struct {
	cursor    uint64
	change    *wire.TableChange
	deletedBy uint64 // if it tells of a tombstone
}

func (n *news) next() uint64 {
	n.cursor++
	return n.cursor
}

func (n *news) add(notice notice) {
	if notice.cursor != 0 {
		n.log, n.cursor = append(n.log, notice), max(n.cursor, notice.cursor)
	}
}

func (s *Controller) trimNews() {
	for len(s.news.log) > maxNotices {
		delete(s.deletedBy, s.news.log[0].deletedBy)
		s.news.floor, s.news.log = s.news.log[0].cursor, s.news.log[1:]
	}
}

func (t *table) notice() notice {
	return notice{cursor: t.Changed, change: &wire.TableChange{Name: t.Table.Name, Id: t.Table.Id, Deleted: t.Settings.Deleted}}
}

func (s *Controller) announce(t *table) {
	t.Changed = s.news.next()
	s.news.add(t.notice())
	s.trimNews()
	s.save(t)
}

// Cursor moves whenever Changes has something new to tell.
func (s *Controller) Cursor() uint64 { return s.news.cursor }

// Changes returns what has happened since the cursor.
func (s *Controller) Changes(cursor uint64) *wire.Changes {
	n := &s.news
	changes := &wire.Changes{Cursor: n.cursor, LostTrack: cursor == 0 || cursor < n.floor || cursor > n.cursor}
	if changes.LostTrack || cursor < s.keyring.Changed {
		changes.Keys = &wire.AccessKeyList{Keys: slices.Clone(s.keyring.Keys)}
	}
	if !changes.LostTrack {
		for _, notice := range n.log[sort.Search(len(n.log), func(i int) bool { return n.log[i].cursor > cursor }):] {
			changes.Tables = append(changes.Tables, notice.change)
		}
	}
	return changes
}
