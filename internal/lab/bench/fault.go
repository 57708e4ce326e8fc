package bench

import (
	"context"
	"fmt"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
)

// The ways in which a node can be made to fail.
const (
	noFault = "none"
	crash   = "crash" // SIGKILL: its connections are reset at once
	pause   = "pause" // SIGSTOP: it falls silent
	cut     = "cut"   // it runs on, but nothing reaches it or leaves it
)

// strike makes the leader of a hash in the trial's first table fail at a given time, and returns it.
// It returns nil if the context ends first.
func (r *rig) strike(ctx context.Context, clock clock, t *trial, fault string, hash client.Hash, at time.Duration) (*cluster.Member, error) {
	if !clock.waitUntil(ctx, at-mapPoll) {
		return nil, nil
	}
	partitions, err := r.Partitions(ctx, t.Tables[0].Name)
	if err != nil {
		return nil, err
	}
	t.Victim = partitions[partitionMap{Partitions: partitions}.find(hash)].Leader
	victim := r.members.MemberAt(t.Victim)
	if victim == nil {
		return nil, fmt.Errorf("no node can be struck: the partition's leader is given as %q", t.Victim)
	}
	clock.waitUntil(ctx, at)
	t.FaultAt = clock.now()
	switch fault {
	case crash:
		victim.Kill()
	case pause:
		victim.Pause()
	case cut:
		r.isolate(victim)
	}
	return victim, nil
}
