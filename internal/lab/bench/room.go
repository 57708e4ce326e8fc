package bench

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"

	"heatsink/internal/lab/report"
)

// hotService says how well the hot keys did in a window.
type hotService struct {
	asked, room, served float64 // units a second
	fairness            float64 // Jain's index, among keys that wanted more: 1 is equal shares
	fair                report.Verdict
}

func (h hotService) percentOfRoom() float64 { return 100 * h.served / h.room }

// A portion is what one hot key wanted and got, in units a second, and in how many answers.
type portion struct{ wanted, got, answers sides }

// A claim is what hot keys want from one ceiling, and how much of it is theirs to have.
type claim struct {
	wanted  sides
	ceiling float64
}

// serveHot measures the hot keys against the room that is left for them, in windows that follow one another.
func serveHot(t *trial, windows ...window) hotService {
	whole, service := window{windows[0].From, windows[len(windows)-1].To}, hotService{fairness: 1}
	for _, w := range windows {
		part, weight := serveHotIn(t, w), w.seconds()/whole.seconds()
		service = hotService{
			asked: service.asked + weight*part.asked, room: service.room + weight*part.room, served: service.served + weight*part.served,
			fairness: min(service.fairness, part.fairness), fair: max(service.fair, part.fair),
		}
	}
	return service
}

func serveHotIn(t *trial, w window) (service hotService) {
	portions := portionsOf(t, w)
	for _, p := range inOrder(portions) {
		service.asked, service.served = service.asked+p.wanted.total(), service.served+p.got.total()
	}
	// A table that may split is held to one ceiling for each key. One that may not is held to those of its partitions.
	under := func(key uint32) uint32 { return key }
	if m := t.mapAt(w.From); t.Tables[0].Fixed {
		under = func(key uint32) uint32 { return uint32(m.find(t.Hashes[key])) }
	}
	var budgetBinds bool
	service.room, budgetBinds = room(claimsOf(t, w, portions, under))

	// Keys are rivals only where the same limit holds them back: one of the two budgets, or a ceiling.
	rivals := map[uint32]jain{}
	for key, p := range inOrder(portions) {
		switch {
		case budgetBinds:
			rivals[0], rivals[1] = rivals[0].with(p.wanted[0], p.got[0], p.answers[0]), rivals[1].with(p.wanted[1], p.got[1], p.answers[1])
		case t.Tables[0].Fixed:
			rivals[under(key)] = rivals[under(key)].with(p.wanted.total(), p.got.total(), p.answers.total())
		default: // each could have a whole ceiling
			rivals[0] = rivals[0].with(p.wanted.total(), p.got.total(), p.answers.total())
		}
	}
	service.fairness = 1
	for _, j := range rivals {
		service.fairness, service.fair = min(service.fairness, j.index()), max(service.fair, j.verdict())
	}
	return service
}

func portionsOf(t *trial, w window) map[uint32]portion {
	portions := map[uint32]portion{}
	for _, s := range t.Samples.during(w).where(t.from(hot)) {
		p := portions[s.Key]
		p.wanted[side(&s)] += float64(asked(&s)) / w.seconds()
		portions[s.Key] = p
	}
	for _, s := range t.Samples.answeredIn(w).where(t.from(hot)) {
		p := portions[s.Key]
		p.got[side(&s)] += float64(s.Admitted()) / w.seconds()
		p.answers[side(&s)] += float64(min(s.Admitted(), 1))
		portions[s.Key] = p
	}
	return portions
}

// claimsOf gathers the portions under their ceilings. From those and from the budgets it takes
// all that other keys asked for, whether they got it or not: refusing them makes no more room.
func claimsOf(t *trial, w window, portions map[uint32]portion, under func(key uint32) uint32) (map[uint32]claim, sides) {
	ceiling, budgets := float64(t.Ceiling), t.budgets()
	if t.Ceiling == 0 {
		ceiling, budgets = math.Inf(1), sides{math.Inf(1), math.Inf(1)}
	}
	claims := map[uint32]claim{}
	for key, p := range inOrder(portions) {
		wanted := claims[under(key)].wanted
		claims[under(key)] = claim{sides{wanted[0] + p.wanted[0], wanted[1] + p.wanted[1]}, ceiling}
	}
	for _, s := range t.Samples.during(w).where(t.from(ordinary, bursts, steady, crowd)) {
		wanted := float64(asked(&s)) / w.seconds()
		budgets[side(&s)] = max(0, budgets[side(&s)]-wanted)
		if _, located := t.Hashes[s.Key]; !located {
			continue // one of the crowd, which has gone by the top of the ramp
		}
		if c, shared := claims[under(s.Key)]; shared {
			claims[under(s.Key)] = claim{c.wanted, max(0, c.ceiling-wanted)}
		}
	}
	return claims, budgets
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

// A jain sums what Jain's index of fairness needs.
type jain struct{ n, sum, squares, answers float64 }

// with counts a key if it got less than nine tenths of what it wanted.
func (j jain) with(wanted, got, answers float64) jain {
	if got >= 0.9*wanted {
		return j
	}
	return jain{j.n + 1, j.sum + got, j.squares + got*got, j.answers + answers}
}

func (j jain) index() float64 {
	if j.squares == 0 {
		return 1
	}
	return j.sum * j.sum / (j.n * j.squares)
}

// verdict allows for chance. Keys that have an equal chance, and so many answers on average, have an index of only mean/(mean+1).
func (j jain) verdict() report.Verdict {
	switch mean := j.answers / j.n; {
	case j.index() >= fairTarget:
		return report.Met
	case j.index() >= fairTarget*mean/(mean+1):
		return report.Undecided
	}
	return report.Missed
}

// inOrder goes through a map by key, so that sums round the same way each time a recording is judged.
func inOrder[K cmp.Ordered, V any](m map[K]V) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		for _, key := range slices.Sorted(maps.Keys(m)) {
			if !yield(key, m[key]) {
				return
			}
		}
	}
}
