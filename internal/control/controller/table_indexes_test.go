package controller

import (
	"strings"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestIndexesWaitForTheUpgradeToFinish(t *testing.T) {
	u := newUpgrade(t)
	u.hear(levels(older, older))
	_, err := u.CreateTable(u.now, 1, 0, &wire.Table{
		Name: "matches", PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, SortKey: &wire.KeyAttribute{Name: "sk", Type: "S"},
		Billing: &wire.Billing{PayPerRequest: true}, Indexes: []*wire.Index{{Name: "by-score", SortKey: "score", SortType: "N"}},
	})
	if err == nil || !strings.Contains(err.Error(), "heatsink upgrade --finish") {
		t.Error(err)
	}
}
