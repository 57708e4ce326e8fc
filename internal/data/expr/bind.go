package expr

import (
	"cmp"
	"slices"

	"heatsink/internal/data/item"
)

// bindBytes is the size of item from which it pays to follow all paths together.
const bindBytes = 4 << 10

// bind returns a copy of the expression in which each path holds its value in a large item.
// Finding an element means stepping over all before it, so one walk serves them all.
func (e Expr) bind(it item.Item) Expr {
	if len(it) < bindBytes {
		return e
	}
	bound := new(e)
	attrs := bound.detach(nil)
	slices.SortFunc(attrs, func(a, b *Expr) int { return a.path.compare(b.path) })
	resolve(item.Map(it), attrs, 0)
	return *bound
}

// detach makes e share no node with another expression, and appends its attrs, now marked as bound.
func (e *Expr) detach(attrs []*Expr) []*Expr {
	if e.op == attr {
		e.bound = true
		return append(attrs, e)
	}
	e.args = slices.Clone(e.args)
	for i := range e.args {
		attrs = e.args[i].detach(attrs)
	}
	return attrs
}

// resolve gives their values to sorted attrs, whose paths all reach v after depth steps.
func resolve(v item.Value, attrs []*Expr, depth int) {
	for ; len(attrs) > 0 && len(attrs[0].path) == depth; attrs = attrs[1:] {
		attrs[0].value = v
	}
	// offer takes the parts of v in order, and reports whether any later one is wanted.
	offer := func(part item.Value, compare func(step) int) bool {
		for len(attrs) > 0 && compare(attrs[0].path[depth]) < 0 {
			attrs = attrs[1:]
		}
		n := 0
		for n < len(attrs) && compare(attrs[n].path[depth]) == 0 {
			n++
		}
		if n > 0 {
			resolve(part, attrs[:n], depth+1)
		}
		attrs = attrs[n:]
		return len(attrs) > 0
	}
	for name, part := range v.Attributes().All() {
		if len(name) > 0 && !offer(part, func(s step) int { return compareNames(s.name, name) }) {
			return
		}
	}
	if v.Type == item.L {
		index := 0
		for part := range v.Elements() {
			if !offer(part, func(s step) int { return cmp.Or(len(s.name), s.index-index) }) {
				return
			}
			index++
		}
	}
}

// compareNames copies neither. A conversion that is passed to a function might, and one name may be compared with thousands.
func compareNames(a string, b []byte) int {
	switch {
	case a < string(b):
		return -1
	case a == string(b):
		return 0
	}
	return 1
}
