package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tune limits what is unsent, and makes the connection fail once anything sent has gone
// unacknowledged for unacknowledgedTimeout.
func tune(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		limitUnsent(fd)
		// Some sandboxes lack the option. The stream works all the same, and is only slower to recover.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedTimeout.Milliseconds()))
	})
}

// limitUnsent keeps the queue in the outbox, where a small item can pass a large one. The kernel would take megabytes, in order.
func limitUnsent(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*pieceBytes)
}
