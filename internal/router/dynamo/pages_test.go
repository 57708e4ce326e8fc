package dynamo

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"heatsink/internal/rpc/wire"
)

type pageAnswer struct {
	Items []struct {
		PK struct{ S string }
		SK struct{ N string }
	}
	LastEvaluatedKey json.RawMessage
}

// fill puts items numbered from 0 under each key, and returns their names in that order.
func (d *door) fill(keys, items, bytes int) (names []string) {
	for pk := range keys {
		for sk := range items {
			d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{'pk':{'S':'p%d'},'sk':{'N':'%d'},'odd':{'BOOL':%t},'pad':{'S':'%s'}}}`,
				pk, sk, sk%2 == 1, strings.Repeat("x", bytes))).is(`{}`)
			names = append(names, fmt.Sprintf("p%d/%d", pk, sk))
		}
	}
	return names
}

// readAll follows LastEvaluatedKey, as an application does.
func (d *door) readAll(call, params string) (names []string, pages int) {
	d.t.Helper()
	for start := json.RawMessage("null"); start != nil; pages++ {
		answer := d.callWithRetries("any", call, fmt.Sprintf(`{'TableName':'bags','ExclusiveStartKey':%s%s}`, start, params))
		if answer.header.Get("X-Heatsink-Refusal") != "" && pages < 10_000 {
			continue
		}
		if answer.status != 200 {
			d.t.Fatal(answer.body)
		}
		var page pageAnswer
		answer.decode(&page)
		for _, it := range page.Items {
			names = append(names, it.PK.S+"/"+it.SK.N)
		}
		start = page.LastEvaluatedKey
	}
	return names, pages
}

// unsettle makes every read find other partitions than the last did, and refuses each third.
func (d *door) unsettle() {
	d.with(func() {
		reads := 0
		d.pageUnits = 1
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Kind == wire.Request_PROBE { // it isn't a read, and needs no admission
				return nil
			}
			if reads++; reads%3 == 0 {
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY}
			}
			d.tables["bags"].divide(1 + reads*7%40)
			return nil
		}
	})
}

func TestQuery(t *testing.T) {
	d := openDoor(t)
	all := d.fill(3, 12, 1500)
	d.unsettle()
	const values = `,'ExpressionAttributeValues':{':p':{'S':'p1'}`
	reversed := slices.Clone(all[12:24])
	slices.Reverse(reversed)
	for params, want := range map[string][]string{
		`,'KeyConditionExpression':'pk = :p'` + values + `}`:                                                                             all[12:24],
		`,'KeyConditionExpression':'pk = :p','Limit':5,'ScanIndexForward':false` + values + `}`:                                          reversed,
		`,'KeyConditionExpression':'pk = :p and sk > :n','Limit':1` + values + `,':n':{'N':'8'}}`:                                        all[21:24],
		`,'KeyConditionExpression':'pk = :p and sk < :n','FilterExpression':'odd = :t'` + values + `,':n':{'N':'4'},':t':{'BOOL':true}}`: {"p1/1", "p1/3"},
		`,'KeyConditions':{'pk':{'ComparisonOperator':'EQ','AttributeValueList':[{'S':'p2'}]}}`:                                          all[24:],
	} {
		if got, _ := d.readAll("Query", params); !slices.Equal(got, want) {
			t.Errorf("%s\ngot  %v\nwant %v", params, got, want)
		}
	}
	d.call("Query", `{'TableName':'bags','KeyConditionExpression':'pk = :p'`+values+`},'ExclusiveStartKey':{'pk':{'S':'p2'},'sk':{'N':'1'}}}`).
		fails(400, "ValidationException", "outside query boundaries")
}

func TestScanSeesEachItemOnceThroughSplitsAndRefusals(t *testing.T) {
	d := openDoor(t)
	want := d.fill(20, 4, 1500)
	slices.Sort(want)
	d.unsettle()
	for _, segments := range []int{1, 3, 50} {
		var got []string
		for segment := range segments {
			names, _ := d.readAll("Scan", fmt.Sprintf(`,'Limit':7,'Segment':%d,'TotalSegments':%d`, segment, segments))
			got = append(got, names...)
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Errorf("in %d segments: got %v", segments, got)
		}
	}
}

func TestScanGetsThroughEmptyPartitionsOnASmallBudget(t *testing.T) {
	d := openDoor(t)
	d.unsettle()
	d.with(func() { d.budget = 1 })
	d.callWithRetries("any", "Scan", `{'TableName':'bags'}`).is(`{'Items':[],'Count':0,'ScannedCount':0}`)
}

// JavaScript's mappers keep only the key attributes of a position, and hold a number as a double.
func TestAScanGoesOnThoughAMapperRoundsItsPosition(t *testing.T) {
	d := openDoor(t)
	d.with(func() { d.tables["players"].meta.PartitionKey.Type = "N" })
	const items = 3
	for pk := range items {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'N':'%d'}}}`, pk)).is(`{}`)
	}
	d.with(func() { d.tables["players"].divide(16); d.intercept = refuseEveryOther(1) })
	seen := 0
	for from, calls := "", 0; ; calls++ {
		got := d.callWithRetries("aws-sdk-js/3", "Scan", `{'TableName':'players'`+from+`}`)
		if got.status != 200 || calls > 100 {
			t.Fatalf("call %d got %s", calls, got.body)
		}
		var page struct {
			Count            int
			LastEvaluatedKey *struct{ PK struct{ N string } }
		}
		got.decode(&page)
		if seen += page.Count; page.LastEvaluatedKey == nil {
			break
		}
		double, _ := strconv.ParseFloat(page.LastEvaluatedKey.PK.N, 64)
		from = fmt.Sprintf(`,'ExclusiveStartKey':{'pk':{'N':'%v'}}`, double)
	}
	if seen != items {
		t.Errorf("got %d items, want %d", seen, items)
	}
}

