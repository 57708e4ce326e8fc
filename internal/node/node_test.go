package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/lab/short"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/observe"
	"heatsink/internal/sys/secrets"
)

func TestMain(m *testing.M) {
	short.Only()
	slog.SetDefault(slog.New(slog.DiscardHandler))
	m.Run()
}

const testTable = 7

// A trio is three nodes with real sockets and disks, which share one partition. Control is down throughout.
type trio struct {
	t     *testing.T
	keys  *secrets.Secrets
	marks string
	nodes [3]*node
	stop  [3]func()
	// disproved counts the runs that have ended because a peer showed their marks to be out of date.
	disproved atomic.Int32
}

type noControl struct{ wire.ControlClient }

func (noControl) Report(context.Context, *wire.NodeReport, ...grpc.CallOption) (*wire.NodeReportAck, error) {
	return nil, errors.New("control is down")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newTrio(t *testing.T) *trio { return newTrioWith(t, must(secrets.Init(t.TempDir(), "", ""))) }

func newTrioWith(t *testing.T, keys *secrets.Secrets) *trio {
	c := &trio{t: t, keys: must(keys.As(secrets.Node)), marks: t.TempDir()}
	ports := must(cluster.ClaimPorts())
	t.Cleanup(ports.Release)
	create := &wire.CreateReplica{
		Desc:      &wire.Descriptor{Table: testTable, Id: 1, Last: keyspace.All.Last, Generation: 1, NextReplica: 4},
		Settings:  &wire.Settings{Version: 1, ReadBudget: 1e6, WriteBudget: 1e6, Ceiling: 1e7, ReshapeOff: true},
		Directory: &wire.Directory{Table: testTable, Version: 1},
	}
	for i := range c.nodes {
		c.start(i, ports.Address(i), t.TempDir())
		self := c.nodes[i].self
		create.Desc.Members = append(create.Desc.Members, &wire.Member{Replica: uint64(i + 1), Store: self.Store, Address: self.Address, Boot: self.Boot})
		create.Directory.Hosts = append(create.Directory.Hosts, self.Address)
	}
	create.Directory.PoolHomes = create.Directory.Hosts
	for _, n := range c.nodes {
		c.admin(n, &wire.AdminOp{Kind: &wire.AdminOp_Create{Create: create.CloneVT()}})
	}
	c.eventually("the partition is healthy", func() bool { return c.status(c.leader()).GetHealthy() })
	return c
}

func (c *trio) start(i int, address, dir string) {
	n := must(open(context.Background(), Config{Listen: address, Dir: dir, Cache: 16, SnapshotRate: 32, BackupRate: 32, Shards: 2, Mark: mark.Config{MarkDir: c.marks}}, c.keys, nil))
	ctx, cancel := context.WithCancel(context.Background())
	ended, obs := make(chan error), must(observe.Start(observe.Config{}))
	var over atomic.Bool
	go func() {
		err := n.serve(ctx, noControl{}, obs)
		over.Store(true)
		if errors.Is(err, errDisproved) {
			c.disproved.Add(1)
			err = nil
		}
		ended <- errors.Join(err, n.close())
	}()
	c.nodes[i], c.stop[i] = n, sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			c.t.Error(err)
		}
	})
	c.t.Cleanup(c.stop[i])
	c.eventually("the node has metrics", func() bool {
		return over.Load() || strings.Contains(fmt.Sprint(must(obs.Registry.Gather())), "heatsink_node_replicas")
	})
}

func (c *trio) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatal("gave up waiting until ", what)
		}
	}
}

func (c *trio) admin(n *node, op *wire.AdminOp) *wire.AdminResult {
	op.Table = testTable
	return n.administer(n.life, []*wire.AdminOp{op})[0]
}

func (c *trio) status(n *node) *wire.PartitionStatus {
	if n != nil {
		for _, status := range c.admin(n, &wire.AdminOp{Kind: &wire.AdminOp_Describe{}}).Partitions {
			return status
		}
	}
	return nil
}

