package link

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"

	"heatsink/internal/rpc/wire"
)

// A Protocol is a kind of stream: what the dialler sends up it, and what comes down.
// Its name and the Version are agreed in the TLS handshake.
type Protocol[Up, Down any] struct{ name string }

// The streams that a storage node serves.
var (
	Requests = Protocol[wire.RequestBatch, wire.ReplyBatch]{"heatsink-requests"}
	Peer     = Protocol[wire.PeerBatch, wire.PeerBatch]{"heatsink-peer"}
	Snapshot = Protocol[wire.SnapshotChunk, wire.SnapshotAck]{"heatsink-snapshot"}
)

// ErrRefused is wrapped by Open's error when the host answered that nothing listens
// at the address: the process is gone. Any other failure proves nothing, so whoever
// sees a stream break opens another at once, to learn which it was.
var ErrRefused error = syscall.ECONNREFUSED

// A Stream carries batches both ways, in order. One goroutine may send while another receives.
type Stream[Out, In any] interface {
	// Send blocks while the other end is far behind. The batch may be reused once it returns.
	Send(*Out) error
	Recv() (*In, error)
}

// Open connects to the address. It returns once TLS has been agreed, so a paused
// process makes it time out, and it never reconnects by itself.
//
// The stream lasts until ctx ends, which also unblocks Send and Recv.
// If Open succeeds, the caller must therefore cancel ctx in the end.
func (p Protocol[Up, Down]) Open(ctx context.Context, address string, config *tls.Config) (Stream[Up, Down], error) {
	name := versioned(p.name, Version)
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout, Control: limitRetransmission}, Config: offering(config, name)}
	opened, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%s to %s: %w", name, address, err)
	}
	conn := opened.(*tls.Conn)
	socket := conn.NetConn() // closing the TLS instead would wait to say goodbye to a peer that may not be reading
	if conn.ConnectionState().NegotiatedProtocol != name {
		socket.Close()
		return nil, fmt.Errorf("%s doesn't speak %s", address, name)
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	return &frames[Up, Down]{conn: conn}, nil
}

func offering(config *tls.Config, protocols ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = protocols
	config.DynamicRecordSizingDisabled = true // each record is a system call
	return config
}

// A frame is its length, in four bytes, and then a protobuf message. If the length
// has lastWords set, it is instead the text of the error that ended the stream.
const (
	headerBytes = 4
	lastWords   = 1 << 31
)

// frames is a Stream. It has no goroutine, and no flow control but TCP's.
type frames[Out, In any] struct {
	conn   net.Conn
	header [headerBytes]byte // being received
}

// buffers are shared, since most of a large cluster's streams are idle at any moment.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func borrow(size int) *[]byte {
	buf := buffers.Get().(*[]byte)
	*buf = slices.Grow((*buf)[:0], size)[:size]
	return buf
}

func (f *frames[Out, In]) Send(batch *Out) error {
	m := any(batch).(generated)
	size := m.SizeVT()
	if size > MaxMessageBytes {
		return fmt.Errorf("a message of %d bytes is too large to send", size)
	}
	buf := borrow(headerBytes + size)
	defer buffers.Put(buf)
	binary.BigEndian.PutUint32(*buf, uint32(size))
	if _, err := m.MarshalToSizedBufferVT((*buf)[headerBytes:]); err != nil {
		return err
	}
	_, err := f.conn.Write(*buf)
	return err
}

func (f *frames[Out, In]) Recv() (*In, error) {
	if _, err := io.ReadFull(f.conn, f.header[:]); err != nil {
		return nil, err
	}
	header := binary.BigEndian.Uint32(f.header[:])
	size := int(header &^ lastWords)
	if size > MaxMessageBytes {
		return nil, fmt.Errorf("a message of %d bytes is too large to receive", size)
	}
	buf := borrow(size)
	defer buffers.Put(buf)
	if _, err := io.ReadFull(f.conn, *buf); err != nil {
		return nil, err
	}
	if header&lastWords != 0 {
		return nil, fmt.Errorf("the other end gave up: %s", *buf)
	}
	batch := new(In)
	return batch, any(batch).(generated).UnmarshalVT(*buf) // copies what it keeps
}
