package cached

import (
	"bytes"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
)

func TestReadsAgreeWithTheEngineWithinTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{0, 4 << 10, 16 << 10}).Draw(t, "size")
		d := New(memory.New(), size)
		key := func(t *rapid.T) []byte { return store.Items.Key(rapid.Uint64Range(0, 40).Draw(t, "key")) }
		var lookups []*Lookup
		t.Repeat(map[string]func(*rapid.T){
			"set": func(t *rapid.T) {
				length := rapid.SampledFrom([]int{1, 10, 300, 1000}).Draw(t, "length")
				value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "byte")}, length)
				d.Set(key(t), value)
				clear(value) // a Writer copies what it is given
			},
			"delete":      func(t *rapid.T) { d.Delete(key(t)) },
			"delete span": func(t *rapid.T) { d.DeleteSpan(store.Under(key(t))) },
			"commit":      func(*rapid.T) { d.Commit() },
			"begin some": func(t *rapid.T) {
				for i := range rapid.Uint64Range(1, 41).Draw(t, "keys") {
					l := &Lookup{Key: store.Items.Key(i)}
					d.Begin(l)
					if want, _ := d.Get(l.Key); !l.Known {
						lookups = append(lookups, l)
					} else if !bytes.Equal(l.Value, want) {
						t.Fatalf("key %d: got %x, want %x", i, l.Value, want)
					}
				}
			},
			"read": func(*rapid.T) {
				d.Commit()
				for _, l := range lookups {
					l.From(d.engine)
				}
			},
			"end": func(*rapid.T) {
				for _, l := range lookups {
					d.End(l)
				}
				if lookups = nil; len(d.lookups) > 0 {
					t.Fatalf("%d lookups are left", len(d.lookups))
				}
			},
			"": func(t *rapid.T) {
				if entries, bytes := len(d.copies.places), len(slices.Concat(d.copies.chunks...)); max(entries*entryOverhead, bytes) > size {
					t.Fatalf("%d entries, of %d bytes, are kept in %d", entries, bytes, size)
				}
			},
		})
	})
}
