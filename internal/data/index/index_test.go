package index

import (
	"bytes"
	"cmp"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/data/expr"
	"heatsink/internal/data/item"
)

func indexOn(kind item.Type) Index {
	table := item.Schema{Partition: item.KeyAttribute{Name: "p", Type: item.B}, Sort: item.KeyAttribute{Name: "s", Type: item.B}}
	return Partial("by-x", item.Schema{Partition: table.Partition, Sort: item.KeyAttribute{Name: "x", Type: kind}}, table, "kept")
}

func itemOf(p, s, x item.Value) item.Item {
	return item.Item{}.With(item.Attribute{Name: "p", Value: p}, item.Attribute{Name: "s", Value: s}, item.Attribute{Name: "x", Value: x})
}

// awkward values are prefixes of each other, and made of the bytes that escaping uses.
var awkward = rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 255}), 1, 3), item.Binary)

func anyValue(kind item.Type) *rapid.Generator[item.Value] {
	if kind == item.N {
		return rapid.Map(rapid.Int64Range(-1200, 1200), item.Int)
	}
	return awkward
}

func order(a, b item.Value) int {
	o, _ := a.Compare(b)
	return o
}

func TestEntriesSortByTheIndexsKeyAndThenByTheTables(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kind := rapid.SampledFrom([]item.Type{item.B, item.N}).Draw(t, "kind")
		x, p := indexOn(kind), awkward.Draw(t, "p")
		s1, s2, x1, x2 := awkward.Draw(t, "s1"), awkward.Draw(t, "s2"), anyValue(kind).Draw(t, "x1"), anyValue(kind).Draw(t, "x2")
		one, two := x.EntryKey(item.NewKey(p, s1), itemOf(p, s1, x1)), x.EntryKey(item.NewKey(p, s2), itemOf(p, s2, x2))
		if got, want := bytes.Compare(one, two), cmp.Or(order(x1, x2), order(s1, s2)); got != want {
			t.Fatalf("%x and %x compare as %d, and should as %d", one, two, got, want)
		}
		if got := ItemKey(one); !bytes.Equal(got, item.NewKey(p, s1)) {
			t.Fatalf("the entry %x leads to the item %x", one, got)
		}
		if got, err := x.KeyAt(x.Position(itemOf(p, s1, x1))); err != nil || !bytes.Equal(got, one) {
			t.Fatalf("the position of %x leads to %x: %v", one, got, err)
		}
	})
}

func TestARangeHoldsTheEntriesThatItsConditionSelects(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, p, other, s := indexOn(item.B), awkward.Draw(t, "p"), awkward.Draw(t, "other"), awkward.Draw(t, "s")
		condition := expr.New(expr.Eq, expr.Attr("p"), expr.Const(p))
		operands := []expr.Expr{expr.Attr("x"), expr.Const(awkward.Draw(t, "bound"))}
		if op := rapid.SampledFrom([]expr.Op{expr.And, expr.Eq, expr.Lt, expr.Le, expr.Gt, expr.Ge, expr.BeginsWith, expr.Between}).Draw(t, "op"); op != expr.And {
			if op == expr.Between {
				operands = append(operands, expr.Const(awkward.Draw(t, "upper")))
			}
			condition = expr.New(expr.And, condition, expr.New(op, operands...))
		}
		keys, err := expr.KeyRange(condition, x.Key)
		if err != nil {
			t.Fatal(err)
		}
		for _, partition := range []item.Value{p, other} {
			it := itemOf(partition, s, awkward.Draw(t, "x"))
			if got := Entries(keys).Contains(x.EntryKey(item.NewKey(partition, s), it)); got != condition.Holds(it) {
				t.Fatalf("whether the range holds %s is %v", it, got)
			}
		}
	})
}

func TestWhatAnIndexLetsIntoItsTable(t *testing.T) {
	key, partial := item.Binary([]byte("k")), indexOn(item.S)
	whole := Whole("by-x", partial.Key, partial.Table)
	large := item.Attribute{Name: "z", Value: item.Binary(make([]byte, item.MaxSize/2))}
	for _, c := range []struct {
		x           Index
		it          item.Item
		put, update string
	}{
		{partial, itemOf(key, key, item.Value{}), "", ""},
		{partial, itemOf(key, key, item.Int(1)), "Type mismatch for Index Key x Expected: S Actual: N IndexName: by-x", "Type mismatch"},
		{partial, itemOf(key, key, item.String("")), "IndexName: by-x, IndexKey: x", "The update expression attempted"},
		{partial, itemOf(key, key, item.String(strings.Repeat("x", 1024))), "", ""},
		{partial, itemOf(key, key, item.String(strings.Repeat("x", 1025))), "Actual Size: 1025 bytes", "Actual Size: 1025 bytes"},
		{partial, itemOf(key, key, item.String("x")).With(large), "", ""},
		{whole, itemOf(key, key, item.Value{}).With(large), "", ""},
		{whole, itemOf(key, key, item.String("x")).With(large), "Item size has exceeded", "Item size to update has exceeded"},
	} {
		for want, err := range map[*string]error{&c.put: CheckPut([]Index{c.x}, c.it), &c.update: CheckUpdated([]Index{c.x}, c.it)} {
			if (err == nil) != (*want == "") || err != nil && !strings.Contains(err.Error(), *want) {
				t.Errorf("%.80s: got %v, want %q", c.it, err, *want)
			}
		}
	}
}

func TestAGlobalEntrysKeyComesApartAgain(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x := indexOn(item.B)
		x.Global, x.Key = true, item.Schema{Partition: x.Key.Sort}
		if rapid.Bool().Draw(t, "sorted") {
			x.Key.Sort = x.Table.Partition
		}
		p, s, v := awkward.Draw(t, "p"), awkward.Draw(t, "s"), awkward.Draw(t, "x")
		entry := x.EntryKey(item.NewKey(p, s), itemOf(p, s, v))
		if key, order, rest := Cut(entry); !bytes.Equal(key, item.NewKey(v, item.Value{})) || len(order) == 0 || !bytes.Equal(rest, item.NewKey(p, s)) {
			t.Fatalf("%x comes apart as %x, %x and %x", entry, key, order, rest)
		}
		if got, err := x.KeyAt(x.Position(itemOf(p, s, v))); err != nil || !bytes.Equal(got, entry) {
			t.Fatalf("the position of %x leads to %x: %v", entry, got, err)
		}
	})
}
