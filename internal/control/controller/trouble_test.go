package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const threeOClock = 1_800_000_000 // at the start of a minute

// datedWorld returns a world with a date, in seconds, that only the test moves.
func datedWorld(t testing.TB, nodes int) (w *world, date *int64) {
	w, date = newWorld(t, nodes), new(int64(threeOClock))
	w.cfg.Date = func() int64 { return *date * 1000 }
	w.failOver()
	w.run(time.Second)
	return w, date
}

// storm is a router's report of one second, in which a key of each table was refused 100 times.
func storm(router string, tables ...string) *wire.MemberReport {
	t := &wire.Traffic{Outcomes: []float64{wire.Refusal_HOT_KEY: 100 * float64(len(tables))}}
	for _, table := range tables {
		t.Tables = append(t.Tables, &wire.TableTraffic{Table: table, Outcomes: []float64{wire.Refusal_HOT_KEY: 100}})
		t.Keys = append(t.Keys, &wire.KeyTraffic{Table: table, Name: "final of " + table, Requests: 100, Refused: 100})
	}
	return &wire.MemberReport{Member: &wire.Process{Address: router}, SpanMs: 1000, Traffic: t}
}

func (w *world) minuteAt(date int64) *wire.Minute {
	return w.DescribeHistory(&wire.HistoryRequest{From: date, Until: date + 1}).Sum
}

func TestAMinuteOutlivesItsControllerAndIsGoneAfterADay(t *testing.T) {
	w, date := datedWorld(t, 3)
	w.activeTable("match", 250)
	w.ReportMember(w.clock, storm("r1", "match"))
	w.ReportMember(w.clock, storm("r2", "match"))
	w.split(w.groups[0])
	w.run(saveEvery + time.Second)
	w.failOver()
	w.ReportMember(w.clock, storm("r1", "match"))
	*date += 24 * 60 * 60
	w.run(time.Second)
	w.failOver()

	m := w.minuteAt(threeOClock + 30)
	splits := slices.DeleteFunc(m.Events, func(e *wire.Event) bool { return e.Kind != wire.Event_SPLIT })
	if keys := m.Traffic.Keys; len(keys) != 1 || keys[0].Name != "final of match" || keys[0].Refused != 300 || len(splits) != 1 {
		t.Errorf("a day later: %v, and the splits %v", m.Traffic, splits)
	}
	*date += 2 * 60 * 60
	if w.run(time.Second); w.catalog[minuteKey(threeOClock)] != nil || len(w.minuteAt(threeOClock).Traffic.Keys) > 0 {
		t.Error("the minute is still kept after 26 hours")
	}
}

func TestEachSplitMoveAndMergeIsRemembered(t *testing.T) {
	w, date := datedWorld(t, 9)
	pieces := w.scatter(w.activeTable("scores", 500))
	*date += 60
	for _, g := range pieces {
		g.load = 10
	}
	w.run(w.cfg.MergeAfter + 20*time.Second)
	kinds := map[wire.Event_Kind]int{}
	for _, e := range w.DescribeHistory(&wire.HistoryRequest{Until: *date + 1, Table: "scores"}).Sum.Events {
		if kinds[e.Kind]++; e.Kind != wire.Event_SPLIT && !strings.Contains(e.Text, ": ") {
			t.Errorf("no reason is given in %v", e)
		}
	}
	if kinds[wire.Event_SPLIT] == 0 || kinds[wire.Event_MOVE] == 0 || kinds[wire.Event_MERGE] != len(pieces)-1 {
		t.Errorf("the events are %v", kinds)
	}
}

func TestCalmTrafficWritesNothingAndAStormIsBounded(t *testing.T) {
	w, date := datedWorld(t, 3)
	*date += 60 // the minute of an election isn't calm
	calm := &wire.MemberReport{Member: &wire.Process{Address: "r"}, SpanMs: 1000, Traffic: &wire.Traffic{Outcomes: []float64{1000}}}
	for second := range 180 {
		if w.ReportMember(w.clock, calm); second == 1 {
			w.written = 0 // the router has been recorded
		}
		*date++
		w.run(time.Second)
	}
	if w.written > 0 {
		t.Errorf("%d records were written in calm", w.written)
	}
	var tables []string
	for i := range 1000 {
		tables = append(tables, fmt.Sprintf("%064d", i))
		w.history.note(wire.Event_MOVE, tables[i], "%s", strings.Repeat("x", 150))
	}
	w.history.note(wire.Event_SPLIT, "match", "the one split")
	w.ReportMember(w.clock, storm("r", tables...))
	w.run(saveEvery + time.Second)
	if record := string(w.catalog[minuteKey(*date)]); len(record) > 20<<10 || !strings.Contains(record, "the one split") {
		t.Errorf("the minute takes %d bytes: %v", len(record), w.minuteAt(*date))
	}
}

