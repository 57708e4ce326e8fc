package request

// DynamoDB's parameters from before it had expressions. They are translated here,
// and nothing further on knows of them.

import (
	"slices"

	"github.com/go-faster/jx"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
)

// A comparison is one value of ComparisonOperator.
type comparison struct {
	name        string
	op          expr.Op
	negated     bool
	least, most int         // values
	types       []item.Type // that they may have; nil for any
}

var (
	ordered     = []item.Type{item.S, item.N, item.B}
	comparisons = []comparison{
		{"IN", expr.In, false, 1, maxEntries, ordered},
		{"NULL", expr.NotExists, false, 0, 0, nil},
		{"BETWEEN", expr.Between, false, 2, 2, ordered},
		{"LT", expr.Lt, false, 1, 1, ordered},
		{"NOT_CONTAINS", expr.Contains, true, 1, 1, ordered},
		{"EQ", expr.Eq, false, 1, 1, nil},
		{"GT", expr.Gt, false, 1, 1, ordered},
		{"NOT_NULL", expr.Exists, false, 0, 0, nil},
		{"NE", expr.Ne, false, 1, 1, nil},
		{"LE", expr.Le, false, 1, 1, ordered},
		{"BEGINS_WITH", expr.BeginsWith, false, 1, 1, []item.Type{item.S, item.B}},
		{"GE", expr.Ge, false, 1, 1, ordered},
		{"CONTAINS", expr.Contains, false, 1, 1, ordered},
	}
	comparisonNames = func() (names []string) {
		for _, c := range comparisons {
			names = append(names, c.name)
		}
		return names
	}()
)

func (c comparison) check(values []item.Value) error {
	if len(values) < c.least || len(values) > c.most {
		return item.BadParameter("Invalid number of argument(s) for the %s ComparisonOperator", c.name)
	}
	for _, v := range values {
		if c.types != nil && !slices.Contains(c.types, v.Type) {
			return item.BadParameter("ComparisonOperator %s is not valid for %s AttributeValue type", c.name, v.Type)
		}
		if v.Type != values[0].Type {
			return item.BadParameter("AttributeValues inside AttributeValueList must be of same type")
		}
	}
	if c.op == expr.Between {
		if order, _ := values[0].Compare(values[1]); order > 0 {
			return item.Invalid("The BETWEEN condition was provided a range where the lower bound is greater than the upper bound")
		}
	}
	return nil
}

func (c comparison) of(attribute string, values []item.Value) expr.Expr {
	operands := []expr.Expr{expr.Attr(attribute)}
	for _, v := range values {
		operands = append(operands, expr.Const(v))
	}
	if c.negated { // unlike NOT, it is false of a missing attribute
		return expr.New(expr.And, expr.New(expr.Exists, operands[0]), expr.New(expr.Not, expr.New(c.op, operands...)))
	}
	return expr.New(c.op, operands...)
}

// legacyCondition reads Expected, KeyConditions, QueryFilter or ScanFilter.
func (p *Params) legacyCondition(param string) expr.Expr {
	var terms []expr.Expr
	for _, m := range p.entries(p.raw(param)) {
		p.within(m.value, func(term *Params) {
			if param == "Expected" {
				terms = append(terms, term.expectation(p.attributeName(m.name)))
			} else {
				term.require("ComparisonOperator")
				terms = append(terms, term.comparison(p.attributeName(m.name), term.valueList()))
			}
		})
	}
	join := expr.And
	if param != "KeyConditions" && p.has("ConditionalOperator") {
		if p.enum("ConditionalOperator", "OR", "AND") == 0 {
			join = expr.Or
		}
		if len(terms) == 0 {
			p.fail(item.Invalid("ConditionalOperator cannot be used without Filter or Expected"))
		}
	}
	if len(terms) == 0 {
		return expr.Expr{}
	}
	return expr.New(join, terms...)
}

func (p *Params) attributeName(name []byte) string {
	if len(name) == 0 {
		p.fail(item.BadParameter("Empty attribute name"))
	} else if len(name) > item.MaxNameBytes {
		p.fail(item.ErrNameTooLong)
	}
	return string(name)
}

