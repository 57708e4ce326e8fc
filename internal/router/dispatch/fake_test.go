package dispatch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

const (
	tableID   = 7
	roundTrip = time.Millisecond
	patience  = 4 * time.Second
)

// A world is one table on fake nodes, and a router's view of it. It runs on synctest's
// clock, so its times are exact and owe nothing to the machine.
type world struct {
	*Table
	t *testing.T

	mu       sync.Mutex
	truth    keyspace.Map[*wire.Route] // every member knows it at once
	state    map[string]nodeState
	streams  map[string][]*fakeStream
	received []receipt
	control  error // what the catalog fails with
	fetches  int
	// answer, if set, replaces a leader's DONE. It may return nil for no answer.
	answer func(*wire.Request) *wire.Reply
	hints  []*wire.HeatHint
	gap    time.Duration
	// inquiryGap is what nodes ask for.
	inquiryGap time.Duration
}

type nodeState int

const (
	up nodeState = iota
	dead
	paused
)

type receipt struct {
	node string
	*wire.Request
}

// inWorld runs the story on one partition, which a leads and b and c follow.
func inWorld(t *testing.T, story func(w *world)) {
	synctest.Test(t, func(t *testing.T) {
		w := &world{t: t, state: map[string]nodeState{}, streams: map[string][]*fakeStream{}}
		first := route(1, keyspace.All, 1, "a", "b", "c")
		w.truth.Set(keyspace.All, first)
		w.Table = New(t.Context(), w, Options{}).NewTable(tableID, []*wire.Route{first}, w.fetch)
		story(w)
		time.Sleep(patience) // for probes and refreshes to end
	})
}

// route describes a partition that its first member leads.
func route(id uint64, r keyspace.Range, generation uint64, members ...string) *wire.Route {
	desc := &wire.Descriptor{Table: tableID, Id: id, First: r.First, Last: r.Last, Generation: generation}
	for _, address := range members {
		desc.Members = append(desc.Members, &wire.Member{Replica: replicaOn(address), Address: address})
	}
	return &wire.Route{Desc: desc, Leader: replicaOn(members[0]), Term: 1}
}

func replicaOn(address string) uint64 {
	if address == "" {
		return 0
	}
	return uint64(address[0])
}

func (w *world) with(change func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
}

func (w *world) become(routes ...*wire.Route) {
	w.with(func() {
		for _, r := range routes {
			w.truth.Set(r.Desc.Range(), r)
		}
	})
}

// elect starts a new term in the partition of the hash. The empty address means no leader.
func (w *world) elect(hash uint64, address string) {
	w.with(func() {
		old, _ := w.truth.Get(hash)
		w.truth.Set(old.Desc.Range(), &wire.Route{Desc: old.Desc, Leader: replicaOn(address), Term: old.Term + 1})
	})
}

func (w *world) set(address string, state nodeState) {
	w.with(func() {
		w.state[address] = state
		for _, s := range w.streams[address] {
			if state == dead {
				s.cancel()
			}
			s.read()
		}
	})
}

// requests returns what the nodes have received, of the given kinds.
func (w *world) requests(kinds ...wire.Request_Kind) (found []receipt) {
	w.with(func() {
		for _, r := range w.received {
			if slices.Contains(kinds, r.Kind) {
				found = append(found, r)
			}
		}
	})
	return found
}

// A result is what a client got, and how long it waited.
type result struct {
	*wire.Reply
	took time.Duration
}

func (w *world) start(req *wire.Request) <-chan result {
	done := make(chan result, 1)
	go func() {
		began := time.Now()
		reply := w.Do(req, began.Add(patience))
		done <- result{reply, time.Since(began)}
	}()
	synctest.Wait()
	return done
}

func (w *world) expect(pending <-chan result, status wire.Reply_Status, within time.Duration) result {
	w.t.Helper()
	r := <-pending
	if r.Status != status || r.took > within {
		w.t.Fatalf("got %v after %v; want %v within %v", r.Reply, r.took, status, within)
	}
	return r
}

func get(hash uint64) *wire.Request { return &wire.Request{Hash: hash} }

func put(hash uint64, id any) *wire.Request {
	return &wire.Request{Hash: hash, Kind: wire.Request_WRITE, RequestId: fmt.Append(nil, id), Body: []byte("body")}
}

func (w *world) fetch(context.Context) (routes []*wire.Route, err error) {
	w.with(func() {
		w.fetches++
		for _, r := range w.truth.Overlapping(keyspace.All) {
			routes = append(routes, r)
		}
		err = w.control
	})
	return routes, err
}

type fakeStream struct {
	w       *world
	node    string
	ctx     context.Context
	cancel  context.CancelFunc
	replies chan *wire.ReplyBatch
	unread  []*wire.RequestBatch // in its socket, while the node is paused
	lost    bool                 // nothing arrives
}

