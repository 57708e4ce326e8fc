package expr

import (
	"bytes"
	"slices"

	"heatsink/internal/data/item"
)

// Holds evaluates a condition. A missing attribute or a wrong type is never an
// error: it makes every comparison false but <>.
func (e Expr) Holds(it item.Item) bool { return e.bind(it).holds(it) }

func (e Expr) holds(it item.Item) bool {
	switch e.op {
	case 0:
		return true
	case And:
		return !slices.ContainsFunc(e.args, func(a Expr) bool { return !a.holds(it) })
	case Or:
		return slices.ContainsFunc(e.args, func(a Expr) bool { return a.holds(it) })
	case Not:
		return !e.arg(0).holds(it)
	}
	left := e.arg(0).operand(it)
	if !left.Exists() {
		return e.op == NotExists || e.op == Ne
	}
	switch e.op {
	case Exists:
		return true
	case In:
		return slices.ContainsFunc(e.args[1:], func(a Expr) bool { return left.Equal(a.operand(it)) })
	case Between:
		return relates(left, Ge, e.arg(1).operand(it)) && relates(left, Le, e.arg(2).operand(it))
	}
	return relates(left, e.op, e.arg(1).operand(it))
}

func relates(left item.Value, op Op, right item.Value) bool {
	switch op {
	case Eq:
		return left.Equal(right)
	case Ne:
		return !left.Equal(right)
	case Lt, Le, Gt, Ge:
		order, ok := left.Compare(right)
		return ok && (order < 0 && (op == Lt || op == Le) || order > 0 && (op == Gt || op == Ge) || order == 0 && (op == Le || op == Ge))
	case HasType:
		return right.Type == item.S && left.Type.String() == string(right.Bytes())
	case BeginsWith:
		return bothBytes(left, right) && bytes.HasPrefix(left.Bytes(), right.Bytes())
	case Contains:
		for element := range left.Elements() {
			if element.Equal(right) {
				return true
			}
		}
		return bothBytes(left, right) && contains(left.Bytes(), right.Bytes())
	}
	return false
}

func bothBytes(a, b item.Value) bool {
	return a.Type == b.Type && (a.Type == item.S || a.Type == item.B)
}

func (e Expr) operand(it item.Item) item.Value {
	switch e.op {
	case attr:
		if !e.bound {
			return e.path.in(it)
		}
	case Size:
		return sizeOf(e.arg(0).operand(it))
	}
	return e.value
}

// utf16Units is what a byte of UTF-8 adds to a string's length, by its top four bits: nothing
// if it continues a character, and two if it begins one that takes a surrogate pair.
var utf16Units = [16]byte{1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 1, 1, 1, 2}

func sizeOf(v item.Value) item.Value {
	n := 0
	switch v.Type {
	case item.S:
		for _, c := range v.Bytes() {
			n += int(utf16Units[c>>4]) // DynamoDB measures strings as Java does
		}
	case item.B:
		n = len(v.Bytes())
	case item.M:
		n = v.Attributes().Len()
	case item.L, item.SS, item.NS, item.BS:
		for range v.Elements() {
			n++
		}
	default:
		return item.Value{}
	}
	return item.Int(int64(n))
}
