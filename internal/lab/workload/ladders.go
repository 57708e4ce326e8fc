package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/sys/wait"
)

// Ladders is a table of players' scores with an index of each projection, and clients that compare those with the table.
//
// Each partition key has one client. It writes to several items at once, and repeats each write under its ID until it is decided.
// From then on only expiry changes the key's items. So if the table reads the same before and after its indexes, they must equal it.
type Ladders struct {
	Client *client.Client
	Table  string
	Keys   []string

	findings
}

const ladderPlayers = 8

// ladderIndexes has each index's sort key, and the attributes that it keeps, unless that is all.
var ladderIndexes = []struct {
	name, sort, projection string
	kept                   []string
}{
	{"whole", "score", "ALL", nil},
	{"keys", "score", "KEYS_ONLY", []string{"pk", "sk", "score"}},
	{"some", "guild", "INCLUDE", []string{"pk", "sk", "guild", "score"}},
}

// Create makes the table, with time to live, and this budget for both reads and writes.
func (l *Ladders) Create(ctx context.Context, budget int) error {
	keys := func(sort string) []object {
		return []object{{"AttributeName": "pk", "KeyType": "HASH"}, {"AttributeName": sort, "KeyType": "RANGE"}}
	}
	var definitions, indexes []object
	for _, name := range []string{"pk", "sk", "score", "guild"} {
		definitions = append(definitions, object{"AttributeName": name, "AttributeType": map[bool]string{true: "S", false: "N"}[name == "pk"]})
	}
	for _, x := range ladderIndexes {
		projection := object{"ProjectionType": x.projection}
		if x.projection == "INCLUDE" {
			projection["NonKeyAttributes"] = []string{"score"}
		}
		indexes = append(indexes, object{"IndexName": x.name, "KeySchema": keys(x.sort), "Projection": projection})
	}
	err := l.Client.Insist(ctx, client.Dynamo+"CreateTable", object{
		"TableName": l.Table, "KeySchema": keys("sk"), "AttributeDefinitions": definitions, "LocalSecondaryIndexes": indexes,
		"ProvisionedThroughput": object{"ReadCapacityUnits": budget, "WriteCapacityUnits": budget},
	}, nil)
	if err != nil {
		return err
	}
	expiry := object{"TableName": l.Table, "TimeToLiveSpecification": object{"AttributeName": "ends", "Enabled": true}}
	return Until(ctx, func() error { return l.Client.Insist(ctx, client.Dynamo+"UpdateTimeToLive", expiry, nil) }) // once it is active
}

// Play runs the clients until ctx ends, each with this pause between its turns.
func (l *Ladders) Play(ctx context.Context, seed uint64, pause time.Duration) {
	var clients sync.WaitGroup
	for i, key := range l.Keys {
		clients.Go(func() {
			rng := rand.New(rand.NewPCG(seed, 6<<32+uint64(i)))
			for wait.For(ctx, time.Duration(rng.Int64N(int64(2*pause)))) {
				var writes sync.WaitGroup
				for range 4 {
					call, in := l.anyWrite(rng, key)
					writes.Go(func() { l.note(ctx, l.Client.Insist(ctx, client.Dynamo+call, in, nil)) })
				}
				writes.Wait()
				query := object{
					"TableName": l.Table, "KeyConditionExpression": "pk = :pk", "ExpressionAttributeValues": attributes{":pk": {S: key}},
					"Limit": 3 + rng.IntN(ladderPlayers), "ScanIndexForward": rng.IntN(2) == 0,
				}
				l.note(ctx, l.compare(ctx, "Query", query))
			}
		})
	}
	clients.Wait()
}

func (l *Ladders) anyWrite(rng *rand.Rand, key string) (call string, in object) {
	small := func() attribute { return number(rng.Uint64N(4)) } // so that entries tie, and some writes change none
	player := attributes{"pk": {S: key}, "sk": number(rng.Uint64N(ladderPlayers))}
	in = object{"TableName": l.Table, "Key": player}
	switch rng.IntN(8) {
	case 0:
		return "DeleteItem", in
	case 1:
		in["UpdateExpression"] = "REMOVE guild"
	case 2:
		player["guild"], player["score"], player["ends"] = small(), small(), number(uint64(time.Now().Unix()))
		return "PutItem", object{"TableName": l.Table, "Item": player}
	default:
		in["UpdateExpression"] = []string{"ADD score :n", "ADD games :n", "SET guild = :n"}[rng.IntN(3)]
		in["ExpressionAttributeValues"] = attributes{":n": small()}
	}
	return "UpdateItem", in
}

// compare makes the same strong Query or Scan of the table and of each index.
func (l *Ladders) compare(ctx context.Context, call string, in object) error {
	for {
		before, err := l.readAll(ctx, call, in, nil)
		var differences error
		for _, x := range ladderIndexes {
			for _, selected := range []string{"ALL_PROJECTED_ATTRIBUTES", "ALL_ATTRIBUTES"} {
				kept := x.kept
				if selected == "ALL_ATTRIBUTES" {
					kept = nil
				}
				got, failure := l.readAll(ctx, call, in, object{"IndexName": x.name, "Select": selected})
				if want := entriesOf(before, x.sort, kept, in["ScanIndexForward"] == false); !reflect.DeepEqual(got, want) {
					differences = cmp.Or(differences, fmt.Errorf("a %s of %s's index %s for %s gave %v, and the table calls for %v", call, in["TableName"], x.name, selected, got, want))
				}
				err = cmp.Or(err, failure)
			}
		}
		after, failure := l.readAll(ctx, call, in, nil)
		if err = cmp.Or(err, failure); err != nil {
			return err
		}
		if reflect.DeepEqual(before, after) {
			l.compared()
			return differences
		}
	}
}

func (l *Ladders) readAll(ctx context.Context, call string, in, more object) (items []attributes, _ error) {
	in = maps.Clone(in)
	maps.Copy(in, more)
	in["ConsistentRead"] = true
	return readAll(ctx, l.Client, call, in)
}

// entriesOf returns what an index must give for the items that the table gave. Entries that tie keep the table's order.
func entriesOf(items []attributes, sort string, kept []string, reverse bool) (entries []attributes) {
	keyOrder := map[string]int{}
	for i, item := range items {
		keyOrder[item["pk"].S] = cmp.Or(keyOrder[item["pk"].S], i+1)
		if _, ok := item[sort]; ok {
			entry := maps.Clone(item)
			maps.DeleteFunc(entry, func(name string, _ attribute) bool { return kept != nil && !slices.Contains(kept, name) })
			entries = append(entries, entry)
		}
	}
	rank := func(entry attributes) int {
		n, _ := strconv.Atoi(entry[sort].N)
		if reverse {
			return -n
		}
		return n
	}
	slices.SortStableFunc(entries, func(a, b attributes) int {
		return cmp.Or(cmp.Compare(keyOrder[a["pk"].S], keyOrder[b["pk"].S]), cmp.Compare(rank(a), rank(b)))
	})
	return entries
}

// CompareAll compares the whole table with its indexes. No client may be writing.
func (l *Ladders) CompareAll(ctx context.Context) error {
	return l.compare(ctx, "Scan", object{"TableName": l.Table, "Limit": 5})
}

// Verdict calls CompareAll once the clients have stopped. It returns how often they were compared, and every difference.
func (l *Ladders) Verdict(ctx context.Context) (comparisons int, differences []string) {
	return l.verdict(func() error { return l.CompareAll(ctx) })
}
