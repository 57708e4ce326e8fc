package expr

import (
	"slices"

	"heatsink/internal/data/item"
)

// ErrTooLarge is the error of an update whose result would pass item.MaxSize.
const ErrTooLarge item.Invalid = "Item size to update has exceeded the maximum allowed size"

const (
	errMissingOperand item.Invalid = "The provided expression refers to an attribute that does not exist in the item"
	errOperandType    item.Invalid = "An operand in the update expression has an incorrect data type"
	errPath           item.Invalid = "The document path provided in the update expression is invalid for update"
)

// maxBytesHandled bounds the values that one update may copy. A short expression
// can name a large attribute hundreds of times, and the leader would build
// the whole result only to find it too large.
const maxBytesHandled = 16 * item.MaxSize

// CheckUpdate fails if the update would change the primary key, make an attribute
// that no item may have, or has actions that overlap.
func CheckUpdate(update Expr, schema item.Schema) error {
	for _, action := range update.args {
		switch path := action.arg(0).path; {
		case len(path) == 0:
		case schema.IsKey(path[0].name):
			return item.BadParameter("Cannot update attribute %s. This attribute is part of the key", path[0].name)
		case len(path[0].name) > item.MaxNameBytes:
			return item.ErrNameTooLong
		}
	}
	return update.checkTargets()
}

// checkTargets is checkApart for an update's actions. Most have a few, for different attributes, which takes no sorting to see.
func (e *Expr) checkTargets() error {
	const few = 8
	var names [few]string
	for i := range e.args {
		path := e.args[i].arg(0).path
		if i == few || len(path) == 0 || slices.Contains(names[:i], path[0].name) {
			return checkApart(e.targets())
		}
		names[i] = path[0].name
	}
	return nil
}

// Touched returns the paths of an update's actions: what UPDATED_OLD and UPDATED_NEW return.
// Once a list's element has been removed, its path leads to the one that took its place.
func (e Expr) Touched() Projection { return projectionOf(e.targets()) }

func (e Expr) targets() []Path {
	paths := make([]Path, len(e.args))
	for i, action := range e.args {
		paths[i] = action.arg(0).path
	}
	return paths
}

// OnlyRemoves reports whether an update has actions, and all are REMOVE or DELETE. Such an update creates no item.
func (e Expr) OnlyRemoves() bool {
	return len(e.args) > 0 && !slices.ContainsFunc(e.args, func(action Expr) bool { return action.op != Remove && action.op != Delete })
}

// Apply evaluates an update. Every operand and list index refers to the item as
// it was before, so the order of the actions doesn't matter. Errors are item.Invalid.
func (e Expr) Apply(it item.Item) (item.Item, error) {
	e, u := e.bind(it), updater{old: it}
	edits := make([]edit, len(e.args))
	for i, action := range e.args {
		v, err := u.outcome(action)
		if err != nil {
			return nil, err
		}
		edits[i] = edit{action.arg(0).path, v}
		if len(edits[i].path) == 0 {
			return nil, errPath
		}
		if v.Exists() && len(edits[i].path)-1+v.Depth() > item.MaxDepth {
			return nil, item.ErrTooDeep
		}
	}
	sortEdits(edits)
	v, err := rewrite(item.Map(it), edits, 0)
	if err == nil && e.tooLarge(v.Attributes()) {
		return nil, ErrTooLarge
	}
	return v.Attributes(), err
}

// tooLarge applies DynamoDB's two limits to an update's result. One is on the item. The other is on the
// top-level attributes that the update touches, with some bytes for each action, and binds first if the rest of the item is tiny.
func (e Expr) tooLarge(result item.Item) bool {
	const updateBytes, writeBytes, removeBytes, listIndexBytes = 3, 19, 2, 1
	size, overhead := result.Size(), updateBytes
	for _, action := range e.args {
		if action.op == Remove {
			overhead += removeBytes
			continue
		}
		overhead += writeBytes
		for _, step := range action.arg(0).path {
			if step.inList() {
				overhead += listIndexBytes
			}
		}
	}
	if size > item.MaxSize || size+overhead <= item.MaxSize {
		return size > item.MaxSize
	}
	touched := map[string]bool{}
	for _, path := range e.targets() {
		touched[path[0].name] = true
	}
	written := 0
	for name, value := range result.All() {
		if touched[string(name)] {
			written += len(name) + value.Size()
		}
	}
	return written+overhead > item.MaxSize
}

