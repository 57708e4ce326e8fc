package expr

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"heatsink/internal/data/item"
)

func mustItem(text string) item.Item {
	it, err := item.ParseItem([]byte(text))
	if err != nil {
		panic(fmt.Sprint(text, err))
	}
	return it
}

var (
	player = mustItem(`{"n":{"N":"2"},"s":{"S":"ab😀"},"b":{"B":"AQID"},"ss":{"SS":["a","b"]},"ns":{"NS":["1"]},"a.b":{"BOOL":true},
		"l":{"L":[{"N":"1"},{"S":"a"},{"M":{"x":{"N":"1"},"y":{"N":"2"}}}]},"m":{"M":{"x":{"N":"1"},"y":{"L":[]}}}}`)
	names  = map[string]string{"#dot": "a.b", "#n": "n"}
	values = mustItem(`{":1":{"N":"1"},":2":{"N":"2.0"},":3":{"N":"3"},":4":{"N":"4"},":10":{"N":"10"},":tiny":{"N":"1e-40"},
		":a":{"S":"a"},":SS":{"S":"SS"},":b":{"B":"Ag=="},":true":{"BOOL":true},
		":ba":{"SS":["b","a"]},":bc":{"SS":["b","c"]},":list":{"L":[{"N":"9"}]}}`)
)

func newParser() *Parser {
	p, err := NewParser(names, values)
	if err != nil {
		panic(err)
	}
	return p
}

// shipped returns the expression as a node gets it.
func shipped(t *testing.T, e Expr, err error) Expr {
	t.Helper()
	if err == nil {
		e, err = Load(e.Compile())
	}
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func wantInvalid(t *testing.T, text string, err error, want string) {
	t.Helper()
	if invalid, _ := errors.AsType[item.Invalid](err); !strings.Contains(string(invalid), want) {
		t.Errorf("%.60s\n got %v\nwant %s", text, err, want)
	}
}

func TestConditions(t *testing.T) {
	for want, texts := range map[bool][]string{
		true: {
			"n = :2", "#n<:10", ":1 < n", "n <= :2", "n >= :2", "n <> :a", "gone <> :1", "s > :a", "b < :b", "ss = :ba", "#dot = :true",
			"n between :1 AND :2", "n IN (:a, gone, :2)", "l[2].x = m.x", "(n) = (:2)",
			"attribute_exists(m.y)", "attribute_not_exists(m.y[0])", "attribute_not_exists(n.x)", "attribute_type(ss, :SS)",
			"begins_with(s, :a)", "contains(s, :a)", "contains(b, :b)", "contains(ns, :1)", "contains(l, :a)",
			"size(s) = :4", "size(b) = :3", "size(l) = :3", "size(m) = size(ss)",
			"n = :2 OR n = :1 AND n = :3", "NOT n = :1 AND n = :2", "not not n = :2", "(n = :1 OR (n = :2))", "((n = :2) AND (n = :2))",
		},
		false: {
			"n = :1", "n < :2", "n > :2", "n <> :2", "gone = :1", "gone = lost", "gone < :1", "n < :a", "n >= :a", "l <= m", "a.b = :true",
			"n BETWEEN :3 AND :4", "gone IN (lost)", "attribute_exists(l[3])", "attribute_exists(ss[0])", "attribute_type(s, :SS)",
			"begins_with(b, :b)", "begins_with(n, m.x)", "contains(n, :2)", "contains(ss, :ba)", "size(n) > :1", "size(gone) < :1",
			"(n = :2 OR n = :1) AND n = :3", "NOT n = :2 AND n = :1",
		},
	} {
		for _, text := range texts {
			t.Run(text, func(t *testing.T) {
				if e, err := newParser().Condition("C", text); shipped(t, e, err).Holds(player) != want {
					t.Errorf("want %v", want)
				}
			})
		}
	}
}

func TestBadConditions(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     "Invalid C: The expression can not be empty;",
		"!!":                                   `Syntax error; token: "!", near: "!!"`,
		"n":                                    `Syntax error; token: "<EOF>", near: "n"`,
		"n = :1 :2 OR":                         `Syntax error; token: ":2", near: ":1 :2 OR"`,
		"n AND n = :1":                         `token: "AND"`,
		"status = ":                            "Syntax error",
		"l[-1] = :1":                           "Syntax error",
		"m.Status = :1":                        "reserved keyword: Status",
		"#x = :1":                              "attribute name: #x",
		"n = :x":                               "attribute value: :x",
		"((n = :1))":                           "redundant parentheses",
		"l[99999999999] = :1":                  "List index is not within",
		"SIZE(n) = :1":                         "Invalid function name; function: SIZE",
		"size(n)":                              "used this way in an expression; function: size",
		"contains(s, :a) = :true":              "used this way in an expression; function: contains",
		"if_not_exists(n, :1) = :1":            "not allowed in a condition expression",
		"contains(s)":                          "number of operands: 1",
		"attribute_exists(:a)":                 "requires a document path",
		"attribute_type(n, :a)":                "Invalid attribute type name found; type: a",
		"begins_with(s, :1)":                   "begins_with, operand type: N",
		"n < :true":                            "<, operand type: BOOL",
		"n = #n":                               "first operand: [n]",
		"n BETWEEN :2 AND :1":                  "lower bound operand: AttributeValue: {N:2}",
		"n BETWEEN :1 AND :a":                  "same data type",
		strings.Repeat("(", 4096):              "Syntax error",
		strings.Repeat(" ", 4097):              "expression size: 4097",
		strings.Repeat("a.", 32) + "a=:1":      "nesting levels: 33",
		strings.Repeat("NOT ", 300) + "n = :1": "operator count: 301",
		"n IN (" + strings.Repeat(":1,", 100) + ":1)": "number of operands: 101",
	} {
		_, err := newParser().Condition("C", text)
		wantInvalid(t, text, err, want)
	}
}

