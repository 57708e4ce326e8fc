package dynamo

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"net"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/traffic"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/sigv4"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/evloop"
)

// A fakeCluster is a Backend with the real state machine, and no replication or admission.
// It has two tables: "players", keyed by pk, and "bags", keyed by pk and the number sk.
type fakeCluster struct {
	mu     sync.Mutex
	date   clock.Clock
	dates  *wire.ClockRecord
	disk   *memory.Engine
	keys   map[string]*wire.AccessKey
	tables map[string]*fakeTable

	hot        map[uint64]bool                 // hashes to shed
	denies     func(*wire.Request) bool        // nil if there are no bans
	asked      int                             // whether to
	intercept  func(*wire.Request) *wire.Reply // answers in place of the partition, unless it returns nil
	pageUnits  uint32
	wholeReads bool   // as from level.WholeReads
	budget     uint64 // for reads; it is reported, and not enforced
	forgotten  func(name string)
	awaitKey   func(id string)
	deadline   time.Time // of the latest request

	keyedDigests bool // transactions are recorded as below level 4
}

type fakeTable struct {
	*fakeCluster
	meta       *wire.Table
	earlier    *wire.EarlierWrites
	partitions keyspace.Map[*wire.PartitionState]
	splits     int
	deleted    bool
}

func newFakeCluster() *fakeCluster {
	f := &fakeCluster{
		disk: memory.New(), hot: map[uint64]bool{}, tables: map[string]*fakeTable{}, pageUnits: 64, budget: 256,
		keys:      map[string]*wire.AccessKey{},
		intercept: func(*wire.Request) *wire.Reply { return nil },
		forgotten: func(string) {},
	}
	f.keys["root"] = &wire.AccessKey{Id: "root", Secret: "root-secret", Tables: []string{"*"}, Read: true, Write: true, Admin: true}
	f.date.Hear(clock.Now(), clock.Now(), time.Now().UnixMilli(), 0)
	f.addTable(1, "players", nil)
	f.addTable(2, "bags", &wire.KeyAttribute{Name: "sk", Type: "N"})
	return f
}

func (f *fakeCluster) addTable(id uint64, name string, sort *wire.KeyAttribute) {
	t := &fakeTable{fakeCluster: f, meta: &wire.Table{
		Id: id, Name: name, Seed: make([]byte, 16), PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"}, SortKey: sort,
	}}
	t.divide(1)
	f.tables[name] = t
}

// divide gives the table n partitions, numbered from 1. As in a real split, no data moves.
func (t *fakeTable) divide(n int) {
	for i, r := range keyspace.All.Divide(n) {
		desc := &wire.Descriptor{Table: t.meta.Id, Id: uint64(i + 1), First: r.First, Last: r.Last}
		t.partitions.Set(r, &wire.PartitionState{Desc: desc, Settings: &wire.Settings{}})
	}
}

// with changes the cluster between requests.
func (f *fakeCluster) with(change func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	change()
}

func hashOf(pk string) uint64 {
	return keyspace.Seed{}.Hash(item.NewKey(item.String(pk), item.Value{}))
}

func (f *fakeCluster) Dates() *wire.ClockRecord { return f.dates }

func (f *fakeCluster) Clock() *clock.Clock { return &f.date }

func (f *fakeCluster) AccessKey(id string) (key *wire.AccessKey, _ error) {
	if f.awaitKey != nil {
		f.awaitKey(id)
	}
	f.with(func() { key = f.keys[id] })
	return key, nil
}

func (f *fakeCluster) LatestKey(known *wire.AccessKey) (*wire.AccessKey, error) {
	return f.AccessKey(known.Id)
}

func (f *fakeCluster) KnownKey(id []byte) *wire.AccessKey {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.keys[string(id)]
}

// KnownTable knows only "players", so that both ways to a table are taken.
func (f *fakeCluster) KnownTable(name []byte) (t Table) {
	if string(name) == "players" {
		t, _ = f.Table("players", time.Time{})
	}
	return t
}

func (*fakeCluster) KnownIndex(string) Table { return nil }

func (f *fakeCluster) Table(name string, _ time.Time) (Table, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if t := f.tables[name]; t != nil {
		return t, nil
	}
	return nil, status.Error(codes.NotFound, "no such table")
}

func (f *fakeCluster) Forget(name string, _ uint64) { f.with(func() { f.forgotten(name) }) }

func (f *fakeCluster) Control() wire.ControlClient { return wire.NewControlClient(controlDown{}) }

type controlDown struct{ grpc.ClientConnInterface }

func (controlDown) Invoke(context.Context, string, any, any, ...grpc.CallOption) error {
	return status.Error(codes.Unavailable, "control is unavailable")
}

func (t *fakeTable) Meta() *wire.Table { return t.meta }

func (t *fakeTable) Latest() *wire.Table { return t.meta }

func (t *fakeTable) EarlierWrites() *wire.EarlierWrites { return t.earlier }

