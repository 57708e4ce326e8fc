package clients

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/rpc/sigv4"
)

// A replay costs the budget nothing, whatever its recorded result holds. Here that is an item of 400 KB, whose JSON is 18 MB.
// The ceiling must bound how many a partition gives, and the lanes how many a router makes at once.
func TestReplaysOfALargeResultAreBounded(t *testing.T) {
	const ceiling, itemBytes, perSecond, replays = 500, 400_000, 400, 3000
	rig, c := StartDirect(t, cluster.Config{Ceiling: ceiling}, client.Table{ReadBudget: 5, WriteBudget: 200, Partitions: 1, Fixed: true})
	router := c.Members(cluster.Router)[0]
	patiently := func(call, id, body string) {
		var answer *client.Answer
		for range 100 {
			if answer = Send(rig.Operator, 0, call, id, body); !answer.Outcome.Retryable() {
				break
			}
			time.Sleep(100 * time.Millisecond)
		}
		Check(t, answer.Err())
	}
	key := fmt.Sprintf(`"TableName":%q,"Key":{"pk":{"S":"wide"}}`, Table)
	update := `{` + key + `,"UpdateExpression":"SET b = list_append(a, a), c = list_append(a, a), d = list_append(a, a)","ReturnValues":"ALL_NEW"}`
	patiently("PutItem", "", Put("wide", `{"L":[`+strings.Repeat(`{"N":"1e125"},`, 19_000)+`{"N":"1"}]}`))
	patiently("UpdateItem", "once", update)
	patiently("DeleteItem", "", `{`+key+`}`)
	patiently("PutItem", "", Put("wide", `{"N":"1"}`)) // so that the key is no longer known to be dear
	time.Sleep(4 * time.Second)

	header, head := http.Header{"Host": {router.Address}, "Content-Length": {fmt.Sprint(len(update))}}, new(strings.Builder)
	sigv4.NewSigner(c.Manifest().AccessKey, c.Manifest().SecretKey).SignWrite(header, router.Address, client.Dynamo+"UpdateItem", "once", []byte(update), time.Now())
	Check(t, header.Write(head))
	request, began, peak := "POST / HTTP/1.1\r\n"+head.String()+"\r\n"+update, time.Now(), 0
	weigh := func() {
		if usage, err := router.Usage(); err == nil {
			peak = max(peak, usage.Memory)
		}
	}
	var conns []net.Conn
	for i := 0; i < replays && peak < 4<<30; i++ {
		conn, err := net.Dial("tcp", router.Address)
		Check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, request)
		Check(t, err)
		conns = append(conns, conn)
		weigh()
		time.Sleep(time.Until(began.Add(time.Duration(i) * time.Second / perSecond)))
	}
	took, served := time.Since(began), 0
	for _, conn := range conns {
		status := make([]byte, len("HTTP/1.1 200"))
		Check(t, conn.SetDeadline(time.Now().Add(Patience)))
		if _, _ = io.ReadFull(conn, status); string(status) == "HTTP/1.1 200" {
			served++
		}
		weigh()
	}
	t.Logf("%d were served in %v, and the router held at most %d MiB", served, took, peak>>20)
	// Were they reads, which are the cheapest by the byte, the ceiling would allow a tenth of this.
	if most := int(10 * ceiling * took.Seconds() * (4 << 10) / itemBytes); served > most {
		t.Errorf("in %v one partition gave %d copies of a result of 400 KB, and its ceiling pays for %d", took, served, most/10)
	}
	if peak > 2<<30 && !clustertest.Raced() { // as in TestOneClientCannotStopARouter
		t.Errorf("the router held %d MB", peak/1e6)
	}
}
