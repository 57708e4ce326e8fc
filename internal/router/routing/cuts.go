package routing

import "heatsink/internal/rpc/wire"

// knownCuts are the latest cuts of backups that a table's partitions have told of. They may be out of date, which costs an attempt.
// See journal/backup-cuts.md.
type knownCuts struct{ table, set uint64 }

func (k *knownCuts) learn(result *wire.StepResult) {
	k.table, k.set = max(k.table, result.GetCuts().GetTable()), max(k.set, result.GetCuts().GetSet())
}

// learnCuts takes the result of a step that was sent back.
func (a *attempt) learnCuts(p *part, result *wire.StepResult) {
	p.table.cuts.learn(result)
	for _, scope := range wire.CutScopes {
		a.missedCut = a.missedCut || result.Cuts.In(scope) > a.cuts[p.table.id].In(scope)
	}
}

// chooseCuts returns what all the steps of an attempt are to name, by table: the same cut of the set's for all, and each table's own.
// That must not change during the attempt, whatever others learn.
func chooseCuts(parts []*part) (cuts map[uint64]*wire.CutNumbers) {
	var set uint64
	for _, p := range parts {
		set = max(set, p.table.cuts.set)
	}
	for _, p := range parts {
		if own := p.table.cuts.table; own|set != 0 && cuts[p.table.id] == nil {
			if cuts == nil {
				cuts = map[uint64]*wire.CutNumbers{}
			}
			cuts[p.table.id] = &wire.CutNumbers{Table: own, Set: set}
		}
	}
	return cuts
}
