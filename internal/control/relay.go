package control

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/client"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// electedCheckEvery is how soon a relayed call is given up once another process has been elected.
const electedCheckEvery = 50 * time.Millisecond

// A relay serves a router or a node that reaches this process and not the elected one, whose calls to that node it also
// makes. The elected process hands over only if most of them miss it, and a few would otherwise stay cut off.
//
// A router's reports are not relayed, since they are how it finds that its link is mended. So control shows such a router as down.
type relay struct {
	wire.UnimplementedRelayServer
	service *service
}

type encodable interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func relayable(method string) bool {
	return strings.HasPrefix(method, "/"+wire.Control_ServiceDesc.ServiceName+"/") && method != wire.Control_ReportMember_FullMethodName
}

// intercept sees each call after the caller's right to it has been checked.
func (r *relay) intercept(ctx context.Context, request any, call *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	if report, ok := request.(*wire.NodeReport); ok { // here, so that one which was relayed counts only where it first came
		defer r.service.member.Nodes.Hear(report.GetNode().GetAddress())()
	}
	silent := metadata.ValueFromIncomingContext(ctx, client.SilentHeader)
	if len(silent) == 0 || !relayable(call.FullMethod) {
		return serve(ctx, request)
	}
	elected := r.service.member.Elected()
	if elected == "" || elected == r.service.cfg.Advertise || !slices.Contains(silent, elected) {
		return serve(ctx, request)
	}
	return r.send(ctx, elected, path.Base(call.FullMethod), request.(encodable))
}

func (r *relay) send(ctx context.Context, elected, method string, request encodable) (any, error) {
	// The process may be silent because it is paused. The caller makes one try here at a time, so this one must not outlast its term.
	relayed, cancel := context.WithCancel(client.Relaying(ctx))
	defer cancel()
	go func() {
		for r.service.member.Elected() == elected && wait.For(relayed, electedCheckEvery) {
		}
		cancel()
	}()

	var trailer metadata.MD
	encoded, _ := request.MarshalVT() // generated code, which can't fail
	call := &wire.RelayedCall{Method: method, Request: encoded, Via: r.service.cfg.Advertise}
	answer, err := wire.NewRelayClient(r.service.peers.Conn(elected)).Relay(relayed, call, grpc.Trailer(&trailer))
	switch {
	case err == nil:
		hint(ctx, elected)
		response := new(wire.Empty) // which keeps the fields that it doesn't know, and so can carry any message
		return response, response.UnmarshalVT(answer.Response)
	case slices.Contains(trailer.Get(client.ElectedTrailer), client.Self):
		hint(ctx, client.Self)
	case relayed.Err() != nil || status.Code(err) == codes.Unavailable:
		hint(ctx, r.service.member.Elected())
		return nil, errDeposed
	}
	return nil, err
}

// Relay serves a call that another process has been sent.
func (r *relay) Relay(ctx context.Context, call *wire.RelayedCall) (*wire.RelayedAnswer, error) {
	if call.Node != "" {
		return r.callNode(ctx, call)
	}
	if slices.Contains(r.service.cfg.Control, call.Via) {
		ctx = context.WithValue(ctx, viaKey{}, call.Via)
	}
	methods := wire.Control_ServiceDesc.Methods
	i := slices.IndexFunc(methods, func(m grpc.MethodDesc) bool { return m.MethodName == call.Method })
	if i < 0 {
		return nil, status.Errorf(codes.Unimplemented, "control has no call %s", call.Method)
	}
	decode := func(request any) error { return request.(encodable).UnmarshalVT(call.Request) }
	response, err := methods[i].Handler(r.service, ctx, decode, nil)
	if err != nil {
		return nil, err
	}
	encoded, err := response.(encodable).MarshalVT()
	return &wire.RelayedAnswer{Response: encoded}, err
}

type viaKey struct{}

// relayedBy returns the process that passed a call on, or "".
func relayedBy(ctx context.Context) string {
	via, _ := ctx.Value(viaKey{}).(string)
	return via
}

// callNode dials for each call. They are rare, and this process hears of no restart that would outdate a connection.
func (r *relay) callNode(ctx context.Context, call *wire.RelayedCall) (*wire.RelayedAnswer, error) {
	request, response := new(wire.Empty), new(wire.Empty)
	if err := request.UnmarshalVT(call.Request); err != nil {
		return nil, err
	}
	conn, err := link.Dial(call.Node, link.To(call.Node, r.service.secrets.TLS(secrets.Node)))
	if err != nil {
		return nil, err
	}
	defer func() { _ = conn.Close() }() // it fails only if it was closed already
	if err := conn.Invoke(ctx, call.Method, request, response); err != nil {
		return nil, err
	}
	encoded, err := response.MarshalVT()
	return &wire.RelayedAnswer{Response: encoded}, err
}
