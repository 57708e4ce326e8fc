package expr

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"heatsink/internal/data/item"
)

// shuffledParser has the usual placeholders, but they stand for one another's values and for names that clash. Some are missing.
func shuffledParser(t *testing.T, seed uint64) *Parser {
	random, pool := rand.New(rand.NewPCG(seed, 0)), []item.Value{{}, item.Binary(make([]byte, maxFilledBytes/3))}
	for _, v := range values.All() {
		pool = append(pool, v)
	}
	shuffledValues, shuffledNames := values, map[string]string{}
	for placeholder := range values.All() {
		if random.IntN(3) == 0 {
			shuffledValues = shuffledValues.With(item.Attribute{Name: string(placeholder), Value: pool[random.IntN(len(pool))]})
		}
	}
	for _, placeholder := range slices.Sorted(maps.Keys(names)) {
		if name := []string{"", "n", "m", "l", "x", "#n", ":1"}[random.IntN(7)]; name != "" {
			shuffledNames[placeholder] = name
		}
	}
	p, err := NewParser(shuffledNames, shuffledValues)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// An outline is made from one request, and then serves others whose placeholders stand for something else.
func FuzzAnOutlineChangesNothing(f *testing.F) {
	for i, text := range append([]string{
		"#n = n", "#n <> #dot OR n BETWEEN :1 AND :3", "attribute_type(#n, :SS) AND begins_with(m.#dot[1], :a)", "n IN (:1, :1, :1, :1, #n)",
		"size(:a) < :2", "attribute_exists(n)", "SET #n = :1, #dot = :2 + :3", "SET m.#n = list_append(:list, l) REMOVE #dot[0], n.x", "ADD #n :1 DELETE ss :ba",
	}, seeds...) {
		f.Add(text, uint64(i))
	}
	f.Fuzz(func(t *testing.T, text string, seed uint64) {
		for _, g := range []*grammar{conditionGrammar, updateGrammar} {
			if _, err := newParser().expression("E", text, g); err != nil {
				continue
			}
			_, _ = newParser().expression("E", text, g)
			o, _ := newOutline(text, g)
			for i := range uint64(20) {
				plain, outlined := shuffledParser(t, seed+i), shuffledParser(t, seed+i)
				want, wantErr := parse(plain, "E", text, g.rule)
				got, err := outlined.expression("E", text, g)
				if fmt.Sprint(err) != fmt.Sprint(wantErr) || !bytes.Equal(got.Compile(), want.Compile()) || got.Size() != want.Size() {
					t.Fatalf("%s is %v (%v), but parses as %v (%v)", text, got.Compile(), err, want.Compile(), wantErr)
				}
				if err == nil && (outlined.filled != plain.filled || !maps.Equal(outlined.used, plain.used)) {
					t.Fatalf("%s uses %v, but its outline %v", text, plain.used, outlined.used)
				}
				if _, valid := shuffledParser(t, seed+i).fill(o); valid != (wantErr == nil) {
					t.Fatalf("the outline of %s is valid: %t; parsing says %v", text, valid, wantErr)
				}
			}
		}
	})
}

func TestATextThatComesAgainIsNotParsedAgain(t *testing.T) {
	const text = "SET #n = :1, s = if_not_exists(s, :a) ADD ns :2"
	update := func() { _, _ = newParser().Update(text) }
	update()
	update()
	parsing := testing.AllocsPerRun(10, func() { _, _ = parse(newParser(), "", text, updateGrammar.rule) })
	if filling := testing.AllocsPerRun(10, update); filling > parsing/2 {
		t.Errorf("it takes %v allocations, and parsing %v", filling, parsing)
	}
}
