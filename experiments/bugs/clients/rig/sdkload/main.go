// Sdkload writes through the stock Go SDK and a relay that cuts connections, and then checks each call's last answer against the tables.
// faults.py runs it. Its arguments are the seconds to run, and the routers.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/credentials"
	ddb "github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/aws/smithy-go"
)

type item = map[string]types.AttributeValue

func s(v string) types.AttributeValue { return &types.AttributeValueMemberS{Value: v} }
func n(v int) types.AttributeValue    { return &types.AttributeValueMemberN{Value: strconv.Itoa(v)} }
func text(v types.AttributeValue) string {
	switch v := v.(type) {
	case *types.AttributeValueMemberS:
		return v.Value
	case *types.AttributeValueMemberN:
		return v.Value
	}
	return ""
}

var cutting atomic.Bool

func relay(routers []string) string {
	l, _ := net.Listen("tcp", "127.0.0.1:0")
	go func() {
		for {
			near, _ := l.Accept()
			go func() {
				defer near.Close()
				far, err := net.Dial("tcp", routers[rand.IntN(len(routers))])
				if err != nil {
					return
				}
				defer far.Close()
				go func() { io.Copy(far, near); far.Close() }()
				for buf := make([]byte, 64<<10); ; {
					got, err := far.Read(buf)
					if err != nil || cutting.Load() && rand.IntN(8) == 0 {
						return
					}
					near.Write(buf[:got])
				}
			}()
		}
	}()
	return l.Addr().String()
}

// A call should have left its mark at all of its places (want 1), at none (0), or either (-1).
type call struct {
	kind, mark, answer string
	places             []string
	want, position     int
}

func judge(c *call, err error) {
	var api smithy.APIError
	c.want, c.answer = -1, "no answer"
	if err == nil {
		c.want, c.answer = 1, "OK"
	} else if errors.As(err, &api) {
		if c.answer = api.ErrorCode(); c.answer != "InternalServerError" && c.answer != "ServiceUnavailable" {
			c.want = 0
		}
	}
}

