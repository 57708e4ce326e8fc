package link

import (
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// What has been peeked at is consumed after so many reads or bytes, if nothing has been sent by then. Each
// small packet may pin a page of the kernel's buffer, and two full ones are acknowledged at once in any case.
const maxPeeks, maxPeekedBytes = 4, 2 << 10

// delayedAcks lets TCP's acknowledgements wait up to 40 ms for data that goes the same way. Linux has two reasons not to:
//
//   - It stops waiting once one has waited in vain, as most do on a quiet stream. So it is told again with each write.
//   - It acknowledges at once when a read empties its buffer of a second small packet. Between peers that is every
//     other question, since the last packet before it was an answer. So reads only peek, and the next write consumes.
//
// A socket that never writes, such as one that takes pings, is left as it is.
type delayedAcks struct {
	once    sync.Once
	peeking atomic.Bool
	peeked  atomic.Int64 // bytes that the reader has had, and that the kernel still holds
	peeks   int          // the reader's count of those reads
}

func (d *delayedAcks) receive(fd uintptr, p []byte) (n int, errno syscall.Errno) {
	if !d.peeking.Load() {
		return transfer(unix.SYS_RECVFROM, fd, p, 0)
	}
	if n, errno = transfer(unix.SYS_RECVFROM, fd, p, unix.MSG_PEEK); n == 0 {
		return n, errno
	}
	held := d.peeked.Add(int64(n))
	if held == int64(n) {
		d.peeks = 0
	}
	if d.peeks++; d.peeks >= maxPeeks || held >= maxPeekedBytes {
		d.consume(fd)
	}
	return n, 0
}

// sent follows each write, which has carried any acknowledgement that was due.
func (d *delayedAcks) sent(fd uintptr) {
	var off int32
	_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&off)), unsafe.Sizeof(off), 0)
	d.once.Do(func() { d.peeking.Store(peekOnwards(int(fd))) })
	d.consume(fd)
}

// consume discards what has been peeked at, which moves the place of the next peek back by as much.
func (d *delayedAcks) consume(fd uintptr) {
	if n := d.peeked.Swap(0); n > 0 {
		_, _, _ = unix.RawSyscall6(unix.SYS_RECVFROM, fd, 0, uintptr(n), unix.MSG_TRUNC, 0, 0)
	}
}

// peekOnwards makes each peek begin where the last one ended, and reports whether it could. Linux before 6.9 can't.
func peekOnwards(fd int) bool {
	if unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF, 0) != nil {
		return false
	}
	offset, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_PEEK_OFF) // a sandbox may accept an option that it lacks
	return err == nil && offset == 0
}
