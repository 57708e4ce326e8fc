package main

import (
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"heatsink/internal/lab/model"
)

// habits prints the table of journal/habits.md. Run it at each commit that is to be compared.
func habits() {
	const second = time.Second
	onePartition := model.Scenario{
		ReadBudget: 70000, WriteBudget: 30000, Ceiling: 500, Partitions: 1, Nodes: 3, Routers: 2,
		Traffic: model.Traffic{
			Duration: 35 * second, Writes: 0.3, Cold: 56, BurstShare: 0.2, BurstSize: 8, Returning: 0.7,
			SteadyKeys: 18, ColdUnits: []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 2},
			SurgeAt: 5 * second, Ramp: 2 * second, Hot: 5600, HotKeys: 300, Skew: 1,
		},
	}
	smallTable := model.Scenario{
		ReadBudget: 700, WriteBudget: 300, Ceiling: 500, Partitions: 4, Nodes: 6, Routers: 4,
		Traffic: model.Traffic{
			Duration: 36 * second, Writes: 0.3, Cold: 390, BurstShare: 0.2, BurstSize: 8, Returning: 0.7,
			SteadyKeys: 18, ColdUnits: append(slices.Repeat([]uint32{1}, 18), 2, 6),
			SurgeAt: 14 * second, Ramp: 2 * second, Hot: 1400, HotKeys: 300,
		},
	}
	fmt.Println("| opening | runs with a refusal | refused | waited over 100 ms | worst Jain's index |\n|---|--:|--:|--:|--:|")
	sweep("one partition, 5 s of calm", 200, onePartition, func(*model.Traffic) {})
	sweep("hot keys had 0.3 a second", 30, onePartition, func(t *model.Traffic) { t.SurgeAt, t.Warm = 15*second, 0.3 })
	sweep("hot keys had 1 a second", 30, onePartition, func(t *model.Traffic) { t.SurgeAt, t.Warm = 15*second, 1 })
	sweep("they heat up over 60 s", 30, onePartition, func(t *model.Traffic) { t.Ramp, t.Duration = 60*second, 60*second })
	sweep("small table", 30, smallTable, func(*model.Traffic) {})
	sweep("hot keys had 0.5 a second", 30, smallTable, func(t *model.Traffic) { t.Warm = 0.5 })
	sweep("they heat up over 12 s", 30, smallTable, func(t *model.Traffic) { t.Ramp = 12 * second })
}

func sweep(name string, runs int, s model.Scenario, change func(*model.Traffic)) {
	change(&s.Traffic)
	var mu sync.Mutex
	var wg sync.WaitGroup
	var requests, refused, slow, failed int
	fairness, slots := 1.0, make(chan struct{}, runtime.GOMAXPROCS(0))
	for seed := range runs {
		slots <- struct{}{}
		wg.Go(func() {
			defer func() { <-slots }()
			s := s
			s.Seed = uint64(seed)
			r := model.Run(s)
			b, jain := r.Bystanders(), r.Fairness(s.Traffic.Duration-8*time.Second)
			mu.Lock()
			defer mu.Unlock()
			requests, refused, failed, fairness = requests+b.Requests, refused+b.Refused, failed+min(1, b.Refused), min(fairness, jain)
			for _, o := range r.Outcomes {
				if o.Class != model.Hot && o.At >= s.Traffic.SurgeAt && o.Waited > 100*time.Millisecond {
					slow++
				}
			}
		})
	}
	wg.Wait()
	fmt.Printf("| %s | %d of %d | %d of %d | %.2f%% | %.2f |\n", name, failed, runs, refused, requests, 100*float64(slow)/float64(requests), fairness)
}
