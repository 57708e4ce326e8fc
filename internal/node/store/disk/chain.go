package disk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

const links = string(store.Node) + "link"

// linkBytes is more than a link adds to a batch.
const linkBytes = 64

// A chain proves that no batch is missing from the middle of a store's history.
//
// Pebble replays whichever logs it finds, and takes a shorter copy of a log or of its manifest
// for the real one. So a folder that has lost a file, or has had an earlier copy laid over it,
// opens without complaint, with the latest batches and without some before them.
//
// Each batch that Pebble is given therefore writes a key of its own, its link, and deletes that of the batch before it.
// A history that is whole, however early it ends, leaves one link. A gap leaves two, since the batch
// that would have deleted the earlier one is gone. That holds whichever files the batches were in, and
// finding out takes one short scan. Whether the history ends too early is for package incarnation to tell.
type chain struct {
	found link   // the last, as the store was opened
	last  []byte // the key of the latest
	next  uint64
}

// A link's value is a [checkpoint], or empty if the store has no ring.
type link struct {
	number uint64
	value  string
}

func linkKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte(links), number) }

// draw returns the number for a new link.
func (c *chain) draw() uint64 {
	c.next++
	return c.next
}

// commit links a batch to the one before it, and makes it visible.
func (c *chain) commit(b *pebble.Batch, number uint64, value []byte) error {
	var err error
	if c.last != nil {
		// Unlike a plain deletion, this one vanishes with its key, so links hardly ever reach a table file.
		err = b.SingleDelete(c.last, nil)
	}
	c.last = linkKey(number)
	return errors.Join(err, b.Set(c.last, value, nil), b.Commit(pebble.NoSync))
}

// resume finds the end of the chain. The label says whether one was ever begun.
func (c *chain) resume(disk store.Reader, begun bool) error {
	*c = chain{next: rand.Uint64()} // so that no link is also one of another history, which a rollback has abandoned
	var found []link
	disk.Scan(store.Under([]byte(links)), false, func(key, value []byte) bool {
		found = append(found, link{binary.BigEndian.Uint64(key[len(links):]), string(value)})
		return true
	})
	switch {
	case begun && len(found) == 1:
		c.found, c.last = found[0], linkKey(found[0].number)
	case begun || len(found) > 0:
		return fmt.Errorf("%w: writes are missing from it, so a file has been lost or replaced by an earlier copy", errDamaged)
	}
	return nil
}
