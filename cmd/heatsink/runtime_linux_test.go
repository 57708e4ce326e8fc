package main

import (
	"math"
	"os"
	"os/exec"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
)

// Go clears the whole of an allocation that begins in pages that it has used before, and so makes it resident.
func TestTheHeapsFloorTakesNoMemoryThoughTheHeapEndsInFreedPages(t *testing.T) {
	const child = "HEATSINK_TEST_FRESH_HEAP"
	if os.Getenv(child) == "" { // other tests would leave holes of their own in the heap
		fresh := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
		fresh.Env = append(os.Environ(), child+"=1", "GOMAXPROCS=8", "GOGC=", "GOMEMLIMIT=")
		if out, err := fresh.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	runtime.GC() // so that the collector's own memory lies below the freed pages
	before := peakResident(t)
	runtime.KeepAlive(make([]byte, 16<<20))
	runtime.GC()
	tuned(nodeGarbagePercent, math.MaxInt, func() error {
		if mib := (peakResident(t) - before) >> 20; mib > maxThreads*floorPerThread {
			t.Errorf("the role starts with %d MiB more resident", mib)
		}
		return nil
	})
}

func peakResident(t *testing.T) int64 {
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	return int64(status.VmHWM)
}
