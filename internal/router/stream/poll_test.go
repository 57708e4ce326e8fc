package stream

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// A model is one shard's partitions, without replicas. Between any two reads they may take writes, split, merge, trim or leave the era.
type model struct {
	*rand.Rand
	hashes keyspace.Range
	parts  []*part
	rows   []*wire.HistoryRow
	marks  map[uint64]uint64 // by home: the last timestamp that was trimmed
	all    []history.Position
	now    int // in stirs
	filed  map[history.Position]int
	gone   map[history.Position]int

	trims, closes, fails bool
	skews                bool
	reads, ticks         int
}

type part struct {
	keyspace.Range
	clock, lastTrim uint64
	left            bool // the era
}

func newModel(seed uint64, shard Shard) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), hashes: shard.Hashes(), marks: map[uint64]uint64{}, filed: map[history.Position]int{}, gone: map[history.Position]int{}}
	partitions := []int{1, 3, 8}[seed%3]
	if seed%100 == 7 {
		partitions = 2 * readsAtOnce
	}
	for _, r := range m.hashes.Divide(partitions) {
		m.parts = append(m.parts, &part{Range: r, clock: m.Uint64N(50)})
	}
	return m
}

func (m *model) write(p *part, records int) {
	if p.left {
		return
	}
	row := &wire.HistoryRow{Home: p.First, Records: uint32(records)}
	p.clock += m.Uint64N(3)
	for range records {
		p.clock++
		next := binary.AppendUvarint(nil, p.clock)
		row.Patches, row.Item = history.AppendPatch(row.Patches, row.Item, next), next
		m.all = append(m.all, history.Position{TimestampUs: p.clock, Home: p.First})
		m.filed[m.all[len(m.all)-1]] = m.now
	}
	row.TimestampUs = p.clock
	m.rows = append(m.rows, row)
}

func (m *model) stir() {
	m.now++
	i := m.IntN(len(m.parts))
	switch p, n := m.parts[i], m.IntN(200); {
	case n < 60:
		m.write(m.parts[i>>m.IntN(4)], 1+m.IntN(4)*m.IntN(2))
	case n < 64 && p.First < p.Last:
		rest := *p
		rest.First = p.First + 1 + m.Uint64N(p.Last-p.First)
		p.Last, m.parts = rest.First-1, slices.Insert(m.parts, i+1, &rest)
	case n < 68 && i+1 < len(m.parts):
		m.merge(i)
	case n < 70 && m.trims:
		m.trim(p, min(p.clock/2, m.oldThrough(p)))
	case n < 74 && m.skews:
		p.clock *= 4 - min(3, p.clock>>40)
	case n < 90 && m.closes:
		p.left = true
	}
}

func (m *model) merge(i int) {
	p, next := m.parts[i], m.parts[i+1]
	p.Last, p.clock, p.lastTrim, p.left = next.Last, max(p.clock, next.clock), max(p.lastTrim, next.lastTrim), p.left || next.left
	m.parts = slices.Delete(m.parts, i+1, i+2)
}

func (m *model) young(at history.Position) bool {
	const retention = 40
	return m.now-m.filed[at] < retention
}

func (m *model) oldThrough(p *part) uint64 {
	us := p.clock
	for _, at := range m.all {
		if p.Contains(at.Home) && m.young(at) {
			us = min(us, at.TimestampUs-1)
		}
	}
	return us
}

// trim keeps only the partition's latest mark.
func (m *model) trim(p *part, throughUs uint64) {
	p.clock++
	p.lastTrim = p.clock
	m.rows = slices.DeleteFunc(m.rows, func(row *wire.HistoryRow) bool {
		gone := p.Contains(row.Home) && row.TimestampUs <= throughUs
		if gone {
			m.marks[row.Home] = max(m.marks[row.Home], row.TimestampUs)
			for i := range uint64(row.Records) {
				m.gone[history.Position{TimestampUs: row.TimestampUs - i, Home: row.Home}] = m.now
			}
		}
		return gone
	})
	var latest history.Position
	for home, us := range m.marks {
		if p.Contains(home) {
			latest = later(latest, history.Position{TimestampUs: us, Home: home})
		}
	}
	maps.DeleteFunc(m.marks, func(home, _ uint64) bool { return p.Contains(home) && home != latest.Home })
}

func compare(a, b history.Position) int {
	return cmp.Or(cmp.Compare(a.TimestampUs, b.TimestampUs), cmp.Compare(a.Home, b.Home))
}

func lastOf(row *wire.HistoryRow) history.Position {
	return history.Position{TimestampUs: row.TimestampUs, Home: row.Home}
}