func TestTheDeepestConditionLoads(t *testing.T) {
	e, err := newParser().Condition("C", strings.Repeat("NOT ", maxOperators-1)+"n = :1")
	if !shipped(t, e, err).Holds(player) {
		t.Error("an odd number of NOTs should make it hold")
	}
}

func TestPlaceholders(t *testing.T) {
	p, _ := NewParser(names, mustItem(`{":a":{"N":"1"},":b":{"N":"1"}}`))
	_, _ = p.Condition("C", "#n = :a")
	wantInvalid(t, "names", p.Finish(), "ExpressionAttributeNames unused in expressions: keys: {#dot}")
	_, _ = p.Projection("#dot")
	wantInvalid(t, "values", p.Finish(), "ExpressionAttributeValues unused in expressions: keys: {:b}")
	_, _ = p.Update("SET x = :b")
	if err := p.Finish(); err != nil {
		t.Error(err)
	}
	_, err := NewParser(map[string]string{"n": "n"}, nil)
	wantInvalid(t, "no mark", err, `Syntax error; key: "n"`)
	_, err = NewParser(map[string]string{"#n": ""}, nil)
	wantInvalid(t, "no name", err, "Empty attribute name")
}

// These bytes are in logs, and their digests in request ID records. They may not change.
func TestCompiledFormIsStable(t *testing.T) {
	e, _ := newParser().Update("SET l[2] = #n + :1")
	if got, want := string(e.Compile()), "\x30\x01\x31\x02\x01\x02\x01l\x00\x02\x06\x02\x01\x01\x01n\x02\x02\x03\x03\x82\x20"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

// changed returns the player with these attributes replaced, or removed if they are null.
func changed(changes string) item.Item {
	var all, replaced map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(player.AppendJSON(nil), &all), json.Unmarshal([]byte(changes), &replaced)); err != nil {
		panic(err)
	}
	maps.Copy(all, replaced)
	maps.DeleteFunc(all, func(_ string, v json.RawMessage) bool { return string(v) == "null" })
	text, _ := json.Marshal(all)
	return mustItem(string(text))
}

func TestUpdates(t *testing.T) {
	for text, want := range map[string]string{
		"SET n = n - :3":                                              `{"n":{"N":"-1"}}`,
		"set n = ns, ns = n":                                          `{"n":{"NS":["1"]},"ns":{"N":"2"}}`,
		"SET z = if_not_exists(z, :1) + (n + :1)":                     `{"z":{"N":"4"}}`,
		"SET z = if_not_exists(n, gone)":                              `{"z":{"N":"2"}}`,
		"SET m.y = list_append(:list, m.y), m.a=n":                    `{"m":{"M":{"a":{"N":"2"},"x":{"N":"1"},"y":{"L":[{"N":"9"}]}}}}`,
		"REMOVE l[2], l[0], l[7], gone, m.gone":                       `{"l":{"L":[{"S":"a"}]}}`,
		"SET l[9] = :4, l[5] = :3, l[2] = :2 REMOVE l[0], l[1], l[3]": `{"l":{"L":[{"N":"2"},{"N":"3"},{"N":"4"}]}}`,
		"REMOVE l[1], l[2].x, #dot":                                   `{"l":{"L":[{"N":"1"},{"M":{"y":{"N":"2"}}}]},"a.b":null}`,
		"ADD n :10, z :3, ss :bc, zz :bc":                             `{"n":{"N":"12"},"z":{"N":"3"},"ss":{"SS":["a","b","c"]},"zz":{"SS":["b","c"]}}`,
		"DELETE ss :bc, gone :bc":                                     `{"ss":{"SS":["a"]}}`,
		"DELETE ss :ba":                                               `{"ss":null}`,
	} {
		t.Run(text, func(t *testing.T) {
			e, err := newParser().Update(text)
			if got, err := shipped(t, e, err).Apply(player); err != nil || !bytes.Equal(got, changed(want)) {
				t.Errorf("got %s, %v\nwant %s", got, err, changed(want))
			}
		})
	}
}

