//go:build !linux

package cluster

import "io"

// ephemeralPorts returns the range that IANA sets aside for outgoing connections, which other kernels use.
func ephemeralPorts() (low, high int) { return 49152, 65535 }

// reserve only checks the port: elsewhere a bound socket would keep the member out too.
func reserve(port int) (io.Closer, error) { return io.NopCloser(nil), checkFree(loopback(port)) }
