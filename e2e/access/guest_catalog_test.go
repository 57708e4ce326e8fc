package access

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
)

// guestRewritesTables gives the guest its 20 tables, each with the most tags that a table may have.
// It then changes one tag of each, over and over, on two connections for each table.
func guestRewritesTables(t *testing.T, g guestKey) (stop func() *guestTally) {
	const tables, wide = 20, "𠀀" // a letter of four bytes
	arn := func(i int) string {
		return fmt.Sprint("arn:aws:dynamodb:local:000000000000:table/guest.", i%tables)
	}
	var tags []Fields
	for i := range 49 {
		tags = append(tags, Fields{"Key": fmt.Sprint(i, strings.Repeat(wide, 126)), "Value": strings.Repeat(wide, 256)})
	}
	for i := range tables {
		Check(t, g.CreateTable(Patiently(t), client.Table{Name: fmt.Sprint("guest.", i), ReadBudget: 1, WriteBudget: 1}))
		Check(t, g.Call(Patiently(t), client.Dynamo+"TagResource", Fields{"ResourceArn": arn(i), "Tags": tags}, nil))
	}
	return guestLoops(t, g.Client, 2*tables, func(i int) client.Request {
		body := fmt.Appendf(nil, `{"ResourceArn":%q,"Tags":[{"Key":"n","Value":"%d"}]}`, arn(i), time.Now().UnixNano())
		return client.Request{Target: client.Dynamo + "TagResource", Body: body}
	})
}

// Left to itself, etcd compacts its history every five minutes, and stops for good at 8 GiB.
// To spare the disk this test ends long before that, and asks only that the catalog not be on its way there.
func TestAGuestKeyCannotFillTheCatalog(t *testing.T) {
	const quota, compactedEvery, period = 8 << 30, 5 * time.Minute, 10 * time.Second
	c := clustertest.Start(t, cluster.Config{})
	control := c.Members(cluster.Control)[0]
	size := func() float64 { return must(control.Metric(Patiently(t), "heatsink_control_catalog_bytes")) }
	stop := guestRewritesTables(t, newGuestKey(t, c, "admin"))
	before := size()
	time.Sleep(period)
	rate := (size() - before) / period.Seconds()
	t.Logf("the catalog grew by %.1f MB a second; the guest's calls: %v", rate/1e6, stop())
	if rate*compactedEvery.Seconds() > quota/4 {
		t.Errorf("one limited key grows the catalog by %.0f MB a second, which reaches etcd's quota in %.0f s. Control now holds %d MiB of memory",
			rate/1e6, quota/rate, must(control.Usage()).Memory>>20)
	}
}

func TestAKeyIsRevokedWhileItFloodsTheCatalog(t *testing.T) {
	c := clustertest.Start(t, cluster.Config{})
	guest := newGuestKey(t, c, "admin")
	stop := guestRewritesTables(t, guest)
	time.Sleep(2 * time.Second)
	Check(t, guestsHost(c, 0).Call(Patiently(t), client.Operator+"RevokeAccessKey", Fields{"AccessKeyId": guest.id}, nil))
	t.Log("the guest's calls: ", stop())
}
