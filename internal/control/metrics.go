package control

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// metrics has the same few series however large the cluster is.
type metrics struct {
	records, commands, reports, reported, fetched prometheus.Counter
}

func newMetrics(registry prometheus.Registerer, s *service) *metrics {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(registry).NewCounter(prometheus.CounterOpts{Name: "heatsink_control_" + name, Help: help})
	}
	registry.MustRegister(clusterGauges{s})
	return &metrics{
		records:  counter("catalog_writes_total", "Records written to the catalog."),
		commands: counter("commands_total", "Operations sent to storage nodes."),
		reports:  counter("reports_total", "Reports received from storage nodes."),
		reported: counter("partitions_reported_total", "Partitions described in those reports."),
		fetched:  counter("maps_fetched_total", "Tables' maps given to routers."),
	}
}

func gauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("heatsink_control_"+name, help, labels, nil)
}

var (
	electedGauge    = gauge("elected", "1 on the elected control process, which alone has the gauges of the cluster.")
	catalogGauge    = gauge("catalog_bytes", "Size of this process's copy of the catalog, with about five minutes of its history.")
	nodesGauge      = gauge("nodes", "Storage nodes, by state: up, down, draining or disk_full.", "state")
	tablesGauge     = gauge("tables", "Tables.")
	partitionsGauge = gauge("partitions", "Partitions.")
	unhealthyGauge  = gauge("unhealthy_partitions", "Partitions with fewer than three replicas up and caught up.")
	leaderlessGauge = gauge("leaderless_partitions", "Partitions with no known leader.")
	movesGauge      = gauge("moves", "Replicas being moved.")
)

type clusterGauges struct{ service *service }

// Describe names nothing, since the series depend on whether this process is elected.
func (clusterGauges) Describe(chan<- *prometheus.Desc) {}

func (g clusterGauges) Collect(out chan<- prometheus.Metric) {
	emit := func(desc *prometheus.Desc, value uint32, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value), labels...)
	}
	out <- prometheus.MustNewConstMetric(catalogGauge, prometheus.GaugeValue, float64(g.service.member.Bytes()))
	l := g.service.leader.Load()
	if l == nil {
		emit(electedGauge, 0)
		return
	}
	var c *wire.ClusterStatus
	l.with(func(s *controller.Controller, now time.Duration) { c = s.DescribeCluster(now) })
	emit(electedGauge, 1)
	emit(tablesGauge, c.Tables)
	emit(partitionsGauge, c.Partitions)
	emit(unhealthyGauge, c.UnhealthyPartitions)
	emit(leaderlessGauge, c.LeaderlessPartitions)
	emit(movesGauge, c.Moves)
	states := map[string]uint32{"up": 0, "down": 0, "draining": 0, "disk_full": 0}
	for _, n := range c.Nodes {
		states[nodeState(n)]++
	}
	for state, count := range states {
		emit(nodesGauge, count, state)
	}
}

func nodeState(n *wire.NodeStatus) string {
	switch {
	case !n.Up:
		return "down"
	case n.DiskFull:
		return "disk_full"
	case n.Draining:
		return "draining"
	}
	return "up"
}
