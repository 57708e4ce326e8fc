package controller

import (
	"fmt"
	"slices"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestTablesAreFoundByPatternAndByLoad(t *testing.T) {
	w := newWorld(t, 3)
	loads := map[string]float32{"eu-idle": 0, "eu-match": 90, "eu-players": 400, "us-match": 700}
	for name := range loads {
		w.activeTable(name, 10)
	}
	for name, load := range loads {
		for p := range w.tables.byName[name].all() {
			p.load = load
		}
	}
	for _, c := range []struct {
		request *wire.ListTablesRequest
		want    []string
		more    bool
	}{
		{&wire.ListTablesRequest{Patterns: []string{"eu-*"}, After: "eu-idle", Limit: 2}, []string{"eu-match", "eu-players"}, false},
		{&wire.ListTablesRequest{Patterns: []string{"eu-*"}, Busiest: true}, []string{"eu-players", "eu-match"}, false},
		{&wire.ListTablesRequest{Containing: "match", Busiest: true, Limit: 1}, []string{"us-match"}, true},
	} {
		list := w.ListTables(w.clock, c.request)
		var got []string
		for _, table := range list.Tables {
			got = append(got, table.Name)
		}
		if !slices.Equal(got, c.want) || list.More != c.more {
			t.Errorf("%v found %v, and more is %v", c.request, got, list.More)
		}
	}
}

// BenchmarkSearch takes the two searches that can't stop early, among 30,000 tables.
func BenchmarkSearch(b *testing.B) {
	w := newWorld(b, 30)
	for i := range 30000 {
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(fmt.Sprint("table", i), 350)))
		w.commit()
	}
	for _, t := range w.tables.byID {
		for p := range t.all() {
			p.load = float32(t.Table.Id % 1000)
		}
	}
	for name, request := range map[string]*wire.ListTablesRequest{
		"no match": {Containing: "table", Patterns: []string{"eu-*"}, Limit: 100},
		"busiest":  {Busiest: true, Limit: 100},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				w.ListTables(w.clock, request)
			}
		})
	}
}
