package importer

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/data/index"
)

// described returns a TableDescription with these members besides its key.
func described(members string) json.RawMessage {
	return fmt.Appendf(nil, `{"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"}],"AttributeDefinitions":[
		{"AttributeName":"pk","AttributeType":"S"},{"AttributeName":"cup","AttributeType":"S"},{"AttributeName":"zone","AttributeType":"S"}],%s}`, members)
}

func indexOn(name, more string, keys ...string) string {
	var schema []string
	for _, key := range keys {
		schema = append(schema, fmt.Sprintf(`{"AttributeName":%q,"KeyType":"HASH"}`, key))
	}
	return fmt.Sprintf(`{"IndexName":%q,"KeySchema":[%s],"Projection":{"ProjectionType":"ALL"}%s}`, name, strings.Join(schema, ","), more)
}

func globals(indexes ...string) string {
	return `"GlobalSecondaryIndexes":[` + strings.Join(indexes, ",") + `]`
}

// D352, H353 and D354.
func TestWhateverIsDescribedIsPlannedOrNamed(t *testing.T) {
	var many []string
	for i := range index.MaxGlobal + 1 {
		many = append(many, indexOn(fmt.Sprint("index", i), "", "cup"))
	}
	for _, c := range []struct {
		members, lost string
		indexes       int
	}{
		{`"VectorIndexes":[{"IndexName":"by-style","Dimensions":2}]`, "VectorIndexes[by-style]", 0},
		{`"InventedTomorrow":{"Level":3}`, "InventedTomorrow", 0},
		{`"OnDemandThroughput":{"MaxScanUnits":3}`, "OnDemandThroughput.MaxScanUnits", 0},
		{`"BillingModeSummary":{"BillingMode":"RESERVED"}`, "RESERVED", 0},
		{globals(indexOn("by-cup", `,"Filter":"a > b"`, "cup")), "GlobalSecondaryIndexes[by-cup].Filter", 1},
		{globals(indexOn("by-cup", "", "cup", "zone"), indexOn("by-zone", "", "zone")), `the index "by-cup"`, 1},
		{globals(strings.Replace(indexOn("by-cup", "", "cup"), "ALL", "SOME", 1)), `the index "by-cup"`, 0},
		{`"LocalSecondaryIndexes":[` + indexOn("by-cup", "", "pk", "cup", "zone") + `]`, `the index "by-cup"`, 0},
		{globals(many...), fmt.Sprintf(`the index "index%d"`, index.MaxGlobal), index.MaxGlobal},
		{`"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5},"WarmThroughput":{"ReadUnitsPerSecond":900,"WriteUnitsPerSecond":5}`, "", 0},
		{`"TableName":"a","TableId":"b","ItemCount":3,"CreationDateTime":"2026-01-01T00:00:00Z","VectorIndexes":[],"NewProtection":false,"RestoreSummary":{"SourceTableArn":"c"},
		  "ProvisionedThroughput":{"NumberOfDecreasesToday":1},"WarmThroughput":{"ReadUnitsPerSecond":9,"Status":"ACTIVE"},` + globals(indexOn("by-cup", `,"IndexArn":"d"`, "cup")), "", 1},
	} {
		p, err := planFrom("players", described(c.members))
		check(t, err)
		if len(p.Lost) != min(len(c.lost), 1) || !strings.Contains(strings.Join(p.Lost, ""), c.lost) || len(p.description.GlobalSecondaryIndexes) != c.indexes {
			t.Errorf("%s: it keeps %d global indexes, and loses %q", c.members, len(p.description.GlobalSecondaryIndexes), p.Lost)
		}
	}
}

func TestATableThatCannotBeMadeHasNoPlan(t *testing.T) {
	_, err := planFrom("players", described(`"KeySchema":[{"AttributeName":"pk","KeyType":"HASH"},{"AttributeName":"cup","KeyType":"HASH"}]`))
	wantError(t, err, "no such table can be made")
	_, err = planFrom("players", described(`"KeySchema":[{"AttributeName":"PK","KeyType":"HASH"}]`))
	wantError(t, err, `"PK" is not among`)
	_, err = PlanKeys("players", "pk", "sk:number")
	wantError(t, err, ":N for a number")
	_, err = PlanKeys("players", "pk", "pk")
	wantError(t, err, "must be different attributes")
}
