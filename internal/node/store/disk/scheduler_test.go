package disk

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

// A firstHeldFS holds up only the first compaction.
type firstHeldFS struct {
	heldFS
	begun *atomic.Bool
}

func (h firstHeldFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == compactionCategory && !h.begun.Swap(true) {
		return h.heldFS.Create(name, category)
	}
	return h.FS.Create(name, category)
}

func TestFlushesDoNotPileUpBehindALongCompaction(t *testing.T) {
	fs := firstHeldFS{heldFS{vfs.NewMem(), compactionCategory, make(chan struct{})}, new(atomic.Bool)}
	e := open(t, options(fs))
	defer e.Close()
	defer close(fs.released)
	flush := func() {
		fill(e, store.Items, 2, nil)
		e.check(e.tree().Flush())
	}
	for !fs.begun.Load() {
		flush()
		await(t, "a compaction that has started to reach its output", func() bool { return fs.begun.Load() || e.Metrics().Compact.NumInProgress == 0 })
	}
	held := e.Metrics().Levels[0].Sublevels
	for range 4 * layersBehind {
		flush()
		await(t, "a second compaction", func() bool { return e.Metrics().Levels[0].Sublevels <= held+layersBehind })
	}
}
