// Package wait lets time pass, for code that must stop when its context ends, and wakes those who wait.
package wait

import (
	"context"
	"time"
)

// For sleeps for d or until ctx ends, and reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}

// Wake wakes the channel's reader, now or when it next looks. The channel holds one.
func Wake(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
