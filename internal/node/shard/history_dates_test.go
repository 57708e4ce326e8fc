package shard

import (
	"math"
	"slices"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// loseClock is a reboot of every machine, as far as the cluster's clock goes.
func (st *stage) loseClock() {
	for _, a := range st.actors {
		a.cluster = map[string]groupClock{"a": {}, "b": {}, "c": {}}
	}
}

// A shippedStage has one partition whose recovery is on, and which has had its first round.
type shippedStage struct {
	*stage
	t       *testing.T
	cursors []*wire.ShippingCursor
}

func newShippedStage(t *testing.T) *shippedStage { return newShippedStageAt(t, nil) }

func newShippedStageAt(t *testing.T, gate *level.Gate) *shippedStage {
	st := &shippedStage{stage: newStageAt(t, gate, "a", "b", "c"), t: t}
	settings := st.holder(st.leader(0), 0).replica.State().Settings.CloneVT()
	settings.Version, settings.History = settings.Version+1, &wire.HistorySettings{Era: 1, Shipped: true}
	st.admin(0, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(time.Minute)
	st.cursors = st.ship(1).Cursors
	st.run(time.Second)
	return st
}

func (st *shippedStage) setWalls(own, others time.Duration) {
	ms := (st.now + others).Milliseconds()
	st.actors["a"].clocks = map[string]int64{"a": (st.now + own).Milliseconds(), "b": ms, "c": ms}
}

// hearClock gives every node the clock, and lets it report.
func (st *shippedStage) hearClock() {
	for _, name := range st.names {
		a := st.actors[name]
		a.cluster, a.clocks = nil, nil
		a.shard.Report(st.now, new(wire.NodeReport))
		a.flush()
	}
	st.run(time.Second)
}

// writeError writes, and returns how far the timestamp is ahead of the true time.
func (st *shippedStage) writeError() time.Duration {
	sent := st.now
	st.write(1)
	return (time.Duration(st.holder("a", 0).replica.State().TimestampUs)*time.Microsecond - sent).Round(100 * time.Millisecond)
}

func (st *shippedStage) tryShip(round uint64) (answer *wire.Shipment, failure error) {
	leader := st.holder(st.leader(0), 0)
	order := &wire.ShipOrder{Table: leader.name.Table, Last: math.MaxUint64, Command: &wire.ShipCommand{Line: 1, Lines: []uint64{1}, Window: 1, Round: round, Cursors: st.cursors}}
	leader.s.Ship(st.now, order, func(c *partition.Cargo, err error) {
		if failure = err; err == nil {
			c.Close()
			answer = c.Shipment
		}
	})
	st.actors[st.leader(0)].flush()
	st.run(10 * time.Millisecond)
	return answer, failure
}

func (st *shippedStage) ship(round uint64) *wire.Shipment {
	answer, err := st.tryShip(round)
	if err != nil || answer.Broken {
		st.t.Fatal(answer, err)
	}
	return answer
}

func TestNoWallClockMovesAWritesTimestamp(t *testing.T) {
	for _, c := range []struct{ own, others time.Duration }{{time.Second, 0}, {12 * time.Second, 12 * time.Second}, {time.Hour, time.Hour}, {-10 * time.Second, -10 * time.Second}} {
		st := newShippedStage(t)
		st.setWalls(c.own, c.others)
		if off, m := st.writeError(), st.ship(2).Misdatings; off != 0 || len(m) > 0 {
			t.Errorf("%+v: a write is off by %v, and it tells of %v", c, off, m)
		}
	}
}

func TestALeaderWhoseCopyOfTheClockIsWrongGoesByTheOthers(t *testing.T) {
	const tenSeconds = 10_000_000
	late, set := groupClock{us: math.MaxUint64 - tenSeconds + 1, timed: true}, groupClock{setting: 1, timed: true}
	for name, clocks := range map[string]map[string]groupClock{
		"it has slept":             {"a": late},
		"it has rebooted":          {"a": {}},
		"their pings came late":    {"b": late, "c": late},
		"one of theirs is ahead":   {"b": {us: tenSeconds, timed: true}},
		"it has missed a setting":  {"a": {us: tenSeconds, timed: true}, "b": set, "c": set},
		"they have missed setting": {"a": set, "b": {us: tenSeconds, timed: true}, "c": {us: tenSeconds, timed: true}},
	} {
		st := newShippedStage(t)
		st.actors["a"].cluster = clocks
		st.setWalls(time.Second, 0)
		if off, answer := st.writeError(), st.ship(2); off != 0 || len(answer.Misdatings) > 0 || answer.ClockSetting != max(clocks["a"].setting, clocks["b"].setting) {
			t.Errorf("%s: a write is off by %v, and it answers %v", name, off, answer)
		}
	}
}

func TestSecondsThatNobodyTimedAreGivenUpUntilAManifestHasThat(t *testing.T) {
	for _, wrongBy := range []time.Duration{20 * time.Second, time.Second} {
		st := newShippedStage(t)
		lastUs := st.holder("a", 0).replica.State().TimestampUs
		st.loseClock()
		st.setWalls(wrongBy, wrongBy)
		st.write(1)
		if logged := st.holder("a", 0).replica.State().History.Shipping.Misdatings; len(logged) != 1 {
			t.Errorf("with the write, the state has %v", logged)
		}
		if _, err := st.tryShip(2); err != errNoClock {
			t.Errorf("without the clock, a round gets %v", err)
		}
		st.hearClock()
		st.run(time.Minute)
		for round := uint64(2); round <= 3; round++ { // the first of these never reaches a manifest
			answer := st.ship(round)
			if m := answer.Misdatings; len(m) != 1 || m[0].FromUs != lastUs || m[0].ToUs != math.MaxUint64 {
				t.Errorf("after %d it guessed, and round %d is told %v", lastUs, round, m)
			} else if round == 3 {
				st.cursors = answer.Cursors
			}
		}
		if m := st.ship(4).Misdatings; len(m) > 0 {
			t.Errorf("it still tells of %v", m)
		}
	}
}

func TestALeaderWhoseGuessesWereRightGivesNoSecondUp(t *testing.T) {
	st := newShippedStage(t)
	st.loseClock()
	if st.setWalls(time.Second, 0); st.writeError() != 0 {
		t.Error("one wrong clock has moved a guess")
	}
	st.hearClock()
	if logged := st.holder("b", 0).replica.State().History.Shipping.Misdatings; len(logged) > 0 {
		t.Errorf("a follower has %v", logged)
	}
}

// F1206.
func TestBeforeAnUpgradeIsFinishedOnlyGuessesThatWereWrongCostSeconds(t *testing.T) {
	for _, errors := range [][]time.Duration{{0}, {time.Second}, {-time.Second, 0}, {0, -time.Second}} {
		st := newShippedStageAt(t, level.NewGate(level.ClockSettings-1))
		for _, wrongBy := range errors {
			st.loseClock()
			st.setWalls(wrongBy, wrongBy)
			st.write(1)
			st.hearClock()
		}
		if m := st.ship(2).Misdatings; len(m) > 0 != slices.ContainsFunc(errors, func(d time.Duration) bool { return d != 0 }) {
			t.Errorf("after guesses that were off by %v, it tells of %v", errors, m)
		}
	}
}

// D1207.
func TestAReadOfTheHistoryTellsTheClocksSetting(t *testing.T) {
	st := newShippedStage(t)
	st.actors["a"].cluster = map[string]groupClock{"a": {setting: 2, timed: true}}
	if result, _ := st.filed(0); result.ClockSetting != 2 {
		t.Errorf("it answers %v", result)
	}
}

func TestOneMemberThatHasTheClockOutweighsTheOthersWallClocks(t *testing.T) {
	st := newShippedStage(t)
	st.actors["a"].cluster = map[string]groupClock{"a": {}, "b": {}}
	if st.setWalls(time.Hour, time.Hour); st.writeError() != 0 {
		t.Error("wall clocks have moved a guess")
	}
}

func TestWritesHaveTheRightDateSoonAfterAGuessThatWasAhead(t *testing.T) {
	if knownbug.Fails(t, "H1200", "still ahead") {
		return
	}
	st := newShippedStage(t)
	st.loseClock()
	st.setWalls(time.Hour, time.Hour)
	st.write(1)
	if st.hearClock(); st.writeError() != 0 {
		t.Error("timestamps are still ahead")
	}
}

func TestNoLeaderAnswersForAnothersGuesses(t *testing.T) {
	st := &wire.PartitionState{History: &wire.HistoryState{Shipping: new(wire.ShippingState)}}
	for _, m := range []*wire.Misdating{{FromUs: 5, ToUs: math.MaxUint64, Token: 1}, {FromUs: 5, ToUs: math.MaxUint64, Token: 2}, {FromUs: 6, ToUs: math.MaxUint64, Token: 3}, {Token: 1}, {Token: 3}} {
		partition.Apply(nil, st, &wire.Command{Kind: &wire.Command_Misdating{Misdating: m}})
	}
	if left := st.History.Shipping.Misdatings; len(left) != 1 || left[0].FromUs != 5 {
		t.Errorf("it keeps %v", left)
	}
}

// Release 0.5 leaves such timestamps after clocks were fast.
func TestTimestampsThatLeadTheClockNeverFallAndAreLoggedOnce(t *testing.T) {
	st := newShippedStage(t)
	aheadUs := uint64((st.now + time.Hour).Microseconds())
	st.do(historyRead(0, &wire.HistoryRead{TickToUs: aheadUs}))
	for range 3 {
		if st.write(1); st.holder("a", 0).replica.State().TimestampUs <= aheadUs {
			t.Fatal("a timestamp fell")
		}
	}
	if m := st.holder("b", 0).replica.State().History.Shipping.Misdatings; len(m) != 1 || m[0].FromUs > aheadUs-3599e6 || m[0].ToUs < aheadUs+3 {
		t.Errorf("timestamps lead to %d, and it has logged %v", aheadUs, m)
	}
}
