package expr

import (
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"heatsink/internal/data/item"
)

// DynamoDB's limits on expressions. They also bound the parser's recursion.
const (
	maxTextBytes        = 4096
	maxPlaceholderBytes = 255
	maxOperators        = 300
	maxCandidates       = 100 // of IN
	maxIndex            = math.MaxInt32
)

// maxFilledBytes bounds a request's expressions once their placeholders are filled in.
// A short text can use one large value a thousand times, and Compile copies each use.
const maxFilledBytes = 2 << 20

// A Parser parses the expressions of one request, which share their placeholders.
// All its errors are item.Invalid.
type Parser struct {
	names  map[string]string
	values item.Item
	used   map[string]bool // placeholders of both kinds
	filled int             // bytes that they have stood for

	outlining bool // it leaves the placeholders open, and so checks only the syntax

	// Of the expression being parsed:
	lexer
	err           error // the first that isn't a syntax error; those take precedence
	lastBracketed token // the text of the last brackets to close
	operators     int
}

// NewParser takes ExpressionAttributeNames and ExpressionAttributeValues. Either may be nil.
func NewParser(names map[string]string, values item.Item) (*Parser, error) {
	for placeholder, name := range names {
		if err := checkPlaceholder("ExpressionAttributeNames", '#', placeholder); err != nil {
			return nil, err
		}
		if name == "" {
			return nil, item.Invalidf("ExpressionAttributeNames contains invalid value: Empty attribute name for key %s", placeholder)
		}
		if len(name) > item.MaxNameBytes {
			return nil, item.ErrNameTooLong
		}
	}
	for placeholder := range values.All() {
		if err := checkPlaceholder("ExpressionAttributeValues", ':', string(placeholder)); err != nil {
			return nil, err
		}
	}
	return &Parser{names: names, values: values, used: map[string]bool{}}, nil
}

func checkPlaceholder(parameter string, mark byte, placeholder string) error {
	if len(placeholder) > maxPlaceholderBytes {
		return item.Invalidf("%s contains invalid key: The expression attribute map contains a key that is too long; size of key: %d", parameter, len(placeholder))
	}
	valid := len(placeholder) > 1 && placeholder[0] == mark
	for i := 1; valid && i < len(placeholder); i++ {
		valid = inWord(placeholder[i])
	}
	if !valid {
		return item.Invalid(parameter + ` contains invalid key: Syntax error; key: "` + placeholder + `"`)
	}
	return nil
}

// Finish fails if a placeholder was given that no expression used.
func (p *Parser) Finish() error {
	if len(p.used) == len(p.names)+p.values.Len() {
		return nil
	}
	parameter := "ExpressionAttributeNames"
	unused := slices.DeleteFunc(slices.Sorted(maps.Keys(p.names)), func(name string) bool { return p.used[name] })
	if len(unused) == 0 {
		parameter = "ExpressionAttributeValues"
		for placeholder := range p.values.All() {
			if !p.used[string(placeholder)] {
				unused = append(unused, string(placeholder))
			}
		}
	}
	return item.Invalidf("Value provided in %s unused in expressions: keys: {%s}", parameter, strings.Join(unused, ", "))
}

// Condition parses a condition, filter or key condition. Errors name it as the parameter.
func (p *Parser) Condition(parameter, text string) (Expr, error) {
	return p.expression(parameter, text, conditionGrammar)
}

// Update parses an UpdateExpression.
func (p *Parser) Update(text string) (Expr, error) {
	return p.expression("UpdateExpression", text, updateGrammar)
}

// Projection parses a ProjectionExpression.
func (p *Parser) Projection(text string) (Projection, error) {
	return parse(p, "ProjectionExpression", text, func(p *Parser) Projection {
		var paths []Path
		for more := true; more; more = p.take(",") {
			paths = append(paths, p.path())
		}
		if p.failed() {
			return nil
		}
		p.fail(checkApart(paths))
		return projectionOf(paths)
	})
}

