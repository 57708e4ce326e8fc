package catalog

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
)

// A view is where each process stands, in the order of their addresses; nil if it
// didn't answer. One that neither waits nor runs is on its way from one to the other.
type view []*wire.CatalogStanding

func waits(s *wire.CatalogStanding) bool { return s.GetSpell() != 0 }

// leader returns a process that believes that it leads, or -1.
func (v view) leader() int { return slices.IndexFunc(v, (*wire.CatalogStanding).GetLeading) }

// founder returns the process that may found the cluster anew, or -1 if none may.
//
// It takes everyone. Whoever is absent might hold the only copy of a change, if the
// disk of the other that held it has been replaced; and nobody can tell that it has.
func (v view) founder() int {
	best, waiting := -1, 0
	for i, s := range v {
		if s == nil {
			continue
		}
		if !waits(s) {
			return -1
		}
		waiting++
		if best < 0 || outranks(s, v[best]) {
			best = i
		}
	}
	if waiting == len(v) || v.trusting() && waiting > len(v)/2 {
		return best
	}
	return -1
}

// outranks goes by the logs, and between equal ones prefers a process that has room to found.
func outranks(a, b *wire.CatalogStanding) bool {
	order := cmp.Or(cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	return order > 0 || order == 0 && b.NoRoom && !a.NoRoom
}

// trusting reports whether an operator has said to do without those that are absent.
func (v view) trusting() bool { return slices.ContainsFunc(v, (*wire.CatalogStanding).GetTrustDisk) }

func (v view) sameSpells(other view) bool {
	return slices.EqualFunc(v, other, func(a, b *wire.CatalogStanding) bool { return a.GetSpell() == b.GetSpell() })
}

func (v view) absent(addresses []string) (absent []string) {
	for i, s := range v {
		if s == nil {
			absent = append(absent, addresses[i])
		}
	}
	return absent
}

// allOthersWait reports whether the cluster could be founded anew, but for one process.
func (v view) allOthersWait(self int) bool {
	others := slices.Delete(slices.Clone(v), self, self+1)
	return len(others) > 0 && !slices.ContainsFunc(others, func(s *wire.CatalogStanding) bool { return !waits(s) })
}

// doomed reports whether these voters (one ID for each process, zero if it isn't one)
// can never form a quorum again. A member whose process runs without it never comes back.
func (v view) doomed(voters []uint64) bool {
	all, possible := 0, 0
	for i, id := range voters {
		if id == 0 {
			continue
		}
		all++
		if v[i].GetMember() == id || v[i] == nil && !v.trusting() {
			possible++
		}
	}
	return possible <= all/2
}
