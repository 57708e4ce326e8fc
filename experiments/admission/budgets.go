package main

import (
	"fmt"
	"time"

	"heatsink/internal/lab/model"
)

var designs = []design{
	{"fixed slices", fixedSlices},
	{"router leases", leases{life: 400 * time.Millisecond}.run},
	{"router leases, with heat", leases{life: 400 * time.Millisecond, heat: true}.run},
	{"leaders", model.Run},
}

func refused(r *model.Record) float64 {
	b := r.Bystanders()
	return 100 * float64(b.Refused) / float64(b.Requests)
}

func waited(r *model.Record) float64 {
	b := r.Bystanders()
	return 100 * float64(b.Waited) / float64(b.Requests)
}

func peak(r *model.Record) float64 { return 100 * r.PeakShare() }

func messages(r *model.Record) float64 {
	return float64(r.Messages) / r.Scenario.Traffic.Duration.Seconds()
}

// budgets plays every opening that doesn't split.
func budgets() {
	fmt.Println("| opening | design | bystanders refused | waited | hot served / room | peak 10 s | messages a second |\n|---|---|---|---|---|---|---|")
	for _, o := range model.Openings() {
		if o.Reshape {
			continue
		}
		for _, d := range designs {
			rs := d.play(o.Scenario)
			hot := least(rs, func(r *model.Record) float64 { return 100 * r.HotShare(o.Traffic.SurgeAt+5*time.Second) })
			fmt.Printf("| %s | %s | %.2f%% | %.2f%% | %.0f%% | %.0f%% | %.0f |\n",
				o.Name, d.name, most(rs, refused), most(rs, waited), hot, most(rs, peak), most(rs, messages))
		}
	}
}

// smallTables plays the mean table, of 50 requests a second, behind 200 routers.
// Tables share nothing in any of the designs, so many cost so many times one.
func smallTables() {
	fmt.Println("| partitions | offered | design | refused | waited | served / budget | peak 10 s | messages a request |\n|---|---|---|---|---|---|---|---|")
	long := design{"router leases of 5 s", leases{life: 5 * time.Second}.run}
	for _, partitions := range []int{1, 4} {
		for _, load := range []float64{0.8, 3} {
			s := model.Scenario{
				ReadBudget: 50, WriteBudget: 50, Ceiling: 500, Partitions: partitions, Nodes: 3, Routers: 200,
				Traffic: model.Traffic{Duration: 5 * time.Minute, Writes: 1, Cold: 50 * load},
			}
			for _, d := range []design{designs[0], designs[1], long, designs[3]} {
				rs := d.play(s)
				served := least(rs, func(r *model.Record) float64 { return 100 * r.Served(0) / s.WriteBudget })
				fmt.Printf("| %d | %.0f%% | %s | %.2f%% | %.1f%% | %.0f%% | %.0f%% | %.2f |\n", partitions, 100*load,
					d.name, most(rs, refused), most(rs, waited), served, most(rs, peak), most(rs, messages)/s.Traffic.Cold)
			}
		}
	}
}
