package control

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

const (
	// lostAfter is how many searches in a row may find no way to a node before its reports count for nothing.
	lostAfter = 3
	// relayedFor outlasts the gap between two reports.
	relayedFor = 3 * time.Second
)

// A way is how the sender reaches a node whose link to this process is in doubt. It lasts until that link has carried both a call and a report.
type way struct {
	via       string // the control process that passes calls on, if any
	relayedAt time.Time
	searching bool
	failures  int // of searches, in a row
}

// A hearing is what the way that a report came says of it.
type hearing int

const (
	heardOnce hearing = iota
	// The same report may come another way too, and the node then takes only one of the answers.
	heardTwice
	// No order can reach the node. It is then better treated as silent: it hands over, and is replaced.
	heardInVain
)

// hearWay takes a node's report, and the process that passed it on, if any.
func (s *sender) hearWay(address, via string) hearing {
	s.mu.Lock()
	defer s.mu.Unlock()
	if via != "" {
		s.doubt(address)
	}
	w := s.ways[address]
	if w == nil {
		return heardOnce
	}
	wasRelayed := time.Since(w.relayedAt) < relayedFor
	if via != "" {
		if w.relayedAt = time.Now(); !wasRelayed {
			w.via = via
		}
	}
	if !w.searching && s.ctx.Err() == nil {
		w.searching = true
		go s.search(address, w)
	}
	switch {
	case w.failures >= lostAfter:
		return heardInVain
	case wasRelayed != (via != ""):
		return heardTwice
	}
	return heardOnce
}

// doubt has the node's next report begin a search. The caller holds the lock.
func (s *sender) doubt(address string) {
	if s.ways[address] == nil {
		s.ways[address] = new(way)
	}
}

// search tries all the ways to a node at once, and takes the straight one if that works.
func (s *sender) search(address string, w *way) {
	vias := append([]string{""}, s.others...)
	works := make([]bool, len(vias))
	var trying sync.WaitGroup
	for i, via := range vias {
		trying.Go(func() {
			_, err := s.admin(via, address, nil)
			works[i] = !unanswered(err)
		})
	}
	trying.Wait()

	s.mu.Lock()
	defer s.mu.Unlock()
	w.searching = false
	if !works[0] {
		s.hangUp(address) // TCP's backoff would outlast the cut, and a backup's calls have no time limit
	} else if time.Since(w.relayedAt) >= relayedFor && s.ways[address] == w {
		delete(s.ways, address)
	}
	for i, via := range vias {
		if works[i] {
			w.via, w.failures = via, 0
			return
		}
	}
	if w.failures++; w.failures == lostAfter {
		slog.Warn("a node reports, but can't be called; treating it as down", "node", address)
	}
}

func unanswered(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
}

// via returns the process that passes on calls to the node, or "".
func (s *sender) via(address string) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w := s.ways[address]; w != nil {
		return w.via
	}
	return ""
}

func (s *sender) connVia(via, address string) (grpc.ClientConnInterface, error) {
	if via == "" {
		return s.conn(address)
	}
	return relayedConn{s.peers.Conn(via), address}, nil
}

func (s *sender) admin(via, address string, ops []*wire.AdminOp) (*wire.AdminResponse, error) {
	conn, err := s.connVia(via, address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, callTimeout)
	defer cancel()
	return wire.NewNodeClient(conn).Admin(ctx, &wire.AdminRequest{Levels: client.LevelsAt(s.level.Level()), Cluster: s.level.Cluster(), Ops: ops})
}

// A relayedConn has another control process make its calls to a node.
type relayedConn struct {
	*grpc.ClientConn
	node string
}

func (c relayedConn) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	encoded, _ := request.(encodable).MarshalVT() // generated code, which can't fail
	answer, err := wire.NewRelayClient(c.ClientConn).Relay(ctx, &wire.RelayedCall{Node: c.node, Method: method, Request: encoded})
	if err != nil {
		return err
	}
	return reply.(encodable).UnmarshalVT(answer.Response)
}
