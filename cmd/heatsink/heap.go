package main

import (
	"os"
	"runtime"
)

// withHeapFloor runs a role with a collector that waits for so many more MiB of garbage. A
// role keeps little and allocates fast, so by Go's own rule it would collect many times a second.
// The ballast is never touched and takes no memory itself. GOGC or GOMEMLIMIT, if set, rule alone.
func withHeapFloor(mib int, role func() error) error {
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		ballast := make([]byte, max(mib, 0)<<20)
		defer runtime.KeepAlive(ballast)
	}
	return role()
}
