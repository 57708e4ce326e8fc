package controller

import (
	"cmp"
	"slices"
	"sort"

	"heatsink/internal/rpc/wire"
)

// maxChanges is how far a router may fall behind before it has to check every table that it uses.
const maxChanges = 20000

// The changelog is what routers watch. Each record carries the cursor of its own latest
// change, so a successor can rebuild the log, and a failover loses no router's place.
type changelog struct {
	cursor    uint64
	floor     uint64 // changes up to here are forgotten
	log       []change
	deletions map[uint64]uint64 // by call, the table that it deleted, for as long as the log tells of that
}

type change struct {
	cursor    uint64
	table     *wire.TableChange
	deletedBy uint64 // if it tells of a tombstone
}

func newChangelog() *changelog { return &changelog{deletions: map[uint64]uint64{}} }

// next returns the cursor for a new change.
func (c *changelog) next() uint64 {
	c.cursor++
	return c.cursor
}

// add takes changes in any order while the records are being read, and in order after that.
func (c *changelog) add(ch change) {
	if ch.cursor != 0 {
		c.log, c.cursor = append(c.log, ch), max(c.cursor, ch.cursor)
	}
	if ch.deletedBy != 0 {
		c.deletions[ch.deletedBy] = ch.table.Id
	}
}

// loaded follows the last of the records. The keyring's changes take cursors too, but aren't logged.
func (c *changelog) loaded(keysChanged uint64) {
	slices.SortFunc(c.log, func(a, b change) int { return cmp.Compare(a.cursor, b.cursor) })
	c.cursor = max(c.cursor, keysChanged)
	c.trim()
}

func (c *changelog) trim() {
	for len(c.log) > maxChanges {
		delete(c.deletions, c.log[0].deletedBy)
		c.floor, c.log = c.log[0].cursor, c.log[1:]
	}
}

// since returns the changes to tables after the cursor.
func (c *changelog) since(cursor uint64) *wire.Changes {
	changes := &wire.Changes{Cursor: c.cursor, LostTrack: cursor == 0 || cursor < c.floor || cursor > c.cursor}
	if !changes.LostTrack {
		for _, ch := range c.log[sort.Search(len(c.log), func(i int) bool { return c.log[i].cursor > cursor }):] {
			changes.Tables = append(changes.Tables, ch.table)
		}
	}
	return changes
}
