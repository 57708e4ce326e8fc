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
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/valyala/fasthttp"

	"heatsink/internal/data/item"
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
	if used := d.server.bodies.used.Load(); used != 0 {
		t.Errorf("%d bytes are still charged", used)
	}

	d.server.bodies.take(largeBodyBudget)
	d.call("PutItem", putWith(text(300<<10))).fails(503, "ServiceUnavailable", "").has("X-Heatsink-Refusal", "busy")
	d.call("PutItem", putAnn).is(`{}`)
}

func TestLargeBodiesQueueApart(t *testing.T) {
	d := openDoorWith(t, Config{}, func(s *Server) { s.lanes = newLanes(2) })
	large, huge := putWith(text(2*smallBody)), putAnn+strings.Repeat(" ", hugeBody)
	d.with(func() {
		d.intercept = func(*wire.Request) *wire.Reply {
			if len(d.server.lanes.large)+len(d.server.lanes.huge) > 0 {
				return hotKeyReply // a lane is held while the cluster works
			}
			return nil
		}
	})
	d.call("PutItem", huge).is(`{}`)
	d.call("PutItem", huge+"!").fails(400, "SerializationException", "")
	d.call("BatchWriteItem", putBoth+strings.Repeat(" ", hugeBody)).is(`{'UnprocessedItems':{}}`)

	d.with(func() { d.intercept = func(*wire.Request) *wire.Reply { return nil } })
	d.server.lanes.huge <- struct{}{}
	d.call("PutItem", huge).has("X-Heatsink-Refusal", "busy")
	d.call("PutItem", large).is(`{}`)
	d.server.lanes.large <- struct{}{}
	d.call("PutItem", large).has("X-Heatsink-Refusal", "busy")
	d.call("PutItem", putAnn).is(`{}`)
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
	for range 2 * largeBodyBudget / maxBody {
		d.dial("POST / HTTP/1.1\r\nHost: stalled in its header")
		d.dial("POST / HTTP/1.1\r\n" + head.String() + "\r\n" + strings.Repeat(" ", 2*smallBody))
	}
	d.call("PutItem", putWith(text(300<<10))).is(`{}`)
}

func TestTheTimeThatAClientTakesToSendIsItsOwn(t *testing.T) {
	d := openDoor(t)
	const delay = 2 * time.Second
	began := time.Now()
	d.alter = func(r *http.Request) {
		r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, smallBody/2), pause(delay), r.Body))
	}
	d.call("PutItem", putWith(text(smallBody*3/4))).is(`{}`)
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
	server, err := NewServer(Config{}, newFakeCluster(), prometheus.NewRegistry())
	if err != nil {
		f.Fatal(err)
	}
	targets := slices.Sorted(maps.Keys(server.routes))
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
		cluster := newFakeCluster()
		cluster.hot[hashOf("hot")] = true
		server.backend = cluster
		c := &call{server: server, http: new(fasthttp.RequestCtx), start: time.Now(), caller: cluster.keys["root"], body: body}
		c.respond(server.routes[targets[int(target)%len(targets)]].answer(c))
		if !json.Valid(c.out) {
			t.Errorf("the answer is %s", c.out)
		}
	})
}

// A replay is a connection that sends one request over and over, and drops the answers.
type replay struct {
	net.Conn
	request []byte
	rest    []byte
	more    func() bool
}

func (r *replay) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if !r.more() {
			return 0, io.EOF
		}
		r.rest = r.request
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

func (*replay) Write(p []byte) (int, error) { return len(p), nil }

// BenchmarkDoor times all that happens between a socket and the Backend.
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
				cluster, reply := newFakeCluster(), &wire.Reply{Status: wire.Reply_DONE, Body: c.reply}
				cluster.hot[hashOf("ann")], cluster.intercept = hot, func(*wire.Request) *wire.Reply { return reply }
				server, _ := NewServer(Config{}, cluster, prometheus.NewRegistry())

				var request fasthttp.Request
				request.Header.SetMethod(http.MethodPost)
				request.SetRequestURI("http://router/")
				request.SetBodyString(strings.ReplaceAll(c.body, "'", `"`))
				request.Header.Set("Amz-Sdk-Invocation-Id", "0b9c4f5e-3a51-4c56-9d0e-7f1f6f0c2a11")
				sigv4.NewSigner("root", "root-secret").Sign(&request.Header, "router", dynamoDB+c.call, request.Body(), time.Now())
				conn, _ := net.Pipe()
				b.ReportAllocs()
				door := fasthttp.Server{Handler: server.serveHTTP, StreamRequestBody: true}
				if err := door.ServeConn(&replay{Conn: conn, request: []byte(request.String()), more: b.Loop}); err != nil {
					b.Fatal(err)
				}
			})
		}
	}
}
