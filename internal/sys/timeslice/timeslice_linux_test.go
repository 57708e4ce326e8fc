package timeslice

import (
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestOldAndNewThreadsGetTheSlice(t *testing.T) {
	const slice, threads = 300 * time.Microsecond, 50
	switch before, err := unix.SchedGetAttr(0, 0); {
	case err == unix.ENOSYS || err == unix.EPERM || err == nil && (before.Runtime == 0 || before.Policy != unix.SCHED_NORMAL):
		t.Skip("this kernel has no slices to ask for")
	case err != nil:
		t.Fatal(err)
	}
	Request(slice)
	got := make(chan *unix.SchedAttr)
	for range threads {
		go func() {
			runtime.LockOSThread() // for good, so that the next needs another
			attributes, _ := unix.SchedGetAttr(0, 0)
			got <- attributes
		}()
		if attributes := <-got; attributes.Runtime != uint64(slice) {
			t.Fatalf("a thread has a slice of %d ns", attributes.Runtime)
		}
	}
}
