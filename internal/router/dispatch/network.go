package dispatch

import (
	"context"
	"crypto/tls"
	"sync"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
)

// adminIdleAfter closes a connection that only an operator's question needed.
const adminIdleAfter = 5 * time.Minute

// A Stream carries requests to one node, and its replies back.
type Stream = link.Stream[wire.RequestBatch, wire.ReplyBatch]

// A Network leads to storage nodes.
type Network interface {
	// Open starts a stream that lasts until ctx ends.
	Open(ctx context.Context, address string) (Stream, error)
	Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error)
}

// NewNetwork returns the real network, for use until ctx ends.
func NewNetwork(ctx context.Context, config *tls.Config) Network {
	return &network{ctx: ctx, config: config, admins: map[string]wire.NodeClient{}}
}

type network struct {
	ctx    context.Context
	config *tls.Config

	mu     sync.Mutex
	admins map[string]wire.NodeClient
}

func (n *network) Open(ctx context.Context, address string) (Stream, error) {
	return link.Requests.Open(ctx, address, link.To(address, n.config))
}

func (n *network) Admin(ctx context.Context, address string, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	client, err := n.admin(address)
	if err != nil {
		return nil, err
	}
	return client.Admin(ctx, request)
}

func (n *network) admin(address string) (wire.NodeClient, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.admins[address] == nil {
		conn, err := link.Dial(address, link.To(address, n.config), grpc.WithIdleTimeout(adminIdleAfter))
		if err != nil {
			return nil, err
		}
		context.AfterFunc(n.ctx, func() { conn.Close() })
		n.admins[address] = wire.NewNodeClient(conn)
	}
	return n.admins[address], nil
}
