package control

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heatsink/internal/control/controller"
	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// metrics has a bounded number of series, however large the cluster is.
type metrics struct {
	records, commands, reports, reported, fetched, dropped prometheus.Counter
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
		fetched:  counter("maps_fetched_total", "Tables' maps made for routers. Those that start together share theirs."),
		dropped:  counter("calls_dropped_total", "Calls whose callers gave up while they waited for their turn."),
	}
}

func gauge(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("heatsink_control_"+name, help, labels, nil)
}

var (
	electedGauge     = gauge("elected", "1 on the elected control process, which alone has the gauges of the cluster.")
	catalogGauge     = gauge("catalog_bytes", "Size of this process's copy of the catalog, with about five minutes of its history.")
	nodesGauge       = gauge("nodes", "Storage nodes, by state: up, down, draining, slow or disk_full.", "state")
	tablesGauge      = gauge("tables", "Tables.")
	partitionsGauge  = gauge("partitions", "Partitions.")
	unhealthyGauge   = gauge("unhealthy_partitions", "Partitions with fewer than three replicas up and caught up.")
	leaderlessGauge  = gauge("leaderless_partitions", "Partitions with no known leader.")
	uncomparedGauge  = gauge("uncompared_partitions", "Partitions whose replicas have yet to be compared after an upgrade, or on an operator's order.")
	disputedGauge    = gauge("disputed_partitions", "Partitions with items that are refused because their replicas differed.")
	movesGauge       = gauge("moves", "Replicas being moved.")
	twoReplicasGauge = gauge("two_replica_partitions", "Partitions that serve with two replicas, since the third's node is down or has lost its disk.")
	repairBytesGauge = gauge("repair_bytes", "Bytes to copy until they have three.")
	repairTimeGauge  = gauge("repair_seconds", "Expected time until then, if no node returns. It is +Inf if they can't all be rebuilt.")
	fullestGauge     = gauge("fullest_disk_ratio", "How full the fullest node that is up is. No replica is moved to a node beyond 0.8.")
	heldUpGauge      = gauge("backups_held_up", "Backups, restores and deletions of backups that are failing, and being tried again.")
	overdueGauge     = gauge("backup_overdue", "1 if the newest complete scheduled backup began more than twice --backup-every ago.")
	behindGauge      = gauge("recovery_behind_seconds", "Age of the latest restorable time, of the table with point-in-time recovery that is furthest behind.")
	waitingGauge     = gauge("recovery_waiting_tables", "Tables with point-in-time recovery whose first copy, or first since a gap, has yet to be made.")
	processesGauge   = gauge("processes", "Routers and control processes, by state: up, waiting or down.", "role", "state")
	hurtingGauge     = gauge("hurting_tables", "Tables that are unavailable, in whole or part, and others that have requests refused.", "how")

	tableRequests = prometheus.NewDesc("heatsink_table_requests_total",
		"Requests for items, of the tables that have lately been busiest or worst off.", []string{"table", "outcome"}, nil)
	indexLag = prometheus.NewDesc("heatsink_index_lag_seconds",
		"Age of the oldest change that waits, for the twenty global indexes that are furthest behind, if by a second or more.", []string{"table", "index"}, nil)
	streamBytes = prometheus.NewDesc("heatsink_stream_bytes",
		"Size of one replica of a table's stream records, for the ten largest streams and the ten that are read furthest behind.", []string{"table"}, nil)
	streamBehind = prometheus.NewDesc("heatsink_stream_behind_seconds",
		"How far behind the slowest consumer is that has lately read, for those streams.", []string{"table"}, nil)
	streamCrowding  = prometheus.NewDesc("heatsink_stream_crowded_nodes", "Nodes whose disks a stream is filling, for those streams.", []string{"table"}, nil)
	streamRetention = prometheus.NewDesc("heatsink_stream_retention_seconds", "How long those streams keep their records.", []string{"table"}, nil)
	tableLeaderless = prometheus.NewDesc("heatsink_table_leaderless_partitions",
		"Partitions with no known leader, of those tables.", []string{"table"}, nil)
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
	var tables []traffic.Table
	var schedule *wire.BackupSchedule
	census, _ := l.takeCensus()
	l.with(func(s *controller.Controller, now time.Duration) {
		c, schedule = census.Status(now), s.BackupSets.Schedule()
		if n := g.service.cfg.TableMetrics; n > 0 {
			tables = s.NotableTables(now, n)
		}
	})
	collectTables(out, tables)
	collectStreams(out, c.Streams)
	for _, lag := range c.Lagging {
		table, index := wire.SplitName(lag.Name)
		out <- prometheus.MustNewConstMetric(indexLag, prometheus.GaugeValue, float64(lag.BehindMs)/1000, table, index)
	}
	emit(hurtingGauge, c.UnavailableTables, "unavailable")
	emit(hurtingGauge, c.RefusedTables, "refused")
	processes := map[[2]string]uint32{}
	for _, p := range c.Processes {
		processes[[2]string{p.RoleName(), p.State()}]++
	}
	for _, role := range []string{"control", "router"} {
		for _, state := range []string{"up", "waiting", "down"} {
			emit(processesGauge, processes[[2]string{role, state}], role, state)
		}
	}
	emit(electedGauge, 1)
	emit(tablesGauge, c.Tables)
	emit(partitionsGauge, c.Partitions)
	emit(unhealthyGauge, c.UnhealthyPartitions)
	emit(leaderlessGauge, c.LeaderlessPartitions)
	emit(uncomparedGauge, c.UncomparedPartitions)
	emit(disputedGauge, c.DisputedPartitions)
	emit(movesGauge, c.Moves)
	collectRepairs(out, c)
	emit(heldUpGauge, uint32(len(l.sets.HeldUp())+len(l.shipper.HeldUp())))
	lag := l.shipper.Lag()
	emit(behindGauge, uint32(lag.Behind.Seconds()))
	emit(waitingGauge, uint32(lag.Waiting))
	var overdue uint32
	if g.service.cfg.Schedule.Overdue(schedule, g.service.time.date()) {
		overdue = 1
	}
	emit(overdueGauge, overdue)
	states := map[string]uint32{"up": 0, "down": 0, "draining": 0, "slow": 0, "cut_links": 0, "disk_full": 0}
	for _, n := range c.Nodes {
		states[nodeState(n)]++
	}
	for state, count := range states {
		emit(nodesGauge, count, state)
	}
}

