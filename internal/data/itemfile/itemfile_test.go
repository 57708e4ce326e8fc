package itemfile

import (
	"fmt"
	"strings"
	"testing"

	"heatsink/internal/data/item"
)

const everyType = `{"s":{"S":"a\"'\\\n\u0000é😀"},"n":{"N":"-1.5e-30"},"big":{"N":"12e100"},"b":{"B":"AAE/"},"none":{"B":""},"true":{"BOOL":false},"a b'":{"NULL":true},
	"$1":{"SS":["","x"]},"ns":{"NS":["0","2.5"]},"bs":{"BS":["AA=="]},"l":{"L":[{"M":{}},{"L":[]},{"S":"SS"},{"M":{"m":{"M":{"b":{"B":"AA=="}}}}}]}}`

func FuzzAnItemIsReadAsItWasWritten(f *testing.F) {
	f.Add(everyType)
	f.Fuzz(func(t *testing.T, text string) {
		it, err := item.ParseItem([]byte(text))
		if err != nil && text == everyType {
			t.Fatal(err)
		} else if err != nil || len(it) == 0 || item.CheckUnicode([]byte(text)) != nil {
			return
		}
		for line, parse := range map[string]func([]byte) (item.Item, error){
			string(AppendJSON(nil, Field{"Item", it})): ParseJSON, string(AppendIon(nil, "", Field{"Item", it})): ParseIon,
		} {
			if got, err := parse([]byte(strings.TrimSuffix(line, "\n"))); err != nil || string(got) != string(it) || strings.Count(line, "\n") != 1 {
				t.Errorf("%s was read as %v: %v", line, got, err)
			}
		}
	})
}

func FuzzIonIsReadOrRejected(f *testing.F) {
	want := map[string]string{
		`$ion_1_0 {Item:{A:$dynamodb_SS::["x","y"],Id:103.,'P c':6d2,N:$dynamodb_NS::[8.5,1],}}`:  `{"A":{"SS":["x","y"]},"Id":{"N":"103"},"N":{"NS":["1","8.5"]},"P c":{"N":"600"}}`,
		` { "Item" : { a : {{ AA== }} , b : "\xe9\ud83d\ude00\U0001F600\0" , c : null.string } }`: `{"a":{"B":"AA=="},"b":{"S":"é😀😀\u0000"},"c":{"NULL":true}}`,
		`$ion_1_0`:                             "only a marker",
		`{Record:{}}`:                          "full export",
		`{Item:{a:1.5e0}}`:                     "expected a string, decimal",
		`{Item:{a:2020-01-01T}}`:               "expected a string, decimal",
		`{Item:{a:other::[1]}}`:                "expected a string, decimal",
		`{Item:{a:'''long'''}}`:                "expected a string, decimal",
		`{Item:{a:$dynamodb_NS::["1"]}}`:       "set's type",
		`{Item:{a:"\q"}}`:                      "an escape",
		`{Item:{a:1.}} {Item:{a:2.}}`:          "end of the line",
		`{Item:{a:1. b:2.}}`:                   "a comma",
		`{Item:{a:"`:                           "closing quote",
		"\xe0\x01\x00\xea":                     "only Ion's text",
		`{Item:{a:` + strings.Repeat("[", 200): "less nesting",
	}
	for line := range want {
		f.Add(line)
	}
	f.Fuzz(func(t *testing.T, line string) {
		if it, err := ParseIon([]byte(line)); !strings.Contains(fmt.Sprint(it, err), want[line]) {
			t.Errorf("%s was read as %v: %v", line, it, err)
		}
	})
}

func TestACSVFileHasStringsAndTypedKeys(t *testing.T) {
	var got []string
	err := CSV{Delimiter: ';', KeyTypes: map[string]item.Type{"id": item.N}}.Each(strings.NewReader("\ufeffid;name\n1;\"a;\n\"\"b\"\n2;\nx;y\n3\n4;4"), func(line int64, it item.Item, wrong error) error {
		got = append(got, fmt.Sprint(line, " ", it, wrong != nil))
		return nil
	})
	want := `2 {"id":{"N":"1"},"name":{"S":"a;\u000a\"b"}} false|4 {"id":{"N":"2"}} false|5 {} true|6 {} true|7 {"id":{"N":"4"},"name":{"S":"4"}} false`
	if strings.Join(got, "|") != want || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAQuotedFieldKeepsItsLineEnds(t *testing.T) {
	var got []string
	err := CSV{Delimiter: ','}.Each(strings.NewReader("a,b\r\n\r\n\"1\r\n2\n3\r\r\n\",\"\n\r\n\"\r\nx\"y,\r\n\n\"4\n\",5\r\n"), func(_ int64, it item.Item, _ error) error {
		got = append(got, fmt.Sprint(it))
		return nil
	})
	want := `{"a":{"S":"1\u000d\u000a2\u000a3\u000d\u000d\u000a"},"b":{"S":"\u000a\u000d\u000a"}}|{}|{"a":{"S":"4\u000a"},"b":{"S":"5"}}`
	if strings.Join(got, "|") != want || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}
