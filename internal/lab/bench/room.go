package bench

import (
	"iter"
	"maps"
	"math"
	"slices"

	"heatsink/internal/lab/load"
)

// hotService says how well the hot keys did in a window.
type hotService struct {
	asked, room, served float64 // units a second
	fairness            float64 // Jain's index, among keys that wanted more: 1 is equal shares
}

func (h hotService) percentOfRoom() float64 { return 100 * h.served / h.room }

// A claim is what hot keys want from one ceiling, and how much of it is theirs to have.
type claim struct {
	wanted  sides
	ceiling float64
}

// room returns the most that could be served of the claims, and whether a budget
// is part of what limits it. It is a maximum flow, from the two budgets through
// the ceilings, and so the least of the cuts: neither budget, either one, or both.
func room(claims map[uint32]claim, budgets sides) (units float64, budgetBinds bool) {
	var unbudgeted float64
	var alone sides
	for _, c := range inOrder(claims) {
		unbudgeted += min(c.ceiling, c.wanted.total())
		alone[0] += min(c.ceiling, c.wanted[0])
		alone[1] += min(c.ceiling, c.wanted[1])
	}
	budgeted := min(budgets[0]+alone[1], alone[0]+budgets[1], budgets.total())
	return min(unbudgeted, budgeted), budgeted < unbudgeted
}

// serveHot measures the hot keys against the room left once all that other keys asked
// for is taken out, whether they got it or not. A table that may split is held to one
// ceiling for each key. One that may not is held to those of the partitions that it has.
func serveHot(t *trial, w window) hotService {
	m, fixed := t.mapAt(w.From), t.Tables[0].Fixed
	under := func(key uint32) uint32 { // the ceiling that a key is under
		if fixed {
			return uint32(m.find(t.Hashes[key]))
		}
		return key
	}
	ceiling, budgets := float64(t.Ceiling), t.budgets()
	if t.Ceiling == 0 {
		ceiling, budgets = math.Inf(1), sides{math.Inf(1), math.Inf(1)}
	}

	var service hotService
	claims, keys := map[uint32]claim{}, map[uint32]portion{}
	attempts := t.of(hot)
	for _, s := range attempts.during(w) {
		wanted := float64(asked(&s)) / w.seconds()
		c := claims[under(s.Key)]
		c.wanted[side(&s)] += wanted
		claims[under(s.Key)] = claim{c.wanted, ceiling}
		keys[s.Key] = portion{wanted: keys[s.Key].wanted + wanted}
		service.asked += wanted
	}
	for _, s := range attempts.answeredIn(w) {
		got := float64(s.Admitted()) / w.seconds()
		keys[s.Key] = portion{keys[s.Key].wanted, keys[s.Key].got + got}
		service.served += got
	}
	for _, s := range t.of(ordinary, bursts, steady, crowd).during(w) {
		wanted := float64(asked(&s)) / w.seconds()
		budgets[side(&s)] = max(0, budgets[side(&s)]-wanted)
		if _, located := t.Hashes[s.Key]; located && fixed {
			claims[under(s.Key)] = claim{claims[under(s.Key)].wanted, max(0, claims[under(s.Key)].ceiling-wanted)}
		}
	}
	var budgetBinds bool
	service.room, budgetBinds = room(claims, budgets)

	// Keys are rivals only if the same limit holds them back.
	rivals := map[uint32][]portion{}
	for key, p := range inOrder(keys) {
		limit := uint32(load.MaxKey)
		if fixed && !budgetBinds {
			limit = under(key)
		}
		rivals[limit] = append(rivals[limit], p)
	}
	service.fairness = 1
	for _, portions := range rivals {
		service.fairness = min(service.fairness, fairness(portions))
	}
	return service
}

// inOrder goes through a map by key, so that sums round the same way each time a recording is judged.
func inOrder[V any](m map[uint32]V) iter.Seq2[uint32, V] {
	return func(yield func(uint32, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}

type portion struct{ wanted, got float64 }

// fairness compares the keys that got less than nine tenths of what they wanted.
func fairness(portions []portion) float64 {
	var n, sum, squares float64
	for _, p := range portions {
		if p.got < 0.9*p.wanted {
			n, sum, squares = n+1, sum+p.got, squares+p.got*p.got
		}
	}
	if squares == 0 {
		return 1
	}
	return sum * sum / (n * squares)
}
