package expr

import (
	"cmp"
	"slices"

	"heatsink/internal/data/item"
)

// A signature is how a function may be called.
type signature struct {
	op        Op
	operands  int
	needsPath bool // as its first operand
	inUpdate  bool // otherwise in conditions
}

var functions = []signature{
	{op: Exists, operands: 1, needsPath: true},
	{op: NotExists, operands: 1, needsPath: true},
	{op: HasType, operands: 2},
	{op: BeginsWith, operands: 2},
	{op: Contains, operands: 2},
	{op: Size, operands: 1},
	{op: IfNotExists, operands: 2, needsPath: true, inUpdate: true},
	{op: ListAppend, operands: 2, inUpdate: true},
}

func function(name string, inUpdate bool) (Op, error) {
	switch i := slices.IndexFunc(functions, func(f signature) bool { return f.op.String() == name }); {
	case i < 0:
		return 0, item.Invalid("Invalid function name; function: " + name)
	case functions[i].inUpdate == inUpdate:
		return functions[i].op, nil
	case inUpdate:
		return 0, item.Invalid("The function is not allowed in an update expression; function: " + name)
	}
	return 0, item.Invalid("The function is not allowed in a condition expression; function: " + name)
}

func (op Op) isCondition() bool { return And <= op && op <= Contains }

func errMisplaced(op Op) error {
	return item.Invalidf("The function is not allowed to be used this way in an expression; function: %s", op)
}

// checkOperands rejects what is wrong with one operator or function whatever the item.
func checkOperands(e Expr) error {
	if e.op == And || e.op == Or || e.op == Not {
		return nil
	}
	if err := checkSignature(e); err != nil {
		return err
	}
	for i, a := range e.args {
		if a.op.isCondition() || a.op == ListAppend && e.op == ListAppend {
			return errMisplaced(a.op)
		}
		if t := a.knownType(); t != item.Absent && !accepts(e.op, i, t) {
			return item.Invalidf("Incorrect operand type for operator or function; operator or function: %s, operand type: %s", e.op, t)
		}
		if first := e.args[0].path; i > 0 && e.op.isCondition() && a.op == attr && slices.Equal(a.path, first) {
			return item.Invalidf("The first operand must be distinct from the remaining operands for this operator or function; operator: %s, first operand: %s", e.op, first)
		}
	}
	return checkConstants(e)
}

func checkSignature(e Expr) error {
	for _, f := range functions {
		switch {
		case f.op != e.op:
		case len(e.args) != f.operands:
			return item.Invalidf("Incorrect number of operands for operator or function; operator or function: %s, number of operands: %d", e.op, len(e.args))
		case f.needsPath && e.args[0].op != attr:
			return item.Invalidf("Operator or function requires a document path; operator or function: %s", e.op)
		}
	}
	return nil
}

// knownType returns the type that an operand must have, or Absent if that depends on the item.
func (e Expr) knownType() item.Type {
	switch e.op {
	case Size, Plus, Minus:
		return item.N
	case ListAppend:
		return item.L
	}
	return e.value.Type
}

func accepts(op Op, position int, t item.Type) bool {
	switch op {
	case Lt, Le, Gt, Ge, Between:
		return t.Ordered()
	case BeginsWith:
		return t == item.S || t == item.B
	case HasType:
		return position == 0 || t == item.S
	case Size:
		return t != item.N && t != item.BOOL && t != item.NULL
	case Plus, Minus:
		return t == item.N
	case ListAppend:
		return t == item.L
	}
	return true
}

func checkConstants(e Expr) error {
	first, second := e.arg(1).value, e.arg(2).value
	switch {
	case e.op == In && len(e.args)-1 > maxCandidates:
		return item.Invalidf("The IN operator is provided with too many operands; number of operands: %d", len(e.args)-1)
	case e.op == HasType && !first.Exists():
		return item.Invalidf("Operator or function requires an expression attribute value as its type; operator or function: %s", e.op)
	case e.op == HasType && item.TypeNamed(first.Excerpt()) == item.Absent:
		return item.Invalidf("Invalid attribute type name found; type: %s, valid types: {B,NULL,SS,BOOL,L,BS,N,NS,S,M}", first.Excerpt())
	case e.op == Between && first.Exists() && second.Exists():
		return checkBounds(first, second)
	}
	return nil
}

func checkBounds(lower, upper item.Value) error {
	requirement := "upper bound to be greater than or equal to lower bound"
	if order, ok := lower.Compare(upper); !ok {
		requirement = "same data type for lower and upper bounds"
	} else if order <= 0 {
		return nil
	}
	return item.Invalidf("The BETWEEN operator requires %s; lower bound operand: AttributeValue: {%s:%s}, upper bound operand: AttributeValue: {%s:%s}",
		requirement, lower.Type, lower.Excerpt(), upper.Type, upper.Excerpt())
}

// CheckKeyPaths fails if a path of the expression leads into a key attribute, which is never a list or a map.
func (e Expr) CheckKeyPaths(schema item.Schema) (err error) {
	e.each(func(e Expr) { err = cmp.Or(err, e.path.checkKey(schema)) })
	return err
}

// CheckKeyPaths is as for an Expr.
func (p Projection) CheckKeyPaths(schema item.Schema) (err error) {
	for _, wanted := range p {
		err = cmp.Or(err, wanted.path.checkKey(schema))
	}
	return err
}

func (p Path) checkKey(schema item.Schema) error {
	if len(p) > 1 && schema.IsKey(p[0].name) {
		return item.Invalid("Key attributes must be scalars; list random access '[]' and map lookup '.' are not allowed: Key: " + p[0].name)
	}
	return nil
}

var longTypeNames = map[item.Type]string{
	item.S: "STRING", item.N: "NUMBER", item.B: "BINARY", item.BOOL: "BOOLEAN", item.NULL: "NULL", item.L: "LIST", item.M: "MAP",
}

// checkAction checks the operand of ADD or DELETE.
func checkAction(op Op, t item.Type) error {
	if t.IsSet() || op == Add && t == item.N {
		return nil
	}
	return item.Invalidf("Incorrect operand type for operator or function; operator: %s, operand type: %s, typeSet: ALLOWED_FOR_%s_OPERAND", op, longTypeNames[t], op)
}
