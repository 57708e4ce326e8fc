package usage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/rpc/wire"
)

var (
	byTable = &wire.UsageRequest{}
	hourly  = &wire.UsageRequest{Hourly: true}
	byTeam  = &wire.UsageRequest{ByTag: "team"}
)

// Reports are lost, repeated and late, answers are lost, and control dies before, during and after its commits.
func TestSumsAndPeaksAreExactThroughRetriesAndFailovers(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w, random := newWorld(t), rand.New(rand.NewPCG(seed, 0))
			w.now += hour - 5*minute
			w.create(1, "t", "red", 0)
			routers := []*router{w.router("a"), w.router("b"), w.router("c")}
			w.save()
			var sum, peak, shown float64
			var sent []*wire.UsageReport
			for slot := range 60 {
				w.now += slotSpan
				together := 0.0
				for _, r := range routers {
					units := random.Uint32N(1000)
					r.write(1, units)
					r.cut(false)
					together += float64(units)
				}
				sum, peak = sum+together, max(peak, together/10)
				for _, r := range routers {
					sent = append(sent, r.Report())
					switch random.IntN(12) {
					case 0:
						w.send(r.Report())
					case 1:
						w.send(sent[random.IntN(len(sent))])
					case 2:
						w.elect(random.IntN(3))
					case 3:
						w.crash = []func(func()){func(func()) {}, func(commit func()) { commit() }}[random.IntN(2)]
						w.save()
						w.elect(random.IntN(3))
					case 4:
						w.save()
						w.ledger.tidy(w.term)
					}
					if slot%2 == 0 || random.IntN(2) == 0 {
						r.report()
					}
				}
				if now := w.page(byTable).Rows[0].Writes; now < shown || now > sum {
					t.Fatalf("%v units are shown after %v were, of %v", now, shown, sum)
				} else {
					shown = now
				}
			}
			w.pass(2*minute, routers...)
			w.want(byTable, fmt.Sprintf("t %v units 0 bytes", sum))
			if got := w.page(byTable).Rows[0].Peak.Writes; got != peak {
				t.Errorf("the peak is %v, not %v", got, peak)
			}
			for _, r := range routers {
				if r.report(); r.Report().Oldest < 60 {
					t.Errorf("a router still keeps slot %d", r.Report().Oldest)
				}
			}
		})
	}
}

func TestRoutersKeepTheirCountsWhileControlIsDown(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 7)
	a, b := w.router("a"), w.router("b")
	for w.save(); w.now < midnight+2*hour+minute; {
		w.now += slotSpan
		for _, r := range []*router{a, b} {
			r.write(1, 10)
			r.cut(false)
		}
	}
	w.elect(1)
	for range 100 {
		a.report() // it is held back for b
	}
	if kept := len(w.ledger.tally.slots); kept > int(window/slotSpan) {
		t.Errorf("the sums of %d slots are kept", kept)
	}
	for a.report(); !b.report() || !a.report(); {
		a.report()
	}
	w.save()
	w.want(hourly, "0h t 7200 units 7 bytes", "1h t 7200 units 0 bytes SIZE", "2h t 120 units 7 bytes")
	for _, row := range w.page(hourly).Rows {
		if row.Peak.Writes != 2 {
			t.Errorf("the peak of %v should be of both routers", row)
		}
	}
}

func TestARouterThatDiesLeavesAGapAndOneThatStopsLeavesNone(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 0)
	stays, stops, dies := w.router("a"), w.router("b"), w.router("c")
	w.pass(minute, stays, stops, dies)
	stops.write(1, 1)
	stops.cut(true)
	stops.report()
	dies.write(1, 2)
	w.pass(hour, stays, dies)
	dies.write(1, 4)
	w.pass(minute, stays)
	w.want(hourly, "0h t 3 units 0 bytes", "1h t 0 units 0 bytes ROUTER")

	t.Log("the gap ends when another takes its address, and outlasts the memory of the run")
	restarted := w.router("c")
	w.pass(2*hour, stays, restarted)
	w.elect(1)
	w.want(hourly, "0h t 3 units 0 bytes", "1h t 0 units 0 bytes ROUTER", "2h t 0 units 0 bytes", "3h t 0 units 0 bytes")
	if len(w.index.Runs) != 2 {
		t.Errorf("the index has the runs %v", w.index.Runs)
	}
}

