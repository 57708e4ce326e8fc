package incarnation

import "heatsink/internal/node/store"

// A missing mark proves nothing, but one that the disk hasn't reached proves that the disk is not the latest.
// The run's first sync replaces that mark, so the finding is kept on the disk, where it outlasts restarts and reboots.

var oldKey = append(store.Node.Key(), "old"...)

// IsOld reports whether the disk is known to lack something that its node has synced. It must be called before the
// run's first Stamp, with the mark that Begin had. An empty disk is a new store, which has promised nothing.
func (i *Incarnation) IsOld(disk store.Engine, mark []byte) bool {
	_, old := disk.Get(oldKey)
	if _, used := disk.Get(stampKey); used && i.Boot == i.First && decode(mark, new(Incarnation)) {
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
