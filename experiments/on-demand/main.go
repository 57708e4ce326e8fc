// Command on-demand plays traffic that DynamoDB serves against tables that are sized for it.
//
//	heatsink dev --dir DIR --ceiling 10000 --nodes 3 --controls 1 --port 0 &
//	go run . DIR/cluster.json [ROW...]
//
// Calls arrive on a schedule, whatever became of earlier ones, and each is for a random one of a million keys.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
)

type row struct {
	name          string
	provisioned   [2]int64 // zero: on demand
	idle, length  time.Duration
	reads, writes int // a second
	hot           int // strong reads a second of one key, which are not counted
	strong        bool
	sdk           bool // with its default retries; otherwise the lean client
}

const s = time.Second

// pool is the most connections to one router. One process stands for a fleet of game servers.
const pool = 2048

var rows = []row{
	{name: "half-price", provisioned: [2]int64{1000, 1}, length: 20 * s, reads: 1400},
	{name: "over-budget", provisioned: [2]int64{1000, 1}, length: 20 * s, reads: 3000},
	{name: "burst", provisioned: [2]int64{1, 100}, idle: 5 * s, length: 20 * s, writes: 500},
	{name: "reads", length: 10 * s, reads: 5000},
	{name: "writes", length: 10 * s, writes: 3000},
	{name: "sudden", length: 10 * s, reads: 12_000, writes: 4000},
	{name: "sudden-strong", length: 10 * s, reads: 12_000, writes: 4000, strong: true},
	{name: "sudden-sdk", length: 10 * s, reads: 12_000, writes: 4000, sdk: true},
	{name: "twice", length: 10 * s, reads: 24_000, writes: 8000},
	{name: "bystanders", idle: 3 * s, length: 10 * s, reads: 700, writes: 300, strong: true, hot: 20_000},
	{name: "no-hot-key", idle: 3 * s, length: 10 * s, reads: 700, writes: 300, strong: true},
	// The same as the sudden ones, with room from the start.
	{name: "provisioned", provisioned: [2]int64{12_000, 8000}, idle: 3 * s, length: 10 * s, reads: 12_000, writes: 4000},
	{name: "provisioned-sdk", provisioned: [2]int64{12_000, 8000}, idle: 3 * s, length: 10 * s, reads: 12_000, writes: 4000, sdk: true},
}

type manifest struct {
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
	Processes []struct {
		Role, Address string
		Pid           int
	}
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	text, err := os.ReadFile(os.Args[1])
	must(err)
	var m manifest
	must(json.Unmarshal(text, &m))
	if slices.Contains(os.Args[2:], "idle") {
		idle(m, `"BillingMode":"PAY_PER_REQUEST"`)
	}
	if slices.Contains(os.Args[2:], "idle-provisioned") {
		idle(m, `"ProvisionedThroughput":{"ReadCapacityUnits":2000,"WriteCapacityUnits":2000}`)
	}
	for _, r := range rows {
		if len(os.Args) == 2 || slices.Contains(os.Args[2:], r.name) {
			r.play(connect(m))
		}
	}
}

// counting counts attempts, which shows how many calls were retried.
type counting struct{ aws.HTTPClient }

var attempts atomic.Int64

func (c counting) Do(r *http.Request) (*http.Response, error) {
	attempts.Add(1)
	return c.HTTPClient.Do(r)
}

// connect changes only the size of the SDK's pool. Its retries, and their quota, are the default.
func connect(m manifest) (clients []*dynamodb.Client, leans []*lean) {
	for _, p := range m.Processes {
		if p.Role != "router" {
			continue
		}
		options := dynamodb.Options{
			Region: "anywhere", BaseEndpoint: aws.String("http://" + p.Address),
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: m.AccessKey, SecretAccessKey: m.SecretKey}, nil
			}),
			HTTPClient: counting{awshttp.NewBuildableClient().WithTransportOptions(func(t *http.Transport) {
				t.MaxIdleConns, t.MaxIdleConnsPerHost, t.MaxConnsPerHost = pool, pool, pool
			})},
		}
		clients, leans = append(clients, dynamodb.New(options)), append(leans, newLean(m, p.Address))
	}
	return clients, leans
}

