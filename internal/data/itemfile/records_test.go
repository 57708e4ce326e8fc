package itemfile

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"heatsink/internal/data/item"
)

type reader func(io.Reader, func(int64, item.Item, error) error) error

func itemsOf(parse func([]byte) (item.Item, error)) reader {
	return func(r io.Reader, take func(int64, item.Item, error) error) error { return EachItem(r, parse, take) }
}

// outline gives LINE:ID for each item, LINE:? for each error, and then the failure. It must not depend on how the bytes arrive.
func outline(t *testing.T, read reader, file string) string {
	t.Helper()
	var outlines []string
	for _, r := range []io.Reader{strings.NewReader(file), iotest.OneByteReader(strings.NewReader(file))} {
		var words []string
		err := read(r, func(line int64, it item.Item, wrong error) error {
			id := "?"
			if wrong == nil {
				id = it.Get("id").Text()
			}
			words = append(words, fmt.Sprint(line, ":", id))
			return nil
		})
		if err != nil {
			words = append(words, "FAILED "+err.Error())
		}
		outlines = append(outlines, strings.Join(words, " "))
	}
	if outlines[0] != outlines[1] {
		t.Errorf("%q gives %q at once, and %q by the byte", file, outlines[0], outlines[1])
	}
	return outlines[0]
}

func wantOutlines(t *testing.T, read reader, want map[string]string) {
	t.Helper()
	for file, want := range want {
		if got := outline(t, read, file); got != want && !(strings.Contains(want, "FAILED") && strings.HasPrefix(got, want)) {
			t.Errorf("%.200q gives %.200q, and not %q", file, got, want)
		}
	}
}

// D1036.
func TestEachItemIsReadOrCountedOrTheFileFails(t *testing.T) {
	const a, b = `{"Item":{"id":{"S":"a"}}}`, `{"Item":{"id":{"S":"b"},"Item":{"S":"}\"}{'\\"}}}`
	wantOutlines(t, itemsOf(ParseJSON), map[string]string{
		a + b + " " + a:                          "1:a 1:b 1:a",
		a + "\r" + b + "\r\r" + a + "\r":         "1:a 2:b 4:a",
		a + "\r\n\r\n" + b + "\r\n":              "1:a 3:b",
		a + "\n\ufeff" + b + "\ufeff" + a:        "1:a 2:b 2:a",
		a[:9] + "\n" + b:                         "1:? 2:b",
		"junk\n" + a + `{"Item":{"Item":1}}` + b: "1:? 2:a 2:? 2:b",
		a + `,"more":{"S":"c"}}}` + "\n" + b:     "1:? 2:b",
		a + "\n" + a[:9] + a + a:                 "1:a FAILED line 2 has several items",
		a[:len(a)-1] + "," + b[1:]:               "FAILED line 1 has several items",
		a[:len(a)-1] + `,"item":{}}`:             "FAILED line 1 has several items",
		a + "," + a:                              "FAILED line 1 has several items",
		"[" + a + a + "]":                        "FAILED line 1 has several items",
	})
	const ion = `$ion_1_0 {Item:{id:"a",'}':{{AA==}}}}`
	wantOutlines(t, itemsOf(ParseIon), map[string]string{
		ion + ion + `{Item:{id:"b"}}`:      "1:a 1:a 1:b",
		"$ion_1_0\n" + ion + "\r" + ion:    "2:a 3:a",
		`{Item:{id:"b"` + ion + "\n" + ion: "FAILED line 1 has several items",
	})
}

func TestItemsThatShareALineMayBeLongerThanOneRecord(t *testing.T) {
	record, n := `{"Item":{"id":{"S":"`+strings.Repeat("x", 100_000)+`"}}}`, 0
	want := MaxLine/len(record) + 2
	if err := EachRecord(strings.NewReader(strings.Repeat(record, want)), func(int64, []byte) error { n++; return nil }); n != want || err != nil {
		t.Errorf("%d of %d were read: %v", n, want, err)
	}
}

