package dispatch

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// instantNode answers every request at once, with 256 bytes.
type instantNode struct {
	batches atomic.Int64
}

func (n *instantNode) serve(_ context.Context, stream link.Stream[wire.ReplyBatch, wire.RequestBatch]) error {
	body := make([]byte, 256)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		n.batches.Add(1)
		out := &wire.ReplyBatch{EchoNs: batch.StampNs}
		for _, req := range batch.Requests {
			out.Replies = append(out.Replies, &wire.Reply{Id: req.Id, Status: wire.Reply_DONE, Body: body})
		}
		if err := stream.Send(out); err != nil {
			return err
		}
	}
}

// BenchmarkHop measures both ends of the hop from router to node, over TLS on loopback.
func BenchmarkHop(b *testing.B) {
	cluster, err := secrets.Init(b.TempDir(), "", "")
	if err == nil {
		cluster, err = cluster.As(secrets.Router) // at both ends
	}
	if err != nil {
		b.Fatal(err)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	node := &instantNode{}
	server := link.NewStreamServer(cluster.TLS(secrets.Router), link.Requests.Handle(node.serve))
	go server.Serve(listener)
	defer server.Stop()
	d := New(b.Context(), NewNetwork(b.Context(), cluster.TLS(secrets.Router)), Options{})
	table := d.NewTable(tableID, []*wire.Route{route(1, keyspace.All, 1, listener.Addr().String())}, nil)

	for _, callers := range []int{1, 16, 512} {
		b.Run(fmt.Sprint(callers, " callers"), func(b *testing.B) {
			b.ReportAllocs()
			node.batches.Store(0)
			var wg sync.WaitGroup
			var sent atomic.Int64
			for range callers {
				wg.Go(func() {
					for sent.Add(1) <= int64(b.N) {
						if reply := table.Do(get(1), time.Now().Add(patience)); reply.Status != wire.Reply_DONE {
							b.Error(reply)
						}
					}
				})
			}
			wg.Wait()
			b.ReportMetric(float64(b.N)/float64(node.batches.Load()), "requests/batch")
		})
	}
}
