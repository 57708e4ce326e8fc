package admin

import (
	"cmp"

	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// description returns DynamoDB's TableDescription.
func description(table *wire.Table) object {
	var keys []request.KeySchemaElement
	for i, key := range []*wire.KeyAttribute{table.PartitionKey, table.SortKey} {
		if key != nil {
			keys = append(keys, request.KeySchemaElement{AttributeName: key.Name, KeyType: [...]string{"HASH", "RANGE"}[i]})
		}
	}
	d := object{
		"TableName":                 table.Name,
		"TableArn":                  request.ARNPrefix + table.Name,
		"TableId":                   request.TableID(table.Id),
		"TableStatus":               table.Status.String(),
		"CreationDateTime":          epochSeconds(table.CreatedMs),
		"KeySchema":                 keys,
		"AttributeDefinitions":      request.AttributeDefinitions(table),
		"ItemCount":                 table.Items,
		"TableSizeBytes":            table.ItemBytes(),
		"DeletionProtectionEnabled": table.DeletionProtection,
	}
	if len(table.Indexes) > 0 {
		d["LocalSecondaryIndexes"] = describeIndexes(table)
	}
	if len(table.GlobalIndexes) > 0 {
		d["GlobalSecondaryIndexes"] = describeGlobalIndexes(table)
	}
	if table.Restore != nil && !table.Restore.Imported {
		d["RestoreSummary"] = restoreSummary(table)
	}
	if table.Encrypted {
		d["SSEDescription"] = object{"Status": "ENABLED"}
	}
	mode := request.Provisioned
	if table.Billing.GetPayPerRequest() {
		mode = request.PayPerRequest
	}
	d["BillingModeSummary"] = object{"BillingMode": mode}
	describeBudgets(d, table)
	describeStreams(d, table)
	return d
}

// describeBudgets adds what the descriptions of a table and of a global index both say.
func describeBudgets(d object, table *wire.Table) {
	read, write := table.Billing.GetReadUnits(), table.Billing.GetWriteUnits()
	if table.Billing.GetPayPerRequest() {
		read, write = 0, 0
		// Tools that manage tables take a limit that their owner never set for one to remove, again and again.
		if limits := request.LimitsOf(table.Billing); limits != (request.OnDemandThroughput{}) {
			d["OnDemandThroughput"] = limits
		}
	}
	if table.ReadBudget > 0 { // the record of one that is gone has none
		d["WarmThroughput"] = describeWarmth(table)
	}
	d["ProvisionedThroughput"] = object{"ReadCapacityUnits": read, "WriteCapacityUnits": write, "NumberOfDecreasesToday": 0}
}

// describeWarmth shows what the owner has set, or else what can be served at once. On demand that is no more than a new table of
// DynamoDB's shows, or Terraform would take a first setting for a decrease, and replace the table.
func describeWarmth(table *wire.Table) object {
	reads, writes, status := table.ReadBudget, table.WriteBudget, table.Status
	warm := table.Billing.GetWarm()
	if table.Billing.Grows() {
		reads, writes = cmp.Or(warm.Reads, min(reads, wire.NewTableReads)), cmp.Or(warm.Writes, min(writes, wire.NewTableWrites))
	} else {
		reads, writes = max(reads, warm.GetReads()), max(writes, warm.GetWrites())
	}
	if table.Warming && status == wire.Table_ACTIVE {
		status = wire.Table_UPDATING
	}
	return object{"ReadUnitsPerSecond": reads, "WriteUnitsPerSecond": writes, "Status": status.String()}
}

func epochSeconds(ms int64) float64 { return float64(ms) / 1000 }

// timeToLive calls a change complete only once no item can expire by the earlier setting.
func timeToLive(table *wire.Table) object {
	switch attribute, stopping := table.GetTtlAttribute(), table.GetTtlStopping(); {
	case attribute != "" && stopping:
		return object{"TimeToLiveStatus": "ENABLING", "AttributeName": attribute}
	case attribute != "":
		return object{"TimeToLiveStatus": "ENABLED", "AttributeName": attribute}
	case stopping:
		return object{"TimeToLiveStatus": "DISABLING"}
	}
	return object{"TimeToLiveStatus": "DISABLED"}
}

// describeIndexes returns DynamoDB's LocalSecondaryIndexDescriptions.
func describeIndexes(table *wire.Table) any {
	type description struct {
		request.IndexDefinition
		IndexArn                  string
		ItemCount, IndexSizeBytes int64
	}
	var all []description
	for i, d := range request.Definitions(table) {
		count := table.IndexCount(i)
		all = append(all, description{d, request.ARNPrefix + table.Name + "/index/" + *d.IndexName, count.GetItems(), count.GetBytes()})
	}
	return all
}

// describeGlobalIndexes returns DynamoDB's GlobalSecondaryIndexDescriptions.
func describeGlobalIndexes(table *wire.Table) (all []object) {
	for _, g := range table.GlobalIndexes {
		definition, state := request.GlobalDefinition(g), g.State
		d := object{
			"IndexName":      g.Definition.Name,
			"IndexArn":       request.ARNPrefix + wire.HiddenName(table.Name, g.Definition.Name),
			"IndexStatus":    state.GetStatus().String(),
			"KeySchema":      definition.KeySchema,
			"Projection":     definition.Projection,
			"ItemCount":      state.GetItems(),
			"IndexSizeBytes": state.GetBytes(),
		}
		if g.Backfill && state.GetStatus() == wire.Table_CREATING {
			d["Backfilling"] = g.Stage == wire.GlobalIndex_BACKFILLING
		}
		describeBudgets(d, &wire.Table{Billing: g.Billing, ReadBudget: state.GetReadBudget(), WriteBudget: state.GetWriteBudget(), Status: state.GetStatus(), Warming: state.GetWarming()})
		all = append(all, d)
	}
	return all
}
