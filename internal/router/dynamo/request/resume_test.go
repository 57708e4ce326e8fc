package request

import (
	"math"
	"strconv"
	"testing"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestAScanResumesThoughAMapperKeepsOnlyTheKeyAttributes(t *testing.T) {
	seed := keyspace.Seed{7}
	start := func(key item.Item, schema item.Schema) (Cursor, error) {
		return (&Page{kind: wire.Request_SCAN, segment: keyspace.All, startKey: key}).Start(schema, seed)
	}
	for _, typ := range []item.Type{item.S, item.N, item.B} {
		for _, sort := range []item.KeyAttribute{{}, {Name: "sk", Type: typ}} {
			for _, hash := range []uint64{0, 1 << 62, math.MaxUint64} {
				schema := item.Schema{Partition: item.KeyAttribute{Name: "pk", Type: typ}, Sort: sort}
				whole := ResumeKey(hash, schema, seed)
				key, err := schema.KeyOfItem(whole)
				if err != nil {
					t.Fatalf("%v: %v", schema, err)
				}
				for _, back := range []item.Item{whole, schema.Attributes(key)} {
					if c, err := start(back, schema); err != nil || c.Hash != hash || c.keys.Start != nil {
						t.Errorf("%v: it goes on at %x and not %x: %v", schema, c.Hash, hash, err)
					}
				}
			}
		}
	}

	numbers := item.Schema{Partition: item.KeyAttribute{Name: "pk", Type: item.N}}
	double, _ := strconv.ParseFloat(ResumeKey(1<<62, numbers, seed).Get("pk").Text(), 64)
	if double >= 1<<53 {
		t.Errorf("JavaScript's SDK would make a BigInt of %v", double)
	}
	value, _ := item.Number(strconv.FormatFloat(double, 'e', -1, 64))
	rounded := item.Attribute{Name: "pk", Value: value}
	if c, err := start(ResumeKey(1<<62, numbers, seed).With(rounded), numbers); err != nil || c.Hash != 1<<62 {
		t.Errorf("a whole key that was rounded goes on at %x: %v", c.Hash, err)
	}
	for _, changed := range []item.Attribute{rounded, {Name: "pk", Value: item.Int(int64(double))}} {
		if c, err := start(item.Item{}.With(changed), numbers); err == nil {
			t.Errorf("%s, alone, goes on at %x", changed.Value.Text(), c.Hash)
		}
	}
}
