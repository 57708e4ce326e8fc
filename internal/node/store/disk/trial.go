package disk

import (
	"math/rand/v2"
	"path/filepath"
	"slices"

	"heatsink/internal/sys/pagecache"
)

// TryRead reads a random page of the store, from the disk if it can. Only the time matters, so an error counts against nothing.
func TryRead(e *Engine) {
	const page = 64 << 10
	names, _ := e.options.fs.List(e.path("data"))
	names = slices.DeleteFunc(names, func(name string) bool { return filepath.Ext(name) != ".sst" && !isBlob(name) })
	if len(names) == 0 {
		return
	}
	file, err := e.options.fs.Open(e.path("data", names[rand.N(len(names))]))
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }() // it was only read
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		offset := rand.N(info.Size()) / page * page
		pagecache.DropRange(file.Fd(), offset, page)
		_, _ = file.ReadAt(make([]byte, page), offset)
	}
}
