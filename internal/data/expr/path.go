package expr

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strconv"
	"strings"

	"heatsink/internal/data/item"
)

// A Path leads from the top of an item to a value in it.
type Path []step

// A step enters a map by name or, if it has no name, a list by index.
type step struct {
	name  string
	index int
}

func (s step) inList() bool { return s.name == "" }

func (s step) compare(o step) int {
	return cmp.Or(cmp.Compare(s.name, o.name), cmp.Compare(s.index, o.index))
}

func (s step) from(v item.Value) item.Value {
	if s.inList() {
		return v.Index(s.index)
	}
	return v.Attributes().Get(s.name)
}

func (p Path) in(it item.Item) item.Value {
	v := item.Map(it)
	for _, s := range p {
		v = s.from(v)
	}
	return v
}

func (p Path) compare(o Path) int { return slices.CompareFunc(p, o, step.compare) }

// String writes the path as DynamoDB's errors do.
func (p Path) String() string {
	parts := make([]string, len(p))
	for i, s := range p {
		if parts[i] = item.Excerpt(s.name); s.inList() {
			parts[i] = "[" + strconv.Itoa(s.index) + "]"
		}
	}
	return "[" + strings.Join(parts, ", ") + "]"
}

// checkApart fails if one path leads through another, or two disagree on whether a value is a map or a list.
func checkApart(paths []Path) error {
	if len(paths) < 2 {
		return nil
	}
	order := make([]int, len(paths))
	for i := range order {
		order[i] = i
	}
	// If any two paths clash, two neighbours in this order do.
	slices.SortStableFunc(order, func(i, j int) int { return paths[i].compare(paths[j]) })
	for n := 1; n < len(order); n++ {
		one, two := paths[min(order[n-1], order[n])], paths[max(order[n-1], order[n])]
		if verb := clash(one, two); verb != "" {
			return item.Invalidf("Two document paths %s with each other; must remove or rewrite one of these paths; path one: %s, path two: %s", verb, one, two)
		}
	}
	return nil
}

func clash(a, b Path) (verb string) {
	for i := range min(len(a), len(b)) {
		if a[i].inList() != b[i].inList() {
			return "conflict"
		}
		if a[i] != b[i] {
			return ""
		}
	}
	return "overlap"
}

// An edit is a path and the value to put there. A projection uses only the path.
type edit struct {
	path  Path
	value item.Value
}

func sortEdits(edits []edit) {
	slices.SortStableFunc(edits, func(a, b edit) int { return a.path.compare(b.path) })
}

// branches groups sorted edits, all longer than depth, by the step that they take there.
func branches(edits []edit, depth int) iter.Seq2[step, []edit] {
	return func(yield func(step, []edit) bool) {
		for len(edits) > 0 {
			s, n := edits[0].path[depth], 1
			for n < len(edits) && edits[n].path[depth] == s {
				n++
			}
			if !yield(s, edits[:n]) {
				return
			}
			edits = edits[n:]
		}
	}
}

// A Projection picks parts of an item. The nil Projection picks all of it.
type Projection []edit

// Names returns the projection of these top-level attributes.
func Names(names ...string) Projection {
	paths := make([]Path, len(names))
	for i, name := range names {
		paths[i] = Attr(name).path
	}
	return projectionOf(paths)
}

func projectionOf(paths []Path) Projection {
	p := make(Projection, len(paths))
	for i, path := range paths {
		p[i].path = path
	}
	sortEdits(p)
	return p
}

// Outside is as for an Expr.
func (p Projection) Outside(among func(name string) bool) (names []string) {
	for _, e := range p {
		if !among(e.path[0].name) {
			names = append(names, e.path[0].name)
		}
	}
	return names
}

// Apply returns the parts of the item that the projection names and the item has.
// The elements picked from a list close ranks, in their old order.
func (p Projection) Apply(it item.Item) item.Item {
	if p == nil {
		return it
	}
	return pick(item.Map(it), p, 0).Attributes()
}

// pick goes through the value once, and looks each part up among the paths. Following
// each path instead would go through it once for each: seconds, with a wide item.
func pick(v item.Value, wanted []edit, depth int) item.Value {
	switch {
	case len(wanted) == 0:
		return item.Value{}
	case len(wanted[0].path) == depth:
		return v
	case v.Type == item.L:
		return pickElements(v, wanted, depth)
	}
	var picked []item.Attribute
	for name, e := range v.Attributes().All() {
		if part := pick(e, taking(step{name: string(name)}, wanted, depth), depth+1); part.Exists() && len(name) > 0 {
			picked = append(picked, item.Attribute{Name: string(name), Value: part})
		}
	}
	if len(picked) == 0 {
		return item.Value{}
	}
	return item.Map(item.Item{}.With(picked...))
}

func pickElements(list item.Value, wanted []edit, depth int) item.Value {
	var picked []item.Value
	var at step
	for e := range list.Elements() {
		if part := pick(e, taking(at, wanted, depth), depth+1); part.Exists() {
			picked = append(picked, part)
		}
		at.index++
	}
	if len(picked) == 0 {
		return item.Value{}
	}
	return item.List(picked...)
}

// taking returns those of the sorted edits, all longer than depth, that take the step there.
func taking(s step, edits []edit, depth int) []edit {
	from := sort.Search(len(edits), func(i int) bool { return edits[i].path[depth].compare(s) >= 0 })
	edits = edits[from:]
	if len(edits) == 0 || edits[0].path[depth] != s {
		return nil
	}
	return edits[:sort.Search(len(edits), func(i int) bool { return edits[i].path[depth] != s })]
}
