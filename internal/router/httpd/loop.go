package httpd

import (
	"net"

	"heatsink/internal/sys/evloop"
)

// adopt gives a connection's socket to the event loops, if there are any.
func (c *conn) adopt() (err error) {
	socket, ok := c.socket.(*net.TCPConn)
	if c.server.Loops == evloop.None || !ok {
		return nil
	}
	p := &c.parts.polled
	*p = polled{local: socket.LocalAddr(), remote: socket.RemoteAddr(), woken: make(chan struct{}, 1)}
	p.state.Store(owned)
	if p.Socket, err = c.server.Loops.Adopt(socket); err != nil {
		socket.Close()
		return err
	}
	c.socket, c.polled = p, p
	return nil
}

// Ready implements evloop.Watcher. It handles a small request at once, and leaves any other, or a refusal that is to be written, in the backlog.
func (c *conn) Ready(hungUp bool) {
	if hungUp {
		c.polled.hungUp.Store(true)
	}
	if c.polled.signal() && c.step() && (len(c.x.Body) > smallWork || c.handle()) {
		c.server.backlog.add(c)
	}
}
