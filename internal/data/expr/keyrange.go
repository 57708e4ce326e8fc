package expr

import "heatsink/internal/data/item"

const errUnsupportedKeyCondition item.Invalid = "Query key condition not supported"

// KeyRange returns the keys that a key condition selects. They all share Start.Partition().
func KeyRange(condition Expr, schema item.Schema) (item.KeyRange, error) {
	terms, err := keyTerms(condition, nil)
	if err != nil {
		return item.KeyRange{}, err
	}
	partition, sort, err := matchSchema(terms, schema)
	if err != nil {
		return item.KeyRange{}, err
	}
	key, err := schema.KeyOf(partition.arg(1).value, item.Value{})
	if err != nil {
		return item.KeyRange{}, err
	}
	if sort.IsZero() {
		return key.Prefixed(), nil
	}
	low, err := schema.KeyOf(partition.arg(1).value, sort.arg(1).value)
	if err != nil {
		return item.KeyRange{}, err
	}
	r := key.Prefixed()
	switch sort.op {
	case Eq:
		r.Start, r.End = low, low.Next()
	case Lt:
		r.End = low
	case Le:
		r.End = low.Next()
	case Gt:
		r.Start = low.Next()
	case Ge:
		r.Start = low
	case BeginsWith:
		r = low.Prefixed()
	case Between:
		r.Start, r.End = low, item.NewKey(partition.arg(1).value, sort.arg(2).value).Next()
	}
	return r, nil
}

// keyTerms appends the conjuncts of a key condition, each as an attribute followed by constants.
func keyTerms(e Expr, terms []Expr) ([]Expr, error) {
	switch e.op {
	case And:
		var err error
		for _, a := range e.args {
			if terms, err = keyTerms(a, terms); err != nil {
				return nil, err
			}
		}
		return terms, nil
	case Eq, Lt, Le, Gt, Ge:
		if e.arg(0).op == constant {
			e = New(mirrored(e.op), e.arg(1), e.arg(0))
		}
	case Between, BeginsWith:
	default:
		return nil, item.Invalidf("Invalid operator used in KeyConditionExpression: %s", e.op)
	}
	return append(terms, e), checkKeyTerm(e)
}

func mirrored(op Op) Op {
	switch op {
	case Lt:
		return Gt
	case Le:
		return Ge
	case Gt:
		return Lt
	case Ge:
		return Le
	}
	return op
}

func checkKeyTerm(term Expr) error {
	const invalid = "Invalid condition in KeyConditionExpression: "
	for i := range max(len(term.args), 2) {
		switch a := term.arg(i); {
		case a.op != attr && a.op != constant:
			return item.Invalid("KeyConditionExpressions cannot contain nested operations")
		case len(a.path) > 1:
			return item.Invalid("KeyConditionExpressions cannot have conditions on nested attributes")
		case i == 0 && len(a.path) == 0:
			return item.Invalid(invalid + "No key attribute specified")
		case i > 0 && a.op == attr:
			return item.Invalid(invalid + "Multiple attribute names used in one condition")
		}
	}
	return nil
}

// matchSchema finds the term for each part of the key. That for the sort key may be zero.
func matchSchema(terms []Expr, schema item.Schema) (partition, sort Expr, err error) {
	for _, term := range terms {
		slot, want := &partition, schema.Partition
		if !term.Mentions(want.Name) {
			slot, want = &sort, schema.Sort
		}
		if !term.Mentions(want.Name) {
			continue
		}
		if !slot.IsZero() {
			return partition, sort, item.Invalid("KeyConditionExpressions must only contain one condition per key")
		}
		for _, bound := range term.args[1:] {
			if bound.value.Type != want.Type {
				return partition, sort, item.BadParameter("Condition parameter type does not match schema type")
			}
		}
		*slot = term
	}
	switch {
	case len(terms) > 2:
		err = item.Invalid("Conditions can be of length 1 or 2 only")
	case partition.IsZero():
		err = item.Invalid("Query condition missed key schema element: " + schema.Partition.Name)
	case len(terms) == 2 && sort.IsZero() && schema.HasSort():
		err = item.Invalid("Query condition missed key schema element: " + schema.Sort.Name)
	case len(terms) == 2 && sort.IsZero(), partition.op != Eq, sort.op == BeginsWith && schema.Sort.Type == item.N:
		err = errUnsupportedKeyCondition
	}
	return partition, sort, err
}