func (m *model) answer(req *wire.Request) *wire.Reply {
	if m.reads++; m.fails && m.IntN(8*len(m.parts)) == 0 {
		return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
	}
	read := new(wire.HistoryRead)
	if err := read.UnmarshalVT(req.Body); err != nil {
		panic(err)
	}
	p := m.parts[slices.IndexFunc(m.parts, func(p *part) bool { return p.Contains(req.Hash) })]
	if read.TickToUs > p.clock {
		p.clock, m.ticks = read.TickToUs, m.ticks+1
	}
	homes, after := keyspace.Range{First: req.Hash, Last: min(read.LastHash, p.Last)}, history.Position{TimestampUs: read.AfterUs, Home: read.AfterHome}
	result, gone := &wire.HistoryResult{LastHash: homes.Last, ClockUs: p.clock, LaterEra: p.left, PresentUs: p.clock, LastTrimUs: p.lastTrim}, after
	if m.trims {
		result.OldUs = m.oldThrough(p)
	}
	for home, us := range m.marks {
		if homes.Contains(home) && p.lastTrim > read.ForgivenUs {
			gone = later(gone, history.Position{TimestampUs: us, Home: home})
		}
	}
	if gone != after {
		result.TrimmedUs, result.TrimmedHome = gone.TimestampUs, gone.Home
	} else if read.MaxRecords > 0 {
		rows := slices.DeleteFunc(slices.Clone(m.rows), func(row *wire.HistoryRow) bool { return !homes.Contains(row.Home) || !lastOf(row).After(after) })
		slices.SortFunc(rows, func(a, b *wire.HistoryRow) int { return compare(lastOf(a), lastOf(b)) })
		for _, row := range rows {
			if !result.CutShort && len(result.Rows) >= int(read.MaxRecords) {
				result.CutShort, result.ClockUs = true, result.Rows[len(result.Rows)-1].TimestampUs
			}
			if row.TimestampUs-uint64(row.Records) < result.ClockUs {
				result.Rows = append(result.Rows, row)
			}
		}
	}
	body, _ := result.MarshalVT()
	return &wire.Reply{Status: wire.Reply_DONE, Body: body}
}

// starts is a router's map, which may be out of date in either way.
func (m *model) starts() []uint64 {
	starts := []uint64{m.hashes.First}
	for _, p := range m.parts[1:] {
		if m.IntN(10) > 0 {
			starts = append(starts, p.First)
		}
		if p.First < p.Last && m.IntN(10) == 0 {
			starts = append(starts, p.Last)
		}
	}
	return starts
}

func (m *model) run(p *Poll, between func()) (Page, error) {
	for reads := p.Reads(); len(reads) > 0; reads = p.Reads() {
		m.Shuffle(len(reads), func(i, j int) { reads[i], reads[j] = reads[j], reads[i] })
		for _, read := range reads {
			between()
			p.Take(read, m.answer(read.Request))
		}
	}
	return p.Page()
}

func positions(records []history.Record) (all []history.Position) {
	for _, r := range records {
		all = append(all, r.Position)
	}
	return all
}

var second = Shard{Era: 5, Index: 1, Count: 3}

func TestAShardYieldsEachRecordOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(seed, second)
		m.fails = seed%2 == 1
		var got []history.Position
		for it, polls := (Iterator{Shard: second, Oldest: true}), 0; ; polls++ {
			m.closes = polls > 20
			limit := []int{1, 7, MaxRecords}[m.IntN(3)]
			page, err := m.run(NewPoll(it, limit, m.starts()), m.stir)
			if _, refused := errors.AsType[Refused](err); refused {
				continue
			} else if err != nil || len(page.Records) > limit || polls > 5000 {
				t.Fatalf("seed %d, poll %d: %d records, %v", seed, polls, len(page.Records), err)
			}
			if got, it = append(got, positions(page.Records)...), page.Next; page.Ended {
				break
			}
		}
		if slices.SortFunc(m.all, compare); !slices.Equal(got, m.all) {
			t.Fatalf("seed %d: got %d records of %d", seed, len(got), len(m.all))
		}
	}
}

func TestAPollReturnsAllThatWasWrittenBeforeIt(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(seed, second)
		for range 20 {
			m.stir()
		}
		page, err := m.run(NewPoll(Iterator{Shard: second}, MaxRecords, m.starts()), func() {})
		if err != nil || len(page.Records) != len(m.all) || !page.CaughtUp {
			t.Fatalf("seed %d: got %d records of %d: %v", seed, len(page.Records), len(m.all), err)
		}
		ticks := m.ticks
		if page, err = m.run(NewPoll(page.Next, MaxRecords, m.starts()), func() {}); err != nil || len(page.Records) > 0 || m.ticks > ticks {
			t.Fatalf("seed %d: an idle shard gave %d records, for %d ticks: %v", seed, len(page.Records), m.ticks-ticks, err)
		}
	}
}

