package node

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/control/client"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/outbox"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/listen"
	"heatsink/internal/sys/secrets"
)

// A bareNode has a mesh and an inbox, and no shard to empty that.
type bareNode struct {
	*node
	accepted atomic.Int32 // streams that are open
	delay    atomic.Int64 // before it reads each batch of those
}

// newPair returns two nodes, the one with the lower address first.
func newPair(t *testing.T) (low, high *bareNode) {
	keys, ports := must(must(secrets.Init(t.TempDir(), "", "")).As(secrets.Node)), must(cluster.ClaimPorts())
	t.Cleanup(ports.Release)
	start := func(address string) *bareNode {
		n := &bareNode{node: &node{self: &wire.Identity{Address: address, Boot: 1}, secrets: keys, started: time.Now(), life: t.Context(), level: client.KeepLevel(nil)}}
		n.mesh, n.workers = newMesh(n.node), []*worker{newWorker(n.node)}
		n.loops = must(evloop.Start(1)) // only now, since the worker is never run
		t.Cleanup(n.loops.Close)
		server := link.NewStreamServer(keys.TLS(secrets.Roles...), link.Peer.Handle(func(ctx context.Context, s peerStream) error {
			n.accepted.Add(1)
			defer n.accepted.Add(-1)
			return n.servePeer(ctx, slowStream{s, &n.delay})
		}))
		listener := must(listen.TCP(address, listen.ForMembers()))
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		return n
	}
	a, b := ports.Address(0), ports.Address(1)
	return start(min(a, b)), start(max(a, b))
}

type slowStream struct {
	peerStream
	delay *atomic.Int64
}

func (s slowStream) Recv() (*wire.PeerBatch, error) {
	time.Sleep(time.Duration(s.delay.Load()))
	return s.peerStream.Recv()
}

// tell sends a numbered message. A few are large enough for the second sender. Were many, they would fill
// the socket, and a backlog would wait in the outbox and not on the connection.
func (n *bareNode) tell(to *bareNode, number uint64) {
	raft := &wire.RaftMessage{Index: number}
	if number%50 == 0 {
		raft.Context = make([]byte, 3*outbox.LargeBytes)
	}
	n.mesh.send(to.self.Address, &wire.PeerMessage{Table: testTable, Kind: &wire.PeerMessage_Raft{Raft: raft}})
}

// heard returns the numbers that have arrived since it was last called.
func (n *bareNode) heard() (numbers []uint64) {
	for _, e := range n.workers[0].inbox.takeEvents(nil) {
		numbers = append(numbers, e.message.GetRaft().GetIndex())
	}
	return numbers
}

func TestMessagesMoveToOneConnectionWithNoneLostOrOvertaken(t *testing.T) {
	t.Parallel()
	low, high := newPair(t)
	c := &trio{t: t}
	low.delay.Store(int64(5 * time.Millisecond)) // so the connection that is left has a backlog
	const count = 200
	for number := range uint64(count) {
		if high.tell(low, number); number == count/4 {
			c.eventually("the higher has dialled", func() bool { return low.accepted.Load() == 1 })
			low.tell(high, 1)
		}
		time.Sleep(time.Millisecond)
	}
	var next uint64
	c.eventually("all have arrived", func() bool {
		for _, number := range low.heard() {
			if number != next {
				t.Fatalf("message %d arrived in place of %d", number, next)
			}
			next++
		}
		return next == count
	})
	c.eventually("only the lower's connection is left", func() bool { return low.accepted.Load() == 0 && high.accepted.Load() == 1 })
}

func TestEitherEndMayHangUpTheSharedConnection(t *testing.T) {
	t.Parallel()
	low, high := newPair(t)
	c := &trio{t: t}
	for i, ends := range [][2]*bareNode{{low, high}, {high, low}, {high, low}, {low, high}, {low, high}} {
		number, there, back := uint64(i+1), false, false
		c.eventually("messages pass both ways on one connection", func() bool {
			low.tell(high, number)
			high.tell(low, number)
			there, back = there || slices.Contains(high.heard(), number), back || slices.Contains(low.heard(), number)
			return there && back && low.accepted.Load() == 0 && high.accepted.Load() == 1
		})
		ends[0].mesh.track(func(time.Duration) { ends[0].mesh.HangUp(ends[1].self.Address) })
	}
}
