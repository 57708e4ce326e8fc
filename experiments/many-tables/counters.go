//go:build ignore

// This command keeps counters in very many tables that have streams and recovery, and checks every answer about them.
//
//	counters create | load SECONDS | check | streams | restored SUFFIX FROM TO
//
// Each counter has one writer, which repeats a write under its ID until it is answered. So its value is always known exactly.
// Tables come in pairs. The item "own" is raised by updates, and "paired" by transactions on both tables of a pair.
package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/gob"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/cli/client"
)

type object = map[string]any

type item struct {
	Pk struct{ S string }
	N  struct {
		N int `json:",string"`
	}
}

// A span is when one increment was first sent, and when it was acknowledged, in Unix milliseconds.
type span struct{ Sent, Acknowledged int64 }

var (
	endpoints = flag.String("endpoints", "", "the routers")
	tables    = flag.Int("tables", 30_000, "an even number")
	every     = flag.Int("every", 1, "check only every so many pairs' streams or restored tables")
	workers   = flag.Int("workers", 500, "")
	rate      = flag.Int("rate", 5000, "calls a second")
	file      = flag.String("record", "counters.gob", "where the increments are kept between commands")

	ctx        = context.Background()
	c          *client.Client
	increments []map[string][]span // by table and key
	wrong      atomic.Int64
)

func name(table int) string { return fmt.Sprintf("counters-%05d", table) }
func key(k string) object   { return object{"pk": object{"S": k}} }

func complain(format string, args ...any) {
	if wrong.Add(1) <= 30 {
		log.Printf("WRONG: "+format, args...)
	}
}

func insist(call string, in, out any) bool {
	err := c.Insist(ctx, client.Dynamo+call, in, out)
	if err != nil {
		complain("%s %v: %v", call, in, err)
	}
	return err == nil
}

func read(table, k string) int {
	var out struct{ Item item }
	insist("GetItem", object{"TableName": table, "Key": key(k), "ConsistentRead": true}, &out)
	return out.Item.N.N
}

func increment(table int, k string) object {
	return object{"TableName": name(table), "Key": key(k), "UpdateExpression": "ADD n :one", "ExpressionAttributeValues": object{":one": object{"N": "1"}}}
}

func checkCounter(table int, k string) {
	if got, want := read(name(table), k), len(increments[table][k]); got != want {
		complain("%s of %s is %d, after %d increments", k, name(table), got, want)
	}
}

// eachPair calls f with the first table of each pair, and says when half, 90% and all of the calls had ended.
func eachPair(step int, f func(first int)) {
	var next atomic.Int64
	var all sync.WaitGroup
	began, ends := time.Now(), make([]time.Duration, (*tables/2+step-1)/step)
	for range *workers {
		all.Go(func() {
			for i := int(next.Add(1) - 1); i < len(ends); i = int(next.Add(1) - 1) {
				f(2 * step * i)
				ends[i] = time.Since(began).Round(100 * time.Millisecond)
			}
		})
	}
	all.Wait()
	slices.Sort(ends)
	log.Printf("%d pairs: half after %v, 90%% after %v, the last after %v", len(ends), ends[len(ends)/2], ends[len(ends)*9/10], ends[len(ends)-1])
}

func create(first int) {
	for _, table := range []string{name(first), name(first + 1)} {
		for {
			err := c.CreateTable(ctx, client.Table{Name: table, ReadBudget: 1000, WriteBudget: 1000, Partitions: 1, Stream: true})
			if err == nil {
				break
			}
			log.Print(err)
			time.Sleep(time.Second)
		}
		insist("UpdateContinuousBackups", object{"TableName": table, "PointInTimeRecoverySpecification": object{"PointInTimeRecoveryEnabled": true}}, nil)
	}
}

func call(first int) {
	table, sent := first+mathrand.IntN(2), time.Now().UnixMilli()
	note := func(table int, k string) {
		increments[table][k] = append(increments[table][k], span{sent, time.Now().UnixMilli()})
	}
	switch draw := mathrand.IntN(10); {
	case draw < 4:
		checkCounter(table, []string{"own", "paired"}[draw%2])
	case draw < 9:
		var out struct{ Attributes item }
		in := increment(table, "own")
		if in["ReturnValues"] = "UPDATED_NEW"; insist("UpdateItem", in, &out) {
			if note(table, "own"); out.Attributes.N.N != len(increments[table]["own"]) {
				complain("increment %d of %s returned %d", len(increments[table]["own"]), name(table), out.Attributes.N.N)
			}
		}
	default:
		id := rand.Text()
		in := object{"ClientRequestToken": id, "TransactItems": []object{{"Update": increment(first, "paired")}, {"Update": increment(first+1, "paired")}}}
		for {
			err := c.CallAs(ctx, id, client.Dynamo+"TransactWriteItems", in, nil)
			if failure, ok := err.(*client.Error); ok && (failure.Retryable() || client.IsType(err, "TransactionInProgressException") || client.IsType(err, "TransactionCanceledException")) {
				time.Sleep(200 * time.Millisecond)
			} else if err != nil {
				complain("a transaction on %s: %v", name(first), err)
				return
			} else {
				break
			}
		}
		note(first, "paired")
		note(first+1, "paired")
	}
}

