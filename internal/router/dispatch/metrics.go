package dispatch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// metrics carry no label for table, partition or node: there are too many of each.
type metrics struct {
	retries, probes, refreshes  prometheus.Counter
	held, evicted, overCapacity prometheus.Counter
	shed, shared                prometheus.Counter
	holds, streams              prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer, c *capacity) metrics {
	factory := promauto.With(registry)
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "heatsink", Subsystem: "router", Name: name, Help: help}
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts(opts(name, help)))
	}
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts(opts(name, help)))
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts(opts("capacity_used_ratio", "Share of the router's capacity taken by unanswered requests.")),
		func() float64 { return float64(c.taken.Load()) / places })
	return metrics{
		shed:         counter("shed_total", "Requests for hot keys refused here, on their leaders' word."),
		shared:       counter("shared_total", "Reads that went to their leader as part of another's request."),
		retries:      counter("retries_total", "Tries that ended without an answer for the client."),
		probes:       counter("probes_total", "Probes sent in search of a leader."),
		refreshes:    counter("map_refreshes_total", "Times that a table's routes led nowhere and were fetched again."),
		held:         counter("held_total", "Tries that had to wait for a leader."),
		evicted:      counter("evicted_total", "Requests turned out because too many were waiting for a leader."),
		overCapacity: counter("over_capacity_total", "Requests refused because the router was too full for their key."),
		holds:        gauge("leaderless_partitions", "Partitions for whose leader requests are waiting."),
		streams:      gauge("node_streams", "Open streams to storage nodes."),
	}
}
