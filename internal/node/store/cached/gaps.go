package cached

// The engine steps over every deleted item that a scan meets, until a compaction has dropped it. A key that is used as a queue
// has all of its deleted items before its first live one, so each Query would repeat that work, and do more of it each time.
// A Disk therefore remembers the gap with which a key's last Query began, and the next one starts behind that. See journal/pages.md.

import (
	"bytes"
	"slices"

	"heatsink/internal/node/store"
)

// maxGapBytes bounds the gaps, which are all forgotten when they reach it. That takes Queries of thousands of other keys.
const maxGapBytes = 2 << 20

// A Walk is one scan of a partition key's items, or of its entries in one local index. Any goroutine may make it.
type Walk struct {
	Span    store.Span
	Reverse bool

	// These are bounds between keys. Each stands for the part of Span that the scan comes to before it.
	skipped   []byte // known to be empty when the walk began
	unwritten []byte // in which nothing has been set since
	empty     []byte // as the scan found; nil until it is made
}

// gaps are spans that are known to hold nothing: for each collection, at most one for each direction.
type gaps struct {
	known map[approach]store.Span
	bytes int
	walks map[string][]*Walk // under way, by collection
}

type approach struct {
	collection string
	reverse    bool
}

// collectionOf returns a stored key up to the end of its hash, or nil if no Query reads its family.
func collectionOf(key []byte) []byte {
	const familyTableAndHash = 1 + 8 + 8
	switch store.Family(key[0]) {
	case store.Items:
		return key[:min(familyTableAndHash, len(key))]
	case store.Indexes:
		return key[:min(familyTableAndHash+1, len(key))]
	}
	return nil
}

// BeginWalk starts a walk, whose span must lie within one collection. EndWalk must follow.
func (d *Disk) BeginWalk(w *Walk) {
	g, collection := &d.gaps, string(collectionOf(w.Span.Start))
	w.skipped, w.unwritten = w.ends(w.Span)
	if gap, ok := g.known[approach{collection, w.Reverse}]; ok {
		if from, to := w.ends(gap); !w.precedes(w.skipped, from) && w.precedes(w.skipped, to) {
			w.skipped = w.nearer(to, w.unwritten)
		}
	}
	g.walks[collection] = append(g.walks[collection], w)
}

// EndWalk keeps the gap that a walk has found. It returns false if something was set meanwhile where the walk didn't look.
// The scan must then be made again, and this time skips nothing.
func (d *Disk) EndWalk(w *Walk) (sound bool) {
	g, at := &d.gaps, approach{string(collectionOf(w.Span.Start)), w.Reverse}
	walks := g.walks[at.collection]
	switch i := slices.Index(walks, w); {
	case i < 0:
		return true // that was the second scan
	case len(walks) == 1:
		delete(g.walks, at.collection)
	default:
		g.walks[at.collection] = slices.Delete(walks, i, i+1)
	}
	start, _ := w.ends(w.Span)
	if w.precedes(w.unwritten, w.skipped) {
		w.skipped = start
		return false
	}
	if w.empty != nil {
		g.keep(at, w.between(start, w.nearer(w.empty, w.unwritten)))
	}
	return true
}

func (g *gaps) keep(at approach, gap store.Span) {
	size := func(s store.Span) int { return entryOverhead + len(s.Start) + len(s.End) }
	if replaced, ok := g.known[at]; ok {
		g.bytes -= size(replaced)
	}
	if g.bytes > maxGapBytes {
		clear(g.known)
		g.bytes = 0
	}
	g.known[at] = gap
	g.bytes += size(gap)
}

// fill takes a key that is being set.
func (g *gaps) fill(key []byte) {
	collection := collectionOf(key)
	if collection == nil || len(g.known)+len(g.walks) == 0 {
		return
	}
	for _, w := range g.walks[string(collection)] {
		if w.Span.Contains(key) {
			w.unwritten = w.nearer(w.unwritten, w.before(key))
		}
	}
	for _, w := range []Walk{{Reverse: false}, {Reverse: true}} {
		if gap := g.known[approach{string(collection), w.Reverse}]; gap.Contains(key) {
			start, _ := w.ends(gap)
			g.keep(approach{string(collection), w.Reverse}, w.between(start, w.before(key)))
		}
	}
}

// forget is for when anything may have been set.
func (g *gaps) forget() {
	clear(g.known)
	g.bytes = 0
	for _, walks := range g.walks {
		for _, w := range walks {
			w.unwritten, _ = w.ends(w.Span)
		}
	}
}

// Scan visits the walk's span. The reader must have all that was written before BeginWalk.
func (w *Walk) Scan(r store.Reader, visit func(key, value []byte) bool) {
	_, end := w.ends(w.Span)
	if w.empty = end; !w.precedes(w.skipped, end) {
		return
	}
	first := true
	r.Scan(w.between(w.skipped, end), w.Reverse, func(key, value []byte) bool {
		if first {
			w.empty, first = w.before(key), false
		}
		return visit(key, value)
	})
}

// The rest is order as the walk sees it.

func (w *Walk) ends(s store.Span) (first, last []byte) {
	if w.Reverse {
		return s.End, s.Start
	}
	return s.Start, s.End
}

func (w *Walk) between(first, last []byte) (s store.Span) {
	s.Start, s.End = w.ends(store.Span{Start: first, End: last})
	return s
}

func (w *Walk) precedes(a, b []byte) bool {
	s := w.between(a, b)
	return bytes.Compare(s.Start, s.End) < 0
}

func (w *Walk) nearer(a, b []byte) []byte {
	if w.precedes(a, b) {
		return a
	}
	return b
}

// before returns the last bound that the walk passes before it comes to a key.
func (w *Walk) before(key []byte) []byte {
	if w.Reverse {
		return append(slices.Clip(key), 0)
	}
	return bytes.Clone(key)
}
