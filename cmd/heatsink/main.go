// Command heatsink runs every part of a Heatsink cluster, and the tools that operate and measure one.
package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"heatsink/internal/cli/flags"
	"heatsink/internal/cli/terminal"
	"heatsink/internal/lab/bench"
	"heatsink/internal/sys/observe"
	"heatsink/internal/sys/stderr"
)

const description = `A partitioned, replicated key-value store in which a hot key costs only itself.
It speaks DynamoDB's protocol. To try it, run "heatsink dev".

Most flags can also be set in the environment: --access-key is HEATSINK_ACCESS_KEY.`

// cli is the whole command line. Each command's flags are the Config of the package that runs it.
type cli struct {
	flags.Once
	observe.Logging `embed:""`

	Dev     devCmd         `cmd:"" help:"Run a whole cluster on this machine."`
	Bench   bench.Commands `cmd:"" help:"Measure a cluster: one of its own, or one that is running."`
	Init    initCmd        `cmd:"" help:"Make the certificates and the first access key of a new cluster."`
	Secrets secretsCmd     `cmd:"" help:"Give each role only its own certificate, and rotate them."`
	Control controlCmd     `cmd:"" help:"Run a control process: the catalog of tables, keys and nodes, and placement."`
	Found   terminal.Found `cmd:"" help:"Found a new cluster, once. It serves nothing until then."`
	Node    nodeCmd        `cmd:"" help:"Run a storage node."`
	Router  routerCmd      `cmd:"" help:"Run a router: the stateless process that clients talk to."`
	Version versionCmd     `cmd:"" help:"Print the version of this binary."`

	Operate terminal.Commands `embed:"" group:"For a running cluster:"`
}

func main() {
	var commands cli
	command := kong.Parse(&commands,
		kong.Name("heatsink"),
		kong.Description(description),
		kong.DefaultEnvars("HEATSINK"),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, FlagsLast: true}),
		kong.ShortUsageOnError(),
		kong.Bind(bench.Heatsink),
	)
	slog.SetDefault(commands.Logger(stderr.Log))
	command.Stderr, command.Exit = stderr.Log, stderr.Exit
	defer stderr.Log.Flush()
	command.FatalIfErrorf(checkEncoding(command.Args))

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a graceful stop. After it, a second one ends the process at once.
	context.AfterFunc(ctx, stop)
	command.BindTo(ctx, (*context.Context)(nil))
	command.FatalIfErrorf(command.Run())
}

// checkEncoding rejects what the parser would silently alter. It replaces bytes that aren't UTF-8, so a command would act on another key or file.
func checkEncoding(args []string) error {
	for i, arg := range args {
		if !utf8.ValidString(arg) {
			return fmt.Errorf("argument %d isn't UTF-8: check the encoding of your terminal or script", i+1) // not quoted, since it may be a secret
		}
	}
	return nil
}
