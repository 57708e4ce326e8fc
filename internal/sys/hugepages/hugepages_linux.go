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
	// After a search of its memory, it rests so many times as long. That matters with a cache of many gigabytes.
	restRatio = 200
)

// Keep collapses pages until ctx ends. No failure matters, since small pages are only slower.
func Keep(ctx context.Context) {
	if !allowed() {
		return
	}
	var c collapser
	for faults, rest := int64(0), lookEvery; wait.For(ctx, rest); {
		var usage unix.Rusage
		if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil || usage.Minflt-faults < int64(grownBy*smallPages) {
			continue
		}
		began := time.Now()
		pages := worthCollapsing()
		faults, rest = usage.Minflt, max(lookEvery, restRatio*time.Since(began))
		c.collapse(pages)
	}
}

// allowed heeds an operator who has switched huge pages off. The kernel would collapse them all the same.
func allowed() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !strings.Contains(string(setting), "[never]")
}

var smallPages = size / os.Getpagesize()

// worthCollapsing returns the addresses of the program's code, which all its processes share, and of the memory that is nearly full.
func worthCollapsing() (pages []uintptr) {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	pageMap, err := os.Open("/proc/self/pagemap") // systemd's filter for services forbids mincore
	if err != nil {
		return nil
	}
	defer pageMap.Close()
	mappings, _ := self.ProcMaps()
	program, _ := self.Executable()
	entries := make([]byte, smallPages*entrySize)
	for _, m := range mappings {
		code, memory := m.Pathname == program && m.Perms.Execute, m.Inode == 0 && m.Perms.Write
		for at := (m.StartAddr + size - 1) &^ (size - 1); (code || memory) && at+size <= m.EndAddr; at += size {
			if code || isNearlyFull(pageMap, at, entries) {
				pages = append(pages, at)
			}
		}
	}
	return pages
}

// The page map has an entry for each small page.
const entrySize, present = 8, 1 << 63

func isNearlyFull(pageMap *os.File, at uintptr, entries []byte) bool {
	_, err := pageMap.ReadAt(entries, int64(at/size)*int64(len(entries)))
	missing := 0
	for entry := range slices.Chunk(entries, entrySize) {
		if binary.NativeEndian.Uint64(entry)&present == 0 {
			missing++
		}
	}
	return err == nil && missing <= smallPages/missingShare
}

// A collapser remembers the pages that it has dealt with, since even a request that has nothing to do interrupts other cores.
// It forgets one that it sees to have been given back to the kernel.
type collapser struct{ done map[uintptr]bool }

func (c *collapser) collapse(pages []uintptr) {
	done, scarce := make(map[uintptr]bool, len(pages)), false
	for _, at := range pages {
		if done[at] = c.done[at]; !done[at] && !scarce {
			_, _, errno := unix.Syscall(unix.SYS_MADVISE, at, size, unix.MADV_COLLAPSE)
			scarce = errno == unix.ENOMEM || errno == unix.EBUSY // so that memory is compacted in vain only once
			done[at] = errno == 0 || errno == unix.EINVAL        // which means never
		}
	}
	c.done = done
}
