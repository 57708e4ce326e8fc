package access

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// Strangers, with no key, send one short burst of requests for the console's files, and read the answers. Each
// connection has a goroutine. The second router shares the machine's cores, and shows that those aren't at fault.
func TestStrangersAskingForPagesCannotStopARouter(t *testing.T) {
	const connections = 2000
	for name, text := range map[string]string{
		"one request with many ranges": "GET /console/table.js HTTP/1.1\r\nHost: x\r\nRange: bytes=" + strings.Repeat("-0,", 5000) + "0-0\r\n\r\n",
		"many requests in one write":   strings.Repeat("GET /console/table.js HTTP/1.1\r\nHost: x\r\n\r\n", 350),
	} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, cluster.Config{Routers: 2})
			router, besieged, other := c.Members(cluster.Router)[0], guestsHost(c, 0), guestsHost(c, 1)
			Check(t, other.CreateTable(Patiently(t), client.Table{Name: Table, ReadBudget: 1000, WriteBudget: 1000}))
			write := guestsHostWrites(`{"N":"1"}`)
			guestsNeighbour(besieged, 20, 0, write) // both have connections that are trusted
			guestsNeighbour(other, 20, 0, write)

			var conns []net.Conn
			for range connections {
				conn := must(net.Dial("tcp", router.Address))
				defer conn.Close()
				go io.Copy(io.Discard, conn)
				conns = append(conns, conn)
			}
			time.Sleep(time.Second)
			for _, conn := range conns {
				_, _ = io.WriteString(conn, text[:len(text)-1]) // the router may cut it off
			}
			for _, conn := range conns {
				_, _ = io.WriteString(conn, text[len(text)-1:])
			}
			elsewhere := make(chan *guestTally)
			go func() { elsewhere <- guestsNeighbour(other, 250, 20*time.Millisecond, write) }()
			honest := guestsNeighbour(besieged, 250, 20*time.Millisecond, write)
			usage := must(router.Usage())
			t.Logf("after %d MB from strangers the router has used %v of CPU, and holds %d MiB\nwrites through it: %v\nthrough the other: %v",
				connections*len(text)/1e6, usage.CPU, usage.Memory>>20, honest, <-elsewhere)
			if honest.notDone() > 0 {
				t.Errorf("%d of 250 honest writes weren't served", honest.notDone())
			}
		})
	}
}
