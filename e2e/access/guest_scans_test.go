package access

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/sigv4"
)

// A Scan's response grows over many reads, and is held between them. Each item here counts as 30 KB,
// and is 2 MB of JSON: so a page of 1 MiB would be 70 MB.
func TestAGuestKeysScansCannotExhaustARouter(t *testing.T) {
	const scansPerSecond, seconds, most = 200, 10, 2 << 30 // the limit of TestOneClientCannotStopARouter
	c := clustertest.Start(t, cluster.Config{})
	g, router := newGuestKey(t, c, "read", "write", "admin"), c.Members(cluster.Router)[0]
	Check(t, g.CreateTable(Patiently(t), client.Table{Name: "guest.a", ReadBudget: 40_000, WriteBudget: 9000}))
	numbers := `{"L":[` + strings.Repeat(`{"N":"1e125"},`, 15_000) + `{"N":"1"}]}`
	var filling sync.WaitGroup
	for writer := range 8 {
		filling.Go(func() {
			for i := range 100 {
				put := fmt.Sprintf(`{"TableName":"guest.a","Item":{"pk":{"S":"%d-%d"},"a":%s}}`, writer, i, numbers)
				if err := workload.Until(Patiently(t), func() error { return Send(g.Client, 0, "PutItem", "", put).Err() }); err != nil {
					t.Error(err)
				}
			}
		})
	}
	filling.Wait()

	before, peak := must(router.Usage()).Memory, int64(0)
	sent := 0
	for ; sent < scansPerSecond*seconds && peak < most; sent++ {
		body := fmt.Sprintf(`{"TableName":"guest.a","Segment":%d,"TotalSegments":20}`, sent%20)
		request := must(http.NewRequest(http.MethodPost, "http://"+router.Address, strings.NewReader(body)))
		sigv4.NewSigner(g.id, g.secret).Sign(request.Header, router.Address, client.Dynamo+"Scan", []byte(body), time.Now())
		conn := must(net.Dial("tcp", router.Address))
		defer conn.Close()
		Check(t, request.Write(conn)) // and its answer is never read
		time.Sleep(time.Second / scansPerSecond)
		peak = max(peak, int64(must(router.Usage()).Memory))
	}
	t.Logf("the router held at most %d MiB", peak>>20)
	if peak >= most && !clustertest.Raced() {
		router.Kill() // before it takes the machine's memory
		t.Errorf("after %d Scans the router's memory has gone from %d MiB to %d", sent, before>>20, peak>>20)
	}
}