func (p *Params) value(text []byte) item.Value {
	if text == nil {
		return item.Value{}
	}
	v, err := item.ParseValue(text)
	p.fail(err)
	return v
}

func (p *Params) valueList() (values []item.Value) {
	for _, text := range p.list("AttributeValueList", p.raw("AttributeValueList")) {
		values = append(values, p.value(text))
	}
	return values
}

func (p *Params) comparison(attribute string, values []item.Value) expr.Expr {
	i := p.enum("ComparisonOperator", comparisonNames...)
	if i < 0 {
		return expr.Expr{}
	}
	p.fail(comparisons[i].check(values))
	return comparisons[i].of(attribute, values)
}

// expectation reads one entry of Expected, which has an even older form of its own.
func (p *Params) expectation(attribute string) expr.Expr {
	reject := func(reason string) { p.fail(item.BadParameter("%s for Attribute: %s", reason, attribute)) }
	value, values := p.value(p.raw("Value")), p.valueList()
	switch {
	case value.Exists() && len(values) > 0:
		reject("Value and AttributeValueList cannot be used together")
	case p.has("ComparisonOperator") && p.has("Exists"):
		reject("Exists and ComparisonOperator cannot be used together")
	case p.has("ComparisonOperator") && value.Exists():
		return p.comparison(attribute, []item.Value{value})
	case p.has("ComparisonOperator"):
		return p.comparison(attribute, values)
	case len(values) > 0:
		reject("AttributeValueList can only be used with a ComparisonOperator")
	case p.has("Exists") && !p.boolean("Exists"):
		if value.Exists() {
			reject("Value cannot be used when Exists is false")
		}
		return expr.New(expr.NotExists, expr.Attr(attribute))
	case !value.Exists():
		reject("Value must be provided when Exists is true")
	}
	return expr.New(expr.Eq, expr.Attr(attribute), expr.Const(value))
}

func (p *Params) attributeUpdates() expr.Expr {
	var actions []expr.Expr
	for _, m := range p.entries(p.raw("AttributeUpdates")) {
		p.within(m.value, func(update *Params) { actions = append(actions, update.action(p.attributeName(m.name))) })
	}
	if len(actions) == 0 {
		return expr.Expr{}
	}
	return expr.New(expr.Actions, actions...)
}

func (p *Params) action(attribute string) expr.Expr {
	op := expr.Set
	if i := p.enum("Action", "ADD", "PUT", "DELETE"); i >= 0 {
		op = [...]expr.Op{expr.Add, expr.Set, expr.Delete}[i]
	}
	switch value := p.value(p.raw("Value")); {
	case op == expr.Delete && !value.Exists():
		return expr.New(expr.Remove, expr.Attr(attribute))
	case !value.Exists():
		p.fail(item.BadParameter("Only DELETE action is allowed when no attribute value is specified"))
	case op == expr.Delete && !value.Type.IsSet():
		p.fail(item.BadParameter("DELETE action with value is not supported for the type %s", value.Type))
	case op == expr.Add && !value.Type.IsSet() && value.Type != item.N && value.Type != item.L:
		p.fail(item.BadParameter("ADD action is not supported for the type %s", value.Type))
	default:
		return expr.New(op, expr.Attr(attribute), expr.Const(value))
	}
	return expr.Expr{}
}

func (p *Params) attributesToGet() expr.Projection {
	const param = "AttributesToGet"
	if !p.has(param) {
		return nil
	}
	var names []string
	for _, text := range p.list(param, p.raw(param)) {
		names = append(names, p.attributeName(scalar(p, param, text, (*jx.Decoder).StrBytes)))
	}
	p.broken.length(param, "[]", len(names), 1, maxEntries)
	slices.Sort(names)
	for i := 1; i < len(names); i++ {
		if names[i] == names[i-1] {
			p.fail(item.BadParameter("Duplicate value in attribute name: %s", names[i]))
		}
	}
	return expr.Names(names...)
}
