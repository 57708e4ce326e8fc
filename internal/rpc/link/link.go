// Package link carries messages between Heatsink's processes, over mutual TLS.
//
// Busy paths use a [Stream] of batches, fed by an [Outbox]. A stream is plain frames on a
// connection of its own, so Raft, requests and snapshots never queue behind one another,
// and its errors say what the network did. Occasional calls use gRPC, through [Dial].
package link

import (
	"context"
	"crypto/tls"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/tap"
)

const (
	// MaxMessageBytes bounds one message. Batches stop far short of it; the largest
	// messages are a node's full report and the map of a very large table.
	MaxMessageBytes = 64 << 20

	// windowBytes is what may be in flight on one of gRPC's connections.
	// It is fixed, which spares the pings by which gRPC would size it.
	windowBytes = 4 << 20

	// connectTimeout covers TCP and TLS together, on a machine that is very busy.
	connectTimeout = 3 * time.Second

	// Keepalives only free the sockets of peers that vanished. Whoever must notice
	// silence quickly sends pings of its own.
	keepaliveEvery   = 30 * time.Second
	keepaliveTimeout = 20 * time.Second

	// deadAfter allows four resends, of which the last comes after 3 s.
	deadAfter = 5 * time.Second
)

// reconnect paces Dial's attempts: a restarted process is found within a second.
var reconnect = backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 2, Jitter: 0.2, MaxDelay: 500 * time.Millisecond}

// NewServer returns a server for Dial to talk to.
// Every config in this package must come from package secrets, and callers says which roles may do what.
func NewServer(config *tls.Config, more ...grpc.ServerOption) *grpc.Server {
	return newServer(newCredentials(config), more...)
}

func newServer(creds credentials.TransportCredentials, more ...grpc.ServerOption) *grpc.Server {
	return grpc.NewServer(append([]grpc.ServerOption{
		grpc.Creds(creds),
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) {
			if err := checkVersion(call); err != nil {
				return ctx, err
			}
			return ctx, mayCall(ctx, call.FullMethodName)
		}),
		grpc.ChainUnaryInterceptor(interceptSpeaker),
		grpc.ForceServerCodecV2(codec{}),
		grpc.MaxRecvMsgSize(MaxMessageBytes),
		grpc.StaticStreamWindowSize(windowBytes),
		grpc.StaticConnWindowSize(windowBytes),
		grpc.ConnectionTimeout(connectTimeout),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: keepaliveEvery, Timeout: keepaliveTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: keepaliveEvery / 2}),
	}, more...)...)
}

// GivingUpDeadConnections has Dial replace a connection whose packets go unacknowledged for deadAfter. TCP would go on resending
// them at ever longer gaps, so a machine that has returned from a power cut could go uncalled for over ten seconds.
// A process that is only paused or busy keeps its connections, since its kernel answers. It works only on Linux.
func GivingUpDeadConnections() grpc.DialOption {
	return grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveEvery, Timeout: deadAfter}) // gRPC makes that TCP_USER_TIMEOUT too
}

// Dial returns a client for unary calls. It connects on first use, and again
// whenever it has to; meanwhile calls fail at once. The caller closes it.
func Dial(address string, config *tls.Config, more ...grpc.DialOption) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(newCredentials(config)),
		grpc.WithPerRPCCredentials(spoken(Version)),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec{}), grpc.MaxCallRecvMsgSize(MaxMessageBytes)),
		grpc.WithStaticStreamWindowSize(windowBytes),
		grpc.WithStaticConnWindowSize(windowBytes),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: reconnect, MinConnectTimeout: connectTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveEvery, Timeout: keepaliveTimeout}),
		notingMismatches(address),
		grpc.WithNoProxy(),
		grpc.WithDisableRetry(),
	}
	if config.ServerName != "" {
		options = append(options, grpc.WithAuthority(config.ServerName))
	}
	return grpc.NewClient("passthrough:///"+address, append(options, more...)...)
}
