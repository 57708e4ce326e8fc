// Command txnload appends unique numbers to lists, in transactions and single writes, reads them, and checks the whole record.
package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math/rand"
	"net/http"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

var (
	routerList = flag.String("routers", "", "addresses")
	tableList  = flag.String("tables", "", "names; each has the keys pk and sk")
	seconds    = flag.Int("seconds", 30, "")
	workers    = flag.Int("workers", 24, "")
	keyCount   = flag.Int("keys", 10, "partition keys in each table at one time")
	width      = flag.Int("width", 4, "most items in a transaction")
	pause      = flag.Int("pause", 20, "most milliseconds between a worker's calls")
	skew       = flag.Int("skew", 0, "percent of calls that include one hot item")
	pad        = flag.Int("pad", 0, "most KB that one write in ten adds to its item")
	routers    []string
	tables     []string
	start      = time.Now()
	client     = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 500}}
	ids        atomic.Int64
)

type M = map[string]any
type key struct{ table, pk, sk string }
type item struct {
	Log struct{ L []struct{ N string } }
}

func (it item) list() (l []int) {
	for _, v := range it.Log.L {
		n, _ := strconv.Atoi(v.N)
		l = append(l, n)
	}
	return l
}

type answer struct {
	Type                string `json:"__type"`
	Message             string
	Item                item
	Responses           []struct{ Item item }
	CancellationReasons []struct {
		Code string
		Item item
	}
}
type try struct {
	from, to time.Duration
	router   int
	kind     string
	detail   string
}
type op struct {
	id     int
	name   string
	writes []key
	bans   map[key]int // the condition: the item's last number, modulo 4, isn't this
	reads  map[key][]int
	tries  []try
}

func (o *op) String() string {
	return fmt.Sprintf("%d %s w=%v r=%v %v", o.id, o.name, o.writes, o.reads, o.tries)
}
func num(n int) M { return M{"N": strconv.Itoa(n)} }
func (k key) on() M {
	return M{"TableName": k.table, "Key": M{"pk": M{"S": k.pk}, "sk": M{"S": k.sk}}}
}

