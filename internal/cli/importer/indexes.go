package importer

import (
	"context"
	"errors"
	"fmt"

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
		raised := g.billing()
		if raised.OnDemand != d.table.billing().OnDemand { // an operator has changed the table's mode
			raised = d.table.billing()
		} else if own := raised.Units[writes]; d.fill > own && (own != noLimit || d.fill > d.table.sure()[writes]) { // without a limit it has the table's budget
			raised.Units[writes] = d.fill
		}
		found, err = d.changeIndex(ctx, g, "Create", g.creation(raised))
	}
	if err != nil {
		return err
	}
	added := budgeted{g.budgets, found, d.claim.fills, d.follows, func(ctx context.Context, b billing) (budgets, error) {
		return d.changeIndex(ctx, g, "Update", b.throughput(object{"IndexName": g.IndexName}))
	}}
	return added.settle(ctx)
}

func (d *destination) changeIndex(ctx context.Context, g globalIndex, action string, change object) (budgets, error) {
	in := object{"TableName": d.Name, "AttributeDefinitions": d.description.attributesOf(g.KeySchema), "GlobalSecondaryIndexUpdates": []object{{action: change}}}
	if err := d.change(ctx, "UpdateTable", in); err != nil {
		return budgets{}, err
	}
	return d.awaitIndex(ctx, g.IndexName)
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
