//go:build !linux

package relay

import "net"

// Supported reports whether cuts have any effect on this system.
const Supported = false

func farEnd(net.Conn) func(pid int) bool { return func(int) bool { return false } }
