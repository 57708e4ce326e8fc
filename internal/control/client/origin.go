package client

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"google.golang.org/grpc/metadata"

	"heatsink/internal/rpc/wire"
)

const originHeader = "heatsink-origin-bin"

// WithOrigin returns a context whose calls are made for that request of a client.
func WithOrigin(ctx context.Context, origin *wire.Origin) context.Context {
	encoded, _ := origin.MarshalVT() // generated code, which can't fail
	return metadata.AppendToOutgoingContext(ctx, originHeader, string(encoded))
}

// OriginOf returns the origin of a call that control has received.
// A call without a request ID is known by its number, which covers only the tries of one Invoke.
func OriginOf(ctx context.Context) *wire.Origin {
	origin := new(wire.Origin)
	for _, value := range metadata.ValueFromIncomingContext(ctx, originHeader) {
		_ = origin.UnmarshalVT([]byte(value)) // WithOrigin wrote it
	}
	for _, value := range metadata.ValueFromIncomingContext(ctx, CallHeader) {
		origin.Call, _ = strconv.ParseUint(value, 10, 64)
	}
	if origin.Call == 0 {
		origin.Call = max(rand.Uint64(), 1)
	}
	if len(origin.Id) == 0 {
		origin.Id = binary.BigEndian.AppendUint64(nil, origin.Call)
	}
	return origin
}

// Relaying returns a context whose calls pass for further tries of the call that control has received.
func Relaying(ctx context.Context) context.Context {
	for _, header := range []string{CallHeader, originHeader} {
		for _, value := range metadata.ValueFromIncomingContext(ctx, header) {
			ctx = metadata.AppendToOutgoingContext(ctx, header, value)
		}
	}
	return ctx
}