func parse[T any](p *Parser, parameter, text string, rule func(*Parser) T) (T, error) {
	var none T
	if text == "" {
		return none, item.Invalidf("Invalid %s: The expression can not be empty;", parameter)
	}
	if len(text) > maxTextBytes {
		return none, item.Invalidf("Invalid %s: Expression size has exceeded the maximum allowed size; expression size: %d", parameter, len(text))
	}
	p.lexer, p.err, p.lastBracketed, p.operators = newLexer(text), nil, token{}, 0
	result := rule(p)
	p.need("")
	if p.operators > maxOperators {
		p.failf("The expression contains too many operators; operator count: %d", p.operators)
	}
	if p.syntaxErr != nil {
		p.err = p.syntaxErr
	}
	if p.err != nil {
		return none, item.Invalidf("Invalid %s: %v", parameter, p.err)
	}
	return result, nil
}

// failed reports whether the parser is reading on only to find a syntax error. It must then look into no
// name or value, since maxFilledBytes no longer bounds them.
func (p *Parser) failed() bool { return p.err != nil || p.syntaxErr != nil }

func (p *Parser) fail(err error) {
	if p.err == nil {
		p.err = err
	}
}

func (p *Parser) failf(format string, args ...any) {
	if !p.failed() {
		p.err = item.Invalidf(format, args...)
	}
}

// apply is New for an operator or function that was written out, and checks its operands.
func (p *Parser) apply(op Op, args ...Expr) Expr {
	e := New(op, args...)
	p.operators++
	p.check(&e)
	return e
}

// check takes a part whose own parts have been checked. Every check that depends on a name or a value belongs here, so that outlines get it too.
func (p *Parser) check(e *Expr) {
	if p.failed() || p.outlining {
		return
	}
	switch e.op {
	case Set, Remove:
	case Add, Delete:
		p.err = checkAction(e.op, e.args[1].value.Type)
	case Actions:
		p.err = e.checkTargets()
	default:
		p.err = checkOperands(*e)
	}
}

// The grammar of conditions, loosest first:
//
//	disjunction = conjunction {OR conjunction}
//	conjunction = negation {AND negation}
//	negation    = NOT negation | comparison
//	comparison  = term [comparator term | BETWEEN term AND term | IN (term, …)]
//	term        = (disjunction) | function(term, …) | path | :value
//
// A bracket may open a condition or an operand, so the rules pass both upward,
// and whoever uses one says which it needs.

func (p *Parser) disjunction() Expr { return p.asCondition(p.either()) }

func (p *Parser) either() Expr { return p.chain(Or, (*Parser).conjunction) }

func (p *Parser) conjunction() Expr { return p.chain(And, (*Parser).negation) }

func (p *Parser) chain(op Op, rule func(*Parser) Expr) Expr {
	e := rule(p)
	for strings.EqualFold(p.peek(), op.String()) {
		left := p.asCondition(e)
		p.advance()
		e = p.apply(op, left, p.asCondition(rule(p)))
	}
	return e
}

func (p *Parser) negation() Expr {
	if p.take("NOT") {
		return p.apply(Not, p.asCondition(p.negation()))
	}
	return p.comparison()
}

func (p *Parser) comparison() Expr {
	left := p.term()
	switch op := p.takeOp(Eq, Ne, Lt, Le, Gt, Ge, Between, In); op {
	case 0:
		return left
	case Between:
		lower := p.term()
		p.need("AND")
		return p.apply(op, left, lower, p.term())
	case In:
		return p.apply(op, append([]Expr{left}, p.arguments((*Parser).term)...)...)
	default:
		return p.apply(op, left, p.term())
	}
}

func (p *Parser) term() Expr {
	if p.peek() != "(" {
		return p.operand(false, (*Parser).term)
	}
	return p.bracketed((*Parser).either)
}

func (p *Parser) asCondition(e Expr) Expr {
	switch e.op {
	case attr, constant:
		p.unexpected()
	case Size:
		p.fail(errMisplaced(Size))
	}
	return e
}

// The grammar of updates:
//
//	sections = {SET path = sum, … | REMOVE path, … | ADD path :value, … | DELETE path :value, …}
//	sum      = addend [+ addend | - addend]
//	addend   = (sum) | function(addend, …) | path | :value

func (p *Parser) sections() Expr {
	update := New(Actions)
	for more := true; more; more = p.peek() != "" {
		op := p.takeOp(Set, Remove, Add, Delete)
		if op == 0 {
			p.unexpected()
		}
		if slices.ContainsFunc(update.args, func(action Expr) bool { return action.op == op }) {
			p.failf(`The "%s" section can only be used once in an update expression;`, op)
		}
		for more := true; more; more = p.take(",") {
			update.args = append(update.args, p.action(op))
		}
	}
	p.check(&update)
	return update
}

