package main

import (
	"fmt"
	"maps"
	"time"
)

// checkCopies checks restores, exports and imports against the states that the streams have shown.
func checkCopies(r *Record, pasts map[string]past, v Verdicts) {
	type moment struct {
		Span
		table string
	}
	firsts := map[moment]map[Place]Image{}
	held, lacked := map[Span]map[string]string{}, map[Span]map[string]string{} // transactions' parts, in all copies of one moment
	for _, c := range r.Copies {
		p, known := pasts[c.Table]
		if !known {
			v.of(129).Remark = "a stream could not be read to its end"
			continue
		}
		promise := map[CopyKind]int{Restored: 129, Exported: 135, Incremental: 136, Imported: 137}[c.Kind]
		lines, items := map[Place]Change{}, map[Place]Image{}
		for _, line := range c.Items {
			_, twice := lines[line.Place]
			_, written := p.steps[line.Place]
			v.expect(promise, written && !twice && line.Old != line.New, "%v has %v (twice: %v)", c, line, twice)
			lines[line.Place], items[line.Place] = line, line.New
		}
		if c.Kind == Incremental {
			r.checkIncrement(c, p, lines, v)
			continue
		}
		if first, again := firsts[moment{c.Span, c.Table}]; again {
			v.expect(promise, maps.Equal(first, items), "%v differs from another copy of that second", c)
		} else {
			firsts[moment{c.Span, c.Table}] = items
		}
		if held[c.Span] == nil {
			held[c.Span], lacked[c.Span] = map[string]string{}, map[string]string{}
		}
		for place, steps := range p.steps {
			least, most := bounds(steps, c.Span)
			counts := p.matches(place, least, most, items[place])
			if !v.expect(promise, len(counts) > 0, "%v has %v as %+v, and not after %d to %d of its %d changes: %v", c, place, items[place].Item, least, most, len(steps), around{steps, least, most}) {
				continue
			}
			for i, s := range steps {
				if s.by != nil && s.by.transaction != "" && i < counts[0] {
					held[c.Span][s.by.transaction] = place.Table + "/" + place.Key
				} else if s.by != nil && s.by.transaction != "" && i >= counts[len(counts)-1] {
					lacked[c.Span][s.by.transaction] = place.Table + "/" + place.Key
				}
			}
		}
	}
	for span, transactions := range held {
		for name, place := range transactions {
			v.expect(130, lacked[span][name] == "", "as of %v, transaction %s is in %s, and not in %s", span, name, place, lacked[span][name])
		}
	}
}

// bounds returns how many of an item's changes a copy must hold, and how many it may: those answered before
// its time, and none sent after, whatever the wall clocks showed.
func bounds(steps []step, at Span) (least, most int) {
	most = len(steps)
	for i, s := range steps {
		switch span := s.span(); {
		case span.End < at.Start:
			least = i + 1
		case span.Start >= at.End+time.Millisecond: // a node's copy of the cluster's clock may be late by a message's delay
			most = min(most, i)
		}
	}
	return least, most
}

// matches returns the numbers of changes, within the bounds, after which an item had the state.
func (p past) matches(place Place, least, most int, state Image) (counts []int) {
	for count := least; count <= most; count++ {
		if p.state(place, count) == state {
			counts = append(counts, count)
		}
	}
	return counts
}

// checkIncrement checks that each line has its item's states at the two times, and that an item with none can have been the same at both.
func (r *Record) checkIncrement(c *Copy, p past, lines map[Place]Change, v Verdicts) {
	for place, steps := range p.steps {
		leastBefore, mostBefore := bounds(steps, Span{c.From, c.From})
		least, most := bounds(steps, c.Span)
		line, listed := lines[place]
		sound := false
		for count := leastBefore; count <= mostBefore && !sound; count++ {
			before := p.state(place, count)
			if !listed {
				line.Old, line.New = before, before
			}
			sound = before == line.Old && len(p.matches(place, max(least, count), most, line.New)) > 0
		}
		v.expect(136, sound, "%v, from %.3fs, has %v as %v (listed: %v), where it had %d to %d changes, and then %d to %d", c, c.From.Seconds(), place, line, listed, leastBefore, mostBefore, least, most)
	}
}

// around names the last write that a copy must hold, and the first that it may not.
type around struct {
	steps       []step
	least, most int
}

func (a around) String() (text string) {
	if a.least > 0 {
		text = fmt.Sprintf("it must hold %v; ", a.steps[a.least-1].by)
	}
	if a.most < len(a.steps) {
		text += fmt.Sprintf("it may not hold %v", a.steps[a.most].by)
	}
	return text
}
