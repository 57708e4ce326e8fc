package usage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// BenchmarkThirtyThousandTablesFor35Days fills a ledger in which every table is busy in every hour, and some come and go each day.
// That takes two minutes, and 2 GB.
func BenchmarkThirtyThousandTablesFor35Days(b *testing.B) {
	const tables = 30_000
	w, random := newWorld(b), rand.New(rand.NewPCG(1, 1))
	create := func(i int) {
		w.create(random.Uint64(), fmt.Sprintf("game-%03d.region-%d.table-%05d", i%300, i%7, i), fmt.Sprint("team-", i%300), random.Int64N(3<<30))
	}
	for i := range tables {
		create(i)
	}
	slot := func(scale uint64) *wire.UsageSlot {
		s := &wire.UsageSlot{FromMs: w.now - slotSpan, UntilMs: w.now}
		for id := range w.tables {
			units := traffic.Units{traffic.Reads: random.Uint64N(3 * scale), traffic.Writes: random.Uint64N(scale)}
			if id%10 == 0 {
				units[traffic.RefusedReads], units[traffic.RefusedWrites], units[traffic.OverBudget] = scale/50, scale/50, scale/50
			}
			s.Tables, s.Halves = append(s.Tables, id), append(s.Halves, units[:]...)
		}
		return s
	}
	report := &wire.UsageReport{Run: 1, Address: "a", BeganMs: w.now}
	send := func(s *wire.UsageSlot) {
		report.Slots = []*wire.UsageSlot{s}
		report.First = w.send(report).Next
		report.Oldest = report.First
	}
	for w.now += hour / 2; w.now < midnight+kept; w.now += hour {
		for id := range w.tables {
			w.delete(id)
			create(tables + int(w.now/hour))
			break
		}
		send(slot(200_000)) // about a table's share of 1.5 million units a second, for an hour
		w.save()
		w.ledger.tidy(w.term)
	}
	var onDisk int64
	for _, path := range w.disks[0].list() {
		if info, err := os.Stat(path); err == nil {
			onDisk += info.Size()
		}
	}
	small := slot(5)
	b.Logf("%d MB on each disk, an index of %d bytes, and a report of all tables of %d", onDisk/1e6, w.index.SizeVT(), small.SizeVT())

	b.Run("hear", func(b *testing.B) {
		for b.Loop() {
			send(small)
		}
	})
	b.Run("save", func(b *testing.B) {
		for b.Loop() {
			send(small)
			w.save()
		}
	})
	b.Run("open", func(b *testing.B) {
		for b.Loop() {
			w.elect(0)
		}
	})
	name := w.Tables()[0].Name
	for _, q := range []struct {
		name    string
		request *wire.UsageRequest
	}{
		{"a day by table", &wire.UsageRequest{FromMs: w.now - day, UntilMs: w.now}},
		{"35 days by table", byTable},
		{"35 days by tag", byTeam},
		{"35 days by tag and hour", &wire.UsageRequest{ByTag: "team", Hourly: true}},
		{"35 days by table and hour", hourly},
		{"35 days in all by hour", &wire.UsageRequest{Together: true, Hourly: true}},
		{"35 days of a team", &wire.UsageRequest{Patterns: []string{"game-007.*"}}},
		{"35 days of a table by hour", &wire.UsageRequest{Table: name, Hourly: true}},
	} {
		b.Run(q.name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(w.page(q.request).Rows)), "rows")
			}
		})
	}
}
