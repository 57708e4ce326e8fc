package dynamo

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/lane"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
)

func putWith(value string) string {
	return `{'TableName':'players','Item':{'pk':{'S':'ann'},'a':` + value + `}}`
}

func text(bytes int) string { return `{'S':'` + strings.Repeat("x", bytes) + `'}` }

func TestBadInputGetsAClearError(t *testing.T) {
	d := openDoor(t)
	nested := func(depth int) string {
		return strings.Repeat(`{'L':[`, depth) + `{'NULL':true}` + strings.Repeat(`]}`, depth)
	}
	for _, body := range []string{``, `{`, `[]`, `null`, putAnn + `x`, putAnn + `{}`, putAnn[:40], `{'TableName':7}`, putWith(`{'S':7}`), putWith(nested(1 << 20))} {
		d.call("PutItem", body).fails(400, "SerializationException", "")
	}
	d.call("CreateTable", strings.Repeat(`{'Tags':[`, 1<<20)).fails(400, "SerializationException", "")
	for mention, body := range map[string]string{
		"Nesting Levels":         putWith(nested(40)),
		"Item size":              putWith(text(item.MaxSize)),
		"Value":                  `{'TableName':'` + strings.Repeat("é", 1<<20) + `'}`,
		"'item'":                 `{'TableName':'players'}`,
		"too many parameters":    `{` + strings.Repeat(`'a':1,`, 1000) + `'a':1}`,
		"too many entries":       putWith(text(1) + `},'Expected':{` + strings.Repeat(`'a':{},`, 1<<20) + `'a':{}`),
		"Syntax error":           putWith(text(1) + `},'ConditionExpression':'` + strings.Repeat("(", 4000) + `','ExpressionAttributeNames':{'#a':'a'`),
		"placeholders filled in": putWith(text(1) + `},'ConditionExpression':'a IN (:v` + strings.Repeat(",:v", 99) + `)','ExpressionAttributeValues':{':v':` + text(1<<20)),
	} {
		if answer := d.call("PutItem", body).fails(400, "ValidationException", mention); len(answer.body) > 2*maxMessage {
			t.Errorf("an error of %d bytes", len(answer.body))
		}
	}
	d.call("GetItem", getAnn).is(`{}`)
}

func TestHugeBodies(t *testing.T) {
	d := openDoor(t)
	d.call("PutItem", putWith(text(maxBody))).fails(413, "RequestEntityTooLargeException", "")
	d.alter = func(r *http.Request) { r.ContentLength = -1 } // sent in chunks
	d.call("PutItem", putWith(text(maxBody))).fails(413, "RequestEntityTooLargeException", "")
	d.call("PutItem", putWith(text(300<<10))).is(`{}`)
}

func TestCostlyCallsQueueApart(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.lanes = newLanes(2) })
	lanes := d.server.lanes
	take := func(l *lane.Lane) bool { return l.Enter(queue.Request{}, time.Now().Add(time.Minute)) }
	large, huge := putWith(text(2*quickBytes)), putAnn+strings.Repeat(" ", hugeBytes)
	d.with(func() {
		d.intercept = func(*wire.Request) *wire.Reply {
			if !lanes.large.Enter(queue.Request{}, time.Now()) {
				return hotKeyReply // a lane is held while the cluster works
			}
			lanes.large.Leave()
			return nil
		}
	})
	d.call("PutItem", huge).is(`{}`)
	d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return nil } })
	d.call("PutItem", huge+"!").fails(400, "SerializationException", "")
	d.call("BatchWriteItem", putBoth+strings.Repeat(" ", hugeBytes)).is(`{'UnprocessedItems':{}}`)

	take(lanes.huge)
	d.call("PutItem", huge).has("X-Heatsink-Refusal", "busy")
	d.call("PutItem", large).is(`{}`)
	d.call("PutItem", strings.Replace(large, "ann", "wide", 1)).is(`{}`)
	take(lanes.large)
	var costly sync.WaitGroup
	for call, body := range map[string]string{
		"PutItem":      large,
		"GetItem":      strings.Replace(getAnn, "ann", "wide", 1), // only its response is costly
		"DeleteItem":   `{` + ann + `,'ConditionExpression':'a IN (:v` + strings.Repeat(",:v", 99) + `)','ExpressionAttributeValues':{':v':` + text(4<<10) + `}}`,
		"BatchGetItem": `{'RequestItems':{'players':{'Keys':[` + numbered(`{'pk':{'S':'%d'}}`, 100) + `]}}}`,
	} {
		costly.Go(func() { d.call(call, body).has("X-Heatsink-Refusal", "busy") })
	}
	d.call("PutItem", putAnn).is(`{}`)
	d.call("BatchWriteItem", putBoth).is(`{'UnprocessedItems':{}}`)
	costly.Wait()
}

