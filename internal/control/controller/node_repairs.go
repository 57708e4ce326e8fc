package controller

import (
	"math"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// describeRepairs says when the partitions that have two replicas will have three again, if no node returns.
func (ns *nodeSet) describeRepairs(now time.Duration, partitions uint32) *wire.Repairs {
	var wait time.Duration
	for address, n := range ns.byAddress {
		if n.condition == placement.Silent && ns.placement.Usage(address).Replicas > 0 {
			wait = max(wait, ns.graceEnds(n)-now)
		}
	}
	outlook := ns.placement.Outlook()
	r := &wire.Repairs{Partitions: partitions, Bytes: outlook.Bytes, Obstacle: outlook.Obstacle, WaitSeconds: uint32(math.Ceil(wait.Seconds()))}
	if r.Obstacle == "" {
		r.EndSeconds = uint32(max(1, math.Ceil((wait + outlook.Takes).Seconds())))
	}
	return r
}
