package evloop

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// ErrWouldWait says that a socket has nothing to read, or no room to write. It is temporary, so that TLS lets a read be tried again.
var ErrWouldWait net.Error = wouldWait{}

type wouldWait struct{}

func (wouldWait) Error() string   { return "the socket is not ready" }
func (wouldWait) Timeout() bool   { return false }
func (wouldWait) Temporary() bool { return true }

// PieceBytes bounds one system call, since the collector can't stop the world until it returns.
const PieceBytes = 128 << 10

// Read makes one system call, which doesn't wait.
func Read(fd int, into []byte) (int, error) {
	n, err := transfer(false, fd, into[:min(len(into), PieceBytes)])
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	return n, explain("read", err)
}

// Write sends as much as it can without waiting.
func Write(fd int, data []byte) (sent int, err error) {
	for sent < len(data) && err == nil {
		var n int
		n, err = transfer(true, fd, data[sent:min(len(data), sent+PieceBytes)])
		sent += n
	}
	return sent, explain("write", err)
}

func explain(call string, err error) error {
	if err == unix.EAGAIN {
		return ErrWouldWait
	}
	return os.NewSyscallError(call, err) // which keeps nil
}

// Control calls a function with the descriptor of one of Go's own sockets.
func Control(socket syscall.Conn, use func(fd int) error) (err error) {
	raw, failure := socket.SyscallConn()
	if failure == nil {
		failure = raw.Control(func(fd uintptr) { err = use(int(fd)) })
	}
	return cmp.Or(failure, err)
}

// A Watcher is told, on a loop, whenever its socket may have become ready to read or to write. It is told only of changes,
// so the end of the connection may come with the last data, and bring no call of its own. Two loops may call it at once.
// It returns what is to be done once the round's other sockets have been read, or nil.
type Watcher interface{ Ready(hungUp bool) Stage }

// A Socket is one that the loops have taken from Go's own poller, which would wake a thread for every packet too.
// Its owner must see to it that nobody uses the descriptor during Close, or after.
type Socket struct {
	fd      int
	watcher Watcher
	loops   *Loops
}

var errEnded = errors.New("the event loops have ended")

// Adopt takes a connection's socket, and closes the connection. If it fails, it leaves that as it was.
func (l *Loops) Adopt(conn *net.TCPConn) (Socket, error) {
	if !l.retain() {
		return Socket{}, errEnded
	}
	s := Socket{loops: l}
	err := Control(conn, func(fd int) (err error) {
		s.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		l.release()
		return Socket{}, err
	}
	conn.Close()
	return s, nil
}

// Watch begins the events. The first comes at once.
func (s *Socket) Watch(w Watcher) error {
	s.watcher = w
	return s.loops.poller.watch(s)
}

// FD returns the descriptor, for Read and Write.
func (s *Socket) FD() int { return s.fd }

// Close may be called only once.
func (s *Socket) Close() error {
	defer s.loops.release()
	s.loops.poller.setWatcher(s.fd, nil)
	return unix.Close(s.fd)
}
