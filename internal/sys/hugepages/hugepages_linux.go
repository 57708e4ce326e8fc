// Package hugepages has the kernel put the memory that a process uses on pages of 2 MiB.
//
// A request's work is spread thinly over the heap, the block cache and the program, and in a virtual machine each miss of
// the TLB walks two sets of page tables. Go asks for no huge pages, and many kernels give them only on request.
//
// The usual request, MADV_HUGEPAGE, would make whichever thread first touches a page wait while the kernel compacts memory, and would
// fill in pages that are hardly used. So one goroutine collapses them afterwards, and only those that are nearly full already.
// That takes Linux 6.1. See journal/huge-pages.md.
package hugepages

import (
	"context"
	"encoding/binary"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"heatsink/internal/sys/wait"
)

const (
	size = 2 << 20
	// A page is collapsed once no more than this part of it is missing, which bounds the memory that is wasted.
	missingShare = 8
	// It asks so often whether the process has touched so many huge pages' worth of new memory.
	lookEvery, grownBy = time.Second, 2
	// A thread that touches a page while it is being copied, or faults on any, waits for about a millisecond.
	// So the goroutine rests so many times as long as it has worked, which keeps such waits out of the 99th percentile.
	restRatio = 300
	// longestRest is for a process that was paused at its work.
	longestRest = time.Minute
)

// Keep collapses pages until ctx ends. No failure matters, since small pages are only slower.
func Keep(ctx context.Context) {
	if !allowed() {
		return
	}
	program, _ := os.Executable()
	for at := range pagesOf(func(m *procfs.ProcMap) bool { return m.Pathname == program && m.Perms.Execute }) {
		collapse(at) // at once, since no request has come yet. All the program's processes share these
	}
	var done map[uintptr]bool
	for faults := int64(0); wait.For(ctx, lookEvery); {
		var usage unix.Rusage
		if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil && usage.Minflt-faults >= int64(grownBy*smallPages) {
			faults, done = usage.Minflt, collapseMemory(ctx, done)
		}
	}
}

// collapseMemory takes and returns the pages that have been dealt with, since even a request that has nothing to do interrupts other cores.
// It forgets those that have been given back to the kernel.
func collapseMemory(ctx context.Context, before map[uintptr]bool) map[uintptr]bool {
	done, began := make(map[uintptr]bool, len(before)), time.Now()
	rest := func() bool {
		defer func() { began = time.Now() }()
		return wait.For(ctx, min(restRatio*time.Since(began), longestRest))
	}
	for at := range nearlyFull {
		if done[at] = before[at]; done[at] {
			continue
		}
		if done[at] = collapse(at); !rest() {
			break
		}
	}
	rest()
	return done
}

// collapse returns false if it is worth trying again.
func collapse(at uintptr) (settled bool) {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, size, unix.MADV_COLLAPSE)
	return errno == 0 || errno == unix.EINVAL
}

// allowed heeds an operator who has switched huge pages off. The kernel would collapse them all the same.
func allowed() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !strings.Contains(string(setting), "[never]")
}

var smallPages = size / os.Getpagesize()

// pagesOf yields the address of each huge page that fits in some of the process's mappings.
func pagesOf(wanted func(*procfs.ProcMap) bool) iter.Seq[uintptr] {
	return func(yield func(uintptr) bool) {
		self, err := procfs.Self()
		if err != nil {
			return
		}
		mappings, _ := self.ProcMaps()
		for _, m := range mappings {
			for at := (m.StartAddr + size - 1) &^ (size - 1); wanted(m) && at+size <= m.EndAddr; at += size {
				if !yield(at) {
					return
				}
			}
		}
	}
}

// nearlyFull yields the pages of memory that are so, and looks at each only as its turn comes.
func nearlyFull(yield func(uintptr) bool) {
	const entrySize, present = 8, 1 << 63         // the map has an entry for each small page
	pageMap, err := os.Open("/proc/self/pagemap") // systemd's filter for services forbids mincore
	if err != nil {
		return
	}
	defer pageMap.Close()
	entries := make([]byte, smallPages*entrySize)
	for at := range pagesOf(func(m *procfs.ProcMap) bool { return m.Inode == 0 && m.Perms.Write }) {
		_, err := pageMap.ReadAt(entries, int64(at/size)*int64(len(entries)))
		missing := 0
		for entry := range slices.Chunk(entries, entrySize) {
			if binary.NativeEndian.Uint64(entry)&present == 0 {
				missing++
			}
		}
		if err == nil && missing <= smallPages/missingShare && !yield(at) {
			return
		}
	}
}
