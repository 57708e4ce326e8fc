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

func TestOneCallThatHangsIsAStallThoughOthersEnd(t *testing.T) {
	var c Calls
	call := c.Begin()
	for range 2 * looksToStall {
		if Look(false, &c) {
			t.Fatal("calls that overlap, but all end, look stuck")
		}
		next := c.Begin()
		c.End(call)
		call = next
	}
	for range looksToStall {
		Look(false, &c)
		c.End(c.Begin())
	}
	if !Look(false, &c) {
		t.Fatal("a call that hangs doesn't look stuck")
	}
	if c.End(call); Look(false, &c) {
		t.Fatal("it still does once it has ended")
	}
}
