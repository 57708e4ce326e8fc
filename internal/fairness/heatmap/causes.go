package heatmap

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// A Cause tells an operator why requests are refused, and what to do.
type Cause struct{ Limit, Text string }

var causes = []Cause{
	wire.Limit_LIMIT_REPLICAS: {"replicas", "replicas can't keep up with the work that was admitted. Look for a node that is short of CPU, has a slow disk or link, or is being refilled"},
	wire.Limit_LIMIT_CEILING:  {"ceiling", "a partition is at its ceiling. It splits unless it holds a single key, or reshaping is off"},
	wire.Limit_LIMIT_BUDGET:   {"budget", "the table's budget has no tokens for them. If that lasts, raise the budget"},
	wire.Limit_LIMIT_NODE:     {"node", "a node is short of CPU or bandwidth, so the hottest keys give way. Add nodes or cores"},
	wire.Limit_LIMIT_INDEX:    {"index", "a global index is too far behind. Look at its keys and its budget"},
	wire.Limit_LIMIT_DISK:     {"disk", "disks are full. Add nodes, or delete data"},
}

func mergeCauses(reports []*wire.HeatReport) []Cause {
	merged := []Cause{}
	for limit, cause := range causes {
		if slices.ContainsFunc(reports, func(r *wire.HeatReport) bool { return slices.Contains(r.Limits, wire.Limit(limit)) }) {
			merged = append(merged, cause)
		}
	}
	return merged
}
