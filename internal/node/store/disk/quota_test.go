package disk

import (
	"sync/atomic"
	"testing"

	"heatsink/internal/lab/knownbug"
)

// The disk refuses writes beyond 40 MiB, and says that a TiB is free.
func TestADiskIsFullBeforeItsQuotaRunsOut(t *testing.T) {
	if knownbug.Fails(t, "H85", `it took writes until only \d+ bytes were left`) {
		return
	}
	var claimed atomic.Uint64
	claimed.Store(1 << 40)
	e, fs := openSmall(t, 40, 24, func(o *Options) { o.fs = sizedFS{o.fs, &claimed} })
	for i := 0; !isFull(e); i++ {
		if left := fs.free(); left < e.room.last {
			t.Fatalf("it took writes until only %d bytes were left, of the room that deleting needs", left)
		}
		put(e, i)
	}
}
