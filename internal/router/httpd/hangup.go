package httpd

import (
	"syscall"

	"heatsink/internal/sys/evloop"
)

// ClientGone reports whether the client has closed its connection, or its half of it.
// It doesn't wait, and any goroutine may call it until the exchange is finished.
func (x *Exchange) ClientGone() bool {
	switch {
	case x.conn == nil:
		return false
	case x.conn.polled != nil:
		return peerClosed(x.conn.polled.FD())
	}
	gone := false
	if socket, ok := x.conn.socket.(syscall.Conn); ok {
		_ = evloop.Control(socket, func(fd int) error { // it fails only once the router has closed the socket
			gone = peerClosed(fd)
			return nil
		})
	}
	return gone
}