// D1033, D1034 and D1035.
func TestEachRowIsReadOrCountedOrTheFileFails(t *testing.T) {
	var zipped bytes.Buffer
	zip := gzip.NewWriter(&zipped)
	if _, err := io.WriteString(zip, "id,n\n1,2\n"); err != nil || zip.Close() != nil {
		t.Fatal(err)
	}
	wantOutlines(t, CSV{Delimiter: ',', Keys: []string{"id"}}.Each, map[string]string{
		"":                               "",
		"\xff\xfei\x00d\x00\n\x00a\x00":  "2:a",
		"\xff\xfei\x00d\x00\n\x00a\x00b": "FAILED line 2: it has bytes that are not UTF-8",
		"\xff\xfei\x00d\x00\n\x00a\x00\x3d\xd8\n\x00": "FAILED line 2: it has bytes that are not UTF-8",
		"id,n\n":                           "",
		"n,id\r1,a\r\"2\r\",b\r\r3,c\r":    "2:a 3:b 6:c",
		"n,id\r\r\n1,a\r\r\n2,b\r\r\n":     "2:a 3:b",
		"n,id\n1,a\rb\n2,c":                "2:a\rb 3:c",
		"n,id\n1,a\n\ufeff\"n\",id\r2,b\r": "2:a 4:b",
		"n,id\n1,a\nn,id\n2,b\n":           "2:a 3:? 4:b",
		"n,id\n1,a\"\n\"2\"x,b\n3\n4,c":    "2:? 3:? 4:? 5:c",
		"n,id\n1,a\n\ufeffid,n\nb,2\n":     "2:a FAILED line 3: another file begins here",
		"n,id\n1,a\n\"2,b\n3,c\n":          "2:a FAILED line 3: a quote is never closed",
		"n,id\n\"1,a\n2,b\n\"3\",c\n4,d\n": "FAILED line 2: a broken record spans several lines",
		"n,id\n1,a\r2,b\r3,c\n":            "FAILED line 2: a broken record spans several lines",
		"id\na\nb\rc\rd\n":                 "2:a FAILED line 3: a carriage return may end a line",
		"id\r\n\"a\rb\"\nc\r":              "2:a\rb 3:c",
		"n;id\n1;a\n":                      `FAILED line 1: the header "n;id" doesn't name the table's key "id"`,
		"1,a\n":                            `FAILED line 1: the header "1,a" doesn't name`,
		zipped.String():                    "FAILED line 1: the header is not text",
	})
}

func FuzzARowIsReadAsItWasWritten(f *testing.F) {
	f.Add("a,\"b\"\n", " c\r\n\r")
	f.Fuzz(func(t *testing.T, first, second string) {
		var file bytes.Buffer
		want := []string{"x" + first, second}
		if err := csv.NewWriter(&file).WriteAll([][]string{want, want}); err != nil {
			t.Fatal(err)
		}
		records := newCSVReader(&file, ',')
		for range 2 {
			if got, err := records.next(); err != nil || got.wrong != nil || !slices.Equal(got.fields, want) {
				t.Errorf("%q was read as %v: %v", want, got, err)
			}
		}
	})
}

// H1103.
func TestTheItemWithTheLongestTextIsReadAgain(t *testing.T) {
	it, err := item.ParseItem([]byte(`{"id":{"S":"a"},"l":{"L":[` + strings.Repeat(`{"N":"1E-130"},`, 130_000) + `{"N":"1"}]}}`))
	if err != nil || it.Validate() != nil {
		t.Fatal(err, it.Validate())
	}
	read := 0
	err = EachRecord(bytes.NewReader(AppendJSON(nil, Field{"Item", it})), func(int64, []byte) error { read++; return nil })
	if read != 1 || err != nil {
		t.Errorf("%d items were read: %v", read, err)
	}
}
