package partition

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

func (t *table) setHistory(settings *wire.HistorySettings) {
	for _, p := range t.parts {
		p.state.Settings = &wire.Settings{TtlAttribute: p.state.Settings.TtlAttribute, History: settings}
	}
}

// A consumer reads one shard as a router does.
type consumer struct {
	t             *table
	era           uint64
	shard, shards int
	at            history.Position
}

// poll returns the next records, and then whether there may be more, or else the last that is gone. It calls between after each partition's answer.
func (c *consumer) poll(limit uint32, between func()) (records []history.Record, more bool, trimmed history.Position) {
	least, hashes := uint64(math.MaxUint64), history.Shard(c.shard, c.shards)
	for hash, done := hashes.First, false; !done; between() {
		p := c.t.at(hash)
		page, whole := BeginHistoryPage(p.state, hash, &wire.HistoryRead{Era: c.era, LastHash: hashes.Last, AfterUs: c.at.TimestampUs, AfterHome: c.at.Home, MaxRecords: limit})
		if !whole {
			page.Read(p.disk)
		}
		var result wire.HistoryResult
		must(0, result.UnmarshalVT(page.End(p.state, c.t.clockMs())))
		if mark := (history.Position{TimestampUs: result.TrimmedUs, Home: result.TrimmedHome}); mark.After(trimmed) {
			trimmed = mark
		}
		if !result.LaterEra || result.CutShort {
			least = min(least, result.ClockUs)
		}
		for _, row := range result.Rows {
			records = append(records, must(history.Records(row))...)
		}
		hash, done, more = result.LastHash+1, result.LastHash == hashes.Last, more || result.CutShort
	}
	if trimmed.TimestampUs != 0 {
		return nil, false, trimmed
	}
	more = more || slices.ContainsFunc(records, func(r history.Record) bool { return r.TimestampUs > least })
	records = slices.DeleteFunc(records, func(r history.Record) bool { return !r.After(c.at) || r.TimestampUs > least })
	slices.SortFunc(records, func(a, b history.Record) int {
		return cmp.Or(cmp.Compare(a.TimestampUs, b.TimestampUs), cmp.Compare(a.Home, b.Home))
	})
	if len(records) > 0 {
		c.at = records[len(records)-1].Position
	}
	return records, more, trimmed
}

// rest reads all that there is.
func (c *consumer) rest() (all []history.Record, trimmed history.Position) {
	c.t.tick()
	for more := true; more; {
		var records []history.Record
		records, more, trimmed = c.poll(7, func() {})
		all = append(all, records...)
	}
	return all, trimmed
}

func (t *table) tick() {
	var latest uint64
	for _, p := range t.parts {
		latest = max(latest, p.state.TimestampUs)
	}
	for _, p := range t.parts {
		p.apply(&wire.Command{Kind: &wire.Command_Tick{Tick: latest}})
	}
}

// crowd makes writes to one item in one entry, and returns the states that it goes through.
func (t *table) crowd(writes ...write) (states []item.Item) {
	req := writes[0].request()
	for p := t.at(req.Hash); ; {
		stored, _ := p.disk.Get(Place(7, req.Hash, req.Key))
		basis, it := BasisOf(p.state, t.now().UnixMilli()), Item{Row: stored}
		if len(writes) > 1 {
			basis.WillCombine()
		}
		var each []*wire.WriteCommand
		states = states[:0]
		for _, w := range writes {
			cmd := basis.Evaluate(p.disk, w.request(), it.Row, unlimited, unlimited).Command
			it, each = it.After(cmd), append(each, cmd)
			states = append(states, decodeRow(it.Row).item)
		}
		if len(each) > 1 {
			each[0] = basis.Combine(stored, each)
		}
		if t.commit(Evaluation{Command: each[0]}) {
			return states
		}
	}
}

