package dispatch

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// reachGap is between two looks, and is how long a node has to answer.
	reachGap = time.Second
	// A router is cut off after so many looks in a row have found no node. One may fail because the router was paused.
	failedLooks = 2
	// nodesAsked bounds a look. Each draws others.
	nodesAsked = 8
)

// WatchReach tells about once a second whether the router reaches no node at all, until the context ends.
//
// Any reply to its traffic settles that. Without one it asks, since a router that has left the load balancer has no traffic to bring it back.
func (d *Dispatcher) WatchReach(ctx context.Context, tell func(cutOff bool)) {
	var answered string // last, so that an idle router needs only one connection
	for failed := 0; wait.For(ctx, reachGap); tell(failed >= failedLooks) {
		now := d.enter()
		heard, nodes := d.heardAny, d.allNodes
		d.heardAny = false
		d.leave(now)
		if heard || len(nodes) == 0 || answered != "" && d.firstToAnswer(ctx, []string{answered}) != "" {
			failed = 0
			continue
		}
		nodes = slices.Clone(nodes)
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		failed++
		if answered = d.firstToAnswer(ctx, nodes[:min(len(nodes), nodesAsked)]); answered != "" {
			failed = 0
		}
	}
}

// firstToAnswer returns the empty address if none does in time.
func (d *Dispatcher) firstToAnswer(ctx context.Context, addresses []string) string {
	ctx, cancel := context.WithTimeout(ctx, reachGap)
	defer cancel()
	answers := make(chan string, len(addresses))
	for _, address := range addresses {
		go func() {
			if _, err := d.network.Admin(ctx, address, new(wire.AdminRequest)); err != nil {
				address = ""
			}
			answers <- address
		}()
	}
	for range addresses {
		if address := <-answers; address != "" {
			return address
		}
	}
	return ""
}