// It isn't parallel, since it counts all that the process allocates.
func TestNoBodyTakesManyTimesItsSize(t *testing.T) {
	const size = 4 << 20
	d := startDoor(t, Config{}, func(*Server) {})
	filled := func(before, piece, after string) string {
		return before + strings.Repeat(piece+",", size/len(piece+",")) + piece + after
	}
	comparison := `'a':{'ComparisonOperator':'IN','AttributeValueList':[` + strings.Repeat(`{'S':''},`, 4000) + `{'S':''}]}`
	for _, c := range [][2]string{
		{"CreateTable", filled(`{'TableName':'new','AttributeDefinitions':[`, `{}`, `]}`)},
		{"CreateTable", filled(`{'TableName':'new','GlobalSecondaryIndexes':[`, `1`, `]}`)},
		{"UntagResource", filled(`{'TagKeys':[`, `''`, `]}`)},
		{"Heatsink.LocateKeys", filled(`{'TableName':'players','Keys':[`, `{}`, `]}`)},
		{"DeleteItem", filled(`{`+ann+`,'Expected':{`, comparison, `}}`)},
		{"Scan", filled(`{'TableName':'players','ScanFilter':{`, comparison, `}}`)},
		{"GetItem", `{'TableName':'` + strings.Repeat("!", size) + `'}`},
		{"PutItem", filled(`{'TableName':'players','Item':{'a':{'SS':[`, `'a'`, `]}}}`)},
		{"PutItem", filled(`{'TableName':'players','Item':{`, `'':{'S':''}`, `}}`)},
		{"TransactWriteItems", filled(`{'TransactItems':[`, `{}`, `]}`)},
		{"BatchGetItem", filled(`{'RequestItems':{'players':{'Keys':[`, `{}`, `]}}}`)},
	} {
		r := d.repeater(c[0], c[1], true)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		response := r.send()
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / size; times > 10 || !bytes.Contains(response, []byte("ValidationException")) {
			t.Errorf("%s of %.60s took %d times its size, and got %.200s", c[0], c[1], times, response)
		}
	}
}

func (d *door) dial(send string) net.Conn {
	conn, err := net.Dial("tcp", d.address)
	if err == nil {
		_, err = io.WriteString(conn, send)
	}
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { conn.Close() })
	return conn
}

func TestStalledClientsHoldUpNobody(t *testing.T) {
	d := openDoor(t)
	var head bytes.Buffer
	header := http.Header{"Host": {d.address}, "Content-Length": {fmt.Sprint(maxBody)}}
	d.signer.Sign(header, d.address, dynamoDB+"PutItem", nil, time.Now())
	header.Write(&head)
	for range 2 * limits.Bodies / maxBody {
		d.dial("POST / HTTP/1.1\r\nHost: stalled in its header")
		d.dial("POST / HTTP/1.1\r\n" + head.String() + "\r\n" + strings.Repeat(" ", 2*quickBytes))
	}
	d.call("PutItem", putWith(text(300<<10))).is(`{}`)
}

