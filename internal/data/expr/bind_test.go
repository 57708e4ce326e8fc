package expr

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/data/item"
)

func drawDocument(t *rapid.T, depth int) item.Value {
	switch kind := rapid.IntRange(0, 2).Draw(t, "kind"); {
	case kind == 0 || depth == 0:
		return item.Int(rapid.Int64().Draw(t, "number"))
	case kind == 1:
		return item.List(drawDocument(t, depth-1), drawDocument(t, depth-1))
	}
	return item.Map(item.Item{}.With(item.Attribute{Name: "a", Value: drawDocument(t, depth-1)}, item.Attribute{Name: "c", Value: drawDocument(t, depth-1)}))
}

func TestOneWalkFindsWhatEachPathWould(t *testing.T) {
	anyStep := rapid.SampledFrom([]step{{name: "a"}, {name: "b"}, {name: "c"}, {index: 0}, {index: 1}, {index: 2}})
	rapid.Check(t, func(t *rapid.T) {
		it := item.Item{}.With(item.Attribute{Name: "a", Value: drawDocument(t, 3)}, item.Attribute{Name: "c", Value: item.Binary(make([]byte, bindBytes))})
		all := New(And)
		for _, steps := range rapid.SliceOfN(rapid.SliceOfN(anyStep, 0, 3), 1, 30).Draw(t, "paths") {
			all.args = append(all.args, Expr{op: attr, path: append(Path{{name: "a"}}, steps...)})
		}
		for i, bound := range all.bind(it).args {
			if want := all.args[i].path.in(it); !bound.bound || all.args[i].bound || !bound.value.Equal(want) {
				t.Fatalf("%v is bound to %v, want %v", bound.path, bound.value, want)
			}
		}
	})
}

// BenchmarkLongList follows 36 paths to the end of a list of 100,000 elements, and changes one.
func BenchmarkLongList(b *testing.B) {
	const length = 100_000
	it := item.Item{}.With(item.Attribute{Name: "l", Value: item.List(slices.Repeat([]item.Value{item.String("")}, length)...)})
	element := func(i int) Expr { return Expr{op: attr, path: Path{{name: "l"}, {index: length - 1 - i}}} }
	condition, update := New(And), New(Actions, New(Set, element(0), Const(item.Int(1))))
	for i := range 36 {
		condition.args = append(condition.args, New(Exists, element(i)))
	}
	b.ReportAllocs()
	for b.Loop() {
		if _, err := update.Apply(it); err != nil || !condition.Holds(it) {
			b.Fatal(err)
		}
	}
}