// Partitions split and merge between the answers of one poll, and each gets its settings when it will.
func TestConsumersSeeEachChangeOnceAndInOrder(t *testing.T) {
	for seed := range uint64(40) {
		r, tb := rand.New(rand.NewPCG(seed, 0)), newTable()
		shards := 1 + r.IntN(3)
		tb.setHistory(&wire.HistorySettings{Era: 1, Shards: uint32(shards), KeepS: 3600})
		later := &wire.Settings{Version: 2, History: &wire.HistorySettings{Era: 2, Shards: uint32(2 * shards), KeepS: 3600}}
		want, got := map[string][]item.Item{}, map[string][]item.Item{}
		act := func() {
			switch key := keyOf(r.IntN(12), 0); r.IntN(20) {
			case 0, 1:
				tb.split(r.Uint64())
			case 2, 3:
				tb.merge(r.Uint64())
			case 4:
				tb.at(r.Uint64()).apply(&wire.Command{LeastUs: r.Uint64N(2000), Kind: &wire.Command_Tick{Tick: 1}})
			case 5:
				if r.IntN(8) == 0 {
					tb.at(r.Uint64()).state.Settings = later
				}
			default:
				var writes []write
				for range 1 + r.IntN(2)*r.IntN(6) {
					writes = append(writes, []write{increment(key), put(key, number("n", r.Int64N(2))), remove(key), put(key).when(expr.Exists, "never")}[r.IntN(4)])
				}
				last := tb.get(key)
				for _, state := range tb.crowd(writes...) {
					if !bytes.Equal(state, last) {
						want[string(key)], last = append(want[string(key)], state), state
					}
				}
			}
		}
		take := func(records []history.Record) {
			for _, record := range records {
				seen := got[string(record.Key)]
				if old := slices.Concat(seen[max(len(seen)-1, 0):]...); !bytes.Equal(record.Old, old) {
					t.Fatalf("seed %d: a record has the old item %v, after one that left %v", seed, record.Old, old)
				}
				got[string(record.Key)] = append(seen, record.New)
			}
		}
		var consumers []*consumer
		for era := range 2 {
			for shard := range shards << era {
				consumers = append(consumers, &consumer{t: tb, era: uint64(1 + era), shard: shard, shards: shards << era})
			}
		}
		for range 100 {
			records, _, _ := consumers[r.IntN(shards)].poll(1+r.Uint32N(5), act)
			take(records)
		}
		for _, c := range consumers {
			records, _ := c.rest()
			take(records)
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("seed %d: the records are\n%v\nand the writes were\n%v", seed, got, want)
		}
	}
}

func TestRowsAreKeptForTheirRetentionAndThenLeaveAnExactMark(t *testing.T) {
	const keep = 80 * time.Second
	for seed := range uint64(20) {
		r, tb := rand.New(rand.NewPCG(seed, 1)), newTable()
		tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 2, KeepS: uint32(keep / time.Second)})
		live := &consumer{t: tb, era: 1, shards: 2}
		var records []history.Record
		var filed []time.Duration
		for round := range 300 {
			switch r.IntN(10) {
			case 0:
				tb.split(r.Uint64())
			case 1:
				tb.merge(r.Uint64())
			}
			if round < 200 {
				tb.do(increment(keyOf(r.IntN(30), 0)))
			}
			news, _ := live.rest()
			records, filed = append(records, news...), append(filed, slices.Repeat([]time.Duration{tb.elapsed}, len(news))...)
			tb.wait(2 * time.Second)

			from, late := r.IntN(len(records)+1), &consumer{t: tb, era: 1, shards: 2}
			if from > 0 {
				late.at = records[from-1].Position
			}
			suffix, trimmed := late.rest()
			gone := slices.IndexFunc(records, func(r history.Record) bool { return r.Position == trimmed })
			switch {
			case trimmed.TimestampUs == 0 && len(suffix) != len(records)-from:
				t.Fatalf("seed %d: of %d records, %d are read, and none is said to be gone", seed, len(records)-from, len(suffix))
			case trimmed.TimestampUs == 0 && from < len(filed) && tb.elapsed-filed[from] > keep*3/2:
				t.Fatalf("seed %d: a record is still there after %v", seed, tb.elapsed-filed[from])
			case trimmed.TimestampUs != 0 && (gone < from || tb.elapsed-filed[gone] < keep):
				t.Fatalf("seed %d: record %d is said to be gone, to a reader from %d", seed, gone, from)
			}
		}
		for len(tb.parts) > 1 {
			tb.merge(0)
		}
		tb.do(increment(keyOf(0, 0)))
		if asleep := tb.wait(2 * keep); !asleep || HistoryBytes(tb.parts[0].state) != 0 || tb.stored(store.History) > 3 {
			t.Fatalf("seed %d: %d keys are left of two shards, and %v", seed, tb.stored(store.History), tb.parts[0].state.History)
		}
	}
}

func TestAnEraThatNobodyReadsGoesAtOnce(t *testing.T) {
	tb := newTable()
	tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 4, KeepS: 3600})
	for i := range 20 {
		tb.do(put(keyOf(i, 0), padding(1000)))
	}
	tb.setHistory(&wire.HistorySettings{Era: 2, KeepS: 3600})
	tb.do(remove(keyOf(0, 0)))
	if tb.wait(time.Minute); tb.stored(store.History) != 20 || HistoryBytes(tb.parts[0].state) < 20_000 {
		t.Fatalf("a stream that is disabled has %d rows of 20", tb.stored(store.History))
	}
	tb.setHistory(&wire.HistorySettings{Era: 3, Shards: 1, KeepS: 3600, OldestEra: 3})
	tb.do(remove(keyOf(1, 0)))
	if tb.wait(time.Second); tb.stored(store.History) != 1 || HistoryBytes(tb.parts[0].state) > 2000 {
		t.Fatalf("%d rows are left, and %v", tb.stored(store.History), tb.parts[0].state.History)
	}
	page, _ := BeginHistoryPage(tb.parts[0].state, 0, &wire.HistoryRead{Era: 1, MaxRecords: 1})
	var result wire.HistoryResult
	if must(0, result.UnmarshalVT(page.End(tb.parts[0].state, tb.clockMs()))); !result.EraDropped {
		t.Errorf("a read of it gets %v", &result)
	}
}

