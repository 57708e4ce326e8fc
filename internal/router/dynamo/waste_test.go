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
		if now = now.Add(time.Millisecond); !w.exceeded(now, reads) {
			w.note(now, reads, leaderOverBudget, bytes)
			sent += bytes
		} else {
			w.note(now, reads, overBudget, bytes) // which cost no node anything
		}
		w.note(now, account{table: 2}, hotKeyReply, bytes)
		if w.exceeded(now, account{table: 2}) || w.exceeded(now, account{table: 1, write: true}) {
			t.Fatal("a budget that refused nothing is taken to be spent")
		}
	}
	if got := float64(sent) / wastePerSecond; got < seconds || got > seconds+1.1*wasteBurst.Seconds() {
		t.Errorf("%.2f seconds' worth was wasted in %d", got, seconds)
	}
	w.note(now, reads, leaderOverBudget, 1000*wastePerSecond)
	if w.exceeded(now.Add(defaultRetryAfterMs*time.Millisecond), reads) {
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
		d.call(c[0], c[1]).has("X-Heatsink-Refusal", "table-budget")
		d.server.waste.mu.Lock()
		if _, noted := d.server.waste.repaid[account{1, write}]; !noted {
			t.Errorf("a refused %s wasn't counted", c[0])
		}
		d.server.waste.repaid[account{1, write}] = time.Now().Add(time.Hour)
		d.server.waste.mu.Unlock()
		d.with(func() { sent = 0 })
		d.call(c[0], c[1]).fails(400, "ProvisionedThroughputExceededException", "").has("X-Heatsink-Refusal", "table-budget")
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
