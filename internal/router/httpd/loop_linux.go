package httpd

import (
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// readsPerRound is how many sockets a loop reads before it turns to its backlog.
	readsPerRound = 32
	// behind is how many connections must be waiting for another loop to be started.
	behind = 8
	// stopSlot stands for the event that ends the loops.
	stopSlot = -1
)

// loops are the event loops. They share one epoll and one backlog, and any of them may take any connection.
//
// Only the first ever sleeps. Others are started when it falls behind, and end when they find nothing to do,
// so a router that isn't busy wakes one thread, however many cores it has.
type loops struct {
	roster      *roster
	epoll, quit int
	backlog     backlog
	spare       atomic.Int32 // how many more may be started
	running     sync.WaitGroup
}

// startLoops returns nil if there are to be none.
func startLoops(r *roster, most int) (*loops, error) {
	if most == 0 {
		return nil, nil
	}
	l := &loops{roster: r}
	var err error
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err == nil {
		l.quit, err = unix.Eventfd(0, unix.EFD_CLOEXEC)
	}
	if err == nil {
		err = unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, l.quit, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: stopSlot})
	}
	if err != nil {
		return nil, fmt.Errorf("starting the event loops: %w", err)
	}
	l.spare.Store(int32(most - 1))
	l.running.Go(func() { l.run(true) })
	return l, nil
}

func (l *loops) stop() {
	if l != nil {
		_, _ = unix.Write(l.quit, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // an eventfd always has room for this
		l.running.Wait()
		unix.Close(l.quit)
		unix.Close(l.epoll)
	}
}

// adopt takes a connection's socket away from Go's own poller, which would wake a thread for every packet too.
func (l *loops) adopt(c *conn) error {
	socket, ok := c.socket.(*net.TCPConn)
	if l == nil || !ok {
		return nil
	}
	defer socket.Close()
	p := &polled{local: socket.LocalAddr(), remote: socket.RemoteAddr(), woken: make(chan struct{}, 1)}
	p.state.Store(owned)
	err := control(socket, func(fd int) (err error) {
		p.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	c.socket, c.polled = p, p
	return err
}

// watch begins the events of a connection that is on the roster.
func (l *loops) watch(c *conn) error {
	if c.polled == nil {
		return nil
	}
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, c.polled.fd, &unix.EpollEvent{Events: events, Fd: c.slot})
}

func (l *loops) run(first bool) {
	var events [readsPerRound]unix.EpollEvent
	var later []*conn
	for {
		waiting := int(l.backlog.len.Load())
		ready := l.poll(&events, first && waiting == 0)
		if len(ready)+waiting == 0 && !first || slices.ContainsFunc(ready, isStop) {
			return
		}
		if len(ready)+waiting >= behind {
			l.recruit()
		}
		later = l.backlog.trade(l.read(ready, later[:0]))
		work(later)
	}
}

func isStop(e unix.EpollEvent) bool { return e.Fd == stopSlot }

// read handles the small requests that have arrived, and appends the connections that have more to be done.
func (l *loops) read(ready []unix.EpollEvent, later []*conn) []*conn {
	sent := false
	for _, e := range ready {
		switch c := l.claim(e); {
		case c == nil || !c.step():
		case len(c.x.Body) > smallWork || c.handle():
			later = append(later, c)
		default:
			sent = true
		}
	}
	yieldIf(sent)
	return later
}

func work(conns []*conn) {
	sent := false
	for _, c := range conns {
		if c.answered() || c.handle() {
			c.reply()
		} else {
			sent = true
		}
	}
	yieldIf(sent)
}

// yieldIf lets the goroutines that write to nodes run here and now, if requests have just been sent on.
// Otherwise they would wait for another thread to wake and take them, which is much the longer.
func yieldIf(sent bool) {
	if sent {
		runtime.Gosched()
	}
}

func (l *loops) poll(events *[readsPerRound]unix.EpollEvent, sleep bool) []unix.EpollEvent {
	if sleep {
		n, _ := unix.EpollWait(l.epoll, events[:], -1) // it fails only when interrupted
		return events[:max(n, 0)]
	}
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(events)), readsPerRound, 0, 0, 0)
	return events[:max(int(n), 0)]
}

// claim returns the event's connection if it was parked, and is now the caller's. The slot may have
// passed to another since the event, which is then only made to read in vain.
func (l *loops) claim(e unix.EpollEvent) *conn {
	c := l.roster.slots[e.Fd].Load()
	if c == nil || c.polled == nil {
		return nil
	}
	if e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.polled.hungUp.Store(true)
	}
	if !c.polled.signal() {
		return nil
	}
	return c
}

func (l *loops) recruit() {
	if spare := l.spare.Load(); spare > 0 && l.spare.CompareAndSwap(spare, spare-1) {
		l.running.Go(func() {
			defer l.spare.Add(1)
			l.run(false)
		})
	}
}

// transfer reads or writes a socket that never blocks. Telling Go's scheduler of
// the call would only have it hand the thread's work to another whenever one is slow.
func transfer(write bool, fd int, p []byte) (int, error) {
	call := uintptr(unix.SYS_RECVFROM) // these skip the checks that read and write make of files
	if write {
		call = unix.SYS_SENDTO
	}
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
