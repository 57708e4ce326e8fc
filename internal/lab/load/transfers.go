package load

import (
	"fmt"

	"heatsink/internal/cli/client"
)

// Transfers are the accounts of a stream of the kind Transfer. No key may be in both lists, and each list is used in turn.
type Transfers struct {
	Payers, Payees []uint32
	Each           int // how many payees one transfer has
	Bytes          int // that it stores in each item, besides the gold
}

func (t *Transfers) payeesOf(s *Sample) []uint32 {
	turn := int(uint32(s.Version)) % (len(t.Payees) / t.Each)
	return t.Payees[turn*t.Each:][:t.Each]
}

// Units returns what one transfer costs: twice the usual, for each item.
func (t *Transfers) Units() int {
	const keyAndGold = 40
	return 2 * (1 + t.Each) * Write.Units(t.Bytes+keyAndGold)
}

// appendTransfer has a token, as every SDK's transaction does.
func appendTransfer(b []byte, r *Request) []byte {
	add := func(key []byte, gold int) {
		b = fmt.Appendf(b, `{"Update":{"TableName":"%s","Key":{"pk":{"S":"%s"}},"UpdateExpression":"SET note = :note ADD gold :gold",`+
			`"ExpressionAttributeValues":{":gold":{"N":"%d"},":note":{"S":"%s"}}}},`, r.Table, key, gold, r.Value)
	}
	b = fmt.Appendf(b, `{"ClientRequestToken":"%s","TransactItems":[`, r.ID)
	add(r.Key, -len(r.Payees))
	for _, payee := range r.Payees {
		add(appendKeyName(nil, payee), 1)
	}
	return append(b[:len(b)-1], "]}"...)
}

// CheckBalances compares every account's gold, after a run, with the transfers that were acknowledged. One that was left
// undecided may have been made too, but only whole, so the gold must still add up to zero. It returns what is wrong.
func CheckBalances(plan *Plan, samples []Sample, gold map[string]int) (wrong []string) {
	made := map[uint64]*Sample{} // by version: an attempt that was done, or else one that may have been
	for i := range samples {
		s := &samples[i]
		if doubtful := s.Outcome == client.Unknown || s.Outcome == client.NoAnswer; s.Kind == Transfer && (s.Outcome == client.Done || doubtful && made[s.Version] == nil) {
			made[s.Version] = s
		}
	}
	type bounds struct{ least, most int }
	expected, total := map[string]bounds{}, 0
	for key, has := range gold {
		expected[key], total = bounds{}, total+has
	}
	for _, s := range made {
		pay := func(key uint32, amount int) {
			b, sure := expected[KeyName(key)], 0
			if s.Outcome == client.Done {
				sure = amount
			}
			expected[KeyName(key)] = bounds{b.least + min(amount, sure), b.most + max(amount, sure)}
		}
		payees := plan.Streams[s.Stream].Transfers.payeesOf(s)
		pay(s.Key, -len(payees))
		for _, payee := range payees {
			pay(payee, 1)
		}
	}
	if total != 0 {
		wrong = append(wrong, fmt.Sprintf("the accounts add up to %d gold", total))
	}
	for key, b := range expected {
		if (gold[key] < b.least || gold[key] > b.most) && len(wrong) < maxComplaints {
			wrong = append(wrong, fmt.Sprintf("%s has %d gold, and should have from %d to %d", key, gold[key], b.least, b.most))
		}
	}
	return wrong
}
