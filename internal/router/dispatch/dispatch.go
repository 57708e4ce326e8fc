// Package dispatch takes a router's requests to the leaders of their partitions,
// through splits, moves and failovers, and says truthfully what became of each.
//
// In calm a request makes one try ([Table.Send]): a lookup in the table's routes, a place in the
// outbox of the leader's node, and a call back. One that needs more tries gets a goroutine. When
// no leader is known it waits in its partition's hold, which finds the leader with probes and then lets the backlog go.
//
// The decisions are small types with no I/O: outcome (what the client may be told),
// routes (whom to believe) and silence (when to give up on a node).
// Table, hold and node give them locks, timers and streams.
package dispatch

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// A Dispatcher holds what a router's tables share: streams, capacity and word of hot keys.
type Dispatcher struct {
	ctx      context.Context
	started  time.Time
	network  Network
	shedder  *heat.Shedder
	metrics  metrics
	capacity capacity
	calls    sync.Pool

	holding sync.Map // the running holds, as keys

	nodesMu sync.Mutex
	nodes   map[string]*node
}

// New returns a dispatcher whose streams last until ctx ends. The registry may be nil.
func New(ctx context.Context, network Network, registry prometheus.Registerer) *Dispatcher {
	d := &Dispatcher{ctx: ctx, started: time.Now(), network: network, shedder: heat.NewShedder(rand.Float64), nodes: map[string]*node{}}
	d.metrics = newMetrics(registry, &d.capacity)
	d.calls.New = func() any { return &call{done: make(chan *wire.Reply, 1)} }
	return d
}

// nodeAt returns the node at an address. That opens no connection.
func (d *Dispatcher) nodeAt(address string) *node {
	d.nodesMu.Lock()
	defer d.nodesMu.Unlock()
	n := d.nodes[address]
	if n == nil {
		n = &node{Dispatcher: d, address: address}
		d.nodes[address] = n
	}
	return n
}

// Leaderless counts, by table, the partitions whose leader has been sought for at least so long.
func (d *Dispatcher) Leaderless(atLeast time.Duration) map[*Table]uint32 {
	counts := map[*Table]uint32{}
	for key := range d.holding.Range {
		if h := key.(*hold); time.Since(h.began) >= atLeast {
			counts[h.table]++
		}
	}
	return counts
}

// now is the time as the shedder wants it.
func (d *Dispatcher) now() time.Duration { return time.Since(d.started) }
