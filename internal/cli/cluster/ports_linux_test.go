package cluster

import (
	"net"
	"os"
	"os/exec"
	"testing"
)

// The test runs again in a network namespace, where outgoing connections take their ports from among ours.
func TestOutgoingConnectionsTakeNoClaimedPort(t *testing.T) {
	const setting, inside = "/proc/sys/net/ipv4/ip_local_port_range", "HEATSINK_TEST_IN_NAMESPACE"
	if os.Getenv(inside) == "" {
		setUp := "ip link set lo up && echo 16384 32767 >" + setting
		if out, err := exec.Command("unshare", "-rn", "sh", "-c", setUp).CombinedOutput(); err != nil {
			t.Skipf("no network namespace: %v %s", err, out)
		}
		again := exec.Command("unshare", "-rn", "sh", "-c", setUp+` && exec "$0" -test.run `+t.Name(), os.Args[0])
		again.Env = append(os.Environ(), inside+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%s", out)
		}
		return
	}
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	for range 20 {
		ports, err := ClaimPorts()
		if must(err); ports.base+blockSize > 16384 {
			t.Fatalf("port %d was chosen, though there are others outside the range", ports.base)
		}
		ports.Release()
	}

	must(os.WriteFile(setting, []byte("20000 20019"), 0))
	ports, err := claimBlock(20005)
	must(err)
	defer ports.Release()
	server, err := net.Listen("tcp", loopback(9000))
	must(err)
	for err == nil { // until the range is used up
		var conn net.Conn
		if conn, err = net.Dial("tcp", server.Addr().String()); err == nil {
			defer conn.Close()
		}
	}
	for i := range blockSize - 1 {
		_, err := net.Listen("tcp", ports.Address(i))
		must(err)
	}
}
