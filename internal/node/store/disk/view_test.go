package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heatsink/internal/node/store"
)

func TestViewsThatRestKeepNoFlushedMemTableInTheCache(t *testing.T) {
	e := open(t, options(vfs.NewMem()))
	defer e.Close()
	var rest func(views int)
	rest = func(views int) {
		fill(e, store.Items, 2, nil)
		e.check(e.tree().Flush())
		if views == 0 {
			const forReuse = 1
			await(t, "flushed memtables to be freed", func() bool { return e.Metrics().MemTable.ZombieCount <= forReuse })
			return
		}
		v := e.View([]store.Span{store.Under(store.Items.Key())})
		defer v.Close()
		visited := false
		v.Each(func(_, _ []byte) bool {
			visited = true
			rest(views - 1)
			return false
		})
		if !visited {
			t.Fatal("the view is empty")
		}
	}
	rest(4)
}
