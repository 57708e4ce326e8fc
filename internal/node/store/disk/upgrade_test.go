package disk

import (
	"archive/zip"
	"os"
	"regexp"
	"testing"

	"heatsink/internal/node/store"
)

// The fixture is what kill -9 left of a node of release 0.2, with ten items in a table file and ten in the log.
func TestAStoreOfRelease02IsOpenedAndThenClosedToIt(t *testing.T) {
	const id, address, items = 0x7cac034cb66ed980, "127.0.0.1:25956", 20
	const formatOf02 = 2 // it refuses any other
	written := regexp.MustCompile(`written by 0\.2, number \d+`)
	fixture, err := zip.OpenReader("testdata/node-0.2.zip")
	if err != nil {
		t.Fatal(err)
	}
	defer fixture.Close()
	o := options(nil)
	o.Dir, o.Address = t.TempDir(), address
	if err := os.CopyFS(o.Dir, fixture); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		e, found := open(t, o), map[string]bool{}
		for _, family := range []store.Family{store.Items, store.Log} { // the last item is logged, and not yet applied
			e.Scan(store.Under(family.Key()), false, func(_, value []byte) bool {
				for _, text := range written.FindAll(value, -1) {
					found[string(text)] = true
				}
				return true
			})
		}
		if e.ID() != id || len(found) != items {
			t.Errorf("it opened as %x, with %v", e.ID(), found)
		}
		wantFormatOtherThan(t, e, formatOf02)
		e.Close()
	}
	o.Dir = t.TempDir()
	fresh := open(t, o)
	defer fresh.Close()
	wantFormatOtherThan(t, fresh, formatOf02)
}

func wantFormatOtherThan(t *testing.T, e *Engine, earlier int) {
	t.Helper()
	if l, err := e.readLabel(); err != nil || l.Format == earlier {
		t.Errorf("the label is %+v: %v", l, err)
	}
}
