package node

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/secrets"
)

// deposit makes a node one of a cluster, as that one's control does.
func (c *trio) deposit(n *node, cluster uint64) {
	n.keepDeposits(&wire.Deposits{ToStore: n.self.Store, Parts: []*wire.Deposit{{Version: cluster, Origin: cluster}}})
}

// D1001.
func TestNodesOfTwoFoundingsAreNoPeers(t *testing.T) {
	t.Parallel()
	c := newTrio(t)
	for i, cluster := range []uint64{1, 1, 2} {
		c.deposit(c.nodes[i], cluster)
		c.stop[i]()
	}
	for i, n := range c.nodes {
		c.start(i, n.self.Address, n.cfg.Dir)
	}
	c.put(1, c.nodes[:2]...)
	for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		if alive, _ := c.nodes[2].mesh.census(); len(alive) > 0 {
			t.Fatalf("it is in touch with %v", alive)
		}
	}
	c.nodes[2].acknowledged(&wire.NodeReportAck{Cluster: 1}, false) // control may still let it in
	c.eventually("the partition is healthy", func() bool { return c.status(c.leader()).GetHealthy() })
}

func TestANodeTakesNoLevelFromAnotherCluster(t *testing.T) {
	t.Parallel()
	keys := must(secrets.Init(t.TempDir(), "", ""))
	c := newTrioWith(t, keys)
	n := c.nodes[0]
	c.deposit(n, 1)
	config := link.To(n.self.Address, must(keys.As(secrets.Router)).TLS(secrets.Node))
	conn := must(link.Dial(n.self.Address, config))
	defer conn.Close()
	for _, cluster := range []uint64{2, 1} {
		stream := must(link.Requests.Open(t.Context(), n.self.Address, config))
		if err := stream.Send(&wire.RequestBatch{Level: uint32(level.Newest), Cluster: cluster, Ping: true}); err != nil {
			t.Fatal(err)
		}
		_, ofBatch := stream.Recv()
		_, ofCall := wire.NewNodeClient(conn).Admin(t.Context(), &wire.AdminRequest{Levels: &wire.Levels{Current: uint32(level.Newest)}, Cluster: cluster})
		for _, err := range []error{ofBatch, ofCall} {
			if refused := err != nil && strings.Contains(err.Error(), "different clusters"); refused != (cluster == 2) {
				t.Errorf("from cluster %d: %v", cluster, err)
			}
		}
		if raised := n.level.Level() == level.Newest; raised != (cluster == 1) {
			t.Errorf("after word from cluster %d it is at level %d", cluster, n.level.Level())
		}
	}
}
