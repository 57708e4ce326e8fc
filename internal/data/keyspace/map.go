package keyspace

import (
	"iter"
	"slices"
	"sort"
)

// A Map holds values under ranges that don't overlap. It may have gaps.
// It is a sorted slice, since lookups outnumber changes by millions.
// The zero Map is empty.
type Map[V any] struct{ entries []entry[V] }

type entry[V any] struct {
	Range
	value V
}

// Len returns the number of ranges.
func (m *Map[V]) Len() int { return len(m.entries) }

// Get returns the value whose range contains the hash.
func (m *Map[V]) Get(hash uint64) (value V, ok bool) {
	if i := m.reaching(hash); i < len(m.entries) && m.entries[i].First <= hash {
		return m.entries[i].value, true
	}
	return value, false
}

// Overlapping yields, in hash order, every entry that shares a hash with r.
// The map must not change meanwhile.
func (m *Map[V]) Overlapping(r Range) iter.Seq2[Range, V] {
	return func(yield func(Range, V) bool) {
		from, to := m.span(r)
		for _, e := range m.entries[from:to] {
			if !yield(e.Range, e.value) {
				return
			}
		}
	}
}

// Starts returns the first hash within r of each of the first n entries that overlap it.
func (m *Map[V]) Starts(r Range, n int) (starts []uint64) {
	from, to := m.span(r)
	for _, e := range m.entries[from:min(to, from+n)] {
		starts = append(starts, max(e.First, r.First))
	}
	return starts
}

// Set puts the value under r. An entry that r covers only in part keeps the rest of its range.
func (m *Map[V]) Set(r Range, value V) { m.replace(r, entry[V]{r, value}) }

// Delete leaves a gap at r.
func (m *Map[V]) Delete(r Range) { m.replace(r) }

func (m *Map[V]) replace(r Range, with ...entry[V]) {
	from, to := m.span(r)
	if from < to {
		if e := m.entries[from]; e.First < r.First {
			with = slices.Insert(with, 0, entry[V]{Range{e.First, r.First - 1}, e.value})
		}
		if e := m.entries[to-1]; e.Last > r.Last {
			with = append(with, entry[V]{Range{r.Last + 1, e.Last}, e.value})
		}
	}
	m.entries = slices.Replace(m.entries, from, to, with...)
}

// reaching returns the index of the first entry that ends at or after the hash.
func (m *Map[V]) reaching(hash uint64) int {
	return sort.Search(len(m.entries), func(i int) bool { return m.entries[i].Last >= hash })
}

func (m *Map[V]) span(r Range) (from, to int) {
	return m.reaching(r.First), sort.Search(len(m.entries), func(i int) bool { return m.entries[i].First > r.Last })
}
