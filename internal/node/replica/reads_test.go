package replica

import "testing"

func TestAReadWaitsForARoundThatBeganAfterItAndForTheLog(t *testing.T) {
	var q reads
	early := q.join()
	q.start(20)
	late := q.join()
	q.start(21)
	if late <= early || q.start(21) {
		t.Fatalf("reads joined rounds %d and %d, or a round began that nobody wanted", early, late)
	}
	if round := q.confirm(0, 21); round != 0 {
		t.Errorf("round %d is answered with no follower's word", round)
	}
	if round := q.confirm(early, 19); round != 0 {
		t.Errorf("round %d is answered before its index is applied", round)
	}
	if round := q.confirm(late, 20); round != early {
		t.Errorf("round %d is answered, want %d", round, early)
	}
	if round := q.confirm(late, 21); round != late || q.waiting() {
		t.Errorf("round %d is answered, want %d", round, late)
	}
}

func TestARoundIsStuckFromTheSecondInspectionOn(t *testing.T) {
	var q reads
	q.join()
	q.start(0)
	if q.stuck() || !q.stuck() {
		t.Error("it should be stuck from the second inspection on")
	}
}
