package budget

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// Whole tables of accounts and pools are tested through package admission.

func duration(t *rapid.T, name string, most time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(0, int64(most)).Draw(t, name))
}

func TestNoJourneyLengthensATokensLife(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// True time is now. Each holder's clock is ahead of it by some amount.
		minted := duration(t, "minted", time.Second)
		now, ahead := minted+time.Millisecond, time.Duration(0)
		holder := new(bucket)
		holder.expire(now)
		holder.mint(minted, now, 1000)
		for range rapid.IntRange(0, 3).Draw(t, "hops") {
			nextAhead := duration(t, "clock", time.Hour)
			answer := &wire.AdmissionMessage{StampNs: int64(now + nextAhead)}
			now += duration(t, "the question's delay", 200*time.Millisecond)
			asked := now
			now += duration(t, "held for", 200*time.Millisecond)
			holder.expire(now + ahead)
			holder.give(answer, asked+ahead, now+ahead, 1)
			if holder.total > epsilon {
				t.Fatalf("the giver kept %v", holder.total)
			}
			now += duration(t, "the answer's delay", time.Second)
			holder, ahead = new(bucket), nextAhead
			holder.expire(now + ahead)
			holder.accept(answer)
		}
		if holder.total > 1+epsilon {
			t.Fatalf("one token became %v", holder.total)
		}
		if holder.expire(max(now, minted+time.Millisecond+Life) + ahead); holder.total > 0 {
			t.Fatalf("%v tokens outlived their life", holder.total)
		}
	})
}

func TestALoanToAnEarlierRunIsIgnored(t *testing.T) {
	a := Account{Terms: &Terms{Budget: 100, Boot: 2, Hosts: []string{"a", "b"}}}
	for boot, want := range map[uint64]float64{1: 0, 2: 5} {
		loan := &wire.AdmissionMessage{Kind: wire.AdmissionMessage_LOAN, Boot: boot, LifeNs: int64(Life / 2), Tokens: []float64{5}}
		if got := a.Receive(0, "b", loan); got != want {
			t.Errorf("a loan to run %d brought run 2 %v tokens", boot, got)
		}
	}
}

func TestNoItemPassesTheCeiling(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const rate = 500
		type taking struct {
			at    time.Duration
			units float64
		}
		var taken []taking
		c, now := NewCeiling(0, rate, 0), time.Duration(0)
		largest := rapid.SampledFrom([]int{1, 100, 400, 725}).Draw(t, "largest")
		for range 100 {
			now += duration(t, "gap", 600*time.Millisecond)
			if rapid.IntRange(0, 9).Draw(t, "a new leader") == 0 {
				c = NewCeiling(now, rate, c.Settle(now)) // the least that a pledge can say
			}
			claim := Claim{Units: float64(rapid.IntRange(1, largest).Draw(t, "units"))}
			claim.Watermark = rapid.SampledFrom([]float64{0, 0.3, 0.8}).Draw(t, "watermark")
			for c.Allows(now, claim) && len(taken) < 2000 {
				c.Take(claim)
				taken = append(taken, taking{now, claim.Units})
			}
		}
		for i, first := range taken {
			units := 0.0
			for _, last := range taken[i:] {
				window := last.at - first.at
				if largest > rate/4 {
					window = max(window, time.Second)
				}
				if units += last.units; units > rate*(window+ceilingDepth).Seconds()+0.001 {
					t.Fatalf("%v units from %v to %v", units, first.at, last.at)
				}
			}
		}
	})
}

func TestAHotKeysDebtLeavesColdKeysTheirReserve(t *testing.T) {
	c, large := NewCeiling(0, 500, 0), Claim{Units: 400, Watermark: 0.7}
	if !c.Allows(time.Minute, large) {
		t.Fatal("an idle ceiling must admit the largest item")
	}
	c.Take(large)
	if !c.Allows(time.Minute, Claim{Units: 100}) || c.Level(time.Minute+400*time.Millisecond) > heat.HotWatermark {
		t.Error("until the debt is repaid, cold keys must be served and hot keys must not")
	}
}