func (p *Parser) action(op Op) Expr {
	target := Expr{op: attr, path: p.path()}
	switch op {
	case Set:
		p.need("=")
		return New(op, target, p.sum())
	case Add, Delete:
		action := New(op, target, p.constant())
		p.check(&action)
		return action
	}
	return New(op, target)
}

func (p *Parser) sum() Expr {
	left := p.addend()
	if op := p.takeOp(Plus, Minus); op != 0 {
		return p.apply(op, left, p.addend())
	}
	return left
}

func (p *Parser) addend() Expr {
	if p.peek() != "(" {
		return p.operand(true, (*Parser).addend)
	}
	return p.bracketed((*Parser).sum)
}

// What both grammars share.

func (p *Parser) bracketed(rule func(*Parser) Expr) Expr {
	opener := p.current
	p.advance()
	inner := p.current
	e := rule(p)
	if p.lastBracketed == (token{inner.start, p.previous.end}) {
		p.failf("The expression has redundant parentheses;")
	}
	p.need(")")
	p.lastBracketed = token{opener.start, p.previous.end}
	return e
}

func (p *Parser) arguments(rule func(*Parser) Expr) []Expr {
	var args []Expr
	p.need("(")
	for more := true; more; more = p.take(",") {
		args = append(args, rule(p))
	}
	p.need(")")
	return args
}

func (p *Parser) operand(inUpdate bool, argument func(*Parser) Expr) Expr {
	word := p.peek()
	if strings.HasPrefix(word, ":") {
		return p.constant()
	}
	if !isIdentifier(word) || p.peekNext() != "(" {
		return Expr{op: attr, path: p.path()}
	}
	op, err := function(p.advance(), inUpdate)
	p.fail(err)
	return p.apply(op, p.arguments(argument)...)
}

func (p *Parser) constant() Expr {
	if word := p.peek(); len(word) < 2 || word[0] != ':' {
		p.unexpected()
	}
	if p.outlining {
		return Expr{op: constant, path: Path{{name: p.advance()}}}
	}
	return p.valueOf(p.advance())
}

func (p *Parser) valueOf(placeholder string) Expr {
	v := p.values.Get(placeholder)
	if !v.Exists() {
		p.failf("An expression attribute value used in expression is not defined; attribute value: %s", placeholder)
	}
	p.use(placeholder, len(v.Bytes()))
	return Const(v)
}

func (p *Parser) use(placeholder string, bytes int) {
	p.used[placeholder] = true
	if p.filled += bytes; p.filled > maxFilledBytes {
		p.failf("Expression size has exceeded the maximum allowed size of %d bytes, with its placeholders filled in", maxFilledBytes)
	}
}

func (p *Parser) path() Path {
	path := Path{{name: p.name()}}
	for {
		if p.take(".") {
			path = append(path, step{name: p.name()})
		} else if p.take("[") {
			path = append(path, step{index: p.index()})
			p.need("]")
		} else {
			break
		}
	}
	if len(path) > item.MaxDepth {
		p.failf("The document path has too many nesting levels; nesting levels: %d", len(path))
	}
	return path
}

func (p *Parser) name() string {
	word := p.peek()
	switch {
	case len(word) > 1 && word[0] == '#':
		if !p.outlining {
			return p.nameOf(p.advance())
		}
	case !isIdentifier(word):
		p.unexpected()
	case reservedWords.has(word):
		p.failf("Attribute name is a reserved keyword; reserved keyword: %s", word)
	}
	return p.advance()
}

func (p *Parser) nameOf(placeholder string) string {
	name, ok := p.names[placeholder]
	if !ok {
		p.failf("An expression attribute name used in the document path is not defined; attribute name: %s", placeholder)
	}
	p.use(placeholder, len(name))
	return name
}

func (p *Parser) index() int {
	if word := p.peek(); word == "" || !isDigit(word[0]) {
		p.unexpected()
	}
	word := p.advance()
	index, err := strconv.Atoi(word)
	if err != nil || index > maxIndex {
		p.failf("List index is not within the allowable range; index: [%s]", word)
	}
	return index
}

func isIdentifier(word string) bool { return word != "" && isLetter(word[0]) && !keywords.has(word) }
