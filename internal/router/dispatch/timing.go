package dispatch

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// timedExchange is exchange. If the request is timed, what the node doesn't account for is put down to the network.
func (n *node) timedExchange(c *call) *wire.Reply {
	if !c.req.Timed {
		return n.exchange(c)
	}
	began := time.Now()
	reply := n.exchange(c)
	if t := reply.Timing; t != nil {
		t.Network = int64(time.Since(began) - t.Total())
	}
	return reply
}
