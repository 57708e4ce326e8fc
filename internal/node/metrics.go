package node

import (
	"context"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/rpc/wire"
)

// A collector reads the node's figures when they are scraped. No label names a table,
// a partition or a peer, so a node has the same few dozen series whatever it holds.
type collector struct{ node *node }

// Describe says nothing, which leaves the registry to learn the metrics from Collect.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	n, e := c.node, emitter(out)
	if n.life.Err() != nil {
		return
	}
	c.shards(e)

	e.gauge("gap_seconds", "Time left between small batches; above zero, the node is congested or its network is late.", n.gap().Seconds())
	e.gauge("queueing_seconds", "Median wait of cold requests to be taken up, while there are a great many or it is long.", n.congestion.Queueing(n.now()).Seconds())

	e.gauge("lateness_seconds", "How much longer than usual round trips to most peers take.", n.mesh.lateness().Seconds())
	e.gauge("tolerated_lateness_seconds", "The lateness for which no hot key is refused, since the node is about half as late without them.", n.mesh.ambient.Tolerated().Seconds())
	e.gauge("slow", "1 while the node leaves leading to others, because it is much later than they are.", oneIf(n.currentConditions().Slow))

	alive, dead := n.mesh.census()
	e.gauge("peers_alive", "Nodes that share a group with this one, and answer.", float64(len(alive)))
	e.gauge("peers_dead", "Nodes that share a group with this one, and don't answer.", float64(len(dead)))
	const sent = "Messages to other nodes, by kind."
	e.counter("sent", sent, float64(n.mesh.sent.pings.Load()), "kind", "ping")
	e.counter("sent", sent, float64(n.mesh.sent.replication.Load()), "kind", "replication")
	e.counter("sent", sent, float64(n.mesh.sent.pool.Load()), "kind", "pool")
	e.counter("snapshot_sent_bytes", "Data sent to rebuild replicas.", float64(n.snapshots.out.bytes.Load()))
	e.counter("snapshot_received_bytes", "Data received to rebuild replicas.", float64(n.snapshots.in.bytes.Load()))

	e.gauge("background_bytes_per_second", "What censuses, expiry, snapshots, backups and hot keys' large writes may now use together.", n.background.Rate(n.now()))

	m := n.disk.Metrics()
	e.counter("syncs", "Syncs of the log, each shared by all that waited.", float64(n.syncer.busy.Count()))
	e.counter("sync_seconds", "Time spent in those syncs.", time.Duration(n.syncer.spent.Load()).Seconds())
	e.gauge("disk_full", "1 while writes are refused for lack of room.", oneIf(n.currentConditions().DiskFull()))
	e.gauge("disk_stalled", "1 while the disk doesn't answer.", oneIf(n.stalled.Load()))
	e.gauge("disk_bytes", "Size of the store's files.", float64(m.DiskSpaceUsage()))
	_, moved := n.disk.Ring()
	e.counter("log_moved_bytes", "Raft entries that were kept for so long that they were copied out of the write-ahead log.", float64(moved))
	e.gauge("compaction_debt_bytes", "Data that compactions have yet to rewrite.", float64(m.Compact.EstimatedDebt))
	e.gauge("read_amplification", "Files that one read may have to consult.", float64(m.ReadAmp()))
	e.counter("cache_hits", "Blocks found in memory.", float64(m.BlockCache.Hits))
	e.counter("cache_misses", "Blocks read from the disk.", float64(m.BlockCache.Misses))
}

func (c collector) shards(e emitter) {
	ctx, cancel := context.WithTimeout(c.node.life, statsTimeout)
	defer cancel()
	s := c.node.stats(ctx)
	if ctx.Err() != nil {
		return // a partial sum would look like a restart
	}
	e.gauge("replicas", "Replicas held.", float64(s.Replicas))
	e.gauge("leaders", "Partitions led.", float64(s.Leaders))
	e.gauge("replicas_waiting", "Replicas that can't take part yet.", float64(s.Waiting))
	e.gauge("replicas_leaderless", "Replicas that know of no leader.", float64(s.Leaderless))
	e.gauge("tombstones", "Records of replicas that have left or been merged away, counted once a minute.", float64(s.Tombstones))
	e.gauge("requests_in_flight", "Requests admitted or waiting.", float64(s.InFlight))
	e.counter("elections", "Elections won.", float64(s.Elections))
	e.counter("handovers", "Those of the elections that the last leader asked for, as it does for balance or before it stops.", float64(s.Handovers))
	e.counter("splits", "Splits led.", float64(s.Splits))
	e.counter("merges", "Merges led.", float64(s.Merges))
	e.counter("snapshots", "Snapshots installed.", float64(s.Snapshots))
	e.counter("delegated_snapshots", "Snapshots that followers here sent for their leaders.", float64(s.Delegated))
	e.counter("compared_stretches", "Stretches of up to 1 MiB whose replicas' digests were compared by leaders here.", float64(s.Compared.Stretches))
	e.counter("differing_stretches", "Those whose digests differed.", float64(s.Compared.Mismatches))
	e.counter("compared_partitions", "Comparisons of a whole partition that have ended.", float64(s.Compared.Passes))
	e.counter("disputed_items", "Items that leaders here have begun to refuse, because their replicas differed.", float64(s.Compared.Disputes))
	e.counter("admitted_units", "Read and write units admitted, as budgets count them.", s.Admission.Units)
	e.counter("borrowed_units", "Units borrowed from tables' pools.", s.Admission.Borrowed)
	e.counter("shared_reads", "Reads that each answered more than one client.", float64(s.Shared.Reads))
	e.counter("shared_readers", "Clients answered by those reads.", float64(s.Shared.Readers))
	e.counter("combined_entries", "Log entries that each held more than one write.", float64(s.Combined.Entries))
	e.counter("combined_writes", "Writes in those entries.", float64(s.Combined.Writes))
	e.counter("locks_settled", "Locks of transactions that the node removed without their routers.", float64(s.LocksSettled))
	e.counter("requests_waited", "Requests that had to wait for a loan.", float64(s.Admission.Waited))

	const help = "Requests answered, by outcome."
	e.counter("requests", help, float64(s.Served), "outcome", "done")
	e.counter("requests", help, float64(s.Misaddressed), "outcome", "misaddressed")
	e.counter("requests", help, float64(s.Unknown), "outcome", "unknown")
	s.Refused[wire.Refusal_BUSY] += c.node.overflowed.Load()
	for cause := wire.Refusal_HOT_KEY; int(cause) < len(s.Refused); cause++ {
		e.counter("requests", help, float64(s.Refused[cause]), "outcome", strings.ToLower(strings.ReplaceAll(cause.String(), "_", "-")))
	}
}

type emitter chan<- prometheus.Metric

func (e emitter) gauge(name, help string, value float64) {
	e <- prometheus.MustNewConstMetric(prometheus.NewDesc("heatsink_node_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

// counter takes one label's name and value, or none.
func (e emitter) counter(name, help string, value float64, label ...string) {
	half := len(label) / 2
	desc := prometheus.NewDesc("heatsink_node_"+name+"_total", help, label[:half], nil)
	e <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, value, label[half:]...)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
