package evloop

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A kernelTimer is a timerfd.
type kernelTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newKernelTimer() (*kernelTimer, error) {
	fd, err := newTimerFD()
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), "timer")
	raw, err := file.SyscallConn()
	return &kernelTimer{file, raw}, err
}

func newTimerFD() (int, error) {
	return unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
}

func (t *kernelTimer) set(d time.Duration) {
	_ = t.raw.Control(func(fd uintptr) { setTimer(fd, d) }) // it fails only once closed
}

// setTimer stops the timer if the time is zero.
func setTimer(fd uintptr, d time.Duration) {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// wait returns true when the timer fires, and false once it is closed.
func (t *kernelTimer) wait() bool { return t.raw.Read(readTimer) == nil }

func readTimer(fd uintptr) (fired bool) {
	var count uint64
	_, _, errno := unix.RawSyscall(unix.SYS_READ, fd, uintptr(unsafe.Pointer(&count)), unsafe.Sizeof(count))
	return errno == 0
}

func (t *kernelTimer) close() { t.file.Close() }
