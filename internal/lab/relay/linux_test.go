//go:build linux

package relay

import (
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// An event loop takes a socket over soon after it is dialled. The delays only spread that moment over the search.
func TestADiallerIsFoundThoughItMovesItsSocket(t *testing.T) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	var n Network
	n.Add("client", os.Getpid, nil)
	for i := range 300 {
		dialled := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
		accepted := must(listener.Accept())
		var moved *os.File
		var moving sync.WaitGroup
		moving.Go(func() {
			for began := time.Now(); time.Since(began) < time.Duration(i)*time.Microsecond; {
			}
			moved = must(dialled.File())
			dialled.Close()
		})
		name := n.dialler(accepted)
		moving.Wait()
		moved.Close()
		accepted.Close()
		if name != "client" {
			t.Fatalf("connection %d was put down to %q", i, name)
		}
	}
}
