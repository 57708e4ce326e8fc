package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// streamsListed is how many of the largest streams ClusterStatus has, and how many of those that are read furthest behind.
	streamsListed = 10
	// A lag stands for lagMemory, unless a larger one is heard. Consumers that poll less often than that come and go.
	lagMemory = 30 * time.Second
)

// streamLags has how far behind each table's consumers are, by its name, as routers have lately reported.
type streamLags map[string]streamLag

type streamLag struct {
	ms uint64
	at time.Duration
}

func (lags streamLags) hear(now time.Duration, reported map[string]uint64) {
	for table, ms := range reported {
		if was := lags[table]; ms >= was.ms || now-was.at >= lagMemory/2 {
			lags[table] = streamLag{ms, now}
		}
	}
}

func (lags streamLags) review(now time.Duration) {
	maps.DeleteFunc(lags, func(_ string, lag streamLag) bool { return now-lag.at > lagMemory })
}

func (t *table) streamStatus(lags streamLags) *wire.StreamStatus {
	status := &wire.StreamStatus{Table: t.Table.Name, KeepS: t.Settings.History.GetKeepS()}
	for p := range t.all() {
		status.Bytes += p.historyBytes
	}
	if lag, read := lags[t.Table.Name]; read {
		status.BehindMs = &lag.ms
	}
	return status
}

// crowdedNodes counts, by table, the nodes whose disks its streams are filling.
func crowdedNodes(now time.Duration, nodes *nodeSet, tables *tableSet) map[string]uint32 {
	counts := map[string]uint32{}
	for _, n := range nodes.byAddress {
		for _, id := range n.crowdedBy {
			if t := tables.byID[id]; t != nil && n.up(now) {
				counts[t.Table.Name]++
			}
		}
	}
	return counts
}

// notableStreams returns those that are to be listed: first any that fill disks, and then the largest.
func notableStreams(all []*wire.StreamStatus, crowded map[string]uint32) []*wire.StreamStatus {
	for _, s := range all {
		s.CrowdedNodes = crowded[s.Table]
	}
	largestFirst := func(a, b *wire.StreamStatus) int {
		return cmp.Or(cmp.Compare(b.CrowdedNodes, a.CrowdedNodes), cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Table, b.Table))
	}
	slices.SortFunc(all, largestFirst)
	if len(all) > 2*streamsListed {
		slices.SortStableFunc(all[streamsListed:], func(a, b *wire.StreamStatus) int { return cmp.Compare(b.GetBehindMs(), a.GetBehindMs()) })
		all = all[:2*streamsListed]
		slices.SortFunc(all, largestFirst)
	}
	return all
}
