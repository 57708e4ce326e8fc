package partition

import (
	"fmt"
	"slices"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestQueryPages(t *testing.T) {
	const size = 300 << 10 // 75 units
	tb := newTable()
	for s := -1; s <= 3; s++ {
		tb.do(put(keyOf(1, s), padding(size-10)))
		tb.do(put(keyOf(10, s)))
	}
	whole := key.Partition().Prefixed()
	page := func(keys item.KeyRange, read *wire.RangeRead, maxUnits uint32) string {
		result, units := tb.query(keys, read, maxUnits)
		var sorts []string
		for _, it := range result.Items {
			sorts = append(sorts, item.Item(it).Get("s").Text())
		}
		_, last := item.Key(result.LastKey).Values()
		return fmt.Sprintf("%v %v after %s for %d", sorts, result.Stop, last.Text(), units)
	}
	expect(t, page(whole, &wire.RangeRead{}, 1000), "[-1 0 1 2] FULL after 2 for 300")
	expect(t, page(whole.After(keyOf(1, 2), false), &wire.RangeRead{}, 1000), "[3] END after 3 for 75")
	expect(t, page(whole.After(keyOf(1, 2), true), &wire.RangeRead{Reverse: true, Limit: 2}, 1000), "[1 0] FULL after 0 for 150")
	expect(t, page(whole, &wire.RangeRead{MaxBytes: 1}, 1000), "[-1] MORE after -1 for 75")
	expect(t, page(whole, &wire.RangeRead{}, 200), "[-1 0] MORE after 0 for 150")
	expect(t, page(whole, &wire.RangeRead{}, 0), "[-1] MORE after -1 for 75")
	expect(t, page(whole, &wire.RangeRead{Taken: 500 << 10}, 1000), "[-1 0] FULL after 0 for 150")
	expect(t, page(item.KeyRange{Start: keyOf(1, 2), End: keyOf(1, 1)}, &wire.RangeRead{}, 1000), "[] END after  for 1")
}

func TestSegmentsOfAScanCoverTheTableOnceWhileItSplits(t *testing.T) {
	tb := newTable()
	for i := range 120 {
		tb.do(put(keyOf(i/3, i)))
	}
	want := tb.all()
	expect(t, len(want), 120)
	var got []item.Item
	for _, segment := range keyspace.All.Divide(3) {
		pages := 0
		got = append(got, tb.scan(segment, 2, func() {
			pages++
			tb.split(hashOf(keyOf(pages%40, 0)) + uint64(pages%2))
		})...)
	}
	expect(t, slices.EqualFunc(got, want, slices.Equal), true)
}
