package dynamo

import (
	"time"

	"heatsink/internal/router/httpd"
)

const (
	// itemTimeout leaves a starved router a second of slack under the five within which every request for items is answered.
	itemTimeout = 4 * time.Second
	// The time that a request has lain in its socket comes off that, down to leastTimeout.
	leastTimeout = time.Second
	// It can't have lain there for longer than its connection has been idle. Up to unreadSlack, that isn't worth a system call.
	unreadSlack = 500 * time.Millisecond
)

// timeoutAfter returns the time that is left to a request which has lain so long in its socket.
// One that is late already, as after a long pause, gains nothing by being hurried.
func timeoutAfter(unread time.Duration) time.Duration {
	if unread > itemTimeout {
		return itemTimeout
	}
	return max(itemTimeout-unread, leastTimeout)
}

func timeoutOf(x *httpd.Exchange) time.Duration {
	if _, idle := x.Connection(); idle <= unreadSlack {
		return itemTimeout
	}
	return timeoutAfter(x.Unread(time.Since(x.Arrived)))
}

func (c *call) deadline() time.Time { return c.start.Add(c.timeout) }
