package control_test

import (
	"slices"
	"testing"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/control/client"
	"heatsink/internal/rpc/wire"
)

func TestMapsAreNeverOlderThanTheCallThatAsksForThem(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{})
	wantMaps := func() {
		t.Helper()
		r.wantAllTables()
		var names []string
		r.must(client.LoadMaps(r.ctx, r.control, func(part *wire.MapsPart) error {
			list, err := client.Unpack(part)
			for _, found := range list.GetTables() {
				names = append(names, found.Table.Name)
			}
			return err
		}))
		if !slices.Equal(names, r.tables) {
			t.Fatalf("the maps are of %v, not of %v", names, r.tables)
		}
	}
	for range 2 {
		wantMaps()
		r.create()
	}
	wantMaps()
	_, err := r.control.DeleteTable(r.ctx, &wire.TableName{Name: r.tables[0]})
	r.must(err)
	part, err := r.control.GetMaps(r.ctx, &wire.MapsRequest{After: "a", Series: 2}) // as if another process had given the first part
	r.must(err)
	if list, err := client.Unpack(part); err != nil || len(list.Tables) != 1 {
		t.Errorf("after a deletion the maps are %v, %v", list, err)
	}
}
