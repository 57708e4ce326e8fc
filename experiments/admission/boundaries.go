package main

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"heatsink/internal/lab/model"
	"heatsink/internal/split"
	"heatsink/internal/wire"
)

// The rivals split when the production code would, and differ only in where.
// They have no limit on splits, so that the count shows what they would want.

func halves(d *wire.Descriptor, at uint64) split.Plan {
	plan := split.At(d, min(max(at, d.First+1), d.Last))
	for i := range plan.Pieces {
		plan.Pieces[i].Credit = 1000
	}
	return plan
}

func midpoint(s model.Scenario) *model.Record {
	s.Replan = func(d *wire.Descriptor, _ split.Plan, _ time.Duration) split.Plan {
		return halves(d, d.First+(d.Last-d.First)/2+1)
	}
	return model.Run(s)
}

// loadMedian knows the exact median of the last second's requests, shed ones included.
// If that is a range's first hash, it cuts just after it.
func loadMedian(s model.Scenario) *model.Record {
	arrivals := s.Traffic.Arrivals(s.Seed)
	s.Replan = func(d *wire.Descriptor, _ split.Plan, now time.Duration) split.Plan {
		var hashes []uint64
		from := sort.Search(len(arrivals), func(i int) bool { return arrivals[i].At >= now-time.Second })
		for _, r := range arrivals[from:] {
			if r.At > now {
				break
			}
			if d.Range().Contains(r.Hash) {
				hashes = append(hashes, r.Hash)
			}
		}
		slices.Sort(hashes)
		return halves(d, hashes[len(hashes)/2])
	}
	return model.Run(s)
}

func boundaries() {
	fmt.Println("| opening | boundaries | last split after | new partitions | hot served, 5 to 10 s | from 10 s on |\n|---|---|---|---|---|---|")
	vary := func(name string, change func(*model.Traffic)) model.Opening {
		s := model.Tournament()
		s.Reshape, s.Traffic.Duration = true, s.Traffic.SurgeAt+2*time.Minute
		change(&s.Traffic)
		return model.Opening{Name: name, Scenario: s}
	}
	for _, o := range []model.Opening{
		vary("300 keys in 4 partitions", func(t *model.Traffic) { t.Packing = 0.1 }),
		vary("300 keys in 1 partition", func(t *model.Traffic) { t.Packing = 0.025 }),
		vary("300 equal keys in 1 partition", func(t *model.Traffic) { t.Packing, t.Skew = 0.025, 0 }),
		vary("one key at 10 times the ceiling", func(t *model.Traffic) { t.Hot, t.HotKeys = 5000, 1 }),
	} {
		surge := o.Traffic.SurgeAt
		for _, d := range []design{{"midpoint", midpoint}, {"load median", loadMedian}, {"isolate and balance", model.Run}} {
			rs := d.play(o.Scenario)
			fmt.Printf("| %s | %s | %.1f s | %.0f | %.0f%% | %.0f%% |\n", o.Name, d.name,
				most(rs, func(r *model.Record) float64 { return (slices.Max(r.Splits) - surge).Seconds() }),
				most(rs, func(r *model.Record) float64 { return float64(len(r.Ranges) - o.Partitions) }),
				least(rs, func(r *model.Record) float64 {
					return 100 * until(r, surge+10*time.Second).HotShare(surge+5*time.Second)
				}),
				least(rs, func(r *model.Record) float64 { return 100 * r.HotShare(surge+10*time.Second) }))
		}
	}
}

// until cuts a record short.
func until(r *model.Record, end time.Duration) *model.Record {
	short := *r
	short.Scenario.Traffic.Duration = end
	short.Outcomes = r.Outcomes[:sort.Search(len(r.Outcomes), func(i int) bool { return r.Outcomes[i].At >= end })]
	return &short
}
