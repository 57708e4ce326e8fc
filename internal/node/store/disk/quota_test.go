package disk

import (
	"sync/atomic"
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestADiskIsFullBeforeAQuotaThatTheKernelKnowsRunsOut(t *testing.T) {
	fillUnderQuota(t, func(fs *smallFS) quota {
		return quota{unlimited.within(uint64(40<<20-fs.free()), 0, 40<<20), unlimited}
	})
}

// An NFS server's quota is such.
func TestADiskIsFullBeforeItsQuotaRunsOut(t *testing.T) {
	if knownbug.Fails(t, "H85", `it took writes until only \d+ bytes were left`) {
		return
	}
	fillUnderQuota(t, func(*smallFS) quota { return noQuota })
}

// fillUnderQuota has a disk that refuses writes beyond 40 MiB, and says that a TiB is free.
func fillUnderQuota(t *testing.T, reported func(*smallFS) quota) {
	var claimed atomic.Uint64
	claimed.Store(1 << 40)
	e, fs := openSmall(t, 40, 24, func(o *Options) {
		small := o.fs.(*smallFS)
		o.fs, o.quota = sizedFS{small, &claimed}, func(string) quota { return reported(small) }
	})
	for i := 0; !isFull(e); i++ {
		if left := fs.free(); left < e.room.last {
			t.Fatalf("it took writes until only %d bytes were left, of the room that deleting needs", left)
		}
		put(e, i)
	}
}
