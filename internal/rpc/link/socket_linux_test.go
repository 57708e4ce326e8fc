package link

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func socketPair(t *testing.T) (a, b *socket) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	a = &socket{Conn: must(net.Dial("tcp", listener.Addr().String()))}
	b = &socket{Conn: must(listener.Accept())}
	for _, s := range []*socket{a, b} {
		s.carryStream()
		t.Cleanup(func() { s.Close() })
	}
	return a, b
}

// pass sends a small message, and reads it.
func pass(from, to *socket) {
	must(from.Write([]byte("hello")))
	must(io.ReadFull(to, make([]byte, len("hello"))))
}

func (s *socket) barePackets() (count int) {
	_ = s.raw.Control(func(fd uintptr) {
		info := must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO))
		count = int(info.Segs_out - info.Data_segs_out)
	})
	return count
}

func TestEveryByteArrivesOnceWhileBothEndsWriteAndRead(t *testing.T) {
	a, b := socketPair(t)
	var all sync.WaitGroup
	for seed, ends := range [][2]*socket{{a, b}, {b, a}} {
		sent := make([]byte, 8<<20)
		must(rand.NewChaCha8([32]byte{byte(seed)}).Read(sent))
		size := func() int { return 1 + rand.IntN(1<<rand.IntN(15)) }
		all.Go(func() {
			for rest := sent; len(rest) > 0; {
				rest = rest[must(ends[0].Write(rest[:min(size(), len(rest))])):]
			}
		})
		all.Go(func() {
			got := make([]byte, len(sent))
			for rest := got; len(rest) > 0; {
				rest = rest[must(ends[1].Read(rest[:min(size(), len(rest))])):]
			}
			if !bytes.Equal(got, sent) {
				t.Error("what arrived is not what was sent")
			}
		})
	}
	all.Wait()
}

func TestQuestionsInBothDirectionsCarryTheAcknowledgements(t *testing.T) {
	a, b := socketPair(t)
	const rounds = 200
	for range rounds {
		pass(a, b)
		pass(b, a)
		pass(b, a) // now the other end asks
		pass(a, b)
	}
	if !a.acks.peeking.Load() {
		t.Skip("this kernel can't peek onwards")
	}
	if bare := a.barePackets() + b.barePackets(); bare > rounds/2 {
		t.Errorf("%d questions took %d bare acknowledgements", 2*rounds, bare)
	}
}

func TestClosingAfterAPeekEndsTheConnectionCleanly(t *testing.T) {
	a, b := socketPair(t)
	pass(a, b)
	pass(b, a)
	a.Close()
	if _, err := b.Read(make([]byte, 1)); err != io.EOF {
		t.Errorf("the other end got %v", err)
	}
}
