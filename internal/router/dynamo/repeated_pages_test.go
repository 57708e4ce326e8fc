package dynamo

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	botoPaginator = "Boto3/1.43.11 md/Botocore#1.43.11 ua/2.1 lang/python#3.11.7 m/D,N,e,b,C,Z,P cfg/retry-mode#legacy Botocore/1.43.11"
	ofKeyP0       = `,'KeyConditionExpression':'pk = :p','ExpressionAttributeValues':{':p':{'S':'p0'}}`
)

// callWithRetries makes up to ten attempts under one ID, as boto3 does.
func (d *door) callWithRetries(agent, call, body string) (got answer) {
	id := rand.Text()
	for n := range 10 {
		if got = d.call(call, body, "User-Agent", agent, sdkIDHeader, id, sdkCountHeader, fmt.Sprint("attempt=", n+1)); got.header.Get("X-Heatsink-Refusal") == "" {
			break
		}
	}
	return got
}

// readInChunks reads as boto3's paginators do with MaxItems and StartingToken. To go on after a chunk they ask
// for its last page again, and drop the items that they have given out, or the whole page if it has fewer.
// It calls between after each chunk.
func (d *door) readInChunks(agent, call, params string, maxItems int, between func()) (names []string) {
	d.t.Helper()
	for start, given, room := json.RawMessage("null"), 0, maxItems; start != nil; {
		answer := d.callWithRetries(agent, call, fmt.Sprintf(`{'TableName':'bags','ExclusiveStartKey':%s%s}`, start, params))
		if answer.status != 200 {
			d.t.Fatal(answer.body)
		}
		var page pageAnswer
		answer.decode(&page)
		fresh := page.Items[min(given, len(page.Items)):]
		for _, it := range fresh[:min(room, len(fresh))] {
			names = append(names, it.PK.S+"/"+it.SK.N)
		}
		if len(fresh) > room {
			given += room
		} else {
			start, given = page.LastEvaluatedKey, 0
		}
		if room -= len(fresh); room <= 0 {
			room = maxItems
			between()
		}
	}
	return names
}

func wantEachOnce(t *testing.T, got, want []string) {
	t.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) {
		t.Errorf("got %d items, want each of %d once: %v", len(got), len(want), got)
	}
}

// refuseEveryOther admits the first read, refuses the second, and so on.
func refuseEveryOther(retryAfterMs uint32) func(*wire.Request) *wire.Reply {
	reads := 0
	return func(r *wire.Request) *wire.Reply {
		if r.Kind == wire.Request_PROBE {
			return nil
		}
		if reads++; reads%2 == 1 {
			return nil
		}
		return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET, RetryAfterMs: retryAfterMs}
	}
}

func TestBotosPaginatorGetsEachItemOnceThoughReadsAreRefused(t *testing.T) {
	for call, params := range map[string]string{"Query": ofKeyP0, "Scan": ""} {
		t.Run(call, func(t *testing.T) {
			d := openDoor(t)
			want := d.fill(1, 60, 3000)
			if call == "Scan" {
				want = append(want, d.fill(20, 2, 3000)[2:]...)
			}
			d.with(func() { d.pageUnits = 4; d.tables["bags"].divide(7) })
			wantEachOnce(t, d.readInChunks(botoPaginator, call, params, 13, func() {
				d.with(func() { d.intercept = refuseEveryOther(1) })
			}), want)
		})
	}
}

func TestBotosPaginatorGetsEachItemOnceThoughOthersKeepTheBudget(t *testing.T) {
	d := openDoor(t)
	want := d.fill(40, 1, 0)
	d.with(func() { d.tables["bags"].divide(8) })
	wantEachOnce(t, d.readInChunks(botoPaginator, "Scan", "", 30, func() {
		d.with(func() { d.intercept = refuseEveryOther(10_000) })
	}), want)
}

func TestAPageThatRunsOutOfTimeIsRefusedAndThenServedWhole(t *testing.T) {
	d := openDoor(t)
	want := d.fill(40, 1, 0)
	d.with(func() {
		d.tables["bags"].divide(2)
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Hash == 0 && r.PageStep != wire.PageStep_PAYMENT { // so an attempt that began afresh would never get further
				time.Sleep(itemTimeout)
			}
			return nil
		}
	})
	var page pageAnswer
	if d.callWithRetries(botoPaginator, "Scan", `{'TableName':'bags'}`).decode(&page); len(page.Items) != len(want) {
		t.Errorf("the page has %d items, want %d", len(page.Items), len(want))
	}
}

