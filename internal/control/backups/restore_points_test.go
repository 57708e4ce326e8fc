package backups

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// playersFrom returns a table that was created at the first of some seconds. Each pair of them is a window.
func playersFrom(id uint64, seconds ...uint64) *wire.ShippedTable {
	t := &wire.ShippedTable{Table: &wire.Table{Name: "players", Id: id, CreatedMs: int64(seconds[0]) * 1000, RecoveryDays: new(uint32(1))}}
	for ; len(seconds) > 1; seconds = seconds[2:] {
		t.Windows = append(t.Windows, &wire.RecoveryWindow{FromUs: seconds[0] * 1e6, ToUs: seconds[1] * 1e6, Bases: 1})
	}
	return t
}

func TestANameAndATimeStandForTheTableThatIsMeant(t *testing.T) {
	const ours, lost, staging, latest = 1, 2, 3, 0
	deleted, present, ofLost, ofStaging := playersFrom(10, 100, 200), playersFrom(11, 300, 400, 500, 600), playersFrom(20, 100, 9000), playersFrom(30, 100, 700)
	turnedOff := &wire.Table{Name: "players", Id: 11, CreatedMs: 300_000}
	restored := &wire.Table{Name: "players", Id: 12, CreatedMs: 10_000_000, Restore: &wire.Restore{Point: &wire.RestorePoint{Table: "players", Line: lost}}}
	type tables = []*wire.ShippedTable
	for _, c := range []struct {
		name    string
		present *wire.Table
		own     tables
		line    uint64
		at      int64
		want    any // a table's ID and a second, or a code
	}{
		{"in a window", present.Table, tables{present, deleted}, 0, 400, "11 400"},
		{"in a gap, which others' windows cover", present.Table, tables{present, deleted}, 0, 401, codes.OutOfRange},
		{"too recent, though others have shipped it", present.Table, tables{present, deleted}, 0, 601, codes.OutOfRange},
		{"the latest", present.Table, tables{present, deleted}, 0, latest, "11 600"},
		{"in the last table of its name", present.Table, tables{present, deleted}, 0, 150, "10 150"},
		{"the latest, before the first copy", present.Table, tables{playersFrom(11, 300), deleted}, 0, latest, codes.OutOfRange},
		{"the latest of a deleted table", nil, tables{present, deleted}, ours, latest, "11 600"},
		{"D1021: the same, which may have been a new cluster's test", nil, tables{present, deleted}, 0, latest, codes.InvalidArgument},
		{"in a deleted table", nil, tables{present, deleted}, 0, 150, "10 150"},
		{"D1024: from the cluster of which this one is a copy", present.Table, tables{present}, lost, 400, "20 400"},
		{"turned off", turnedOff, tables{present, deleted}, 0, 400, codes.Unimplemented},
		{"turned off, but its cluster is named", turnedOff, tables{present, deleted}, ours, 400, "11 400"},
		{"never on, though others have the name", turnedOff, nil, 0, 150, codes.Unimplemented},
		{"in a new cluster, which two others could serve", nil, nil, 0, 150, codes.InvalidArgument},
		{"in a new cluster, which names one", nil, nil, staging, 150, "30 150"},
		{"D1022: in a new cluster, which only one can serve", nil, nil, 0, 800, codes.InvalidArgument},
		{"D1022: the latest in a new cluster, long after the other's", nil, nil, 0, latest, codes.InvalidArgument},
		{"once more from the same cluster", restored, nil, 0, 150, "20 150"},
		{"from no such cluster", nil, nil, 99, 150, codes.NotFound},
		{"beyond its period", nil, tables{playersFrom(11, 300, 90_000)}, 0, 3599, codes.OutOfRange},
		{"just within its period", nil, tables{playersFrom(11, 300, 90_000)}, 0, 3600, "11 3600"},
	} {
		q := pointQuery{
			wanted:  &wire.RestorePoint{Table: "players", Line: c.line, AtS: c.at, Latest: c.at == latest},
			present: c.present, own: pastOf(&wire.ShippingManifest{Line: ours, Tables: c.own, Ancestors: []*wire.Ancestor{{Line: lost, Round: 1}}}, true),
		}
		found, err := q.choose(func(line uint64) ([]*past, error) {
			return slices.DeleteFunc([]*past{
				pastOf(&wire.ShippingManifest{Line: staging, Tables: tables{ofStaging}}, false),
				pastOf(&wire.ShippingManifest{Line: lost, Tables: tables{ofLost}}, false),
			}, func(p *past) bool { return line != 0 && line != p.manifest.Line }), nil
		})
		var got any = status.Code(err)
		if err == nil {
			got = fmt.Sprint(found.table.Table.Id, found.second)
		}
		if got != c.want {
			t.Errorf("%s: got %v, want %v: %v", c.name, got, c.want, err)
		}
	}
}

// F1000. A table that begins with too few partitions splits as it is loaded, and each split costs the step that is under way.
func TestARestoreIsSizedForWhatItsTableHasGrownToSinceItsBase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5 * time.Minute)
			c.bytes.Store(1 << 29)
			time.Sleep(2 * time.Minute)
			found, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Latest: true})
			if err != nil || found.Table.Bytes != 1<<29 {
				t.Errorf("it is restored from %v, %v", found, err)
			}
		})
	})
}

// D1102.
func TestARestoreHasTheSettingsThatNoRoundHasShippedYet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShippingCluster(t)
		c.shipping(time.Minute, func(s *Shipper) {
			time.Sleep(5*time.Minute + 30*time.Second)
			c.change(s, func(state *controller.Controller, now time.Duration) (*wire.Table, error) {
				return state.UpdateTable(now, &wire.TableUpdate{Name: "players", DeletionProtection: new(true), SetTags: map[string]string{"game": "cup"}})
			})
			found, err := s.m.Pasts.FindRestorePoint(t.Context(), &wire.RestorePoint{Table: "players", Latest: true})
			if err != nil || !found.Table.DeletionProtection {
				t.Errorf("it is restored from %v, %v", found, err)
			}
			if list, err := s.m.Pasts.ListTimelines(t.Context(), new(wire.TimelinesRequest)); err != nil || list.Timelines[0].Tags["game"] != "cup" {
				t.Errorf("the timelines are %v, %v", list, err)
			}
		})
	})
}
