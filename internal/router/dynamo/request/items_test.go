package request

import (
	"strings"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// BenchmarkDecoding times a body's way to a request, with the calls that "bench peak" sends.
func BenchmarkDecoding(b *testing.B) {
	schema := item.Schema{Partition: item.KeyAttribute{Name: "pk", Type: item.S}}
	key, data := `"pk":{"S":"player-000123"}`, `{"S":"`+strings.Repeat("x", 230)+`"}`
	write := func(kind wire.Write_Kind) func(*Params) (*wire.Request, error) {
		return func(p *Params) (*wire.Request, error) {
			p.PartitionKey(KeyParam(kind), "pk")
			w, err := p.Write(kind)
			if err != nil {
				return nil, err
			}
			return w.Compile(schema, nil)
		}
	}
	for _, c := range []struct {
		name, body string
		compile    func(*Params) (*wire.Request, error)
	}{
		{"get", `"ConsistentRead":true,"Key":{` + key + `}`, func(p *Params) (*wire.Request, error) {
			p.PartitionKey("Key", "pk")
			get, err := p.Get()
			if err != nil {
				return nil, err
			}
			return get.Compile(schema, get.Key)
		}},
		{"put", `"Item":{"data":` + data + `,` + key + `}`, write(wire.Write_PUT)},
		{"update", `"UpdateExpression":"SET #d = :data, best = if_not_exists(best, :points) ADD games :one, score :points",` +
			`"ConditionExpression":"attribute_exists(pk) AND (attribute_not_exists(games) OR games >= :one)","ExpressionAttributeNames":{"#d":"data"},` +
			`"ExpressionAttributeValues":{":one":{"N":"1"},":points":{"N":"25"},":data":` + data + `},"Key":{` + key + `}`, write(wire.Write_UPDATE)},
	} {
		b.Run(c.name, func(b *testing.B) {
			var p Params
			body := []byte(`{"TableName":"players",` + c.body + `}`)
			for b.ReportAllocs(); b.Loop(); {
				if err := p.Read(body); err != nil || p.PlainTableName() == nil || p.Work() == 0 {
					b.Fatal(err)
				}
				if _, err := c.compile(&p); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