func TestUnfinishedBodiesGiveWayToOneThatArrives(t *testing.T) {
	const budget, stalled = 4 << 20, 40
	d := openDoorWith(t, Config{}, func(s *Server) { s.http.Limits.Bodies = budget })
	told := make(chan string, stalled)
	for range stalled {
		conn := d.dial("POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n\r\n" + strings.Repeat(" ", 200<<10))
		go func() {
			if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
				told <- response.Status + " " + response.Header.Get("X-Heatsink-Refusal")
			}
		}()
	}
	for range stalled - budget/(200<<10) {
		if got := <-told; got != "503 Service Unavailable busy" {
			t.Fatal(got)
		}
	}
	d.call("PutItem", putWith(text(70<<10))).is(`{}`)
}

func TestBodiesThatWaitForAnUnknownKeyHoldNoMemory(t *testing.T) {
	const budget, strangers = 4 << 20, 16
	waiting, heard := make(chan string), make(chan struct{})
	d := openDoorWith(t, Config{}, func(s *Server) {
		s.http.Limits.Bodies = budget
		s.backend.(*fakeCluster).awaitKey = func(id string) {
			waiting <- id
			<-heard
		}
	})
	large := putWith(text(200 << 10)) // in a buffer of 256 KiB
	var calls sync.WaitGroup
	for i := range strangers {
		stranger := *d
		stranger.signer = sigv4.NewSigner(fmt.Sprint("new", i), "a secret")
		calls.Go(func() {
			if first := stranger.call("PutItem", large); i > 0 {
				first.fails(400, "UnrecognizedClientException", "")
			} else {
				first.is(`{}`)
			}
		})
		<-waiting
	}
	d.call("PutItem", large).is(`{}`)
	d.with(func() {
		d.keys["new0"] = &wire.AccessKey{Id: "new0", Secret: "a secret", Tables: []string{"*"}, Write: true}
	})
	close(heard)
	calls.Wait()
}

func TestTheTimeThatAClientTakesToSendIsItsOwn(t *testing.T) {
	d := openDoor(t)
	const delay = 2 * time.Second
	began := time.Now()
	d.alter = func(r *http.Request) {
		r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, quickBytes/2), pause(delay), r.Body))
	}
	d.call("PutItem", putWith(text(quickBytes*3/4))).is(`{}`)
	d.with(func() {
		if allowed := d.deadline.Sub(began); allowed < itemTimeout+delay/2 {
			t.Errorf("it had %v, of which it spent %v on sending", allowed, delay)
		}
	})
}

// A pause is an empty reader that takes its time.
type pause time.Duration

func (p pause) Read([]byte) (int, error) {
	time.Sleep(time.Duration(p))
	return 0, io.EOF
}

func TestOneAddressCannotTakeEveryConnection(t *testing.T) {
	d := openDoorWith(t, Config{ClientConnections: 2}, func(*Server) {})
	for _, want := range []int{404, 404, 429} {
		response, err := http.ReadResponse(bufio.NewReader(d.dial("GET / HTTP/1.1\r\nHost: a\r\n\r\n")), nil)
		if reset := err != nil && want == 429; !reset && (err != nil || response.StatusCode != want) {
			t.Fatalf("got %v, %v, want %d", response, err, want)
		}
	}
}

func TestWhatIsNotACall(t *testing.T) {
	d := openDoor(t)
	for send, want := range map[string]int{
		"\x16\x03\x01 not HTTP\r\n\r\n":                            400,
		"POST / HTTP/1.1\r\nHost: a\r\nContent-Length: -5\r\n\r\n": 400,
		"GET / HTTP/1.1\r\nHost: a\r\n\r\n":                        404,
	} {
		response, err := http.ReadResponse(bufio.NewReader(d.dial(send)), nil)
		if err != nil || response.StatusCode != want {
			t.Errorf("%q: got %v, %v", send, response, err)
		}
	}
}

func TestMount(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) {
		s.Mount(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.URL.Path, " ", r.FormValue("name")) }))
	})
	response, err := d.client.PostForm("http://"+d.address+"/login", map[string][]string{"name": {"ann"}})
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, _ := io.ReadAll(response.Body); string(body) != "/login ann" {
		t.Errorf("got %s", body)
	}
	d.call("GetItem", getAnn).is(`{}`)
}

