package dynamo

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/router/dynamo/request"
)

func indexOn(name, sort, projection string) string {
	return `{'IndexName':'` + name + `','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'},{'AttributeName':'` + sort + `','KeyType':'RANGE'}],'Projection':{` + projection + `}}`
}

func tableWith(indexes ...string) string {
	return `{'TableName':'games','BillingMode':'PAY_PER_REQUEST','KeySchema':[{'AttributeName':'pk','KeyType':'HASH'},{'AttributeName':'sk','KeyType':'RANGE'}],
		'AttributeDefinitions':[{'AttributeName':'pk','AttributeType':'S'},{'AttributeName':'sk','AttributeType':'N'},
		{'AttributeName':'score','AttributeType':'N'},{'AttributeName':'map','AttributeType':'S'}],'LocalSecondaryIndexes':[` + strings.Join(indexes, ",") + `]}`
}

var (
	byScore = indexOn("by-score", "score", `'ProjectionType':'ALL'`)
	byMap   = indexOn("by-map", "map", `'ProjectionType':'INCLUDE','NonKeyAttributes':['score']`)
)

// openGames adds a table with those two indexes, and four of ann's games. The last is in neither.
func openGames(t *testing.T) *door {
	d := openDoor(t)
	var create request.CreateTable
	if err := json.Unmarshal([]byte(strings.ReplaceAll(tableWith(byScore, byMap), "'", `"`)), &create); err != nil {
		t.Fatal(err)
	}
	meta, err := create.Build()
	if err != nil {
		t.Fatal(err)
	}
	d.with(func() {
		d.addTable(9, "games", meta.SortKey)
		games := d.tables["games"]
		games.meta.Indexes = meta.Indexes
		games.divide(3)
		for _, state := range games.partitions.Overlapping(keyspace.All) {
			state.Settings.Indexed = meta.Indexed()
		}
	})
	for sk, rest := range []string{`,'score':{'N':'30'},'map':{'S':'dune'}`, `,'score':{'N':'-5'},'map':{'S':'du'}`, `,'score':{'N':'30'}`, ``} {
		d.call("PutItem", `{'TableName':'games','Item':`+game("ann", sk, rest+`,'note':{'S':'`+fmt.Sprint("n", sk)+`'}`)+`}`).is(`{}`)
	}
	return d
}

func game(pk string, sk int, rest string) string {
	return fmt.Sprintf(`{'pk':{'S':'%s'},'sk':{'N':'%d'}%s}`, pk, sk, rest)
}

const annsGames = `'TableName':'games','KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'ann'}}`

// gamesIn follows a read's pages, and returns each item's key.
func (d *door) gamesIn(call, params string) (keys []string) {
	d.t.Helper()
	for start := "null"; ; {
		var page struct {
			Items            []struct{ Pk, Sk struct{ S, N string } }
			LastEvaluatedKey json.RawMessage
		}
		a := d.call(call, `{`+params+`,'ExclusiveStartKey':`+start+`}`)
		if a.decode(&page); a.status != 200 {
			d.t.Fatal(a.body)
		}
		for _, it := range page.Items {
			keys = append(keys, it.Pk.S+it.Sk.N)
		}
		if start = string(page.LastEvaluatedKey); start == "" {
			return keys
		}
	}
}

func TestAnIndexIsQueriedInItsOwnOrder(t *testing.T) {
	d := openGames(t)
	where := func(index, condition, value string) string {
		return `'TableName':'games','IndexName':'` + index + `','KeyConditionExpression':'pk = :p AND ` + condition +
			`','ExpressionAttributeNames':{'#k':'` + strings.TrimPrefix(index, "by-") + `'},'ExpressionAttributeValues':{':p':{'S':'ann'},':v':` + value + `}`
	}
	for params, want := range map[string][]string{
		annsGames + `,'IndexName':'by-score'`:                 {"ann1", "ann0", "ann2"},
		annsGames + `,'IndexName':'by-map'`:                   {"ann1", "ann0"},
		where("by-score", "#k = :v", `{'N':'30'}`):            {"ann0", "ann2"},
		where("by-score", "#k < :v", `{'N':'30'}`):            {"ann1"},
		where("by-map", "#k > :v", `{'S':'du'}`):              {"ann0"},
		where("by-map", "begins_with(#k, :v)", `{'S':'du'}`):  {"ann1", "ann0"},
		where("by-map", "begins_with(#k, :v)", `{'S':'dux'}`): nil,
	} {
		for _, limit := range []string{"", ",'Limit':1", ",'Limit':2,'Select':'ALL_ATTRIBUTES','ConsistentRead':true"} {
			forward, back := d.gamesIn("Query", params+limit), d.gamesIn("Query", params+limit+`,'ScanIndexForward':false`)
			if slices.Reverse(back); !slices.Equal(forward, want) || !slices.Equal(back, want) {
				t.Errorf("%s%s gives %v and, read backwards, %v; want %v", params, limit, forward, back, want)
			}
		}
	}
}

