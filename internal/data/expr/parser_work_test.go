package expr

import (
	"runtime"
	"strings"
	"testing"

	"heatsink/internal/data/item"
)

// FuzzParsingTakesMemoryByTheTextAlone gives the parser placeholders that are far larger than any text. What it allocates stands for its work.
func FuzzParsingTakesMemoryByTheTextAlone(f *testing.F) {
	const bytesPerByte, bytesForAnyText = 1 << 10, 64 << 10
	repeat := func(part, separator string, n int) string { return strings.Repeat(part+separator, n-1) + part }
	f.Add(repeat(repeat("#a", ".", 680), ",", 2))
	f.Add(repeat(repeat("#c", ".", 680), ",", 2))
	f.Add(repeat(repeat("#a", ".", 15), ",", 2))
	f.Add("REMOVE " + repeat(repeat("#a", ".", 600), ",", 2))
	f.Add(repeat(repeat("#a", ".", 15), "=", 2))
	f.Add(repeat("a BETWEEN :z AND :y", " OR ", 170))
	f.Add(repeat("a BETWEEN :b AND :y", " OR ", 170))
	f.Add(repeat("attribute_type(a,:z)", " OR ", 170))
	f.Add(repeat("#a=#a", " OR ", 290))
	f.Add(repeat("#a,#b", ",", 680))
	f.Add("a IN (" + repeat("b", ",", 2000) + ")")

	long := strings.Repeat("n", item.MaxNameBytes-1)
	names := map[string]string{"#a": long + "a", "#b": long + "b", "#c": long[:1<<10]}
	values := item.Item{}.With(
		item.Attribute{Name: ":b", Value: item.Binary(make([]byte, 400<<10))},
		item.Attribute{Name: ":y", Value: item.String(strings.Repeat("y", 400<<10))},
		item.Attribute{Name: ":z", Value: item.String(strings.Repeat("z", 400<<10))},
	)
	f.Fuzz(func(t *testing.T, text string) {
		for grammar, parse := range map[string]func(*Parser) error{
			"condition":  func(p *Parser) error { _, err := p.Condition("FilterExpression", text); return err },
			"update":     func(p *Parser) error { _, err := p.Update(text); return err },
			"projection": func(p *Parser) error { _, err := p.Projection(text); return err },
		} {
			p, err := NewParser(names, values)
			if err != nil {
				t.Fatal(err)
			}
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err = parse(p)
			runtime.ReadMemStats(&after)
			if took := after.TotalAlloc - before.TotalAlloc; took > uint64(bytesForAnyText+bytesPerByte*len(text)) {
				t.Errorf("as a %s, %d bytes of text took %d of memory: %.200v", grammar, len(text), took, err)
			}
		}
	})
}
