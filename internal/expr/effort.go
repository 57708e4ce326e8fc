package expr

import "heatsink/internal/item"

// maxEffort bounds the paths in a write's expressions times the values in its item.
// Following a path may step over every value, at about 10 ns each, and a write is
// evaluated in line with other keys' requests. DynamoDB's own limits would allow
// seconds. This allows 200 paths into an item of 20,000 values.
const maxEffort = 4_000_000

const errEffort item.Invalid = "The expressions have too many document paths for an item with this many nested values"

// CheckEffort fails if evaluating the expressions on the item might take too long.
func CheckEffort(it item.Item, condition, update Expr) error {
	paths := condition.paths() + update.paths()
	// A value takes at least a byte, so there is seldom a need to count them.
	if paths*len(it) > maxEffort && paths*countValues(item.Map(it)) > maxEffort {
		return errEffort
	}
	return nil
}

func (e Expr) paths() int {
	n := min(len(e.path), 1)
	for _, a := range e.args {
		n += a.paths()
	}
	return n
}

// countValues counts the values inside v, at any depth.
func countValues(v item.Value) int {
	n := 0
	for e := range v.Elements() {
		n += 1 + countValues(e)
	}
	for _, e := range v.Attributes().All() {
		n += 1 + countValues(e)
	}
	return n
}
