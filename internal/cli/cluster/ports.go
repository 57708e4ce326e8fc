package cluster

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// By default, no kernel gives these to outgoing connections.
	firstPort = 10000
	lastPort  = 32767

	// blockSize covers a guard, the three ports that a control process may use, and one for metrics.
	blockSize = 5
	blocks    = (lastPort - firstPort) / blockSize
)

// Ports is a claim on four consecutive loopback ports. The claim is a socket
// that listens just below them. Other clusters, in any process, pass over a
// block whose guard is taken, and the kernel drops the claim if its holder dies.
//
// The ports themselves are reserved, so that no outgoing connection is given
// one before its member has started, or while it is down.
type Ports struct {
	held []io.Closer
	base int
}

// ClaimPorts finds a block that nobody is using or has claimed. It prefers one outside the range for outgoing connections,
// since nothing reserves the ports of a cluster that has stopped and may resume, and one that no such cluster has kept.
func ClaimPorts() (*Ports, error) { return claimFrom(rand.IntN(blocks)) }

func claimFrom(start int) (*Ports, error) {
	low, high := ephemeralPorts()
	for _, anywhere := range []bool{false, true} {
		for i := range blocks {
			base := firstPort + (start+i)%blocks*blockSize
			if ephemeral := base+blockSize > low && base <= high; anywhere || !ephemeral && !kept(base) {
				if ports, err := claimBlock(base); err == nil {
					return ports, nil
				}
			}
		}
	}
	return nil, errors.New("no free ports on the loopback address")
}

func claimBlock(base int) (*Ports, error) {
	guard, err := net.Listen("tcp", loopback(base))
	if err != nil {
		return nil, err
	}
	p := &Ports{[]io.Closer{guard}, base}
	for port := base + 1; port < base+blockSize; port++ {
		reservation, err := reserve(port)
		if err != nil {
			p.Release()
			return nil, err
		}
		p.held = append(p.held, reservation)
	}
	return p, nil
}

// Address returns the i-th address of the block, from 0 to 3.
func (p *Ports) Address(i int) string { return loopback(p.base + 1 + i) }

// Release gives the block up.
func (p *Ports) Release() {
	for _, socket := range p.held {
		socket.Close()
	}
}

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
