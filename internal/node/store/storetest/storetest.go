// Package storetest holds the test that every store.Engine must pass.
package storetest

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"heatsink/internal/node/store"
)

// A Subject is an engine, and a way to cut its power and open what is left.
type Subject struct {
	store.Engine
	Crash func(*rand.Rand) Subject
}

// Run drives engines with random operations, and compares them with a Go map.
func Run(t *testing.T, open func(*testing.T) Subject) {
	const seeds, steps = 10, 200
	for seed := range uint64(seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := &run{t: t, rng: rand.New(rand.NewPCG(seed, 0)), subject: open(t), history: []model{{}}}
			actions := []func(){r.batch, r.batch, r.batch, r.batch, r.install, r.sync, r.view, r.crash}
			for range steps {
				actions[r.rng.IntN(len(actions))]()
				r.compare(r.subject, r.now())
			}
		})
	}
}

// A model maps keys to values.
type model map[string]string

func (m model) Set(key, value []byte) { m[string(key)] = string(value) }
func (m model) Delete(key []byte)     { delete(m, string(key)) }

func (m model) DeleteSpan(span store.Span) {
	maps.DeleteFunc(m, func(key, _ string) bool { return span.Contains([]byte(key)) })
}

func (m model) DeleteLongSpan(span store.Span) { m.DeleteSpan(span) }

func (m model) pairs(spans ...store.Span) (pairs []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if slices.ContainsFunc(spans, func(s store.Span) bool { return s.Contains([]byte(key)) }) {
			pairs = append(pairs, key, m[key])
		}
	}
	return pairs
}

type run struct {
	t       *testing.T
	rng     *rand.Rand
	subject Subject
	history []model // after the last sync, and after each batch since
}

const keysPerFamily = 256

var families = []store.Family{store.Items, store.Expiries, store.Log, store.Requests}

// keyOf returns keys in order, in the shape that entries have. They are in three logs, of two tables.
func keyOf(f store.Family, n uint64) []byte { return f.Key(n/200, n/100, n%100) }

func (r *run) now() model { return r.history[len(r.history)-1] }

func (r *run) family(among []store.Family) store.Family { return among[r.rng.IntN(len(among))] }

func (r *run) span(f store.Family) store.Span {
	a, b := r.rng.Uint64N(keysPerFamily), r.rng.Uint64N(keysPerFamily)
	return store.Span{Start: keyOf(f, min(a, b)), End: keyOf(f, max(a, b)+1)}
}

func (r *run) value(maxSize int) []byte {
	return bytes.Repeat([]byte{byte(r.rng.Uint32())}, r.rng.IntN(maxSize))
}

// edit makes the same few writes to both.
func (r *run) edit(w store.Writer, m model, among ...store.Family) {
	for range r.rng.IntN(40) {
		f := r.family(among)
		key, value, span, kind := keyOf(f, r.rng.Uint64N(keysPerFamily)), r.value(4), r.span(f), r.rng.IntN(30)
		for _, w := range []store.Writer{w, m} {
			switch {
			case kind == 0:
				w.DeleteSpan(span)
			case kind < 6:
				w.Delete(key)
			default:
				w.Set(key, value)
			}
		}
		clear(key) // a Writer must have copied them
		clear(value)
	}
}

func (r *run) batch() {
	next, b := maps.Clone(r.now()), r.subject.NewBatch()
	r.edit(b, next, families...)
	r.compare(b, next)
	r.compare(r.subject, r.now())
	b.Commit()
	r.history = append(r.history, next)
}

func (r *run) install() {
	spans := []store.Span{r.span(store.Items), r.span(store.Requests)}
	next, staged := maps.Clone(r.now()), r.subject.Stage(spans)
	maxSize := []int{4, 8 << 10}[r.rng.IntN(2)] // engines may treat large data differently
	for _, span := range spans {
		next.DeleteSpan(span)
		empty := r.rng.IntN(4) == 0
		for n := range uint64(keysPerFamily) {
			if key, value := keyOf(store.Family(span.Start[0]), n), r.value(maxSize); span.Contains(key) && !empty && n%5 != 0 {
				next.Set(key, value)
				if err := staged.Add(key, value); err != nil {
					r.t.Fatal(err)
				}
			}
		}
	}
	if staged.Add(store.Tables.Key(0), nil) == nil {
		r.t.Fatal("a key outside the spans was staged")
	}
	if err := staged.Finish(); err != nil {
		r.t.Fatal(err)
	}
	r.compare(r.subject, r.now())
	if r.rng.IntN(4) == 0 {
		staged.Discard()
		return
	}
	staged.Install(func(w store.Writer) { r.edit(w, next, store.Expiries, store.Log) })
	r.history = append(r.history, next)
}

func (r *run) sync() {
	r.subject.Sync()
	r.history = []model{r.now()}
}

func (r *run) view() {
	spans := []store.Span{r.span(store.Items), r.span(store.Requests)}
	want, view := r.now().pairs(spans...), r.subject.View(spans)
	defer view.Close()
	r.batch()
	r.install()
	r.subject.Reclaim(spans)
	var got []string
	view.Each(collect(&got))
	if !slices.Equal(got, want) {
		r.t.Fatal("a view changed after it was taken")
	}
}

func (r *run) crash() {
	r.subject = r.subject.Crash(r.rng)
	var spans []store.Span
	var got []string
	for _, f := range families {
		spans = append(spans, store.Under(f.Key()))
		r.subject.Scan(store.Under(f.Key()), false, collect(&got))
	}
	i := slices.IndexFunc(r.history, func(m model) bool { return slices.Equal(got, m.pairs(spans...)) })
	if i < 0 {
		r.t.Fatal("what survived the crash is not the synced batches and a prefix of the rest")
	}
	r.history = []model{r.history[i]}
}

func (r *run) compare(reader store.Reader, m model) {
	r.t.Helper()
	f := r.family(families)
	for range 10 {
		key := keyOf(f, r.rng.Uint64N(keysPerFamily))
		want, wantOK := m[string(key)]
		if got, ok := reader.Get(key); ok != wantOK || string(got) != want {
			r.t.Fatalf("Get(%x) = %d bytes, %v; want %d bytes, %v", key, len(got), ok, len(want), wantOK)
		}
	}
	span := r.span(f)
	var forward, backward []string
	reader.Scan(span, false, collect(&forward))
	reader.Scan(span, true, func(key, value []byte) bool {
		backward = slices.Insert(backward, 0, string(key), string(value))
		return len(backward) < 10
	})
	want := m.pairs(span)
	if !slices.Equal(forward, want) || !slices.Equal(backward, want[max(0, len(want)-10):]) {
		r.t.Fatalf("a scan of %x saw %d keys, and %d of the last five; want %d", span, len(forward)/2, len(backward)/2, len(want)/2)
	}
}

func collect(pairs *[]string) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		*pairs = append(*pairs, string(key), string(value))
		return true
	}
}
