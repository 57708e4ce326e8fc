package load

import (
	"testing"

	"heatsink/internal/cli/client"
)

func TestBalancesMustFollowFromWholeTransfers(t *testing.T) {
	plan := &Plan{Streams: []Stream{{Transfers: Transfers{Payees: []uint32{0}, Each: 1}}}}
	samples := []Sample{
		{Kind: Transfer, Version: 1, Key: 1, Outcome: client.Unknown}, {Kind: Transfer, Version: 1, Key: 1, Outcome: client.Done},
		{Kind: Transfer, Version: 2, Key: 2, Outcome: client.NoAnswer},
		{Kind: Transfer, Version: 3, Key: 3, Outcome: client.HotKey},
	}
	for balances, right := range map[[4]int]bool{
		{1, -1, 0, 0}: true, {2, -1, -1, 0}: true,
		{0, 0, 0, 0}: false, {2, -2, 0, 0}: false, {1, -1, -1, 0}: false, {2, -1, 0, -1}: false,
	} {
		gold := map[string]int{}
		for key, has := range balances {
			gold[KeyName(uint32(key))] = has
		}
		if wrong := CheckBalances(plan, samples, gold); (wrong == nil) != right {
			t.Errorf("%v: right is %t, but found %v", balances, right, wrong)
		}
	}
}