func (c *trio) leader() *node {
	for _, n := range c.nodes {
		if c.status(n).GetLeading() {
			return n
		}
	}
	return nil
}

func (c *trio) handTo(transferee *node) {
	c.eventually("it leads", func() bool {
		for _, n := range c.nodes {
			c.admin(n, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: transferee.self.Store}})
		}
		// Its own word is not enough: one that has just woken may not know yet that it was deposed.
		own := c.status(transferee)
		for _, n := range c.nodes {
			if !c.status(n).GetRoute().EqualVT(own.GetRoute()) {
				return false
			}
		}
		return own.GetLeading() && own.GetHealthy()
	})
}

type mailbox chan *wire.Reply

func (m mailbox) Reply(r *wire.Reply, _ queue.Flow) { m <- r }

// do tries the request on the nodes until one has done it.
func (c *trio) do(req *wire.Request, nodes ...*node) (body []byte) {
	c.t.Helper()
	req.Table, req.Key, req.Units = testTable, item.NewKey(item.String("k"), item.Value{}), 1
	c.eventually("a request is done", func() bool {
		for _, n := range nodes {
			w, reply := n.workerOf(testTable), make(mailbox, 1)
			w.inbox.post(func(now time.Duration) { w.shard.Request(now, reply, req.CloneVT()) })
			if r := <-reply; r.Status == wire.Reply_DONE {
				body = r.Body
				return true
			}
		}
		return false
	})
	return body
}

func testItem(hash uint64) item.Item {
	return item.Item(nil).With(item.Attribute{Name: "v", Value: item.Binary(bytes.Repeat([]byte{byte(hash)}, 50<<10))})
}

func (c *trio) put(hash uint64, nodes ...*node) {
	body := must((&wire.Write{Item: testItem(hash)}).MarshalVT())
	c.do(&wire.Request{Kind: wire.Request_WRITE, Hash: hash, Body: body, RequestId: fmt.Append(nil, hash)}, nodes...)
}

func (c *trio) wantItem(hash uint64, nodes ...*node) {
	c.t.Helper()
	var result wire.ReadResult
	err := result.UnmarshalVT(c.do(&wire.Request{Hash: hash, Strong: true}, nodes...))
	if err != nil || len(result.Items) != 1 || !bytes.Equal(result.Items[0], testItem(hash)) {
		c.t.Fatalf("item %d is missing or wrong", hash)
	}
}

func TestAnEmptyDiskIsRefilledOverTheNetwork(t *testing.T) {
	t.Parallel()
	const items = 40 // many chunks, and large enough to be ingested as files
	c := newTrio(t)
	for hash := range uint64(items) {
		c.put(hash, c.nodes[:]...)
	}
	c.stop[2]()
	c.start(2, c.nodes[2].self.Address, t.TempDir())
	c.handTo(c.nodes[2])
	for hash := range uint64(items) {
		c.wantItem(hash, c.nodes[2])
	}
}

func TestAStoppingNodeHandsOverAndComesBackAsTheSameStore(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.handTo(c.nodes[0])
	c.put(1, c.nodes[:]...)
	before := c.nodes[0]
	c.stop[0]()
	if before.workerOf(testTable).shard.Stats().Leaders != 0 {
		t.Error("it stopped while it led")
	}
	c.put(2, c.nodes[1:]...)
	c.start(0, before.self.Address, before.cfg.Dir)
	after := c.nodes[0]
	if after.self.Store != before.self.Store || after.self.Boot == before.self.Boot {
		t.Errorf("%v came back as %v", before.self, after.self)
	}
	c.eventually("it is ready without control", func() bool { return after.ready() == nil })
	c.handTo(after)
	c.wantItem(1, after)
	c.wantItem(2, after)
}