func TestARouterThatWasCutOffIsCountedOnce(t *testing.T) {
	for away, want := range map[int64]string{10 * minute: "t 7 units 0 bytes PEAK", 3 * hour: "t 7 units 0 bytes ROUTER PEAK"} {
		w := newWorld(t)
		w.create(1, "t", "red", 0)
		a, cutOff := w.router("a"), w.router("b")
		cutOff.write(1, 3)
		w.pass(slotSpan, a, cutOff) // it doesn't hear that this was saved
		cutOff.write(1, 4)
		w.pass(slotSpan, a)
		cutOff.cut(false)
		w.pass(away, a)
		w.want(byTable, "t 3 units 0 bytes ROUTER")
		w.elect(2)
		w.pass(minute, a, cutOff)
		w.want(byTable, want)
	}
}

func TestSlotsThatARouterHadNoRoomForAreAGap(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 0)
	r := w.router("a")
	w.save()
	r.write(1, 1)
	huge := &wire.UsageSlot{Tables: make([]uint64, 8<<20)}
	w.now += slotSpan
	r.cut(false)
	r.Add(huge, false)
	w.now += slotSpan
	r.since = w.now
	r.write(1, 2)
	w.pass(minute, r)
	w.want(byTable, "t 2 units 0 bytes ROUTER")
}

func TestDeletedRecreatedAndRetaggedTables(t *testing.T) {
	w := newWorld(t)
	r := w.router("a")
	w.create(1, "match", "red", 100)
	w.create(2, "match/index/x", "red", 10)
	w.create(3, "other", "", 1)
	r.write(1, 1)
	r.write(2, 2)
	w.pass(hour, r)

	r.write(1, 4)
	w.pass(minute, r)
	w.create(1, "match", "blue", 200) // retagged, and grown
	w.create(4, "brief", "blue", 5)
	r.write(4, 8)
	w.delete(4) // before any save has seen it
	w.pass(hour-minute, r)

	r.write(1, 16)
	w.delete(1)
	w.delete(2)
	w.create(5, "match", "green", 300)
	r.write(5, 32)
	w.pass(minute, r)

	w.want(byTable, "brief 8 units 0 bytes", "match 53 units 300 bytes", "match/index/x 2 units 10 bytes", "other 0 units 1 bytes")
	w.want(byTeam, " 0 units 1 bytes", "blue 28 units 200 bytes", "green 32 units 300 bytes", "red 3 units 110 bytes")
	w.want(&wire.UsageRequest{Table: "match", TagKey: "team", TagValue: "red", Hourly: true},
		"0h match 1 units 100 bytes", "0h match/index/x 2 units 10 bytes", "1h match/index/x 0 units 10 bytes", "2h match/index/x 0 units 0 bytes")
	w.want(&wire.UsageRequest{Patterns: []string{"b*", "o*"}, Together: true}, " 8 units 1 bytes")
	w.want(&wire.UsageRequest{Busiest: true, Limit: 2}, "match 53 units 300 bytes", "brief 8 units 0 bytes")
	if got := w.page(&wire.UsageRequest{Table: "other"}).Rows[0].ByteHours; got != 3 {
		t.Errorf("one byte for three hours is %d byte-hours", got)
	}

	t.Log("units of a table that nobody can name are still shown")
	r.write(6, 64)
	w.pass(minute, r)
	w.want(&wire.UsageRequest{Busiest: true, Limit: 1}, "(unknown) 0000000000000006 64 units 0 bytes SIZE TAGS")
}

