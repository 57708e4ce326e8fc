package calls

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

type item = map[string]types.AttributeValue

// An indexKind is also the name of a table's one index.
type indexKind string

const (
	noIndex     indexKind = "none"
	localIndex  indexKind = "local"  // holds only keys, so a query fetches each item
	globalIndex indexKind = "global" // holds whole items
)

const (
	noiseBytes = 4 << 20
	keyBytes   = 45 // about what an item takes besides its body
	fieldBytes = 20
)

// noise is text that hardly compresses.
var noise = sync.OnceValue(func() []byte {
	random := make([]byte, noiseBytes)
	rand.NewChaCha8([32]byte{}).Read(random)
	return base64.StdEncoding.AppendEncode(nil, random)
})

// A table is what the store must hold. Item i has the sort key i, and the partition key i modulo keys.
type table struct {
	name       string
	size, keys int
	fields     bool
	index      indexKind
	bodies     []int // where in the noise each item's starts
	counts     []int // how often it has been updated
	order      []int // in which items are used
	used       int
}

func newTable(cfg Config, size int, index indexKind) *table {
	n := cfg.Scale * min(20_000, 40_000_000/size)
	t := &table{
		name: fmt.Sprint("calls-", size, "-", index), size: size, keys: max(10, n/100), fields: cfg.Fields, index: index,
		bodies: make([]int, n), counts: make([]int, n), order: rand.Perm(n),
	}
	for i := range n {
		t.change(i)
	}
	return t
}

// pick returns n different items, or as many as fit in so many bytes.
func (t *table) pick(n, bytes int) (picked []int) {
	for range min(n, bytes/t.size) {
		picked = append(picked, t.pickOne())
	}
	slices.Sort(picked)
	return picked
}

func (t *table) pickOne() int {
	t.used++
	return t.order[t.used%len(t.order)]
}

func (t *table) change(i int) { t.bodies[i] = rand.N(noiseBytes) }

func (t *table) bytes() int64 { return int64(len(t.order)) * int64(t.size) }

func text(s string) types.AttributeValue { return &types.AttributeValueMemberS{Value: s} }
func number(n int) types.AttributeValue  { return &types.AttributeValueMemberN{Value: strconv.Itoa(n)} }

func (t *table) key(i int) item {
	return item{"pk": text(fmt.Sprint("key", i%t.keys)), "sk": number(i)}
}

func (t *table) item(i int) item {
	it, body := t.key(i), string(noise()[t.bodies[i]:][:t.size-keyBytes])
	it["team"], it["place"], it["plays"], it["body"] = it["pk"], number(i), number(t.counts[i]), text(body)
	if t.fields {
		fields := item{}
		for f := range len(body) / fieldBytes {
			fields[fmt.Sprintf("f%05d", f)] = text(body[f*fieldBytes:][:fieldBytes-7]) // the name, and a byte that each field costs
		}
		it["body"] = &types.AttributeValueMemberM{Value: fields}
	}
	return it
}

func each[T any](picked []int, of func(int) T) (all []T) {
	for _, i := range picked {
		all = append(all, of(i))
	}
	return all
}

// position returns an item's sort key, or -1 if it has none.
func position(it item) int {
	if n, ok := it["sk"].(*types.AttributeValueMemberN); ok {
		if i, err := strconv.Atoi(n.Value); err == nil {
			return i
		}
	}
	return -1
}

func sorted(items []item) []item {
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(position(a), position(b)) })
	return items
}

func same(got, want []item) error {
	if len(got) != len(want) {
		return fmt.Errorf("wrong answer: %d items, not %d", len(got), len(want))
	}
	for i := range want {
		if !maps.EqualFunc(got[i], want[i], equal) {
			return fmt.Errorf("wrong answer: item %d is not as it was written", position(want[i]))
		}
	}
	return nil
}

// equal is many times quicker than reflect.DeepEqual, which would take most of a run.
func equal(got, want types.AttributeValue) bool {
	switch want := want.(type) {
	case *types.AttributeValueMemberS:
		got, ok := got.(*types.AttributeValueMemberS)
		return ok && got.Value == want.Value
	case *types.AttributeValueMemberN:
		got, ok := got.(*types.AttributeValueMemberN)
		return ok && got.Value == want.Value
	case *types.AttributeValueMemberM:
		got, ok := got.(*types.AttributeValueMemberM)
		return ok && maps.EqualFunc(got.Value, want.Value, equal)
	}
	return false
}

var budget = &types.ProvisionedThroughput{ReadCapacityUnits: aws.Int64(roomy), WriteCapacityUnits: aws.Int64(roomy)}

func schema(partition, sort string) []types.KeySchemaElement {
	return []types.KeySchemaElement{{AttributeName: &partition, KeyType: types.KeyTypeHash}, {AttributeName: &sort, KeyType: types.KeyTypeRange}}
}

func attribute(name string, kind types.ScalarAttributeType) types.AttributeDefinition {
	return types.AttributeDefinition{AttributeName: &name, AttributeType: kind}
}

func definition(name string, index indexKind) *dynamodb.CreateTableInput {
	in := &dynamodb.CreateTableInput{
		TableName: &name, KeySchema: schema("pk", "sk"), ProvisionedThroughput: budget,
		AttributeDefinitions: []types.AttributeDefinition{attribute("pk", "S"), attribute("sk", "N")},
	}
	switch index {
	case localIndex:
		in.AttributeDefinitions = append(in.AttributeDefinitions, attribute("place", "N"))
		in.LocalSecondaryIndexes = []types.LocalSecondaryIndex{{
			IndexName: aws.String(string(index)), KeySchema: schema("pk", "place"), Projection: &types.Projection{ProjectionType: types.ProjectionTypeKeysOnly},
		}}
	case globalIndex:
		in.AttributeDefinitions = append(in.AttributeDefinitions, attribute("team", "S"), attribute("place", "N"))
		in.GlobalSecondaryIndexes = []types.GlobalSecondaryIndex{{
			IndexName: aws.String(string(index)), KeySchema: schema("team", "place"), Projection: &types.Projection{ProjectionType: types.ProjectionTypeAll},
			ProvisionedThroughput: budget,
		}}
	}
	return in
}