// FuzzCalls sends any body to any call. None may panic, and every answer must be JSON.
func FuzzCalls(f *testing.F) {
	d := startDoor(f, Config{}, func(*Server) {})
	d.with(func() { d.hot[hashOf("hot")] = true })
	targets := slices.Sorted(maps.Keys(d.server.routes))
	for _, body := range []string{
		getAnn, putAnn, payAnn, putBoth,
		`{` + ann + `,'Expected':{'a':{'ComparisonOperator':'IN','AttributeValueList':[{'N':'1'}]},'b':{'Exists':false}},'ConditionalOperator':'OR','AttributeUpdates':{'a':{'Action':'ADD','Value':{'SS':['x']}}}}`,
		`{'TableName':'bags','KeyConditionExpression':'#p = :p and sk between :n and :n','ExpressionAttributeNames':{'#p':'pk'},'ExpressionAttributeValues':{':p':{'S':'a'},':n':{'N':'1'}},'Limit':1,'ExclusiveStartKey':{'pk':{'S':'a'},'sk':{'N':'1'}}}`,
		`{'TableName':'bags','Segment':1,'TotalSegments':3,'Select':'SPECIFIC_ATTRIBUTES','AttributesToGet':['a'],'ScanFilter':{'a':{'ComparisonOperator':'NULL'}}}`,
		`{'RequestItems':{'players':{'Keys':[{'pk':{'S':'ann'}},{'pk':{'S':'hot'}}],'ProjectionExpression':'a.b[1]'}},'ReturnConsumedCapacity':'INDEXES'}`,
		`{'TableName':'new','KeySchema':[{'AttributeName':'a','KeyType':'HASH'}],'AttributeDefinitions':[{'AttributeName':'a','AttributeType':'B'}],'OnDemandThroughput':{'MaxReadRequestUnits':1},'BillingMode':'PAY_PER_REQUEST','Tags':[{'Key':'a'}]}`,
		`{'TableName':'bags','Keys':[{'pk':{'S':'a'}}]}`,
	} {
		for i := range targets {
			f.Add(uint8(i), []byte(strings.ReplaceAll(body, "'", `"`)))
		}
	}
	f.Fuzz(func(t *testing.T, target uint8, body []byte) {
		client := *d
		client.t = t
		if got := client.call(targets[int(target)%len(targets)], string(body)); !json.Valid([]byte(got.body)) || strings.Contains(got.body, "The router failed") {
			t.Errorf("the answer is %s", got.body)
		}
	})
}

// A repeater sends one request over and over, and allocates nothing. Each response must come in one piece.
type repeater struct {
	conn              net.Conn
	request, response []byte
}

func (d *door) repeater(call, body string, withID bool) *repeater {
	if body = strings.ReplaceAll(body, "'", `"`); !strings.Contains(call, ".") {
		call = dynamoDB + call
	}
	header := http.Header{"Host": {d.address}, "Content-Length": {fmt.Sprint(len(body))}}
	if withID {
		header.Set(sdkIDHeader, "0b9c4f5e-3a51-4c56-9d0e-7f1f6f0c2a11")
		header.Set(sdkCountHeader, "attempt=1; max=3")
	}
	d.signer.Sign(header, d.address, call, []byte(body), time.Now())
	request := bytes.NewBufferString("POST / HTTP/1.1\r\n")
	header.Write(request)
	return &repeater{d.dial(""), append(request.Bytes(), "\r\n"+body...), make([]byte, 2*maxMessage)}
}

func (r *repeater) send() []byte {
	r.conn.Write(r.request)
	n, _ := r.conn.Read(r.response)
	return r.response[:n]
}

