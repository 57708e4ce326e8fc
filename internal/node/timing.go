package node

import (
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/wire"
)

// A stampingClient completes a reply's wire.Timing with what a shard can't know: the wait before the
// shard took the request, and the time that has passed in this turn, during which the shard's clock stands still.
type stampingClient struct {
	shard.Client
	node           *node
	arrived, taken time.Duration
}

func (c *stampingClient) Reply(reply *wire.Reply, flow queue.Flow) {
	if t := reply.Timing; t != nil {
		t.Queue += int64(c.taken - c.arrived)
		t.Execute = int64(c.node.now() - c.arrived - t.Total())
	}
	c.Client.Reply(reply, flow)
}
