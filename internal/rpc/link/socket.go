package link

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/wait"
)

// A socket is the connection under a stream's TLS. Until carryStream it is like any other.
type socket struct {
	net.Conn
	raw syscall.RawConn

	mu      sync.Mutex // for adopting and closing
	adopted atomic.Pointer[adopted]
}

// NetConn is for listen.Trust.
func (s *socket) NetConn() net.Conn { return s.Conn }

func (s *socket) Read(p []byte) (int, error) {
	if a := s.adopted.Load(); a != nil {
		return a.read(p)
	}
	return s.read(p)
}

func (s *socket) Write(p []byte) (int, error) {
	if a := s.adopted.Load(); a != nil {
		return len(p), a.write(p)
	}
	return s.write(p)
}

// SetWriteDeadline has nothing to do for an adopted socket, whose Write never waits.
func (s *socket) SetWriteDeadline(t time.Time) error {
	if s.adopted.Load() != nil {
		return nil
	}
	return s.Conn.SetWriteDeadline(t)
}

func (s *socket) Close() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if a := s.adopted.Load(); a != nil {
		a.close()
	}
	return s.Conn.Close()
}

// adopt leaves the socket with Go's poller if the loops can't take it, as for want of files.
func (s *socket) adopt(loops *evloop.Loops) {
	s.mu.Lock()
	defer s.mu.Unlock()
	inner := s.Conn
	if counted, ok := inner.(interface{ NetConn() net.Conn }); ok { // its listener goes on counting it until Close
		inner = counted.NetConn()
	}
	tcp, ok := inner.(*net.TCPConn)
	if !ok {
		return
	}
	taken, err := loops.Adopt(tcp)
	if err != nil {
		return
	}
	a := &adopted{loops: loops, socket: taken, writable: make(chan struct{}, 1)}
	a.reader.Store(evloop.None.NewTask())
	if s.adopted.Store(a); a.socket.Watch(a) != nil {
		a.close()
	}
}

func writeNow(fd int, p []byte) (int, error) {
	defer delayAcks(fd)
	return evloop.Write(fd, p)
}

const (
	// readAtOnce is how much a stream is read before others have a turn: about 150 µs of copying and decrypting.
	readAtOnce = 256 << 10
	// maxUnsent is far more than the one frame that a sender leaves. But TLS also
	// writes while it reads, to answer a key update, and the other end can ask for those without end.
	maxUnsent = 8 * pieceBytes
)

var errUnread = errors.New("the other end doesn't read what it asks for")

// An adopted socket is one that the event loops watch.
//
// Its reader waits as a task does, which leaves the loop free. Writing keeps what doesn't fit, and the sender waits
// for that afterwards, in flush. So nobody waits while holding the lock of TLS on writing, which a reader on a loop may need.
type adopted struct {
	loops    *evloop.Loops
	reader   atomic.Pointer[evloop.Task]
	hungUp   atomic.Bool
	writable chan struct{}
	mayRead  int       // the reader's: so many more bytes before it waits
	backlog  time.Time // the reader's: since when every read has left more, or zero

	open   sync.RWMutex // held for reading while the descriptor is in use
	socket evloop.Socket
	closed bool

	mu     sync.Mutex
	unsent []byte
}

// Ready implements evloop.Watcher.
func (a *adopted) Ready(hungUp bool) evloop.Stage {
	if hungUp {
		a.hungUp.Store(true)
	}
	a.reader.Load().Wake()
	wait.Wake(a.writable)
	return nil
}

func (a *adopted) close() {
	a.open.Lock()
	if !a.closed {
		a.closed = true
		a.socket.Close()
	}
	a.open.Unlock()
	a.Ready(true)
}

func (a *adopted) transfer(call func(fd int, p []byte) (int, error), p []byte) (int, error) {
	a.open.RLock()
	defer a.open.RUnlock()
	if a.closed {
		return 0, net.ErrClosed
	}
	return call(a.socket.FD(), p)
}

// read takes a short read to mean that there is no more. That saves the one that finds nothing, with which every batch would end.
func (a *adopted) read(p []byte) (n int, err error) {
	p = p[:min(len(p), evloop.PieceBytes)]
	reader := a.reader.Load()
	for err = evloop.ErrWouldWait; err == evloop.ErrWouldWait; {
		if a.mayRead <= 0 {
			reader.Wait()
			a.mayRead = readAtOnce
		}
		n, err = a.transfer(evloop.Read, p)
		a.mayRead -= n
		if err == evloop.ErrWouldWait || n < len(p) && err == nil && !a.hungUp.Load() {
			a.mayRead, a.backlog = 0, time.Time{}
			continue
		}
		if a.backlog.IsZero() {
			a.backlog = time.Now()
		}
		if a.mayRead <= 0 {
			reader.Wake() // no event will tell of the rest
		}
	}
	return n, err
}

// write never waits.
func (a *adopted) write(p []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.unsent) == 0 {
		n, err := a.transfer(writeNow, p)
		if p = p[n:]; err != evloop.ErrWouldWait {
			return err
		}
	}
	if a.unsent = append(a.unsent, p...); len(a.unsent) > maxUnsent {
		return errUnread
	}
	return nil
}

// flush returns once the kernel has taken all that was written. It accepts a nil socket.
func (a *adopted) flush(sender *evloop.Task) error {
	for a != nil {
		if err := a.sendRest(); err != evloop.ErrWouldWait {
			return err
		}
		sender.Aside()
		<-a.writable
	}
	return nil
}

func (a *adopted) sendRest() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.unsent) == 0 {
		return nil
	}
	n, err := a.transfer(writeNow, a.unsent)
	if a.unsent = a.unsent[n:]; err == nil {
		a.unsent = nil
	}
	return err
}
