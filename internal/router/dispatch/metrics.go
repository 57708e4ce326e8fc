package dispatch

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"heatsink/internal/router/routing"
)

// metrics carry no label for table, partition or node: there are too many of each.
type metrics struct {
	shed    prometheus.Counter
	banned  prometheus.Counter
	streams prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer, d *Dispatcher) metrics {
	factory, stats := promauto.With(registry), d.stats
	opts := func(name, help string) prometheus.Opts {
		return prometheus.Opts{Namespace: "heatsink", Subsystem: "router", Name: name, Help: help}
	}
	counter := func(name, help string, read func(routing.Stats) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts(opts(name, help)), func() float64 { return float64(read(stats())) })
	}
	gauge := func(name, help string, read func(routing.Stats) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts(opts(name, help)), func() float64 { return read(stats()) })
	}
	counter("shared_total", "Reads that went to their leader as part of another's request.", func(s routing.Stats) uint64 { return s.Shared })
	counter("retries_total", "Tries that ended without an answer for the client.", func(s routing.Stats) uint64 { return s.Retries })
	counter("inquired_total", "Writes whose leader was asked about an earlier attempt before they were refused.", func(s routing.Stats) uint64 { return s.Inquired })
	counter("unasked_total", "Hot keys' writes that got a 503 in place of a throttle, because their leader is asked about too many.", func(s routing.Stats) uint64 { return s.Unasked })
	counter("probes_total", "Probes sent in search of a leader.", func(s routing.Stats) uint64 { return s.Probes })
	counter("pings_total", "Pings sent to nodes that had been quiet for too long.", func(s routing.Stats) uint64 { return s.Pings })
	counter("map_refreshes_total", "Times that a table's routes led nowhere and were fetched again.", func(s routing.Stats) uint64 { return s.Refreshes })
	counter("held_total", "Tries that had to wait for a leader.", func(s routing.Stats) uint64 { return s.Held })
	counter("evicted_total", "Requests turned out because too many were waiting for a leader.", func(s routing.Stats) uint64 { return s.Evicted })
	counter("over_capacity_total", "Requests refused because the router was too full for their key.", func(s routing.Stats) uint64 { return s.OverCapacity })
	counter("over_window_total", "Requests refused because their node, or the way to it, was overloaded.", func(s routing.Stats) uint64 { return s.OverWindow })
	gauge("capacity_used_ratio", "Share of the router's capacity taken by unanswered requests.", func(s routing.Stats) float64 { return s.CapacityUsed })
	gauge("leaderless_partitions", "Partitions for whose leader requests are waiting.", func(s routing.Stats) float64 { return float64(s.Holds) })
	gauge("queued_requests", "Requests that wait for room in an overloaded node's window.", func(s routing.Stats) float64 { return float64(s.Queued) })
	gauge("lateness_seconds", "How much longer than usual round trips to most nodes take.", func(s routing.Stats) float64 { return s.Lateness.Seconds() })
	gauge("lag_seconds", "How long answers have lately waited for the router itself, at the most.", func(s routing.Stats) float64 { return s.Lag.Seconds() })
	gauge("lossy_links_ratio", "Share of the links to nodes that have lately seemed to lose a packet. From an eighth on, all windows shrink.", func(s routing.Stats) float64 { return s.LossyLinks })
	factory.NewCounterFunc(prometheus.CounterOpts(opts("ranks_heard_total", "Ranks of busy keys heard from leaders. Beyond about 22,000 a second the router rations them.")),
		func() float64 { return float64(d.shedder.RanksHeard()) })
	seconds := func(name, help string, sum *atomic.Int64) {
		factory.NewCounterFunc(prometheus.CounterOpts(opts(name, help)), func() float64 { return time.Duration(sum.Load()).Seconds() })
	}
	seconds("lock_held_seconds_total", "Time for which the lock around routing was held. The router is full as its rate nears 1.", &d.held)
	seconds("lock_waited_seconds_total", "Time that requests and batches waited for that lock, summed. Its rate is how many wait on average.", &d.waited)
	factory.NewGaugeFunc(prometheus.GaugeOpts(opts("answers_waiting", "Finished requests whose responses have yet to be written.")),
		func() float64 { return float64(d.answerer.light.Len() + d.answerer.heavy.Len()) })
	return metrics{
		shed:    factory.NewCounter(prometheus.CounterOpts(opts("shed_total", "Requests for hot keys refused here, on their leaders' word."))),
		banned:  factory.NewCounter(prometheus.CounterOpts(opts("banned_total", "Shed writes that a ban covered, so that their leaders weren't asked."))),
		streams: factory.NewGauge(prometheus.GaugeOpts(opts("node_streams", "Open streams to storage nodes."))),
	}
}
