package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// units are a second's reads and writes.
type units [2]int64

const reads, writes = 0, 1

// billing is the budgets of a table or of a global index. On demand, noLimit leaves one to the cluster.
type billing struct {
	OnDemand bool
	Units    units
	Warm     units // only in a change, and zero unless it is to be raised
}

const noLimit = -1

// budgets are what a description says of those.
type budgets struct {
	ProvisionedThroughput request.ProvisionedThroughput
	OnDemandThroughput    struct{ MaxReadRequestUnits, MaxWriteRequestUnits int64 }
	WarmThroughput        struct{ ReadUnitsPerSecond, WriteUnitsPerSecond int64 }
}

func (b budgets) billing() billing {
	if t := b.ProvisionedThroughput; t.ReadCapacityUnits > 0 {
		return billing{Units: units{t.ReadCapacityUnits, t.WriteCapacityUnits}}
	}
	return billing{OnDemand: true, Units: units{cmp.Or(b.OnDemandThroughput.MaxReadRequestUnits, noLimit), cmp.Or(b.OnDemandThroughput.MaxWriteRequestUnits, noLimit)}}
}

// warm is what can be served at once. For DynamoDB that is the most that the table has ever needed, or been given.
func (b budgets) warm() units {
	return units{b.WarmThroughput.ReadUnitsPerSecond, b.WarmThroughput.WriteUnitsPerSecond}
}

// sure is the budgets that a table of this cluster has at least. Without a limit it may have more than it is warm for.
func (b budgets) sure() units {
	sure := b.billing().Units
	for side, n := range sure {
		if n == noLimit {
			sure[side] = b.warm()[side]
		}
	}
	return sure
}

// provisionForPeak raises provisioned budgets to the warm throughput. The present ones may be what auto scaling has
// left for the night, and rely on saved-up capacity. There is neither here, and a budget that isn't used costs only partitions.
func (b *budgets) provisionForPeak() {
	if t := &b.ProvisionedThroughput; !b.billing().OnDemand {
		t.ReadCapacityUnits, t.WriteCapacityUnits = max(t.ReadCapacityUnits, b.warm()[reads]), max(t.WriteCapacityUnits, b.warm()[writes])
	}
}

// askForWarmth adds the warm throughput of an on-demand table or index to its creation, if a new one can't serve that anyway.
func (b budgets) askForWarmth(in object) object {
	if warm := b.warm(); b.billing().OnDemand && (warm[reads] > wire.NewTableReads || warm[writes] > wire.NewTableWrites) {
		in["WarmThroughput"] = object{"ReadUnitsPerSecond": max(warm[reads], 1), "WriteUnitsPerSecond": max(warm[writes], 1)}
	}
	return in
}

// request returns an UpdateTable, or the start of a CreateTable.
func (b billing) request(table string) object {
	if b.OnDemand {
		return b.throughput(object{"TableName": table, "BillingMode": request.PayPerRequest})
	}
	return b.throughput(object{"TableName": table, "BillingMode": request.Provisioned})
}

// throughput adds the budgets to what a request says of a table or of a global index.
func (b billing) throughput(in object) object {
	if b.Warm != (units{}) {
		in["WarmThroughput"] = object{"ReadUnitsPerSecond": b.Warm[reads], "WriteUnitsPerSecond": b.Warm[writes]}
	}
	if b.OnDemand {
		in["OnDemandThroughput"] = object{"MaxReadRequestUnits": b.Units[reads], "MaxWriteRequestUnits": b.Units[writes]}
	} else {
		in["ProvisionedThroughput"] = object{"ReadCapacityUnits": b.Units[reads], "WriteCapacityUnits": b.Units[writes]}
	}
	return in
}

// forFilling also allows for verifying, whose reads cost a quarter of the writes or less.
func forFilling(writeBudget int64) units { return units{writeBudget / 2, writeBudget} }

// budgetToFill is in proportion to the units that will be written, since a budget brings partitions with it.
// A small table is written in half a second, and a larger one in about ten.
func budgetToFill(total, most int64) int64 { return min(2*min(total, 1000)+total/10, most) }

