package clients

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/torture"
	"heatsink/internal/rpc/sigv4"
)

// TestALateCopyOfAWriteNeverApplies leaves a write with each of two paused routers, and finishes it through a third.
// One wakes while its signature is still good. The other wakes when the ID has been forgotten,
// to find that every clock in the cluster has been set back, so that its signature is good too.
func TestALateCopyOfAWriteNeverApplies(t *testing.T) {
	// This checks on real processes what other tests check on a fake clock, and takes half an hour. See journal/request-ids.md.
	knownbug.OnlyWhenExploring(t)
	t.Parallel()
	rig, traps := startWithClocks(t)
	routers, began := rig.Machines.Members(cluster.Router), time.Now()
	add := fmt.Sprintf(`{"TableName":%q,"Key":{"pk":{"S":"counter"}},"UpdateExpression":"ADD n :n",`+
		`"ExpressionAttributeValues":{":n":{"N":"1"}},"ReturnValues":"UPDATED_NEW"}`, Table)
	var held []net.Conn
	for _, router := range routers[:2] {
		router.Pause()
		conn, err := net.Dial("tcp", router.Address)
		Check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, rawCall(rig, router, "UpdateItem", "once", add))
		Check(t, err)
		held = append(held, conn)
	}
	time.Sleep(5 * time.Second)
	Check(t, Send(rig.Operator, 2, "UpdateItem", "once", add).Err())

	time.Sleep(time.Until(began.Add(14 * time.Minute)))
	routers[0].Resume()
	told(t, held[0], `{"N":"1"}`)

	time.Sleep(time.Until(began.Add(27 * time.Minute)))
	for _, trap := range traps {
		trap.SetClock(-time.Since(began))
	}
	routers[1].Resume()
	told(t, held[1], "late copy")

	for _, trap := range traps {
		trap.SetClock(0)
	}
	Check(t, EveryRouterWrites(Patiently(t), rig))
	if got := string(Send(rig.Operator, 2, "UpdateItem", "twice", add).Body()); !strings.Contains(got, `{"N":"2"}`) {
		t.Errorf("the second write got %s", got)
	}
}

// rawCall returns a signed call as it goes over the network.
func rawCall(rig *torture.Rig, router *cluster.Member, call, id, body string) string {
	keys := rig.Machines.Manifest()
	header, head := http.Header{"Host": {router.Address}, "Content-Length": {fmt.Sprint(len(body))}}, new(strings.Builder)
	sigv4.NewSigner(keys.AccessKey, keys.SecretKey).SignWrite(header, router.Address, client.Dynamo+call, id, []byte(body), time.Now())
	_ = header.Write(head) // a Builder can't fail
	return "POST / HTTP/1.1\r\n" + head.String() + "\r\n" + body
}

// capturedRequest sends one signed write again and again, with its ID padded in ways that a signature might overlook.
func capturedRequest(t *testing.T, rig *torture.Rig) {
	router := rig.Machines.Members(cluster.Router)[0]
	add := fmt.Sprintf(`{"TableName":%q,"Key":{"pk":{"S":"captured"}},"UpdateExpression":"ADD n :n",`+
		`"ExpressionAttributeValues":{":n":{"N":"1"}},"ReturnValues":"UPDATED_NEW"}`, Table)
	captured := rawCall(rig, router, "UpdateItem", "an ID", add)
	for _, id := range []string{"an ID", "an  ID", "an ID\v", "an ID\u00a0", "\u0085an ID", "another"} {
		conn, err := net.Dial("tcp", router.Address)
		Check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, strings.Replace(captured, "an ID", id, 1))
		Check(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		Check(t, err)
		if body, _ := io.ReadAll(response.Body); response.StatusCode == http.StatusOK && !strings.Contains(string(body), `{"N":"1"}`) {
			t.Errorf("under the ID %q it applied again: %s", id, body)
		}
	}
}
