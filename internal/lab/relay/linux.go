//go:build linux

package relay

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Supported reports whether cuts have any effect on this system.
const Supported = true

// farEnd returns a test of whether a process holds the other end of a loopback connection.
func farEnd(conn net.Conn) func(pid int) bool {
	link := fmt.Sprintf("socket:[%d]", socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)))
	return func(pid int) bool {
		folder := fmt.Sprintf("/proc/%d/fd", pid)
		files, _ := os.ReadDir(folder) // a process that is gone holds nothing
		for _, file := range files {
			if target, _ := os.Readlink(filepath.Join(folder, file.Name())); target == link {
				return true
			}
		}
		return false
	}
}

// socketInode asks the kernel for one socket, as sock_diag(7) describes, and returns
// zero if there is none. Reading /proc/net/tcp takes far too long on a busy machine.
func socketInode(local, remote *net.TCPAddr) uint32 {
	const inodeOffset = unix.SizeofNlMsghdr + 68 // of idiag_inode in the answer
	var query struct {
		unix.NlMsghdr
		Family, Protocol, _, _ uint8
		States                 uint32
		LocalPort, RemotePort  [2]byte
		LocalIP, RemoteIP      [16]byte
		Interface              uint32
		Cookie                 uint64
	}
	query.NlMsghdr = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	query.Family, query.Protocol, query.States, query.Cookie = unix.AF_INET, unix.IPPROTO_TCP, 1<<32-1, 1<<64-1
	binary.BigEndian.PutUint16(query.LocalPort[:], uint16(local.Port))
	binary.BigEndian.PutUint16(query.RemotePort[:], uint16(remote.Port))
	copy(query.LocalIP[:], local.IP.To4())
	copy(query.RemoteIP[:], remote.IP.To4())

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	if binary.Write(kernel, binary.NativeEndian, query) != nil {
		return 0
	}
	answer := make([]byte, 1024)
	n, _ := kernel.Read(answer)
	if n < inodeOffset+4 || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0
	}
	return binary.NativeEndian.Uint32(answer[inodeOffset:])
}
