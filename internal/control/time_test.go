package control_test

import (
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// After a power cut, the first nodes to report may be those of the one machine whose clock is wrong.
// A node that started next would take their word over its own clock, and delete items before their time.
func TestTheFirstNodesToReportDoNotSetTheTime(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1, Nodes: 5, Flags: map[cluster.Role][]string{cluster.Control: {"--grace", "1h"}}})
	asNode := r.dialAs(secrets.Node, r.controls...)
	r.create()
	nodes := r.status().Nodes
	cluster.Each(r.Members(cluster.Node), (*cluster.Member).Kill)
	r.must(r.controls[0].Reboot())

	const wrong = 24 * time.Hour
	// report has the first so many nodes report, and returns the time that the last is told.
	report := func(count int) (clusterMs int64) {
		for i, n := range nodes[:count] {
			wall := time.Now()
			if i < 2 {
				wall = wall.Add(wrong)
			}
			ack, err := asNode.Report(r.ctx, &wire.NodeReport{Node: n.Node, Zone: n.Zone, WallMs: wall.UnixMilli()})
			r.must(err)
			clusterMs = ack.ClusterMs
		}
		return clusterMs
	}
	if ms := report(3); ms != 0 {
		t.Fatalf("two nodes of five set the time to %v", time.UnixMilli(ms))
	}
	r.await("the other three set it", func() bool { return time.Since(time.UnixMilli(report(5))).Abs() < wrong/2 })
}
