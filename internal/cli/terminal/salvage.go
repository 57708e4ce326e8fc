package terminal

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// Salvage brings partitions back from their last replicas.
type Salvage struct {
	AcceptLoss []string `help:"Salvage this table, and accept that it may lose its latest writes." env:"-" placeholder:"TABLE"`
	Direct     `embed:""`
}

const salvageWarning = `A partition's last replica may lack its latest acknowledged writes, and their request IDs. If one of the other disks can be brought back, do that instead: afterwards its replicas would be deleted.`

// Help is shown by --help.
func (*Salvage) Help() string {
	return `Without --accept-loss it only lists the partitions that have two disks replaced or declared lost. It needs control, and three running nodes. ` + salvageWarning
}

// Run runs the command.
func (c *Salvage) Run(ctx context.Context, cli *kong.Context) error {
	if err := c.load(); err != nil {
		return err
	}
	s, err := c.survey(ctx, cli.Stdout)
	if err != nil {
		return err
	}
	elected := s.those((*wire.DiskTrusted).GetElected)
	if len(elected) == 0 {
		return errors.New("nothing was done, since no control process is elected")
	}
	before, left, err := c.salvage(ctx, elected[0])
	if err == nil && len(c.AcceptLoss) > 0 && (len(left) < len(before) || !slices.ContainsFunc(left, c.chosen)) { // or an earlier run has salvaged them
		err = c.reroute(ctx, elected[0])
	}
	if err != nil {
		return errors.New(status.Convert(err).Message())
	}
	var tables []string
	for _, p := range left {
		state := "has its last replica on " + p.Survivor
		if p.Obstacle != "" {
			state = "can't be salvaged: " + p.Obstacle
		}
		fmt.Fprintf(cli.Stdout, "%s %016x-%016x %s\n", p.Table, p.First, p.Last, state)
		tables = append(tables, p.Table)
	}
	switch {
	case len(before) == 0:
		fmt.Fprintln(cli.Stdout, `No partition has lost two disks. If a node that is down will never return, run "heatsink declare-lost" first.`)
	case len(c.AcceptLoss) == 0:
		return errors.New("nothing was done. " + salvageWarning + "\n" + tablesAtRisk(tables) + "\nTo go ahead, add --accept-loss TABLE for each")
	case slices.ContainsFunc(left, c.chosen):
		return errors.New("some partitions have not been salvaged")
	default:
		fmt.Fprintf(cli.Stdout, "Salvaged %d partitions. Their tables' global indexes may still show lost writes, so delete those and create them again.\n", len(before)-len(left))
	}
	return nil
}

func (c *Salvage) chosen(p *wire.LostPartition) bool { return slices.Contains(c.AcceptLoss, p.Table) }

// salvage gives the order once, and waits for its effect.
func (c *Salvage) salvage(ctx context.Context, control string) (before, left []*wire.LostPartition, _ error) {
	underWay := func(p *wire.LostPartition) bool { return c.chosen(p) && p.Obstacle == "" }
	lost, err := callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, &wire.SalvageOrders{Tables: c.AcceptLoss})
	before = lost.GetPartitions()
	for began := time.Now(); err == nil && slices.ContainsFunc(lost.Partitions, underWay) && time.Since(began) < longPatience; {
		if err = sleep(ctx, askAgainAfter); err == nil {
			lost, err = callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, &wire.SalvageOrders{})
		}
	}
	return before, lost.GetPartitions(), err
}

// reroute returns once no router would send the tables' requests to the lost nodes.
func (c *Salvage) reroute(ctx context.Context, control string) error {
	answer, err := callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, &wire.SalvageOrders{Reroute: c.AcceptLoss})
	cursor := answer.GetReroutedAt()
	for began := time.Now(); err == nil; {
		maps.DeleteFunc(answer.Routers, func(_ string, reached uint64) bool { return reached >= cursor })
		if len(answer.Routers) == 0 {
			return nil
		}
		if time.Since(began) > longPatience {
			return fmt.Errorf("these routers may still use the lost nodes: %v. Bring them back, or stop and remove them, and run this again", slices.Sorted(maps.Keys(answer.Routers)))
		}
		if err = sleep(ctx, askAgainAfter); err == nil {
			answer, err = callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, &wire.SalvageOrders{})
		}
	}
	return err
}