func TestExpiryFilesTheItemThatItDeletes(t *testing.T) {
	tb := newTable()
	tb.setTTL("ttl")
	tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: 3600})
	past := number("ttl", epoch.Unix()-5)
	tb.do(put(keyOf(1, 0), past))
	tb.do(put(keyOf(2, 0), past))
	tb.beginStep(tb.parts[0])
	tb.do(increment(keyOf(2, 0))) // after the sweep has read it
	tb.endStep(tb.parts[0])
	records, _ := (&consumer{t: tb, era: 1, shards: 1}).rest()
	last := map[string]item.Item{}
	for i, r := range records {
		if r.Expired != (i >= 3) || r.Expired && len(r.New) > 0 || !bytes.Equal(r.Old, last[string(r.Key)]) {
			t.Errorf("record %d is %+v", i, r)
		}
		last[string(r.Key)] = r.New
	}
	if len(records) != 5 {
		t.Errorf("there are %d records", len(records))
	}
}

func TestARowLeavesOutTheImagesThatNoReaderIsShown(t *testing.T) {
	sizes := map[wire.Images]int64{}
	for _, images := range []wire.Images{wire.Images_BOTH_IMAGES, wire.Images_ONLY_NEW_IMAGES, wire.Images_NO_IMAGES} {
		tb, key, r := newTable(), keyOf(1, 0), rand.NewChaCha8([32]byte{})
		tb.setTTL("ttl")
		tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: 3600, Images: images})
		states := []item.Item{nil}
		for range 20 {
			noise := make([]byte, 2000)
			_, _ = r.Read(noise)
			states = append(states, tb.crowd(put(key, item.Attribute{Name: "noise", Value: item.Binary(noise)}))...)
		}
		states = append(states, tb.crowd(increment(key), remove(key), increment(key), put(key, number("ttl", epoch.Unix()-1)))...)
		tb.wait(time.Second)
		states = append(states, nil)
		records, _ := (&consumer{t: tb, era: 1, shards: 1}).rest()
		if sizes[images] = HistoryBytes(tb.parts[0].state); len(records) != len(states)-1 {
			t.Fatalf("%v has %d records of %d", images, len(records), len(states)-1)
		}
		shows := func(got, state item.Item, wanted bool) bool {
			return bytes.Equal(got, state) || !wanted && len(state) > 0 && bytes.Equal(got, history.Omitted)
		}
		for i, r := range records {
			if !shows(r.Old, states[i], images == wire.Images_BOTH_IMAGES) || !shows(r.New, states[i+1], images != wire.Images_NO_IMAGES) {
				t.Errorf("%v: record %d is %+v", images, i, r)
			}
		}
	}
	if both := sizes[wire.Images_BOTH_IMAGES]; sizes[wire.Images_ONLY_NEW_IMAGES] > both*6/10 || sizes[wire.Images_NO_IMAGES] > both/20 {
		t.Errorf("their sizes are %v", sizes)
	}
}

func TestAReplayFilesNothing(t *testing.T) {
	tb := newTable()
	tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: 3600})
	for range 3 {
		tb.do(increment(keyOf(1, 0)).as("once"))
	}
	if n := tb.stored(store.History); n != 1 {
		t.Errorf("it has %d rows", n)
	}
}

func TestAPieceCountsTheBytesOfTheRunsThatItHolds(t *testing.T) {
	tb := newTable()
	tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 2, KeepS: 3600})
	tb.do(put(keyOf(1, 0), padding(1000)))
	all := HistoryBytes(tb.parts[0].state)
	tb.split(1 << 62)
	tb.split(3 << 62)
	tb.split(3<<62 + 5)
	for i, want := range []int64{all / 2, all / 2, 0, 0} {
		if got := HistoryBytes(tb.parts[i].state); got < want-1 || got > want+1 {
			t.Errorf("piece %d counts %d bytes of %d", i, got, all)
		}
	}
}

func TestALoweredRetentionFreesOldRowsAtOnce(t *testing.T) {
	if knownbug.Fails(t, "H1022", `lowered from 24 hours to 1, it keeps 16 rows`) {
		return
	}
	const gap, mostKept = 10 * time.Minute, 75 * time.Minute
	for _, hours := range []uint32{1, 24} {
		tb := newTable()
		tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: hours * 3600})
		for i := range 16 {
			tb.do(increment(keyOf(i, 0)))
			tb.wait(gap)
		}
		tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: 3600})
		tb.wait(time.Minute)
		if young, kept := int(mostKept/gap), tb.stored(store.History); kept > young+1 { // one is the mark
			t.Errorf("lowered from %d hours to 1, it keeps %d rows, of which %d are under %v old", hours, kept, young, mostKept)
		}
	}
}
