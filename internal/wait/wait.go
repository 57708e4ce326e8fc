// Package wait lets time pass, for code that must stop when its context ends.
package wait

import (
	"context"
	"time"
)

// For sleeps for d, and reports false if ctx ended first.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
