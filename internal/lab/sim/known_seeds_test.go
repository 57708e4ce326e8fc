package sim

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"heatsink/internal/lab/history"
	"heatsink/internal/lab/knownbug"
)

// A knownFailure is the one promise that an open bug makes a seed break. All its other checks still count.
type knownFailure struct {
	bug     string
	promise history.Promise
}

// knownSeeds are those that fail for a bug in docs/known-issues.md. Nearly any change to the store
// reshuffles what a seed does, and a mark that no longer holds fails the run.
var knownSeeds = map[uint64]knownFailure{
	5000900016: {"F9", NotKeptWaiting},
}

// markable are the promises of prompt service. No mark covers lost data or a wrong answer.
var markable = []history.Promise{StaysUp, RebootServes, MajorityHasTokens, NotKeptWaiting, history.NotRefused}

// verdict is the run's error, less what its seed is marked for.
func verdict(r Result) error {
	known, marked := knownSeeds[r.Seed]
	if !marked || os.Getenv(knownbug.Variable) == knownbug.Unmarked {
		return r.Err()
	}
	return known.expectedOf(*r.Report)
}

func (k knownFailure) expectedOf(r history.Report) error {
	if !slices.Contains(markable, k.promise) {
		return fmt.Errorf("seed %d can't be marked as breaking %q", r.Seed, k.promise)
	}
	if len(r.Violations[k.promise]) == 0 {
		return errors.Join(fmt.Errorf("seed %d no longer shows %s: take it out of knownSeeds", r.Seed, k.bug), r.Err())
	}
	r.Violations = maps.Clone(r.Violations)
	delete(r.Violations, k.promise)
	return r.Err()
}

func TestSeedsThatShowOpenBugs(t *testing.T) {
	t.Parallel()
	for _, seed := range slices.Sorted(maps.Keys(knownSeeds)) {
		t.Run(fmt.Sprint(knownSeeds[seed].bug, "_", seed), func(t *testing.T) { runAll(t, seed, 1) })
	}
}

func TestASeedsMarkCoversOneBrokenPromiseOfService(t *testing.T) {
	for _, c := range []struct {
		name   string
		marked history.Promise
		broken []history.Promise
		passes bool
	}{
		{"what it is marked for", StaysUp, []history.Promise{StaysUp}, true},
		{"that, and a lost write", StaysUp, []history.Promise{StaysUp, history.WritesKept}, false},
		{"nothing any more", StaysUp, nil, false},
		{"a mark for a lost write", history.WritesKept, []history.Promise{history.WritesKept}, false},
	} {
		r := history.Report{Violations: map[history.Promise][]string{}}
		for _, p := range c.broken {
			r.Breach(p, "evidence")
		}
		if err := (knownFailure{"X1", c.marked}).expectedOf(r); (err == nil) != c.passes {
			t.Errorf("%s: %v", c.name, err)
		}
	}
}

// F81.
func TestTheSeedThatHadASlowElectionAfterAOneWayCut(t *testing.T) {
	runAll(t, 5196, 1)
}

// In this seed, nodes were cut off while they owed for work that had stalled, and asked for tokens for as long as that lasted.
func TestALongOutageStaysWithinTheBoundOnWork(t *testing.T) {
	t.Parallel()
	if err := Run(firstOutageSeed+701007, nil).Err(); err != nil {
		t.Error(err)
	}
}

// The catalog is emptied 0.9 s after the nodes have joined, and the first three to report have yet to hear of the other two.
func TestAnEmptyCatalogDeniesNoTableOfNodesThatHaveJustJoined(t *testing.T) {
	if denials := Run(firstOldCatalogSeed+820150, nil).Violations[KeepsChanges]; len(denials) > 0 {
		t.Error(denials)
	}
}

// Each of these once showed a long wait behind a backlog. Later changes have reshuffled them, and mended only part of that bug.
func TestSeedsThatOnceWaitedBehindABacklog(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{661216, 661265, 661292, 661564, 1000620092, 5000900016, 5000900026} {
		if err := verdict(Run(seed, nil)); err != nil {
			t.Error(err)
		}
	}
}
