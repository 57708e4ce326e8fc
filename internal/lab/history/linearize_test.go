package history

import (
	"slices"
	"testing"
)

// Reads that an outage has held up all end together. The search would try every subset of them.
func TestOnlyTheInnermostReadsOfAbsenceAreSearched(t *testing.T) {
	h := &History{Attempts: []Attempt{try(1, Delete, 0, 1, Done), try(2, StrongRead, 90, 110, Done)}}
	for i := range 40 {
		h.Attempts = append(h.Attempts, try(uint64(3+i), StrongRead, 10+i, 100, Done))
	}
	var searched []uint64
	for _, it := range itemsOf(h) {
		for _, s := range it.steps() {
			searched = append(searched, s.Op)
		}
	}
	if want := []uint64{1, 42, 2}; !slices.Equal(searched, want) {
		t.Fatalf("operations %v are searched, want %v", searched, want)
	}
}
