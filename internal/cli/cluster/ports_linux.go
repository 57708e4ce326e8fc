package cluster

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// ephemeralPorts returns the range that the kernel gives to outgoing connections, or zeros.
func ephemeralPorts() (low, high int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	_, _ = fmt.Sscan(string(text), &low, &high)
	return low, high
}

// reserve binds a socket to the port, and doesn't listen. Linux then gives the port to no outgoing
// connection, still refuses incoming ones, and lets a server listen there, since both set SO_REUSEADDR.
func reserve(port int) (io.Closer, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), loopback(port))
	if err = syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err == nil {
		err = syscall.Bind(fd, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}})
	}
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("%s: %w", loopback(port), err)
	}
	return socket, nil
}
