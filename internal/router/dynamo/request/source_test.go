package request

import (
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestAGlobalIndexRejectsAttributesThatItDoesNotProject(t *testing.T) {
	hidden := &wire.Table{Seed: make([]byte, len(keyspace.Seed{})), IndexOf: &wire.IndexOf{
		PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"},
		Definition: &wire.Index{
			Name: "by-guild", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}, Projection: wire.Index_INCLUDE, Included: []string{"nick"},
		},
	}}
	const served, inFilter, inProjection = "<nil>", "does not project one or more filter attributes: [banned]", "does not project [banned]"
	for params, want := range map[string]string{
		`"FilterExpression":"attribute_not_exists(banned) OR banned.since > nick"`: inFilter,
		`"ScanFilter":{"banned":{"ComparisonOperator":"NULL"}}`:                    inFilter,
		`"ProjectionExpression":"pk, banned"`:                                      inProjection,
		`"AttributesToGet":["banned"]`:                                             inProjection,
		`"ProjectionExpression":"pk, guild, nick.banned"`:                          served,
		`"FilterExpression":"nick.banned <> pk"`:                                   served,
	} {
		const ofGuild = `,"KeyConditions":{"guild":{"ComparisonOperator":"EQ","AttributeValueList":[{"S":"owls"}]}}`
		for kind, params := range map[wire.Request_Kind]string{
			wire.Request_SCAN:  params,
			wire.Request_QUERY: strings.Replace(params, "ScanFilter", "QueryFilter", 1) + ofGuild,
		} {
			var p Params
			if err := p.Read([]byte(`{"IndexName":"by-guild",` + params + `}`)); err != nil {
				t.Fatal(err)
			}
			page, err := p.Page(kind)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := page.Start(hidden); !strings.HasSuffix(fmt.Sprint(err), want) {
				t.Errorf("a %v with %s got %v, and should get %s", kind, params, err, want)
			}
		}
	}
}
