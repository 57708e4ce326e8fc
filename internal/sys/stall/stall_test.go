package stall

import "testing"

func TestOnlyOneLongPieceOfWorkIsAStall(t *testing.T) {
	var a Activity
	for range 2 * looksToStall {
		a.Begin()
		if a.look() != 0 {
			t.Fatal("work that keeps finishing looks stuck")
		}
		a.End()
	}
	if a.look(); a.look() != 0 {
		t.Fatal("idleness looks stuck")
	}
	a.Begin()
	if a.look(); a.look() != 1 {
		t.Fatal("unfinished work doesn't look stuck")
	}
}
