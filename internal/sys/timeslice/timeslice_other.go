//go:build !linux

package timeslice

import "time"

// Request does nothing here.
func Request(time.Duration) {}
