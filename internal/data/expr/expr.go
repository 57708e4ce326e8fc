// Package expr parses and evaluates DynamoDB's expressions: conditions, filters,
// key conditions, updates and projections.
//
// A router parses and checks an expression, with its placeholders filled in, and
// compiles it into the write. The partition's leader then evaluates it, and logs the result.
// Evaluation depends on nothing but the expression and the item, and no input can make it panic.
package expr

import (
	"encoding/binary"
	"errors"

	"heatsink/internal/data/item"
)

// An Op is what a node of an expression does. Its number is stored in logs.
type Op byte

// Operands.
const (
	attr Op = iota + 1
	constant
	Size        // attribute
	IfNotExists // attribute, fallback
	ListAppend  // list, list
	Plus        // number, number
	Minus
)

// Conditions.
const (
	And Op = iota + 16 // any number of conditions
	Or
	Not
	Eq
	Ne
	Lt
	Le
	Gt
	Ge
	Between    // operand, lower, upper
	In         // operand, candidates…
	Exists     // attribute
	NotExists  // attribute
	HasType    // attribute, a type's name
	BeginsWith // operand, prefix
	Contains   // operand, part
)

// Updates.
const (
	Actions Op = iota + 48 // any number of the following, on paths that don't overlap
	Set                    // attribute, operand
	Remove                 // attribute
	Add                    // attribute, number or set
	Delete                 // attribute, set
)

var spellings = [1 << 8]string{
	Size: "size", IfNotExists: "if_not_exists", ListAppend: "list_append", Plus: "+", Minus: "-",
	And: "AND", Or: "OR", Not: "NOT", Between: "BETWEEN", In: "IN",
	Eq: "=", Ne: "<>", Lt: "<", Le: "<=", Gt: ">", Ge: ">=",
	Exists: "attribute_exists", NotExists: "attribute_not_exists", HasType: "attribute_type",
	BeginsWith: "begins_with", Contains: "contains",
	Set: "SET", Remove: "REMOVE", Add: "ADD", Delete: "DELETE",
}

// String returns the operator, function or keyword as an expression spells it.
func (op Op) String() string { return spellings[op] }

// An Expr is a condition, an update, or a part of one. The zero Expr stands for
// none: as a condition it always holds, and as an update it changes nothing.
type Expr struct {
	op    Op
	bound bool
	open  bool // it is part of an outline, and has a placeholder
	args  []Expr
	path  Path       // of an attr
	value item.Value // of a constant, or of an attr that is bound
}

// New applies an operator. Unlike a Parser, it checks nothing.
func New(op Op, args ...Expr) Expr { return Expr{op: op, args: args} }

// Attr refers to an attribute at the top of an item, whatever its name.
func Attr(name string) Expr { return Expr{op: attr, path: Path{{name: name}}} }

// Const is a value.
func Const(v item.Value) Expr { return Expr{op: constant, value: v} }

// IsZero reports whether this is no expression.
func (e Expr) IsZero() bool { return e.op == 0 }

// arg stands in for a missing argument with one that has no value.
func (e Expr) arg(i int) Expr {
	if i < len(e.args) {
		return e.args[i]
	}
	return Expr{}
}

// Mentions reports whether the expression refers to a top-level attribute, or to anything inside it.
func (e Expr) Mentions(name string) bool {
	for _, a := range e.args {
		if a.Mentions(name) {
			return true
		}
	}
	return len(e.path) > 0 && e.path[0].name == name
}

// Outside returns the top-level attributes that the expression refers to, and that aren't among some.
func (e Expr) Outside(among func(name string) bool) (names []string) {
	e.each(func(e Expr) {
		if len(e.path) > 0 && !among(e.path[0].name) {
			names = append(names, e.path[0].name)
		}
	})
	return names
}

// Size returns what the expression adds to the size of its request: its names and values, each time that it uses one.
func (e Expr) Size() int { return e.size() }

func (e *Expr) size() int {
	size := e.value.Size()
	for _, s := range e.path {
		size += len(s.name)
	}
	for i := range e.args {
		size += e.args[i].size()
	}
	return size
}

// each visits the expression and all its parts.
func (e Expr) each(visit func(Expr)) {
	visit(e)
	for i := range e.args {
		e.args[i].each(visit)
	}
}

// Compile returns the binary form, which is empty for the zero Expr. The same
// expression always gives the same bytes, however its placeholders were named.
//
//	expr = constant value | attr count step… | op count expr…
//	step = length name | 0 index
func (e Expr) Compile() []byte {
	if e.IsZero() {
		return nil
	}
	return e.appendCompiled(make([]byte, 0, e.compiledBytes()))
}

// compiledBytes is a little over the truth. Growing the result instead would leave several times its size as garbage.
func (e *Expr) compiledBytes() int {
	const framing = 2 + binary.MaxVarintLen32
	bytes := framing + len(e.value.Bytes())
	for _, s := range e.path {
		bytes += framing + len(s.name)
	}
	for i := range e.args {
		bytes += e.args[i].compiledBytes()
	}
	return bytes
}

func (e *Expr) appendCompiled(dst []byte) []byte {
	dst = append(dst, byte(e.op))
	switch e.op {
	case constant:
		return e.value.Append(dst)
	case attr:
		dst = binary.AppendUvarint(dst, uint64(len(e.path)))
		for _, s := range e.path {
			if dst = append(binary.AppendUvarint(dst, uint64(len(s.name))), s.name...); s.inList() {
				dst = binary.AppendUvarint(dst, uint64(s.index))
			}
		}
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(e.args)))
	for i := range e.args {
		dst = e.args[i].appendCompiled(dst)
	}
	return dst
}

var errDamaged = errors.New("the compiled expression is damaged, or from a newer version")

// Load is the inverse of Compile. The result shares memory with its argument.
func Load(compiled []byte) (Expr, error) {
	if len(compiled) == 0 {
		return Expr{}, nil
	}
	l := loader{in: compiled, room: len(compiled)}
	e := l.expr(0)
	if l.failed || len(l.in) > 0 {
		return Expr{}, errDamaged
	}
	return e, nil
}

type loader struct {
	in     []byte
	room   int // arguments and steps take a byte each, so no more than this can follow
	failed bool
}

func (l *loader) number(limit int) int {
	n, length := binary.Uvarint(l.in)
	if length <= 0 || n > uint64(limit) {
		l.in, l.failed = nil, true
		return 0
	}
	l.in = l.in[length:]
	return int(n)
}

func (l *loader) count() int {
	n := l.number(l.room)
	l.room -= n
	return n
}

func (l *loader) expr(depth int) Expr {
	e := Expr{op: Op(l.number(int(Delete)))}
	switch {
	case e.op == constant:
		e.value, l.in = item.CutValue(l.in)
		l.failed = l.failed || !e.value.Exists()
	case e.op == attr:
		e.path = make(Path, l.count())
		for i := range e.path {
			e.path[i] = l.step()
		}
	case depth > maxOperators+1 || e.op != Actions && e.op.String() == "":
		l.in, l.failed = nil, true
	default:
		e.args = make([]Expr, l.count())
		for i := range e.args {
			e.args[i] = l.expr(depth + 1)
		}
	}
	return e
}

func (l *loader) step() step {
	length := l.number(max(len(l.in)-1, 0))
	if length == 0 || length > len(l.in) {
		l.failed = l.failed || length > 0
		return step{index: l.number(maxIndex)}
	}
	name := string(l.in[:length])
	l.in = l.in[length:]
	return step{name: name}
}
