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

// Ready implements evloop.Watcher. Whether a request is part of a flood is known only once it has been read and its signature checked, which is half
// the work of refusing it. What can be known sooner is that its connection's last one was.
func (c *conn) Ready(hungUp bool) {
	if hungUp {
		c.polled.hungUp.Store(true)
	}
	switch {
	case !c.polled.signal():
	case c.heavy:
		c.server.backlog.readLater(c)
	default:
		c.takeUp()
	}
}

// takeUp reads a request. It handles a small one at once, and leaves any other, or a refusal that is to be written, in the backlog.
func (c *conn) takeUp() {
	switch {
	case !c.step():
	case len(c.x.Body) > smallWork:
		c.server.backlog.handleLater(c)
	case c.handle():
		c.server.backlog.replyLater(c)
	}
}
