//go:build !linux

package pagecache

// Drop does nothing on this system.
func Drop(uintptr) {}

// DropRange does nothing either.
func DropRange(uintptr, int64, int64) {}
