package disk

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
	"heatsink/internal/sys/level"
)

// The span has just been written, so Pebble queues the ingestion behind a flush. That can't make its files before the kill.
func TestASnapshotThatStraddlesTheMoveToTheRingOutlivesAKill(t *testing.T) {
	var noFlush atomic.Bool
	m, gate := newMachine(vfs.NewCrashableMem()), level.NewGate(level.Ring-1)
	key, value := store.Items.Key(1), make([]byte, 2*maxStagedBatch)
	_ = m.run(gate, func(c call) error {
		if noFlush.Load() && c.verb == "create" && strings.HasSuffix(c.path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}, func(e *Engine) {
		staged := e.Stage([]store.Span{store.Under(store.Items.Key())})
		e.check(staged.Add(key, value))
		e.check(staged.Finish())
		raiseToRing(t, e)
		e.put(key, nil)
		noFlush.Store(true)
		staged.Install(func(store.Writer) {})
		e.Sync()
		e.options.exit()
	})
	m.mustRun(t, func(e *Engine) {
		if got, _ := e.Get(key); !bytes.Equal(got, value) {
			t.Errorf("the snapshot is lost; the store was given up: %v", e.Fresh())
		}
	})
}

// Only the wording of Pebble's error tells this from damage.
func TestALaterFormatOfPebblesIsNotDamage(t *testing.T) {
	fs, _ := soundStore(t)
	later := copyFolder(t, fs).overlaidWith(folder{"marker.format-version.000099.099": nil})
	if e, err := Open(options(later.disk(t))); err == nil {
		e.Close()
		t.Errorf("it opened; the store was given up: %v", e.Fresh())
	}
}
