package history

import (
	"maps"
	"slices"
)

// checkBackups finds the transactions of which a backup holds one write, and lacks another to a table that it covers.
func checkBackups(items []*item, breach reporter) {
	type within struct{ backup, op uint64 }
	held, lacked := map[within]*Attempt{}, map[within]*Attempt{}
	var order []within
	for _, it := range items {
		if !it.transacted {
			continue
		}
		onlyGrows := !it.has(Reset) && !it.has(Put) && !it.has(Delete)
		ops := slices.Sorted(maps.Keys(it.writes))
		for _, read := range it.answers {
			if read.Kind != BackupRead {
				continue
			}
			for _, op := range read.Saw.List {
				held[within{read.Backup, op}] = read
			}
			for _, op := range ops {
				at, w := within{read.Backup, op}, it.writes[op]
				unlisted := w.Kind != ConditionCheck && held[at] != read
				if unlisted && (onlyGrows || w.follows(read.Saw.List)) { // or else it may have been overwritten
					lacked[at], order = read, append(order, at)
				}
			}
		}
	}
	for _, at := range order {
		if held[at] != nil {
			breach("%v holds a part of op %d, and %v lacks another", held[at], at.op, lacked[at])
		}
	}
}

// follows reports whether a write is known to have come after the one that left this list.
func (w *operation) follows(list []uint64) bool {
	return len(list) > 0 && (w.IfLast == last(list) || len(list) <= len(w.found) && w.found[len(list)-1] == last(list))
}
