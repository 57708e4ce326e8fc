package evloop

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const supported = true

// napTime is the longest that a loop sleeps without telling Go's scheduler.
var napTime = time.Duration(envInt("HS_NAP", 5)) * time.Millisecond

type event = unix.EpollEvent

// A poller is an epoll, and the watchers of its sockets.
type poller struct {
	epoll       int
	bell        int // an eventfd, which interrupts a sleep
	interrupted atomic.Bool

	// outer is a second epoll, which Go's own poller watches. It watches the first only during a long sleep,
	// since Go would otherwise wake a thread for every packet too.
	outer     int
	outerFile *os.File
	outerConn syscall.RawConn

	mayNap bool
	// These two belong to the loop that sleeps.
	lively   bool  // its last sleep was short
	deadline int64 // of outerFile

	mu       sync.Mutex
	watchers atomic.Pointer[[]atomic.Pointer[Socket]] // by descriptor
}

func newPoller() (*poller, error) {
	p := &poller{mayNap: runtime.GOMAXPROCS(0) > 1}
	p.watchers.Store(new([]atomic.Pointer[Socket]))
	var errs [7]error
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.outer, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.bell, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	errs[3] = unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, p.bell, &event{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(p.bell)})
	errs[4] = unix.EpollCtl(p.outer, unix.EPOLL_CTL_ADD, p.epoll, &event{})
	errs[5] = unix.SetNonblock(p.outer, true) // which has Go watch it
	p.outerFile = os.NewFile(uintptr(p.outer), "epoll")
	p.outerConn, errs[6] = p.outerFile.SyscallConn()
	// Anybody may ring the bell at any time, so the files stay open for as long as the poller can be reached.
	runtime.AddCleanup(p, func(files [2]int) { unix.Close(files[0]); unix.Close(files[1]) }, [2]int{p.epoll, p.bell})
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("starting the event loops: %w", err)
	}
	return p, nil
}

func (p *poller) watch(s *Socket) error {
	p.setWatcher(s.fd, s)
	const events = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	return unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, s.fd, &event{Events: events, Fd: int32(s.fd)})
}

func (p *poller) setWatcher(fd int, s *Socket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if old := *p.watchers.Load(); fd >= len(old) {
		larger := make([]atomic.Pointer[Socket], 2*fd+1)
		for i := range old {
			larger[i].Store(old[i].Load())
		}
		p.watchers.Store(&larger)
	}
	(*p.watchers.Load())[fd].Store(s)
}

// deliver tells a socket's watcher of an event. The descriptor may have passed to another since, which is then only made to read in vain.
func (p *poller) deliver(e event) {
	if int(e.Fd) == p.bell {
		p.interrupted.Store(false)
	} else if s := (*p.watchers.Load())[e.Fd].Load(); s != nil {
		s.watcher.Ready(e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0)
	}
}

// interrupt ends the present sleep, or the next.
func (p *poller) interrupt() {
	if !p.interrupted.Swap(true) {
		one := uint64(1) // an eventfd always has room for this
		_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(p.bell), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		runtime.KeepAlive(p)
	}
}

func (p *poller) look(events *[EventsPerRound]event) []event { return p.poll(events, 0) }

func (p *poller) poll(events *[EventsPerRound]event, timeout time.Duration) []event {
	ms := (timeout + time.Millisecond - 1) / time.Millisecond
	n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(events)), EventsPerRound, uintptr(ms), 0, 0)
	return events[:max(int(n), 0)] // it fails only when a signal interrupts it
}

// napping lets only one of a process's pollers keep a place in GOMAXPROCS, since a test may have many.
var napping atomic.Bool

// sleep waits for events until the alarm, and may return sooner.
//
// While they come thick and fast it naps in the kernel, and Go takes it to be running: the collector's signal still interrupts it, and other
// threads take over its timers and goroutines. Otherwise it waits as any goroutine does, which costs five more system calls but lets Go's monitor sleep too.
func (p *poller) sleep(events *[EventsPerRound]event, alarm int64) []event {
	began := now()
	switch left := time.Duration(alarm - began); {
	case left <= 0:
		return p.look(events)
	case p.lively && p.mayNap && napping.CompareAndSwap(false, true):
		defer napping.Store(false)
		ready := p.poll(events, min(left, napTime))
		p.lively = len(ready) > 0 || left < napTime
		return ready
	}
	ready := p.park(events, alarm)
	p.lively = time.Duration(now()-began) < time.Millisecond
	return ready
}

func (p *poller) park(events *[EventsPerRound]event, alarm int64) (ready []event) {
	if alarm != p.deadline {
		var deadline time.Time
		if p.deadline = alarm; alarm != never {
			deadline = epoch.Add(time.Duration(alarm))
		}
		_ = p.outerFile.SetReadDeadline(deadline) // the file is open, and Go watches it
	}
	watched := false
	_ = p.outerConn.Read(func(uintptr) (done bool) { // it fails only at the deadline
		if done, watched = watched, true; !done {
			p.watchFromOuter(unix.EPOLLIN)
		}
		ready = p.look(events) // the first time too: Go may not be told of what came before the watch began
		return done || len(ready) > 0
	})
	p.watchFromOuter(0)
	return ready
}

func (p *poller) watchFromOuter(events uint32) {
	_ = unix.EpollCtl(p.outer, unix.EPOLL_CTL_MOD, p.epoll, &event{Events: events}) // a change needs no memory, and so can't fail
}

// transfer reads or writes a socket that never blocks. Telling Go's scheduler of the call would
// wake its monitor thread, which would hand this one's work to another whenever a call is slow.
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
