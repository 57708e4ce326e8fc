package expr

import "heatsink/internal/data/item"

// MaxEffort bounds the evaluation of one write, or of one page's filter, in steps of about
// 10 ns. Either takes a core that others share, and DynamoDB's own limits would allow
// seconds. This allows about 200 paths into an item of 20,000 values.
const MaxEffort = 4_000_000

// How many bytes one step gets through.
const (
	comparedPerStep = 256
	copiedPerStep   = 32 // into new memory
	scannedPerStep  = 8  // by size, and by contains with a short part
	searchedPerStep = 2  // by contains with a long one
)

const (
	// sumSteps is for adding two numbers, whose digits may lie 300 places apart.
	sumSteps = 100
	// sortComparisons is how often bind compares a path with another, at most, and sortSteps what that takes besides their names.
	sortComparisons, sortSteps = 12, 32
)

// ErrEffort is the error of expressions that would pass MaxEffort on one item.
const ErrEffort item.Invalid = "The expressions have too many document paths for an item this large"

// CheckEffort fails if evaluating a write's expressions on the item might take too long.
func CheckEffort(it item.Item, condition, update Expr) error {
	cost := New(And, condition, update).Cost()
	// A value takes at least a byte, so there is seldom a need to count them.
	if cost.effort(len(it), len(it)) > MaxEffort && cost.Effort(it) > MaxEffort {
		return ErrEffort
	}
	return nil
}

// Effort returns about the most steps that evaluating the expression on the item can take.
func (e Expr) Effort(it item.Item) int { return e.Cost().Effort(it) }

// A Cost tells an expression's effort on any number of items, without going through the expression for each.
//
// It must count all that an operator reads, constants included: a filter reads those again for every item, however small.
type Cost struct {
	fixed    int // steps on any item
	binding  int // more on one that is large enough to be bound
	perValue int // more for each value in the item
	perKiB   int // and for each KiB of it
}

// Cost goes through the expression once. That of the zero Expr is nothing.
func (e Expr) Cost() (c Cost) {
	if !e.IsZero() {
		e.each(c.add)
	}
	return c
}

// add counts one node, without those below it.
func (c *Cost) add(e Expr) {
	c.fixed++
	switch left, right := e.arg(0), e.arg(1); e.op {
	case attr:
		c.perValue++ // a path may step over every one
		c.binding += sortSteps
		for _, s := range e.path {
			c.fixed++
			c.binding += sortComparisons * len(s.name) / comparedPerStep
		}
	case Size:
		c.read(left, scannedPerStep)
	case Contains:
		if right.op == constant && len(right.value.Bytes()) <= shortPart {
			c.read(left, scannedPerStep)
		} else {
			c.read(left, searchedPerStep)
		}
	case Eq, Ne, Lt, Le, Gt, Ge, Between, In, BeginsWith:
		for i := 1; i < len(e.args); i++ {
			c.compare(left, e.args[i])
		}
	case Plus, Minus, Add:
		c.fixed += sumSteps
	}
}

// read counts a pass over an operand. An attribute's elements have been counted with its path.
func (c *Cost) read(operand Expr, bytesPerStep int) {
	switch operand.op {
	case attr:
		c.perKiB += 1024 / bytesPerStep
	case constant:
		c.fixed += len(operand.value.Bytes())/bytesPerStep + countValues(operand.value, MaxEffort)
	}
}

// compare counts a comparison, which ends with the shorter operand.
func (c *Cost) compare(a, b Expr) {
	switch {
	case b.op == constant:
		c.fixed += len(b.value.Bytes()) / comparedPerStep
	case a.op == constant:
		c.fixed += len(a.value.Bytes()) / comparedPerStep
	case a.op == attr && b.op == attr:
		c.perKiB += 1024 / comparedPerStep
	}
}

// Effort returns about the most steps that evaluating the expression on the item can take.
func (c Cost) Effort(it item.Item) int {
	if c.perValue == 0 {
		return c.effort(0, len(it))
	}
	return c.effort(countValues(item.Map(it), MaxEffort), len(it))
}

func (c Cost) effort(values, bytes int) int {
	steps := c.fixed + c.perValue*values + c.perKiB*bytes/1024
	if bytes >= bindBytes {
		steps += c.binding
	}
	return steps
}

// WriteEffort returns about the most steps that a write of the new item, or of these expressions, can take
// on the old one. It stops counting once it has passed the limit, so it never takes much longer than that.
func WriteEffort(limit int, old, next item.Item, condition, update Expr) int {
	both := New(And, condition, update)
	values := countValues(item.Map(old), limit)
	steps := both.Cost().effort(values, len(old)) + values + countValues(item.Map(next), limit)
	both.each(func(e Expr) { steps += countValues(e.value, limit-steps) })
	return steps + update.copiedBytes(len(old))/copiedPerStep
}

// copiedBytes is about the most that an update copies, on an item of this size, besides the item once. An operand
// may be most of the item, and what is set is copied again at each step of its path, as is all that lies around it.
func (e Expr) copiedBytes(itemBytes int) int {
	operands, depth := 0, 0
	for _, action := range e.args {
		depth = max(depth, len(action.arg(0).path))
		action.arg(1).each(func(e Expr) {
			operands += len(e.value.Bytes())
			if e.op == attr {
				operands += itemBytes
			}
		})
	}
	return depth*min(operands, maxBytesHandled) + max(depth-1, 0)*itemBytes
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
