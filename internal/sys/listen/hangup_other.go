//go:build !linux

package listen

import "net"

func hungUp(*net.TCPConn) bool { return false }
