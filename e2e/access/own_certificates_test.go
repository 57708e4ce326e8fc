package access

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

func exportFor(t *testing.T, c *cluster.Cluster, address string) (dir string) {
	dir = t.TempDir()
	Check(t, secrets.Export(c.Secrets(), secrets.Node, address, dir))
	return dir
}

func tlsOf(dir string) *tls.Config {
	return must(secrets.Load(dir, secrets.Node)).TLS(secrets.Roles...)
}

// controlHears reports whether control takes a call in the node's name.
func controlHears(t *testing.T, c *cluster.Cluster, config *tls.Config, node string) bool {
	conn := must(link.Dial(c.Members(cluster.Control)[0].Address, config))
	defer conn.Close()
	_, err := wire.NewControlClient(conn).Report(Patiently(t), &wire.NodeReport{Node: &wire.Identity{Address: node}}, grpc.WaitForReady(true))
	return status.Code(err) != codes.PermissionDenied
}

func TestANodesOwnCertificateServesItAndNoOther(t *testing.T) {
	t.Parallel()
	c, ctx := clustertest.Start(t, cluster.Config{}), Patiently(t)
	nodes := c.Members(cluster.Node)
	for _, m := range nodes {
		m.Kill()
		Check(t, m.Start("--secrets", exportFor(t, c, m.Address)))
	}
	operator := operatorOf(c)
	Check(t, operator.CreateTable(ctx, client.Table{Name: Table, ReadBudget: 100, WriteBudget: 100}))
	Check(t, workload.Until(ctx, func() error { return Send(operator, 0, "PutItem", "", Put("a", `{"N":"1"}`)).Err() }))

	first, second, third := tlsOf(exportFor(t, c, nodes[0].Address)), &wire.Identity{Address: nodes[1].Address, Boot: 1}, nodes[2].Address
	if controlHears(t, c, first, second.Address) {
		t.Error("control took the first node's report for the second's")
	}
	wantRefused := func(what string, err error) {
		if err == nil || !strings.Contains(err.Error(), secrets.ErrAnotherNode.Error()) {
			t.Errorf("%s got %v", what, err)
		}
	}
	wantRefused("a ping in another's name", firstAnswer(ctx, link.Peer, third, first, &wire.PeerBatch{Sender: second, Ping: &wire.Ping{}}))
	wantRefused("a snapshot in another's name", firstAnswer(ctx, link.Snapshot, third, first, &wire.SnapshotChunk{Header: &wire.SnapshotHeader{Sender: second}}))

	listener, standIn := must(net.Listen("tcp", "127.0.0.1:0")), link.NewStreamServer(first, link.Peer.Handle(
		func(context.Context, link.Stream[wire.PeerBatch, wire.PeerBatch]) error {
			return errors.New("it was reached")
		}))
	go standIn.Serve(listener)
	defer standIn.Stop()
	wantRefused("a call that reached another node", firstAnswer(ctx, link.Peer, listener.Addr().String(), link.To(second.Address, tlsOf(c.Secrets())), &wire.PeerBatch{}))
}

func firstAnswer[Up, Down any](ctx context.Context, p link.Protocol[Up, Down], address string, config *tls.Config, message *Up) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := p.Open(ctx, address, config)
	if err == nil {
		err = stream.Send(message)
	}
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

func TestTheCertificateThatNodesShareCannotSpeakForEach(t *testing.T) {
	if knownbug.Fails(t, "K25", `one certificate spoke for two nodes`) {
		return
	}
	c := clustertest.Start(t, cluster.Config{})
	nodes, shared := c.Members(cluster.Node), tlsOf(exportFor(t, c, ""))
	if controlHears(t, c, shared, nodes[0].Address) && controlHears(t, c, shared, nodes[1].Address) {
		t.Error("one certificate spoke for two nodes")
	}
}
