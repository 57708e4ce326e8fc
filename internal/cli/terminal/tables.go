package terminal

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/admin"
	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// Tables lists tables.
type Tables struct {
	Containing string `arg:"" optional:"" help:"Only tables whose name contains this."`
	Busiest    bool   `help:"Only tables with traffic, the busiest first."`
	Limit      int    `help:"List so many at most; 0 lists all." default:"100"`
	Access     `embed:""`
}

// Run runs the command.
func (c *Tables) Run(ctx context.Context) error {
	list, err := c.find(ctx)
	if err != nil {
		return err
	}
	return c.show(list, func(p *page) {
		p.line("TABLE\tSTATUS\tREAD BUDGET\tWRITE BUDGET\tREAD UNITS/S\tWRITE UNITS/S\tREFUSED/S\tPARTITIONS\tITEMS\tSIZE")
		for _, t := range list.Tables {
			if t.LeaderlessPartitions > 0 || t.Requests.Unavailable > 0 {
				t.Status = "UNAVAILABLE"
			}
			reads, writes := rates(t.Consumed)
			p.row(t.Name, t.Status, t.ReadBudget, t.WriteBudget, reads, writes, t.Requests.Refused, t.Partitions, t.Items, size(t.Bytes))
		}
		if list.More {
			p.line("There are more. Give part of a name, or a higher --limit.")
		}
		showIndexes(p, list.Tables)
		showGlobalIndexes(p, list.Tables)
	})
}

// rates returns two cells, which are empty if the rates aren't known.
func rates(r *inspect.Rates) (reads, writes any) {
	if r == nil {
		return "", ""
	}
	return r.Reads, r.Writes
}

func showIndexes(p *page, tables []inspect.Table) {
	if slices.ContainsFunc(tables, func(t inspect.Table) bool { return len(t.Indexes) > 0 }) {
		p.line("\nTABLE\tLOCAL INDEX\tSORT KEY\tPROJECTION\tITEMS\tSIZE")
	}
	for _, t := range tables {
		for _, x := range t.Indexes {
			p.row(t.Name, x.Name, x.SortKey, x.Projection, x.Items, size(x.Bytes))
		}
	}
}

func showGlobalIndexes(p *page, tables []inspect.Table) {
	if slices.ContainsFunc(tables, func(t inspect.Table) bool { return len(t.GlobalIndexes) > 0 }) {
		p.line("\nGLOBAL INDEX\tSTATUS\tREAD BUDGET\tWRITE BUDGET\tREAD UNITS/S\tWRITE UNITS/S\tPARTITIONS\tITEMS\tSIZE\tLAG")
	}
	for _, t := range tables {
		for _, g := range t.GlobalIndexes {
			reads, writes := rates(g.Consumed)
			p.row(wire.HiddenName(t.Name, g.Name), g.Status, g.ReadBudget, g.WriteBudget, reads, writes, g.Partitions, g.Items, size(g.Bytes), g.Lag.Summary)
		}
	}
}

func (c *Tables) find(ctx context.Context) (inspect.Tables, error) {
	list, search := inspect.Tables{Tables: []inspect.Table{}}, inspect.Search{Containing: c.Containing, Busiest: c.Busiest}
	for {
		if search.Limit = inspect.MaxTables; c.Limit > 0 {
			search.Limit = min(search.Limit, c.Limit-len(list.Tables))
		}
		var next inspect.Tables
		err := c.call(ctx, inspect.FindTables, search, &next)
		list.Tables, list.More = append(list.Tables, next.Tables...), next.More
		if err != nil || !list.More || c.Busiest || len(list.Tables) == c.Limit {
			return list, err
		}
		search.After = list.Tables[len(list.Tables)-1].Name
	}
}

// OnTable is what the commands about one table share.
type OnTable struct {
	Table  string `arg:"" help:"The table's name. For the partitions of a global index, give TABLE/index/NAME."`
	Access `embed:""`
}

type partitionList struct{ Partitions []admin.Partition }

func (c *OnTable) partitions(ctx context.Context) (list partitionList, err error) {
	err = c.call(ctx, client.Operator+"DescribePartitions", client.About(c.Table, object{}), &list)
	return list, err
}

