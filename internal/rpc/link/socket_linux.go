package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission makes the connection fail once anything sent has gone unacknowledged for unacknowledgedTimeout.
func limitRetransmission(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		// Some sandboxes lack the option. The stream works all the same, and is only slower to recover.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
}