func main() {
	seconds, _ := strconv.Atoi(os.Args[1])
	endpoint, ctx := "http://"+relay(os.Args[2:]), context.Background()
	client := func(timeout time.Duration) *ddb.Client {
		return ddb.New(ddb.Options{BaseEndpoint: &endpoint, Region: "local", HTTPClient: awshttp.NewBuildableClient().WithTimeout(timeout),
			Credentials: credentials.NewStaticCredentialsProvider(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY"), ""),
			Retryer: retry.NewStandard(func(o *retry.StandardOptions) {
				o.RateLimiter, o.MaxAttempts, o.MaxBackoff = ratelimit.None, 5, 100*time.Millisecond
			})})
	}
	var mu sync.Mutex
	var calls []call
	var workers sync.WaitGroup
	tables, began := []string{"wide", "tight", "crowd"}, time.Now()
	cutting.Store(true)
	for w := range 48 {
		workers.Go(func() {
			db := client([]time.Duration{40 * time.Millisecond, 400 * time.Millisecond, 10 * time.Second}[w%3])
			for i := 0; time.Since(began).Seconds() < float64(seconds); i++ {
				c, more := call{mark: fmt.Sprint(w, ".", i)}, []call(nil)
				update := func(slot int) *types.Update {
					table, pk, sk := tables[rand.IntN(3)], fmt.Sprint("p", rand.IntN(1+rand.IntN(30))), fmt.Sprint(int(time.Since(began).Seconds())/5, "/", slot)
					c.places = append(c.places, table+pk+" "+sk)
					u := &types.Update{TableName: &table, Key: item{"pk": s(pk), "sk": s(sk)},
						UpdateExpression: aws.String("SET marks = list_append(if_not_exists(marks, :none), :m), guild = :g ADD score :one"),
						ExpressionAttributeValues: item{":none": &types.AttributeValueMemberL{}, ":one": n(1), ":g": s(fmt.Sprint("g", rand.IntN(20))),
							":m": &types.AttributeValueMemberL{Value: []types.AttributeValue{s(c.mark)}}}}
					if rand.IntN(4) == 0 {
						u.ConditionExpression = aws.String("guild < :g")
					}
					return u
				}
				switch r := rand.IntN(10); {
				case r < 5:
					u := update(rand.IntN(3))
					out, err := db.UpdateItem(ctx, &ddb.UpdateItemInput{TableName: u.TableName, Key: u.Key, UpdateExpression: u.UpdateExpression,
						ConditionExpression: u.ConditionExpression, ExpressionAttributeValues: u.ExpressionAttributeValues, ReturnValues: "UPDATED_NEW"})
					c.kind = "update"
					if judge(&c, err); err == nil {
						c.position, _ = strconv.Atoi(text(out.Attributes["score"]))
					}
				case r < 9:
					in := new(ddb.TransactWriteItemsInput)
					for slot := range 2 + rand.IntN(2) {
						in.TransactItems = append(in.TransactItems, types.TransactWriteItem{Update: update(slot)})
					}
					c.kind = "transaction"
					for try := 0; try < 3 && c.want != 1; try++ { // the SDK leaves its token in the input
						_, err := db.TransactWriteItems(ctx, in)
						judge(&c, err)
					}
				default:
					puts := map[string][]types.WriteRequest{}
					for j := range 6 {
						t := tables[rand.IntN(3)]
						puts[t] = append(puts[t], types.WriteRequest{PutRequest: &types.PutRequest{Item: item{"pk": s(fmt.Sprint("p", rand.IntN(30))), "sk": s(fmt.Sprint(c.mark, "#", j)),
							"marks": &types.AttributeValueMemberL{Value: []types.AttributeValue{s(c.mark)}}}}})
					}
					out, err := db.BatchWriteItem(ctx, &ddb.BatchWriteItemInput{RequestItems: puts})
					for t, list := range puts {
						for _, p := range list {
							one := call{kind: "batch item", mark: c.mark, places: []string{t + text(p.PutRequest.Item["pk"]) + " " + text(p.PutRequest.Item["sk"])}}
							if judge(&one, err); err == nil {
								for _, left := range out.UnprocessedItems[t] {
									if text(left.PutRequest.Item["sk"]) == text(p.PutRequest.Item["sk"]) {
										one.want, one.answer = 0, "unprocessed"
									}
								}
							}
							more = append(more, one)
						}
					}
				}
				if more == nil {
					more = []call{c}
				}
				mu.Lock()
				calls = append(calls, more...)
				mu.Unlock()
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	workers.Wait()
	cutting.Store(false)
	time.Sleep(12 * time.Second)

	db, wrong := client(10*time.Second), 0
	scan := func(table string, index *string, visit func(string, item)) {
		for pages := ddb.NewScanPaginator(db, &ddb.ScanInput{TableName: &table, IndexName: index, Limit: aws.Int32(333), ConsistentRead: aws.Bool(index == nil)}); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err != nil {
				panic(err)
			}
			for _, it := range page.Items {
				visit(table+text(it["pk"])+" "+text(it["sk"]), it)
			}
		}
	}
	found := map[[2]string][]int{}
	for _, table := range tables {
		entries := map[string]int{}
		scan(table, nil, func(place string, it item) {
			for i, m := range it["marks"].(*types.AttributeValueMemberL).Value {
				found[[2]string{place, text(m)}] = append(found[[2]string{place, text(m)}], i+1)
			}
			for _, index := range []string{"global", "local"} {
				if it["guild"] != nil {
					entries[fmt.Sprintln(index, place, text(it["guild"]), text(it["score"]))]++
				}
			}
		})
		for _, index := range []string{"global", "local"} {
			scan(table, &index, func(place string, it item) {
				entries[fmt.Sprintln(index, place, text(it["guild"]), text(it["score"]))]--
			})
		}
		for entry, balance := range entries {
			if balance != 0 {
				wrong++
				fmt.Print("WRONG entry ", balance, " ", entry)
			}
		}
	}
	counts := map[string]int{}
	for _, c := range calls {
		counts[c.kind+" "+c.answer]++
		for _, place := range c.places {
			at := found[[2]string{place, c.mark}]
			if c.want < 0 {
				c.want = min(len(at), 1)
			}
			if len(at) != c.want || c.position != 0 && at[0] != c.position {
				wrong++
				fmt.Println("WRONG", c, place, at)
			}
		}
	}
	fmt.Println(len(calls), "writes,", wrong, "wrong:", counts)
	os.Exit(min(wrong, 1))
}
