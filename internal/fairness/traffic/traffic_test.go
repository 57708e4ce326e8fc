package traffic

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestNoAnswerIsLostOrCountedTwice(t *testing.T) {
	var m Meter
	var counting sync.WaitGroup
	c, done := m.Counter("t", 1), make(chan struct{})
	for outcome := range len(Outcomes{}) {
		counting.Go(func() {
			for range 20_000 {
				c.Count(wire.Refusal(outcome))
			}
		})
	}
	go func() { counting.Wait(); close(done) }()
	var sum Sum
	for over := false; !over; sum.Add(m.Take().Top(1), 1) {
		select {
		case <-done:
			over = true
		default:
		}
	}
	if got := sum.Table("t"); slices.Min(got.Outcomes[:]) != 20_000 || slices.Max(got.Outcomes[:]) != 20_000 {
		t.Errorf("counted %v", got)
	}
	if idle := m.Take().Top(1); len(idle.Tables) > 0 {
		t.Errorf("an idle table is reported: %v", idle)
	}
}

func TestAHotKeysSampleIsFairAndColdKeysStayOut(t *testing.T) {
	var m Meter
	c := m.Counter("t", 1)
	for i := range uint64(200_000) {
		c.CountReply(&wire.Request{Hash: 100 + i}, &wire.Reply{Status: wire.Reply_DONE})
		c.CountReply(&wire.Request{Hash: 1, Heat: 1}, &wire.Reply{Status: wire.Reply_UNKNOWN})
		c.CountHot(wire.Refusal_HOT_KEY, 1, nil)
	}
	top := m.Take().Top(10)
	// The sample's standard deviation is about 3%.
	if len(top.Keys) != 1 || math.Abs(top.Keys[0].Requests/400_000-1) > 0.25 || OutcomesOf(top.Outcomes).Unavailable() != 200_000 {
		t.Errorf("counted %v", top)
	}
}

func TestASmallTableInTroubleOutranksThirtyThousandOthers(t *testing.T) {
	all := &wire.Traffic{Tables: []*wire.TableTraffic{
		{Table: "busy", Outcomes: []float64{wire.Refusal_NOT_REFUSED: 1e7}},
		{Table: "storm", Outcomes: []float64{wire.Refusal_HOT_KEY: 1e6}},
		{Table: "starved", Outcomes: []float64{wire.Refusal_NOT_REFUSED: 4, wire.Refusal_TABLE_BUDGET: 96}},
		{Table: "out", Leaderless: 1},
	}}
	for i := range 30_000 {
		all.Tables = append(all.Tables, &wire.TableTraffic{Table: fmt.Sprint(i), Outcomes: []float64{1000}})
		all.Keys = append(all.Keys, &wire.KeyTraffic{Hash: uint64(i), Requests: float64(i % 20_000)})
	}
	var sum Sum
	sum.Add(all, 1)
	top := sum.Top(3)
	var names []string
	for _, table := range top.Tables {
		names = append(names, table.Table)
	}
	if want := []string{"out", "starved", "storm", "busy", "0"}; !slices.Equal(names, want) {
		t.Errorf("listed %v, not %v", names, want)
	}
	if len(sum.keys) > maxKeys || top.Keys[0].Requests != 19_999 {
		t.Errorf("%d keys are kept, and the hottest are %v", len(sum.keys), top.Keys)
	}
}

func BenchmarkCount(b *testing.B) {
	for name, heat := range map[string]float32{"cold": 0, "hot": 1} {
		b.Run(name, func(b *testing.B) {
			c, req, reply := new(Meter).Counter("t", 1), &wire.Request{Heat: heat}, &wire.Reply{Status: wire.Reply_DONE}
			for b.Loop() {
				c.CountReply(req, reply)
			}
		})
	}
}

func TestNoUnitIsLostOrCountedTwice(t *testing.T) {
	var m Meter
	var charging sync.WaitGroup
	c, done := m.Counter("t", 1), make(chan struct{})
	for range 4 {
		charging.Go(func() {
			for range 10_000 {
				c.Charge(false, 1, true, nil)
				c.Charge(true, 2, false, []*wire.FeedUnits{{Index: 2, Units: 3}})
				c.CountReply(&wire.Request{Kind: wire.Request_WRITE, Units: 4}, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET})
				c.Refuse(wire.Refusal_HOT_KEY, false, 1, false)
				c.Refuse(wire.Refusal_BUSY, false, 1, false)
			}
		})
	}
	go func() { charging.Wait(); close(done) }()
	var sums [3]Units
	for last := false; !last; {
		select {
		case <-done:
			last = true
		default:
		}
		slot := m.TakeUnits()
		for i, n := range slot.Halves {
			sums[slot.Tables[i/len(Units{})]][i%len(Units{})] += n
		}
	}
	if want := [3]Units{1: {40_000, 160_000, 80_000, 320_000, 320_000}, 2: {Writes: 240_000}}; sums != want {
		t.Errorf("got %v, not %v", sums, want)
	}
}

func BenchmarkCharge(b *testing.B) {
	c := new(Meter).Counter("t", 1)
	for b.Loop() {
		c.Charge(false, 1, true, nil)
	}
}
