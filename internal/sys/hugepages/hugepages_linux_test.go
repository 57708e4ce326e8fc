package hugepages

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Whether a page can then be collapsed depends on the machine's free memory, so only the choice is tested.
func TestOnlyMemoryThatIsNearlyFullIsCollapsed(t *testing.T) {
	missing := []int{0, smallPages / missingShare, smallPages/missingShare + 1, smallPages}
	memory, err := unix.Mmap(-1, 0, (len(missing)+1)*size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(memory)
	_ = unix.Madvise(memory, unix.MADV_NOHUGEPAGE) // for kernels that give them unasked
	address := func(p []byte) uintptr { return uintptr(unsafe.Pointer(&p[0])) }
	aligned := memory[-address(memory)%size:]
	for i, n := range missing {
		for page := range smallPages - n {
			aligned[i*size+page*size/smallPages] = 1
		}
	}
	chosen := slices.Collect(nearlyFull)
	for i, n := range missing {
		if got := slices.Contains(chosen, address(aligned[i*size:])); got != (n <= smallPages/missingShare) {
			t.Errorf("with %d of %d pages missing, it was chosen: %v", n, smallPages, got)
		}
	}
}
