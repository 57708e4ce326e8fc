package dynamo

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// walk returns every page of a call, as it was sent.
func (d *door) walk(agent, call, params string) (pages []string) {
	d.t.Helper()
	for start := json.RawMessage("null"); start != nil; {
		got := d.callWithRetries(agent, call, fmt.Sprintf(`{'TableName':'bags','ReturnConsumedCapacity':'TOTAL','ExclusiveStartKey':%s%s}`, start, params))
		if got.status != 200 {
			d.t.Fatal(got.body)
		}
		var page pageAnswer
		got.decode(&page)
		start, pages = page.LastEvaluatedKey, append(pages, got.body)
	}
	return pages
}

// Partitions and the size of a read keep changing, and some reads and payments are refused.
func TestPagesAreTheSameWhateverThePartitionsTheLoadAndTheCaller(t *testing.T) {
	d, random := openDoor(t), rand.New(rand.NewPCG(1, 2))
	for i := range 600 { // the padding's name is long in some, so that either way of counting bytes can end a page
		pk, name, size := max(0, i-300)/3, []string{"a", fmt.Sprintf("%0200d", 0)}[i/100%2], []int{0, 900, 3000, 30_000}[random.IntN(4)]
		d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{'pk':{'S':'p%d'},'sk':{'N':'%d'},'odd':{'BOOL':%t},'%s':%s}}`,
			pk, i, i%2 == 1, name, text(random.IntN(size+1)))).is(`{}`)
	}
	unsettled := func(r *wire.Request) *wire.Reply {
		d.pageUnits, d.wholeReads = 1+random.Uint32N(60), random.IntN(2) == 0
		if random.IntN(10) == 0 {
			d.tables["bags"].divide(1 + random.IntN(100))
		}
		if r.Kind != wire.Request_PROBE && random.IntN(50) == 0 {
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
		}
		return nil
	}
	for _, budget := range []uint64{1, 7, 64} {
		for _, c := range [][2]string{
			{"Scan", ""}, {"Scan", `,'Limit':50`}, {"Scan", `,'Segment':1,'TotalSegments':3`},
			{"Scan", `,'Select':'COUNT','ScanFilter':{'odd':{'ComparisonOperator':'EQ','AttributeValueList':[{'BOOL':true}]}}`},
			{"Query", ofKeyP0}, {"Query", ofKeyP0 + `,'ScanIndexForward':false,'Limit':101`},
		} {
			d.with(func() {
				d.budget, d.pageUnits, d.intercept = budget, 1000, func(*wire.Request) *wire.Reply { return nil }
				d.tables["bags"].divide(1)
			})
			want := d.walk("curl", c[0], c[1])
			d.with(func() { d.intercept = unsettled })
			if got := d.walk(botoPaginator, c[0], c[1]); !slices.Equal(got, want) {
				t.Errorf("on a budget of %d, the %d pages of %s differ from the %d of one idle partition", budget, len(got), c, len(want))
			}
		}
	}
}

func TestAPagesSizeFollowsTheBudget(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 1100, 1000) // each counts as 1,033 bytes
	for budget, want := range map[uint64]int{1: 32, 2: 32, 3: 48, 63: 1000, 64: 1016, 1 << 40: 1016} {
		d.with(func() { d.budget = budget })
		var page pageAnswer
		if d.call("Scan", `{'TableName':'bags'}`).decode(&page); len(page.Items) != want {
			t.Errorf("on a budget of %d a page has %d items, want %d", budget, len(page.Items), want)
		}
	}
}

func TestAPageEndsBeforeAnItemThatItsBudgetCouldNotAlsoHold(t *testing.T) {
	d := openDoor(t)
	want := d.fill(1, 3, 30_000)
	d.with(func() { d.budget = 1 })
	if got, pages := d.readAll("Scan", ""); !slices.Equal(got, want) || pages != 3 {
		t.Errorf("got %v in %d pages", got, pages)
	}
}

func TestAPageIsPaidForOnceAndEmptyPartitionsAddNothing(t *testing.T) {
	d := openDoor(t)
	d.fill(3, 1, 3000)
	var payments []uint32
	d.with(func() {
		d.tables["bags"].divide(128)
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.PageStep == wire.PageStep_PAYMENT {
				payments = append(payments, r.Units)
			}
			return nil
		}
	})
	d.call("Scan", `{'TableName':'bags','Select':'COUNT','ReturnConsumedCapacity':'TOTAL'}`).
		is(`{'Count':3,'ScannedCount':3,'ConsumedCapacity':{'TableName':'bags','CapacityUnits':1.5}}`)
	d.call("Query", `{'TableName':'bags'`+ofKeyP0+`}`).mentions(`"Count":1`) // its one read pays
	d.with(func() {
		if !slices.Equal(payments, []uint32{3}) {
			t.Errorf("the payments were %v", payments)
		}
	})
}

// distantTable answers each request after a round trip of 2 ms.
type distantTable struct{ Table }

func (t distantTable) Send(r *wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	time.AfterFunc(2*time.Millisecond, func() { t.Table.Send(r, deadline, gone, answer) })
}

type distantCluster struct{ Backend }

func (c distantCluster) Table(name string, deadline time.Time) (Table, error) {
	t, err := c.Backend.Table(name, deadline)
	return distantTable{t}, err
}

// One at a time, they would take 20 s.
func TestAStockSDKsAttemptsCrossTheMostPartitionsThatATableMayHave(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.backend = distantCluster{s.backend} })
	d.fill(3, 1, 0)
	d.with(func() { d.budget = 1; d.tables["bags"].divide(10_000) })
	var got answer
	for attempt := 0; attempt < 3 && got.status != 200; attempt++ {
		got = d.call("Scan", `{'TableName':'bags','Select':'COUNT'}`, sdkIDHeader, "one call", sdkCountHeader, fmt.Sprint("attempt=", attempt+1))
	}
	got.is(`{'Count':3,'ScannedCount':3}`)
}

// D1008.
func TestAPageOfOneReadIsSentOnlyOnceItsCeilingHasBeenPaid(t *testing.T) {
	d := openDoor(t)
	d.fill(1, 60, 3000) // 45 units
	d.with(func() { d.pageUnits, d.wholeReads = 4, true })
	reads, paid, refused := 0, uint32(0), false
	d.interceptWith(func(r *wire.Request) *wire.Reply {
		switch {
		case r.PageStep == wire.PageStep_INSTALMENT && paid > 20 && !refused:
			refused = true
			return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY}
		case r.PageStep == wire.PageStep_INSTALMENT:
			paid += min(r.Units, d.pageUnits)
		case r.PageStep == wire.PageStep_PAYMENT && paid+d.pageUnits != r.Units:
			t.Errorf("a page of %d units has paid instalments of %d", r.Units, paid)
		case r.PageStep != wire.PageStep_PAYMENT:
			reads++
		}
		return nil
	})
	var page pageAnswer
	d.callWithRetries("any", "Query", `{'TableName':'bags','ConsistentRead':true`+ofKeyP0+`}`).decode(&page)
	d.with(func() {
		if len(page.Items) != 60 || reads != 1 || !refused {
			t.Errorf("%d items took %d reads; an instalment was refused: %t", len(page.Items), reads, refused)
		}
	})
}
