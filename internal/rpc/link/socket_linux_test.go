package link

import (
	"bytes"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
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