func TestOnlyARetryOfTheSameCallGoesOnWithARefusedPage(t *testing.T) {
	d := openDoor(t)
	d.fill(40, 1, 0)
	d.with(func() { d.tables["bags"].divide(2) })
	const body = `{'TableName':'bags','ReturnConsumedCapacity':'TOTAL'}`
	whole := d.call("Scan", body, "User-Agent", botoPaginator).body
	reads := func(d *door, id, body string) (int32, string) {
		var n atomic.Int32
		d.with(func() {
			d.intercept = func(r *wire.Request) *wire.Reply {
				if r.PageStep != wire.PageStep_PAYMENT {
					n.Add(1)
				}
				return nil
			}
		})
		page := d.call("Scan", body, "User-Agent", botoPaginator, sdkIDHeader, id, sdkCountHeader, "attempt=2").body
		return n.Load(), page
	}
	d.with(func() { d.intercept = refuseEveryOther(10_000) })
	if got := d.call("Scan", body, "User-Agent", botoPaginator, sdkIDHeader, "a"); got.header.Get("X-Heatsink-Refusal") != "table-budget" {
		t.Fatalf("half a page was read, and the answer is %s", got.body)
	}
	if n, _ := reads(d, "b", body); n != 2 {
		t.Errorf("another call made %d reads", n)
	}
	if n, _ := reads(d, "a", `{'TableName':'bags','Select':'COUNT'}`); n != 2 {
		t.Errorf("a call with other parameters made %d reads", n)
	}
	if n, _ := reads(d.as(&wire.AccessKey{Tables: []string{"*"}, Read: true}), "a", body); n != 2 {
		t.Errorf("another access key's call made %d reads", n)
	}
	for _, want := range []int32{1, 2} { // what was kept is used once
		if n, page := reads(d, "a", body); n != want || page != whole {
			t.Errorf("a retry made %d reads, want %d, and got\n%s\nwant\n%s", n, want, page, whole)
		}
	}
}

func TestARouterKeepsOnlySoMuchOfRefusedPagesAndOnlySoLong(t *testing.T) {
	var pages unfinishedPages
	var now time.Time
	out := make([]byte, unfinishedBytes/4-unfinishedOverhead)
	for _, i := range []int{0, 1, 2, 3, 4, 4} {
		pages.keep(now, &unfinishedPage{key: strconv.Itoa(i), out: out})
	}
	if pages.take(now, "0") != nil || pages.take(now.Add(unfinishedLife), "1") == nil {
		t.Error("the oldest should have made room, and no other")
	}
	if pages.take(now.Add(unfinishedLife+1), "2") != nil || pages.weight != 0 || len(pages.byKey) != 0 {
		t.Errorf("%d pages of %d bytes have outlived their calls", len(pages.byKey), pages.weight)
	}
}

func TestAnOlderCLIGetsEachItemOnce(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 60, 3000)
	d.with(func() { d.pageUnits = 4 })
	wantEachOnce(t, d.readInChunks("aws-cli/2.9.19 Python/3.11.2 command/dynamodb.query", "Query", ofKeyP0, 13, func() {
		d.with(func() { d.intercept = refuseEveryOther(1) })
	}), want)
}

// Botocore fails if MaxItems cuts any page but the first and the resource
// layer has made that page's key a Decimal, and the CLI's text output applies its query to each page apart.
func TestBotosPaginatorGetsASmallResultInOnePageIfTheBudgetAllows(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 60, 3000)
	var page pageAnswer
	if d.call("Query", `{'TableName':'bags'`+ofKeyP0+`}`, "User-Agent", botoPaginator).decode(&page); len(page.Items) != 60 {
		t.Errorf("the page has %d items", len(page.Items))
	}
}

