package expr

import "heatsink/internal/data/item"

// MaxEffort bounds the evaluation of one write, or of one page's filter, in steps of about
// 10 ns. Either takes a core that others share, and DynamoDB's own limits would allow
// seconds. This allows about 200 paths into an item of 20,000 values.
const MaxEffort = 4_000_000

// bytesPerStep is how much of a string size and contains get through in a step.
const bytesPerStep = 8

// ErrEffort is the error of expressions that would pass MaxEffort on one item.
const ErrEffort item.Invalid = "The expressions have too many document paths for an item this large"

// CheckEffort fails if evaluating a write's expressions on the item might take too long.
func CheckEffort(it item.Item, condition, update Expr) error {
	both := New(And, condition, update)
	// A value takes at least a byte, so there is seldom a need to count them.
	if both.effort(len(it), len(it)) > MaxEffort && both.Effort(it) > MaxEffort {
		return ErrEffort
	}
	return nil
}

// Effort returns about the most steps that evaluating the expression on the item can take.
func (e Expr) Effort(it item.Item) int {
	if e.IsZero() {
		return 0
	}
	return e.effort(countValues(item.Map(it), MaxEffort), len(it))
}

func (e Expr) effort(values, bytes int) int {
	steps := 1
	switch e.op {
	case attr:
		steps += values // a path may step over every one
	case Size, Contains:
		steps += bytes / bytesPerStep
	}
	for _, a := range e.args {
		steps += a.effort(values, bytes)
	}
	return steps
}

// WriteEffort returns about the most steps that a write of the new item, or of these expressions, can take
// on the old one. It stops counting once it has passed the limit, so it never takes much longer than that.
func WriteEffort(limit int, old, next item.Item, condition, update Expr) int {
	both := New(And, condition, update)
	values := countValues(item.Map(old), limit)
	steps := both.effort(values, len(old)) + values + countValues(item.Map(next), limit)
	both.each(func(e Expr) { steps += countValues(e.value, limit-steps) })
	return steps
}

// countValues counts the values inside v, at any depth, until they pass the limit.
func countValues(v item.Value, limit int) int {
	n := 0
	for e := range v.Elements() {
		if n += 1 + countValues(e, limit-n); n > limit {
			return n
		}
	}
	for _, e := range v.Attributes().All() {
		if n += 1 + countValues(e, limit-n); n > limit {
			return n
		}
	}
	return n
}