func TestBadUpdates(t *testing.T) {
	subject := player.With(
		item.Attribute{Name: "big", Value: item.List(item.Binary(make([]byte, item.MaxSize/2)))},
		item.Attribute{Name: "deep", Value: mustItem(`{"a":` + strings.Repeat(`{"L":[`, 32) + strings.Repeat(`]}`, 32) + `}`).Get("a")},
	)
	for text, want := range map[string]string{
		"INVALID SYNTAX HERE":           `Syntax error; token: "INVALID", near: "INVALID SYNTAX"`,
		"SET n = :1 + :1 + :1":          `token: "+"`,
		"ADD n m":                       `token: "m"`,
		"SET n = :1 SET s = :1":         `The "SET" section can only be used once`,
		"SET m.x = :1, n = :1 REMOVE m": "overlap with each other; must remove or rewrite one of these paths; path one: [m, x], path two: [m]",
		"REMOVE l[0], l.x":              "conflict with each other; must remove or rewrite one of these paths; path one: [l, [0]]",
		"SET n = size(s)":               "not allowed in an update expression",
		"SET n = n + :a":                "+, operand type: S",
		"ADD s :a":                      "operator: ADD, operand type: STRING",
		"DELETE ns :1":                  "operator: DELETE, operand type: NUMBER",
		"SET pk.x = :1":                 "Cannot update attribute pk",
		"SET n = gone + :1":             string(errMissingOperand),
		"SET n = s + :1":                string(errOperandType),
		"SET l = list_append(l, ss)":    string(errOperandType),
		"ADD ns :bc":                    string(errOperandType),
		"DELETE n :bc":                  string(errOperandType),
		"SET gone.x = :1":               string(errPath),
		"SET m[0] = :1":                 string(errPath),
		"REMOVE l[5].x":                 string(errPath),
		"ADD n :tiny":                   "38 significant digits",
		"SET m.x = deep":                string(item.ErrTooDeep),
		"SET z = big":                   string(ErrTooLarge),
		"SET z = " + strings.Repeat("list_append(big,if_not_exists(z,", 100) + "big" + strings.Repeat("))", 100): string(ErrTooLarge),
	} {
		e, err := newParser().Update(text)
		if err == nil {
			err = CheckUpdate(e, item.Schema{Partition: item.KeyAttribute{Name: "pk", Type: item.S}})
		}
		if err == nil {
			_, err = e.Apply(subject)
		}
		wantInvalid(t, text, err, want)
	}
}

func TestEffortCountsWhatReadsAWholeString(t *testing.T) {
	long := item.Item{}.With(item.Attribute{Name: "s", Value: item.String(strings.Repeat("a", item.MaxSize-1))})
	for term, slow := range map[string]bool{"s = :a": false, "contains(s, :a)": true, "size(s) = :1": true} {
		for times, tooMany := range map[int]bool{10: false, 100: slow} {
			e, err := newParser().Condition("C", term+strings.Repeat(" OR "+term, times-1))
			if err := CheckEffort(long, shipped(t, e, err), Expr{}); (err != nil) != tooMany {
				t.Errorf("%d times %s: %v", times, term, err)
			}
		}
	}
}

func TestProjections(t *testing.T) {
	for text, want := range map[string]string{
		"n, #dot, gone":           `{"n":{"N":"2"},"a.b":{"BOOL":true}}`,
		"l[2].y, l[0], l[9], m.x": `{"l":{"L":[{"N":"1"},{"M":{"y":{"N":"2"}}}]},"m":{"M":{"x":{"N":"1"}}}}`,
		"m.gone, n.x, ss[0]":      `{}`,
	} {
		p, err := newParser().Projection(text)
		if got := p.Apply(player); err != nil || !bytes.Equal(got, mustItem(want)) {
			t.Errorf("%s: got %s, %v", text, got, err)
		}
	}
	_, err := newParser().Projection("n, s, #n")
	wantInvalid(t, "twice", err, "overlap")
	p, _ := newParser().Projection("m[0]")
	if got := p.Apply(mustItem(`{"m":{"M":{"":{"N":"1"}}}}`)); len(got) > 0 {
		t.Errorf("an empty name was taken for an index: %s", got)
	}
}

