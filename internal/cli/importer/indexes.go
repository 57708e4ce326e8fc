package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/sys/wait"
)

// addIndexes gives the full table its global indexes, one at a time. They can't come first: the source may
// have items from before an index was added whose keys don't fit it, and the index would reject those.
func (d *destination) addIndexes(ctx context.Context) error {
	for _, g := range d.description.GlobalSecondaryIndexes {
		if err := d.unlessRejected(d.addIndex(ctx, g), fmt.Sprintf("the index %q", g.IndexName)); err != nil {
			return err
		}
	}
	return nil
}

// addIndex has the index backfilled at the speed at which the table was filled, and then gives it its own budgets.
func (d *destination) addIndex(ctx context.Context, g globalIndex) error {
	found, err := d.awaitIndex(ctx, g.IndexName)
	if errors.Is(err, errNoIndex) {
		if err = d.changeIndex(ctx, g, "Create", g.creation(d.backfillBudgets(g))); err == nil {
			found, err = d.awaitIndex(ctx, g.IndexName)
		}
	}
	if err != nil {
		return err
	}
	return d.indexBudgets(g, found).settle(ctx)
}

func (d *destination) backfillBudgets(g globalIndex) billing {
	raised := g.billing()
	if raised.OnDemand != d.table.billing().OnDemand { // an operator has changed the table's mode
		return d.table.billing()
	} else if own := raised.Units[writes]; d.fill > own && (own != noLimit || !d.follows && d.fill > d.table.sure()[writes]) { // without a limit it has the table's budget
		raised.Units[writes] = d.fill
	}
	return raised
}

func (d *destination) indexBudgets(g globalIndex, now budgets) *budgeted {
	return &budgeted{g.budgets, now, d.claim.fills, d.follows, func(ctx context.Context, b billing) (budgets, error) {
		if err := d.changeIndex(ctx, g, "Update", b.throughput(object{"IndexName": g.IndexName})); err != nil {
			return budgets{}, err
		}
		return d.awaitIndex(ctx, g.IndexName)
	}}
}

func (d *destination) changeIndex(ctx context.Context, g globalIndex, action string, change object) error {
	return d.change(ctx, "UpdateTable", object{
		"TableName": d.Name, "AttributeDefinitions": d.description.attributesOf(g.KeySchema), "GlobalSecondaryIndexUpdates": []object{{action: change}},
	})
}

// dropIndex returns once no partition checks items against the index. Several callers may ask at once.
func dropIndex(ctx context.Context, c *claim, table, name string) error {
	for failure := error(nil); ; {
		found, err := awaitActive(ctx, c.to, table)
		if g := found.globalIndex(name); err != nil || g == nil || g.IndexStatus == "DELETING" {
			return err
		} else if failure != nil && !client.IsType(failure, "ResourceInUseException") && !client.IsType(failure, "LimitExceededException") { // as while another index is being made
			return fmt.Errorf("deleting the index %q: %w", name, failure)
		} else if err := c.check(ctx, time.Now()); err != nil {
			return err
		}
		failure = call(ctx, c.to, "UpdateTable", object{"TableName": table, "GlobalSecondaryIndexUpdates": []object{{"Delete": object{"IndexName": name}}}}, nil)
		wait.For(ctx, statusPoll)
	}
}

var errNoIndex = errors.New("it has been deleted")

// awaitIndex returns an index's budgets once it is ACTIVE.
func (d *destination) awaitIndex(ctx context.Context, name string) (budgets, error) {
	for {
		if err := d.refresh(ctx); err != nil {
			return budgets{}, err
		} else if found := d.table.globalIndex(name); found == nil {
			return budgets{}, errNoIndex
		} else if found.IndexStatus == "ACTIVE" {
			return found.budgets, nil
		}
		wait.For(ctx, statusPoll)
	}
}