// reach fails as a call to the node would.
func (w *world) reach(ctx context.Context, address string) error {
	var state nodeState
	w.with(func() { state = w.state[address] })
	switch state {
	case dead:
		return link.ErrRefused
	case paused:
		select {
		case <-ctx.Done():
		case <-time.After(3 * time.Second):
		}
		return errors.New("timed out")
	}
	return nil
}

func (w *world) Open(ctx context.Context, address string) (Stream, error) {
	if err := w.reach(ctx, address); err != nil {
		return nil, err
	}
	s := &fakeStream{w: w, node: address, replies: make(chan *wire.ReplyBatch, 1<<14)}
	s.ctx, s.cancel = context.WithCancel(ctx)
	w.with(func() { w.streams[address] = append(w.streams[address], s) })
	return s, nil
}

func (s *fakeStream) Send(batch *wire.RequestBatch) error {
	s.w.with(func() {
		s.unread = append(s.unread, batch.CloneVT())
		s.read()
	})
	return s.ctx.Err()
}

func (s *fakeStream) read() {
	for ; len(s.unread) > 0 && !s.lost && s.w.state[s.node] == up; s.unread = s.unread[1:] {
		s.take(s.unread[0])
	}
}

func (s *fakeStream) take(batch *wire.RequestBatch) {
	w := s.w
	out := &wire.ReplyBatch{EchoNs: batch.StampNs, Hints: w.hints, GapNs: int64(w.gap)}
	if w.inquiryGap != 0 {
		out.StampNs, out.InquiryGapNs = batch.StampNs, int64(w.inquiryGap)
	}
	for _, req := range batch.Requests {
		w.received = append(w.received, receipt{s.node, req.CloneVT()})
		if reply := w.serve(s.node, req); reply != nil {
			reply = reply.CloneVT()
			reply.Id = req.Id
			out.Replies = append(out.Replies, reply)
		}
	}
	if batch.Ping || len(out.Replies) > 0 {
		time.AfterFunc(roundTrip, func() { s.replies <- out })
	}
}

func (s *fakeStream) Recv() (*wire.ReplyBatch, error) {
	select {
	case batch := <-s.replies:
		return batch, nil
	case <-s.ctx.Done():
		return nil, io.EOF
	}
}

func (w *world) serve(node string, req *wire.Request) *wire.Reply {
	r, _ := w.truth.Get(req.Hash)
	switch {
	case r.Desc.Member(replicaOn(node)) == nil:
		return &wire.Reply{Status: wire.Reply_MISADDRESSED}
	case r.Leader != replicaOn(node):
		return &wire.Reply{Status: wire.Reply_MISADDRESSED, Routes: []*wire.Route{r}}
	case w.answer != nil && req.Kind != wire.Request_PROBE:
		return w.answer(req)
	}
	reply := &wire.Reply{Status: wire.Reply_DONE, Partition: r.Desc.Id}
	if req.Generation < r.Desc.Generation {
		reply.Routes = []*wire.Route{r}
	}
	return reply
}

func (w *world) Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	if err := w.reach(ctx, address); err != nil {
		return nil, err
	}
	response := &wire.AdminResponse{}
	w.with(func() {
		for _, op := range request.Ops {
			response.Results = append(response.Results, w.administer(replicaOn(address), op))
		}
		if request.ListNodes { // the nodes are in touch with control
			for _, r := range w.truth.Overlapping(keyspace.All) {
				for _, m := range r.Desc.Members {
					response.Nodes = append(response.Nodes, m.Address)
				}
			}
		}
	})
	return response, nil
}

func (w *world) administer(replica uint64, op *wire.AdminOp) *wire.AdminResult {
	at, _ := w.truth.Get(op.Hash)
	if op.GetSplit() != nil {
		if at.Leader != replica || op.Generation != 0 && op.Generation != at.Desc.Generation {
			return &wire.AdminResult{Status: wire.AdminResult_MISADDRESSED}
		}
		for i, r := range at.Desc.Range().Cut([]uint64{op.Hash}) {
			piece := at.CloneVT()
			piece.Desc.Id += uint64(i) * op.Hash
			piece.Desc.First, piece.Desc.Last, piece.Desc.Generation = r.First, r.Last, at.Desc.Generation+1
			w.truth.Set(r, piece)
		}
	}
	result := &wire.AdminResult{Status: wire.AdminResult_OK}
	for _, r := range w.truth.Overlapping(keyspace.All) {
		leading := r.Leader == replica
		if op.GetDescribeTable() != nil && leading || op.GetDescribe() != nil && r == at && r.Desc.Member(replica) != nil {
			result.Partitions = append(result.Partitions, &wire.PartitionStatus{Route: r, Leading: leading, Healthy: leading})
		}
	}
	return result
}
