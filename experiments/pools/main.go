// Command pools plays one of the scorecard's shapes on real processes, through the AWS SDK for Go.
// Each game server has an address and a pool of its own, and each connection goes to any router, as behind a load balancer for TCP.
//
//	go run . -binary PATH/TO/heatsink -shapes ticks3,heating600
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/sim"
)

var (
	binary   = flag.String("binary", "", "the heatsink to run")
	names    = flag.String("shapes", "ticks3", "separated by commas")
	budget   = flag.Float64("budget", 2000, "to which the shapes are multiplied")
	poolSize = flag.Int("pool", 50, "a game server's connections; 0 for no limit")
	seed     = flag.Uint64("seed", rand.Uint64N(1e6), "of the traffic")
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}

func main() {
	flag.Parse()
	debug.SetGCPercent(800)
	ctx, dir := context.Background(), must(os.MkdirTemp("", "pools"))
	defer os.RemoveAll(dir)
	c := must(cluster.Start(ctx, cluster.Config{Binary: *binary, Dir: dir, Routers: 3, Ceiling: 10_000}))
	defer c.Kill()
	m, shapes := c.Manifest(), sim.ShapesAt(*budget)
	for name := range strings.SplitSeq(*names, ",") {
		s := sim.Pooled.Send(shapes[slices.IndexFunc(shapes, func(o sim.Opening) bool { return o.Name == name })].Scenario)
		table := client.Table{Name: name, ReadBudget: int(s.ReadBudget), WriteBudget: int(s.WriteBudget), Partitions: s.Partitions, Fixed: !s.Reshape}
		must(0, client.New(m.Endpoints(), m.AccessKey, m.SecretKey).CreateTable(ctx, table))
		time.Sleep(3 * time.Second)
		fmt.Println(name, play(name, s, m))
	}
}

// throttles records for how long each throttled attempt held its connection.
type throttles struct {
	mu   sync.Mutex
	held []time.Duration
}

type timedPool struct {
	*http.Transport
	*throttles
}

func (p timedPool) Do(req *http.Request) (*http.Response, error) {
	var connected time.Time
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected = time.Now() }}
	resp, err := p.RoundTrip(req.WithContext(httptrace.WithClientTrace(req.Context(), trace)))
	if err == nil && resp.StatusCode != http.StatusOK {
		took := time.Since(connected)
		p.mu.Lock()
		defer p.mu.Unlock()
		p.held = append(p.held, took)
	}
	return resp, err
}

func gameServer(n int, m cluster.Manifest, log *throttles) *dynamodb.Client {
	dialer, routers := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(1+n/250), byte(1+n%250))}}, m.Endpoints()
	pool := &http.Transport{MaxConnsPerHost: *poolSize, MaxIdleConnsPerHost: 10_000, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return dialer.DialContext(ctx, network, routers[rand.IntN(len(routers))])
	}}
	return dynamodb.New(dynamodb.Options{
		Region: "us-east-1", BaseEndpoint: new("http://" + routers[0]), HTTPClient: timedPool{pool, log},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: m.AccessKey, SecretAccessKey: m.SecretKey}, nil
		}),
	})
}

// play then reads back the first bystanders that it has written, each of whose items must be that of one of its puts.
func play(table string, s sim.Scenario, m cluster.Manifest) string {
	arrivals := s.Traffic.Arrivals(*seed)
	if s.Amend != nil {
		arrivals = s.Amend(s.Traffic, arrivals)
	}
	var log throttles
	var servers []*dynamodb.Client
	for n := range s.GameServers {
		servers = append(servers, gameServer(n, m, &log))
	}
	key := func(r sim.Request) map[string]types.AttributeValue {
		return map[string]types.AttributeValue{"pk": &types.AttributeValueMemberS{Value: fmt.Sprint(r.Hash)}}
	}
	lag := make([]time.Duration, len(arrivals))
	var calls sync.WaitGroup
	ctx, start, took, failed := context.Background(), time.Now(), make([]time.Duration, len(arrivals)), make([]error, len(arrivals))
	for i, r := range arrivals {
		time.Sleep(r.At - time.Since(start))
		calls.Go(func() {
			lag[i] = time.Since(start) - r.At
			if db, item := servers[i%len(servers)], key(r); r.Write {
				item["n"] = &types.AttributeValueMemberN{Value: fmt.Sprint(i)}
				item["data"] = &types.AttributeValueMemberS{Value: strings.Repeat("x", int(r.Units)<<10-800)}
				_, failed[i] = db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &table, Item: item})
			} else {
				_, failed[i] = db.GetItem(ctx, &dynamodb.GetItemInput{TableName: &table, Key: item, ConsistentRead: new(true)})
			}
			took[i] = time.Since(start) - r.At
		})
	}
	calls.Wait()

	var calm, surge []time.Duration
	var refused, read, wrong int
	for i, r := range arrivals {
		switch {
		case r.Class == sim.Hot:
			continue
		case failed[i] != nil:
			refused++
			continue
		case r.At < s.Traffic.SurgeAt:
			calm = append(calm, took[i])
		default:
			surge = append(surge, took[i])
		}
		if r.Write && r.At >= s.Traffic.SurgeAt && read < 300 {
			read++
			got := must(servers[0].GetItem(ctx, &dynamodb.GetItemInput{TableName: &table, Key: key(r), ConsistentRead: new(true)}))
			if n, ok := got.Item["n"].(*types.AttributeValueMemberN); !ok {
				wrong++
			} else if by := must(strconv.Atoi(n.Value)); arrivals[by].Hash != r.Hash || failed[by] != nil || arrivals[by].At+took[by] < r.At {
				wrong++
			}
		}
	}
	slices.Sort(calm)
	slices.Sort(lag)
	slices.Sort(log.held)
	log.held = append(log.held, 0) // in case there were none
	slices.Sort(surge)
	over := func(limit time.Duration) int {
		within, _ := slices.BinarySearch(surge, limit)
		return len(surge) - within
	}
	p99 := func(times []time.Duration) time.Duration {
		return times[len(times)*99/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("seed %d: of %d, %d refused, %d over 100 ms, %d over 1 s; p99 %v in calm, then %v; %d wrong; median throttle %v; sent late by %v at p99",
		*seed, len(surge)+refused, refused, over(100*time.Millisecond), over(time.Second), p99(calm), p99(surge), wrong,
		log.held[(len(log.held)-1)/2].Round(100*time.Microsecond), p99(lag))
}
