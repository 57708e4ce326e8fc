package request

import (
	"encoding/json"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestANewIndexTakesNoTypeFromOneThatIsBeingDeleted(t *testing.T) {
	var update UpdateTable
	if err := json.Unmarshal([]byte(`{"TableName":"players","AttributeDefinitions":[{"AttributeName":"guild","AttributeType":"N"}],
		"GlobalSecondaryIndexUpdates":[{"Create":{"IndexName":"new","KeySchema":[{"AttributeName":"guild","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"}}}]}`), &update); err != nil {
		t.Fatal(err)
	}
	for stage, rejected := range map[wire.GlobalIndex_Stage]bool{wire.GlobalIndex_READY: true, wire.GlobalIndex_DROPPING: false} {
		onDemand := &wire.Billing{PayPerRequest: true}
		old := &wire.GlobalIndex{Stage: stage, Billing: onDemand, Definition: &wire.Index{Name: "old", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}}}
		built, err := update.Build(&wire.Table{Name: "players", Billing: onDemand, GlobalIndexes: []*wire.GlobalIndex{old}})
		if (err != nil) != rejected || err == nil && built.GlobalIndexes.Create[0].Definition.PartitionKey.Type != "N" {
			t.Errorf("beside an index that is %v: %v, %v", stage, built, err)
		}
	}
}
