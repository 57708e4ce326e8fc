package controller

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// maxReplicasOnANode take about 1 GiB while they are idle, which is half of what a node may use beside its cache.
const maxReplicasOnANode = 50_000

// everyTable stands for the whole cluster in the sums of usage.
var everyTable = &wire.AccessKey{Tables: []string{"*"}}

// calledFor returns the partitions that a table's budgets and tags come to.
func (p Policy) calledFor(meta *wire.Table) uint64 {
	return eventualPartitions(meta, p.settings(meta), 0)
}

func eventualPartitions(meta *wire.Table, settings *wire.Settings, bytes int64) uint64 {
	n := initialPartitions(meta, settings, bytes)
	return uint64(n) * split.EventualPartitions(settings, 1/float64(n))
}

// boundTable holds a table and its global indexes, taken together, to MaxPartitions. One that is over it may do whatever doesn't add to that.
func (l *Limits) boundTable(policy Policy, changes []plannedChange) error {
	var before, after uint64
	for _, c := range changes {
		after += policy.calledFor(c.next)
		if l.tables.holds(c.table) {
			before += policy.calledFor(c.Table)
		}
	}
	if after > max(before, MaxPartitions) {
		return status.Errorf(codes.ResourceExhausted, "the table and its global indexes would have %d partitions, and the limit is %d in all: "+
			"lower their budgets, or the tag %s, which applies to each index too", after, MaxPartitions, partitionsTag)
	}
	return nil
}

// boundCluster checks that the nodes can hold the partitions that a change adds, whoever asks.
func (l *Limits) boundCluster(before, after *wire.Usage) error {
	if after.Partitions <= before.Partitions {
		return nil
	}
	room, more := uint64(l.placement.Capacity(maxReplicasOnANode)), after.Partitions-before.Partitions
	switch used := l.tallies.usage(everyTable).Partitions; {
	case used+more > room:
		return status.Errorf(codes.ResourceExhausted, "the cluster has no room for %d more partitions, at %d replicas on a node: add nodes, or delete tables", more, maxReplicasOnANode)
	case used+l.leftovers.usage(everyTable).Partitions+more > room:
		return status.Error(codes.Unavailable, "the nodes have no room for more partitions until they have dropped some deleted tables")
	}
	return nil
}
