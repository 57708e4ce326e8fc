// Command admission compares the designs that lost with the one that won, on the same
// arrivals, in simulated time. It prints the tables of journal/admission.md,
// journal/split-boundaries.md and journal/habits.md.
//
//	go run . budgets | small | boundaries | habits
package main

import (
	"fmt"
	"os"
	"sync"

	"heatsink/internal/lab/model"
)

const seeds = 3

func main() {
	tables := map[string]func(){"budgets": budgets, "small": smallTables, "boundaries": boundaries, "habits": habits}
	if len(os.Args) != 2 || tables[os.Args[1]] == nil {
		fmt.Fprintln(os.Stderr, "usage: admission budgets | small | boundaries | habits")
		os.Exit(2)
	}
	tables[os.Args[1]]()
}

// A design plays a scenario.
type design struct {
	name string
	run  func(model.Scenario) *model.Record
}

// play runs the scenario once for each seed.
func (d design) play(s model.Scenario) (records [seeds]*model.Record) {
	var wg sync.WaitGroup
	for seed := range records {
		wg.Go(func() {
			s := s
			s.Seed = uint64(seed)
			records[seed] = d.run(s)
		})
	}
	wg.Wait()
	return records
}

func most(records [seeds]*model.Record, f func(*model.Record) float64) float64 {
	worst := f(records[0])
	for _, r := range records[1:] {
		worst = max(worst, f(r))
	}
	return worst
}

func least(records [seeds]*model.Record, f func(*model.Record) float64) float64 {
	return -most(records, func(r *model.Record) float64 { return -f(r) })
}