func (a answer) mentions(text string) {
	a.t.Helper()
	if !strings.Contains(a.body, text) {
		a.t.Errorf("%s doesn't mention %s", a.body, text)
	}
}

func TestAPageEndsAtOneMegabyte(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 12, 100_000)
	if got, pages := d.readAll("Scan", ""); !slices.Equal(got, want) || pages < 2 {
		t.Errorf("got %v in %d pages", got, pages)
	}
}

func TestCount(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 5, 0)
	d.call("Scan", `{'TableName':'bags','Select':'COUNT','ReturnConsumedCapacity':'INDEXES','ScanFilter':{'odd':{'ComparisonOperator':'EQ','AttributeValueList':[{'BOOL':true}]}}}`).
		is(`{'Count':2,'ScannedCount':5,'ConsumedCapacity':{'TableName':'bags','CapacityUnits':0.5,'Table':{'CapacityUnits':0.5}}}`)
}

// putWide stores an item of so many attributes.
func (d *door) putWide(sk, attributes int) {
	d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{%s,'pk':{'S':'p'},'sk':{'N':'%d'}}}`, numbered(`'%x':{'NULL':true}`, attributes), sk)).is(`{}`)
}

// numbered lists the format n times, each with its number.
func numbered(format string, n int) string {
	parts := make([]string, n)
	for i := range parts {
		parts[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(parts, ",")
}

func TestAFiltersWorkIsBounded(t *testing.T) {
	d := openDoor(t)
	filter := `,'ScanFilter':{` + numbered(`'z%d':{'ComparisonOperator':'NULL'}`, 1000) + `}`
	var want []string
	for sk := range 5 {
		d.putWide(sk, 1500)
		want = append(want, fmt.Sprint("p/", sk))
	}
	if got, pages := d.readAll("Scan", filter); !slices.Equal(got, want) || pages != 3 {
		t.Errorf("got %v in %d pages, want two items in each", got, pages)
	}
	d.putWide(0, 5000)
	d.call("Scan", `{'TableName':'bags'`+filter+`}`).fails(400, "ValidationException", "too many document paths")
}

// A number such as 1e125 counts as two bytes, and is written out in full. Each item here is over 1 MB of JSON.
func TestAPageIsCutShortByTheSizeOfItsJSON(t *testing.T) {
	d := openDoor(t)
	d.fillWithLongNumbers(10)
	for seen, from := 0, ""; seen < 10; {
		var page struct {
			Count            int
			LastEvaluatedKey json.RawMessage
		}
		d.call("Scan", `{'TableName':'players'`+from+`}`).decode(&page)
		if page.Count != min(4, 10-seen) {
			t.Fatalf("after %d items a page has %d", seen, page.Count)
		}
		seen, from = seen+page.Count, `,'ExclusiveStartKey':`+string(page.LastEvaluatedKey)
	}
}

func (d *door) fillWithLongNumbers(items int) {
	for i := range items {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'S':'%d'},'l':{'L':[%s{'N':'1'}]}}}`, i, strings.Repeat(`{'N':'1e125'},`, 8000))).is(`{}`)
	}
	d.with(func() { d.pageUnits = 6 }) // one item to a read
}

func TestAPageThatARouterHasNoRoomToHoldIsRefused(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.room.most = 4 << 20 })
	d.fillWithLongNumbers(10)
	d.call("Scan", `{'TableName':'players'}`).fails(503, "ServiceUnavailable", "no room")
}
