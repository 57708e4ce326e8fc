//go:build linux && (amd64 || arm64)

package trap

import (
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// The calls on files, other than syncs. The first kind has a descriptor as its first argument, and the second a path as its second.
var (
	byDescriptor = []uint32{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_GETDENTS64, unix.SYS_COPY_FILE_RANGE}
	byPath       = []uint32{unix.SYS_OPENAT, unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2, unix.SYS_NEWFSTATAT}
)

// fileFilter stops at those calls, and leaves all others to the instructions after it.
func fileFilter() []unix.SockFilter {
	code := []unix.SockFilter{{Code: load, K: call}}
	for _, number := range slices.Concat(byDescriptor, byPath) {
		code = append(code, unix.SockFilter{Code: jumpIfEqual, K: number, Jf: 1}, unix.SockFilter{Code: give, K: unix.SECCOMP_RET_USER_NOTIF})
	}
	return code
}

// pathIn returns the file that a call is on, or "" if its caller has gone.
func pathIn(n notice) string {
	if !slices.Contains(byPath, uint32(n.call)) {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", n.pid, int32(n.args[0])))
		return path
	}
	path := make([]byte, unix.PathMax)
	there := []unix.RemoteIovec{{Base: uintptr(n.args[1]), Len: len(path)}}
	_, _ = unix.ProcessVMReadv(int(n.pid), []unix.Iovec{{Base: &path[0], Len: uint64(len(path))}}, there, 0) // it stops where the memory ends
	return unix.ByteSliceToString(path)
}
