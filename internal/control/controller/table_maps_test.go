package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestPortionsOfMapsHoldEveryTableThatTakesRequestsOnce(t *testing.T) {
	w := newWorld(t, 6)
	for i := range 5 {
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(fmt.Sprint("table", i), 1000, "heatsink:partitions", "1000")))
	}
	w.run(time.Second)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("table5-is-being-created", 1)))
	var portions [][]string
	for last := ""; portions == nil || last != ""; {
		list, next := w.Maps.After(last)
		var names []string
		for _, found := range list.Tables {
			if names = append(names, found.Table.Name); !found.EqualVT(w.Routes(found.Table.Name)) {
				t.Errorf("the map of %s isn't the one that is given by name", found.Table.Name)
			}
		}
		portions, last = append(portions, names), next
	}
	if got := fmt.Sprint(slices.Concat(portions...)); len(portions) != 2 || got != "[table0 table1 table2 table3 table4]" {
		t.Errorf("the portions are %v", portions)
	}
}
