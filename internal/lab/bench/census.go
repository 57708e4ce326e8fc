package bench

import (
	"context"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// scrapes is how many members are asked for their metrics at once.
const scrapes = 16

// A chore is work that members do for each other, and not for a client. It is named by its series in /metrics.
type chore struct{ heading, series string }

// Counters are given as rates a second, and gauges as they stand at the end.
var chores = []chore{
	{"pings", `heatsink_node_sent_total{kind="ping"}`},
	{"Raft messages", `heatsink_node_sent_total{kind="replication"}`},
	{"pool messages", `heatsink_node_sent_total{kind="pool"}`},
	{"partitions reported", "heatsink_control_partitions_reported_total"},
	{"catalog writes", "heatsink_control_catalog_writes_total"},
	{"maps fetched", "heatsink_control_maps_fetched_total"},
	{"probes", "heatsink_router_probes_total"},
	{"elections", "heatsink_node_elections_total"},
	{"peers watched", "heatsink_node_peers_alive"},
	{"routers' streams", "heatsink_router_node_streams"},
}

func (c chore) isCounter() bool { return strings.Contains(c.series, "_total") }

// A reading is one process's series.
type reading map[string]float64

// startCensus returns a function that gives the whole cluster's chores since, by heading.
// A process that has started meanwhile counts from zero, and one that has ended is left out.
func (r *rig) startCensus(ctx context.Context) func() map[string]float64 {
	began, before := time.Now(), r.readAll(ctx)
	return func() map[string]float64 {
		seconds, census := time.Since(began).Seconds(), map[string]float64{}
		for pid, after := range r.readAll(ctx) {
			for _, c := range chores {
				if c.isCounter() {
					census[c.heading] += (after[c.series] - before[pid][c.series]) / seconds
				} else {
					census[c.heading] += after[c.series]
				}
			}
		}
		return census
	}
}

// readAll returns the readings of the members that answer, by process ID.
func (r *rig) readAll(ctx context.Context) map[int]reading {
	var (
		mu       sync.Mutex
		group    errgroup.Group
		readings = map[int]reading{}
	)
	group.SetLimit(scrapes)
	for _, m := range r.members.Members() {
		group.Go(func() error {
			if read, err := m.Scrape(ctx); err == nil {
				mu.Lock()
				defer mu.Unlock()
				readings[m.Pid()] = read
			}
			return nil
		})
	}
	_ = group.Wait()
	return readings
}