func call(name string, body M, id string, patience time.Duration) (t try, a answer) {
	t.router = rand.Intn(len(routers))
	data, _ := json.Marshal(body)
	host, stamp, target := routers[t.router], time.Now().UTC().Format("20060102T150405Z"), "DynamoDB_20120810."+name
	canonical := fmt.Sprintf("POST\n/\n\nhost:%s\nx-amz-date:%s\nx-amz-target:%s\n\nhost;x-amz-date;x-amz-target\n%x", host, stamp, target, sha256.Sum256(data))
	scope, mac := stamp[:8]+"/local/dynamodb/aws4_request", []byte("AWS4testsecrettestsecret")
	for _, part := range append(strings.Split(scope, "/"), fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", stamp, scope, sha256.Sum256([]byte(canonical)))) {
		h := hmac.New(sha256.New, mac)
		h.Write([]byte(part))
		mac = h.Sum(nil)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	req, _ := http.NewRequestWithContext(ctx, "POST", "http://"+host+"/", bytes.NewReader(data))
	req.Header = http.Header{"X-Amz-Date": {stamp}, "X-Amz-Target": {target}, "Content-Type": {"application/x-amz-json-1.0"},
		"Authorization": {fmt.Sprintf("AWS4-HMAC-SHA256 Credential=TESTKEY/%s, SignedHeaders=host;x-amz-date;x-amz-target, Signature=%x", scope, mac)}}
	if id != "" {
		req.Header.Set("X-Heatsink-Request-Id", id)
	}
	t.from, t.kind = time.Since(start), "lost"
	resp, err := client.Do(req)
	if err == nil {
		data, err = io.ReadAll(resp.Body)
		resp.Body.Close()
	}
	if t.to = time.Since(start); err != nil || json.Unmarshal(data, &a) != nil {
		return t, a
	}
	for _, r := range a.CancellationReasons {
		t.detail += r.Code + ","
	}
	t.detail += resp.Header.Get("X-Heatsink-Refusal")
	switch all := a.Type + t.detail; {
	case resp.StatusCode == 200:
		t.kind = "ok"
	case resp.StatusCode == 500:
		t.kind = "unknown"
	case resp.StatusCode == 503:
		t.kind = "503"
	case strings.Contains(all, "ConditionalCheckFailed"):
		t.kind = "failed"
	case strings.Contains(all, "TransactionConflict"):
		t.kind = "conflict"
	case strings.Contains(all, "ProvisionedThroughput"):
		t.kind = "throttled"
	default:
		t.kind, t.detail = "rejected", all+a.Message
	}
	return t, a
}

func pick(n int) (keys []key) {
	round := int((time.Since(start) + time.Duration(rand.Intn(200))*time.Millisecond) / (1500 * time.Millisecond))
	if rand.Intn(100) < *skew {
		keys = append(keys, key{tables[0], "pool", strconv.Itoa(int(time.Since(start) / (400 * time.Millisecond)))})
	}
	for len(keys) < n {
		if k := (key{tables[rand.Intn(len(tables))], fmt.Sprint(round, "-", rand.Intn(*keyCount)), strconv.Itoa(rand.Intn(2))}); !slices.Contains(keys, k) {
			keys = append(keys, k)
		}
	}
	return keys
}

func (o *op) action(k key, check bool) M {
	a, values := k.on(), M{":id": num(o.id)}
	condition := "NOT contains(#l, :id)"
	if rand.Intn(4) == 0 {
		o.bans[k] = rand.Intn(4)
		condition, values[":ban"] = condition+" AND f <> :ban", num(o.bans[k])
	}
	a["ConditionExpression"], a["ExpressionAttributeValues"], a["ExpressionAttributeNames"] = condition, values, M{"#l": "Log"}
	if !check {
		o.writes = append(o.writes, k)
		a["UpdateExpression"] = "SET #l = list_append(if_not_exists(#l, :none), :one), f = :f"
		values[":none"], values[":one"], values[":f"] = M{"L": []M{}}, M{"L": []M{num(o.id)}}, num(o.id%4)
		if *pad > 0 && rand.Intn(10) == 0 {
			a["UpdateExpression"], values[":pad"] = a["UpdateExpression"].(string)+", p = :pad", M{"S": strings.Repeat("x", rand.Intn(*pad<<10))}
		}
		if _, banned := o.bans[k]; !banned && o.id%2 == 0 {
			delete(a, "ConditionExpression")
			delete(values, ":id")
		}
	}
	return a
}

func (o *op) write(body M, id string) {
	var mu sync.Mutex
	for n := 0; n < 8; n++ {
		var wg sync.WaitGroup
		for range 1 + rand.Intn(12)/11 {
			wg.Add(1)
			go func() {
				defer wg.Done()
				patience := 7 * time.Second
				if rand.Intn(8) == 0 {
					patience = time.Duration(1+rand.Intn(1<<rand.Intn(11))) * time.Millisecond
				}
				t, _ := call(o.name, body, id, patience)
				mu.Lock()
				o.tries = append(o.tries, t)
				mu.Unlock()
			}()
		}
		wg.Wait()
		if k := o.tries[len(o.tries)-1].kind; k != "lost" && k != "unknown" && rand.Intn(5) > 0 {
			return
		}
		time.Sleep(time.Duration(rand.Intn(1+30*n)) * time.Millisecond)
	}
}

func one() *op {
	o := &op{id: int(ids.Add(1)), bans: map[key]int{}, reads: map[key][]int{}}
	switch dice, n := rand.Intn(100), 2+rand.Intn(*width-1); {
	case dice < 50:
		var actions []M
		for i, k := range pick(n) {
			if i > 0 && rand.Intn(6) == 0 {
				actions = append(actions, M{"ConditionCheck": o.action(k, true)})
			} else {
				actions = append(actions, M{"Update": o.action(k, false)})
			}
		}
		if o.name = "TransactWriteItems"; dice < 40 {
			o.write(M{"TransactItems": actions, "ClientRequestToken": fmt.Sprint("t", o.id)}, "")
		} else {
			o.write(M{"TransactItems": actions}, fmt.Sprint("h", o.id))
		}
	case dice < 62:
		o.name = "UpdateItem"
		o.write(o.action(pick(1)[0], false), fmt.Sprint("u", o.id))
	case dice < 80:
		o.name = "GetItem"
		k := pick(1)[0]
		body := k.on()
		body["ConsistentRead"] = true
		t, a := call(o.name, body, "", 7*time.Second)
		if o.tries = []try{t}; t.kind == "ok" {
			o.reads[k] = a.Item.list()
		}
	default:
		o.name = "TransactGetItems"
		keys, gets := pick(n), []M{}
		for _, k := range keys {
			gets = append(gets, M{"Get": k.on()})
		}
		t, a := call(o.name, M{"TransactItems": gets}, "", 7*time.Second)
		o.tries = []try{t}
		for i, r := range a.Responses {
			o.reads[keys[i]] = r.Item.list()
		}
	}
	return o
}

var found = map[string]int{}

func report(what string, about ...any) {
	if found[what]++; found[what] <= 3 {
		fmt.Printf("VIOLATION %s: %.1500s\n", what, fmt.Sprintln(about...))
	}
}

func main() {
	flag.Parse()
	routers, tables = strings.Split(*routerList, ","), strings.Split(*tableList, ",")
	var ops []*op
	var mu sync.Mutex
	var wg sync.WaitGroup
	for range *workers {
		wg.Add(1)
		go func() {
			defer wg.Done()
			for time.Since(start) < time.Duration(*seconds)*time.Second {
				o := one()
				mu.Lock()
				ops = append(ops, o)
				mu.Unlock()
				time.Sleep(time.Duration(rand.Intn(*pause+1)) * time.Millisecond)
			}
		}()
	}
	wg.Wait()
	time.Sleep(5 * time.Second)
	written, final, slots, giveUp := map[key]bool{}, map[key][]int{}, make(chan bool, 16), time.Now().Add(60*time.Second)
	for _, o := range ops {
		for _, k := range o.writes {
			written[k] = true
		}
	}
	for k := range written {
		wg.Add(1)
		slots <- true
		go func() {
			defer func() { <-slots; wg.Done() }()
			body := k.on()
			for body["ConsistentRead"] = true; ; time.Sleep(50 * time.Millisecond) {
				if t, a := call("GetItem", body, "", 7*time.Second); t.kind == "ok" {
					mu.Lock()
					final[k] = a.Item.list()
					mu.Unlock()
					return
				} else if time.Now().After(giveUp) {
					fmt.Println("VIOLATION unreadable at the end", k, t)
					os.Exit(1)
				}
			}
		}()
	}
	wg.Wait()
	check(ops, final)
	if fmt.Println("violations:", found); len(found) > 0 {
		os.Exit(1)
	}
}

func check(ops []*op, final map[key][]int) {
	counts, byID, edges := map[string]int{}, map[int]*op{}, map[int][]int{}
	type event struct {
		at  time.Duration
		id  int
		end bool
	}
	var events []event
	for k, l := range final {
		for i := 1; i < len(l); i++ {
			if edges[l[i-1]] = append(edges[l[i-1]], l[i]); slices.Contains(l[:i], l[i]) {
				report("applied twice", k, l[i])
			}
		}
	}
	for _, o := range ops {
		byID[o.id] = o
		sort.Slice(o.tries, func(i, j int) bool { return o.tries[i].from < o.tries[j].from })
		stored, acked, may := 0, time.Duration(1<<62), false
		for _, k := range o.writes {
			if i := slices.Index(final[k], o.id); i >= 0 {
				stored++
				if ban, has := o.bans[k]; has && i > 0 && final[k][i-1]%4 == ban {
					report("a false condition passed", o)
				}
			}
		}
		if stored != 0 && stored != len(o.writes) {
			report("half applied", o)
		}
		for _, t := range o.tries {
			if t.kind == "ok" {
				acked = min(acked, t.to)
			}
		}
		for i, t := range o.tries {
			counts[o.name+" "+t.kind]++
			denial := t.kind == "conflict" || t.kind == "throttled"
			may = may || t.kind == "ok" || t.kind == "lost" || t.kind == "unknown"
			switch {
			case t.kind == "rejected":
				report("rejected", o)
			case t.kind == "ok" && stored != len(o.writes):
				report("acknowledged and lost", o)
			case t.kind == "failed" && stored > 0:
				report("told failed, and stored", o)
			case denial && t.from > acked:
				report("denied after its acknowledgement", o)
			case denial && stored > 0 && i == len(o.tries)-1 && !slices.ContainsFunc(o.tries[:i], func(e try) bool { return e.to > t.from }):
				report("last told "+t.kind+", and stored", o)
			}
		}
		if stored > 0 && !may {
			report("only refused, and stored", o)
		}
		for k, l := range o.reads {
			f := final[k]
			if len(l) > len(f) || !slices.Equal(l, f[:len(l)]) {
				report("read what isn't there", o, f)
				continue
			}
			if len(l) > 0 {
				edges[l[len(l)-1]] = append(edges[l[len(l)-1]], o.id)
			}
			if len(l) < len(f) {
				edges[o.id] = append(edges[o.id], f[len(l)])
			}
		}
		if stored > 0 || len(o.reads) > 0 {
			events = append(events, event{o.tries[0].from, o.id, false}, event{acked, o.id, true})
		}
	}
	// Negative vertices are moments, so that a cycle also shows a breach of real time.
	sort.Slice(events, func(i, j int) bool { return events[i].at < events[j].at })
	for i, e := range events {
		if edges[-i-1] = append(edges[-i-1], -i-2); e.end {
			edges[e.id] = append(edges[e.id], -i-1)
		} else {
			edges[-i-1] = append(edges[-i-1], e.id)
		}
	}
	state, path := map[int]int{}, []int{}
	var visit func(int) bool
	visit = func(v int) bool {
		if state[v] == 1 {
			report("not strictly serializable")
			for _, id := range path[slices.Index(path, v):] {
				if id > 0 {
					fmt.Printf("   %.600s\n", byID[id])
				}
			}
		}
		if state[v] != 0 {
			return state[v] == 1
		}
		state[v], path = 1, append(path, v)
		if slices.ContainsFunc(edges[v], visit) {
			return true
		}
		state[v], path = 2, path[:len(path)-1]
		return false
	}
	visit(-1)
	fmt.Println(len(ops), "operations; answers:", counts)
}
