package budget

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func borrowing() *Account {
	return &Account{Terms: &Terms{Budget: 1000, Boot: 1, Hosts: []string{"a", "b"}, Send: func(string, *wire.AdmissionMessage) {}}}
}

func loanOf(now time.Duration, tokens float64, credit bool) *wire.AdmissionMessage {
	return &wire.AdmissionMessage{
		Kind: wire.AdmissionMessage_LOAN, Boot: 1, StampNs: int64(now), Level: 1,
		Tokens: []float64{tokens}, LifeNs: int64(Life / 2), Credit: credit,
	}
}

func TestACallRightBehindALoanDoesNotTakeItBack(t *testing.T) {
	const now = time.Minute
	for _, c := range []struct {
		units, lent float64
		credit      bool
	}{{250, 260, false}, {400, 310, true}} {
		a, claim := borrowing(), Claim{Units: c.units}
		a.Await(claim)
		a.Receive(now, "b", loanOf(now, c.lent, c.credit))
		a.Receive(now, "b", &wire.AdmissionMessage{Kind: wire.AdmissionMessage_CALL, Want: 1000, Need: 1000, Level: 1})
		if _, paid := a.Pay(now, claim); !paid {
			t.Errorf("%+v: not paid", c)
		}
	}
}

func TestClaimsLeaveTokensForAnOrdinaryOneThatWaits(t *testing.T) {
	const now = time.Minute
	for waiting, left := range map[Claim]bool{{Units: 6}: true, {Units: 20}: false, {Units: 6, Watermark: 0.1}: false} {
		a := borrowing()
		a.Await(waiting)
		a.Receive(now, "b", loanOf(now, 5, false))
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
