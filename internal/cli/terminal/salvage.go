package terminal

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// Salvage brings partitions back from their last replicas.
type Salvage struct {
	AcceptLoss []string `help:"Salvage this table, and accept that it may lose its latest writes." env:"-" placeholder:"TABLE"`
	Doubts     string   `help:"The file for the writes that may or may not have been acknowledged." env:"-" default:"doubtful-writes.jsonl" placeholder:"FILE"`
	Keep       bool     `help:"Store those writes." env:"-" xor:"doubts"`
	Drop       bool     `help:"Discard those writes." env:"-" xor:"doubts"`
	Direct     `embed:""`
}

const salvageWarning = `A partition's last replica may lack its latest acknowledged writes, and their request IDs. If one of the other disks can be brought back, do that instead: afterwards its replicas would be deleted.`

// Help is shown by --help.
func (*Salvage) Help() string {
	return `Without --accept-loss it only lists the partitions that have two disks replaced or declared lost. If a last replica has logged writes that it doesn't know to be committed, it saves them to a file, and does nothing until you add --keep or --drop. It needs control, and three running nodes. ` + salvageWarning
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
	before, left, err := c.salvage(ctx, elected[0], cli.Stdout)
	if len(c.AcceptLoss) > 0 && (len(left) < len(before) || err == nil && !slices.ContainsFunc(left, c.chosen)) { // or an earlier run has salvaged them
		err = errors.Join(err, c.reroute(ctx, elected[0]))
	}
	if err != nil {
		return err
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

// salvage goes round again as long as that helps, since one partition may have to wait for another.
func (c *Salvage) salvage(ctx context.Context, control string, out io.Writer) (before, left []*wire.LostPartition, _ error) {
	for first := true; ; first = false {
		lost, err := c.order(ctx, control, &wire.SalvageOrders{Choose: c.AcceptLoss}, (*wire.LostPartition).GetUnchosen)
		if err != nil {
			return before, left, err
		}
		if left = lost.Partitions; first {
			before = left
		}
		ready := slices.DeleteFunc(slices.Clone(left), func(p *wire.LostPartition) bool { return !c.chosen(p) || p.Obstacle != "" || p.Unchosen })
		if len(ready) == 0 {
			return before, left, nil
		}
		doubts, err := c.review(ctx, lost.Tables, ready)
		if err != nil {
			return before, left, err
		}
		if doubts > 0 && first {
			fmt.Fprintf(out, "%d doubtful writes are listed in %s. Keep that file: with it, either choice can be undone.\n", doubts, c.Doubts)
		}
		if doubts > 0 && !c.Keep && !c.Drop {
			return before, left, errUndecided
		}
		tried := len(left)
		if lost, err = c.order(ctx, control, &wire.SalvageOrders{Approved: ready}, func(p *wire.LostPartition) bool { return !p.Unchosen }); err != nil {
			return before, left, err
		}
		if left = lost.Partitions; len(left) >= tried || !slices.ContainsFunc(left, c.chosen) {
			return before, left, nil
		}
	}
}

var errUndecided = errors.New("each of those writes may have been acknowledged, or its client may have been told that it failed, and nothing that is left can tell which. " +
	"Compare them with your application's records, and run this again with --keep or --drop")

// review gives the partitions their verdicts, and returns how many doubtful writes they have, once those are in the file.
func (c *Salvage) review(ctx context.Context, tables map[string]*wire.Table, ready []*wire.LostPartition) (int, error) {
	if len(tables) == 0 {
		return 0, errors.New("control runs an older release, which would guess which writes to keep: upgrade it first")
	}
	ask := func(node string, q *wire.LogQuestion) (*wire.LogPage, error) {
		page, err := callDirect(ctx, &c.Direct, node, wire.OperatorClient.ReviewLog, q)
		if status.Code(err) == codes.Unimplemented {
			return nil, errors.New("that node runs an older release: upgrade it first")
		}
		return page, plainly(err)
	}
	return saveDoubts(c.Doubts, func(report func(doubt) error) error { return reviewer{ask, report, c.Keep}.review(tables, ready) })
}

// order gives control some orders once, and waits while any of the tables' partitions is under way and has met no obstacle.
func (c *Salvage) order(ctx context.Context, control string, orders *wire.SalvageOrders, underWay func(*wire.LostPartition) bool) (*wire.LostPartitions, error) {
	awaited := func(p *wire.LostPartition) bool { return c.chosen(p) && p.Obstacle == "" && underWay(p) }
	lost, err := callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, orders)
	for began := time.Now(); err == nil && slices.ContainsFunc(lost.Partitions, awaited) && time.Since(began) < longPatience; {
		if err = sleep(ctx, askAgainAfter); err == nil {
			lost, err = callDirect(ctx, &c.Direct, control, wire.OperatorClient.SalvageTables, &wire.SalvageOrders{})
		}
	}
	return lost, plainly(err)
}

// plainly strips an error of its gRPC code. It accepts nil.
func plainly(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(status.Convert(err).Message())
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
	return plainly(err)
}
