package controller

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// amendRecord changes the only table's record in the catalog and in its partitions, and has a new controller read it.
func (w *world) amendRecord(amend func(*wire.TableRecord)) {
	for key, value := range w.catalog {
		if strings.HasPrefix(key, tablePrefix) {
			record := new(wire.TableRecord)
			if err := record.UnmarshalVT(value); err != nil {
				w.t.Fatal(err)
			}
			amend(record)
			w.catalog[key], _ = record.MarshalVT()
			for _, g := range w.groups {
				g.settings = record.Settings
			}
		}
	}
	w.failOver()
}

func (w *world) wantDescribed(name string) {
	w.t.Helper()
	want := logged(w.tables.byName[name].Table)
	for _, g := range w.groups {
		if got := describedIn(g.settings); g.desc.Table == want.Id && !got.EqualVT(want) {
			w.t.Errorf("a partition has logged %v, want %v", got, want)
		}
	}
}

// A later release has added fields. This one is then elected, as in a rolling upgrade.
func TestAnOlderControlKeepsASettingThatItDoesNotKnow(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	later := []byte{0xf8, 0x7f, 1} // field 2047
	w.amendRecord(func(record *wire.TableRecord) {
		record.Settings.ProtoReflect().SetUnknown(later)
		record.Table.ProtoReflect().SetUnknown(later)
		record.Settings.Description, _ = logged(record.Table).MarshalVT()
	})
	was := w.groups[0].settings
	if w.run(10 * time.Second); w.groups[0].settings != was {
		t.Errorf("the partition had %v, and now has %v", was, w.groups[0].settings)
	}
	w.update(&wire.TableUpdate{TtlAttribute: new("expires")})
	got := w.groups[0].settings
	if got.TtlAttribute == "" || len(got.ProtoReflect().GetUnknown()) == 0 || len(describedIn(got).ProtoReflect().GetUnknown()) == 0 {
		t.Errorf("after an update the partition has %v", got)
	}
}

func TestPartitionsLogTagsWhileTheTableStaysActive(t *testing.T) {
	w := newWorld(t, 3)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 500)))
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players", SetTags: map[string]string{"while": "creating"}}))
	w.run(time.Second)
	w.wantDescribed("players")

	w.deliver = func(Command) bool { return false }
	w.update(&wire.TableUpdate{SetTags: map[string]string{"team": "red"}, DeletionProtection: new(true)})
	w.wantStatus("players", wire.Table_ACTIVE)
	w.deliver = nil
	w.failOver() // a successor carries on
	w.run(2 * time.Second)
	w.wantDescribed("players")
}

func TestPartitionsOfAnEarlierReleaseAreGivenTheDescription(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 500)
	w.cfg.Founding++
	w.amendRecord(func(record *wire.TableRecord) { record.Settings.Version, record.Settings.Description = 1, nil })
	for range 40 {
		if w.run(RetryEvery); w.Routes("players").Table.Status != wire.Table_ACTIVE {
			t.Fatalf("routers are told %v", w.Routes("players"))
		}
	}
	w.wantDescribed("players")
}
