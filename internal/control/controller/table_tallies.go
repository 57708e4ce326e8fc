package controller

import (
	"slices"
	"strings"

	"heatsink/internal/rpc/wire"
)

// tallies keep the sum of what each limited key's tables take. A call that summed them itself would
// hold the controller for as long as its key has tables, and every other key's calls would wait.
//
// Nothing here is recorded, and nobody adjusts a sum by hand: whoever changes a table only says so (tableSet.touch),
// and its share is worked out again from the table. A key's tables are walked once in a term, when it first needs its sum.
type tallies struct {
	byPatterns map[string]*tally // by patternsOf: a sum depends on nothing else, and an ID can come again with others
	tables     *tableSet
}

type tally struct {
	key *wire.AccessKey // any that has those patterns
	sum share
}

func patternsOf(key *wire.AccessKey) string { return strings.Join(key.Tables, " ") }

// A share is a wire.Usage that can be compared and copied.
type share struct{ tables, partitions, budget uint64 }

func (s *share) replace(old, with share) {
	s.tables += with.tables - old.tables
	s.partitions += with.partitions - old.partitions
	s.budget += with.budget - old.budget
}

// usage returns the sum of the key's tables, as they are now.
func (ts *tallies) usage(key *wire.AccessKey) *wire.Usage {
	ts.update()
	patterns := patternsOf(key)
	if ts.byPatterns[patterns] == nil {
		ts.byPatterns[patterns] = &tally{key, ts.walk(key)}
	}
	sum := ts.byPatterns[patterns].sum
	return &wire.Usage{Tables: sum.tables, Partitions: sum.partitions, Budget: sum.budget}
}

// update takes in the tables that have changed.
func (ts *tallies) update() {
	for t := range ts.tables.takeTouched() {
		old := t.tallied
		if t.tallied = ts.shareOf(t); t.tallied == old {
			continue
		}
		for _, tally := range ts.byPatterns {
			if tally.key.Covers(t.Table.Name) {
				tally.sum.replace(old, t.tallied)
			}
		}
	}
}

func (ts *tallies) shareOf(t *table) share {
	if !ts.tables.holds(t) {
		return share{}
	}
	u := t.usage(t.Settings)
	return share{u.Tables, u.Partitions, u.Budget}
}

// walk looks only at names that begin as one of the key's patterns does, and at each of them once.
func (ts *tallies) walk(key *wire.AccessKey) (sum share) {
	var prefixes []string
	for _, pattern := range key.Tables {
		prefix, _, _ := strings.Cut(pattern, "*")
		prefixes = append(prefixes, prefix)
	}
	slices.Sort(prefixes)
	names := ts.tables.names
	for _, prefix := range prefixes {
		first, _ := slices.BinarySearch(names, prefix)
		for names = names[first:]; len(names) > 0 && strings.HasPrefix(names[0], prefix); names = names[1:] {
			if key.Covers(names[0]) {
				sum.replace(share{}, ts.tables.byName[names[0]].tallied)
			}
		}
	}
	return sum
}

// review forgets revoked keys, and keeps short what the next call has to take in.
func (ts *tallies) review(keys []*wire.AccessKey) {
	kept := make(map[string]*tally, len(ts.byPatterns))
	for _, key := range append(slices.Clip(keys), everyTable) {
		if tally := ts.byPatterns[patternsOf(key)]; tally != nil {
			kept[patternsOf(key)] = tally
		}
	}
	ts.byPatterns = kept
	ts.update()
}
