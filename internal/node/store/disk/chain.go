package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

const links = string(store.Node) + "link"

// A chain proves that no batch is missing from the middle of a store's history.
//
// Pebble replays whichever logs it finds, and takes a shorter copy of a log or of its manifest
// for the real one. So a folder that has lost a file, or has had an earlier copy laid over it,
// opens without complaint, with the latest batches and without some before them.
//
// Each batch therefore writes a key of its own, its link, and deletes that of the batch before it.
// A history that is whole, however early it ends, leaves one link. A gap leaves two, since the batch
// that would have deleted the earlier one is gone. That holds whichever files the batches were in, and
// finding out takes one short scan. Whether the history ends too early is for package incarnation to tell.
type chain struct {
	mu   sync.Mutex // links must reach the log in order; Pebble makes batches visible in order anyway
	last []byte     // the key of the latest link
	next uint64
}

// commit adds the batch to the store's history. Every write goes through it, but for an ingestion.
func (c *chain) commit(b *pebble.Batch) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	var err error
	if c.last != nil {
		// Unlike a plain deletion, this one vanishes with its key, so links hardly ever reach a table file.
		err = b.SingleDelete(c.last, nil)
	}
	c.last = binary.BigEndian.AppendUint64([]byte(links), c.next)
	c.next++
	return errors.Join(err, b.Set(c.last, nil, nil), b.Commit(pebble.NoSync))
}

// resume finds the end of the chain. The label says whether one was ever begun.
func (c *chain) resume(disk store.Reader, begun bool) error {
	c.next = rand.Uint64() // so that no link is also one of another history, which a rollback has abandoned
	var found [][]byte
	disk.Scan(store.Under([]byte(links)), false, func(key, _ []byte) bool {
		found = append(found, bytes.Clone(key))
		return true
	})
	switch {
	case begun && len(found) == 1:
		c.last = found[0]
	case !begun && len(found) == 0:
		c.last = nil
	default:
		return fmt.Errorf("%w: writes are missing from it, so a file has been lost or replaced by an earlier copy", errDamaged)
	}
	return nil
}