func TestATablesHistoryCountsOnlyItsOwnOmittedEvents(t *testing.T) {
	w, date := datedWorld(t, 3)
	split := func(table string, times int) {
		for range times {
			w.history.note(wire.Event_SPLIT, table, "split")
		}
	}
	want := func(table string, omitted, unattributed uint32) {
		t.Helper()
		h := w.DescribeHistory(&wire.HistoryRequest{From: *date, Until: *date + 1, Table: table})
		if h.Sum.EventsOmitted != omitted || h.EventsUnattributed != unattributed {
			t.Errorf("for %q, %d events are omitted and %d unattributed; want %d and %d", table, h.Sum.EventsOmitted, h.EventsUnattributed, omitted, unattributed)
		}
	}
	split("busy", minuteEvents+30)
	split(wire.HiddenName("crowded-out", "index"), 2)
	w.run(saveEvery + time.Second)
	w.failOver()
	w.run(time.Second)
	want("", 32, 0)
	want("busy", 30, 0)
	want("crowded-out", 2, 0)
	want("idle", 0, 0)

	for i := range omittedTop + 3 {
		split(fmt.Sprint("t", i), 1)
	}
	want("idle", 0, 5)
}

func TestAnOutageThatNoClientMeetsIsShownAndRemembered(t *testing.T) {
	w, _ := datedWorld(t, 3)
	w.activeTable("idle", 250)
	for _, h := range w.hosts {
		h.down = true
	}
	w.run(silence + time.Second)
	list := w.ListTables(w.clock, &wire.ListTablesRequest{})
	w.AddHealth(w.clock, list)
	if c := w.DescribeCluster(w.clock); c.UnavailableTables != 1 || c.Traffic.Tables[0].Table != "idle" || list.Tables[0].Traffic.Leaderless == 0 {
		t.Errorf("the status is %v, and the list %v", c, list)
	}
	if tables := w.minuteAt(threeOClock).Traffic.Tables; len(tables) != 1 || tables[0].Leaderless == 0 {
		t.Errorf("the history has %v", tables)
	}
}

func TestARouterThatDiedIsMissedAndOneThatStoppedIsNot(t *testing.T) {
	w, _ := datedWorld(t, 3)
	last := storm("stopped")
	w.ReportMember(w.clock, storm("died", "match"))
	w.ReportMember(w.clock, last)
	last.Stopping = true
	w.ReportMember(w.clock, last)
	w.run(silence + time.Second)
	if c := w.DescribeCluster(w.clock); c.RefusedTables > 0 {
		t.Errorf("a dead router's last report still counts: %v", c.Traffic)
	}
	w.failOver()
	if list := w.DescribeCluster(w.clock).Processes; len(list) != 1 || list[0].Address != "died" || list[0].Up {
		t.Errorf("a successor lists %v", list)
	}
	w.clock += forgetAfter
	if w.round(); len(w.DescribeCluster(w.clock).Processes) > 0 {
		t.Error("it is never forgotten")
	}
}

// BenchmarkTrouble is one second of 200 routers with full reports, and one look at the result.
func BenchmarkTrouble(b *testing.B) {
	w, _ := datedWorld(b, 3)
	var reports []*wire.MemberReport
	for router := range 200 {
		var tables []string
		for i := range 512 {
			tables = append(tables, fmt.Sprint("table-", (router*150+i)%30_000))
		}
		report := storm(fmt.Sprint(router), tables...)
		report.Traffic.Keys = report.Traffic.Keys[:256]
		reports = append(reports, report)
	}
	b.Run("reports", func(b *testing.B) {
		for b.Loop() {
			for _, report := range reports {
				w.ReportMember(w.clock, report)
			}
		}
	})
	b.Run("look", func(b *testing.B) {
		for b.Loop() {
			w.processes.sum = nil
			w.DescribeCluster(w.clock)
		}
	})
}

func TestTheHistoryShowsAnOutageOfControl(t *testing.T) {
	w, date := datedWorld(t, 3)
	*date += 600
	w.failOver()
	report := &wire.MemberReport{Member: &wire.Process{Address: "r"}, Unanswered: storm("r", "match").Traffic, UnansweredMs: 500_000}
	w.ReportMember(w.clock, report)
	w.ReportMember(w.clock, report) // as if the answer had been lost
	if keys := w.minuteAt(*date).Traffic.Keys; len(keys) != 1 || keys[0].Refused != 100 {
		t.Errorf("100 were refused meanwhile, and the history has %v", keys)
	}
	if events := w.minuteAt(*date - 300).Events; len(events) != 1 || events[0].Text != gapEnds {
		t.Errorf("a minute of the outage has the events %v", events)
	}
}

func TestANewControllerSaysThatItHasYetToHearFromAll(t *testing.T) {
	w, _ := datedWorld(t, 3)
	w.ReportMember(w.clock, storm("r"))
	w.run(time.Second)
	w.failOver()
	if !w.DescribeCluster(w.clock).JustElected {
		t.Error("it took the router for down at once")
	}
	if w.run(silence + time.Second); w.DescribeCluster(w.clock).JustElected {
		t.Error("it still makes excuses for a router that is down")
	}
}