type updater struct {
	old     item.Item
	handled int // bytes
}

// outcome returns what an action leaves at its path.
func (u *updater) outcome(action Expr) (item.Value, error) {
	if action.op == Remove {
		return item.Value{}, nil
	}
	v, err := u.evaluate(action.arg(1))
	if err != nil || action.op == Set {
		return v, err
	}
	switch old := action.arg(0).operand(u.old); {
	case old.Exists() && old.Type != v.Type:
	case action.op == Add && v.Type == item.N:
		return item.Add(old, v) // an absent number counts as zero
	case action.op == Add && v.Type.IsSet():
		return item.Union(v, old), nil
	case action.op == Add && v.Type == item.L: // only AttributeUpdates allows this
		return item.Concat(old, v), nil
	case action.op == Delete && v.Type.IsSet():
		return item.Difference(old, v), nil
	}
	return item.Value{}, errOperandType
}

func (u *updater) evaluate(e Expr) (v item.Value, err error) {
	switch e.op {
	case IfNotExists:
		if v = e.arg(0).operand(u.old); !v.Exists() {
			return u.evaluate(e.arg(1))
		}
	case ListAppend, Plus, Minus:
		v, err = u.combine(e)
	default:
		if v = e.operand(u.old); !v.Exists() {
			err = errMissingOperand
		}
	}
	if u.handled += len(v.Bytes()); u.handled > maxBytesHandled {
		return item.Value{}, ErrTooLarge
	}
	return v, err
}

func (u *updater) combine(e Expr) (item.Value, error) {
	a, err := u.evaluate(e.arg(0))
	if err != nil {
		return a, err
	}
	b, err := u.evaluate(e.arg(1))
	switch {
	case err != nil:
		return b, err
	case a.Type != b.Type:
	case e.op == ListAppend && a.Type == item.L:
		return item.Concat(a, b), nil
	case e.op == Plus && a.Type == item.N:
		return item.Add(a, b)
	case e.op == Minus && a.Type == item.N:
		return item.Subtract(a, b)
	}
	return item.Value{}, errOperandType
}

// rewrite makes sorted edits in v, which their paths all reach after depth steps.
// Each map and list on the way is copied once, however many edits lie in it.
func rewrite(v item.Value, edits []edit, depth int) (item.Value, error) {
	if len(edits) == 0 {
		return v, nil
	}
	if len(edits[0].path) == depth {
		return edits[0].value, nil
	}
	// Sorted edits have their indexes first and their names last.
	switch first, last := edits[0].path[depth], edits[len(edits)-1].path[depth]; {
	case v.Type == item.L && last.inList():
		return rewriteList(v, edits, depth)
	case v.Type == item.M && !first.inList():
		return rewriteMap(v, edits, depth)
	}
	return item.Value{}, errPath
}

func rewriteMap(v item.Value, edits []edit, depth int) (item.Value, error) {
	var attributes []item.Attribute
	for s, below := range branches(edits, depth) {
		var old item.Value
		if len(below[0].path) > depth+1 {
			old = s.from(v)
		}
		part, err := rewrite(old, below, depth+1)
		if err != nil {
			return part, err
		}
		attributes = append(attributes, item.Attribute{Name: s.name, Value: part})
	}
	return item.Map(v.Attributes().With(attributes...)), nil
}

// rewriteList copies the elements between edits as they are. An index past the end appends.
func rewriteList(v item.Value, edits []edit, depth int) (item.Value, error) {
	rest, at := v.Bytes(), 0
	out := make([]byte, 0, len(rest))
	for s, below := range branches(edits, depth) {
		untouched := rest
		for ; at < s.index && len(rest) > 0; at++ {
			_, rest = item.CutValue(rest)
		}
		out = append(out, untouched[:len(untouched)-len(rest)]...)
		var old item.Value
		old, rest = item.CutValue(rest)
		at++
		part, err := rewrite(old, below, depth+1)
		if err != nil {
			return part, err
		}
		if part.Exists() {
			out = part.Append(out)
		}
	}
	return item.ListOf(append(out, rest...)), nil
}
