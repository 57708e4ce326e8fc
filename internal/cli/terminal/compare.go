package terminal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/rpc/wire"
)

// Compare has partitions compare their replicas now.
type Compare struct {
	Table  []string `help:"Only this table, and its global indexes." env:"-" placeholder:"TABLE"`
	Direct `embed:""`
}

// Help is shown by --help.
func (*Compare) Help() string {
	return `Each partition does this by itself after an upgrade from 0.4, and then weekly. The command waits for the end, and fails if any item is disputed. A partition can compare only while it is healthy. If you interrupt the command the comparison goes on, and "status --check" fails until it has ended.`
}

// Run runs the command.
func (c *Compare) Run(ctx context.Context, cli *kong.Context) error {
	nodes, err := c.findNodes(ctx, cli.Stdout)
	if err != nil {
		return err
	}
	order := &wire.ComparisonOrder{Tables: c.Table}
	all, err := c.progress(ctx, nodes.running, order)
	if err != nil {
		return err
	}
	for _, table := range c.Table {
		if !slices.Contains(all.Tables, table) {
			return fmt.Errorf("nothing was done, since no node holds a table named %q", table)
		}
	}
	order.Number = all.LatestOrder + 1
	for told, left := time.Now(), all.Pending; ; {
		if all, err = c.progress(ctx, nodes.running, order); err != nil {
			return fmt.Errorf("%w. The comparison goes on: \"heatsink status\" shows how many partitions are left", err)
		} else if all.Pending == 0 {
			break
		}
		if time.Since(told) > shortPatience {
			if all.Pending == left && nodes.checkAllSeen() != nil { // those may have no majority, and the command will fail anyway
				fmt.Fprintf(cli.Stdout, "%d replicas are left, and will be compared when they can be.\n", all.Pending)
				break
			}
			fmt.Fprintf(cli.Stdout, "%d replicas are left. Those of an unhealthy partition wait until it is healthy.\n", all.Pending)
			told, left = time.Now(), all.Pending
		}
		if err := sleep(ctx, askAgainAfter); err != nil {
			return err
		}
	}
	var tables []string
	for _, r := range all.Disputed {
		tables = append(tables, r.Name)
	}
	if len(tables) > 0 {
		return fmt.Errorf("the replicas of %s differed. Those items are refused until you choose a copy: see \"heatsink disputes --help\"", strings.Join(distinct(tables), ", "))
	}
	if err := nodes.checkAllSeen(); err != nil {
		return err
	}
	fmt.Fprintln(cli.Stdout, "The replicas agree.")
	return nil
}

// progress gives the nodes an order, and sums their answers.
func (c *Compare) progress(ctx context.Context, nodes []string, order *wire.ComparisonOrder) (*wire.ComparisonProgress, error) {
	answers, err := callEach(ctx, &c.Direct, nodes, wire.OperatorClient.CompareReplicas, order)
	all := new(wire.ComparisonProgress)
	for _, a := range answers {
		all.LatestOrder, all.Pending = max(all.LatestOrder, a.GetLatestOrder()), all.Pending+a.GetPending()
		all.Tables, all.Disputed = append(all.Tables, a.GetTables()...), append(all.Disputed, a.GetDisputed()...)
	}
	return all, err
}
