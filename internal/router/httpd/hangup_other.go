//go:build !linux

package httpd

import (
	"time"

	"golang.org/x/sys/unix"
)

// peerClosed can't see past unread data here, such as the last message of TLS.
func peerClosed(fd int) bool {
	n, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_PEEK)
	return n == 0 && err == nil || err == unix.ECONNRESET
}

// peerSilence is known only on Linux.
func peerSilence(int) time.Duration { return 0 }
