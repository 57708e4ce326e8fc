package wire

import (
	"cmp"
	"slices"
)

// CutScopes lists them in order.
var CutScopes = [...]Cut_Scope{Cut_TABLE, Cut_SET}

// Cuts are those that a partition is at: at most one of each scope. They are replaced, and never altered.
type Cuts []*Cut

// In returns the cut of a scope, or nil.
func (cs Cuts) In(scope Cut_Scope) *Cut {
	for _, c := range cs {
		if c.Scope == scope {
			return c
		}
	}
	return nil
}

// Before reports whether they have yet to reach a cut at its stage.
func (cs Cuts) Before(c *Cut) bool {
	at := cs.In(c.Scope)
	return cmp.Or(cmp.Compare(at.GetNumber(), c.Number), cmp.Compare(at.GetStage(), c.Stage)) < 0
}

// With returns the later of each scope.
func (cs Cuts) With(others ...*Cut) Cuts {
	for _, c := range others {
		if cs.Before(c) {
			cs = append(slices.DeleteFunc(slices.Clone(cs), func(old *Cut) bool { return old.Scope == c.Scope }), c)
		}
	}
	return cs
}

// Numbers returns nil if there is no cut.
func (cs Cuts) Numbers() *CutNumbers {
	if len(cs) == 0 {
		return nil
	}
	return &CutNumbers{Table: cs.In(Cut_TABLE).GetNumber(), Set: cs.In(Cut_SET).GetNumber()}
}

// In accepts nil.
func (n *CutNumbers) In(scope Cut_Scope) uint64 {
	if scope == Cut_SET {
		return n.GetSet()
	}
	return n.GetTable()
}

// At returns the same cut at another stage.
func (c *Cut) At(stage Cut_Stage) *Cut { return &Cut{Scope: c.Scope, Number: c.Number, Stage: stage} }

// IsKept accepts nil.
func (c *Cut) IsKept() bool { return c.GetStage() == Cut_KEPT }
