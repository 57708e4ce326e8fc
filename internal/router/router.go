// Package router is the role that clients talk to. It has no state of its own:
// it joins the front door (package dynamo) to the partitions' leaders (package
// dispatch), and caches what control knows of tables and access keys.
package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/router/admin"
	"heatsink/internal/router/console"
	"heatsink/internal/router/dispatch"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/evloop"
	"heatsink/internal/sys/observe"
	"heatsink/internal/sys/secrets"
)

// Config is a router's command line.
type Config struct {
	Secrets   string   `required:"" help:"The folder that \"heatsink init\" wrote, or the routers' part of it." placeholder:"DIR"`
	Listen    string   `required:"" help:"Serve DynamoDB's protocol here." placeholder:"HOST:PORT"`
	Advertise string   `help:"The address that clients use, if it isn't --listen." placeholder:"HOST:PORT"`
	Control   []string `required:"" help:"The advertised addresses of all control processes." placeholder:"HOST:PORT"`

	Door    dynamo.Config  `embed:""`
	Observe observe.Config `embed:""`
}

// Run serves until ctx ends, and returns once the requests in hand have been answered.
func Run(ctx context.Context, cfg Config) error {
	cluster, err := secrets.Load(cfg.Secrets, secrets.Router)
	if err != nil {
		return err
	}
	obs, err := observe.Start(cfg.Observe)
	if err != nil {
		return err
	}
	defer obs.Close()
	control, err := client.Dial(cfg.Control, cluster.TLS(secrets.Control))
	if err != nil {
		return err
	}
	defer control.Close()

	// Everything behind the front door outlives it, so that it can drain.
	behind, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	go cluster.Follow(behind)
	keeper := client.KeepLevel(nil)
	cores := cmp.Or(cfg.Door.Cores, runtime.GOMAXPROCS(0))
	// Beyond four, every other core is left to new connections and costly requests. A smaller router needs all of its cores at its peak.
	if cfg.Door.Loops, err = evloop.Start(cores - max(0, cores-4)/2); err != nil {
		return err
	}
	defer cfg.Door.Loops.Close()
	network := levelled{dispatch.NewNetwork(behind, cluster.TLS(secrets.Node)), keeper}
	dispatcher := dispatch.New(behind, network, dispatch.Options{Loops: cfg.Door.Loops, Gate: keeper.Gate, Registry: obs.Registry})
	backend := newBackend(behind, control, dispatcher)
	backend.keys.explain = control.Explain
	go backend.preload(behind)
	door, err := dynamo.NewServer(cfg.Door, backend, obs.Registry)
	if err != nil {
		return err
	}
	admin.AddCalls(door, backend)
	inspect.AddCalls(door, backend)
	recent := &recentTraffic{source: backend.takeTraffic, since: time.Now()}
	inspect.Prober{Controls: control.Probe, Nodes: dispatcher.Health, Traffic: recent.rates}.AddCall(door)
	listener, err := net.Listen("tcp", cfg.Listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	obs.Registry.MustRegister(observe.Condition("heatsink_router_out_of_touch", "1 while control doesn't answer.", backend.outOfTouch.Load))
	obs.Registry.MustRegister(observe.ClockSkew(backend.date.Skew), observe.SecretsRevision(cluster.Revision))
	aside := &aside{disperse: door.Disperse}
	go dispatcher.LogSetbacks(behind)
	go dispatcher.WatchReach(behind, func(cutOff bool) { aside.look(cutOff, backend.outOfTouch.Load()) })
	ready := func() error {
		if ctx.Err() != nil {
			return errStopping
		}
		return cmp.Or(backend.readyForTraffic(), aside.ready())
	}
	obs.SetReady(ready)
	door.Mount(answeringHealthChecks(console.New(door, backend, backend.date.Now), ready))
	address := nameOf(cmp.Or(cfg.Advertise, listener.Addr().String()))
	var reporting sync.WaitGroup
	reporting.Go(func() {
		client.Reporter{
			Role: wire.Process_ROUTER, Address: address, Ready: ready, Level: keeper, Traffic: recent.take,
			OutOfReach: dispatcher.OutOfReach, BadLinks: dispatcher.BadLinks, Cursor: backend.applied.Load, StreamLags: door.TakeStreamLags,
			Lateness: dispatcher.Lateness, CutOff: aside.cutOff.Load, StandAside: aside.hear,
		}.Run(behind, control)
	})
	reporting.Go(func() {
		client.UsageReporter{Address: address, Level: keeper.Gate, Date: backend.date.Now, Take: backend.meter.TakeUnits}.Run(behind, control)
	})
	defer func() { stop(); reporting.Wait() }()
	slog.Info("router listening", "address", address)
	return keeper.While(ctx, func(ctx context.Context) error { return door.Serve(ctx, listener) })
}
