package httpd

import (
	"cmp"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/wait"
)

// The states of a polled socket.
const (
	parked    int32 = iota // whoever signals it becomes its owner
	owned                  // and nothing has happened since it was last read
	signalled              // it is owned, and something has
)

// maxUnsent is more than any response that is written without waiting. But TLS also
// writes while it reads, to answer a key update, and a client can ask for those without end.
const maxUnsent = 3 * BufferBytes

var errUnread = errors.New("the client doesn't read what it is sent")

// A polled socket is one that the event loops watch. They report only changes, so it remembers whether
// there can be anything to read. That saves the read that finds nothing, with which every request would end.
//
// Only its owner may read, write or close it.
type polled struct {
	evloop.Socket
	local, remote net.Addr

	waits   bool   // in Read and Write, as a net.Conn should. Otherwise:
	mayRead bool   // Read makes one system call at most, if this allows it, and fails with evloop.ErrWouldWait;
	unsent  []byte // Write keeps here what doesn't fit, since TLS can't try again.
	broken  error  // of a write
	filled  bool   // the last read filled its buffer, so there may be more

	state                       atomic.Int32
	hungUp                      atomic.Bool // the end may have come with the last data, and bring no event of its own
	woken                       chan struct{}
	readDeadline, writeDeadline deadline
}

// signal says that something has happened, and returns true if that made the caller the owner.
func (p *polled) signal() bool {
	if p.state.Swap(signalled) == parked {
		return true
	}
	wait.Wake(p.woken)
	return false
}

// park gives up ownership, unless there may be more to read.
func (p *polled) park() bool {
	p.mayRead = false
	return !p.filled && !p.hungUp.Load() && !p.readDeadline.passed() && p.state.CompareAndSwap(owned, parked)
}

func (p *polled) Read(into []byte) (int, error) {
	if p.broken != nil {
		return 0, p.broken
	}
	into = into[:min(len(into), evloop.PieceBytes)]
	for !p.readDeadline.passed() {
		if (p.waits || p.mayRead) && (p.state.Swap(owned) == signalled || p.filled || p.hungUp.Load()) {
			n, err := evloop.Read(p.FD(), into)
			switch p.mayRead, p.filled = false, n == len(into); {
			case n > 0:
				return n, nil
			case err != evloop.ErrWouldWait:
				p.hungUp.Store(true)
				return 0, err
			}
			p.hungUp.Store(false) // that was news of the slot's last connection
			continue
		}
		if !p.waits {
			return 0, evloop.ErrWouldWait
		}
		p.await(&p.readDeadline)
	}
	return 0, os.ErrDeadlineExceeded
}

func (p *polled) Write(data []byte) (int, error) {
	rest := data
	if p.waits {
		_ = p.flush() // its error stays in broken
	}
	if len(p.unsent) == 0 {
		rest = p.write(rest)
	}
	if len(p.unsent)+len(rest) > maxUnsent {
		p.broken = errUnread
	}
	if p.broken != nil {
		return 0, p.broken
	}
	p.unsent = append(p.unsent, rest...)
	return len(data), nil
}

// write returns what it couldn't send.
func (p *polled) write(data []byte) []byte {
	for len(data) > 0 && p.broken == nil {
		n, err := evloop.Write(p.FD(), data)
		switch data = data[n:]; {
		case err == nil:
		case err != evloop.ErrWouldWait:
			p.broken = err
		case !p.waits:
			return data
		case p.writeDeadline.passed():
			p.broken = os.ErrDeadlineExceeded
		default:
			p.await(&p.writeDeadline)
		}
	}
	return nil
}

func (p *polled) flushed() bool { return len(p.unsent) == 0 }

func (p *polled) flush() error {
	p.unsent = p.write(p.unsent)
	return p.broken
}

func (p *polled) await(until *deadline) {
	var timeout <-chan time.Time
	if at := until.Load(); at != 0 {
		timeout = time.After(time.Duration(at - sinceStart()))
	}
	select {
	case <-p.woken:
	case <-timeout:
	}
}

func (p *polled) LocalAddr() net.Addr  { return p.local }
func (p *polled) RemoteAddr() net.Addr { return p.remote }

// A deadline that is changed takes effect at the next signal.
func (p *polled) SetReadDeadline(t time.Time) error  { return p.readDeadline.set(t) }
func (p *polled) SetWriteDeadline(t time.Time) error { return p.writeDeadline.set(t) }
func (p *polled) SetDeadline(t time.Time) error {
	return cmp.Or(p.SetReadDeadline(t), p.SetWriteDeadline(t))
}

// A deadline is a reading of sinceStart, or zero for none.
type deadline struct{ atomic.Int64 }

func (d *deadline) set(t time.Time) error {
	var at int64
	if !t.IsZero() {
		at = max(int64(t.Sub(start)), 1)
	}
	d.Store(at)
	return nil
}

func (d *deadline) passed() bool {
	at := d.Load()
	return at != 0 && at <= sinceStart()
}

// limitUnsent keeps the kernel from holding megabytes for each client that doesn't read, outside
// every budget of ours. Accepted sockets inherit the setting. What is in flight isn't limited.
func limitUnsent(listener net.Listener) {
	const unsentBytes = 64 << 10
	if socket, ok := listener.(syscall.Conn); ok {
		_ = evloop.Control(socket, func(fd int) error { // the kernel has limits of its own
			return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}
