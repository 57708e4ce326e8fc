package dynamo

import (
	"strings"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// openGuilds tells the router that players has a global index. Its leaders know of that only if it is fed.
func openGuilds(t *testing.T, fed bool) *door {
	d := openDoor(t)
	d.with(func() {
		players := d.tables["players"]
		definition := &wire.Index{Name: "by-guild", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}}
		players.meta.GlobalIndexes = []*wire.GlobalIndex{{Definition: definition, Table: 7, Stage: wire.GlobalIndex_READY}}
		for _, state := range players.partitions.Overlapping(keyspace.All) {
			if fed {
				state.Settings.Indexed = players.meta.Indexed()
				state.Feed = &wire.FeedState{Backfills: []*wire.Backfill{{Index: 7}}} // or each partition's first write would be fenced off
			}
		}
	})
	return d
}

func TestLeadersDecideWhetherABatchFitsAGlobalIndex(t *testing.T) {
	const batch = `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'ann'}}}},{'PutRequest':{'Item':{'pk':{'S':'bob'},'guild':{'N':'7'}}}}]}}`
	const count = `{'TableName':'players','Select':'COUNT'}`
	t.Run("it is fed", func(t *testing.T) {
		d := openGuilds(t, true)
		d.call("BatchWriteItem", batch).fails(400, "ValidationException", "IndexName: by-guild")
		d.call("Scan", count).is(`{'Count':0,'ScannedCount':0}`)
	})
	t.Run("it has been deleted, and the router has not heard", func(t *testing.T) {
		d := openGuilds(t, false)
		d.call("BatchWriteItem", batch).is(`{'UnprocessedItems':{}}`)
		d.call("Scan", count).is(`{'Count':2,'ScannedCount':2}`)
	})
	// No fault has happened, so the outcome isn't unknown. Nor may the batch be rejected, since ann has been written.
	for name, headers := range map[string][]string{
		"no ID":                nil,
		"an SDK's retry":       {"amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=2; max=4"},
		"the application's ID": {"X-Heatsink-Request-Id", "mine"},
	} {
		t.Run("it is new, and the router has not heard/"+name, func(t *testing.T) {
			const misfit = `{'players':[{'PutRequest':{'Item':{'pk':{'S':'bob'},'guild':{'N':'7'}}}}]}`
			d := openGuilds(t, true)
			d.with(func() { d.tables["players"].meta.GlobalIndexes = nil })
			d.call("BatchWriteItem", batch, headers...).is(`{'UnprocessedItems':` + misfit + `}`)
			d.call("BatchWriteItem", `{'RequestItems':`+misfit+`}`).fails(400, "ValidationException", "IndexName: by-guild")
			d.call("Scan", count).is(`{'Count':1,'ScannedCount':1}`)
		})
	}
}

