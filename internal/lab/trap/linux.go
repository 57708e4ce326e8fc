//go:build linux && (amd64 || arm64)

package trap

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// These are the kernel's seccomp_notif and seccomp_notif_resp.
type (
	notice struct {
		id         uint64
		pid, flags uint32
		call       int32
		arch       uint32
		pc         uint64
		args       [6]uint64
	}
	response struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

const (
	load, jumpIfEqual, give = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	call, firstArgument     = 0, 16 // offsets in seccomp_data
)

// filter stops at the three kinds of sync, and at clock_gettime if that is for the wall clock.
func filter() []unix.SockFilter {
	return []unix.SockFilter{
		{Code: load, K: call},
		{Code: jumpIfEqual, K: unix.SYS_FSYNC, Jt: 5},
		{Code: jumpIfEqual, K: unix.SYS_FDATASYNC, Jt: 4},
		{Code: jumpIfEqual, K: unix.SYS_SYNC_FILE_RANGE, Jt: 3},
		{Code: jumpIfEqual, K: unix.SYS_CLOCK_GETTIME, Jf: 3},
		{Code: load, K: firstArgument},
		{Code: jumpIfEqual, K: unix.CLOCK_REALTIME, Jf: 1},
		{Code: give, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: give, K: unix.SECCOMP_RET_ALLOW},
	}
}

// Supported returns why traps can't be set here, or nil if they can. The error
// is an errors.ErrUnsupported if the kernel lacks them, or a sandbox forbids them.
func Supported() error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good: the thread must end with this goroutine
		var t Trap
		err := t.Set()
		if err == nil {
			if err = unix.Fsync(-1); err == unix.EBADF { // so it went by the trap, and on to the kernel
				err = nil
			}
		}
		result <- err
	}()
	err := <-result
	switch errno, _ := errors.AsType[syscall.Errno](err); errno {
	case unix.ENOSYS, unix.EINVAL, unix.EPERM, unix.EACCES, unix.EBUSY: // the last if the sandbox has a trap of its own
		return fmt.Errorf("%w: %w", errors.ErrUnsupported, err)
	}
	return err
}

// Set puts the trap on the calling thread, and so on the children that it starts from then on.
// The goroutine must be locked to its thread, and never unlock it.
func (t *Trap) Set() error {
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("giving up privileges: %w", err)
	}
	code := filter()
	if t.Files != nil {
		code = append(fileFilter(), code...)
	}
	program := &unix.SockFprog{Len: uint16(len(code)), Filter: &code[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(program)))
	if errno != 0 {
		return fmt.Errorf("seccomp: %w", errno)
	}
	go t.serve(int(listener))
	return nil
}

// serve answers for the kernel until everything under the filter has ended.
func (t *Trap) serve(listener int) {
	var held sync.WaitGroup
	defer unix.Close(listener)
	defer held.Wait()
	for {
		ready := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err == nil && ready[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var n notice
		switch {
		case ready[0].Revents&unix.POLLIN == 0 || ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)) != 0:
		case n.call == unix.SYS_CLOCK_GETTIME:
			// In turn: a call that a signal interrupts is made again, and its first answer must not land after its second.
			t.tellTime(listener, n)
		case t.Files != nil:
			held.Go(func() { respond(listener, n, t.Files(pathIn(n))) })
		default:
			held.Go(func() { respond(listener, n, t.holdSync()) })
		}
	}
}

func (t *Trap) tellTime(listener int, n notice) {
	skew := t.skew.Load()
	if skew == 0 {
		respond(listener, n, 0)
		return
	}
	now := unix.NsecToTimespec(time.Now().UnixNano() + skew)
	here := []unix.Iovec{{Base: (*byte)(unsafe.Pointer(&now)), Len: uint64(unsafe.Sizeof(now))}}
	_, err := unix.ProcessVMWritev(int(n.pid), here, []unix.RemoteIovec{{Base: uintptr(n.args[1]), Len: int(here[0].Len)}}, 0)
	if errno, failed := err.(syscall.Errno); failed {
		respond(listener, n, errno)
		return
	}
	ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: n.id}))
}

// respond fails a call, or with no error lets the kernel make it. Its caller may be gone by now.
func respond(listener int, n notice, errno syscall.Errno) {
	r := response{id: n.id, errno: -int32(errno)}
	if errno == 0 {
		r.flags = unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE
	}
	ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r))
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) syscall.Errno {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument)); errno != unix.EINTR {
			return errno
		}
	}
}
