package link

import (
	"context"
	"crypto/tls"
	"log/slog"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// speakerOf returns the node in whose name a message is sent, if it names one.
func speakerOf(message any) *wire.Identity {
	switch m := message.(type) {
	case *wire.PeerBatch:
		return m.Sender
	case *wire.SnapshotChunk:
		return m.Header.GetSender()
	case *wire.NodeReport:
		return m.Node
	case *wire.Identity:
		return m
	}
	return nil
}

// checkSpeaker refuses a message that one node sends in the name of another.
func checkSpeaker(state *tls.ConnectionState, message any) error {
	speaker := speakerOf(message)
	if speaker == nil {
		return nil
	}
	err := secrets.MayBe(*state, speaker.Address)
	if err != nil {
		denials.Do(func() { slog.Warn("a node spoke in another's name; its certificate may be stolen", "err", err) })
	}
	return err
}

func interceptSpeaker(ctx context.Context, request any, _ *grpc.UnaryServerInfo, serve grpc.UnaryHandler) (any, error) {
	caller, _ := peer.FromContext(ctx) // mayCall has found its role
	state := caller.AuthInfo.(credentials.TLSInfo).State
	if err := checkSpeaker(&state, request); err != nil {
		return nil, status.Error(codes.PermissionDenied, err.Error())
	}
	return serve(ctx, request)
}