// Partitions shows a table's partitions.
type Partitions struct {
	OnTable `embed:""`
}

// Run runs the command.
func (c *Partitions) Run(ctx context.Context) error {
	list, err := c.partitions(ctx)
	if err != nil {
		return err
	}
	return c.show(list, func(p *page) {
		p.line("PARTITION\tFIRST HASH\tLEADER\tFOLLOWERS\tHEALTHY\tSIZE\tUNITS/S\tNOTE")
		for _, part := range list.Partitions {
			note := part.SplitReason
			if part.WaitingFor != "" {
				note = "waiting for " + part.WaitingFor
			}
			followers := slices.DeleteFunc(part.Replicas, func(address string) bool { return address == part.Leader })
			p.row(part.ID, part.FirstHash, part.Leader, followers, part.Healthy, size(part.Bytes), part.Load, note)
		}
	})
}

// A location is where a key lives.
type location struct {
	Key, Hash   string
	PartitionID string `json:"PartitionId"`
	Leader      string
	Replicas    []string
}

// hashes fills in the keys' hashes and partitions.
func (c *OnTable) hashes(ctx context.Context, keys ...string) ([]location, error) {
	typed, err := c.typed(ctx, keys)
	if err != nil {
		return nil, err
	}
	var found struct{ Locations []location }
	err = c.call(ctx, client.Operator+"LocateKeys", client.About(c.Table, object{"Keys": typed}), &found)
	return found.Locations, err
}

// typed returns partition keys as calls take them. The table's schema says of what type they are.
func (c *OnTable) typed(ctx context.Context, keys []string) ([]object, error) {
	type attribute struct{ AttributeName, AttributeType string }
	var described struct {
		Table struct {
			KeySchema, AttributeDefinitions []attribute
			GlobalSecondaryIndexes          []struct {
				IndexName string
				KeySchema []attribute
			}
		}
	}
	table, index := wire.SplitName(c.Table)
	if err := c.call(ctx, client.Dynamo+"DescribeTable", object{"TableName": table}, &described); err != nil {
		return nil, err
	}
	var schema []attribute
	if index == "" {
		schema = described.Table.KeySchema
	}
	for _, g := range described.Table.GlobalSecondaryIndexes {
		if g.IndexName == index {
			schema = g.KeySchema
		}
	}
	if len(schema) == 0 {
		return nil, fmt.Errorf("%s has no global index called %q", table, index)
	}
	var typed []object
	for _, a := range described.Table.AttributeDefinitions {
		if a.AttributeName == schema[0].AttributeName {
			for _, key := range keys {
				typed = append(typed, object{a.AttributeName: object{a.AttributeType: key}})
			}
		}
	}
	return typed, nil
}

// Locate shows where keys live.
type Locate struct {
	OnTable `embed:""`
	Key     []string `arg:"" help:"Values of the partition key: strings or numbers as they are, binaries in base64."`
}

// Run runs the command.
func (c *Locate) Run(ctx context.Context) error {
	locations, err := c.hashes(ctx, c.Key...)
	if err != nil {
		return err
	}
	list, err := c.partitions(ctx)
	if err != nil {
		return err
	}
	for i := range locations {
		l := &locations[i]
		l.Key = c.Key[i]
		for _, p := range list.Partitions { // by hash, since there may have been a split between the two calls
			if p.FirstHash <= l.Hash && l.Hash <= p.LastHash {
				l.PartitionID, l.Leader, l.Replicas = p.ID, p.Leader, p.Replicas
			}
		}
	}
	return c.show(object{"Locations": locations}, func(p *page) {
		p.line("KEY\tHASH\tPARTITION\tLEADER\tREPLICAS")
		for _, l := range locations {
			p.row(l.Key, l.Hash, l.PartitionID, l.Leader, l.Replicas)
		}
	})
}

// Split splits a partition.
type Split struct {
	OnTable `embed:""`
	At      []string `help:"Start a partition at this hash, of 16 hex digits. Repeat it for more." placeholder:"HASH" env:"-"`
	Around  []string `help:"Give this key a partition to itself. Repeat it for more." sep:"none" placeholder:"KEY" env:"-"`
}

// Help is shown by --help.
func (*Split) Help() string {
	return "Partitions split by themselves, for heat and for size. This is for getting ahead of a surge that you know of."
}