func TestTheTimeBeforeTheLedgerIsAGapOnlyIfThereWereTables(t *testing.T) {
	for created, want := range map[int64]string{midnight: "t 0 units 0 bytes", midnight - 1: "t 0 units 0 bytes UNRECORDED"} {
		w := newWorld(t)
		w.tables[1] = &wire.Table{Id: 1, Name: "t", CreatedMs: created}
		w.save()
		w.want(&wire.UsageRequest{FromMs: midnight - day, UntilMs: midnight + 1}, want)
	}
}

func TestADayWithTooManyTagsGoesOnAndSaysSo(t *testing.T) {
	w := newWorld(t)
	w.create(1, "a", strings.Repeat("x", maxLabelBytes), 0)
	w.create(2, "b", "red", 0)
	w.save()
	w.want(&wire.UsageRequest{TagKey: "team"}, "b 0 units 0 bytes TAGS")
}

func TestPagesHaveEveryRowOnce(t *testing.T) {
	w := newWorld(t)
	for id := range uint64(7) {
		w.create(id, fmt.Sprint("t", id), []string{"", "a", "b"}[id%3], 1)
	}
	w.pass(3 * hour)
	for _, request := range []*wire.UsageRequest{byTable, hourly, byTeam, {ByTag: "team", Hourly: true}} {
		whole := w.page(request).Rows
		for limit := uint32(1); limit < 9; limit++ {
			var rows []*wire.UsageRow
			next := request.CloneVT()
			for next.Limit = limit; len(rows) == 0 || next.Start != nil; {
				page := w.page(next)
				rows, next.Start = append(rows, page.Rows...), page.Next
			}
			if !slices.EqualFunc(rows, whole, (*wire.UsageRow).EqualVT) {
				t.Fatalf("%v, in pages of %d, gives %v", request, limit, rows)
			}
		}
	}
}

func (d *disk) list() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	paths, _ := filepath.Glob(filepath.Join(d.Path, "*"))
	return paths
}

func TestFilesOutliveADiskAndTheirLossIsSaid(t *testing.T) { synctest.Test(t, loseFiles) }

func loseFiles(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 0)
	r := w.router("a")
	w.disks[2].setDown(true)
	r.write(1, 1)
	w.pass(hour+minute, r)

	synctest.Wait()
	t.Log("one process has missed the files, and another's are damaged")
	for _, path := range w.disks[1].list() {
		if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	w.disks[2].setDown(false)
	w.elect(1)
	w.want(hourly, "0h t 1 units 0 bytes", "1h t 0 units 0 bytes")
	stale := w.index
	r.write(1, 2)
	w.pass(minute, r)
	synctest.Wait() // for the third copies
	w.ledger.tidy(w.term)
	w.ledger.files.prune(w.term, stale) // as a deposed process might
	for i, d := range w.disks {
		if n := len(d.list()); n != 3 {
			t.Errorf("process %d has %d files, for two hours and a day", i, n)
		}
	}
	w.disks[0].setDown(true)
	w.want(hourly, "0h t 1 units 0 bytes", "1h t 2 units 0 bytes")

	t.Log("every copy is lost")
	w.disks[0].setDown(false) // or it might have one
	for _, d := range w.disks {
		if err := os.RemoveAll(d.Path); err != nil {
			t.Fatal(err)
		}
	}
	if page := w.page(byTable); len(page.Rows) > 0 || !slices.ContainsFunc(page.Gaps, func(g *wire.UsageGap) bool { return g.Kind == wire.UsageGap_FILE }) {
		t.Errorf("the answer is %v", page)
	}
	r.write(1, 4)
	w.pass(minute, r)
	w.want(byTable, "t 4 units 0 bytes FILE")
}