var hotKeyReply = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY, RetryAfterMs: 40}

func (t *fakeTable) Shed(hash uint64, _ item.Key, _ bool) (reply *wire.Reply) {
	t.with(func() {
		if t.asked++; t.hot[hash] {
			reply = hotKeyReply
		}
	})
	return reply
}

func (t *fakeTable) ShedWrite(write *wire.Request) (*wire.Reply, bool) {
	return t.Shed(write.Hash, write.Key, true), t.denies(write)
}

func (t *fakeTable) HasBans(uint64) (has bool) {
	t.with(func() { has = t.denies != nil })
	return has
}

func (*fakeTable) MayShed() bool { return true }

func (*fakeTable) ShedsByItem(uint64) bool { return false }

func (t *fakeTable) Send(r *wire.Request, deadline time.Time, gone func() bool, answer func(*wire.Reply)) {
	if reply := t.do(r, deadline); r.Kind == wire.Request_WRITE {
		go answer(reply)
	} else {
		answer(reply) // before Send has returned, as it may be
	}
}

func (t *fakeTable) do(r *wire.Request, deadline time.Time) *wire.Reply {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.deadline = deadline
	if reply := t.instead(r); reply != nil {
		return reply
	}
	return t.serve(r)
}

// instead returns nil if the partition is to answer.
func (t *fakeTable) instead(r *wire.Request) *wire.Reply {
	if t.deleted {
		return &wire.Reply{Status: wire.Reply_NO_TABLE}
	}
	return t.intercept(r)
}

func (t *fakeTable) serve(r *wire.Request) *wire.Reply {
	state, _ := t.partitions.Get(r.Hash)
	if r.Kind == wire.Request_PROBE && r.Bar == 0 {
		recorded, _ := partition.BasisOf(state, 0).Recall(t.disk, r)
		return &wire.Reply{Status: wire.Reply_DONE, Body: recorded.Body}
	}
	if r.Kind == wire.Request_INQUIRY {
		if partition.BasisOf(state, 0).HasResult(t.disk, r.Hash, wire.WriteName(r.Key, r.RequestId)) {
			return &wire.Reply{Status: wire.Reply_DONE}
		}
		return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_HOT_KEY}
	}
	stored, _ := t.disk.Get(partition.Place(state.Desc.Table, r.Hash, r.Key))
	var result partition.Outcome
	if r.Kind == wire.Request_WRITE || r.Bar != 0 {
		e := partition.BasisOf(state, 0).Evaluate(t.disk, r, stored, math.MaxUint32, math.MaxInt32)
		if result = e.Outcome; e.Command != nil {
			batch := t.disk.NewBatch()
			partition.Apply(batch, state, &wire.Command{Kind: &wire.Command_Write{Write: e.Command}})
			batch.Commit()
		}
	} else if r.Kind == wire.Request_GET {
		result = partition.Get(stored)
	} else if r.PageStep == wire.PageStep_PAYMENT {
		result.Units = r.Units
	} else if r.PageStep == wire.PageStep_INSTALMENT {
		result.Units = min(r.Units, t.pageUnits)
	} else {
		limits := budget.PageLimitsOf(t.budget, 500)
		limits.ReadBytes = int(t.pageUnits) * item.ReadUnitBytes
		if result, _ = partition.ReadRange(t.disk, state.Desc, r, nil, limits, math.MaxInt32); result.Cut && t.wholeReads {
			result, _ = partition.ReadRange(t.disk, state.Desc, r, nil, limits.Uncut(t.pageUnits), math.MaxInt32)
		}
	}
	if result.Refusal != 0 {
		return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: result.Refusal}
	}
	return &wire.Reply{Status: wire.Reply_DONE, Body: result.Body, Units: result.Units, Partition: state.Desc.Id}
}

func (t *fakeTable) Starts(first, last uint64, n int) (starts []uint64) {
	t.with(func() { starts = t.partitions.Starts(keyspace.Range{First: first, Last: last}, n) })
	return starts
}

func (t *fakeTable) Partitions(context.Context) (list []*wire.PartitionStatus, _ error) {
	t.with(func() {
		for _, state := range t.partitions.Overlapping(keyspace.All) {
			list = append(list, &wire.PartitionStatus{Route: &wire.Route{Desc: state.Desc}})
		}
	})
	return list, nil
}

func (t *fakeTable) Split(_ context.Context, _, _ uint64, wanted func() error) error {
	err := wanted()
	if err == nil {
		t.with(func() { t.splits++ })
	}
	return err
}

func (t *fakeTable) Heat(context.Context, *wire.HeatQuestion) ([]*wire.HeatReport, []string) {
	return nil, nil
}

// AddAdminCalls is set by admin_test.go, since package admin imports this one.
var AddAdminCalls func(*Server, Backend)

// A door is a Server on a socket, and a client of it.
type door struct {
	*fakeCluster
	t       testing.TB
	server  *Server
	address string
	scheme  string
	client  *http.Client
	signer  *sigv4.Signer
	skew    time.Duration
	alter   func(*http.Request) // after signing
}