// D90: the first answer is lost, and the retry comes to a router that has heard of the index.
func TestARetryOfAHalfWrittenBatchIsNotToldThatItHadNoEffect(t *testing.T) {
	const misfits = `{'PutRequest':{'Item':{'pk':{'S':'bob'},'guild':{'N':'7'}}}},{'PutRequest':{'Item':{'pk':{'S':'cy'},'guild':{'N':'8'}}}}`
	const batch = `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'ann'}}}},` + misfits + `]}}`
	const unprocessed, count = `{'UnprocessedItems':{'players':[` + misfits + `]}}`, `{'TableName':'players','Select':'COUNT'}`
	sdk := func(n string) []string {
		return []string{"amz-sdk-invocation-id", "one", "amz-sdk-request", "attempt=" + n}
	}
	own := []string{"X-Heatsink-Request-Id", "mine"}
	for name, attempts := range map[string][2][]string{"an SDK's retry": {sdk("1"), sdk("2")}, "a proxy's copy": {sdk("1"), sdk("1")}, "the application's ID": {own, own}} {
		unaware := func(d *door, call func()) {
			var indexes []*wire.GlobalIndex
			d.with(func() { indexes, d.tables["players"].meta.GlobalIndexes = d.tables["players"].meta.GlobalIndexes, nil })
			call()
			d.with(func() { d.tables["players"].meta.GlobalIndexes = indexes })
		}
		for _, bobIsHot := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				d := openGuilds(t, true)
				d.with(func() {
					d.intercept = func(r *wire.Request) *wire.Reply {
						if bobIsHot && r.Hash == hashOf("bob") && r.Kind == wire.Request_WRITE {
							return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY}
						}
						return nil
					}
				})
				unaware(d, func() { d.call("BatchWriteItem", batch, attempts[0]...).is(unprocessed) })
				d.call("BatchWriteItem", batch, attempts[1]...).is(unprocessed)
				d.call("Scan", count).is(`{'Count':1,'ScannedCount':1}`)
			})
		}
		if name == "the application's ID" { // signed in a later second, the late attempt would be a new one
			continue
		}
		t.Run(name+" overtakes the first attempt", func(t *testing.T) {
			d := openGuilds(t, true)
			d.call("BatchWriteItem", batch, attempts[1]...).fails(400, "ValidationException", "IndexName: by-guild")
			unaware(d, func() { d.call("BatchWriteItem", batch, attempts[0]...) })
			d.call("Scan", count).is(`{'Count':0,'ScannedCount':0}`)
		})
	}
}

func TestAnIndexThatIsOverItsBudgetCostsOnlyTheWritesThatFeedIt(t *testing.T) {
	d := openGuilds(t, true)
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash == hashOf("member") {
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, Index: "by-guild"}
			}
			return nil
		}
	})
	put := func(pk string) string {
		return `{'TableName':'players','Item':{'pk':{'S':'` + pk + `'},'bio':{'S':'` + strings.Repeat("x", 390_000) + `'}}}`
	}
	for range 60 {
		a := d.call("PutItem", put("member"))
		if a.fails(400, "ProvisionedThroughputExceededException", "Index: by-guild"); !strings.Contains(a.body, `"IndexWriteProvisionedThroughputExceeded","resource":"arn:aws:dynamodb:local:000000000000:table/players/index/by-guild"`) {
			t.Fatal(a.body)
		}
	}
	d.call("PutItem", put("loner")).is(`{}`)
}

func TestGlobalIndexesAreCheckedAsInDynamoDB(t *testing.T) {
	const (
		budget   = `'ProvisionedThroughput':{'ReadCapacityUnits':1,'WriteCapacityUnits':1}`
		onDemand = `'BillingMode':'PAY_PER_REQUEST'`
		index    = `'IndexName':'by-pk','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],'Projection':{'ProjectionType':'ALL'}`
		deletion = `{'Delete':{'IndexName':'by-pk'}}`
	)
	d := openDoor(t)
	for params, want := range map[string]string{
		budget + `,'GlobalSecondaryIndexes':[{` + index + `}]`:                  "ProvisionedThroughput must be specified for index: by-pk",
		onDemand + `,'GlobalSecondaryIndexes':[{` + index + `,` + budget + `}]`: "should not be specified for index: by-pk",
		onDemand + `,'GlobalSecondaryIndexes':[null]`:                           "globalSecondaryIndexes.1.member.indexName",
	} {
		d.call("CreateTable", `{'TableName':'new','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'}],`+params+`}`).
			fails(400, "ValidationException", want)
	}
	for updates, want := range map[string]string{
		`{}`:                               "exactly one of Create, Update and Delete",
		`{'Create':{}}`:                    "create.keySchema",
		`{'Update':{'IndexName':'by-pk'}}`: "update.provisionedThroughput",
		deletion + `,` + deletion:          "Only one global secondary index update per index",
	} {
		d.call("UpdateTable", `{'TableName':'players','GlobalSecondaryIndexUpdates':[`+updates+`]}`).fails(400, "ValidationException", want)
	}
}
