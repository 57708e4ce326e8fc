package terminal

import (
	"context"
	"errors"
	"time"

	"heatsink/internal/router/inspect"
	"heatsink/internal/sys/wait"
)

// probeAfter is how long control may take before the router is asked what it knows itself.
const probeAfter = 750 * time.Millisecond

var errNoMajority = errors.New("most control processes are waiting, or don't answer the router. Its known tables are still served, but nothing can be changed or repaired")

// describeOrProbe is describeCluster, unless control has no majority. Then it shows what the router and the nodes know, and fails.
// It waits out an election, since that soon ends.
func (a *Access) describeOrProbe(ctx context.Context) (inspect.Cluster, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	var probe inspect.Probe
	go func() {
		for wait.For(ctx, probeAfter) {
			if a.call(ctx, inspect.ProbeCluster, object{}, &probe) == nil && !probe.ControlHasMajority {
				giveUp(errNoMajority)
				return
			}
		}
	}()
	var cluster inspect.Cluster
	described := make(chan error, 1)
	go func() {
		var err error
		cluster, err = a.describeCluster(ctx)
		described <- err
	}()
	select {
	case err := <-described:
		if ctx.Err() == nil {
			return cluster, err
		}
	case <-ctx.Done():
	}
	if context.Cause(ctx) != errNoMajority {
		return inspect.Cluster{}, ctx.Err()
	}
	return inspect.Cluster{}, errors.Join(a.show(probe, func(p *page) { showProbe(p, probe) }), errNoMajority)
}

func showProbe(p *page, probe inspect.Probe) {
	p.line("Health:      control has no majority. This is what one router and the nodes know")
	p.line("Requests:    %.0f served, %.0f refused and %.0f unavailable a second, through this router", probe.Traffic.Served, probe.Traffic.Refused, probe.Traffic.Unavailable)
	showTraffic(p, probe.Traffic, "/S")
	p.line("\nCONTROL\tSTATE\tNOTE")
	for _, c := range probe.Controls {
		p.row(c.Address, c.State, c.Waiting)
	}
	p.line("\nNODE\tSTATE\tREPLICAS\tLEADERS\tLEADERLESS\tNOTE")
	for _, n := range probe.Nodes {
		p.row(n.Address, n.State, n.Replicas, n.Leaders, n.Leaderless, n.Waiting)
	}
}
