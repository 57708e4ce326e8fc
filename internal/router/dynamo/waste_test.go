package dynamo

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

var leaderOverBudget = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET}

func TestWasteIsHeldToItsRate(t *testing.T) {
	const bytes, seconds = 64 << 10, 10
	var w waste
	now, reads, sent := time.Now(), account{table: 1}, 0
	for range seconds * 1000 {
		if now = now.Add(time.Millisecond); w.refusal(now, reads) == nil {
			w.note(now, reads, &wire.Request{Hash: uint64(sent)}, leaderOverBudget, bytes)
			sent += bytes
		} else {
			w.note(now, reads, nil, overBudget, bytes) // which cost no node anything
		}
		w.note(now, account{table: 2}, nil, hotKeyReply, bytes)
		if w.refusal(now, account{table: 2}) != nil || w.refusal(now, account{table: 1, write: true}) != nil {
			t.Fatal("a budget that refused nothing is taken to be spent")
		}
	}
	if got := float64(sent) / wastePerSecond; got < seconds || got > seconds+1.1*wasteBurst.Seconds() {
		t.Errorf("%.2f seconds' worth was wasted in %d", got, seconds)
	}
	w.note(now, reads, &wire.Request{Hash: 1}, leaderOverBudget, 1000*wastePerSecond)
	if w.refusal(now.Add(defaultRetryAfterMs*time.Millisecond), reads) != nil {
		t.Error("a client that waited as it was told is refused")
	}
}

func TestATableOverItsBudgetIsRefusedItsCostlyRequestsAtTheRouter(t *testing.T) {
	d := openDoor(t)
	keys := `'players':{'Keys':[` + numbered(`{'pk':{'S':'%d'}}`, 99) + `]}`
	const bag = `'bags':{'Keys':[{'pk':{'S':'a'},'sk':{'N':'1'}}]}`
	sent := 0
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash == hashOf("a") || r.Hash == hashOf("bob") {
				return nil
			}
			sent++
			return leaderOverBudget
		}
	})
	for write, c := range map[bool][2]string{false: {"BatchGetItem", `{'RequestItems':{` + keys + `}}`}, true: {"PutItem", putWith(text(2 * quickBytes))}} {
		for _, sort := range []wasteSort{map[bool]wasteSort{true: ofLargeItems}[write], ofRefusedKeys} {
			d.call(c[0], c[1]).has("X-Heatsink-Refusal", "table-budget")
			d.server.waste.mu.Lock()
			if d.server.waste.debts[account{1, write, sort}] == nil {
				t.Errorf("a refused %s wasn't counted", c[0])
			}
			d.server.waste.mu.Unlock()
		}
		d.deepenDebts()
		d.with(func() { sent = 0 })
		began := time.Now()
		d.call(c[0], c[1]).fails(400, "ProvisionedThroughputExceededException", "").has("X-Heatsink-Refusal", "table-budget")
		if took := time.Since(began); took < wastePause {
			t.Errorf("a %s could be sent again after %v", c[0], took)
		}
		if !write {
			d.call(c[0], fmt.Sprintf(`{'RequestItems':{%s,%s}}`, keys, bag)).mentions(`"UnprocessedKeys":{"players"`)
		}
		d.with(func() {
			if sent > 0 {
				t.Errorf("%d requests of a %s went to the leader", sent, c[0])
			}
		})
	}
	d.call("GetItem", getBob).is(`{}`)
	d.call("DeleteItem", getBob).is(`{}`)
}

func TestCallersDoNotAllGetInWhenThereIsRoomForOnesWaste(t *testing.T) {
	const bytes = 64 << 10
	var w waste
	now, reads := time.Now(), account{table: 1}
	w.charge(now, reads, int(wasteBurst.Seconds())*wastePerSecond, overBudget)
	for range 3 { // none is refused by its leader, so each makes room for the next
		first, refusal := w.admit(now, reads, bytes)
		if _, second := w.admit(now, reads, bytes); refusal != nil || second != overBudget {
			t.Fatalf("the first caller got %v, and the second %v", refusal, second)
		}
		w.release(first)
	}
}

