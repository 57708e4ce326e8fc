// Command failover-queue breaks one leader under a retry storm, and prints what that cost
// the partition's bystanders. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"heatsink/internal/lab/client"
	"heatsink/internal/lab/cluster"
)

var (
	binary  = flag.String("binary", "", "the heatsink program")
	fault   = flag.String("fault", "kill", "kill, pause, stop (SIGTERM), split or none")
	noCtl   = flag.Bool("no-control", false, "kill control before the fault")
	hotRate = flag.Int("hot", 600, "new writes a second, on three hot keys")
	late    = flag.Bool("late", false, "start the storm with the fault, so that no leader has called its keys hot")
	verbose = flag.Bool("v", false, "print the routers' metrics and logs")
)

const (
	coldRate = 150
	calm     = 3 * time.Second
	after    = 4 * time.Second
	tries    = 10
)

type attempt struct {
	hot         bool
	began, done time.Time
	outcome     client.Outcome
}

type drill struct {
	*client.Client
	wg       sync.WaitGroup
	mu       sync.Mutex
	attempts []attempt
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func main() {
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	dir := must(os.MkdirTemp("", "failover-queue"))
	defer os.RemoveAll(dir)
	c := must(cluster.Start(ctx, cluster.Config{Binary: *binary, Dir: dir, Nodes: 3, Routers: 2}))
	defer c.Kill()
	m := c.Manifest()
	d := &drill{Client: client.New(m.Endpoints(), m.AccessKey, m.SecretKey)}
	check(d.CreateTable(ctx, client.Table{Name: "drill", ReadBudget: 5000, WriteBudget: 5000, Partitions: 1, Fixed: true}))
	leader := c.MemberAt(must(d.Partitions(ctx, "drill"))[0].Leader)

	end := time.Now().Add(calm + after)
	d.wg.Go(func() { d.offer(coldRate, end, d.bystander) })
	d.wg.Go(func() {
		if *late {
			time.Sleep(calm)
		}
		d.offer(*hotRate, end, d.storm)
	})
	time.Sleep(calm / 2)
	if *noCtl {
		c.Members(cluster.Control)[0].Kill()
	}
	time.Sleep(calm / 2)
	struck := time.Now()
	switch *fault {
	case "kill":
		leader.Kill()
	case "pause":
		leader.Pause()
	case "stop":
		check(must(os.FindProcess(leader.Pid())).Signal(os.Interrupt))
	case "split":
		for at := range client.Hash(15) {
			check(d.Split(ctx, "drill", (at+1)<<60))
			time.Sleep(100 * time.Millisecond)
		}
	}
	d.wg.Wait()
	d.report(struck)
	if *verbose {
		explain(ctx, c, d.Client)
	}
}

// offer starts operations at random times, whatever becomes of the earlier ones.
func (d *drill) offer(rate int, end time.Time, operation func()) {
	for at := time.Now(); at.Before(end); at = at.Add(time.Duration(rand.ExpFloat64() * 1e9 / float64(rate))) {
		time.Sleep(time.Until(at))
		d.wg.Go(operation)
	}
}

func (d *drill) bystander() {
	key := fmt.Sprint("cold", rand.Uint64())
	if rand.N(10) < 3 {
		d.send(false, put(key))
	} else {
		d.send(false, client.Request{Target: client.Dynamo + "GetItem",
			Body: fmt.Appendf(nil, `{"TableName":"drill","ConsistentRead":true,"Key":{"pk":{"S":%q}}}`, key)})
	}
}

// storm is an impatient client: it sends a write again, under the same ID,
// 50 ms after each attempt that hasn't been done by then.
func (d *drill) storm() {
	r := put(fmt.Sprint("hot", rand.N(3)))
	done := make(chan struct{}, tries)
	for range tries {
		d.wg.Go(func() {
			if d.send(true, r) == client.Done {
				done <- struct{}{}
			}
		})
		select {
		case <-done:
			return
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func put(key string) client.Request {
	return client.Request{Target: client.Dynamo + "PutItem", ID: fmt.Append(nil, rand.Uint64()),
		Body: fmt.Appendf(nil, `{"TableName":"drill","Item":{"pk":{"S":%q}}}`, key)}
}

func (d *drill) send(hot bool, r client.Request) client.Outcome {
	var answer client.Answer
	r.Router = rand.N(2)
	began := time.Now()
	d.Send(r, &answer)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.attempts = append(d.attempts, attempt{hot, began, time.Now(), answer.Outcome})
	return answer.Outcome
}

func (d *drill) report(struck time.Time) {
	outcomes := map[bool]map[string]int{false: {}, true: {}}
	first, longest, longestHot := time.Hour, time.Duration(0), time.Duration(0)
	var waits []time.Duration
	for _, a := range d.attempts {
		if a.done.Before(struck) {
			continue
		}
		outcomes[a.hot][a.outcome.String()]++
		took := a.done.Sub(a.began)
		if a.hot {
			longestHot = max(longestHot, took)
		} else if a.outcome == client.Done {
			waits, longest = append(waits, took), max(longest, took)
			if a.began.After(struck.Add(time.Millisecond)) {
				first = min(first, a.done.Sub(struck))
			}
		}
	}
	slices.Sort(waits)
	const unit = 100 * time.Microsecond
	fmt.Printf("%s: bystanders first served after %v, longest wait %v, median %v, %v; hot longest %v, %v\n", *fault,
		first.Round(unit), longest.Round(unit), waits[len(waits)/2].Round(unit), outcomes[false], longestHot.Round(unit), outcomes[true])
}

func explain(ctx context.Context, c *cluster.Cluster, through *client.Client) {
	began := time.Now()
	partitions := must(through.Partitions(ctx, "drill"))
	fmt.Printf("%d partitions, described in %v; the first: %+v\n", len(partitions), time.Since(began), partitions[0])
	for line := range strings.Lines(must(c.Members(cluster.Router)[0].Get(ctx, "/metrics"))) {
		if strings.HasPrefix(line, "heatsink_router") {
			fmt.Print(line)
		}
	}
	for _, m := range c.Members(cluster.Router, cluster.Node) {
		fmt.Printf("%s:\n%s\n", m.Name, m.LogTail(6))
	}
}