// A budgeted is a table or a global index whose budgets an import raises, and then settles at its source's.
// It keeps nothing between runs, since any run can tell the budgets that an import may have set. Any other is an operator's, and stays,
// unless the table is followed.
type budgeted struct {
	source, now budgets
	fills       []int64 // the write budgets that the import's runs have asked for
	follows     bool    // its source's may change at any time, so every budget is the import's to set
	set         func(context.Context, billing) (budgets, error)
}

// least is what one that has no limit must be able to serve in the end. The cluster's default may have been set lower.
func (b *budgeted) least(side int) int64 {
	if b.source.billing().Units[side] != noLimit {
		return 0
	}
	return max(b.source.warm()[side], 1)
}

func (b *budgeted) isOurs(side int) bool {
	own, now := b.source.billing(), b.now.billing()
	return now.OnDemand == own.OnDemand && (b.follows || now.Units[side] == own.Units[side] || now.Units[side] == b.least(side) ||
		slices.ContainsFunc(b.fills, func(fill int64) bool { return now.Units[side] == forFilling(fill)[side] }))
}

// change gives each side that is ours what next returns for it.
func (b *budgeted) change(ctx context.Context, next func(side int, now int64) int64) (err error) {
	wanted := b.now.billing()
	for side, now := range wanted.Units {
		if b.isOurs(side) {
			wanted.Units[side] = next(side, now)
		}
	}
	if wanted == b.now.billing() {
		return nil
	} else if b.now, err = b.set(ctx, wanted); err != nil {
		return fmt.Errorf("setting its budgets to %d reads and %d writes a second: %w", wanted.Units[reads], wanted.Units[writes], err)
	}
	return nil
}

// raise lowers no budget that is sure.
func (b *budgeted) raise(ctx context.Context, to units) error {
	return b.change(ctx, func(side int, now int64) int64 {
		if wanted := max(to[side], b.least(side)); wanted > b.now.sure()[side] {
			return wanted
		}
		return now
	})
}

// follow gives it its source's budgets, or more if that is asked for. It may be opened at any moment, so it is given no limit that could be below the cluster's default.
func (b *budgeted) follow(ctx context.Context, atLeast units) error {
	err := b.change(ctx, func(side int, now int64) int64 {
		own, sure := b.source.billing().Units[side], b.now.sure()[side]
		lowDefault := now == noLimit && sure < (units{wire.NewTableReads, wire.NewTableWrites})[side]
		if own == noLimit && atLeast[side] <= wire.DefaultBudget && !lowDefault {
			return noLimit
		} else if wanted := max(own, atLeast[side], b.least(side)); wanted > sure {
			return wanted
		}
		return now
	})
	if err != nil {
		return err
	} else if atLeast != (units{}) {
		return b.warmUp(ctx)
	}
	return b.settle(ctx)
}

// warmUp keeps an on-demand table ready for what its source has come to serve. Only a limit could otherwise make sure of that.
func (b *budgeted) warmUp(ctx context.Context) (err error) {
	wanted, there, here := b.now.billing(), b.source.warm(), b.now.warm()
	wanted.Warm = units{max(there[reads], here[reads]), max(there[writes], here[writes])}
	if b.follows && wanted.OnDemand && b.source.billing().OnDemand && wanted.Warm != here && wanted.Units == (units{noLimit, noLimit}) {
		b.now, err = b.set(ctx, wanted)
	}
	return err
}

func (b *budgeted) settle(ctx context.Context) error {
	own := b.source.billing().Units
	err := b.change(ctx, func(side int, now int64) int64 {
		if own[side] == noLimit && now != noLimit {
			return b.least(side) // merely removing a limit would lower no budget
		}
		return own[side]
	})
	if err == nil {
		err = b.change(ctx, func(side int, _ int64) int64 { return own[side] })
	}
	if err != nil {
		return err
	} else if err := b.warmUp(ctx); err != nil {
		return err
	}
	return b.raise(ctx, units{})
}
