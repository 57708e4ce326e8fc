package expr

import (
	"hash/maphash"
	"slices"
	"sync/atomic"
)

// An outline is a valid expression whose placeholders have been left open. An application has only a few texts,
// and filling one in takes about a third as long as parsing it. See journal/the-routers-path.md.
//
// Only the syntax is remembered. Whatever depends on a name or a value is checked each time, and if
// that fails, the text is parsed after all, so an outline decides no error.
type outline struct {
	text    string
	grammar *grammar
	root    Expr // a constant's placeholder is the one step of its path
	parts   int  // that filling it in copies
}

// A grammar is a rule for a whole expression.
type grammar struct{ rule func(*Parser) Expr }

var conditionGrammar, updateGrammar = &grammar{(*Parser).disjunction}, &grammar{(*Parser).sections}

// With these bounds, outlines hold about 20 MB at most.
const maxOutlines, maxOutlinedBytes, maxOutlinedParts = 1 << 10, 1 << 10, 128

// outlines has one place for each hash of a text. A text takes it the second time that it comes, so those that come only once cost nothing.
var (
	outlines [maxOutlines]struct {
		atomic.Pointer[outline]
		lastMissed atomic.Uint64
	}
	outlineSeed = maphash.MakeSeed()
)

// expression is parse, by way of an outline if there is one.
func (p *Parser) expression(parameter, text string, g *grammar) (Expr, error) {
	hash := maphash.String(outlineSeed, text)
	place := &outlines[hash%maxOutlines]
	if o := place.Load(); o != nil && o.grammar == g && o.text == text {
		if e, valid := p.fill(o); valid {
			return e, nil
		}
	}
	e, err := parse(p, parameter, text, g.rule)
	if err == nil && len(text) <= maxOutlinedBytes && place.lastMissed.Swap(hash) == hash {
		if o, parts := newOutline(text, g); parts <= maxOutlinedParts {
			place.Store(o)
		}
	}
	return e, err
}

// newOutline takes a text that some request has shown to be valid. It also counts all the expression's parts and steps.
func newOutline(text string, g *grammar) (o *outline, parts int) {
	o = &outline{text: text, grammar: g}
	o.root, _ = parse(&Parser{outlining: true}, "", text, g.rule)
	o.markOpen(&o.root)
	o.root.each(func(e Expr) { parts += 1 + len(e.path) })
	return o, parts
}

func (o *outline) markOpen(e *Expr) {
	e.open = e.op == constant || slices.ContainsFunc(e.path, step.isPlaceholder)
	for i := range e.args {
		o.markOpen(&e.args[i])
		e.open = e.open || e.args[i].open
	}
	if e.open {
		o.parts += len(e.args)
	}
}

func (s step) isPlaceholder() bool { return !s.inList() && s.name[0] == '#' }

// fill returns the expression that parsing would, unless that is an error.
func (p *Parser) fill(o *outline) (e Expr, valid bool) {
	filled, room := p.filled, make([]Expr, o.parts)
	p.lexer, p.err, e = lexer{}, nil, o.root
	if p.fillIn(&e, room); p.failed() {
		p.filled = filled
	}
	return e, !p.failed()
}

// fillIn takes a copy of a part of an outline, and returns the room that it leaves. What has no placeholder stays shared.
func (p *Parser) fillIn(e *Expr, room []Expr) []Expr {
	if !e.open || p.failed() {
		return room
	}
	switch e.open = false; e.op {
	case constant:
		*e = p.valueOf(e.path[0].name)
	case attr:
		e.path = slices.Clone(e.path)
		for i, s := range e.path {
			if s.isPlaceholder() {
				e.path[i].name = p.nameOf(s.name)
			}
		}
	default:
		n := copy(room, e.args)
		e.args, room = room[:n:n], room[n:]
		for i := range e.args {
			room = p.fillIn(&e.args[i], room)
		}
		p.check(e)
	}
	return room
}
