package disk

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// From <linux/quota.h>.
const (
	getQuota              = 0x800007 << 8
	userQuota, groupQuota = 0, 1
	quotaBlock            = 1 << 10
)

// A diskQuota is the kernel's struct if_dqblk.
type diskQuota struct {
	hardBlocks, softBlocks, bytes  uint64
	hardInodes, softInodes, inodes uint64
	_                              [3]uint64
}

// readQuota returns noQuota if it can't tell, as on NFS or before Linux 5.14.
func readQuota(dir string) quota {
	q := noQuota
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return q
	}
	defer unix.Close(fd)
	for kind, id := range [...]int{userQuota: os.Geteuid(), groupQuota: os.Getegid()} {
		var d diskQuota
		if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(fd), getQuota|uintptr(kind), uintptr(id), uintptr(unsafe.Pointer(&d)), 0, 0); errno == 0 {
			q.bytes = q.bytes.within(d.bytes, d.softBlocks*quotaBlock, d.hardBlocks*quotaBlock)
			q.inodes = q.inodes.within(d.inodes, d.softInodes, d.hardInodes)
		}
	}
	return q
}
