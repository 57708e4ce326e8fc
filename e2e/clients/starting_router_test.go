package clients

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
)

// A router has just started, and hears the keys from control 1.5 s after a large write has come in full. The write's partition has no majority.
func TestALargeWriteToAStartingRouterIsAnsweredInFiveSeconds(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	router, control := ms.Members(cluster.Router)[0], ms.Members(cluster.Control)[0]
	leader, followers := LeaderOf(t, rig)
	ms.Down(router, leader, followers[0])
	ms.Pause(control)
	Check(t, ms.Up(router))
	var conn net.Conn
	Check(t, workload.Until(ctx, func() (err error) {
		if _, err = router.Get(ctx, "/healthz"); err == nil {
			conn, err = net.Dial("tcp", router.Address)
		}
		return err
	}))
	defer conn.Close()
	_, err := io.WriteString(conn, rawCall(rig, router, "PutItem", "large", Put("large", `{"S":"`+strings.Repeat("x", 20<<10)+`"}`)))
	Check(t, err)
	sent := time.Now()
	time.Sleep(1500 * time.Millisecond)
	ms.Resume(control)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	Check(t, err)
	took := time.Since(sent)
	t.Logf("status %d came after %v", response.StatusCode, took.Round(10*time.Millisecond))
	if took > history.AnswerLimit {
		t.Error("that is too late")
	}
}
