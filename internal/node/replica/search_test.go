package replica

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestASearchBacksOffUpToALimit(t *testing.T) {
	var s search
	s.restart(0)
	tries, random := 0, rand.New(rand.NewPCG(1, 2))
	for ; s.due < time.Minute; tries++ {
		now := s.due
		if s.backOff(now, random); s.due-now > 2*lastRetry {
			t.Fatalf("it waits for %v", s.due-now)
		}
	}
	if tries > 30 {
		t.Errorf("it tried %d times in a minute", tries)
	}
}

func TestAReplicaInsistsOnItsTurnOnlyForAWhile(t *testing.T) {
	var s search
	if s.insist(time.Second) {
		t.Error("it insists though it has a leader")
	}
	if s.restart(time.Minute); !s.insist(time.Second) || s.due != time.Second {
		t.Errorf("it should poll at once, not at %v", s.due)
	}
	if !s.insist(time.Second+insistFor-1) || s.insist(time.Second+insistFor) {
		t.Errorf("it should insist for just %v", insistFor)
	}
}

func TestEachSurvivorIsFirstInAboutHalfOfThePartitions(t *testing.T) {
	first, random := 0, rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		if precedes(random.Uint64(), 2, 3) {
			first++
		}
	}
	if first < 400 || first > 600 {
		t.Errorf("one is first in %d of 1,000", first)
	}
}
