// Following times "heatsink import --follow" between two clusters of three nodes on this machine: the copy, the lag, and the cutover.
// The lag is from the answer to a write at the source until a read of the copy shows it. See journal/following.md.
//
//	go run ./experiments/following -heatsink BINARY -items 100000 -rate 5000
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/sys/wait"
)

var (
	binary  = flag.String("heatsink", "heatsink", "the program")
	tables  = flag.Int("tables", 1, "how many; only the first has items and writes")
	items   = flag.Int("items", 100_000, "before the copy")
	size    = flag.Int("size", 900, "of an item, in bytes")
	rate    = flag.Int("rate", 5000, "writes a second, in batches of 10, from before the copy until the cutover")
	seconds = flag.Int("seconds", 20, "for which the lag is measured")
	ctx     = context.Background()
)

type object = map[string]any

const table = "table0"

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func start(dir string) (*cluster.Cluster, *client.Client) {
	c, err := cluster.Start(ctx, cluster.Config{Binary: *binary, Dir: dir, Ceiling: 10_000, AccessKey: "key", SecretKey: "a-secret-for-both-clusters"})
	must(err)
	return c, client.New(c.Manifest().Endpoints(), "key", "a-secret-for-both-clusters")
}

func put(c *client.Client, keys ...int) {
	var batch []any
	for _, key := range keys {
		item := object{"pk": object{"S": strconv.Itoa(key)}, "text": object{"S": strings.Repeat(rand.Text(), *size/26)}}
		batch = append(batch, object{"PutRequest": object{"Item": item}})
	}
	for len(batch) > 0 {
		var out struct{ UnprocessedItems map[string][]any }
		must(c.Insist(ctx, client.Dynamo+"BatchWriteItem", object{"RequestItems": object{table: batch}}, &out))
		batch = out.UnprocessedItems[table]
	}
}

func run(from, n int) (keys []int) {
	for i := range n {
		keys = append(keys, from+i)
	}
	return keys
}

// offer writes until the context ends. A fifth of the batches go to the first hundredth of the keys.
func offer(writing context.Context, c *client.Client) (written int64) {
	var writers sync.WaitGroup
	var count atomic.Int64
	for due := time.Now(); *rate > 0 && wait.For(writing, time.Until(due)); due = due.Add(10 * time.Second / time.Duration(*rate)) {
		among := []int{*items/100 + 1, *items, *items, *items, *items}[mathrand.N(5)]
		writers.Go(func() { put(c, run(mathrand.N(among), 10)...); count.Add(10) })
	}
	writers.Wait()
	return count.Load()
}

func lags(from, to *client.Client) (all []time.Duration) {
	key := object{"pk": object{"S": "probe"}}
	for end := time.Now().Add(time.Duration(*seconds) * time.Second); time.Now().Before(end); time.Sleep(mathrand.N(100 * time.Millisecond)) {
		value := rand.Text()
		must(from.Insist(ctx, client.Dynamo+"PutItem", object{"TableName": table, "Item": object{"pk": key["pk"], "text": object{"S": value}}}, nil))
		var out struct {
			Item struct{ Text struct{ S string } }
		}
		written := time.Now()
		for ; out.Item.Text.S != value; time.Sleep(5 * time.Millisecond) {
			must(to.Insist(ctx, client.Dynamo+"GetItem", object{"TableName": table, "Key": key}, &out))
		}
		all = append(all, time.Since(written).Round(time.Millisecond))
	}
	slices.Sort(all)
	return all
}

func contents(c *client.Client) (lines []string) {
	for in := (object{"TableName": table, "ConsistentRead": true}); ; {
		var page struct {
			Items            []struct{ Pk, Text struct{ S string } }
			LastEvaluatedKey object
		}
		must(c.Insist(ctx, client.Dynamo+"Scan", in, &page))
		for _, item := range page.Items {
			lines = append(lines, item.Pk.S+" "+item.Text.S[:26])
		}
		if in["ExclusiveStartKey"] = page.LastEvaluatedKey; page.LastEvaluatedKey == nil {
			slices.Sort(lines)
			return lines
		}
	}
}

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "following-")
	must(err)
	defer os.RemoveAll(dir)
	source, from := start(dir + "/from")
	defer source.Kill()
	target, to := start(dir + "/to")
	defer target.Kill()
	must(from.CreateTable(ctx, client.Table{Name: table, ReadBudget: 40_000, WriteBudget: 40_000, Stream: true}))
	var filling sync.WaitGroup
	for worker := range 16 {
		filling.Go(func() {
			for i := 1 + worker; i < *tables; i += 16 {
				must(from.CreateTable(ctx, client.Table{Name: fmt.Sprint("table", i), ReadBudget: 100, WriteBudget: 100, Stream: true}))
			}
			for first := 25 * worker; first < *items; first += 25 * 16 {
				put(from, run(first, 25)...)
			}
		})
	}
	filling.Wait()
	command := func(args ...string) *exec.Cmd {
		cmd := exec.Command(*binary, append(args, "--follow", "--endpoints", target.Manifest().Endpoints()[0], "--from", source.Manifest().Endpoints()[0])...)
		cmd.Dir = dir
		for _, prefix := range []string{"HEATSINK_", "HEATSINK_FROM_"} {
			cmd.Env = append(cmd.Env, prefix+"ACCESS_KEY=key", prefix+"SECRET_KEY=a-secret-for-both-clusters")
		}
		return cmd
	}

	writing, stop := context.WithCancel(ctx)
	written, began := make(chan int64), time.Now()
	go func() { written <- offer(writing, from) }()
	follower := command("import")
	said, err := follower.StderrPipe()
	must(err)
	must(follower.Start())
	lines := bufio.NewScanner(said)
	for ready := 0; ready < *tables && lines.Scan(); {
		if strings.Contains(lines.Text(), ": ready") {
			ready++
		}
		if line := lines.Text(); !strings.HasPrefix(line, "table") || strings.HasPrefix(line, table) || strings.Contains(line, "NOT") {
			log.Print(line)
		}
	}
	ready := time.Since(began)
	go func() {
		for lines.Scan() {
			log.Print(lines.Text())
		}
	}()
	lag := lags(from, to)

	must(follower.Process.Signal(os.Interrupt))
	must(follower.Wait())
	stop()
	stopped, offered := time.Now(), float64(<-written)/time.Since(began).Seconds()
	out, err := command("import", "--cutover").CombinedOutput()
	log.Print(string(out))
	must(err)
	must(to.Insist(ctx, client.Dynamo+"DeleteItem", object{"TableName": table, "Key": object{"pk": object{"S": "none"}}}, nil))
	pause := time.Since(stopped)
	fmt.Printf("%d tables, %d items, %.0f writes/s: ready in %.1f s; lag p50 %v, max %v of %d; %.1f s without writes; follower's CPU %.1f s; equal: %v\n",
		*tables, *items, offered, ready.Seconds(), lag[len(lag)/2], lag[len(lag)-1], len(lag), pause.Seconds(),
		(follower.ProcessState.UserTime() + follower.ProcessState.SystemTime()).Seconds(), slices.Equal(contents(from), contents(to)))
}
