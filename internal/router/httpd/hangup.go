package httpd

import (
	"syscall"
	"time"

	"heatsink/internal/sys/evloop"
)

// kernelTick is the most by which the kernel's count of a socket's silence can be wrong.
const kernelTick = 10 * time.Millisecond

// ClientGone reports whether the client has closed its connection, or its half of it.
// It doesn't wait, and any goroutine may call it until the exchange is finished.
func (x *Exchange) ClientGone() bool { return askKernel(x, peerClosed) }

// Unread returns how long the request lay in its socket, given how long it has been in hand. That is rounded up, or zero if it is too short to tell.
// Only the kernel knows that of a process that was paused. It may be called as ClientGone may.
func (x *Exchange) Unread(inHand time.Duration) time.Duration {
	if unread := askKernel(x, peerSilence) - inHand; unread > kernelTick {
		return unread + kernelTick
	}
	return 0
}

// askKernel returns the zero answer if there is no socket to ask about.
func askKernel[T any](x *Exchange, ask func(fd int) T) (none T) {
	switch {
	case x.conn == nil:
		return none
	case x.conn.polled != nil:
		return ask(x.conn.polled.FD())
	}
	var answer T
	if socket, ok := x.conn.socket.(syscall.Conn); ok {
		_ = evloop.Control(socket, func(fd int) error { // it fails only once the router has closed the socket
			answer = ask(fd)
			return nil
		})
	}
	return answer
}
