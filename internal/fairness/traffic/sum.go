// Package traffic counts what clients were told, by table and by hot key, whether or not anybody looks.
//
// Routers count, since only they see every answer: those that they shed, and those that no node was
// there to give. A [Meter] does that, and a [Sum] adds its reports up over routers or over time.
// Each step keeps only the top of its lists, so the figures of a table or key near the end of one may be
// too low. Totals are exact, and so are the [Units] that each table consumes, which package control/usage keeps. Nothing here has a say in what is admitted.
package traffic

import (
	"cmp"
	"maps"
	"slices"

	"heatsink/internal/rpc/wire"
)

// Outcomes are requests, by wire.Refusal. Those that weren't refused were served.
type Outcomes [wire.Refusal_BUSY + 1]float64

// OutcomesOf reads them from a message.
func OutcomesOf(list []float64) (o Outcomes) {
	copy(o[:], list)
	return o
}

// Unavailable returns the requests that failed for no fault of the client's.
func (o Outcomes) Unavailable() float64 { return o[wire.Refusal_UNREACHABLE] + o[wire.Refusal_BUSY] }

// Refused returns the requests that were over a limit.
func (o Outcomes) Refused() float64 { return o[wire.Refusal_HOT_KEY] + o.refusedCold() }

func (o Outcomes) refusedCold() float64 {
	return o[wire.Refusal_PARTITION_CEILING] + o[wire.Refusal_TABLE_BUDGET]
}

// Requests returns them all.
func (o Outcomes) Requests() float64 {
	return o[wire.Refusal_NOT_REFUSED] + o.Refused() + o.Unavailable()
}

func (o *Outcomes) add(list []float64, scale float64) {
	for i, n := range OutcomesOf(list) {
		o[i] += n * scale
	}
}

// A Table is one table's part of a Sum.
type Table struct {
	Name string
	Outcomes
	Leaderless uint32
}

// Down reports whether some of the table can't be served.
func (t Table) Down() bool { return t.Leaderless > 0 || t.Unavailable() > 0 }

// Message returns it as it is sent.
func (t Table) Message() *wire.TableTraffic {
	return &wire.TableTraffic{Table: t.Name, Outcomes: t.Outcomes[:], Leaderless: t.Leaderless}
}

// worstFirst puts refusals of hot keys after all others, however many: those are the store doing its job.
func worstFirst(a, b *Table) int {
	return cmp.Or(
		cmp.Compare(b.Unavailable(), a.Unavailable()), cmp.Compare(b.Leaderless, a.Leaderless),
		cmp.Compare(b.refusedCold(), a.refusedCold()), cmp.Compare(b.Refused(), a.Refused()), busiestFirst(a, b))
}

func busiestFirst(a, b *Table) int {
	return cmp.Or(cmp.Compare(b.Requests(), a.Requests()), cmp.Compare(a.Name, b.Name))
}

type keyID struct {
	table string
	hash  uint64
}

// maxKeys bounds the keys of a Sum. When it is full, the cooler half make room.
const maxKeys = 8192

// A Sum adds traffic up. Its zero value is empty.
type Sum struct {
	total  Outcomes
	tables map[string]*Table
	keys   map[keyID]*wire.KeyTraffic
}

// Add adds traffic, times a scale, which can turn counts into rates.
func (s *Sum) Add(t *wire.Traffic, scale float64) {
	s.total.add(t.GetOutcomes(), scale)
	for _, more := range t.GetTables() {
		s.table(more.Table).add(more.Outcomes, scale)
		s.Leaderless(more.Table, more.Leaderless)
	}
	for _, more := range t.GetKeys() {
		k := s.key(keyID{more.Table, more.Hash})
		k.Name = cmp.Or(k.Name, more.Name)
		k.Requests += more.Requests * scale
		k.Refused += more.Refused * scale
	}
}

// Leaderless notes that somebody found so many of a table's partitions without a leader.
func (s *Sum) Leaderless(table string, partitions uint32) {
	t := s.table(table)
	t.Leaderless = max(t.Leaderless, partitions)
}

func (s *Sum) table(name string) *Table {
	if s.tables == nil {
		s.tables = map[string]*Table{}
	}
	if s.tables[name] == nil {
		s.tables[name] = &Table{Name: name}
	}
	return s.tables[name]
}

func (s *Sum) key(id keyID) *wire.KeyTraffic {
	if k := s.keys[id]; k != nil {
		return k
	}
	if s.keys == nil {
		s.keys = map[keyID]*wire.KeyTraffic{}
	} else if len(s.keys) >= maxKeys {
		for _, k := range slices.SortedFunc(maps.Values(s.keys), hottestFirst)[maxKeys/2:] {
			delete(s.keys, keyID{k.Table, k.Hash})
		}
	}
	s.keys[id] = &wire.KeyTraffic{Table: id.table, Hash: id.hash}
	return s.keys[id]
}

func hottestFirst(a, b *wire.KeyTraffic) int {
	return cmp.Or(cmp.Compare(b.Requests, a.Requests), cmp.Compare(a.Hash, b.Hash))
}

// first returns the first n values in an order, at the cost of one comparison for most of the others.
func first[K comparable, V any](n int, all map[K]V, order func(a, b V) int) (list []V) {
	for _, v := range all {
		if len(list) < n || order(v, list[n-1]) < 0 {
			at, _ := slices.BinarySearchFunc(list, v, order)
			list = slices.Insert(list[:min(len(list), n-1)], at, v)
		}
	}
	return list
}

// Table returns one table's part.
func (s *Sum) Table(name string) Table {
	if t := s.tables[name]; t != nil {
		return *t
	}
	return Table{Name: name}
}

// Hurting counts the tables that are down, and the others that have had requests refused.
func (s *Sum) Hurting() (down, refused uint32) {
	for _, t := range s.tables {
		if t.Down() {
			down++
		} else if t.Refused() > 0 {
			refused++
		}
	}
	return down, refused
}

// Top returns the totals, the n tables that are worst off, the n busiest, and the n hottest keys. n is at least 1.
func (s *Sum) Top(n int) *wire.Traffic {
	top := &wire.Traffic{Outcomes: slices.Clone(s.total[:])}
	tables := append(first(n, s.tables, worstFirst), first(n, s.tables, busiestFirst)...)
	slices.SortFunc(tables, worstFirst)
	for _, t := range slices.Compact(tables) {
		top.Tables = append(top.Tables, t.Message())
	}
	for _, k := range first(n, s.keys, hottestFirst) {
		top.Keys = append(top.Keys, k.CloneVT())
	}
	return top
}

// Of returns some tables' part of some traffic, with that of their global indexes.
func Of(wanted func(table string) bool, all *wire.Traffic) *wire.Traffic {
	part := &wire.Traffic{}
	var sum Outcomes
	for _, t := range all.GetTables() {
		if wanted(wire.OwnerOf(t.Table)) {
			for i, n := range OutcomesOf(t.Outcomes) {
				sum[i] += n
			}
			part.Outcomes, part.Tables = sum[:], append(part.Tables, t)
		}
	}
	for _, k := range all.GetKeys() {
		if wanted(wire.OwnerOf(k.Table)) {
			part.Keys = append(part.Keys, k)
		}
	}
	return part
}
