package node

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"heatsink/internal/node/peers"
)

// effort measures how hard the node works, and keeps cores busy while it is being probed (package peers).
type effort struct {
	bytes, batches   atomic.Int64
	wanted, spinning atomic.Int32
}

// sent takes the size of a batch for a router or a peer.
func (e *effort) sent(bytes int) {
	e.bytes.Add(int64(bytes))
	e.batches.Add(1)
}

func (e *effort) total() peers.Effort {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for wrong arguments
	cpu := time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return peers.Effort{CPU: cpu.Seconds(), Bytes: float64(e.bytes.Load()), Batches: float64(e.batches.Load())}
}

// spin sets the number of threads that spin. They give way to all of the node's real work.
func (e *effort) spin(threads int) {
	e.wanted.Store(int32(threads))
	for e.spinning.Load() < e.wanted.Load() {
		e.spinning.Add(1)
		go func() {
			defer e.spinning.Add(-1)
			for e.spinning.Load() <= e.wanted.Load() {
				runtime.Gosched()
			}
		}()
	}
}
