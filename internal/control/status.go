package control

import (
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// After it has described the cluster, control rests for statusRest times as long as that held the controller.
// So any number of consoles take a bounded part of its time. It rests no longer than longestStatusRest, which keeps their answers
// within their second, unless the nodes' reports would then have too little: while nodes come and go, each census counts every partition.
const statusRest, leastStatusRest, longestStatusRest = 30, 4, 600 * time.Millisecond

// takeCensus lets other calls have their turns between its parts. It returns how long it has held the controller.
func (l *leader) takeCensus() (c *controller.Census, took time.Duration) {
	for more := true; more; {
		l.with(func(s *controller.Controller, now time.Duration) {
			began := time.Now()
			if c == nil {
				c = controller.NewCensus(s)
			}
			more = c.Count(now)
			took += time.Since(began)
		})
	}
	return c, took
}

// describeCluster is the work that calls of DescribeCluster share.
func (s *service) describeCluster(l *leader) (_ *wire.ClusterStatus, rest time.Duration, _ error) {
	census, took := l.takeCensus()
	cluster, err := decide(l.ctx, l, func(_ *controller.Controller, now time.Duration) (*wire.ClusterStatus, error) {
		began := time.Now()
		cluster := census.Status(now)
		cluster.Elected, cluster.Controls, cluster.BackupsHeldUp = s.cfg.Advertise, s.cfg.Control, append(l.sets.HeldUp(), l.shipper.HeldUp()...)
		cluster.ExpiryLateSeconds = uint64(s.time.lateness() / time.Second)
		cluster.ClockDisputedMs = s.time.clusterClock().Disputed.Milliseconds()
		took += time.Since(began)
		return cluster, nil
	})
	return cluster, max(leastStatusRest*took, min(statusRest*took, longestStatusRest)), err
}
