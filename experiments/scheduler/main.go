// Command scheduler plays the tournament's presets in the model, and prints who waited.
// Its arguments are the number of seeds, and a pattern for the names of the openings.
package main

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"sync"
	"time"

	"heatsink/internal/lab/model"
)

type tally struct {
	requests, refused, waited, onset, onsetWaited, slow float64
	runsRefused                                         float64
	hot, hotSlow                                        float64
	longest                                             time.Duration
	share, fairness, peak, held                         float64
}

func (t *tally) add(r *model.Record) {
	s := r.Scenario.Traffic
	t.runsRefused += one(r.Bystanders().Refused > 0)
	held := map[time.Duration]float64{} // connections, by tenth of a second
	for _, o := range r.Outcomes {
		for at := o.At.Truncate(100*time.Millisecond) + 100*time.Millisecond; at < o.At+o.Waited; at += 100 * time.Millisecond {
			held[at]++
			t.held = max(t.held, held[at])
		}
		switch onset := o.At < s.SurgeAt+2*time.Second; {
		case o.At < s.SurgeAt:
		case o.Class == model.Hot:
			t.hot, t.hotSlow = t.hot+1, t.hotSlow+one(o.Waited > 50*time.Millisecond)
		case s.Heated(o.Hash):
			waited := o.Waited > time.Millisecond
			t.requests, t.refused, t.waited = t.requests+1, t.refused+one(!o.Admitted), t.waited+one(waited)
			t.onset, t.onsetWaited = t.onset+one(onset), t.onsetWaited+one(onset && waited)
			t.slow, t.longest = t.slow+one(o.Waited > 50*time.Millisecond), max(t.longest, o.Waited)
		}
	}
	settled := s.SurgeAt + max(s.Ramp, 5*time.Second)
	t.share, t.fairness, t.peak = min(t.share, r.HotShare(settled)), min(t.fairness, r.Fairness(settled)), max(t.peak, r.PeakShare())
}

func one(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func main() {
	seeds, _ := strconv.Atoi(os.Args[1])
	first, _ := strconv.Atoi(os.Getenv("FIRST_SEED"))
	var openings []model.Opening
	for _, o := range append(model.Presets(), model.Openings()...) {
		if regexp.MustCompile(os.Args[2]).MatchString(o.Name) {
			openings = append(openings, o)
		}
	}
	tallies, cores := make([]tally, len(openings)), make(chan struct{}, runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var wg sync.WaitGroup
	for i, o := range openings {
		tallies[i].share, tallies[i].fairness = 9, 1
		for seed := range seeds {
			cores <- struct{}{}
			s := o.Scenario
			s.Seed = uint64(first + seed)
			wg.Go(func() {
				r := model.Run(s)
				<-cores
				mu.Lock()
				defer mu.Unlock()
				tallies[i].add(r)
			})
		}
	}
	wg.Wait()
	fmt.Println("opening                      bystanders refused in runs waited% first2s% >50ms longest | hot>50ms% held room% jain peak%")
	for i, t := range tallies {
		fmt.Printf("%-30.30s %8.0f %7.0f %7.0f %7.2f %8.2f %5.0f %7d | %9.2f %4.0f %5.1f %4.2f %5.1f\n", openings[i].Name, t.requests, t.refused, t.runsRefused,
			100*t.waited/t.requests, 100*t.onsetWaited/t.onset, t.slow, t.longest.Milliseconds(), 100*t.hotSlow/t.hot, t.held, 100*t.share, t.fairness, 100*t.peak)
	}
}
