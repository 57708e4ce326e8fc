package listen

import (
	"net"

	"golang.org/x/sys/unix"
)

// hungUp reports whether the other end has closed, even if some of what it sent is still unread.
func hungUp(socket *net.TCPConn) (closed bool) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only if this end is closed, which the next read will show
			ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}, 0)
			closed = ready > 0
		})
	}
	return closed
}
