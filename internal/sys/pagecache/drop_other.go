//go:build !linux

package pagecache

// Drop does nothing on this system.
func Drop(uintptr) {}
