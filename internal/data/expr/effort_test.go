package expr

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
)

// MaxEffort is meant to hold one evaluation to about 40 ms. It counts contains as one pass over the item, and
// bytes.Contains would not be. That ends in Rabin-Karp with a fixed hash. "asuxxtqd" has the hash of "aaaaaaaa", so
// this part seems to match at every position, and is compared in full at each.
func TestContainsCostsNoMoreThanItsEffortSays(t *testing.T) {
	it := item.Item{}.With(
		item.Attribute{Name: "part", Value: item.String(strings.Repeat("a", 130_000) + "asuxxtqd")},
		item.Attribute{Name: "whole", Value: item.String(strings.Repeat("a", 270_000))},
	)
	var terms []Expr
	for range 40 {
		terms = append(terms, New(Contains, Attr("whole"), Attr("part")))
	}
	condition := New(Or, terms...)
	if CheckEffort(it, condition, Expr{}) != nil {
		return // a rejection stalls nobody
	}
	const step, slack = 10 * time.Nanosecond, 50
	began := time.Now()
	holds := condition.Holds(it)
	if took, counted := time.Since(began), time.Duration(condition.Effort(it))*step; holds || took > slack*counted {
		t.Errorf("a condition that is counted as %v took %v, and holds: %t", counted, took, holds)
	}
}

// Whoever is rejected can take terms away until they aren't.
func TestTheLongestConditionOfContainsThatIsTakenIsQuick(t *testing.T) {
	for name, part := range map[string]string{
		"a part that seems to match everywhere": strings.Repeat("a", 130_000) + "asuxxtqd",
		"the shortest long part":                strings.Repeat("a", shortPart) + "b",
		"the longest short part":                strings.Repeat("a", shortPart-1) + "b",
	} {
		it := item.Item{}.With(
			item.Attribute{Name: "part", Value: item.String(part)},
			item.Attribute{Name: "whole", Value: item.String(strings.Repeat("a", 400_000-len(part)))},
		)
		for form, operand := range map[string]Expr{"an attribute": Attr("part"), "a constant": Const(item.String(part))} {
			terms := 0
			of := func(terms int) Expr {
				return New(Or, slices.Repeat([]Expr{New(Contains, Attr("whole"), operand)}, terms)...)
			}
			for CheckEffort(it, of(terms+1), Expr{}) == nil {
				terms++
			}
			// MaxEffort is counted as 40 ms. The slack covers the race detector, and the best of a few runs a busy machine.
			const most, runs = 4 * time.Second, 5
			took := time.Duration(math.MaxInt64)
			for run := 0; run < runs && took > most; run++ {
				began := time.Now()
				if of(terms).Holds(it) {
					t.Errorf("%s was found", name)
				}
				took = min(took, time.Since(began))
			}
			t.Logf("%d searches for %s, as %s, took %v", terms, name, form, took)
			if terms < 10 || took > most {
				t.Fatal("that is too few, or too long")
			}
		}
	}
}

// Each is the worst that was found for its operator. The slack covers the race detector, and the best of a few runs a busy machine.
func TestNoConditionCostsFarMoreThanItsEffortSays(t *testing.T) {
	as := func(n int, end string) item.Value { return item.String(strings.Repeat("a", n) + end) }
	two := func(a, b item.Value) item.Item {
		return item.Item{}.With(item.Attribute{Name: "a", Value: a}, item.Attribute{Name: "b", Value: b})
	}
	small, a, b := two(as(1, "b"), as(1, "c")), Attr("a"), Attr("b")
	list := item.List(slices.Repeat([]item.Value{item.String("")}, 100_000)...)
	for name, c := range map[string]struct {
		term  Expr
		times int
		it    item.Item
	}{
		"a long part":                {New(Contains, a, b), 10, two(as(270_000, ""), as(130_000, "asuxxtqd"))},
		"a short part":               {New(Contains, a, Const(as(shortPart-1, "b"))), 10, two(as(400_000, ""), as(1, ""))},
		"a search of a constant":     {New(Contains, Const(as(400_000, "")), a), 5, small},
		"a constant's elements":      {New(Contains, Const(list), a), 5, small},
		"the size of a constant":     {New(Eq, New(Size, Const(as(400_000, ""))), a), 5, small},
		"two constants":              {New(Gt, Const(as(400_000, "")), Const(as(400_000, ""))), 100, small},
		"two attributes":             {New(Eq, a, b), 1000, two(as(200_000, "a"), as(200_000, "b"))},
		"paths beside a long name":   {New(Exists, a), 4000, item.Item{}.With(item.Attribute{Name: strings.Repeat("z", 60_000), Value: as(1, "")})},
		"long names that are sorted": {New(Exists, Attr(strings.Repeat("z", 60_000))), 30, two(as(bindBytes, ""), as(1, ""))},
	} {
		condition, err := Load(New(Or, slices.Repeat([]Expr{c.term}, c.times)...).Compile())
		if err != nil || CheckEffort(c.it, condition, Expr{}) != nil {
			t.Fatalf("%s is rejected: %v", name, err)
		}
		const step, slack, runs = 10 * time.Nanosecond, 50, 10
		counted, took := time.Duration(condition.Effort(c.it))*step, time.Duration(math.MaxInt64)
		for run := 0; run < runs && took > slack*counted; run++ {
			began := time.Now()
			condition.Holds(c.it)
			took = min(took, time.Since(began))
		}
		t.Logf("%s is counted as %v, and took %v", name, counted, took)
		if took > slack*counted {
			t.Fail()
		}
	}
}

// A write that is counted as short may run beside 63 others, on every core.
func TestAnUpdatesEffortCountsItsCopies(t *testing.T) {
	const itemBytes, copies = 100_000, 50
	it := item.Item{}.With(item.Attribute{Name: "a", Value: item.String(strings.Repeat("a", itemBytes))})
	var actions []Expr
	for i := range copies {
		actions = append(actions, New(Set, Attr(string(rune('A'+i))+"copy"), Attr("a")))
	}
	if effort := WriteEffort(math.MaxInt32, it, nil, Expr{}, New(Actions, actions...)); effort < itemBytes*copies/copiedPerStep {
		t.Errorf("copying %d bytes is counted as %d steps", itemBytes*copies, effort)
	}
}

func TestALongPartIsFoundWhereverItIs(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		whole := bytes.Repeat([]byte("aab")[random.IntN(3):], 100)
		whole[random.IntN(len(whole))] = 'b'
		from := random.IntN(len(whole) - shortPart)
		part := bytes.Clone(whole[from : from+shortPart+1+random.IntN(len(whole)-from-shortPart)])
		part[random.IntN(len(part))] = "ab"[random.IntN(2)]
		if got := contains(whole, part); got != bytes.Contains(whole, part) {
			t.Fatalf("%s in %s: %t", part, whole, got)
		}
	}
}
