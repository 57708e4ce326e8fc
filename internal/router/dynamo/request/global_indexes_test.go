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
	for stage, want := range map[wire.GlobalIndex_Stage]string{wire.GlobalIndex_READY: "S", wire.GlobalIndex_DROPPING: "N"} {
		onDemand := &wire.Billing{PayPerRequest: true}
		old := &wire.GlobalIndex{Stage: stage, Billing: onDemand, Definition: &wire.Index{Name: "old", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}}}
		built, err := update.Build(&wire.Table{Name: "players", Billing: onDemand, GlobalIndexes: []*wire.GlobalIndex{old}})
		if err != nil {
			t.Fatal(err)
		}
		if got := built.GlobalIndexes.Create[0].Definition.PartitionKey.Type; got != want {
			t.Errorf("beside an index that is %v, its key has the type %s", stage, got)
		}
		if told := len(built.GlobalIndexes.Beside) > 0; told != (want == "S") {
			t.Errorf("beside an index that is %v, control is told that the type depends on it: %t", stage, told)
		}
	}
}
