package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func streamed(budget uint64, tags ...string) *wire.Table {
	table := spec("players", budget, tags...)
	table.Streams = &wire.Streams{All: []*wire.Stream{{View: wire.Stream_NEW_IMAGE}}}
	return table
}

func turnStream(on bool) *wire.TableUpdate {
	return &wire.TableUpdate{Name: "players", Stream: &wire.StreamChange{Enable: on}}
}

func (w *world) createStreamed(budget uint64, tags ...string) {
	w.must(w.CreateTable(w.clock, w.call(), 0, streamed(budget, tags...)))
	w.run(5 * time.Second)
}

// wantStreams takes each stream's status and its eras' shards. It also checks what every partition goes by.
func (w *world) wantStreams(want string) *wire.Streams {
	w.t.Helper()
	table := w.wantStatus("players", wire.Table_ACTIVE)
	var got []string
	var last wire.Era
	for _, s := range table.Streams.GetAll() {
		got = append(got, s.Status.String())
		for _, era := range s.Eras {
			if got = append(got, fmt.Sprint(era.Shards)); era.Id <= last.Id || era.BeganMs <= last.BeganMs && last.Id != 0 {
				w.t.Errorf("its eras don't rise: %v", table.Streams)
			}
			last.Id, last.BeganMs = era.Id, era.BeganMs
		}
	}
	if strings.Join(got, " ") != want {
		w.t.Fatalf("its streams are %v, want %s", got, want)
	}
	for _, g := range w.groups {
		if h := g.settings.History; g.desc.Table == table.Id && (!h.EqualVT(historySettings(table)) || h.GetEra() > g.settings.Version) {
			w.t.Fatalf("a partition goes by %v, and the table has %v", h, table.Streams)
		}
	}
	return table.Streams
}

func TestAStreamIsEnabledOnlyOnceEveryPartitionFilesItsRecords(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	for _, step := range []struct {
		on            bool
		during        wire.Stream_Status
		after         string
		shardsInForce uint32
	}{{true, wire.Stream_ENABLING, "ENABLED 4", 4}, {false, wire.Stream_DISABLING, "DISABLED 4", 0}, {true, wire.Stream_ENABLING, "DISABLED 4 ENABLED 4", 4}} {
		w.deliver = func(e Command) bool { return e.Op.GetConfigure() == nil || e.Op.Hash > 0 }
		w.update(turnStream(step.on))
		w.failOver()
		w.run(5 * time.Second)
		if got := w.wantStatus("players", wire.Table_UPDATING).Streams.Latest().Status; got != step.during {
			t.Fatalf("while a partition hasn't heard, it is %v", got)
		}
		_, err := w.UpdateTable(w.clock, turnStream(step.on))
		wantCode(t, "the same change again", err, codes.InvalidArgument)
		if !step.on {
			_, err = w.UpdateTable(w.clock, turnStream(true))
			wantCode(t, "enabling another meanwhile", err, codes.FailedPrecondition)
		}
		w.deliver = nil
		w.run(5 * time.Second)
		if w.wantStreams(step.after); w.groups[0].settings.History.Shards != step.shardsInForce {
			t.Errorf("partitions go by %v", w.groups[0].settings.History)
		}
	}
}

func TestShardsDoubleWithTheBudgetUnlessTheirNumberIsFixed(t *testing.T) {
	for tags, want := range map[string]string{"": "ENABLED 2 4 8", wire.StreamShardsTag + " 3": "ENABLED 3"} {
		w := newWorld(t, 3)
		w.createStreamed(250, strings.Fields(tags)...)
		for range 4 { // as heat would
			w.split(w.groups[0])
		}
		w.update(budgets(375))
		if n := len(w.wantStatus("players", wire.Table_ACTIVE).Streams.Latest().Eras); n != 1 {
			t.Errorf("it has %d eras before it needs twice the shards", n)
		}
		w.update(budgets(1500))
		w.update(budgets(100))
		w.wantStreams(want)
	}
}

func TestAnOldCatalogTakesTheErasThatItHasMissed(t *testing.T) {
	withAndWithoutEscrow(t, 3, func(w *world) {
		w.createStreamed(250)
		var had *wire.Streams
		w.losing(func() {
			w.update(budgets(500))
			w.update(turnStream(false))
			had = w.wantStreams("DISABLED 2 4")
		})
		if got := w.wantStreams("DISABLED 2 4"); got.Era != had.Era || got.All[0].Eras[1].Id != had.All[0].Eras[1].Id {
			w.t.Errorf("it has %v, and had %v", got, had)
		}
		w.update(turnStream(true))
		w.wantStreams("DISABLED 2 4 ENABLED 4")
	})
}

