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

// leader returns the latest of the processes that believe that they lead, or -1.
func (v view) leader() int {
	latest := -1
	for i, s := range v {
		if s.GetLeading() && (latest < 0 || s.LastTerm > v[latest].LastTerm) {
			latest = i
		}
	}
	return latest
}

// nextFounding returns a number above that of every founding that these processes have a record of.
func (v view) nextFounding() uint64 {
	var last uint64
	for _, s := range v {
		last = max(last, s.GetLastFounding(), foundingOf(s.GetLastTerm()))
	}
	return last + 1
}

// forsaken reports whether too few processes are still pledged to a founding for it ever to serve.
func (v view) forsaken(founding uint64) bool {
	possible := 0
	for _, s := range v {
		if s != nil && s.Pledged == founding || s == nil && !v.trusting() {
			possible++
		}
	}
	return possible <= len(v)/2
}

// onlyCopy returns a process whose damaged log is all that is left of the catalog, or -1.
func (v view) onlyCopy() int {
	if slices.ContainsFunc(v, func(s *wire.CatalogStanding) bool { return s != nil && (!waits(s) || s.LastIndex > 0) }) {
		return -1
	}
	return slices.IndexFunc(v, func(s *wire.CatalogStanding) bool { return s.GetDamaged() != "" })
}

// hasSoundMajority reports whether a majority have logs that they can read: they have a leader, or they wait with those.
func (v view) hasSoundMajority() bool {
	sound := 0
	for _, s := range v {
		if waits(s) && s.Damaged == "" && s.LastIndex > 0 {
			sound++
		}
	}
	return sound > len(v)/2 || v.leader() >= 0
}

// founder returns the process that may found the cluster anew, or -1 if none may.
//
// It takes everyone, unless the view is trusting. Whoever is absent might hold the only copy of a change, if the
// disk of the other that held it has been replaced; and nobody can tell that it has.
func (v view) founder() int {
	best, waiting, onlyProven := -1, 0, v.upgradesWithProof()
	for i, s := range v {
		if s == nil {
			continue
		}
		if !waits(s) {
			return -1
		}
		waiting++
		if (s.Proven || !onlyProven) && (best < 0 || outranks(s, v[best])) {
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

// trusting reports whether those that are absent can be done without. A majority that have proof of their disks hold every
// acknowledged change between them, and an operator's word stands in for proof. It covers only the processes that it has
// reached: one that was stopped at the time may have been stopped because its disk is an old copy.
func (v view) trusting() bool {
	proven, covered, latest := 0, 0, false
	for i, s := range v {
		hasProof := (s.GetProven() || v.witnesses(s)) && !v.disproves(i)
		if hasProof {
			proven++
		}
		if hasProof || s.GetVouched() != wire.Vouched_NOT_VOUCHED {
			covered++
		}
		latest = latest || s.GetVouched() == wire.Vouched_VOUCHED_LATEST
	}
	return proven > len(v)/2 || covered > len(v)/2 && latest
}

// witnesses reports whether a process that can't use its database counts as proven all the same. It does what a voter does in an
// election: it shows that another's log holds all that it has acknowledged. One that still runs has yet to say where its log
// ends, but nobody founds until it waits too.
func (v view) witnesses(w *wire.CatalogStanding) bool {
	own := &wire.CatalogStanding{LastTerm: w.GetWitnessTerm(), LastIndex: w.GetWitnessIndex(), NoRoom: true}
	return own.LastIndex > 0 && slices.ContainsFunc(v, func(s *wire.CatalogStanding) bool {
		return s.GetProven() && (!waits(s) || !outranks(own, s))
	})
}

// disproves reports whether a later log knows a waiting process to have run another member than its own log is of.
// Its proof is then a mark that it left behind, while it ran elsewhere.
func (v view) disproves(i int) bool {
	return waits(v[i]) && slices.ContainsFunc(v, func(s *wire.CatalogStanding) bool {
		members := s.GetLogMembers()
		return i < len(members) && members[i] != 0 && members[i] != v[i].LogMember && outranks(s, v[i])
	})
}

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