func TestTheSegmentsOfAnIndexHoldEachEntryOnce(t *testing.T) {
	d, want := openGames(t), []string{"ann0", "ann1"}
	for i := range 20 {
		d.call("PutItem", `{'TableName':'games','Item':`+game(fmt.Sprint("p", i/2), i%2, `,'map':{'S':'x'}`)+`}`).is(`{}`)
		want = append(want, fmt.Sprintf("p%d%d", i/2, i%2))
	}
	var got []string
	for segment := range 4 {
		got = append(got, d.gamesIn("Scan", fmt.Sprint(`'TableName':'games','IndexName':'by-map','Limit':3,'TotalSegments':4,'Segment':`, segment))...)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestItemsAreFetchedOnlyForWhatAnIndexLacks(t *testing.T) {
	d := openGames(t)
	const entry, last = `,'map':{'S':'du'},'score':{'N':'-5'}`, `{'pk':{'S':'ann'},'sk':{'N':'1'},'map':{'S':'du'}}`
	for params, want := range map[string]struct {
		item    string
		fetched int
	}{
		``:                                     {game("ann", 1, entry), 0},
		`,'Select':'ALL_PROJECTED_ATTRIBUTES'`: {game("ann", 1, entry), 0},
		`,'ProjectionExpression':'score'`:      {`{'score':{'N':'-5'}}`, 0},
		`,'FilterExpression':'sk > score'`:     {game("ann", 1, entry), 0},
		`,'Select':'ALL_ATTRIBUTES'`:           {game("ann", 1, entry+`,'note':{'S':'n1'}`), 1},
		`,'ProjectionExpression':'note'`:       {`{'note':{'S':'n1'}}`, 1},
		`,'FilterExpression':'note > :p'`:      {game("ann", 1, entry), 1},
	} {
		d.call("Query", `{`+annsGames+`,'IndexName':'by-map','Limit':1,'ReturnConsumedCapacity':'INDEXES'`+params+`}`).is(fmt.Sprintf(
			`{'Items':[%s],'Count':1,'ScannedCount':1,'LastEvaluatedKey':%s,'ConsumedCapacity':{'TableName':'games','CapacityUnits':%v,
			'Table':{'CapacityUnits':%v},'LocalSecondaryIndexes':{'by-map':{'CapacityUnits':0.5}}}}`, want.item, last, float64(1+want.fetched)/2, float64(want.fetched)/2))
	}
	d.call("Query", `{`+annsGames+`,'IndexName':'by-score','Select':'COUNT','ReturnConsumedCapacity':'TOTAL'}`).
		is(`{'Count':3,'ScannedCount':3,'ConsumedCapacity':{'TableName':'games','CapacityUnits':0.5}}`)
}

func TestWritesTellWhatTheirIndexesCost(t *testing.T) {
	d := openGames(t)
	const wanted, anns = `'ReturnConsumedCapacity':'INDEXES','ReturnItemCollectionMetrics':'SIZE'`, `{'ItemCollectionKey':{'pk':{'S':'ann'}},'SizeEstimateRangeGB':[0,1]}`
	d.call("UpdateItem", `{'TableName':'games','Key':`+game("ann", 0, "")+`,'UpdateExpression':'ADD score :n','ExpressionAttributeValues':{':n':{'N':'1'}},`+wanted+`}`).
		is(`{'ItemCollectionMetrics':` + anns + `,'ConsumedCapacity':{'TableName':'games','CapacityUnits':4,'Table':{'CapacityUnits':1},
			'LocalSecondaryIndexes':{'by-score':{'CapacityUnits':2},'by-map':{'CapacityUnits':1}}}}`)
	d.call("BatchWriteItem", `{'RequestItems':{'games':[{'DeleteRequest':{'Key':`+game("ann", 2, "")+`}},{'DeleteRequest':{'Key':`+game("ann", 3, "")+`}}],
		'bags':[{'DeleteRequest':{'Key':`+game("ann", 2, "")+`}}]},`+wanted+`}`).
		is(`{'UnprocessedItems':{},'ItemCollectionMetrics':{'games':[` + anns + `]},'ConsumedCapacity':[
			{'TableName':'bags','CapacityUnits':1,'Table':{'CapacityUnits':1}},
			{'TableName':'games','CapacityUnits':3,'Table':{'CapacityUnits':2},'LocalSecondaryIndexes':{'by-score':{'CapacityUnits':1}}}]}`)

	d.with(func() {
		state, _ := d.tables["games"].partitions.Get(hashOf("ann"))
		state.Bytes, state.Desc.First, state.Desc.Last = 21<<29, hashOf("ann"), hashOf("ann")
	})
	d.call("PutItem", `{'TableName':'games','Item':`+game("ann", 9, "")+`}`).fails(400, "ItemCollectionSizeLimitExceededException", "")
	d.call("DeleteItem", `{'TableName':'games','Key':`+game("ann", 0, "")+`,'ReturnItemCollectionMetrics':'SIZE'}`).
		is(`{'ItemCollectionMetrics':{'ItemCollectionKey':{'pk':{'S':'ann'}},'SizeEstimateRangeGB':[10,11]}}`)
}

func TestWhatDoesNotFitAnIndexIsRejected(t *testing.T) {
	d := openGames(t)
	rejected := func(call, body, says string) {
		t.Helper()
		d.call(call, body).fails(400, "ValidationException", says)
	}
	good, bad := `{'PutRequest':{'Item':`+game("bob", 1, "")+`}}`, `{'PutRequest':{'Item':`+game("bob", 2, `,'map':{'S':''}`)+`}}`
	rejected("BatchWriteItem", `{'RequestItems':{'games':[`+good+`,`+bad+`]}}`, "IndexName: by-map, IndexKey: map")
	d.call("GetItem", `{'TableName':'games','Key':`+game("bob", 1, "")+`}`).is(`{}`)
	rejected("UpdateItem", `{'TableName':'games','Key':`+game("ann", 0, "")+`,'UpdateExpression':'SET score = note'}`, "Index Key score Expected: N Actual: S")

	for params, says := range map[string]string{
		`'by-gold'`: "does not have the specified index: by-gold",
		`''`:        "at 'indexName' failed to satisfy constraint",
		`'by-score','FilterExpression':'score > sk'`:                                "Primary key attribute: score",
		`'by-score','Select':'ALL_PROJECTED_ATTRIBUTES','ProjectionExpression':'a'`: "when choosing to get ALL_PROJECTED_ATTRIBUTES",
		`'by-score','ExclusiveStartKey':` + game("ann", 0, ""):                      "starting key is invalid",
		`'by-score','ExclusiveStartKey':` + game("ann", 0, `,'map':{'S':'a'}`):      "starting key is invalid",
		`'by-score','ExclusiveStartKey':` + game("ann", 0, `,'score':{'S':'a'}`):    "starting key is invalid",
		`'by-score','ExclusiveStartKey':` + game("bob", 0, `,'score':{'N':'1'}`):    "outside query boundaries",
	} {
		rejected("Query", `{`+annsGames+`,'IndexName':`+params+`}`, says)
	}
	rejected("Query", `{`+strings.Replace(annsGames, ":p'", ":p AND sk = :p'", 1)+`,'IndexName':'by-score'}`, "missed key schema element: score")

	for body, says := range map[string]string{
		tableWith(byScore):                                              "Number of attributes in KeySchema",
		tableWith(byScore, byMap, byMap):                                "Duplicate index name: by-map",
		tableWith(slices.Repeat([]string{byMap}, 6)...):                 "limit of 5",
		tableWith(`{}`):                                                 "localSecondaryIndexes.1.member.indexName",
		tableWith(indexOn("by-gold", "gold", `'ProjectionType':'ALL'`)): "not defined in AttributeDefinitions",
		tableWith(indexOn("by-pk", "pk", `'ProjectionType':'ALL'`)):     "have the same name",
		tableWith(indexOn("by-map", "map", ``)):                         "Unknown ProjectionType",
		tableWith(strings.Replace(byMap, "INCLUDE", "ALL", 1)):          "NonKeyAttributes is specified",
		tableWith(strings.Replace(byMap, "'pk'", "'sk'", 1)):            "same leading hash key",
	} {
		rejected("CreateTable", body, says)
	}
}
