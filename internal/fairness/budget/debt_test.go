package budget

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// heardOfDebt runs the account for so long, answering each ask, and reports whether any told the pool's home of its debt.
func heardOfDebt(a *Account, now, length time.Duration, standIn bool) (heard bool) {
	asked := false
	a.Terms.Send = func(address string, m *wire.AdmissionMessage) {
		asked, heard = true, heard || address == "home" && m.InDebt
	}
	for end := now + length; now < end; now += time.Millisecond {
		asked = false
		if a.Tick(now); asked && standIn {
			a.Receive(now, "b", &wire.AdmissionMessage{Kind: wire.AdmissionMessage_LOAN, Boot: 1, StampNs: int64(now), Level: 1, StandIn: true})
		}
	}
	return heard
}

// The pool allows a second debt levelLife after the first, unless it has heard of that one.
func TestALateNetworkDoesNotDelayTheNewsOfADebt(t *testing.T) {
	const now = time.Minute
	a, claim := borrowing(), Claim{Units: 5000}
	a.Terms.Delay = 200 * time.Millisecond
	a.Await(claim)
	a.Receive(now, "home", loanOf(now, 310, true))
	if _, paid := a.Pay(now, claim); !paid {
		t.Fatal("not paid")
	}
	if !heardOfDebt(a, now, levelLife-creditLife, false) {
		t.Error("the pool wasn't told in time")
	}
}

// A stand-in can't pass the news on, and the next keeper allows a debt debtMemory after its election.
func TestADebtorThatBorrowsFromAStandInKeepsTellingTheHomes(t *testing.T) {
	const now = time.Minute
	a := borrowing()
	a.Terms.Homes = []string{"home"}
	a.Owe(5000)
	heardOfDebt(a, now, 10*time.Millisecond, true)
	if !heardOfDebt(a, now+10*time.Millisecond, debtMemory/2, true) {
		t.Error("a new keeper would have heard nothing, with half its wait gone")
	}
}
