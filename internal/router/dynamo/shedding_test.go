package dynamo

import (
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestABannedWriteIsThrottledWithoutAQuestion(t *testing.T) {
	for call, body := range map[string]string{"UpdateItem": payAnn, "BatchWriteItem": `{'RequestItems':{'players':[` + putAnnEntry + `]}}`} {
		t.Run(call, func(t *testing.T) {
			d, sent := openDoor(t), 0
			d.call(call, body, ownIDHeader, "before")
			d.with(func() {
				d.hot[hashOf("ann")] = true
				d.denies = func(w *wire.Request) bool {
					return w.Hash == hashOf("ann") && len(w.Key) > 0 && string(w.RequestId) == "banned" && w.SignedMs != 0 && w.Attempt == 1
				}
			})
			d.interceptWith(func(*wire.Request) *wire.Reply { sent++; return nil })
			for i, id := range []string{"banned", "other"} {
				d.call(call, body, sdkIDHeader, id, sdkCountHeader, "attempt=1; max=3").fails(400, "ProvisionedThroughputExceededException", "").has("X-Heatsink-Refusal", "hot-key")
				d.with(func() {
					if sent != i {
						t.Errorf("after %q its leader has had %d requests", id, sent)
					}
				})
			}
		})
	}
}

func TestLeadersAreToldOfAnySlowClockAmongATablesClients(t *testing.T) {
	d := openDoor(t)
	var told atomic.Bool
	d.interceptWith(func(r *wire.Request) *wire.Reply { told.Store(r.SlowClocks); return nil })
	for _, skew := range []time.Duration{time.Hour / 6, -time.Hour / 6} {
		d.skew = skew
		d.call("GetItem", getBob).is(`{}`)
		d.skew = time.Minute // so that no stall can make this one look slow
		if d.call("UpdateItem", payAnn); told.Load() != (skew < 0) {
			t.Errorf("after a reader whose clock is %v ahead, a write says %t", skew, told.Load())
		}
	}
}
