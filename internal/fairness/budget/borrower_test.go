package budget

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// An ask may go to several nodes. If each late answer brought another ask, their number would grow with every round trip.
func TestLateAnswersDoNotMultiplyAsks(t *testing.T) {
	var asks []*wire.AdmissionMessage
	a := Account{Terms: &Terms{Budget: 100, Hosts: []string{"keeper"}, Homes: []string{"keeper"}}}
	a.Terms.Send = func(_ string, m *wire.AdmissionMessage) { asks = append(asks, m) }
	a.Await(Claim{Units: 1})
	a.Tick(time.Minute)
	for range 10 {
		now := time.Minute + time.Second
		a.Receive(now, "keeper", &wire.AdmissionMessage{Kind: wire.AdmissionMessage_LOAN, StampNs: asks[0].StampNs})
		a.Tick(now)
	}
	if len(asks) != 2 {
		t.Errorf("it asked %d times, want once at first and once on the answers", len(asks))
	}
}
