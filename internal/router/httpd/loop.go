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
func (c *conn) Ready(hungUp bool) evloop.Stage {
	if hungUp {
		c.polled.hungUp.Store(true)
	}
	switch {
	case !c.polled.signal():
	case c.heavy:
		c.server.backlog.readLater(c)
	default:
		return toRead{c}.Do()
	}
	return nil
}

// The stages of a request on a loop. A small one is read, handled and passed on. Any other, or a refusal that is to be written, waits in the backlog.
type (
	toRead        struct{ *conn }
	toHandle      struct{ *conn }
	toPassOn      struct{ *conn }
	toHandleLarge struct{ *conn }
	toReply       struct{ *conn }
)

func (c toRead) Do() evloop.Stage {
	switch {
	case !c.step():
	case len(c.x.Body) > smallWork:
		c.server.backlog.handleLater(c.conn)
	default:
		return toHandle(c)
	}
	return nil
}

func (c toHandle) Do() evloop.Stage {
	if c.show() {
		return toPassOn(c)
	}
	return nil
}

func (c toPassOn) Do() evloop.Stage {
	if !c.passOn() {
		c.server.backlog.replyLater(c.conn)
	}
	return nil
}

func (c toHandleLarge) Do() evloop.Stage {
	c.handleAndReply()
	return nil
}

func (c toReply) Do() evloop.Stage {
	c.reply()
	return nil
}

// responses are those to ordinary requests, which a loop has made and is about to write. They are an evloop.Backlog.
type responses struct{ evloop.Line[*conn] }

// Work writes as many as a round can read, but a few at a time, so that other loops can help with a burst.
func (r *responses) Work() {
	var room [8]*conn
	for left := evloop.EventsPerRound; left > 0 && r.Len() > 0; left -= len(room) {
		for _, c := range r.Take(room[:]) {
			c.reply()
		}
	}
}
