package incarnation

import (
	"encoding/binary"

	"heatsink/internal/node/store"
)

// A missing mark proves nothing, but one that the disk hasn't reached proves that the disk is not the latest.
// The run's first sync replaces that mark, so the finding is kept on the disk, where it outlasts restarts and reboots.

var oldKey = append(store.Node.Key(), "old"...)

// IsOld reports whether the disk is known to lack something that its node has synced. It must be called before the
// run's first Stamp, with the mark that Begin had. An empty disk is a new store, which has promised nothing.
func (i *Incarnation) IsOld(disk store.Engine, mark []byte) bool {
	_, old := disk.Get(oldKey)
	_, used := disk.Get(stampKey)
	mark = lastToPromise(mark)
	_, whole := reached(disk, mark)
	if used && i.Boot == i.First && !whole && decode(mark, new(progress)) {
		batch := disk.NewBatch()
		batch.Set(oldKey, []byte{1})
		batch.Commit()
		return true
	}
	return old
}

// CaughtUp forgets that the disk was old, once all of its partitions have been healthy.
func CaughtUp(disk store.Engine) {
	batch := disk.NewBatch()
	batch.Delete(oldKey)
	batch.Commit()
}

// A store may be set aside for an empty one, and put back. Until the empty one holds a replica it can promise nothing,
// so its marks end with the other's last, by which that one is judged. It still has no proof, and asks its peers.

func splitMark(mark []byte) (own, replaced []byte) {
	if size := binary.Size(progress{}); len(mark) == 2*size {
		return mark[:size], mark[size:]
	}
	return mark, nil
}

// lastToPromise returns the mark of the last store that may have promised anything, or nil.
func lastToPromise(mark []byte) []byte {
	own, replaced := splitMark(mark)
	if replaced == nil && decode(own, new(progress)) {
		return own
	}
	return replaced
}

func holdsReplica(disk store.Reader) (holds bool) {
	disk.Scan(store.Under(store.Replicas.Key()), false, func(_, _ []byte) bool {
		holds = true
		return false
	})
	return holds
}
