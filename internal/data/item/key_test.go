package item

import (
	"bytes"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestKeysSortAndGroup(t *testing.T) {
	binary := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 3, 0xff}), 1, 3), Binary)
	rapid.Check(t, func(t *rapid.T) {
		sort := rapid.SampledFrom([]*rapid.Generator[Value]{binary, anyNumber()}).Draw(t, "type")
		p, q, x, y := binary.Draw(t, "p"), binary.Draw(t, "q"), sort.Draw(t, "x"), sort.Draw(t, "y")
		key := NewKey(p, x)
		if want, _ := x.Compare(y); bytes.Compare(key, NewKey(p, y)) != want {
			t.Fatal("keys don't sort as their sort keys do")
		}
		if key.Partition().Prefixed().Contains(NewKey(q, y)) != p.Equal(q) {
			t.Fatal("a partition key's range isn't exactly its keys")
		}
		if x.Type == B && key.Prefixed().Contains(NewKey(p, y)) != bytes.HasPrefix(y.Bytes(), x.Bytes()) {
			t.Fatal("a prefix's range isn't exactly its keys")
		}
		schema := Schema{KeyAttribute{"z", B}, KeyAttribute{"a", x.Type}}
		if again, err := schema.Key(schema.Attributes(key)); err != nil || !bytes.Equal(again, key) {
			t.Fatalf("%x came back as %x, %v", key, again, err)
		}
	})
}

func TestKeysAreChecked(t *testing.T) {
	schema := Schema{KeyAttribute{"p", S}, KeyAttribute{"s", S}}
	key := func(partition, sort int) string {
		return `{"p":{"S":"` + strings.Repeat("x", partition) + `"},"s":{"S":"` + strings.Repeat("x", sort) + `"}}`
	}
	for _, c := range []struct{ text, asKey, asItem string }{
		{key(2048, 1024), "", ""},
		{key(2049, 1), "Size of hashkey", "Size of hashkey"},
		{key(1, 1025), "range keys", "range keys"},
		{key(1, 0), "empty string value. Key: s", "empty string value. Key: s"},
		{`{"p":{"S":"x"}}`, "does not match", "Missing the key s"},
		{`{"p":{"N":"1"},"s":{"S":"x"}}`, "does not match", "key p expected: S actual: N"},
		{`{"p":{"S":"x"},"s":{"S":"x"},"more":{"N":"1"}}`, "does not match", ""},
	} {
		check := func(encode func(Item) (Key, error), want string) {
			if _, err := encode(mustParse(t, c.text)); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
				t.Errorf("%.60s: got %v, want %q", c.text, err, want)
			}
		}
		check(schema.Key, c.asKey)
		check(schema.KeyOfItem, c.asItem)
	}
}
