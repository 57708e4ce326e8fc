package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskIsFullBeforeItsInodesRunOutAndADeletionFreesThem(t *testing.T) {
	const inodes = 150
	e, fs := openSmall(t, 10_000, 16, func(o *Options) {
		disk := o.fs
		free := func() uint64 {
			names, _ := disk.List(dataDir)
			return uint64(max(inodes-len(names), 0))
		}
		o.inodes = func(string) (uint64, uint64) { return free(), inodes }
		o.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && free() == 0 {
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	finish(t, fs, "filling the disk and deleting the table", func() {
		for i := 0; !isFull(e); i++ {
			put(e, i)
		}
		deleteTable(e)
		until(func() bool { return !isFull(e) })
	})
}
