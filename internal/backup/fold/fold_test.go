package fold

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

const hashes = 12

// A life is a table's random writes, a base that was taken among them, and the sections that they were shipped in.
type life struct {
	dir      string
	store    *shipped.Store
	rows     []*wire.HistoryRow // in the order of their timestamps
	segments []*wire.BackupSegment
	sections []*wire.ShippedSection
	from, to int64
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func live(t *testing.T, random *rand.Rand) *life {
	l := &life{dir: t.TempDir()}
	a, err := archive.Open(t.Context(), "file://"+l.dir)
	check(t, err)
	l.store = shipped.In(a)
	now, lastCommits := uint64(1e15), map[string]uint64{}
	for i := range 600 {
		now += 1 + random.Uint64N(300_000)
		if random.IntN(100) == 0 {
			now += 20 * 60e6
		} else if random.IntN(10) == 0 {
			now += 1e6 - now%1e6 // exactly on a second
		}
		row := &wire.HistoryRow{Hash: random.Uint64N(hashes), Key: []byte("keykeykey")[:1+random.IntN(9)], TimestampUs: now, CommitUs: now}
		at := string(appendPlace(nil, row.Hash, row.Key))
		if random.IntN(4) == 0 { // a transaction's, which was decided earlier
			row.CommitUs = max(now-random.Uint64N(3e6), lastCommits[at]+1)
		}
		if lastCommits[at] = row.CommitUs; random.IntN(4) > 0 {
			row.Item = fmt.Appendf(nil, "write %d", i)
		}
		row.Ids = protowire.AppendString(nil, fmt.Sprint(i))
		l.rows = append(l.rows, row)
	}
	for first := uint64(0); first < hashes; first += 4 {
		clock := l.rows[100+random.IntN(100)].TimestampUs
		l.segments, l.from = append(l.segments, &wire.BackupSegment{First: first, Last: first + 3, ClockUs: clock}), max(l.from, shipped.SecondOf(clock))
	}
	packer := l.store.NewPacker(1, 1, 1)
	for round := range slices.Chunk(l.rows[80:], 20) {
		sections, err := packer.AddRows(t.Context(), (&wire.ShippedRows{Rows: round}).CloneVT().Rows)
		check(t, err)
		l.sections = append(l.sections, sections...)
	}
	check(t, packer.Flush(t.Context()))
	random.Shuffle(len(l.sections), func(i, j int) { l.sections[i], l.sections[j] = l.sections[j], l.sections[i] })
	l.to = shipped.SecondOf(now)
	return l
}

// itemsAfter returns what some of the writes leave, in order.
func (l *life) itemsAfter(counts func(*wire.HistoryRow) bool) (items item.Packed) {
	last := map[place]change{}
	for _, row := range l.rows {
		if at := place(appendPlace(nil, row.Hash, row.Key)); counts(row) {
			last[at] = change{at: at, item: row.Item}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(last)) {
		if e := at.entry(); len(last[at].item) > 0 {
			e.Item = last[at].item
			items = items.Append(e)
		}
	}
	return items
}

// base yields one item at a time, and those of all hashes, as a file may.
func (l *life) base(yield func(item.Packed, error) bool) {
	items := l.itemsAfter(func(row *wire.HistoryRow) bool { return row.TimestampUs <= l.segments[row.Hash/4].ClockUs })
	for e, rest, ok := items.Cut(); ok && yield(item.Packed(nil).Append(e), nil); {
		e, rest, ok = rest.Cut()
	}
}

func (l *life) fold(second int64, some keyspace.Range, forget func(*wire.Dedup, []byte)) *Fold {
	var segments []*wire.BackupSegment
	for _, s := range l.segments {
		if s.First <= some.Last && s.Last >= some.First {
			segments = append(segments, &wire.BackupSegment{First: max(s.First, some.First), Last: min(s.Last, some.Last), ClockUs: s.ClockUs})
		}
	}
	return New(l.store, Host{Pay: func(context.Context, int) error { return nil }, Forget: forget}, segments, l.sections, second)
}

func (l *life) drain(ctx context.Context, f *Fold) (all item.Packed, mostHeld int, _ error) {
	for _, s := range f.changes.segments {
		for chunk, err := range f.Items(ctx, keyspace.Range{First: s.First, Last: s.Last}, l.base) {
			if all, mostHeld = append(all, chunk...), max(mostHeld, cap(f.ready)); err != nil {
				return nil, 0, err
			}
		}
	}
	return all, mostHeld, nil
}

func forgetNothing(*wire.Dedup, []byte) {}

func TestAFoldHoldsEachItemsLastChangeUpToItsSecondHoweverLittleMemoryItHas(t *testing.T) {
	for seed := range uint64(10) {
		random := rand.New(rand.NewPCG(seed, 0))
		l := live(t, random)
		for _, room := range []int{0, 3, 20, 1000} { // changes. One hash has up to nine
			second := max(l.from, shipped.SecondOf(l.rows[random.IntN(len(l.rows))].CommitUs)-random.Int64N(2))
			some := keyspace.Range{First: random.Uint64N(6), Last: 5 + random.Uint64N(7)}
			f := l.fold(second, some, forgetNothing)
			f.maxBytes = room * changeOverhead
			got, mostHeld, err := l.drain(t.Context(), f)
			want := l.itemsAfter(func(row *wire.HistoryRow) bool { return some.Contains(row.Hash) && int64(row.CommitUs) <= second*1e6 })
			if err != nil || !slices.Equal(got, want) || mostHeld > max(room, 1) {
				t.Fatalf("seed %d, with room for %d: held %d, %v\ngot  %q\nwant %q", seed, room, mostHeld, err, got, want)
			}
		}
	}
}

func TestEveryWriteOfAFoldHasItsRecordOrItsDatesAndNoLaterOneHas(t *testing.T) {
	fates := map[string]int{}
	for seed := range uint64(10) {
		l, got := live(t, rand.New(rand.NewPCG(seed, 1))), map[string]string{}
		note := func(ids []byte, fate string) {
			for len(ids) > 0 {
				id, n := protowire.ConsumeString(ids)
				got[id], ids = fate, ids[n:]
			}
		}
		second := shipped.SecondOf(l.rows[550].CommitUs)
		f := l.fold(second, keyspace.All, func(_ *wire.Dedup, ids []byte) { note(ids, "dates") })
		f.maxBytes = 20 * changeOverhead
		_, _, err := l.drain(t.Context(), f)
		check(t, err)
		for chunk, err := range f.RecentIDs(t.Context()) {
			check(t, err)
			for e, rest, ok := chunk.Cut(); ok; e, rest, ok = rest.Cut() {
				note(e.Item, "record")
			}
		}
		for i, row := range l.rows {
			want, age := "record", second-shipped.SecondOf(row.CommitUs)
			switch {
			case row.TimestampUs <= l.segments[row.Hash/4].ClockUs: // the base has it
				continue
			case age < 0:
				want = ""
			case age > int64(latecopy.Life.Seconds()):
				want = "dates"
			}
			if fates[want]++; got[fmt.Sprint(i)] != want {
				t.Fatalf("seed %d: write %d is %d s old, and left %q", seed, i, age, got[fmt.Sprint(i)])
			}
		}
	}
	if len(fates) != 3 {
		t.Errorf("the writes met only these fates: %v", fates)
	}
}

func TestAFoldFailsIfAFileIsNotAsItWasWritten(t *testing.T) {
	l := live(t, rand.New(rand.NewPCG(1, 2)))
	path := filepath.Join(l.dir, l.sections[0].Part.File)
	sound, err := os.ReadFile(path)
	check(t, err)
	flipped := slices.Clone(sound)
	flipped[len(flipped)-20] ^= 1
	for name, damage := range map[string]func() error{
		"flipped":   func() error { return os.WriteFile(path, flipped, 0o600) },
		"cut short": func() error { return os.WriteFile(path, sound[:len(sound)-1], 0o600) },
		"missing":   func() error { return os.Remove(path) },
	} {
		check(t, damage())
		if _, _, err := l.drain(t.Context(), l.fold(l.to, keyspace.All, forgetNothing)); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheDifferencesBetweenTwoSecondsLeadFromOneToTheOther(t *testing.T) {
	for seed := range uint64(5) {
		l := live(t, rand.New(rand.NewPCG(seed, 3)))
		from, to := shipped.SecondOf(l.rows[300].TimestampUs), shipped.SecondOf(l.rows[400].TimestampUs)
		stateAt := func(second int64) map[place]change {
			last := map[place]change{}
			for _, row := range l.rows {
				if shipped.SecondOf(row.CommitUs) <= second {
					last[place(appendPlace(nil, row.Hash, row.Key))] = change{item: row.Item, commitUs: row.CommitUs}
				}
			}
			return last
		}
		var got, want []string
		show := func(d Difference) string {
			return fmt.Sprintf("%q %q %q %d", []byte(d.Key), []byte(d.Old), []byte(d.New), d.CommitUs)
		}
		before, after := stateAt(from), stateAt(to)
		for _, at := range slices.Sorted(maps.Keys(after)) {
			if old, c := before[at], after[at]; c.commitUs != old.commitUs && len(old.item)+len(c.item) > 0 {
				want = append(want, show(Difference{at.entry().Key, old.item, c.item, c.commitUs}))
			}
		}
		old, changes := l.fold(from, keyspace.All, forgetNothing), l.fold(to, keyspace.All, forgetNothing).Since(from)
		old.maxBytes, changes.maxBytes = 30*changeOverhead, 20*changeOverhead
		for _, s := range l.segments {
			hashes := keyspace.Range{First: s.First, Last: s.Last}
			check(t, changes.Differences(t.Context(), hashes, old.Items(t.Context(), hashes, l.base), func(d Difference) error {
				got = append(got, show(d))
				return nil
			}))
		}
		if !slices.Equal(got, want) || len(want) == 0 {
			t.Errorf("seed %d:\ngot  %v\nwant %v", seed, got, want)
		}
	}
}
