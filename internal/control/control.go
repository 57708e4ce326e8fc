// Package control is the control role: a member of the catalog which, while it is
// elected, answers for tables, keys and nodes, and steers the storage nodes.
//
// The decisions are in packages controller and placement. Here are their goroutines and sockets:
// the service takes calls, a leader runs the controller for one term and commits what it
// decides, and a sender carries its commands to the nodes.
package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"heatsink/internal/control/backups"
	"heatsink/internal/control/catalog"
	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/listen"
	"heatsink/internal/sys/mark"
	"heatsink/internal/sys/observe"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/stderr"
	"heatsink/internal/sys/wait"
)

// Config holds the flags of `heatsink control`.
type Config struct {
	Secrets   string   `required:"" placeholder:"DIR" help:"The folder that \"heatsink init\" wrote, or control's part of it."`
	Listen    string   `required:"" placeholder:"HOST:PORT" help:"Listen here, and on the next port."`
	Advertise string   `placeholder:"HOST:PORT" help:"Where others reach this process (default: --listen)."`
	Dir       string   `required:"" placeholder:"DIR" help:"Keep the catalog here."`
	Control   []string `required:"" placeholder:"HOST:PORT" help:"The advertised addresses of all control processes: 1, 3 or 5."`
	// Backups lets tables be backed up and restored. It is off by default because only the operator knows a place that control and
	// every node reach. Set it for any data that must outlive the cluster, or a mistake. That gain has no figure; the cost has: while
	// backups ran, bystanders' p99 was about twice its calm value. See journal/backups.md.
	Backups   string        `placeholder:"URL" help:"Where backups go: file:///PATH, a folder that control and every node share, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME."`
	ShipEvery time.Duration `default:"1m" help:"How often the changes of tables with point-in-time recovery go to --backups. Each time costs every partition of theirs a log entry."`
	// Exports lets tables be exported and imported. It is empty by default because any table's admin can then read and write there.
	// List a place when other systems need a table's items, or have items to give. See journal/exports-and-imports.md.
	Exports []string `placeholder:"URL" help:"The places that exports and imports may use, in the form of --backups. A caller's S3Bucket is a bucket's name, or the last part of a folder's."`

	TableMetrics int `default:"20" help:"How many of the busiest tables, and of those worst off, get metrics of their own. With 0, no metric names a table."`

	Schedule          backups.Schedule `embed:"" prefix:"backup-"`
	Mark              mark.Config      `embed:""`
	controller.Policy `embed:""`
	observe.Config    `embed:""`
}

