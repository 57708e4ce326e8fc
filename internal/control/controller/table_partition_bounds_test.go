package controller

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"
)

func TestATablesPartitionsAreBoundedWithItsIndexes(t *testing.T) {
	w := newWorld(t, 3)
	_, err := w.CreateTable(w.clock, w.call(), 0, indexedSpec(partitionsTag, "5001"))
	wantCode(t, "a tag that two tables inherit", err, codes.ResourceExhausted)

	const budgetForAll = MaxPartitions * 125 // each of two budgets, at half the ceiling
	w.indexedTable()
	w.wantRejected("an index that takes them all", adding("large", budgetForAll), codes.ResourceExhausted)
	w.wantRejected("a budget that does", resizing(300, budgetForAll), codes.ResourceExhausted)
}

func TestTablesCannotOutgrowTheNodes(t *testing.T) {
	w := newWorld(t, 3)
	for i := range maxReplicasOnANode / MaxPartitions {
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(fmt.Sprint("table", i), 1, partitionsTag, fmt.Sprint(MaxPartitions))))
		clear(w.out.dirty) // as a commit would
	}
	_, err := w.CreateTable(w.clock, w.call(), 0, spec("one-more", 1))
	wantCode(t, "a table on full nodes", err, codes.ResourceExhausted)
}