// A write's leader is asked about its ID. That takes the question and a copy of the key, whatever else the write has, and no more is decoded.
func TestARefusalAllocatesNothingButItsInquiry(t *testing.T) {
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes pools forget")
	}
	d := startDoor(t, Config{}, func(*Server) {})
	d.with(func() { d.hot[hashOf("ann")] = true })
	d.interceptWith(func(*wire.Request) *wire.Reply { return hotKeyReply })
	for call, body := range map[string]string{"GetItem": getAnn, "PutItem": putWith(text(6000)), "UpdateItem": payAnn} {
		for withID, most := range map[bool]float64{false: 0, true: 6} {
			r := d.repeater(call, body, withID)
			if response := r.send(); !bytes.Contains(response, []byte("hot-key")) {
				t.Fatalf("got %s", response)
			}
			if n := testing.AllocsPerRun(50, func() { r.send() }); n > most || call == "GetItem" && n > 0 {
				t.Errorf("refusing a %s takes %v allocations (it has an ID: %t)", call, n, withID)
			}
		}
	}
}

// BenchmarkDoor times a round trip from a client on loopback to the Backend.
func BenchmarkDoor(b *testing.B) {
	fields := func(n int) (attributes string) {
		for i := range n {
			attributes += fmt.Sprintf(`'field%d':%s,`, i, text(56))
		}
		return `{` + attributes + `'pk':{'S':'ann'}}`
	}
	stored, _ := item.ParseItem([]byte(strings.ReplaceAll(fields(4), "'", `"`)))
	found, _ := (&wire.ReadResult{Items: [][]byte{stored}}).MarshalVT()
	for _, c := range []struct {
		name, call, body string
		reply            []byte
	}{
		{"get", "GetItem", getAnn, found},
		{"put", "PutItem", `{'Item':` + fields(4) + `,'TableName':'players'}`, nil},
		{"put4K", "PutItem", `{'Item':` + fields(64) + `,'TableName':'players'}`, nil},
		{"update", "UpdateItem", payAnn, nil},
	} {
		for _, hot := range []bool{false, true} {
			b.Run(fmt.Sprintf("%s/shed=%t", c.name, hot), func(b *testing.B) {
				d, reply := startDoor(b, Config{}, func(*Server) {}), &wire.Reply{Status: wire.Reply_DONE, Body: c.reply}
				d.with(func() { d.hot[hashOf("ann")], d.intercept = hot, func(*wire.Request) *wire.Reply { return reply } })
				r := d.repeater(c.call, c.body, true)
				for b.ReportAllocs(); b.Loop(); {
					r.send()
				}
			})
		}
	}
}

func TestAWriteWhoseLargeResponseGetsNoTurnIsUnknown(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.lanes = newLanes(2) })
	d.call("PutItem", putWith(text(2*quickBytes))).is(`{}`)
	remove := func() answer {
		return d.call("DeleteItem", `{`+ann+`,'ReturnValues':'ALL_OLD'}`, "X-Heatsink-Request-Id", "once")
	}
	d.server.lanes.large.Enter(queue.Request{}, time.Time{})
	remove().has("X-Heatsink-Outcome", "unknown")
	d.server.lanes.large.Leave()
	remove().mentions("Attributes")
}

func TestAWritesLargeResponseDoesNotWaitBehindItsTablesReads(t *testing.T) {
	const reads, itemBytes = 8, 2 * quickBytes
	d := startDoor(t, Config{}, func(s *Server) { s.lanes.large = lane.New(1, reads*itemBytes+itemBytes/2) })
	d.call("PutItem", putWith(text(itemBytes))).is(`{}`)

	// The lane is busy, and the reads' responses fill its queue: one more is refused.
	d.server.lanes.large.Enter(queue.Request{}, time.Time{})
	answered := make(chan struct{}, reads+1)
	for range reads + 1 {
		go func() {
			d.call("GetItem", getAnn)
			answered <- struct{}{}
		}()
	}
	<-answered
	go func() {
		d.call("DeleteItem", `{`+ann+`,'ReturnValues':'ALL_OLD'}`).mentions("Attributes")
		answered <- struct{}{}
	}()
	<-answered // somebody has had to make room
	d.server.lanes.large.Leave()
	for range reads {
		<-answered
	}
}