func TestNothingIsCommittedThatOnlyOneDiskHas(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 0)
	r := w.router("a")
	w.save()
	before := w.index
	r.write(1, 1)
	w.now += slotSpan
	r.cut(false)
	r.report()
	w.disks[1].setDown(true)
	w.disks[2].mu.Lock()
	w.disks[2].Spare = func() int64 { return 1 << 60 }
	w.disks[2].mu.Unlock()
	w.endTerm() // so that it makes one try
	if w.save(); w.index != before {
		t.Error("the index was committed")
	}
	w.disks[1].setDown(false)
	w.elect(1)
	w.pass(minute, r)
	w.want(byTable, "t 1 units 0 bytes")
}

func TestOnlyThirtyFiveDaysAreKept(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 1)
	w.save()
	for h := hour; h <= kept+day; h += hour {
		w.index.Hours = append(w.index.Hours, &wire.UsagePeriod{StartMs: midnight + h, File: w.index.Hours[0].File})
		periodAt(&w.index.Days, floor(midnight+h, day)).File = w.index.Days[0].File
	}
	w.now += kept + day
	w.elect(0)
	w.save()
	w.want(byTable, "t 0 units 1 bytes UNRECORDED")
	w.want(&wire.UsageRequest{FromMs: w.now - kept, UntilMs: w.now}, "t 0 units 1 bytes")
	if hours, days := len(w.index.Hours), len(w.index.Days); hours != 35*24+1 || days != 36 {
		t.Errorf("%d hours and %d days are kept", hours, days)
	}
}

// D1014.
func TestFilesOutlastTheReplacementOfEveryFolder(t *testing.T) { synctest.Test(t, replaceFolders) }

func replaceFolders(t *testing.T) {
	w := newWorld(t)
	w.create(1, "t", "red", 0)
	r := w.router("a")
	r.write(1, 1)
	w.pass(hour+minute, r)
	synctest.Wait()
	empty := func(disks ...*disk) {
		for _, d := range disks {
			if err := os.RemoveAll(d.Path); err != nil {
				t.Fatal(err)
			}
		}
	}
	fill := func(d *disk) error {
		defer synctest.Wait()
		return d.Fill(t.Context(), w.index, w.ledger.files)
	}
	for _, d := range w.disks {
		if empty(d); fill(d) != nil {
			t.Fatal(fill(d))
		}
	}
	w.want(hourly, "0h t 1 units 0 bytes", "1h t 0 units 0 bytes")

	t.Log("the last copy is on a process that is down")
	empty(w.disks[:2]...)
	w.disks[2].setDown(true)
	if fill(w.disks[0]) == nil {
		t.Error("a folder that lacks files is called full")
	}
	time.AfterFunc(time.Minute, func() { w.disks[2].setDown(false) })
	w.pass(minute, r)
	w.want(hourly, "0h t 1 units 0 bytes", "1h t 0 units 0 bytes")

	synctest.Wait()
	if empty(w.disks...); fill(w.disks[0]) != nil {
		t.Error("it waits for files that nobody has")
	}
}

// D1015.
func TestATableIsBilledForItsSizeOnlyIfItLastsToTheHoursEnd(t *testing.T) {
	w := newWorld(t)
	r := w.router("a")
	for life := range uint64(3) {
		w.create(10+life, fmt.Sprint("scratch", life), "red", 7)
		w.create(20+life, "match", "red", 100)
		r.write(20+life, 10)
		w.pass(minute, r)
		if w.delete(10 + life); life < 2 {
			w.delete(20 + life)
		}
	}
	w.pass(minute, r)
	w.want(byTeam, "red 30 units 100 bytes")
	match := w.page(byTable).Rows[0]
	for _, request := range []*wire.UsageRequest{byTeam, {Together: true}} {
		if sum := w.page(request).Rows[0]; sum.ByteHours != match.ByteHours || !sum.Peak.EqualVT(match.Peak) {
			t.Errorf("the one busy table has %v, and the sum %v", match, sum)
		}
	}
}
