package budget

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func borrowing() *Account {
	return &Account{Terms: &Terms{Budget: 1000, Boot: 1, Hosts: []string{"a", "b"}, Send: func(string, *wire.AdmissionMessage) {}}}
}

func loanOf(now time.Duration, tokens float64) *wire.AdmissionMessage {
	return &wire.AdmissionMessage{
		Kind: wire.AdmissionMessage_LOAN, Boot: 1, StampNs: int64(now), Level: 1,
		Tokens: []float64{tokens}, LifeNs: int64(Life / 2),
	}
}

func TestACallRightBehindALoanDoesNotTakeItBack(t *testing.T) {
	const now = time.Minute
	call := &wire.AdmissionMessage{Kind: wire.AdmissionMessage_CALL, Want: 1000, Need: 1000, Level: 1}
	a, claim := borrowing(), Claim{Units: 50} // a dearer one is gathered for
	a.Await(claim)
	a.Receive(now, "b", loanOf(now, 60))
	a.Receive(now, "b", call)
	if _, paid := a.Pay(now, claim); !paid {
		t.Error("a loan was taken back")
	}

	a, claim, offer := borrowing(), Claim{Units: 400}, loanOf(now, 400)
	offer.Kind = wire.AdmissionMessage_OFFER
	a.Receive(now, "b", offer)
	a.Receive(now, "b", call)
	if _, paid := a.Pay(now, claim); !paid {
		t.Error("what was gathered was taken back")
	}
}

func TestASurchargeThatCannotBePaidIsNotAskedForForEver(t *testing.T) {
	a, now := borrowing(), time.Minute
	a.Surcharge(now, Receipt{expiry: now - time.Second}, 10, false)
	for ; now != Never; now = a.Tick(now) { // nothing is minted, and nobody answers
		if now > time.Minute+2*window {
			t.Fatalf("it still wants %v tokens", a.Owed())
		}
	}
}

func TestClaimsLeaveTokensForAnOrdinaryOneThatWaits(t *testing.T) {
	const now = time.Minute
	for waiting, left := range map[Claim]bool{{Units: 6}: true, {Units: 20}: false, {Units: 6, Watermark: 0.1}: false} {
		a := borrowing()
		a.Await(waiting)
		a.Receive(now, "b", loanOf(now, 5))
		if _, paid := a.Pay(now, Claim{Units: 1}); paid == left {
			t.Errorf("behind %+v, paid is %v", waiting, paid)
		}
	}
}

func TestALenderKeepsAReserveForItsOwnOrdinaryKeys(t *testing.T) {
	const now = time.Minute
	a := borrowing()
	a.Slice = 500
	a.Mint(now, now-Life/2, now, 0.5)
	a.Receive(now, "b", &wire.AdmissionMessage{Kind: wire.AdmissionMessage_CALL, Want: 1000, Need: 1000})
	left := 0
	for _, paid := a.Pay(now, Claim{Units: 1}); paid; _, paid = a.Pay(now, Claim{Units: 1}) {
		left++
	}
	if left < 10 || left > 50 {
		t.Errorf("it kept %d of 200 tokens", left)
	}
}

// Its own requests would take each token as it was minted, so it would never have more than its reserve.
func TestALenderWhoseOwnRequestsWaitStillLendsForOthersThatDo(t *testing.T) {
	now, lent := time.Minute, 0.0
	a := borrowing()
	a.Slice = 1000
	a.Terms.Send = func(_ string, m *wire.AdmissionMessage) {
		for _, tokens := range m.Tokens {
			lent += tokens
		}
	}
	for range 100 {
		a.Mint(now+1500*time.Microsecond, now, now+1500*time.Microsecond, 1)
		now += 1500 * time.Microsecond
		a.Backlog = Backlog{}
		for _, paid := a.Pay(now, Claim{Units: 1}); paid; _, paid = a.Pay(now, Claim{Units: 1}) {
		}
		a.Await(Claim{Units: 1})
		a.Receive(now, "b", &wire.AdmissionMessage{Kind: wire.AdmissionMessage_CALL, Want: 4, Need: 4})
	}
	if lent < 10 {
		t.Errorf("it lent %v of 150 tokens", lent)
	}
}
