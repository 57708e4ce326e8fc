package request

import (
	"slices"
	"strings"

	"github.com/go-faster/jx"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
)

// A style lists a call's expression parameters, and the older ones that they replace.
// A request must keep to one list or the other.
type style struct{ modern, legacy []string }

var (
	getStyle    = style{[]string{"ProjectionExpression"}, []string{"AttributesToGet"}}
	putStyle    = style{[]string{"ConditionExpression"}, []string{"Expected", "ConditionalOperator"}}
	updateStyle = style{
		[]string{"UpdateExpression", "ConditionExpression"},
		[]string{"AttributeUpdates", "Expected", "ConditionalOperator"},
	}
	queryStyle = style{
		[]string{"ProjectionExpression", "FilterExpression", "KeyConditionExpression"},
		[]string{"AttributesToGet", "QueryFilter", "ConditionalOperator", "KeyConditions"},
	}
	// KeyConditions alone may stand beside expressions, if none of them is a key condition.
	olderQueryStyle = style{queryStyle.modern, []string{"AttributesToGet", "QueryFilter", "ConditionalOperator"}}

	scanStyle = style{
		[]string{"ProjectionExpression", "FilterExpression"},
		[]string{"AttributesToGet", "ScanFilter", "ConditionalOperator"},
	}
)

// expressions reads the expressions of one request, in whichever style it has them.
type expressions struct {
	*Params
	parser *expr.Parser // nil unless the request has expression parameters
}

func (p *Params) expressions(s style) expressions {
	e := expressions{Params: p}
	if !slices.ContainsFunc(s.modern, p.has) {
		if p.has("ExpressionAttributeNames") {
			p.fail(item.Invalid("ExpressionAttributeNames can only be specified when using expressions"))
		}
		if p.has("ExpressionAttributeValues") {
			verb := " is null"
			if len(s.modern) > 1 {
				verb = " are null"
			}
			p.fail(item.Invalid("ExpressionAttributeValues can only be specified when using expressions: " + strings.Join(s.modern, " and ") + verb))
		}
		return e
	}
	if slices.ContainsFunc(s.legacy, p.has) {
		p.fail(errBothStyles(p.present(s.legacy), p.present(s.modern)))
	}
	var err error
	e.parser, err = expr.NewParser(p.placeholderNames(), p.placeholderValues())
	p.fail(err)
	return e
}

func errBothStyles(legacy, modern string) error {
	return item.Invalidf("Can not use both expression and non-expression parameters in the same request: "+
		"Non-expression parameters: {%s} Expression parameters: {%s}", legacy, modern)
}

func (p *Params) present(names []string) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !p.has(name) }), ", ")
}

func (p *Params) placeholderNames() map[string]string {
	const param = "ExpressionAttributeNames"
	if !p.has(param) {
		return nil
	}
	names := map[string]string{}
	for _, m := range p.entries(p.raw(param)) {
		names[string(m.name)] = scalar(p, param, m.value, (*jx.Decoder).Str)
	}
	if len(names) == 0 {
		p.fail(item.Invalid(param + " must not be empty"))
	}
	return names
}

func (p *Params) placeholderValues() item.Item {
	const param = "ExpressionAttributeValues"
	if !p.has(param) {
		return nil
	}
	values, err := item.ParseExpressionValues(p.raw(param))
	if p.fail(err); len(values) == 0 {
		p.fail(item.Invalid(param + " must not be empty"))
	} else if values.Len() > maxEntries {
		p.fail(errTooManyEntries)
	}
	return values
}

// wants reports whether there is an expression in this parameter that is worth parsing.
func (e expressions) wants(param string) bool { return e.err == nil && e.parser != nil && e.has(param) }

func (e expressions) condition(param, legacy string) expr.Expr {
	if !e.wants(param) {
		return e.legacyCondition(legacy)
	}
	condition, err := e.parser.Condition(param, e.text(param))
	e.fail(err)
	return condition
}

func (e expressions) update() expr.Expr {
	if !e.wants("UpdateExpression") {
		return e.attributeUpdates()
	}
	update, err := e.parser.Update(e.text("UpdateExpression"))
	e.fail(err)
	return update
}

func (e expressions) projection() expr.Projection {
	if !e.wants("ProjectionExpression") {
		return e.attributesToGet()
	}
	projection, err := e.parser.Projection(e.text("ProjectionExpression"))
	e.fail(err)
	return projection
}

// end checks that every placeholder was used.
func (e expressions) end() {
	if e.err == nil && e.parser != nil {
		e.fail(e.parser.Finish())
	}
}
