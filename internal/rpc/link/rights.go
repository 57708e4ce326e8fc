package link

import (
	"context"
	"crypto/tls"
	"log/slog"
	"math/rand/v2"
	"net"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/listen"
	"heatsink/internal/sys/secrets"
)

// callers says who may open each stream, and make each call. A call that isn't
// listed goes by its service, and a service that isn't listed is open to nobody.
var callers = map[string][]secrets.Role{
	Requests.name: {secrets.Router},
	Peer.name:     {secrets.Node},
	Snapshot.name: {secrets.Node},

	wire.Control_Report_FullMethodName:       {secrets.Node},
	wire.Control_ConfirmSpare_FullMethodName: {secrets.Node},
	wire.Control_ReportMember_FullMethodName: {secrets.Control, secrets.Router},
	wire.Control_ServiceDesc.ServiceName:     {secrets.Router},
	wire.Relay_ServiceDesc.ServiceName:       {secrets.Control},
	wire.Catalog_ServiceDesc.ServiceName:     {secrets.Control},
	wire.UsageFiles_ServiceDesc.ServiceName:  {secrets.Control},
	wire.Node_ServiceDesc.ServiceName:        {secrets.Control, secrets.Router}, // and see MayOrder
	wire.BackupAgent_ServiceDesc.ServiceName: {secrets.Control},
	wire.Operator_ServiceDesc.ServiceName:    {secrets.Operator},
}

// MayOrder checks the operations of an Admin call. A router may only look, and split.
func MayOrder(ctx context.Context, ops []*wire.AdminOp) error {
	role, address := callerOf(ctx)
	for _, op := range ops {
		switch op.Kind.(type) {
		case *wire.AdminOp_Describe, *wire.AdminOp_DescribeTable, *wire.AdminOp_DescribeHeat, *wire.AdminOp_Split:
		default:
			if role != secrets.Control {
				return deny(role, address, "control's operations")
			}
		}
	}
	return nil
}

func mayCall(ctx context.Context, method string) error {
	role, address := callerOf(ctx)
	if _, listed := callers[method]; !listed {
		method = path.Base(path.Dir(method))
	}
	return mayUse(role, address, method)
}

func mayUse(role secrets.Role, address net.Addr, what string) error {
	if slices.Contains(callers[what], role) {
		return nil
	}
	return deny(role, address, what)
}

func callerOf(ctx context.Context) (secrets.Role, net.Addr) {
	caller, known := peer.FromContext(ctx)
	if !known {
		return "", nil
	}
	info, _ := caller.AuthInfo.(credentials.TLSInfo)
	return secrets.RoleOf(info.State), caller.Addr
}

var denials = rate.Sometimes{Interval: 10 * time.Second}

func deny(role secrets.Role, address net.Addr, what string) error {
	denials.Do(func() {
		slog.Warn("a member asked for more than its role allows; its certificate may be stolen", "role", role, "from", address, "what", what)
	})
	return status.Errorf(codes.PermissionDenied, "the %s certificate gives no right to %s", role, what)
}

// recheckEvery is the longest that a connection outlasts the trust in its other end's authority.
const recheckEvery = 5 * time.Second

// whileTrusted closes the socket once the certificate that the other end showed would no longer be
// accepted. An honest member then comes back with its new one. Each connection looks at moments
// of its own, so that they don't all break together.
func whileTrusted(socket net.Conn, config *tls.Config, state tls.ConnectionState) (stop func()) {
	var stopped atomic.Bool
	var check func()
	check = func() {
		switch {
		case stopped.Load():
		case config.VerifyConnection(state) != nil:
			socket.Close()
		default:
			time.AfterFunc(recheckEvery/2+rand.N(recheckEvery/2), check)
		}
	}
	check()
	return func() { stopped.Store(true) }
}

// rechecked is gRPC's TLS, with whileTrusted on each connection.
type rechecked struct {
	credentials.TransportCredentials
	config *tls.Config
}

func newCredentials(config *tls.Config) credentials.TransportCredentials {
	return rechecked{credentials.NewTLS(config), config}
}

func (r rechecked) Clone() credentials.TransportCredentials { return newCredentials(r.config) }

func (r rechecked) ClientHandshake(ctx context.Context, name string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := r.TransportCredentials.ClientHandshake(ctx, name, socket)
	if err != nil {
		return nil, nil, err
	}
	return recheckedConn{conn, whileTrusted(socket, r.config, info.(credentials.TLSInfo).State)}, info, nil
}

func (r rechecked) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	conn, info, err := r.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		return nil, nil, err
	}
	listen.Trust(socket)
	return recheckedConn{conn, whileTrusted(socket, r.config, info.(credentials.TLSInfo).State)}, info, nil
}

type recheckedConn struct {
	net.Conn
	stop func()
}

func (c recheckedConn) Close() error {
	c.stop()
	return c.Conn.Close()
}
