package client

import (
	"context"
	"slices"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// An Index is a global secondary index. Its partition key is a string, and its sort key, if it has one, a number.
type Index struct {
	Name, PartitionKey, SortKey string
	// It projects all attributes unless one of these is set.
	KeysOnly bool
	Include  []string
}

func (x Index) attributes() []object {
	all := []object{{"AttributeName": x.PartitionKey, "AttributeType": "S"}, {"AttributeName": x.SortKey, "AttributeType": "N"}}
	return slices.DeleteFunc(all, unnamed)
}

func unnamed(attribute object) bool { return attribute["AttributeName"] == "" }

func (x Index) definition(readBudget, writeBudget int) object {
	projection := object{"ProjectionType": "ALL"}
	if x.KeysOnly {
		projection = object{"ProjectionType": "KEYS_ONLY"}
	} else if x.Include != nil {
		projection = object{"ProjectionType": "INCLUDE", "NonKeyAttributes": x.Include}
	}
	keys := []object{{"AttributeName": x.PartitionKey, "KeyType": "HASH"}, {"AttributeName": x.SortKey, "KeyType": "RANGE"}}
	return object{
		"IndexName": x.Name, "KeySchema": slices.DeleteFunc(keys, unnamed), "Projection": projection,
		"ProvisionedThroughput": object{"ReadCapacityUnits": readBudget, "WriteCapacityUnits": writeBudget},
	}
}

// addIndexes adds the table's indexes to its CreateTable. Each has twice its write budget, since an entry that moves is written twice.
func (t Table) addIndexes(in object) {
	var definitions []object
	attributes := in["AttributeDefinitions"].([]object)
	for _, x := range t.Indexes {
		for _, a := range x.attributes() {
			if !slices.ContainsFunc(attributes, func(other object) bool { return other["AttributeName"] == a["AttributeName"] }) {
				attributes = append(attributes, a)
			}
		}
		definitions = append(definitions, x.definition(t.ReadBudget, 2*t.WriteBudget))
		in["AttributeDefinitions"], in["GlobalSecondaryIndexes"] = attributes, definitions
	}
}

// Creation returns the UpdateTable that adds the index to a table.
func (x Index) Creation(table string, readBudget, writeBudget int) map[string]any {
	return object{"TableName": table, "AttributeDefinitions": x.attributes(), "GlobalSecondaryIndexUpdates": []object{{"Create": x.definition(readBudget, writeBudget)}}}
}

// Deletion returns the UpdateTable that deletes it.
func (x Index) Deletion(table string) map[string]any {
	return object{"TableName": table, "GlobalSecondaryIndexUpdates": []object{{"Delete": object{"IndexName": x.Name}}}}
}

// AwaitIndex waits until a global index has this status, which is empty for one that doesn't exist.
func (c *Client) AwaitIndex(ctx context.Context, table, index, status string) error {
	for {
		var out struct {
			Table struct {
				GlobalSecondaryIndexes []struct{ IndexName, IndexStatus string }
			}
		}
		err, found := c.Call(ctx, Dynamo+"DescribeTable", object{"TableName": table}, &out), ""
		for _, g := range out.Table.GlobalSecondaryIndexes {
			if g.IndexName == index {
				found = g.IndexStatus
			}
		}
		if err != nil || found == status {
			return err
		}
		wait.For(ctx, statusPoll)
	}
}

// About adds a table to the parameters of an operator's call. TABLE/index/NAME stands for one of its global indexes.
func About(name string, in map[string]any) map[string]any {
	table, index := wire.SplitName(name)
	if in["TableName"] = table; table != name {
		in["IndexName"] = index
	}
	return in
}