func (r row) play(clients []*dynamodb.Client, leans []*lean) {
	ctx, table := context.Background(), aws.String(fmt.Sprint(r.name, rand.Uint32()))
	in := &dynamodb.CreateTableInput{
		TableName: table, BillingMode: types.BillingModePayPerRequest,
		KeySchema:            []types.KeySchemaElement{{AttributeName: aws.String("pk"), KeyType: types.KeyTypeHash}},
		AttributeDefinitions: []types.AttributeDefinition{{AttributeName: aws.String("pk"), AttributeType: types.ScalarAttributeTypeS}},
	}
	if p := r.provisioned; p[0] > 0 {
		in.BillingMode, in.ProvisionedThroughput = types.BillingModeProvisioned, &types.ProvisionedThroughput{ReadCapacityUnits: &p[0], WriteCapacityUnits: &p[1]}
	}
	_, err := clients[0].CreateTable(ctx, in)
	must(err)
	must(dynamodb.NewTableExistsWaiter(clients[0], func(o *dynamodb.TableExistsWaiterOptions) { o.MinDelay, o.MaxDelay = s/50, s/50 }).
		Wait(ctx, &dynamodb.DescribeTableInput{TableName: table}, time.Minute))
	time.Sleep(r.idle)

	rate := r.reads + r.writes
	took, errs := make([]time.Duration, rate*int(r.length/s)), make([]error, rate*int(r.length/s))
	var calls sync.WaitGroup
	attempts.Store(0)
	began, cpu := time.Now(), cpuTime()
	calls.Go(func() { r.flood(leans, *table) })
	for i := range took {
		due := began.Add(time.Duration(i) * s / time.Duration(rate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			if write := rand.IntN(rate) < r.writes; r.sdk {
				errs[i] = r.call(ctx, clients[i%len(clients)], table, write)
			} else {
				errs[i] = leans[i%len(leans)].call(*table, write, r.strong)
			}
			took[i] = time.Since(due)
		})
	}
	calls.Wait()
	failures := slices.DeleteFunc(errs, func(err error) bool { return err == nil })
	lastSlow := 0
	for i, d := range took {
		if d > s/10 {
			lastSlow = i
		}
	}
	slices.Sort(took)
	ms := func(share float64) int64 { return took[int(share*float64(len(took)-1))].Milliseconds() }
	fmt.Printf("%-14s %6d of %6d failed (%4.1f%%), %d retries; median %d ms, 99th %d ms, slowest %d ms; the last to take 100 ms came at %.1f s\n", r.name,
		len(failures), len(took), 100*float64(len(failures))/float64(len(took)), max(0, attempts.Load()-int64(len(took))), ms(0.5), ms(0.99), ms(1), float64(lastSlow)/float64(rate))
	fmt.Printf("  the client used %.1f cores for %.1f s\n", (cpuTime()-cpu).Seconds()/time.Since(began).Seconds(), time.Since(began).Seconds())
	if len(failures) > 0 {
		fmt.Printf("  such as: %.260v\n", failures[0])
	}
	_, err = clients[0].DeleteTable(ctx, &dynamodb.DeleteTableInput{TableName: table})
	must(err)
}

// flood reads the hot key through connections of its own.
func (r row) flood(others []*lean, table string) {
	l, began := *others[0], time.Now()
	l.room, l.idle = make(chan struct{}, pool), make(chan *connection, pool)
	var calls sync.WaitGroup
	for i := range r.hot * int(r.length/s) {
		time.Sleep(time.Until(began.Add(time.Duration(i) * s / time.Duration(r.hot))))
		calls.Go(func() {
			_, _ = l.post("DynamoDB_20120810.GetItem", `{"TableName":"`+table+`","ConsistentRead":true,"Key":{"pk":{"S":"final"}}}`) // most are refused
		})
	}
	calls.Wait()
}

func randomKey() string { return "player-" + strconv.Itoa(rand.IntN(1_000_000)) }

// valueOf lets every answer be checked: a read finds this or nothing.
func valueOf(key string) string { return fmt.Sprintf("%-200s", key) }

func (r row) call(ctx context.Context, db *dynamodb.Client, table *string, write bool) error {
	key := &types.AttributeValueMemberS{Value: randomKey()}
	value := valueOf(key.Value)
	if write {
		_, err := db.PutItem(ctx, &dynamodb.PutItemInput{TableName: table, Item: map[string]types.AttributeValue{"pk": key, "v": &types.AttributeValueMemberS{Value: value}}})
		return err
	}
	out, err := db.GetItem(ctx, &dynamodb.GetItemInput{TableName: table, Key: map[string]types.AttributeValue{"pk": key}, ConsistentRead: &r.strong})
	if err == nil && out.Item != nil && out.Item["v"].(*types.AttributeValueMemberS).Value != value {
		log.Fatalf("%s has the wrong value", key.Value)
	}
	return err
}
