package control

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

const (
	// maxBatch bounds what one call puts ahead of requests in a node's queues.
	maxBatch = 256
	// maxQueued holds a node's part of the largest table, twice. Errands beyond it fail, and are repeated.
	maxQueued = 2 * controller.MaxPartitions
	// callTimeout is how long a paused node holds up the errands that are waiting for it.
	callTimeout = 3 * time.Second
	// callsPerLane lets new errands pass a batch that is stuck.
	callsPerLane = 2
)

// A lane is the errands of one kind for one node. A batch is answered as a whole, so those that
// wait for a quorum, which may be lost, travel apart from those that the node can answer alone.
type laneID struct {
	address string
	logged  bool
}

type lane struct {
	queue []controller.Errand
	calls int
}

// couriers carry errands to nodes, batching whatever has queued. An idle lane has no goroutine.
//
// Directories are not carried, but wait for their node's next report. A rebuild changes hundreds a second,
// each on a dozen nodes. They are never answered: a node that misses the acknowledgement reports in full.
type couriers struct {
	ctx    context.Context
	tls    *tls.Config
	answer func([]controller.Errand, []*wire.AdminResult)

	mu      sync.Mutex
	conns   map[string]*grpc.ClientConn
	lanes   map[laneID]*lane
	mail    map[string]map[uint64]*wire.AdminOp // by address and table: the newest directory
	running sync.WaitGroup
}

func newCouriers(ctx context.Context, config *tls.Config, answer func([]controller.Errand, []*wire.AdminResult)) *couriers {
	return &couriers{
		ctx: ctx, tls: config, answer: answer,
		conns: map[string]*grpc.ClientConn{}, lanes: map[laneID]*lane{}, mail: map[string]map[uint64]*wire.AdminOp{},
	}
}

func (c *couriers) dispatch(errands []controller.Errand) {
	var overflow []controller.Errand
	c.mu.Lock()
	for _, errand := range errands {
		if errand.Op.GetSetDirectory() != nil {
			c.post(errand)
			continue
		}
		_, credit := errand.Op.Kind.(*wire.AdminOp_SetSplitCredit)
		id := laneID{errand.Address, credit || errand.Op.GetConfigure() != nil}
		if c.lanes[id] == nil {
			c.lanes[id] = &lane{}
		}
		l := c.lanes[id]
		if len(l.queue) == maxQueued {
			overflow = append(overflow, errand)
		} else if l.queue = append(l.queue, errand); len(l.queue) == 1 && l.calls < callsPerLane {
			l.calls++
			c.running.Go(func() { c.drain(id, l) })
		}
	}
	c.mu.Unlock()
	if len(overflow) > 0 {
		c.answer(overflow, nil)
	}
}

func (c *couriers) post(errand controller.Errand) {
	if c.mail[errand.Address] == nil {
		c.mail[errand.Address] = map[uint64]*wire.AdminOp{}
	}
	c.mail[errand.Address][errand.Op.Table] = errand.Op
}

// collect hands over what has waited for the node's report.
func (c *couriers) collect(address string) []*wire.AdminOp {
	c.mu.Lock()
	defer c.mu.Unlock()
	ops := slices.Collect(maps.Values(c.mail[address]))
	delete(c.mail, address)
	return ops
}

func (c *couriers) drain(id laneID, l *lane) {
	for batch := c.take(id, l); len(batch) > 0; batch = c.take(id, l) {
		c.answer(batch, c.call(id.address, batch))
	}
}

// take returns the next batch. If there is none, the caller must leave the lane.
func (c *couriers) take(id laneID, l *lane) (batch []controller.Errand) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := min(len(l.queue), maxBatch)
	if batch, l.queue = l.queue[:n:n], l.queue[n:]; n == 0 {
		if l.calls--; l.calls == 0 {
			delete(c.lanes, id)
		}
	}
	return batch
}

func (c *couriers) call(address string, batch []controller.Errand) []*wire.AdminResult {
	conn, err := c.conn(address)
	if err != nil {
		return nil
	}
	request := &wire.AdminRequest{}
	for _, errand := range batch {
		request.Ops = append(request.Ops, errand.Op)
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	response, _ := wire.NewNodeClient(conn).Admin(ctx, request) // every failure means the same: no results
	return response.GetResults()
}

func (c *couriers) conn(address string) (conn *grpc.ClientConn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if conn = c.conns[address]; conn == nil {
		if conn, err = link.Dial(address, c.tls); err == nil {
			c.conns[address] = conn
		}
	}
	return conn, err
}

// close must follow the end of the context.
func (c *couriers) close() {
	c.running.Wait()
	for _, conn := range c.conns {
		conn.Close()
	}
}
