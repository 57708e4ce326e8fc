// Package fdtable makes room for a process's connections before they come.
//
// Linux doubles a process's table of open files whenever it is full. If the process has threads, the
// kernel then waits until every core has passed through the scheduler, which takes tens of milliseconds,
// and meanwhile nothing can be accepted or dialled. Clients open connections fastest just when a node
// has stopped answering, so that is when the table would grow. See journal/tail-latency.md.
package fdtable

import (
	"math"

	"golang.org/x/sys/unix"
)

// Limit returns how many files the process may open.
func Limit() int {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxInt32
	}
	return int(min(uint64(limit.Cur), math.MaxInt32))
}

// Reserve grows the table to hold so many files, or as many as the process may open, and returns
// that number. Each costs the kernel 8 bytes. A failure only leaves the table to grow when it must.
func Reserve(files int) int {
	files = min(files, Limit())
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, files-1); err == nil {
		unix.Close(fd)
	}
	return files
}
