package item

import (
	"bytes"
	"encoding/json"
	"errors"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func mustParse(t testing.TB, text string) Item {
	t.Helper()
	it, err := ParseItem([]byte(text))
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return it
}

func nested(depth int) string {
	return `{"a":` + strings.Repeat(`{"L":[`, depth-1) + `{"N":"1"}` + strings.Repeat(`]}`, depth-1) + `}`
}

var everyType = `{"b":{"B":"AP8="},"bs":{"BS":["","AQ=="]},"e":{"S":""},"f":{"BOOL":false},"l":{"L":[{"NULL":true},{"L":[]}]},` +
	`"m":{"M":{"":{"M":{}},"t":{"BOOL":true}}},"n":{"N":"-0.015"},"ns":{"NS":["-1","2","10"]},"s":{"S":"é\"\\\u0001😀"},"ss":{"SS":["a","b"]}}`

func TestJSONIsMadeCanonical(t *testing.T) {
	long := strings.Repeat("x", 20000)
	for in, want := range map[string]string{
		everyType:        everyType,
		nested(MaxDepth): nested(MaxDepth),
		` { "b" : { "N" : "+01.50e1" } , "a":{"SS":["z","y"]} } `: `{"a":{"SS":["y","z"]},"b":{"N":"15"}}`,
		`{"a":{"N":"1"},"b":{"N":"2"},"a":{"N":"3"}}`:             `{"a":{"N":"3"},"b":{"N":"2"}}`,
		`{"a":{"S":null,"N":"-0","B":null}}`:                      `{"a":{"N":"0"}}`,
		`{"\u0061":{"S":"\ud83d\ude00\/\n"}}`:                     `{"a":{"S":"😀/\u000a"}}`,
		`{"m":{"M":{"z":{"S":"` + long + `"},"a":{"N":"1"}}}}`:    `{"m":{"M":{"a":{"N":"1"},"z":{"S":"` + long + `"}}}}`,
	} {
		if room := mustParse(t, in).JSONRoom(); room < len(want) && !strings.Contains(want, `\`) {
			t.Errorf("%s doesn't fit in %d bytes", want, room)
		}
		if got := mustParse(t, in).String(); got != want {
			t.Errorf("%.200s\n got %.200s\nwant %.200s", in, got, want)
		}
	}
}

// These bytes are on people's disks. If this test fails, the format needs a new version.
func TestBinaryFormIsStable(t *testing.T) {
	got := mustParse(t, `{"s":{"S":"hi"},"n":{"N":"-12.5"},"l":{"L":[{"BOOL":true},{"NULL":true}]},"m":{"M":{"x":{"NS":["0"]}}}}`)
	want := "\x01l\x09\x05\x07\x01\x01\x08\x00" + "\x01m\x0a\x06\x01x\x05\x02\x01\x02" + "\x01n\x02\x04\x01\x7c\xdc\x9f" + "\x01s\x01\x02hi"
	if string(got) != want {
		t.Errorf("got %q, want %q", []byte(got), want)
	}
}

func TestInvalidValuesAreRejected(t *testing.T) {
	for value, want := range map[string]string{
		`{}`:                        "AttributeValue is empty",
		`null`:                      "AttributeValue is empty",
		`{"X":"1"}`:                 "AttributeValue is empty",
		`{"S":"a","N":"1"}`:         "more than one datatypes",
		`{"NULL":false}`:            "must have the value of true",
		`{"SS":[]}`:                 "An string set  may not be empty",
		`{"NS":[]}`:                 "An number set  may not be empty",
		`{"BS":[]}`:                 "Binary sets should not be empty",
		`{"SS":["b","a","b"]}`:      "Input collection [b, a, b] contains duplicates.",
		`{"NS":["1","1.0"]}`:        "contains duplicates",
		`{"L":[{"BS":["",""]}]}`:    "contains duplicates",
		`{"N":"one"}`:               "cannot be converted to a numeric value: one",
		`{"M":` + nested(32) + `}`:  "Nesting Levels",
		`{"M":` + nested(1e5) + `}`: "Nesting Levels",
	} {
		_, err := ParseValue([]byte(value))
		if invalid, _ := errors.AsType[Invalid](err); !strings.Contains(string(invalid), want) {
			t.Errorf("%.50s: got %v, want %q", value, err, want)
		}
	}
	_, err := ParseExpressionValues([]byte(`{":a":{"N":"1"},":b":{"M":{"c":{"NS":[]}}}}`))
	if err == nil || !strings.HasSuffix(err.Error(), "for key :b") {
		t.Errorf("got %v, which should name :b", err)
	}
}

func TestMalformedJSONIsRejected(t *testing.T) {
	for _, text := range []string{
		``, `[]`, `{`, `{"a"}`, `{"a":"b"}`, `{"a":{"S":1}}`, `{"a":{"N":1}}`, `{"a":{"S":"x"},}`, `{"a":{"S":"x}}`,
		`{"a":{"S":"\q"}}`, "{\"a\":{\"S\":\"\n\"}}", `{"a":{"B":"!"}}`, `{"a":{"BOOL":"true"}}`, `{"a":{"L":{}}}`, `{}{}`, `{"a":{"S":"\`,
	} {
		_, err := ParseItem([]byte(text))
		if _, ok := errors.AsType[Malformed](err); !ok {
			t.Errorf("%s: got %v", text, err)
		}
	}
}

func TestSize(t *testing.T) {
	for value, want := range map[string]int{
		`{"S":"é"}`: 2, `{"B":"AAAA"}`: 3, `{"BOOL":false}`: 1, `{"NULL":true}`: 1,
		`{"N":"0"}`: 1, `{"N":"1"}`: 2, `{"N":"1e125"}`: 2, `{"N":"123456"}`: 4, `{"N":"3.14159"}`: 5, `{"N":"-1.5"}`: 4,
		`{"SS":["ab","c"]}`: 3, `{"NS":["1","22"]}`: 4,
		`{"L":[]}`: 3, `{"L":[{"S":"ab"},{"NULL":true}]}`: 8, `{"M":{"key":{"S":"ab"}}}`: 9,
	} {
		if got := mustParse(t, `{"name":`+value+`}`).Size(); got != len("name")+want {
			t.Errorf("%s counts as %d, want %d", value, got-len("name"), want)
		}
	}
	for size, want := range map[int][2]uint32{0: {1, 1}, 1024: {1, 1}, 1025: {2, 1}, 4097: {5, 2}} {
		if got := [2]uint32{WriteUnits(size), ReadUnits(size)}; got != want {
			t.Errorf("%d bytes cost %v units, want %v", size, got, want)
		}
	}
}

func TestValidate(t *testing.T) {
	sized := func(size int) Item { return Item{}.With(Attribute{"a", Binary(make([]byte, size-1))}) }
	if err := sized(MaxSize).Validate(); err != nil {
		t.Error(err)
	}
	if err := sized(MaxSize + 1).Validate(); err != ErrTooLarge {
		t.Errorf("a byte too many: %v", err)
	}
	if mustParse(t, `{"":{"N":"1"}}`).Validate() == nil {
		t.Error("an empty name passed")
	}
}

func TestWithActsLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var it Item
		model := map[string]map[string]string{}
		for range rapid.IntRange(1, 5).Draw(t, "rounds") {
			var changes []Attribute
			for _, name := range []string{"", "a", "aa", "b", "c"} {
				switch n := int64(rapid.IntRange(-2, 3).Draw(t, "change")); {
				case n > 0:
					changes, model[name] = append(changes, Attribute{name, Int(n)}), map[string]string{"N": Int(n).Text()}
				case n == 0:
					changes = append(changes, Attribute{Name: name})
					delete(model, name)
				}
			}
			it = it.With(changes...)
		}
		if want, _ := json.Marshal(model); it.String() != string(want) {
			t.Fatalf("got %s, want %s", it, want)
		}
	})
}

func TestSetsMerge(t *testing.T) {
	set := func(members func(bit int) bool) Value {
		var names []string
		for bit, name := range []string{"", "a", "ab", "b"} {
			if members(1 << bit) {
				names = append(names, name)
			}
		}
		text, _ := json.Marshal(map[string][]string{"SS": names})
		v, _ := ParseValue(text) // absent if it is empty
		return v
	}
	of := func(mask int) Value { return set(func(bit int) bool { return mask&bit != 0 }) }
	for a := 1; a < 16; a++ {
		for b := range 16 {
			if !Union(of(a), of(b)).Equal(of(a|b)) || !Difference(of(a), of(b)).Equal(of(a&^b)) {
				t.Errorf("%s and %s give %s and %s", of(a), of(b), Union(of(a), of(b)), Difference(of(a), of(b)))
			}
		}
	}
}

func FuzzParseItem(f *testing.F) {
	f.Add([]byte(everyType))
	f.Add([]byte(`{"b":{"NS":["1e3","-.5"]},"a":{"S":"\ud83d\u00e9 longer than a word"}}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		it, err := ParseItem(text)
		if err != nil {
			return
		}
		var before, after map[string]map[string]any
		if err := errors.Join(json.Unmarshal(text, &before), json.Unmarshal(it.AppendJSON(nil), &after)); err != nil {
			t.Fatalf("%q was accepted and became %s: %v", text, it, err)
		}
		for name, value := range before {
			if s := value["S"]; s != nil && !reflect.DeepEqual(s, after[name]["S"]) {
				t.Fatalf("the string %q became %q", s, after[name]["S"])
			}
		}
		if again := mustParse(t, it.String()); !bytes.Equal(again, it) || len(before) != len(after) {
			t.Fatalf("%q became %s and then %s", text, it, again)
		}
	})
}

func FuzzDamagedBytes(f *testing.F) {
	f.Add([]byte(mustParse(f, everyType)))
	f.Fuzz(func(t *testing.T, damaged []byte) {
		it := Item(damaged)
		_, _, _ = it.String(), it.Validate(), it.With(Attribute{"m", Int(1)})
		_, _ = Key(damaged).Name(), Key(damaged).Partition()
		for _, v := range it.All() {
			_, _ = Add(v, it.Get("n"))
			_, _ = v.Whole()
			_, _, _ = v.Depth(), v.Index(1), Union(v, it.Get("ss"))
		}
	})
}

// A player's session, of about 256 bytes.
var session = []byte(`{"pk":{"S":"player#00012345"},"level":{"N":"42"},"gold":{"N":"18250"},"online":{"BOOL":true},` +
	`"guild":{"S":"The Quarry"},"badges":{"SS":["first-win","marathon"]},"at":{"M":{"x":{"N":"12.5"},"y":{"N":"-3"}}},` +
	`"state":{"S":"` + strings.Repeat("0123456789", 16) + `"}}`)

func BenchmarkParseItem(b *testing.B) {
	for b.Loop() {
		_, _ = ParseItem(session)
	}
}

func BenchmarkAppendJSON(b *testing.B) {
	it, out := mustParse(b, string(session)), make([]byte, 0, len(session))
	for b.Loop() {
		it.AppendJSON(out)
	}
}

// BenchmarkTree is the usual way, for comparison: only as far as a tree, unchecked and not yet encoded.
func BenchmarkTree(b *testing.B) {
	type value struct {
		S, N *string
		BOOL *bool
		SS   []string
		M    map[string]value
	}
	for b.Loop() {
		var tree map[string]value
		_ = json.Unmarshal(session, &tree)
	}
}
