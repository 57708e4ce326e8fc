package dynamo

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/router/httpd"
	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// begin makes a call on a connection of its own, and leaves the body of its answer unread.
func (d *door) begin(name, body string) *http.Response {
	d.t.Helper()
	name, body = dynamoDB+name, strings.ReplaceAll(body, "'", `"`)
	request, _ := http.NewRequest(http.MethodPost, "http://"+d.address, strings.NewReader(body))
	d.signer.Sign(request.Header, d.address, name, []byte(body), time.Now())
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { response.Body.Close() })
	return response
}

const largeItems = 40

var getLargeItems = `{'RequestItems':{'players':{'Keys':[` + numbered(`{'pk':{'S':'%d'}}`, largeItems) + `]}}}`

// crowd has slow clients ask for far more than the room holds, and returns their answers.
func (d *door) crowd() (answers []*http.Response) {
	for i := range largeItems {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'S':'%d'},'a':%s}}`, i, text(300<<10))).is(`{}`)
	}
	for range 20 {
		answers = append(answers, d.begin("BatchGetItem", getLargeItems))
	}
	return answers
}

func (d *door) awaitAnEmptyRoom() {
	r := d.server.room
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		r.mu.Lock()
		left := r.held + len(r.byKey) + len(r.byTable)
		r.mu.Unlock()
		if left == 0 {
			return
		} else if time.Since(began) > time.Minute {
			d.t.Fatalf("%d bytes are still held", left)
		}
	}
}

func TestBatchesThatAreReadSlowlyAreWholeAndAccountForEveryKey(t *testing.T) {
	d := openDoor(t)
	reads := 0
	d.with(func() {
		d.intercept = func(r *wire.Request) *wire.Reply {
			if r.Kind == wire.Request_GET {
				reads++
			}
			return nil
		}
	})
	answers := d.crowd()
	time.Sleep(300 * time.Millisecond) // longer than an evicted client has
	returned, unprocessed := 0, 0
	for i, response := range answers {
		body, err := io.ReadAll(response.Body)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("answer %d is a %s of %d bytes: %v", i, response.Status, len(body), err)
		}
		type keyed struct{ Pk struct{ S string } }
		var got struct {
			Responses       struct{ Players []keyed }
			UnprocessedKeys struct{ Players struct{ Keys []keyed } }
		}
		answer{t: t, body: string(body)}.decode(&got)
		items, left, seen := got.Responses.Players, got.UnprocessedKeys.Players.Keys, map[keyed]bool{}
		for _, key := range append(items, left...) {
			seen[key] = true
		}
		if len(seen) != largeItems || len(items)+len(left) != largeItems || len(items) == 0 {
			t.Errorf("answer %d has %d items and %d unprocessed keys, of which %d differ", i, len(items), len(left), len(seen))
		}
		returned, unprocessed = returned+len(items), unprocessed+len(left)
	}
	d.with(func() {
		if unprocessed < 2*largeItems || reads-returned >= largeItems {
			t.Errorf("%d items were returned and %d unprocessed, after %d reads. Only the first batch to find no room should read in vain", returned, unprocessed, reads)
		}
	})
	d.awaitAnEmptyRoom()
}

func TestSlowReadersLeaveRoomForOtherTablesKeysAndSingleItems(t *testing.T) {
	d := openDoor(t)
	for i := range 10 {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'bags','Item':{'pk':{'S':'ann'},'sk':{'N':'%d'},'a':%s}}`, i, text(90<<10))).is(`{}`)
	}
	answers := d.crowd()
	other := d.as(&wire.AccessKey{Tables: []string{"*"}, Read: true})
	for _, c := range []struct {
		by         *door
		call, body string
		want       string
	}{
		{d, "Scan", `{'TableName':'bags'}`, `"Count":10`},
		{other, "Scan", `{'TableName':'bags'}`, `"Count":10`},
		{other, "BatchGetItem", getLargeItems, `"UnprocessedKeys":{}`},
		{d, "GetItem", `{'TableName':'players','Key':{'pk':{'S':'1'}}}`, `"Item"`},
	} {
		if got := c.by.call(c.call, c.body); got.status != http.StatusOK || !strings.Contains(got.body, c.want) {
			t.Errorf("%s %.40s got %d, without %s: %.200s", c.call, c.body, got.status, c.want, got.body)
		}
	}
	for _, response := range answers {
		response.Body.Close()
	}
	d.awaitAnEmptyRoom()
}

