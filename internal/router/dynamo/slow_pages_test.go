package dynamo

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// answerPromisedWithin is from docs/reference.md, "Outcomes".
const answerPromisedWithin = 5 * time.Second

// One Scan of one item, whose filter is within every limit, must be answered in time, and must not shut out another table.
// See TestContainsCostsNoMoreThanItsEffortSays in package expr for the strings.
func TestAFilterOfContainsIsAnsweredInTimeAndHoldsUpNobody(t *testing.T) {
	d := startDoor(t, Config{Cores: 8}, func(*Server) {})
	d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{'pk':{'S':'p'},'sk':{'N':'1'},'whole':{'S':'%s'},'part':{'S':'%sasuxxtqd'}}}`,
		strings.Repeat("a", 270_000), strings.Repeat("a", 130_000))).is(`{}`)
	filter := strings.Repeat("contains(#w, #p) OR ", 77) + "contains(#w, #p)"
	ended := make(chan time.Duration, 1)
	go func() {
		began := time.Now()
		defer func() { ended <- time.Since(began) }()
		d.call("Scan", `{'TableName':'bags','FilterExpression':'`+filter+`','ExpressionAttributeNames':{'#w':'whole','#p':'part'}}`)
	}()

	time.Sleep(time.Second)
	var puts []string
	for i := range 5 {
		puts = append(puts, fmt.Sprintf(`{'PutRequest':{'Item':{'pk':{'S':'player%d'},'a':%s}}}`, i, text(300<<10)))
	}
	d.call("BatchWriteItem", `{'RequestItems':{'players':[`+strings.Join(puts, ",")+`]}}`).is(`{'UnprocessedItems':{}}`)
	if took := <-ended; took > answerPromisedWithin {
		t.Errorf("the Scan was answered after %v", took)
	}
}

// A page's filter is weighed against every item of a reply before MaxEffort or a lane has any say, so a weighing mustn't walk the whole filter.
func TestALongFilterOnManySmallItemsIsAnsweredInTime(t *testing.T) {
	d := startDoor(t, Config{}, func(*Server) {})
	d.with(func() {
		d.pageUnits = 125 // as at a ceiling of 500
		for i := range 90_000 {
			pk := item.String(strconv.FormatInt(int64(i), 36))
			body, _ := (&wire.Write{Kind: wire.Write_PUT, Item: item.Item{}.With(item.Attribute{Name: "pk", Value: pk})}).MarshalVT()
			d.tables["players"].serve(&wire.Request{Kind: wire.Request_WRITE, Hash: hashOf(pk.Text()), Key: item.NewKey(pk, item.Value{}), Body: body})
		}
	})
	var terms []string
	for i := range 4096 {
		terms = append(terms, fmt.Sprintf(`'a%d':{'ComparisonOperator':'NOT_CONTAINS','AttributeValueList':[{'N':'1'}]}`, i))
	}
	began := time.Now()
	got := d.call("Scan", `{'TableName':'players','ScanFilter':{`+strings.Join(terms, ",")+`}}`)
	if took := time.Since(began); took > answerPromisedWithin {
		t.Errorf("after %v the Scan got %d %.200s", took, got.status, got.body)
	}
}
