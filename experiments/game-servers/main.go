// Command game-servers checks the benchmarks' imitation of game servers against the AWS SDK for Go.
// It sends the same traffic both ways, to fresh tables on one cluster: puts to a table at three
// times its budget, and reads of a quiet table, from clients that share one pool between the two.
//
//	go run . PATH/TO/heatsink
package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
)

const (
	servers              = 2
	budget               = 200
	noisyRate, quietRate = 3 * budget, 200
	duration             = 12 * time.Second
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	ctx, dir := context.Background(), must(os.MkdirTemp("", "game-servers"))
	defer os.RemoveAll(dir)
	c := must(cluster.Start(ctx, cluster.Config{Binary: os.Args[1], Dir: dir}))
	defer c.Kill()
	m := c.Manifest()
	target := load.Target{Endpoints: m.Endpoints(), AccessKey: m.AccessKey, SecretKey: m.SecretKey}
	catalog := client.New(target.Endpoints, m.AccessKey, m.SecretKey)

	fmt.Println("pool  client     puts' attempts: first, second, third, fourth; served; the quiet table's p50 and p99")
	for run, poolSize := range []int{50, 50, 8, 8} {
		for i, send := range []func(load.Plan) []load.Sample{
			func(plan load.Plan) []load.Sample { return imitate(plan, target, filepath.Join(dir, plan.Tables[0])) },
			func(plan load.Plan) []load.Sample { return useSDK(plan, target) },
		} {
			name := []string{"imitation", "sdk"}[i]
			plan := load.Plan{
				Tables: []string{fmt.Sprint("noisy-", name, run), fmt.Sprint("quiet-", name, run)}, Duration: duration, Seed: uint64(run), GameServers: servers, PoolSize: poolSize,
				Streams: []load.Stream{
					{Players: 1e7, Sizes: []int{256}, Rate: load.Level(noisyRate)},
					{Table: 1, Players: 1e7, Sizes: []int{256}, Reads: 1, Rate: load.Level(quietRate)},
				},
			}
			must(0, catalog.CreateTable(ctx, client.Table{Name: plan.Tables[0], ReadBudget: 1, WriteBudget: budget}))
			must(0, catalog.CreateTable(ctx, client.Table{Name: plan.Tables[1], ReadBudget: 4 * quietRate, WriteBudget: 1}))
			show(poolSize, name, send(plan))
		}
	}
}

func imitate(plan load.Plan, target load.Target, shared string) []load.Sample {
	must(0, os.WriteFile(shared, nil, 0o600))
	job := load.Job{Plan: plan, Target: target, Start: time.Now(), Number: 1, Streams: []int{0, 1}, Share: 1, Shared: shared}
	return must(load.Generate(context.Background(), job, load.Dynamo, new(load.Tally))).Samples
}

// A recorder notes each attempt that an SDK client makes, with its wait for a connection.
type recorder struct {
	start   time.Time
	mu      sync.Mutex
	samples []load.Sample
}

type recordedPool struct {
	*recorder
	pool *http.Client
}

func (p recordedPool) Do(req *http.Request) (*http.Response, error) {
	s := load.Sample{Due: time.Since(p.start), Attempt: req.Header.Get("Amz-Sdk-Request")[len("attempt=")] - '1'}
	if strings.HasSuffix(req.Header.Get("X-Amz-Target"), "GetItem") {
		s.Table = 1
	}
	resp, err := p.pool.Do(req.WithContext(context.Background()))
	if s.Done = time.Since(p.start); err == nil && resp.StatusCode == http.StatusOK {
		s.Outcome = client.Done
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.samples = append(p.samples, s)
	return resp, err
}

// useSDK leaves everything at its default but the pool, which in Go has no limit.
func useSDK(plan load.Plan, target load.Target) []load.Sample {
	r := &recorder{start: time.Now()}
	var clients []*dynamodb.Client
	for range servers {
		pool := &http.Client{Transport: &http.Transport{MaxConnsPerHost: plan.PoolSize, MaxIdleConnsPerHost: plan.PoolSize}}
		clients = append(clients, dynamodb.New(dynamodb.Options{
			Region: "us-east-1", BaseEndpoint: new("http://" + target.Endpoints[0]), HTTPClient: recordedPool{r, pool},
			Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
				return aws.Credentials{AccessKeyID: target.AccessKey, SecretAccessKey: target.SecretKey}, nil
			}),
		}))
	}
	ctx, cancel := context.WithTimeout(context.Background(), duration) // no retry begins after the end, as in the imitation
	defer cancel()
	var calls sync.WaitGroup
	for at := time.Duration(0); at < duration; at += time.Duration(rand.ExpFloat64() * float64(time.Second) / (noisyRate + quietRate)) {
		time.Sleep(at - time.Since(r.start))
		calls.Go(func() {
			db := clients[rand.IntN(servers)]
			item := map[string]types.AttributeValue{"pk": &types.AttributeValueMemberS{Value: load.KeyName(rand.Uint32N(1e7))}}
			if rand.IntN(noisyRate+quietRate) < quietRate {
				_, _ = db.GetItem(ctx, &dynamodb.GetItemInput{TableName: &plan.Tables[1], Key: item, ConsistentRead: new(true)})
				return
			}
			item["data"] = &types.AttributeValueMemberS{Value: strings.Repeat("x", 235)}
			_, _ = db.PutItem(ctx, &dynamodb.PutItemInput{TableName: &plan.Tables[0], Item: item})
		})
	}
	calls.Wait()
	return r.samples
}

func show(poolSize int, name string, samples []load.Sample) {
	var attempts [4]int
	var served int
	var quiet []time.Duration
	for _, s := range samples {
		if s.Table == 1 {
			quiet = append(quiet, s.Latency().Round(100*time.Microsecond))
		} else if attempts[s.Attempt]++; s.Outcome == client.Done {
			served++
		}
	}
	slices.Sort(quiet)
	fmt.Printf("%4d  %-9s  %v; %d; %v, %v\n", poolSize, name, attempts, served, quiet[len(quiet)/2], quiet[len(quiet)*99/100])
}
