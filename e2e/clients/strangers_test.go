package clients

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// occupy keeps so many connections open until the test ends. Each sends the text and reads what comes, and
// one that is closed is opened again after the pause. It returns once all have been opened.
func occupy(t *testing.T, address string, connections int, text string, pause time.Duration) {
	var opened, running sync.WaitGroup
	t.Cleanup(running.Wait)
	ctx, data := t.Context(), []byte(text) // a copy for each connection would starve this process, and the clients in it
	for range connections {
		opened.Add(1)
		running.Go(func() {
			done := sync.OnceFunc(opened.Done)
			for again := true; again; again = wait.For(ctx, pause) {
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
				done()
				if err != nil {
					continue
				}
				stop := context.AfterFunc(ctx, func() { conn.Close() })
				_, _ = conn.Write(data) // it may be cut off at any time
				_, _ = io.Copy(io.Discard, conn)
				stop()
				conn.Close()
			}
		})
	}
	opened.Wait()
}

// Strangers open more connections than a process has files, on every port of a control process and a node, and on a router's --metrics.
func TestNoPortLetsStrangersUseUpAProcess(t *testing.T) {
	t.Parallel()
	const files = 1024
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling, Controls: 1}, Roomy)
	ms := rig.Machines
	control, node, router := ms.Members(cluster.Control)[0], ms.Members(cluster.Node)[0], ms.Members(cluster.Router)[0]
	for _, m := range []*cluster.Member{control, node, router} {
		m.Argv = append([]string{"/bin/sh", "-c", fmt.Sprint("ulimit -n ", files, ` && exec "$@"`), "sh"}, m.Argv...)
		Check(t, m.Restart())
		Check(t, m.WaitReady(Patiently(t)))
	}
	rig.Operator.Close() // its connections were to the old router
	Check(t, rig.AwaitHealth(t.Context()))
	listen := netip.MustParseAddrPort(control.Listen)
	peerPort := netip.AddrPortFrom(listen.Addr(), listen.Port()+1).String()

	for i, port := range []struct {
		name    string
		owner   *cluster.Member
		address string
	}{
		{"control's metrics", control, control.Metrics}, {"control", control, control.Listen}, {"control's peers", control, peerPort},
		{"a node's metrics", node, node.Metrics}, {"a node", node, node.Listen}, {"a router's metrics", router, router.Metrics},
	} {
		t.Run(port.name, func(t *testing.T) {
			text := "\x16\x03\x01\x10\x00 the start of a handshake"
			if port.address == port.owner.Metrics {
				text = "GET /healthz HTTP/1.1\r\nHost: a\r\n" + strings.Repeat("\r\n", i%2) // unfinished, or answered and then idle
			}
			occupy(t, port.address, files+100, text, 0)
			// A scrape that took longer could have waited for the strangers to time out, and would show nothing of the bound.
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			open, err := port.owner.Metric(ctx, "process_open_fds")
			if err != nil || open > files/2 {
				t.Fatalf("%s has %v files open: %v", port.owner.Name, open, err)
			}
			// A router that starts now has to get through to control and to the nodes.
			newcomer := ms.Members(cluster.Router)[1]
			Check(t, newcomer.Restart())
			Check(t, newcomer.WaitReady(Patiently(t)))
			rig.Operator.Close()
			Check(t, rig.AddTable(Patiently(t), client.Table{Name: fmt.Sprint("table", i), ReadBudget: 100, WriteBudget: 100, Partitions: 6}))
			Check(t, rig.AwaitHealth(t.Context()))
			Check(t, EveryRouterWrites(Patiently(t), rig))
		})
	}
	Verdict(t, rig)
}

func TestStrangersCannotFillARoutersMemory(t *testing.T) {
	t.Parallel()
	rig, members := StartDirect(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	manifest, router := members.Manifest(), members.Members(cluster.Router)[0]
	names := make([]string, 2200)
	for i := range names {
		names[i] = fmt.Sprintf("%x", i)
	}
	const start = "POST / HTTP/1.1\r\nHost: a\r\n"
	unknownKey := start + "Authorization: AWS4-HMAC-SHA256 Credential=NOBODY/20270101/a/dynamodb/aws4_request, SignedHeaders=host, Signature=a\r\n"
	connections := Size(2000, 6000)
	mostBytes, writes := 100e6+100e3*float64(connections), 0
	rig.Under(t.Context(), Crowd(workload.Keys("player", 50), 50, workload.Sessions), func(context.Context) error {
		for _, siege := range []struct {
			name        string
			connections int
			text        string
			pause       time.Duration
			mostBytes   float64
		}{
			{"tiny fields", connections, start + strings.Join(names, ":\r\n") + ":\r\nContent-Length: 10\r\n\r\n", time.Second, mostBytes},
			{"trailers", connections, start + "Transfer-Encoding: chunked\r\nTrailer: " + strings.Join(names, ",") + "\r\n\r\n", time.Second, mostBytes},
			{"an unknown key", 600, unknownKey + "Connection: close\r\nContent-Length: 1048577\r\n\r\n" + strings.Repeat(" ", 1<<20+1), 0, 2e9},
		} {
			t.Run(siege.name, func(t *testing.T) {
				occupy(t, router.Address, siege.connections, siege.text, siege.pause)
				for range 20 {
					newcomer := client.New([]string{router.Address}, manifest.AccessKey, manifest.SecretKey)
					writes++
					var answer client.Answer
					newcomer.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(Put(fmt.Sprint("large", writes), text(70<<10)))}, &answer)
					newcomer.Close()
					if answer.Outcome != client.Done {
						t.Errorf("a newcomer's write was %v: %v", answer.Outcome, answer.Err())
					}
					time.Sleep(100 * time.Millisecond)
				}
				held, err := router.Metric(t.Context(), "process_resident_memory_bytes")
				if err != nil && runtime.GOOS == "linux" { // elsewhere the metric may be missing
					t.Fatal(err)
				}
				t.Logf("the router holds %.0f MB", held/1e6)
				if held > siege.mostBytes && !clustertest.Raced() {
					t.Error("that is too much")
				}
			})
		}
		return nil
	})
	ServedThroughout(t, Verdict(t, rig))
}
