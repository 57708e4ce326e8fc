package bench

import (
	"context"
	"maps"
	"math"
	"strings"
	"sync"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/report"
)

// scrapeTimeout ends one round of readings before the next is due.
const scrapeTimeout = 900 * time.Millisecond

// Vitals are a cluster's own figures, summed over its members, with a value for each second of a trial.
// A counter, whose name has "_total" in it, gives its growth in that second.
type vitals map[string][]float64

// The names of vitals, besides the series of /metrics.
const (
	linkPackets, linkBytes, linkDrops = "link_packets_total", "link_bytes_total", "link_drops_total"

	electionsSeries, probesSeries = "heatsink_node_elections_total", "heatsink_router_probes_total"
	handoversSeries               = "heatsink_node_handovers_total"
	poolSeries                    = `heatsink_node_sent_total{kind="pool"}`
)

func cpuOf(role cluster.Role) string    { return string(role) + "_cpu_seconds_total" }
func memoryOf(role cluster.Role) string { return string(role) + "_memory_bytes" }

func (v vitals) note(name string, second int, value float64) {
	for len(v[name]) <= second {
		v[name] = append(v[name], 0)
	}
	v[name][second] += value
}

func (v vitals) add(other vitals) {
	for name, values := range other {
		for second, value := range values {
			v.note(name, second, value)
		}
	}
}

// during returns the seconds of a window, or one NaN if they weren't measured.
func (v vitals) during(name string, w window) spread {
	from, to := int(w.From/time.Second), min(int(w.To/time.Second), len(v[name]))
	if from >= to {
		return spread{math.NaN()}
	}
	return v[name][from:to]
}

// handovers is zero for a build that doesn't count them, so all its changes of leader are taken for elections.
func (v vitals) handovers(w window) float64 {
	if v[handoversSeries] == nil {
		return 0
	}
	return v.during(handoversSeries, w).sum()
}

// watchVitals reads the links, and the members at these addresses, once a second. Of their series it keeps the usual ones and the extra.
// A member that doesn't answer in time is taken not to have changed, so its counters' growth shows in a later second.
func watchVitals(t *trial, addresses, extra []string, site *cappedSite) script {
	var sources []func(context.Context) (reading, error)
	for _, address := range addresses {
		sources = append(sources, func(ctx context.Context) (reading, error) { return readMember(ctx, address, extra) })
	}
	for _, machine := range site.links() {
		sources = append(sources, func(context.Context) (reading, error) {
			traffic, err := machine.Traffic()
			if err != nil {
				return nil, err
			}
			return reading{linkPackets: traffic.Packets, linkBytes: traffic.Bytes, linkDrops: traffic.Drops}, nil
		})
	}
	t.Vitals = vitals{}
	return func(ctx context.Context, clock clock) error {
		var mu sync.Mutex
		var all sync.WaitGroup
		for _, read := range sources {
			all.Go(func() {
				seen := follow(ctx, clock, t.Plan.Duration, read)
				mu.Lock()
				defer mu.Unlock()
				t.Vitals.add(seen)
			})
		}
		all.Wait()
		return nil
	}
}

// follow reads one source just before each second ends, so that the last reading falls within the trial.
func follow(ctx context.Context, clock clock, length time.Duration, read func(context.Context) (reading, error)) vitals {
	const early = 20 * time.Millisecond
	seen := vitals{}
	var last reading
	for at := time.Duration(0); at <= length && clock.waitUntil(ctx, at-early); at += time.Second {
		patience, cancel := context.WithTimeout(context.WithoutCancel(ctx), scrapeTimeout)
		fresh, _ := read(patience)
		cancel()
		now := reading{} // a member that is stalled may give only some of its series, or none
		maps.Copy(now, last)
		maps.Copy(now, fresh)
		for name, before := range last {
			value := now[name]
			if strings.Contains(name, "_total") {
				value -= before
			}
			seen.note(name, int(at/time.Second)-1, value)
		}
		last = now
	}
	return seen
}

func readMember(ctx context.Context, address string, extra []string) (reading, error) {
	all, err := (&cluster.Member{Metrics: address}).Scrape(ctx)
	if err != nil {
		return nil, err
	}
	role := cluster.Control
	if _, ok := all["heatsink_node_peers_alive"]; ok {
		role = cluster.Node
	} else if _, ok := all["heatsink_router_out_of_touch"]; ok {
		role = cluster.Router
	}
	kept := reading{cpuOf(role): all["process_cpu_seconds_total"], memoryOf(role): all["process_resident_memory_bytes"]}
	for _, name := range append([]string{electionsSeries, handoversSeries, probesSeries, poolSeries}, extra...) {
		if value, ok := all[name]; ok {
			kept[name] = value
		}
	}
	return kept, nil
}

func vitalsCharts(t *trial, extra []string) []report.Chart {
	line := func(label, name string, unit float64) report.Series {
		return series(label, t.Plan.Duration, func(second window) float64 { return t.Vitals.during(name, second).sum() / unit })
	}
	charts := []report.Chart{
		chart("On the storage machines' links, a second", line("packets", linkPackets, 1), line("drops", linkDrops, 1), line("kB", linkBytes, 1e3)),
		chart("The members' own work, a second", line("probes", probesSeries, 1), line("pool", poolSeries, 1), line("elections", electionsSeries, 1)),
		chart("Cores", line("node-cpu", cpuOf(cluster.Node), 1), line("router-cpu", cpuOf(cluster.Router), 1), line("control-cpu", cpuOf(cluster.Control), 1)),
		chart("Resident memory", line("node-MB", memoryOf(cluster.Node), 1e6), line("router-MB", memoryOf(cluster.Router), 1e6)),
	}
	for _, name := range extra {
		charts = append(charts, chart(name, line(strings.TrimPrefix(name, "heatsink_"), name, 1)))
	}
	return charts
}
