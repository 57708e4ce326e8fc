package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// H86: a stall during a call that isn't counted goes unseen.
func TestEveryCallOfAStartAndAStopIsCounted(t *testing.T) {
	fs, _ := soundStore(t)
	note, err := fs.Create(fs.PathJoin(options(fs).Dir, suspectNote), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = note.Write([]byte("data"))
	}
	if err != nil {
		t.Fatal(err)
	}
	calls := new(Calls)
	o := options(errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		reads, _ := calls.Reads.Count()
		if changes, _ := calls.Changes.Count(); reads+changes == 0 {
			t.Errorf("a call of kind %v on %s is not counted", op.Kind, op.Path)
		}
		return nil
	})))
	o.Calls = calls
	e := open(t, o)
	TryRead(e)
	e.check(e.Close())
}