// Run runs the command.
func (c *Split) Run(ctx context.Context) error {
	starts, err := c.starts(ctx)
	if err != nil {
		return err
	}
	for _, hash := range starts {
		if err := c.call(ctx, client.Operator+"SplitPartition", client.About(c.Table, object{"AtHash": hash}), nil); err != nil {
			return err
		}
	}
	return c.show(object{"AtHashes": starts}, func(p *page) {
		for _, hash := range starts {
			p.line("A partition of %s starts at %s.", c.Table, hash)
		}
	})
}

// starts checks every hash and key, so that a bad one leaves the table as it was.
func (c *Split) starts(ctx context.Context) ([]string, error) {
	if len(c.At)+len(c.Around) == 0 {
		return nil, errors.New("say where: --at HASH, or --around KEY")
	}
	var starts []string
	for _, text := range c.At {
		hash, err := keyspace.Parse(text)
		if err != nil {
			return nil, fmt.Errorf("--at: %w", err)
		}
		starts = append(starts, keyspace.Format(hash))
	}
	if len(c.Around) == 0 {
		return starts, nil
	}
	locations, err := c.hashes(ctx, c.Around...)
	if err != nil {
		return nil, err
	}
	for _, l := range locations {
		hash, err := keyspace.Parse(l.Hash)
		if err != nil {
			return nil, err
		}
		// After the last hash comes the first, where a partition starts anyway.
		starts = append(starts, keyspace.Format(hash), keyspace.Format(hash+1))
	}
	return starts, nil
}

// Merge merges two partitions.
type Merge struct {
	OnTable `embed:""`
	At      string `help:"The hash at which the second one starts, of 16 hex digits." required:"" placeholder:"HASH" env:"-"`
}

// Help is shown by --help.
func (*Merge) Help() string {
	return "Partitions that have cooled merge by themselves, after control's --merge-after. This doesn't wait for that."
}

// Run runs the command.
func (c *Merge) Run(ctx context.Context) error {
	if err := c.call(ctx, client.Operator+"MergePartitions", client.About(c.Table, object{"AtHash": c.At}), nil); err != nil {
		return err
	}
	return c.say(object{}, "No partition of %s starts at %s.", c.Table, c.At)
}

// Move starts a move.
type Move struct {
	OnTable   `embed:""`
	Partition string `arg:"" help:"The partition's ID, as heatsink partitions shows it."`
	From      string `arg:"" help:"The node that holds the replica."`
	To        string `arg:"" help:"The node to move it to."`
}

// Run runs the command.
func (c *Move) Run(ctx context.Context) error {
	in := client.About(c.Table, object{"PartitionId": c.Partition, "From": c.From, "To": c.To})
	if err := c.call(ctx, client.Operator+"MovePartition", in, nil); err != nil {
		return fmt.Errorf("not moved: %w", err)
	}
	return c.say(object{}, `The move has begun; "heatsink partitions %s" shows when it is over. Balancing may undo it later.`, c.Table)
}

// RebuildMap mends the catalog's map of a table.
type RebuildMap struct {
	OnTable `embed:""`
}

// Help is shown by --help.
func (*RebuildMap) Help() string {
	return "Use it if the catalog names partitions or nodes that the table doesn't have. It mends the maps of the table's global indexes too. It moves no data, and every partition needs a leader. " +
		"If a node's certificate was stolen, rotate first."
}

// Run runs the command.
func (c *RebuildMap) Run(ctx context.Context) error {
	var answer struct {
		Partitions    int
		GlobalIndexes []string `json:",omitempty"`
	}
	if err := c.call(ctx, client.Operator+"RebuildMap", client.About(c.Table, object{}), &answer); err != nil {
		return fmt.Errorf("not rebuilt: %w", err)
	}
	for _, index := range answer.GlobalIndexes {
		if err := c.call(ctx, client.Operator+"RebuildMap", object{"TableName": c.Table, "IndexName": index}, nil); err != nil {
			return fmt.Errorf("the table's map was rebuilt, but not that of its index %s: %w", index, err)
		}
	}
	return c.say(answer, "The map of %s now has the %d partitions that its nodes lead.", c.Table, answer.Partitions)
}
