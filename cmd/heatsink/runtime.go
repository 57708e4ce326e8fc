package main

import (
	"os"
	"runtime"
)

// Go's defaults suit a process that wants throughput from a whole machine. The roles on a request's
// path want a short tail that doesn't grow with the load. See journal/tail-latency.md.
const (
	// Each collection, and each burst of packets, wakes threads on every core that Go may use.
	maxThreads = 8
	// The heap's floor, in MiB, for each of those threads.
	floorPerThread = 16
)

// tuned runs a role with few threads, and with a collector that waits for more garbage, up to so many
// MiB: a role keeps little and allocates fast, so by Go's own rule it would collect many times a second.
// GOMAXPROCS, GOGC and GOMEMLIMIT, where they are set, rule alone.
func tuned(mib int, role func() error) error {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		// The ballast is never touched, and takes no memory itself.
		ballast := make([]byte, max(0, min(mib, floorPerThread*runtime.GOMAXPROCS(0)))<<20)
		defer runtime.KeepAlive(ballast)
	}
	return role()
}
