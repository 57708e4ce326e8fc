// Command heatsink-lab holds the tools that break a Heatsink cluster on purpose, or time its calls. A production machine needs none of them.
package main

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/flags"
	"heatsink/internal/lab/calls"
	"heatsink/internal/lab/scale"
	"heatsink/internal/lab/scorecard"
	"heatsink/internal/lab/torture"
	"heatsink/internal/sys/observe"
)

// cli takes nothing from the environment: an operator's shell names the cluster
// that they look after, and that must not aim faults or a flood at it.
type cli struct {
	flags.Once
	observe.Logging `embed:""`

	Torture   tortureCmd   `cmd:"" help:"Break a cluster under load, and check what its clients saw against every promise."`
	Scorecard scorecardCmd `cmd:"" help:"Play many shapes of surge in the simulation, and show what each does to bystanders."`
	Calls     callsCmd     `cmd:"" help:"Time each call through the AWS SDK, with small and large items, beside its floor."`
	Scale     scaleCmd     `cmd:"" help:"Measure one real role at production's size, among stand-ins for the others."`
}

type tortureCmd struct {
	torture.Config `embed:""`
}

func (c *tortureCmd) Run(ctx context.Context) error { return torture.Run(ctx, c.Config, os.Stdout) }

type scorecardCmd struct {
	scorecard.Config `embed:""`
}

func (c *scorecardCmd) Run(ctx context.Context) error { return scorecard.Run(ctx, c.Config, os.Stdout) }

type callsCmd struct {
	calls.Config `embed:""`
}

func (c *callsCmd) Run(ctx context.Context) error { return calls.Run(ctx, c.Config, os.Stdout) }

type scaleCmd struct {
	Router  scaleRouterCmd  `cmd:"" help:"Load a real router in front of stand-in nodes."`
	Control scaleControlCmd `cmd:"" help:"Put real control through routers' starts, open consoles, a failover and an outage."`
}

type scaleRouterCmd struct {
	scale.RouterConfig `embed:""`
}

func (c *scaleRouterCmd) Run(ctx context.Context) error {
	return scale.RunRouter(ctx, c.RouterConfig, os.Stdout)
}

type scaleControlCmd struct {
	scale.ControlConfig `embed:""`
}

func (c *scaleControlCmd) Run(ctx context.Context) error {
	return scale.RunControl(ctx, c.ControlConfig, os.Stdout)
}

func main() {
	var commands cli
	command := kong.Parse(&commands,
		kong.Name("heatsink-lab"),
		kong.Description("Tools that break a Heatsink cluster on purpose, or time its calls."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.ShortUsageOnError(),
	)
	slog.SetDefault(commands.Logger(os.Stderr))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	command.BindTo(ctx, (*context.Context)(nil))
	command.FatalIfErrorf(command.Run())
}