func TestHugeExpressionsAreWasteThoughTheyAreServed(t *testing.T) {
	d := openDoor(t)
	huge := `{'TableName':'players','Key':{'pk':{'S':'bob'}},'ConditionExpression':'pk IN (:0,:1,:2)','ExpressionAttributeValues':{` +
		numbered(`':%d':`+text(390_000), 3) + `}}`
	d.call("DeleteItem", huge).fails(400, "ConditionalCheckFailedException", "")
	d.deepenDebts()
	d.call("DeleteItem", huge).has("X-Heatsink-Refusal", "busy")
	d.call("PutItem", putWith(text(390_000))).is(`{}`)
}

func TestABatchFarOverItsBudgetIsThrottledOnlyIfNoAttemptWasStored(t *testing.T) {
	d := openDoor(t)
	batch := `{'RequestItems':{'players':[{'PutRequest':{'Item':{'pk':{'S':'ann'},'pad':` + text(2*quickBytes) + `}}}]}}`
	d.call("BatchWriteItem", batch, sdkIDHeader, "stored", sdkCountHeader, "attempt=1").is(`{'UnprocessedItems':{}}`)
	d.server.waste.mu.Lock()
	d.server.waste.debts = map[account]*debt{{1, true, ofLargeItems}: {repaid: time.Now().Add(time.Hour), refusal: overBudget}}
	d.server.waste.mu.Unlock()
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if string(r.RequestId) != "stored" && r.Kind != wire.Request_INQUIRY {
			t.Errorf("a batch that its table can't afford cost its leader a %v", r.Kind)
		}
		return nil
	})
	for _, count := range []string{"attempt=1", "attempt=2"} {
		d.call("BatchWriteItem", batch, sdkIDHeader, "stored", sdkCountHeader, count).is(`{'UnprocessedItems':{}}`)
		began := time.Now()
		d.call("BatchWriteItem", batch, sdkIDHeader, "new", sdkCountHeader, count).has("X-Heatsink-Refusal", "table-budget")
		if took := time.Since(began); took < wastePause {
			t.Errorf("it could be sent again after %v", took)
		}
	}
}

// deepenDebts takes each account that has any waste far past its bound.
func (d *door) deepenDebts() {
	d.server.waste.mu.Lock()
	defer d.server.waste.mu.Unlock()
	for _, debt := range d.server.waste.debts {
		debt.repaid = time.Now().Add(time.Hour)
	}
}

// F1004
func TestRefusedLargeSavesCostNoOtherKeyItsBatch(t *testing.T) {
	d := openDoor(t)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.Hash == hashOf("match") {
			return leaderOverBudget
		}
		return nil
	})
	for range 2 {
		d.call("PutItem", `{'TableName':'players','Item':{'pk':{'S':'match'},'pad':`+text(60_000)+`}}`).has("X-Heatsink-Refusal", "table-budget")
	}
	d.deepenDebts()
	puts := numbered(`{'PutRequest':{'Item':{'pk':{'S':'%d'},'pad':`+text(600)+`}}}`, 25)
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+puts+`]}}`).is(`{'UnprocessedItems':{}}`)
}

func TestKeysThatAreRefusedAgainAndAgainAreWasteOnlyAgainstThemselves(t *testing.T) {
	const keys, bytes = 1000, 1000
	var w waste
	now, writes, sent := time.Now(), account{table: 1, write: true}, 0
	for i := range uint64(100 * keys) {
		if now = now.Add(100 * time.Microsecond); w.refusal(now, w.ofKey(now, writes, i%keys)) == nil {
			w.note(now, writes, &wire.Request{Hash: i % keys}, leaderOverBudget, bytes)
			sent += bytes
		}
		if w.refusal(now, w.ofKey(now, writes, keys+i)) != nil {
			t.Fatal("a new key is refused unseen")
		}
	}
	if sent > 15*wastePerSecond {
		t.Errorf("%d bytes were wasted in 10 s", sent)
	}
	if w.note(now, writes, &wire.Request{Hash: 7}, &wire.Reply{Status: wire.Reply_DONE}, bytes); w.ofKey(now, writes, 7) != writes {
		t.Error("a key that has been served still counts as refused")
	}
}
