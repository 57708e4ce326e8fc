package terminal

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/alecthomas/kong"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	control "heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

// Found begins a new cluster.
type Found struct {
	Secrets string   `help:"The folder that \"heatsink init\" wrote, or the operator's part of it." required:"" placeholder:"DIR"`
	Control []string `help:"The advertised addresses of all control processes." required:"" placeholder:"HOST:PORT"`
	Nodes   uint32   `help:"How many nodes you have started: wait for them all. By default it waits for three, and gives any others 6 s." placeholder:"N" env:"-"`
}

// Help is shown by --help.
func (*Found) Help() string {
	return `Run it once, by hand, before or after starting the processes. It waits for control and three nodes, and ends once the cluster exists. It fails, and changes nothing, if the cluster was founded before or a node that reports has been in one. Never run it to recover a cluster, or from a unit or a hook: if only emptied machines are up, it founds a second cluster, which lacks the first one's tables and keys.`
}

// Run runs the command.
func (c *Found) Run(ctx context.Context, cli *kong.Context) error {
	config, err := operatorTLS(c.Secrets)
	if err != nil {
		return err
	}
	elected, err := control.Dial(c.Control, config)
	if err != nil {
		return err
	}
	defer elected.Close()
	return found(ctx, cli.Stdout, wire.NewOperatorClient(elected), &wire.FoundRequest{Nodes: c.Nodes})
}

// found tries until control has decided. Every try has one origin, so that a lost answer doesn't pass for an earlier founding.
func found(ctx context.Context, out io.Writer, operator wire.OperatorClient, request *wire.FoundRequest) error {
	ctx = control.WithOrigin(ctx, &wire.Origin{Id: []byte(rand.Text())})
	for said := ""; ; {
		try, cancel := context.WithTimeout(ctx, directTimeout)
		_, err := operator.Found(try, request)
		cancel()
		switch why := strings.TrimPrefix(status.Convert(err).Message(), "control is unavailable: "); {
		case err == nil:
			fmt.Fprintln(out, "The cluster is founded.")
			return nil
		case ctx.Err() != nil:
			return errors.New("interrupted, and the cluster may not have been founded. Run this again")
		case status.Code(err) == codes.Unimplemented:
			return errors.New("control runs an earlier release, whose clusters count as founded, and nothing was changed")
		case status.Code(err) != codes.Unavailable:
			return errors.New(why)
		case why != said:
			said = why
			fmt.Fprintln(out, "Waiting:", why)
		}
	}
}