func TestAnEraIsForgottenOnlyOnceItsHoursHaveElapsed(t *testing.T) {
	w := newWorld(t, 3)
	w.createStreamed(250, wire.StreamHoursTag, "2")
	w.update(budgets(500))
	skip := func(d time.Duration) {
		w.uptime.electedAt += d
		w.run(5 * time.Second)
	}
	skip(time.Hour)
	w.update(turnStream(false))
	w.streams.date = func() int64 { return someDateMs * 2 }
	skip(59 * time.Minute)
	w.wantStreams("DISABLED 2 4")
	skip(2 * time.Minute)
	if kept := w.wantStreams("DISABLED 4").All[0].Eras[0]; kept.Ordinal != 1 || w.groups[0].settings.History.OldestEra != kept.Id {
		t.Errorf("it keeps %v, and partitions go by %v", kept, w.groups[0].settings.History)
	}
	skip(time.Hour)
	if era := w.wantStreams("").Era; era == 0 || w.groups[0].settings.History.OldestEra != era {
		t.Errorf("partitions go by %v", w.groups[0].settings.History)
	}
	if listed := w.ListTables(w.clock, &wire.ListTablesRequest{WithStreams: true}).Tables; len(listed) > 0 {
		t.Errorf("it is still listed: %v", listed)
	}
}

func TestAPartitionIsSalvagedIntoANewEra(t *testing.T) {
	w := newWorld(t, 6)
	w.createStreamed(1)
	was, holders := w.wantStreams("ENABLED 1").Era, w.holders(w.groups[0])
	setDown(true, holders[:2]...)
	w.run(2 * silence)
	w.declareLost(holders[:2]...)
	tell := func(orders *wire.SalvageOrders) *wire.LostPartitions {
		lost, err := w.Losses.Salvage(w.clock, orders)
		wantCode(t, "salvage", err, codes.OK)
		return lost
	}
	var eras []uint64
	for range 2 { // the orders are lost
		tell(&wire.SalvageOrders{Choose: []string{"players"}})
		w.run(time.Second)
		tell(&wire.SalvageOrders{Approved: tell(new(wire.SalvageOrders)).Partitions})
		for _, e := range w.commit() {
			if order := e.Op.GetSalvage(); order != nil {
				eras = append(eras, order.Settings.History.Era)
			}
			w.Answer(w.clock, e, &wire.AdminResult{Error: "refused"})
		}
	}
	if streams := w.must(w.DescribeTable("players")).Streams; streams.Era <= was || len(streams.Latest().Eras) != 2 || len(eras) < 2 || slices.Min(eras) != streams.Era {
		t.Errorf("the orders name the eras %v, and the table has %v", eras, streams)
	}
}

func TestOnlyARestoreOfAllSettingsHasAStream(t *testing.T) {
	for all, want := range map[bool]string{false: "", true: "ENABLED 2"} {
		w := newWorld(t, 3)
		original := streamed(250)
		original.Name = "original"
		backup := &wire.Backup{Id: "b", Table: w.must(w.CreateTable(w.clock, w.call(), 0, original))}
		w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players", AllSettings: all}, backup))
		if w.run(5 * time.Second); w.groups[len(w.groups)-1].settings.History != nil {
			t.Error("it files records while it is loaded")
		}
		w.Backups.Finish(w.Backups.Jobs()[0])
		w.run(5 * time.Second)
		w.wantStreams(want)
	}
}

func TestStreamsAndTheirTagsWaitForTheUpgrade(t *testing.T) {
	w := newWorld(t, 3)
	w.holdLevel(level.History - 1)
	_, withStream := w.CreateTable(w.clock, w.call(), 0, streamed(1))
	_, withTag := w.CreateTable(w.clock, w.call(), 0, spec("players", 1, wire.StreamShardsTag, "2"))
	w.activeTable("players", 1)
	_, enabling := w.UpdateTable(w.clock, turnStream(true))
	_, tagging := w.tag("root", "players", map[string]string{wire.StreamHoursTag: "2"})
	for i, err := range []error{withStream, withTag, enabling, tagging} {
		if !strings.Contains(fmt.Sprint(err), "upgrade --finish") {
			t.Errorf("call %d ended with %v", i, err)
		}
	}
}

func TestATablesStreamsAndHoursAreBounded(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	for _, hours := range []string{"0", "169", "1.5", ""} {
		_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", SetTags: map[string]string{wire.StreamHoursTag: hours}})
		wantCode(t, "keeping records for "+hours, err, codes.InvalidArgument)
	}
	for i := range 2 * maxStreams {
		w.must(w.UpdateTable(w.clock, turnStream(i%2 == 0)))
		w.run(10 * RetryEvery)
	}
	_, err := w.UpdateTable(w.clock, turnStream(true))
	wantCode(t, "one more", err, codes.ResourceExhausted)
	w.run(5 * time.Second)
	w.wantStreams(strings.TrimSpace(strings.Repeat("DISABLED 1 ", maxStreams)))
}
