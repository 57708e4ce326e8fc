package relay

import (
	"net"
	"os"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
)

func TestACutHoldsOneDirectionUntilItHeals(t *testing.T) {
	if !Supported {
		t.Skip("this system doesn't tell who dialled")
	}
	ports := must(cluster.ClaimPorts())
	defer ports.Release()
	listener := must(net.Listen("tcp", ports.Address(0)))
	defer listener.Close()
	n := must(Start())
	defer n.Stop()
	n.Add("client", os.Getpid, nil)
	n.Add("server", func() int { return 0 }, map[string]string{ports.Address(1): ports.Address(0)})
	if err := n.Open("server"); err != nil {
		t.Fatal(err)
	}
	defer n.Close("server")
	client := must(net.Dial("tcp", ports.Address(1)))
	defer client.Close()
	server := must(listener.Accept())
	defer server.Close()

	arrives := func(at net.Conn, within time.Duration) bool {
		_ = at.SetReadDeadline(time.Now().Add(within))
		_, err := at.Read(make([]byte, 1))
		return err == nil
	}
	n.Cut([]string{"client"}, []string{"server"})
	must(client.Write([]byte{1}))
	must(server.Write([]byte{2}))
	if !arrives(client, time.Minute) {
		t.Error("the cut held the other direction too")
	}
	if arrives(server, 200*time.Millisecond) {
		t.Error("a byte crossed the cut")
	}
	n.Heal()
	if !arrives(server, time.Minute) {
		t.Error("the held byte never arrived")
	}
}

func TestAChildListensOnlyWhileOpen(t *testing.T) {
	ports := must(cluster.ClaimPorts())
	defer ports.Release()
	n := must(Start())
	defer n.Stop()
	n.Add("server", os.Getpid, map[string]string{ports.Address(1): ports.Address(0)})
	for _, end := range []func(){func() { n.Close("server") }, n.Stop} {
		if err := n.Open("server"); err != nil {
			t.Fatal(err)
		}
		must(net.Dial("tcp", ports.Address(1))).Close()
		end()
		if conn, err := net.Dial("tcp", ports.Address(1)); err == nil {
			conn.Close()
			t.Error("it still takes connections")
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
