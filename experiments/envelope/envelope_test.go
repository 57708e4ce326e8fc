// Package envelope times ways to find the table and the partition key of a PutItem
// without decoding its item. Run: go test -bench . -benchmem
package envelope

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/bytedance/sonic"
	"github.com/go-faster/jx"
)

type rawRequest struct {
	TableName string
	Item      map[string]json.RawMessage
}

type value struct{ S, N *string }

type wholeRequest struct {
	TableName string
	Item      map[string]value
}

func raw(unmarshal func([]byte, any) error) func([]byte) bool {
	return func(body []byte) bool {
		var r rawRequest
		return unmarshal(body, &r) == nil && r.TableName != "" && r.Item["pk"] != nil
	}
}

func whole(unmarshal func([]byte, any) error) func([]byte) bool {
	return func(body []byte) bool {
		var r wholeRequest
		return unmarshal(body, &r) == nil && r.TableName != "" && r.Item["pk"].S != nil
	}
}

func member(object []byte, want string) (found []byte, count int) {
	var d jx.Decoder
	d.ResetBytes(object)
	d.ObjBytes(func(d *jx.Decoder, name []byte) error {
		text, err := d.Raw()
		if count++; string(name) == want {
			found = text
		}
		return err
	})
	return found, count
}

func skipping(body []byte) bool {
	item, count := member(body, "Item")
	key, _ := member(item, "pk")
	return count == 2 && key != nil
}

func BenchmarkFindKey(b *testing.B) {
	for _, attributes := range []int{4, 64} {
		var fields strings.Builder
		for i := range attributes {
			fmt.Fprintf(&fields, `"field%d":{"S":"%s"},`, i, strings.Repeat("x", 56))
		}
		body := []byte(`{"Item":{` + fields.String() + `"pk":{"S":"player-4711"}},"TableName":"players"}`)
		for _, way := range []struct {
			name string
			find func([]byte) bool
		}{
			{"std-whole", whole(json.Unmarshal)},
			{"std-raw", raw(json.Unmarshal)},
			{"sonic-whole", whole(sonic.Unmarshal)},
			{"sonic-raw", raw(sonic.Unmarshal)},
			{"jx-skip", skipping},
		} {
			b.Run(fmt.Sprintf("%dB/%s", len(body), way.name), func(b *testing.B) {
				for b.Loop() {
					if !way.find(body) {
						b.Fatal("no key")
					}
				}
			})
		}
	}
}
