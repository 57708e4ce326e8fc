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
	"heatsink/internal/lab/workload"
)

// The write's ID is signed. Its table is deleted and made again, and somebody sends the captured bytes once more.
func TestACapturedWriteDoesNotApplyToATableMadeAgain(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ctx, router := Patiently(t), rig.Machines.Members(cluster.Router)[0]
	captured := rawCall(rig, router, "PutItem", "once", Put("gift", `{"N":"1000"}`))
	send := func() int {
		conn, err := net.Dial("tcp", router.Address)
		Check(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, captured)
		Check(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		Check(t, err)
		return response.StatusCode
	}
	if status := send(); status != http.StatusOK {
		t.Fatalf("the write itself got status %d", status)
	}
	time.Sleep(2 * time.Second) // so that its signature is dated before the deletion
	Check(t, rig.Operator.Call(ctx, client.Dynamo+"DeleteTable", Fields{"TableName": Table}, nil))
	again := Roomy
	again.Name = Table
	Check(t, workload.Until(ctx, func() error { return rig.AddTable(ctx, again) }))
	status := send()
	get := fmt.Sprintf(`{"TableName":%q,"ConsistentRead":true,"Key":{"pk":{"S":"gift"}}}`, Table)
	answer := Send(rig.Operator, 0, "GetItem", "", get)
	if Check(t, answer.Err()); strings.Contains(string(answer.Body()), "gift") {
		t.Errorf("the copy got status %d, and the new table holds %s", status, answer.Body())
	}
}