// Run runs a control process until the context ends.
func Run(ctx context.Context, cfg Config) error {
	cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listen)
	if cfg.Ceiling == 0 || cfg.SplitBytes == 0 {
		return errors.New("--ceiling and --split-bytes must be at least 1")
	}
	if cfg.ShipEvery < 100*time.Millisecond || cfg.ShipEvery > time.Minute {
		return errors.New("--ship-every must be from 100ms to 1m")
	}
	if err := cfg.Schedule.Check(cfg.Backups); err != nil {
		return err
	}
	keys, err := secrets.Load(cfg.Secrets, secrets.Control)
	if err != nil {
		return err
	}
	store, err := backups.OpenStore(ctx, cfg.Backups)
	if err != nil {
		return fmt.Errorf("--backups: %w", err)
	}
	places, err := backups.OpenPlaces(ctx, cfg.Exports, cfg.Backups)
	if err != nil {
		return fmt.Errorf("--exports: %w", err)
	}
	listener, err := listen.TCP(cfg.Listen, listen.ForMembers())
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer func() { _ = listener.Close() }() // the server may have closed it
	if err := catalog.Claim(keys, cfg.Dir); err != nil {
		return err
	}
	if err := cfg.Mark.Prepare(cfg.Dir); err != nil {
		return err
	}
	relay := new(relay)
	server := link.NewServer(link.AsOneOf(cfg.Control, cfg.Advertise, keys.TLS(secrets.Roles...)), grpc.ChainUnaryInterceptor(relay.intercept)) // after link's checks
	member, err := catalog.New(catalog.Config{
		Dir: cfg.Dir, Listen: cfg.Listen, Advertise: cfg.Advertise, Controls: cfg.Control, Secrets: keys,
		Mark: cfg.Mark.Path(keys.ClusterID, cfg.Advertise), Remedy: func() string { return link.Remedy(secrets.OperatorFolder(cfg.Secrets), cfg.Advertise) }, StartAfresh: abandonEtcd,
	}, server)
	if err != nil {
		return err
	}
	obs, err := observe.Start(cfg.Config)
	if err != nil {
		return err
	}
	defer func() { _ = obs.Close() }() // it holds only sockets
	elected, err := client.Dial(cfg.Control, keys.TLS(secrets.Control))
	if err != nil {
		return err
	}
	defer func() { _ = elected.Close() }() // likewise

	s := &service{cfg: cfg, time: newTimekeeper(), secrets: keys, member: member, peers: elected, backups: store, places: places, level: client.KeepLevel(keys.Folder(cfg.Dir))}
	relay.service = s
	s.usage = newUsageFolder(s)
	wire.RegisterUsageFilesServer(server, s.usage)
	wire.RegisterControlServer(server, s)
	wire.RegisterRelayServer(server, relay)
	wire.RegisterOperatorServer(server, s)
	s.metrics = newMetrics(obs.Registry, s)
	revision := keys.Revision() // etcd's, which lasts for this run
	obs.Registry.MustRegister(observe.SecretsRevision(func() int64 { return revision }))
	var filler usageFiller
	whole := func() error { return elected.Explain(cmp.Or(s.ready(), filler.lack())) }
	obs.SetReady(func() error { return elected.Explain(cmp.Or(s.ready(), filler.ready())) })
	slog.Info("control is listening", "address", cfg.Advertise, "cluster", keys.ClusterID)

	run, stop := context.WithCancel(ctx)
	var rotated bool
	var running sync.WaitGroup
	running.Go(func() { err = server.Serve(listener); stop() })
	running.Go(func() { member.Lead(run, s.serveTerm) })
	running.Go(func() { rotated = awaitRotation(run, cfg, keys); stop() })
	running.Go(func() {
		client.Reporter{Role: wire.Process_CONTROL, Address: cfg.Advertise, Ready: whole, Level: s.level}.Run(run, elected)
	})
	running.Go(func() { s.level.Run(run) })
	running.Go(func() { filler.run(run, s) })
	outgrown := s.level.While(run, func(ctx context.Context) error { member.Run(ctx); return nil })
	stop()
	server.Stop()
	running.Wait()
	if rotated && ctx.Err() == nil {
		slog.Info("starting afresh, with the new certificates")
		return startAfresh()
	}
	return cmp.Or(outgrown, err)
}

// restartGap keeps apart the restarts of control processes whose secrets change at the same moment.
const restartGap = 2 * time.Second

// awaitRotation reports whether the certificates have changed, and it is this process's turn to restart.
// It must, since etcd reads only at its start which authorities to trust.
func awaitRotation(ctx context.Context, cfg Config, keys *secrets.Secrets) bool {
	turn := slices.Index(slices.Sorted(slices.Values(cfg.Control)), cfg.Advertise)
	return keys.Next(ctx) && wait.For(ctx, time.Duration(turn)*restartGap)
}

// abandonEtcd starts afresh, to resume once the disk allows.
func abandonEtcd(why string) {
	slog.Error(why + "; starting afresh")
	time.Sleep(time.Second) // a disk can seem to have room and still refuse writes
	slog.Error("could not start afresh", "err", startAfresh())
}

// startAfresh replaces the process with a new run of itself, and returns only if it can't.
// To the catalog that is a crash and a restart, and those are safe at any moment.
func startAfresh() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	stderr.Log.Flush()
	return syscall.Exec(program, os.Args, os.Environ())
}
