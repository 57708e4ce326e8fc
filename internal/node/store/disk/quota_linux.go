package disk

import (
	"log/slog"
	"os"
	"os/exec"
	"sync"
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

// quotaTrial is the name under which the program starts itself, only to ask for a quota.
const quotaTrial = "heatsink-quota-trial"

func init() {
	if os.Args[0] == quotaTrial {
		_ = unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0) // to be killed here is an answer, and no crash
		askQuota("/")
		os.Exit(0)
	}
}

// mayAskQuota reports whether the process would survive the question. A filter of system calls can kill for it, as systemd's
// @system-service does, and nothing shows what a filter holds. A child has the same filter, so that tries first.
var mayAskQuota = sync.OnceValue(func() bool {
	if filtered, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0); err == nil && filtered == 0 {
		return true
	}
	err := (&exec.Cmd{Path: "/proc/self/exe", Args: []string{quotaTrial}}).Run()
	if err != nil {
		slog.Info("disk: this process may not call quotactl_fd, so it won't see a user's or a group's quota", "trial", err)
	}
	return err == nil
})

// readQuota returns noQuota if it can't tell, as on NFS or before Linux 5.14.
func readQuota(dir string) quota {
	if !mayAskQuota() {
		return noQuota
	}
	return askQuota(dir)
}

func askQuota(dir string) quota {
	q := noQuota
	fd, err := unix.Open(dir, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return q
	}
	defer func() { _ = unix.Close(fd) }() // it only names the folder
	for kind, id := range [...]int{userQuota: os.Geteuid(), groupQuota: os.Getegid()} {
		var d diskQuota
		if _, _, errno := unix.Syscall6(unix.SYS_QUOTACTL_FD, uintptr(fd), getQuota|uintptr(kind), uintptr(id), uintptr(unsafe.Pointer(&d)), 0, 0); errno == 0 {
			q.bytes = q.bytes.within(d.bytes, d.softBlocks*quotaBlock, d.hardBlocks*quotaBlock)
			q.inodes = q.inodes.within(d.inodes, d.softInodes, d.hardInodes)
		}
	}
	return q
}
