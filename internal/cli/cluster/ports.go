package cluster

import (
	"errors"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the range that kernels give to outgoing connections
// (from 32768 on Linux, higher elsewhere), so that none is taken while its member is down.
const (
	firstPort = 10000
	lastPort  = 32767

	// blockSize covers a guard, the three ports that a control process may use, and one for metrics.
	blockSize = 5
)

// Ports is a claim on four consecutive loopback ports. The claim is a socket
// that listens just below them. Other clusters, in any process, pass over a
// block whose guard is taken, and the kernel drops the claim if its holder dies.
type Ports struct {
	guard net.Listener
	base  int
}

// ClaimPorts finds a block that nobody is using or has claimed.
func ClaimPorts() (*Ports, error) {
	const blocks = (lastPort - firstPort) / blockSize
	start := rand.IntN(blocks)
	for i := range blocks {
		ports, err := claimBlock(firstPort + (start+i)%blocks*blockSize)
		if err == nil {
			return ports, nil
		}
	}
	return nil, errors.New("no free ports on the loopback address")
}

func claimBlock(base int) (*Ports, error) {
	guard, err := net.Listen("tcp", loopback(base))
	if err != nil {
		return nil, err
	}
	for port := base + 1; port < base+blockSize; port++ {
		if err := checkFree(loopback(port)); err != nil {
			guard.Close()
			return nil, err
		}
	}
	return &Ports{guard, base}, nil
}

// Address returns the i-th address of the block, from 0 to 3.
func (p *Ports) Address(i int) string { return loopback(p.base + 1 + i) }

// Release gives the block up.
func (p *Ports) Release() { p.guard.Close() }

// checkFree dials rather than listens. A listener opened for a moment can be
// caught by another goroutine's fork, and stay open until that child execs.
func checkFree(address string) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil
	}
	conn.Close()
	return errors.New(address + " is in use")
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }
