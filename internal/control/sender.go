package control

import (
	"context"
	"crypto/tls"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// maxBatch bounds what one call puts ahead of requests in a node's queues.
	maxBatch = 256
	// maxQueued holds a node's part of the largest table, twice. Commands beyond it fail, and are repeated.
	maxQueued = 2 * controller.MaxPartitions
	// callTimeout is how long a paused node holds up the commands that are waiting for it.
	callTimeout = 3 * time.Second
	// callsPerLane lets new commands pass a batch that is stuck.
	callsPerLane = 2
)

// A lane is the commands of one kind for one node. A batch is answered as a whole, so those that
// wait for a quorum, which may be lost, travel apart from those that the node can answer alone.
type laneID struct {
	address string
	logged  bool
}

type lane struct {
	queue []controller.Command
	calls int
}

// A sender carries commands to nodes, batching whatever has queued. An idle lane has no goroutine.
//
// Directories are not carried, but wait for their node's next report. A rebuild changes hundreds a second,
// each on a dozen nodes. They are never answered: a node that misses the acknowledgement reports in full.
type sender struct {
	ctx     context.Context
	tls     *tls.Config
	level   *level.Gate
	peers   *client.Client
	others  []string // the addresses of the other control processes
	answer  func([]controller.Command, []*wire.AdminResult)
	patcher client.Patcher

	mu        sync.Mutex
	conns     map[string]*grpc.ClientConn
	boots     map[string]uint64 // by address, as last reported
	ways      map[string]*way   // by address (ways.go)
	lanes     map[laneID]*lane
	piggyback map[string]map[uint64]*wire.AdminOp // by address and table: the newest directory
	running   sync.WaitGroup
}

func newSender(ctx context.Context, config *tls.Config, answer func([]controller.Command, []*wire.AdminResult)) *sender {
	return &sender{
		ctx: ctx, tls: config, answer: answer,
		conns: map[string]*grpc.ClientConn{}, boots: map[string]uint64{}, ways: map[string]*way{},
		lanes: map[laneID]*lane{}, piggyback: map[string]map[uint64]*wire.AdminOp{},
	}
}

func (s *sender) dispatch(commands []controller.Command) {
	var overflow []controller.Command
	s.mu.Lock()
	for _, command := range commands {
		if command.Op.GetSetDirectory() != nil {
			s.post(command)
			continue
		}
		_, credit := command.Op.Kind.(*wire.AdminOp_SetSplitCredit)
		id := laneID{command.Address, credit || command.Op.GetConfigure() != nil}
		if s.lanes[id] == nil {
			s.lanes[id] = &lane{}
		}
		l := s.lanes[id]
		if len(l.queue) == maxQueued {
			overflow = append(overflow, command)
		} else if l.queue = append(l.queue, command); len(l.queue) == 1 && l.calls < callsPerLane {
			l.calls++
			s.running.Go(func() { s.drain(id, l) })
		}
	}
	s.mu.Unlock()
	if len(overflow) > 0 {
		s.answer(overflow, nil)
	}
}

func (s *sender) post(command controller.Command) {
	if s.piggyback[command.Address] == nil {
		s.piggyback[command.Address] = map[uint64]*wire.AdminOp{}
	}
	s.piggyback[command.Address][command.Op.Table] = command.Op
}

// collect hands over what has waited for the node's report.
func (s *sender) collect(address string) []*wire.AdminOp {
	s.mu.Lock()
	defer s.mu.Unlock()
	ops := slices.Collect(maps.Values(s.piggyback[address]))
	delete(s.piggyback, address)
	return ops
}

func (s *sender) drain(id laneID, l *lane) {
	for batch := s.take(id, l); len(batch) > 0; batch = s.take(id, l) {
		s.answer(batch, s.call(id.address, batch))
	}
}

// take returns the next batch. If there is none, the caller must leave the lane.
func (s *sender) take(id laneID, l *lane) (batch []controller.Command) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := min(len(l.queue), maxBatch)
	if batch, l.queue = l.queue[:n:n], l.queue[n:]; n == 0 {
		if l.calls--; l.calls == 0 {
			delete(s.lanes, id)
		}
	}
	return batch
}

func (s *sender) call(address string, batch []controller.Command) []*wire.AdminResult {
	var ops []*wire.AdminOp
	for _, command := range batch {
		ops = append(ops, command.Op)
	}
	response, err := s.admin(s.via(address), address, ops) // to the controller, every failure means the same: no results
	if unanswered(err) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.doubt(address)
	}
	return response.GetResults()
}

func (s *sender) conn(address string) (conn *grpc.ClientConn, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.ctx.Err(); err != nil { // a search may outlast close
		return nil, err
	}
	if conn = s.conns[address]; conn == nil {
		if conn, err = link.Dial(address, link.To(address, s.tls)); err == nil {
			s.conns[address] = conn
		}
	}
	return conn, err
}

// heard takes the identity in a node's report. The connection to its last run may lead to an IP address
// that its name no longer has, and where nothing says so. Only a keepalive would end that, much later.
func (s *sender) heard(node *wire.Identity) {
	s.mu.Lock()
	defer s.mu.Unlock()
	last, known := s.boots[node.Address]
	s.boots[node.Address] = node.Boot
	if known && last != node.Boot {
		delete(s.ways, node.Address)
		s.hangUp(node.Address)
	}
}

// hangUp needs the lock.
func (s *sender) hangUp(address string) {
	if conn := s.conns[address]; conn != nil {
		delete(s.conns, address)
		go func() { _ = conn.Close() }() // which can wait for its peer
	}
}

func (s *sender) backupAgent(address string) (wire.BackupAgentClient, error) {
	conn, err := s.connVia(s.via(address), address)
	return wire.NewBackupAgentClient(conn), err
}

// close must follow the end of the context.
func (s *sender) close() {
	s.running.Wait()
	s.mu.Lock() // a last report may still be heard
	defer s.mu.Unlock()
	for _, conn := range s.conns {
		_ = conn.Close() // it fails only if it was closed already
	}
}