// BenchmarkWorstProjection asks the widest item for the most names that a request can hold.
func BenchmarkWorstProjection(b *testing.B) {
	var attributes []item.Attribute
	var absent []string
	for i := range 60_000 {
		attributes = append(attributes, item.Attribute{Name: fmt.Sprintf("%04x", i), Value: item.Int(1)})
		absent = append(absent, fmt.Sprint("z", i))
	}
	wide, p := item.Item{}.With(attributes...), Names(absent[:4096]...)
	for b.Loop() {
		p.Apply(wide)
	}
}

func TestKeyRangesSelectWhatTheirConditionsHoldFor(t *testing.T) {
	schema := item.Schema{Partition: item.KeyAttribute{Name: "p", Type: item.N}, Sort: item.KeyAttribute{Name: "s", Type: item.S}}
	for _, sort := range []string{
		"", "s = :a", "s < :a", "s <= :a", "s > :a", "s >= :a", ":a < s", ":a >= s", "begins_with(s, :a)", "(s BETWEEN :SS AND :a)",
	} {
		e, err := newParser().Condition("K", strings.TrimPrefix(sort+" AND p = :1", " AND "))
		keys, err := KeyRange(shipped(t, e, err), schema)
		if err != nil {
			t.Fatal(sort, err)
		}
		for _, p := range []int64{0, 1, 10, 11} {
			for _, s := range []string{"\x00", "S", "SS", "T", "a", "a\x00", "aé", "b"} {
				key := item.NewKey(item.Int(p), item.String(s))
				if keys.Contains(key) != e.Holds(schema.Attributes(key)) {
					t.Errorf("%q is wrong about %s", sort, schema.Attributes(key))
				}
			}
		}
	}
	for text, want := range map[string]string{
		"s = :a":                       "missed key schema element: p",
		"p = :1 AND n = :1":            "missed key schema element: s",
		"p > :1":                       "not supported",
		"p = :a":                       "does not match schema type",
		"p = :1 OR s = :a":             "Invalid operator used in KeyConditionExpression: OR",
		"p = :1 AND s <> :a":           "Invalid operator used in KeyConditionExpression: <>",
		"p = :1 AND s > :a AND s < :a": "one condition per key",
		"p = s":                        "Multiple attribute names",
		":1 = :1":                      "No key attribute",
		"p.x = :1":                     "nested attributes",
		"size(p) = :1":                 "nested operations",
	} {
		e, err := newParser().Condition("K", text)
		_, err = KeyRange(shipped(t, e, err), schema)
		wantInvalid(t, text, err, want)
	}
}

// exercise runs an expression in every way, as if nobody had checked which kind it is.
func exercise(e Expr, it item.Item) (item.Item, error) {
	schema := item.Schema{Partition: item.KeyAttribute{Name: "n", Type: item.N}, Sort: item.KeyAttribute{Name: "s", Type: item.S}}
	_, _ = KeyRange(e, schema)
	_, _, _ = e.Holds(it), CheckUpdate(e, schema), e.Touched().Apply(it)
	return e.Apply(it)
}

var seeds = []string{
	"n = :1 AND (s BETWEEN :SS AND :a OR NOT contains(l[2].x, :b)) AND size(#dot) IN (:1, :2)",
	"n = :1 AND begins_with(s, :a)",
	"SET l[1] = list_append(if_not_exists(m.y, :list), l), n = n - :1 REMOVE l[2].x ADD ns :1 DELETE ss :bc",
	"l[0], m.x, #n",
}

func FuzzParse(f *testing.F) {
	for _, seed := range seeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if p, err := newParser().Projection(text); err == nil {
			p.Apply(player)
		}
		if e, err := newParser().Condition("C", text); err == nil {
			_, _ = exercise(shipped(t, e, nil), player)
		}
		if e, err := newParser().Update(text); err == nil {
			got, err := exercise(shipped(t, e, nil), player)
			if err == nil && !bytes.Equal(got, mustItem(got.String())) {
				t.Fatalf("the result %s is not canonical", got)
			}
		}
	})
}

func FuzzLoad(f *testing.F) {
	for _, seed := range seeds {
		condition, _ := newParser().Condition("C", seed)
		update, _ := newParser().Update(seed)
		f.Add(append(condition.Compile(), update.Compile()...), []byte(player))
	}
	f.Fuzz(func(t *testing.T, compiled, damaged []byte) {
		if e, err := Load(compiled); err == nil {
			_, _ = exercise(e, damaged)
		}
	})
}