func TestWithoutRoomAReadIsRefusedAndAWriteIsUnknown(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		s.Mount(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 2*quickBytes)) }))
	})
	d.call("PutItem", putWith(text(2*quickBytes))).is(`{}`)
	full := &claim{room: d.server.room}
	d.server.room.mu.Lock()
	full.bytes, d.server.room.held, d.server.room.byKey[""], d.server.room.byTable[0] = roomBytes, roomBytes, roomBytes, tableRoom{held: roomBytes}
	d.server.room.mu.Unlock()

	for call, body := range map[string]string{
		"GetItem":          getAnn,
		"Scan":             `{'TableName':'players'}`,
		"BatchGetItem":     `{'RequestItems':{'players':{'Keys':[{'pk':{'S':'ann'}}]}}}`,
		"TransactGetItems": `{'TransactItems':[{'Get':` + getAnn + `}]}`,
	} {
		d.call(call, body).has("X-Heatsink-Refusal", "busy").fails(503, "ServiceUnavailable", "no room")
	}
	page, err := d.client.Get("http://" + d.address + "/console")
	if err != nil {
		t.Fatal(err)
	}
	defer page.Body.Close()
	if body, _ := io.ReadAll(page.Body); page.StatusCode != 503 || !json.Valid(body) {
		t.Errorf("a page got %s %.100q", page.Status, body)
	}
	d.call("GetItem", `{`+ann+`,'ProjectionExpression':'pk'}`).is(`{'Item':{'pk':{'S':'ann'}}}`)
	d.call("DeleteItem", `{`+ann+`,'ConditionExpression':'attribute_not_exists(pk)','ReturnValuesOnConditionCheckFailure':'ALL_OLD'}`).has("X-Heatsink-Outcome", "unknown")
	remove := func() answer {
		return d.call("DeleteItem", `{`+ann+`,'ReturnValues':'ALL_OLD'}`, "X-Heatsink-Request-Id", "once")
	}
	remove().has("X-Heatsink-Outcome", "unknown")
	full.release()
	remove().mentions("Attributes")
	d.awaitAnEmptyRoom()
}

func TestTheRoomIsNeverOverdrawnAndANewcomerFindsSome(t *testing.T) {
	r, random := newRoom(roomBytes), rand.New(rand.NewPCG(1, 2))
	var claims [200]claim
	for range 100_000 {
		c := &claims[random.IntN(len(claims))]
		if c.room != nil {
			c.release()
		}
		*c = claim{room: r, key: fmt.Sprint(random.IntN(4)), table: random.Uint64N(4)}
		c.resize(quickBytes << random.IntN(12))
		newcomer := claim{room: r, key: "new", table: 4}
		if r.held > roomBytes || !newcomer.resize(oneItemBytes) {
			t.Fatalf("%d MiB are held, and a newcomer got %d bytes", r.held>>20, newcomer.bytes)
		}
		newcomer.release()
	}
}

func TestAPageOfRecordsEndsWhereTheRoomDoesAndItsIteratorGoesOnFromThere(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.room.most = 1 << 20 })
	players := tableOf(d.tables["players"])
	key := item.NewKey(item.String(strings.Repeat("k", 2000)), item.Value{})
	page := stream.Page{Ended: true}
	for i := range uint64(400) {
		page.Records = append(page.Records, history.Record{Position: history.Position{TimestampUs: i + 1}, Key: key, Old: history.Omitted, New: players.schema.Attributes(key)})
	}
	r := recordsCall{call: d.server.newCall(new(httpd.Exchange)), from: stream.Iterator{View: wire.Stream_NEW_IMAGE}}
	r.table = players
	r.putPage(page)
	r.http.Out = r.out
	var got struct {
		Records           []struct{}
		NextShardIterator string
	}
	answer{t: t, body: string(r.out)}.decode(&got)
	if n := len(got.Records); !r.space.settle() || n == 0 || n == len(page.Records) {
		t.Fatalf("a page of %d records takes %d bytes", n, cap(r.out))
	}
	if want := (stream.Iterator{After: page.Records[len(got.Records)-1].Position}).Token(players.Meta()); got.NextShardIterator != want {
		t.Errorf("after %d records the iterator is %q, want %q", len(got.Records), got.NextShardIterator, want)
	}
}

func TestBatchesThatHaveShrunkStillLeaveRoomForSingleItems(t *testing.T) {
	d := openDoor(t)
	answers := d.crowd()
	for range 60 {
		answers = append(answers, d.begin("BatchGetItem", getLargeItems))
	}
	for call, body := range map[string]string{
		"GetItem":    `{'TableName':'players','Key':{'pk':{'S':'1'}}}`,
		"DeleteItem": `{'TableName':'players','Key':{'pk':{'S':'2'}},'ReturnValues':'ALL_OLD'}`,
	} {
		if got := d.call(call, body); got.status != http.StatusOK {
			t.Errorf("%s got %d: %.200s", call, got.status, got.body)
		}
	}
	for _, response := range answers {
		response.Body.Close()
	}
	d.awaitAnEmptyRoom()
}

func TestABatchOfTwoTablesTakesTheRoomOfTheOneThatFillsIt(t *testing.T) {
	d := openDoor(t)
	for i := range largeItems {
		d.call("PutItem", fmt.Sprintf(`{'TableName':'players','Item':{'pk':{'S':'%d'},'a':%s}}`, i, text(300<<10))).is(`{}`)
	}
	d.awaitAnEmptyRoom()
	for _, absent := range []int{1, largeItems + 1} {
		bags := `'bags':{'Keys':[` + numbered(`{'pk':{'S':'ann'},'sk':{'N':'%d'}}`, absent) + `]},`
		response := d.begin("BatchGetItem", strings.Replace(getLargeItems, `'players'`, bags+`'players'`, 1))
		r := d.server.room
		r.mu.Lock()
		all, players := r.held, r.byTable[tableOf(d.tables["players"]).id].held
		r.mu.Unlock()
		if all == 0 || players != all {
			t.Errorf("beside %d absent keys of another table, the items' table holds %d bytes of %d", absent, players, all)
		}
		response.Body.Close()
		d.awaitAnEmptyRoom()
	}
}