// outcomeLabels are those of a router's heatsink_requests_total.
var outcomeLabels = [len(traffic.Outcomes{})]string{"done", "hot-key", "partition-ceiling", "table-budget", "unreachable", "busy"}

func collectTables(out chan<- prometheus.Metric, tables []traffic.Table) {
	for _, t := range tables {
		out <- prometheus.MustNewConstMetric(tableLeaderless, prometheus.GaugeValue, float64(t.Leaderless), t.Name)
		for i, n := range t.Outcomes {
			out <- prometheus.MustNewConstMetric(tableRequests, prometheus.CounterValue, n, t.Name, outcomeLabels[i])
		}
	}
}

func collectStreams(out chan<- prometheus.Metric, streams []*wire.StreamStatus) {
	for _, s := range streams {
		out <- prometheus.MustNewConstMetric(streamBytes, prometheus.GaugeValue, float64(s.Bytes), s.Table)
		out <- prometheus.MustNewConstMetric(streamRetention, prometheus.GaugeValue, float64(s.KeepS), s.Table)
		out <- prometheus.MustNewConstMetric(streamCrowding, prometheus.GaugeValue, float64(s.CrowdedNodes), s.Table)
		if s.BehindMs != nil {
			out <- prometheus.MustNewConstMetric(streamBehind, prometheus.GaugeValue, float64(*s.BehindMs)/1000, s.Table)
		}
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
	case len(n.CutFrom) > 0:
		return "cut_links"
	case n.Slow:
		return "slow"
	}
	return "up"
}

func collectRepairs(out chan<- prometheus.Metric, c *wire.ClusterStatus) {
	emit := func(desc *prometheus.Desc, value float64) {
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value)
	}
	seconds, fullest := float64(c.Repairs.GetEndSeconds()), 0.0
	if c.Repairs.GetObstacle() != "" {
		seconds = math.Inf(1)
	}
	for _, n := range c.Nodes {
		if n.Up && n.DiskSize > 0 {
			fullest = max(fullest, float64(n.DiskUsed)/float64(n.DiskSize))
		}
	}
	emit(twoReplicasGauge, float64(c.Repairs.GetPartitions()))
	emit(repairBytesGauge, float64(c.Repairs.GetBytes()))
	emit(repairTimeGauge, seconds)
	emit(fullestGauge, fullest)
}