// load ends early once a file with the record's name and ".stop" exists.
func load(length time.Duration) {
	var mu sync.Mutex
	var took []time.Duration
	var all sync.WaitGroup
	var stop atomic.Bool
	for worker := range *workers {
		all.Go(func() {
			for !stop.Load() {
				began := time.Now()
				call(2 * (worker + *workers*mathrand.IntN((*tables/2-worker+*workers-1) / *workers)))
				mu.Lock()
				took = append(took, time.Since(began))
				mu.Unlock()
				time.Sleep(time.Duration(mathrand.ExpFloat64()*float64(*workers)/float64(*rate)*1e9) - time.Since(began))
			}
		})
	}
	for end := time.Now().Add(length); !stop.Load(); {
		time.Sleep(5 * time.Second)
		_, err := os.Stat(*file + ".stop")
		stop.Store(err == nil || time.Now().After(end))
		mu.Lock()
		if slices.Sort(took); len(took) > 0 {
			log.Printf("%d calls: p50 %v, p99 %v, longest %v", len(took), took[len(took)/2].Round(time.Millisecond), took[len(took)*99/100].Round(time.Millisecond), took[len(took)-1].Round(time.Millisecond))
		} else {
			log.Print("0 calls")
		}
		took = nil
		mu.Unlock()
	}
	all.Wait()
}

// checkStream wants each counter's values once, and in order.
func checkStream(table int) {
	arn, err := c.LatestStream(ctx, name(table))
	if err != nil {
		complain("%s: %v", name(table), err)
		return
	}
	var mu sync.Mutex
	seen, left := map[string]int{}, len(increments[table]["own"])+len(increments[table]["paired"])
	reading, done := context.WithTimeout(ctx, time.Minute)
	defer done()
	err = client.Follower{Client: c, ARN: arn, Pause: 200 * time.Millisecond, Take: func(_ string, records []client.Record) bool {
		mu.Lock()
		defer mu.Unlock()
		for _, record := range records {
			var image item
			if err := json.Unmarshal(record.Dynamodb.NewImage, &image); err != nil || image.N.N != seen[image.Pk.S]+1 {
				complain("the stream of %s has %s after %d", name(table), record.Dynamodb.NewImage, seen[image.Pk.S])
			}
			seen[image.Pk.S], left = image.N.N, left-1
		}
		if left <= 0 {
			done()
		}
		return false
	}}.Run(reading)
	if left != 0 {
		complain("the stream of %s lacks %d records: %v", name(table), left, err)
	}
}

// checkRestored wants what was acknowledged before one time, nothing that was sent after another, and whole transactions.
func checkRestored(first int, suffix string, from, to int64) {
	var paired [2]int
	for i := range paired {
		for _, k := range []string{"own", "paired"} {
			least, most := 0, 0
			for n, s := range increments[first+i][k] {
				if s.Acknowledged < from {
					least = n + 1
				}
				if s.Sent <= to {
					most = n + 1
				}
			}
			if paired[i] = read(name(first+i)+suffix, k); paired[i] < least || paired[i] > most {
				complain("%s of %s%s is %d, and not from %d to %d", k, name(first+i), suffix, paired[i], least, most)
			}
		}
	}
	if paired[0] != paired[1] {
		complain("%s%s and the next hold part of a transaction: %v", name(first), suffix, paired)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	flag.Parse()
	c = client.New(strings.Split(*endpoints, ","), os.Getenv("HEATSINK_ACCESS_KEY"), os.Getenv("HEATSINK_SECRET_KEY"))
	if saved, err := os.Open(*file); err == nil {
		must(0, gob.NewDecoder(saved).Decode(&increments))
	}
	for len(increments) < *tables {
		increments = append(increments, map[string][]span{})
	}
	number := func(i int) int64 { return must(strconv.ParseInt(flag.Arg(i), 10, 64)) }
	switch flag.Arg(0) {
	case "create":
		eachPair(1, create)
	case "load":
		load(time.Duration(number(1)) * time.Second)
		saved := must(os.Create(*file))
		must(0, cmp.Or(gob.NewEncoder(saved).Encode(increments), saved.Close()))
	case "check":
		eachPair(1, func(first int) {
			for i := range 4 {
				checkCounter(first+i/2, []string{"own", "paired"}[i%2])
			}
		})
	case "streams":
		eachPair(*every, func(first int) { checkStream(first); checkStream(first + 1) })
	case "restored": // the times are in Unix milliseconds
		eachPair(*every, func(first int) { checkRestored(first, flag.Arg(1), number(2), number(3)) })
	default:
		log.Fatal("no such command")
	}
	log.Printf("%s: %d wrong", flag.Arg(0), wrong.Load())
	os.Exit(int(min(wrong.Load(), 1)))
}
