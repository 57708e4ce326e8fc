// Package timeslice asks the kernel to switch often among a process's threads.
//
// Linux often wakes a thread on a core that is busy, above all when most of the machine is. By default it
// then waits for the other to use up a slice of about 3 ms, which is several times what a request takes.
package timeslice

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// Request sets the slice of every thread, and so of those that they start. That takes no privilege, and
// gives the process no larger a share of a core. Before Linux 6.12 it does nothing, as it does if it fails.
func Request(slice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