func TestBotosPaginatorGetsEachItemOnceThoughTheBudgetIsLowered(t *testing.T) {
	for call, params := range map[string]string{"Query": ofKeyP0, "Scan": ""} {
		t.Run(call, func(t *testing.T) {
			d := openDoor(t)
			var want []string
			for i := range 40 { // of many sizes, so that pages end in every way
				pk := map[string]int{"Scan": i}[call]
				d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{'pk':{'S':'p%d'},'sk':{'N':'%d'},'pad':%s}}`, pk, i, text(i*i*i*7%5000+i/39*20_000))).is(`{}`)
				want = append(want, fmt.Sprintf("p%d/%d", pk, i))
			}
			for maxItems := 1; maxItems <= 12; maxItems++ {
				d.with(func() { d.pageUnits, d.budget = 64, 256; d.tables["bags"].divide(maxItems) })
				wantEachOnce(t, d.readInChunks(botoPaginator, call, params, maxItems, func() {
					d.with(func() { // down to the least that has whole pages, and up again
						d.pageUnits, d.budget = 64+4-d.pageUnits, 256+64-d.budget
						d.tables["bags"].divide(int(d.pageUnits) + maxItems)
					})
				}), want)
			}
		})
	}
}

// With MaxItems as large as PageSize, some callers expect one page, and look at no other.
func TestBotosPaginatorGetsItsPageSizeIfTheBudgetAllows(t *testing.T) {
	d := openDoor(t)
	d.fill(60, 1, 3000)
	var page pageAnswer
	if d.call("Scan", `{'TableName':'bags','Limit':50}`, "User-Agent", botoPaginator).decode(&page); len(page.Items) != 50 {
		t.Errorf("the page has %d items", len(page.Items))
	}
}

// readByLastKeys reads as a caller that sets MaxItems and PageSize alike, and goes on from each chunk's last LastEvaluatedKey.
// If a page goes past MaxItems, botocore drops the end of it and leaves that key as it is.
func (d *door) readByLastKeys(agent, call, params string, pageSize int) []string {
	return d.readByLastKeysFrom(json.RawMessage("null"), agent, call, params, pageSize)
}

func (d *door) readByLastKeysFrom(start json.RawMessage, agent, call, params string, pageSize int) (names []string) {
	for room := pageSize; start != nil; {
		var page pageAnswer
		d.callWithRetries(agent, call, fmt.Sprintf(`{'TableName':'bags','Limit':%d,'ExclusiveStartKey':%s%s}`, pageSize, start, params)).decode(&page)
		for _, it := range page.Items[:min(room, len(page.Items))] {
			names = append(names, it.PK.S+"/"+it.SK.N)
		}
		if start, room = page.LastEvaluatedKey, room-len(page.Items); room <= 0 {
			room = pageSize
		}
	}
	return names
}

func TestPagesOfTheSameSizeAsMaxItemsSkipNothing(t *testing.T) {
	for call, params := range map[string]string{"Query": ofKeyP0, "Scan": ""} {
		t.Run(call, func(t *testing.T) {
			d := openDoor(t)
			want := d.fill(1, 60, 3000)
			d.with(func() { d.pageUnits, d.budget = 4, 3; d.tables["bags"].divide(40) }) // the least on which 13 fit a page
			wantEachOnce(t, d.readByLastKeys(botoPaginator, call, params, 13), want)
		})
	}
}

func TestBotosPaginatorWithAPageSizeGetsEachItemOnceThoughTheBudgetIsLowered(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 60, 3000)
	wantEachOnce(t, d.readInChunks(botoPaginator, "Query", ofKeyP0+`,'Limit':50`, 13, func() {
		d.with(func() { d.pageUnits, d.budget = 4, 64 })
	}), want)
}

func TestBotosPaginatorGetsEachItemOnceThoughASparseTableSplits(t *testing.T) {
	d := openDoor(t)
	want := d.fill(40, 1, 0)
	d.with(func() { d.budget = 5; d.tables["bags"].divide(8) })
	wantEachOnce(t, d.readInChunks(botoPaginator, "Scan", "", 30, func() {
		d.with(func() { d.tables["bags"].divide(32) })
	}), want)
}

func TestAPaginatorThatDoesNotNameItselfGetsEachItemOnce(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 60, 3000)
	d.with(func() { d.pageUnits = 4 })
	wantEachOnce(t, d.readInChunks("Boto3/1.26.27 Python/3.11.2 Botocore/1.29.27", "Query", ofKeyP0, 13, func() {
		d.with(func() { d.intercept = refuseEveryOther(1) })
	}), want)
}

func TestAPaginatorThatDoesNotNameItselfSkipsNothingAfterAShortPage(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 60, 3000)
	d.with(func() { d.pageUnits, d.intercept = 4, refuseEveryOther(1) })
	wantEachOnce(t, d.readByLastKeys("Boto3/1.26.27 Python/3.11.2 Botocore/1.29.27", "Query", ofKeyP0, 13), want)
}

func TestAPaginatorThatGoesOnFromAnothersShortPageSkipsNothing(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 60, 3000)
	d.with(func() { d.pageUnits = 4 })
	var first pageAnswer
	d.call("Query", `{'TableName':'bags','Limit':13`+ofKeyP0+`}`, "User-Agent", botoPaginator).decode(&first)
	d.with(func() { d.pageUnits = 64 })
	wantEachOnce(t, d.readByLastKeysFrom(first.LastEvaluatedKey, botoPaginator, "Query", ofKeyP0, 13), want[len(first.Items):])
}

func TestAStrongPageThatWaitedForTheBudgetIsReadAgainAndKeepsItsAge(t *testing.T) {
	d := openDoor(t)
	const scan = `{'TableName':'players','ConsistentRead':true}`
	d.call("PutItem", putAnn).is(`{}`)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.PageStep != wire.PageStep_PAYMENT {
			return nil
		}
		return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_TABLE_BUDGET}
	})
	d.with(func() { d.tables["players"].divide(8) })
	d.call("Scan", scan, sdkIDHeader, "reused").has("X-Heatsink-Refusal", "table-budget")
	refused := time.Now()
	d.call("UpdateItem", payAnn)
	leastAge := time.Since(refused)
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		if r.PageStep == wire.PageStep_PAYMENT && time.Duration(r.PageAgeNs) < leastAge {
			t.Error("the page has lost its place in line")
		}
		return nil
	})
	d.call("Scan", scan, sdkIDHeader, "reused", sdkCountHeader, "attempt=2").
		is(`{'Items':[{'pk':{'S':'ann'},'gold':{'N':'2'}}],'Count':1,'ScannedCount':1}`)
}

// K20, a limit: a call that reuses an ID, and whose first attempt this router misses, passes for a retry.
func TestAStrongPageThatWasReadInPartGoesOnlyToWhatClaimsToBeItsRetry(t *testing.T) {
	const scan = `{'TableName':'players','ConsistentRead':true}`
	for name, c := range map[string]struct {
		id, count string
		continues bool
	}{
		"a later attempt under its ID": {"first", "attempt=2", true},
		"a first attempt under its ID": {"first", "attempt=1", false},
		"no count":                     {"first", "", false},
		"another call's later attempt": {"second", "attempt=2", false},
	} {
		t.Run(name, func(t *testing.T) {
			d := openDoor(t)
			d.with(func() { d.tables["players"].divide(64) })
			d.call("PutItem", putAnn).is(`{}`)
			d.interceptWith(func(r *wire.Request) *wire.Reply {
				if r.Hash <= hashOf("ann") {
					return nil
				}
				return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
			})
			d.call("Scan", scan, sdkIDHeader, "first", sdkCountHeader, "attempt=1").has("X-Heatsink-Refusal", "unreachable")
			d.interceptWith(func(*wire.Request) *wire.Reply { return nil })
			d.call("DeleteItem", getAnn).is(`{}`)
			page := d.call("Scan", scan, sdkIDHeader, c.id, sdkCountHeader, c.count)
			if page.status != 200 || strings.Contains(page.body, `"ann"`) != c.continues {
				t.Errorf("got %s", page.body)
			}
		})
	}
}

// K22, a limit. Every page is right, and the client drops items from it by their number.
func TestAChangeShiftsBotosResumeTokenUnlessItsChunksEndWithPages(t *testing.T) {
	const item = `{'pk':{'S':'p0'},'sk':{'N':'%d'}}`
	add, remove := [2]string{"PutItem", `'Item':` + fmt.Sprintf(item, -1)}, [2]string{"DeleteItem", `'Key':` + fmt.Sprintf(item, 0)}
	for _, c := range []struct {
		change      [2]string
		limit, want string
	}{
		{add, "", "p0/0 p0/1 p0/1 p0/2 p0/3"},
		{remove, "", "p0/0 p0/1 p0/3"},
		{add, `,'Limit':2`, "p0/0 p0/1 p0/2 p0/3"},
		{remove, `,'Limit':2`, "p0/0 p0/1 p0/2 p0/3"},
	} {
		t.Run(c.change[0]+c.limit, func(t *testing.T) {
			d := openDoor(t)
			d.fill(1, 4, 0)
			got := d.readInChunks(botoPaginator, "Query", ofKeyP0+c.limit, 2, func() {
				d.call(c.change[0], `{'TableName':'bags',`+c.change[1]+`}`).is(`{}`)
			})
			if strings.Join(got, " ") != c.want {
				t.Errorf("got %v, want %s", got, c.want)
			}
		})
	}
}
