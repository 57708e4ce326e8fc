// Command etcd runs Heatsink's benchmarks against a three-member etcd, with the
// same generators, checks, pinning and reports. It is a module of its own so
// that nobody who only runs the store has to build it.
//
//	go run . peak
//	go run . tournament
//
// etcd runs as it ships, with real syncs and linearizable reads, but with
// neither TLS nor authentication, both of which Heatsink pays for.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"heatsink/internal/lab/bench"
)

func main() {
	var commands struct {
		bench.Commands `embed:""`
		Member         member `cmd:"" hidden:""`
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(&commands,
		kong.Description("Heatsink's peak and tournament benchmarks, against etcd."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true}),
		kong.Bind(bench.Subject{Start: start, Driver: drive}),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	command.FatalIfErrorf(command.Run())
}
