package httpd

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// peerClosed asks the kernel, since after a pause the event loops may not have heard yet. It sees past unread data.
func peerClosed(fd int) bool {
	asked, noWait := unix.PollFd{Fd: int32(fd), Events: unix.POLLRDHUP}, unix.Timespec{}
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&asked)), 1, uintptr(unsafe.Pointer(&noWait)), 0, 0, 0) // it is interrupted only if there is no event
	return asked.Revents != 0
}

// peerSilence returns how long ago the socket last received data, whether that has been read or not.
func peerSilence(fd int) time.Duration {
	info, size := unix.TCPInfo{}, uint32(unix.SizeofTCPInfo) // a failure leaves it zero. The library's call would allocate it, for every write
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
