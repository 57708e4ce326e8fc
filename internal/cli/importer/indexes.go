package importer

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/sys/wait"
)

// A globalIndex is one as DescribeTable shows it.
type globalIndex struct {
	index
	budgets
	IndexStatus string
}

// globalIndex returns the one of this name, or nil.
func (d description) globalIndex(name string) *globalIndex {
	for i, g := range d.GlobalSecondaryIndexes {
		if g.IndexName == name {
			return &d.GlobalSecondaryIndexes[i]
		}
	}
	return nil
}

// contradicts reports whether a global index of one table has another definition in the other.
func (d description) contradicts(other description) bool {
	return slices.ContainsFunc(d.GlobalSecondaryIndexes, func(g globalIndex) bool {
		twin := other.globalIndex(g.IndexName)
		return twin != nil && !(reflect.DeepEqual(g.normal(), twin.normal()) && slices.Equal(d.attributesOf(g.KeySchema), other.attributesOf(g.KeySchema)))
	})
}

// noteOwnIndexes must come before the copy adds any.
func (t *tableCopy) noteOwnIndexes(ctx context.Context) error {
	found, err := t.stillThere(ctx)
	t.saved.OwnIndexes = nil
	for _, g := range found.GlobalSecondaryIndexes {
		t.saved.OwnIndexes = append(t.saved.OwnIndexes, g.IndexName)
	}
	return err
}

// addIndexes gives the full table the source's global indexes, one at a time. They can't come first: the source may
// have items from before an index was added whose keys don't fit it, and the index would reject those.
func (t *tableCopy) addIndexes(ctx context.Context) error {
	for _, g := range t.description.GlobalSecondaryIndexes {
		if g.IndexStatus == "DELETING" {
			continue
		}
		if err := t.addIndex(ctx, g); err != nil {
			return fmt.Errorf("adding the index %q: %w", g.IndexName, err)
		}
	}
	return nil
}

// addIndex has the index backfilled at the speed at which the table was filled, and then gives it its own budgets.
func (t *tableCopy) addIndex(ctx context.Context, g globalIndex) error {
	own := t.saved.Billing // of a table that was here already, in another mode
	if source := g.billing(); source.OnDemand == own.OnDemand {
		own = source
	}
	raised := own
	if write := t.fillBudget(); own.Write == noLimit && write > t.saved.InForce.Write || own.Write != noLimit && write > own.Write {
		raised.Write = write
	}
	found, err := t.awaitIndex(ctx, g.IndexName)
	if err != nil || found != nil && slices.Contains(t.saved.OwnIndexes, g.IndexName) {
		return err
	}
	if found == nil {
		t.saved.OwnIndexes = slices.DeleteFunc(t.saved.OwnIndexes, func(name string) bool { return name == g.IndexName })
		if t.saved.Backfills == nil {
			t.saved.Backfills = map[string]billing{}
		}
		t.saved.Backfills[g.IndexName] = raised
		if err := t.save(); err != nil {
			return err
		}
		create := raised.throughput(object{"IndexName": g.IndexName, "KeySchema": g.KeySchema, "Projection": g.Projection})
		found, err = t.changeIndex(ctx, g, "Create", create)
	}
	lowered := own
	if own.Write == noLimit { // merely removing a limit would lower no budget
		lowered.Write = t.saved.InForce.Write
	}
	if asked, known := t.saved.Backfills[g.IndexName]; known && found != nil && found.billing() != asked && found.billing() != lowered {
		return err // the operator has set them since
	}
	for _, b := range []billing{lowered, own} {
		if err == nil && found != nil && found.billing() != own {
			found, err = t.changeIndex(ctx, g, "Update", b.throughput(object{"IndexName": g.IndexName}))
		}
	}
	return err
}

func (t *tableCopy) changeIndex(ctx context.Context, g globalIndex, action string, change object) (*globalIndex, error) {
	in := object{"TableName": t.Name, "AttributeDefinitions": t.description.attributesOf(g.KeySchema), "GlobalSecondaryIndexUpdates": []object{{action: change}}}
	if err := call(ctx, t.target(), "UpdateTable", in, nil); err != nil {
		return nil, err
	}
	return t.awaitIndex(ctx, g.IndexName)
}

// awaitIndex returns the target's index once it is ACTIVE, or nil if there is none.
func (t *tableCopy) awaitIndex(ctx context.Context, name string) (*globalIndex, error) {
	for {
		table, err := t.stillThere(ctx)
		if found := table.globalIndex(name); err != nil || found == nil || found.IndexStatus == "ACTIVE" {
			return found, err
		}
		wait.For(ctx, statusPoll)
	}
}

// attributesOf returns the definitions of a key's attributes, in its order.
func (s schema) attributesOf(key []request.KeySchemaElement) (definitions []request.AttributeDefinition) {
	for _, k := range key {
		for _, d := range s.AttributeDefinitions {
			if d.AttributeName == k.AttributeName && !slices.Contains(definitions, d) {
				definitions = append(definitions, d)
			}
		}
	}
	return definitions
}