func TestLatestLeadsToExactlyTheLaterRecords(t *testing.T) {
	for seed := range uint64(200) {
		m := newModel(seed, second)
		for range 50 {
			m.stir()
		}
		page, err := m.run(Latest(Iterator{Shard: second}, m.starts()), func() {})
		if m.all = nil; err != nil {
			t.Fatal(err)
		}
		for range 20 {
			m.stir()
		}
		page, err = m.run(NewPoll(page.Next, MaxRecords, m.starts()), func() {})
		if slices.SortFunc(m.all, compare); err != nil || !slices.Equal(positions(page.Records), m.all) {
			t.Fatalf("seed %d: got %d records of %d: %v", seed, len(page.Records), len(m.all), err)
		}
	}
}

func TestNoRecordIsSkippedUnlessThatIsSaid(t *testing.T) {
	trimmed, forgiven := 0, 0
	for seed := range uint64(600) {
		m := newModel(seed, second)
		m.trims, m.skews = true, seed >= 300
		it, began := Iterator{Shard: second, Oldest: true}, 0
		for range 20 {
			for range 30 {
				m.stir()
			}
			page, err := m.run(NewPoll(it, 3, m.starts()), m.stir)
			if it.Oldest {
				began = m.now
			}
			slices.SortFunc(m.all, compare)
			after := slices.DeleteFunc(slices.Clone(m.all), func(p history.Position) bool { return !p.After(it.After) })
			switch {
			case err == ErrTrimmed:
				if trimmed++; it.Oldest || !slices.ContainsFunc(after, func(p history.Position) bool { return m.gone[p] != 0 }) {
					t.Fatalf("seed %d: nothing after %v is gone", seed, it.After)
				}
				page.Next = Iterator{Shard: second, Oldest: true}
			case err != nil || page.Next.Oldest:
				t.Fatalf("seed %d: no progress: %v", seed, err)
			default:
				want := slices.DeleteFunc(after, func(p history.Position) bool {
					given := slices.Contains(positions(page.Records), p)
					beforeTheFirst := it.Oldest && !m.young(p) && (len(page.Records) == 0 || page.Records[0].After(p))
					knownToBeGone := page.Next.ForgivenUs != 0 && m.gone[p] != 0 && m.gone[p] <= began
					return p.After(page.Next.After) || !given && (beforeTheFirst || knownToBeGone)
				})
				if !slices.Equal(positions(page.Records), want) {
					t.Fatalf("seed %d: after %v come %v, and not %v", seed, it.After, positions(page.Records), want)
				}
				forgiven += int(min(1, page.Next.ForgivenUs))
			}
			it = page.Next
		}
	}
	if trimmed == 0 || forgiven == 0 {
		t.Errorf("%d consumers fell behind, and %d began before records that were gone", trimmed, forgiven)
	}
}

func TestAMarkIsNotMissedOnBothSidesOfAMerge(t *testing.T) {
	m := newModel(1, second)
	m.write(m.parts[0], 1)
	m.parts[1].clock = 100
	m.write(m.parts[1], 1)
	p := NewPoll(Iterator{Shard: second}, MaxRecords, []uint64{m.parts[0].First, m.parts[1].First, m.parts[2].First})
	reads := p.Reads()
	for _, read := range reads[1:] {
		p.Take(read, m.answer(read.Request))
	}
	m.merge(0)
	m.trim(m.parts[0], m.parts[0].clock)
	p.Take(reads[0], m.answer(reads[0].Request))
	if page, err := m.run(p, func() {}); err != ErrTrimmed {
		t.Errorf("the page has %v of %v: %v", positions(page.Records), m.all, err)
	}
}

func TestNoClockIsRaisedToAClientsPosition(t *testing.T) {
	m := newModel(2, second)
	m.write(m.parts[0], 3)
	page, err := m.run(NewPoll(Iterator{Shard: second, After: Through(LastTimestamp), Oldest: true}, MaxRecords, m.starts()), func() {})
	if err != nil || len(page.Records) > 0 || m.ticks > 0 || page.Next.After != Through(LastTimestamp) {
		t.Errorf("%+v, after %d ticks: %v", page, m.ticks, err)
	}
}
