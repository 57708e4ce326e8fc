package cached

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
)

// collector returns a visitor that stops after so many keys.
func collector(keys *[]string, limit int) func(key, _ []byte) bool {
	return func(key, _ []byte) bool {
		*keys = append(*keys, string(key))
		return len(*keys) < limit
	}
}

func TestASoundWalkSeesWhatAPlainScanWouldHave(t *testing.T) {
	collections := [][]byte{store.Items.Key(1, 1), store.Items.Key(1, 2), append(store.Indexes.Key(1, 1), 0)}
	type underWay struct {
		Walk
		got, want []string
	}
	rapid.Check(t, func(t *rapid.T) {
		d := New(memory.New(), 0)
		collection := rapid.SampledFrom(collections[:rapid.IntRange(1, 3).Draw(t, "collections")])
		keyIn := func(t *rapid.T, collection []byte) []byte {
			return slices.Concat(collection, rapid.SliceOfN(rapid.ByteRange(0, 2), 1, 2).Draw(t, "key"))
		}
		key := func(t *rapid.T) []byte { return keyIn(t, collection.Draw(t, "collection")) }
		var walks []*underWay
		begin := func(t *rapid.T) *underWay {
			c, w := collection.Draw(t, "collection"), new(underWay)
			w.Span, w.Reverse = store.Span{Start: c, End: slices.Concat(c, []byte{9})}, rapid.Bool().Draw(t, "reverse")
			if rapid.Bool().Draw(t, "part") {
				w.Span = store.Span{Start: keyIn(t, c), End: keyIn(t, c)}
			}
			d.BeginWalk(&w.Walk)
			return w
		}
		scan := func(w *underWay) {
			d.Commit()
			w.got, w.want = nil, nil
			w.Scan(d.engine, collector(&w.got, 2))
			d.engine.Scan(w.Span, w.Reverse, collector(&w.want, 2))
		}
		end := func(t *rapid.T, w *underWay) {
			if !d.EndWalk(&w.Walk) {
				if scan(w); !d.EndWalk(&w.Walk) {
					t.Fatal("a second scan wasn't enough")
				}
			}
			if !slices.Equal(w.got, w.want) {
				t.Fatalf("got %x, want %x", w.got, w.want)
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"set":    func(t *rapid.T) { d.Set(key(t), []byte{1}) },
			"delete": func(t *rapid.T) { d.Delete(key(t)) },
			"install": func(t *rapid.T) {
				d.Commit()
				d.Forget()
				batch := d.engine.NewBatch()
				batch.Set(key(t), []byte{1})
				batch.Commit()
			},
			"begin": func(t *rapid.T) { walks = append(walks, begin(t)) },
			"scan": func(*rapid.T) {
				for _, w := range walks {
					scan(w)
				}
			},
			"end": func(t *rapid.T) {
				if len(walks) > 0 {
					i := rapid.IntRange(0, len(walks)-1).Draw(t, "walk")
					end(t, walks[i])
					walks = slices.Delete(walks, i, i+1)
				}
			},
			"walk": func(t *rapid.T) {
				w := begin(t)
				scan(w)
				end(t, w)
			},
		})
	})
}

type spanWatcher struct {
	store.Reader
	last store.Span
}

func (s *spanWatcher) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	s.last = span
	s.Reader.Scan(span, reverse, visit)
}

func TestTheReaderOfABusyQueueStepsOverEachDeletedItemOnce(t *testing.T) {
	d := New(memory.New(), 0)
	engine, at := &spanWatcher{Reader: d.engine}, func(i uint64) []byte { return store.Items.Key(1, 1, i) }
	d.Set(at(1), []byte{1})
	for head := uint64(1); head < 100; head++ {
		w := &Walk{Span: store.Span{Start: at(0), End: at(1000)}}
		d.BeginWalk(w)
		d.Set(at(head+1), []byte{1})
		d.Commit()
		var got []string
		w.Scan(engine, collector(&got, 1))
		if sound := d.EndWalk(w); !sound || !slices.Equal(got, []string{string(at(head))}) || !slices.Equal(engine.last.Start, at(head-1)) {
			t.Fatalf("item %d: got %x, sound %v, by a scan from %x", head, got, sound, engine.last.Start)
		}
		d.Delete(at(head))
	}
}

func TestGapsAreBounded(t *testing.T) {
	d := New(memory.New(), 0)
	const most = maxGapBytes / entryOverhead
	for hash := range uint64(2 * most) {
		w := &Walk{Span: store.Span{Start: store.Items.Key(1, hash, 0), End: store.Items.Key(1, hash, 1)}}
		d.BeginWalk(w)
		w.Scan(d.engine, nil)
		d.EndWalk(w)
	}
	if len(d.gaps.known) > most || len(d.gaps.walks) > 0 {
		t.Errorf("%d gaps and %d walks are kept", len(d.gaps.known), len(d.gaps.walks))
	}
}