func openDoor(t *testing.T) *door { return openDoorWith(t, Config{}, func(*Server) {}) }

func openDoorWith(t *testing.T, config Config, prepare func(*Server)) *door {
	t.Parallel()
	return startDoor(t, config, prepare)
}

// startDoor returns a door that takes writes without signed IDs, as call sends them.
func startDoor(t testing.TB, config Config, prepare func(*Server)) *door {
	config.PrivateNetwork, config.AcceptWritesWithoutID = config.TLSCert == "", true
	return startDoorAsGiven(t, config, prepare)
}

func startDoorAsGiven(t testing.TB, config Config, prepare func(*Server)) *door {
	d := &door{fakeCluster: newFakeCluster(), t: t, scheme: "http", signer: sigv4.NewSigner("root", "root-secret")}
	var err error
	if config.Loops, err = evloop.Start(3); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(config.Loops.Close)
	if d.server, err = NewServer(config, d.fakeCluster, prometheus.NewRegistry()); err != nil {
		t.Fatal(err)
	}
	AddAdminCalls(d.server, d.fakeCluster)
	prepare(d.server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	d.address, d.client = listener.Addr().String(), &http.Client{Transport: &http.Transport{}}
	stopped := make(chan error)
	ctx := t.Context()
	go func() { stopped <- d.server.Serve(ctx, listener) }()
	t.Cleanup(func() {
		d.client.CloseIdleConnections()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
	})
	return d
}

// as returns a client that holds a new key.
func (d door) as(key *wire.AccessKey) *door {
	key.Id, key.Secret = fmt.Sprint("key", len(d.keys)), "a secret"
	d.with(func() { d.keys[key.Id] = key })
	d.signer = sigv4.NewSigner(key.Id, key.Secret)
	return &d
}

type answer struct {
	t      testing.TB
	status int
	header http.Header
	body   string
}

// call takes a body in which ' stands for ", and headers as name, value, name, value.
func (d *door) call(name, body string, headers ...string) answer {
	d.t.Helper()
	body = strings.ReplaceAll(body, "'", `"`)
	if !strings.Contains(name, ".") {
		name = dynamoDB + name
	}
	request, err := http.NewRequest(http.MethodPost, d.scheme+"://"+d.address, strings.NewReader(body))
	if err != nil {
		d.t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	d.signer.Sign(request.Header, d.address, name, []byte(body), time.Now().Add(d.skew))
	if d.alter != nil {
		d.alter(request)
	}
	response, err := d.client.Do(request)
	if err != nil {
		d.t.Fatal(err)
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		d.t.Fatal(err)
	}
	if sum := response.Header.Get("x-amz-crc32"); sum != fmt.Sprint(crc32.ChecksumIEEE(text)) {
		d.t.Errorf("x-amz-crc32 is %q, for %.100s", sum, text)
	}
	return answer{d.t, response.StatusCode, response.Header, string(text)}
}

func (a answer) decode(into any) {
	a.t.Helper()
	if err := json.Unmarshal([]byte(a.body), into); err != nil {
		a.t.Fatalf("%v in %.300s", err, a.body)
	}
}

// is checks for success with this JSON, in which ' stands for ".
func (a answer) is(want string) answer {
	a.t.Helper()
	var got, wanted any
	a.decode(&got)
	answer{t: a.t, body: strings.ReplaceAll(want, "'", `"`)}.decode(&wanted)
	if a.status != http.StatusOK || !reflect.DeepEqual(got, wanted) {
		a.t.Errorf("got %d %.500s\nwant 200 %s", a.status, a.body, want)
	}
	return a
}

// fails checks the status and the type of error, and that the response mentions something.
func (a answer) fails(status int, kind, mention string) answer {
	a.t.Helper()
	var got struct {
		Kind string `json:"__type"`
	}
	a.decode(&got)
	if a.status != status || !strings.HasSuffix(got.Kind, "#"+kind) || !strings.Contains(a.body, mention) {
		a.t.Errorf("got %d %.500s\nwant %d %s that mentions %q", a.status, a.body, status, kind, mention)
	}
	return a
}

func (a answer) has(header, want string) answer {
	a.t.Helper()
	if got := a.header.Get(header); got != want {
		a.t.Errorf("%s is %q, want %q", header, got, want)
	}
	return a
}

const (
	ann    = `'TableName':'players','Key':{'pk':{'S':'ann'}}`
	getAnn = `{` + ann + `}`
	putAnn = `{'TableName':'players','Item':{'pk':{'S':'ann'},'gold':{'N':'1'}}}`
	payAnn = `{` + ann + `,'UpdateExpression':'ADD gold :n','ExpressionAttributeValues':{':n':{'N':'1'}},'ReturnValues':'UPDATED_NEW'}`
)

func (t *fakeTable) Counter() *traffic.Counter { return nil }