// Node 1 moves to another machine, takes a write, and moves back to the disk and the mark that it left.
// Node 0 is down, and may hold the only other copy. Node 2 has seen the run in between.
func TestAPeerThatSawALaterRunVoidsAMarkThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	returnToAMarkLeftBehind(t, func(*trio) {})
}

func TestAPeerThatHasRestartedStillVoidsAMarkThatWasLeftBehind(t *testing.T) {
	t.Parallel()
	returnToAMarkLeftBehind(t, func(c *trio) {
		c.stop[2]()
		c.start(2, c.nodes[2].self.Address, c.nodes[2].cfg.Dir)
	})
}

func returnToAMarkLeftBehind(t *testing.T, meanwhile func(*trio)) {
	c := newTrio(t)
	address, home, homeMarks, away := c.nodes[1].self.Address, c.nodes[1].cfg.Dir, c.marks, t.TempDir()
	c.stop[1]()
	if err := os.CopyFS(away, os.DirFS(home)); err != nil {
		t.Fatal(err)
	}
	c.marks = t.TempDir()
	c.start(1, address, away)
	c.handTo(c.nodes[1])
	c.put(1, c.nodes[:]...)
	c.stop[0]()
	c.stop[1]()

	c.marks = homeMarks
	meanwhile(c)
	c.start(1, address, home)
	c.eventually("the run on the old disk has ended", func() bool { return c.disproved.Load() > 0 })
	c.stop[1]()
	c.start(1, address, home)
	if c.nodes[1].ready() == nil {
		t.Error("the next run doesn't wait for node 0")
	}
	c.start(0, c.nodes[0].self.Address, c.nodes[0].cfg.Dir)
	c.handTo(c.nodes[1])
	c.wantItem(1, c.nodes[1])
}

// block makes the node's shard hang, as it would in a read of a disk that has stalled.
func block(n *node) (release func()) {
	released := make(chan struct{})
	n.workerOf(testTable).inbox.post(func(time.Duration) { <-released })
	return sync.OnceFunc(func() { close(released) })
}

func TestAStalledNodeLosesItsLeadersAndRecovers(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.handTo(c.nodes[0])
	release := block(c.nodes[0])
	defer release()
	c.put(1, c.nodes[1:]...)
	if err := c.nodes[0].ready(); err == nil {
		t.Error("it says that it is ready")
	}
	release()
	c.handTo(c.nodes[0])
	c.wantItem(1, c.nodes[0])
}

func TestABusyShardCausesNoElection(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	c.handTo(c.nodes[0])
	term := c.status(c.nodes[0]).Route.Term
	release := block(c.nodes[0])
	time.Sleep(1500 * time.Millisecond) // longer than a silent node is given
	release()
	c.put(1, c.nodes[:]...)
	if after := c.status(c.leader()).GetRoute().GetTerm(); after != term {
		t.Errorf("the term went from %d to %d", term, after)
	}
}

func TestAnAddressThatNobodyCanReachIsRefused(t *testing.T) {
	for address, ok := range map[string]bool{"10.0.0.1:7000": true, "node-1:7000": true, ":7000": false, "0.0.0.0:7000": false, "node-1": false, "node-1:0": false} {
		if err := (Config{Listen: address, Cache: 1, SnapshotRate: 1, BackupRate: 1}).validate(); (err == nil) != ok {
			t.Errorf("--listen %s: %v", address, err)
		}
	}
}

func (noControl) Running() []string { return nil }

func (noControl) Explain(waiting error) error { return waiting }

func TestANodeIsNotReadyUntilItsRefillsHaveBegunOrItsPatienceEnds(t *testing.T) {
	t.Parallel()
	n := newTrio(t).nodes[0]
	n.acknowledged(&wire.NodeReportAck{RefillsToBegin: true}, false)
	if n.ready() == nil && n.now() < refillPatience {
		t.Error("it is ready at once")
	}
	time.Sleep(refillPatience - n.now())
	if n.awaitsRefills() {
		t.Error("it still waits, on the word of a control that has since gone down")
	}
}
