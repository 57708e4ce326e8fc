package link

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
)

// ErrRefused is wrapped by Open's error when the host answered that nothing listens
// at the address: the process is gone. Any other failure proves nothing, so whoever
// sees a stream break opens another at once, to learn which it was.
var ErrRefused error = syscall.ECONNREFUSED

// A Stream carries batches both ways, in order. One goroutine may send while another
// receives. Both ends of a generated gRPC stream satisfy it.
type Stream[Out, In any] interface {
	// Send blocks while the other end is far behind. The batch may be reused once it returns.
	Send(*Out) error
	Recv() (*In, error)
}

// Open connects to the address and starts a stream of the given method, such as
// wire.Node_Requests_FullMethodName. It returns once TLS has been agreed, so a paused
// process makes it time out, and it never reconnects by itself.
//
// The stream and its connection last until ctx ends, which also unblocks Send and Recv.
// If Open succeeds, the caller must therefore cancel ctx in the end.
func Open[Out, In any](ctx context.Context, address string, config *tls.Config, method string) (Stream[Out, In], error) {
	dialer := net.Dialer{Timeout: connectTimeout}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	client, err := Dial(address, config, grpc.WithContextDialer(once(socket)), grpc.WithIdleTimeout(0))
	if err != nil {
		socket.Close()
		return nil, err
	}
	hangUp := func() {
		// The socket first: closing the client alone waits to say goodbye to a peer that may not be reading.
		socket.Close()
		client.Close()
	}
	timeout := time.AfterFunc(connectTimeout, hangUp)
	stream, err := client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	timeout.Stop()
	if err != nil {
		hangUp()
		return nil, fmt.Errorf("open a stream to %s: %w", address, err)
	}
	context.AfterFunc(ctx, hangUp)
	return &grpc.GenericClientStream[Out, In]{ClientStream: stream}, nil
}

// once returns a dialer that hands out the socket, and then fails.
func once(socket net.Conn) func(context.Context, string) (net.Conn, error) {
	var used atomic.Bool
	return func(context.Context, string) (net.Conn, error) {
		if used.Swap(true) {
			return nil, errors.New("the connection was lost")
		}
		return socket, nil
	}
}
