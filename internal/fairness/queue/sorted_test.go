package queue

import (
	"cmp"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestRunsAndTreeKeepTheOrderOfOneSortedList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s sorted[uint64]
		var want []entry[uint64]
		for serial := range uint64(200) {
			var got, gone []entry[uint64]
			switch step := rapid.IntRange(0, 11).Draw(t, "step"); {
			case step > 3 || len(want) == 0:
				e := entry[uint64]{turn: rapid.Int64Range(0, 30).Draw(t, "turn"), serial: serial, item: serial}
				s.insert(e)
				want = append(want, e)
				slices.SortStableFunc(want, func(a, b entry[uint64]) int { return cmp.Compare(a.turn, b.turn) })
			case step > 1:
				got, gone, want = append(got, s.deleteMin()), want[:1], want[1:]
			case step == 1:
				got, gone, want = append(got, s.deleteMax()), want[len(want)-1:], want[:len(want)-1]
			default:
				leaves := func(item uint64) bool { return item%5 == serial%5 }
				got, gone = s.deleteFunc(leaves), slices.DeleteFunc(slices.Clone(want), func(e entry[uint64]) bool { return !leaves(e.item) })
				want = slices.DeleteFunc(want, func(e entry[uint64]) bool { return leaves(e.item) })
			}
			if !slices.Equal(got, gone) || s.len != len(want) {
				t.Fatalf("%v left, and %d stayed; want %v and %d", got, s.len, gone, len(want))
			}
		}
	})
}
