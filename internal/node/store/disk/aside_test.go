package disk

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAStoreThatWasSetAsideIsOfferedOnlyWhenItsRoomIsNeeded(t *testing.T) {
	fs, _ := soundStore(t)
	if _, err := fs.Create("/node/"+damagedNote, vfs.WriteCategoryUnspecified); err != nil {
		t.Fatal(err)
	}
	var free atomic.Uint64
	free.Store(1 << 30)
	o := options(sizedFS{fs, &free})
	o.Reserve = 1 << 20
	e := open(t, o)
	defer e.Close()
	if e.Fullness(); e.CrowdedBySetAside() {
		t.Error("crowded, with ample room")
	}
	free.Store(uint64(o.Reserve) + 100)
	if e.Fullness(); !e.CrowdedBySetAside() {
		t.Error("not crowded, with no room for a refill")
	}
	e.DeleteSetAside()
	names, _ := fs.List("/node")
	if e.CrowdedBySetAside() || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, asidePrefix) }) {
		t.Errorf("it is still there, among %v", names)
	}
}
