package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
)

// TestOneClientCannotStopARouter besieges a router in each way that could use it up. After
// each, with the siege still on, a client that has only just arrived must be served at its first attempt.
func TestOneClientCannotStopARouter(t *testing.T) {
	t.Parallel()
	const files = 512
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	manifest, router := rig.Machines.Manifest(), rig.Machines.Members(cluster.Router)[0]
	router.Argv = append([]string{"/bin/sh", "-c", fmt.Sprint("ulimit -n ", files, ` && exec "$@"`), "sh"}, router.Argv...)
	Check(t, router.Restart())
	Check(t, router.WaitReady(Patiently(t)))
	rig.Operator.Close() // its connections were to the old process

	// besiege opens a connection for each body, which sends so much of a signed call, and reads nothing.
	besiege := func(t *testing.T, secret, call string, bodies []string, bytes int) []net.Conn {
		conns, request := make([]net.Conn, len(bodies)), ""
		for i, body := range bodies {
			if i == 0 || body != bodies[i-1] {
				header, head := http.Header{"Host": {router.Address}, "Content-Length": {fmt.Sprint(len(body))}}, new(strings.Builder)
				sigv4.NewSigner(manifest.AccessKey, secret).Sign(header, router.Address, client.Dynamo+call, []byte(body), time.Now())
				Check(t, header.Write(head))
				request = "POST / HTTP/1.1\r\n" + head.String() + "\r\n" + body
			}
			conn, err := net.Dial("tcp", router.Address)
			Check(t, err)
			t.Cleanup(func() { conn.Close() })
			Check(t, conn.SetDeadline(time.Now().Add(Patience)))
			_, _ = io.WriteString(conn, request[:min(bytes, len(request))]) // it may be cut off meanwhile
			conns[i] = conn
		}
		newcomer := client.New([]string{router.Address}, manifest.AccessKey, manifest.SecretKey)
		defer newcomer.Close()
		var answer client.Answer
		if newcomer.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(Put(t.Name(), text(70<<10)))}, &answer); answer.Outcome != client.Done {
			t.Errorf("a newcomer's write was %v: %v", answer.Outcome, answer.Err())
		}
		return conns
	}
	rig.Under(t.Context(), Crowd(workload.Keys("player", 50), 50, workload.Sessions), func(context.Context) error {
		t.Run("a body that decodes to far more", func(t *testing.T) {
			body := `{"TableName":"new","AttributeDefinitions":[` + strings.Repeat("{},", 5<<20) + `{}]}`
			told(t, besiege(t, manifest.SecretKey, "CreateTable", []string{body, body}, 2*len(body))[0], "too many entries")
		})
		t.Run("idle connections", func(t *testing.T) {
			told(t, besiege(t, "", "GetItem", make([]string, 2*files), 0)[0], "too many connections")
		})
		t.Run("unfinished bodies", func(t *testing.T) {
			told(t, besiege(t, "a wrong secret", "PutItem", slices.Repeat([]string{strings.Repeat(" ", 8<<20)}, 210), 3<<20)[0], "short of memory")
		})
		t.Run("unread responses", func(t *testing.T) {
			// Each item is 30 KB, and its JSON 2 MB. There is one for each reader, or they would be refused as a hot key.
			numbers := `{"L":[` + strings.Repeat(`{"N":"1e125"},`, 15_000) + `{"N":"1"}]}`
			var gets []string
			for _, key := range workload.Keys("wide", 201) {
				Check(t, Send(rig.Operator, 0, "PutItem", "", Put(key, numbers)).Err())
				gets = append(gets, fmt.Sprintf(`{"TableName":%q,"Key":{"pk":{"S":%q}}}`, Table, key))
			}
			first := besiege(t, manifest.SecretKey, "GetItem", gets[:1], 1<<20)
			response, err := http.ReadResponse(bufio.NewReader(first[0]), nil)
			Check(t, err)
			answers, held := []*http.Response{response}, response.ContentLength
			for _, conn := range besiege(t, manifest.SecretKey, "GetItem", gets[1:], 1<<20) {
				answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
				Check(t, err)
				if answers = append(answers, answer); answer.StatusCode == http.StatusOK {
					held += answer.ContentLength
				}
			}
			if held > 256<<20 {
				t.Errorf("%d MiB of answers were begun, and none has been read", held>>20)
			}
			time.Sleep(time.Second) // longer than an evicted client has in which to read
			for _, answer := range answers {
				if _, err := io.Copy(io.Discard, answer.Body); err != nil {
					t.Errorf("a %s was cut short: %v", answer.Status, err)
				}
			}
		})
		return nil
	})
	ServedThroughout(t, Verdict(t, rig))
	held, err := router.Metric(Patiently(t), "process_resident_memory_bytes")
	Check(t, err)
	t.Logf("the router holds %.0f MiB", held/(1<<20))
	if held > 2<<30 && !clustertest.Raced() {
		t.Error("that is too much")
	}
}

func text(bytes int) string { return `{"S":"` + strings.Repeat("x", bytes) + `"}` }

func told(t *testing.T, conn net.Conn, mention string) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	Check(t, err)
	if body, _ := io.ReadAll(response.Body); !strings.Contains(string(body), mention) {
		t.Errorf("got %s %.300s, which doesn't mention %q", response.Status, body, mention)
	}
}
