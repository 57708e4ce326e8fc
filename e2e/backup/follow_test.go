package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/dynamodb"
	"github.com/aws/aws-sdk-go-v2/service/dynamodb/types"
	"github.com/google/uuid"
	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/sys/wait"
)

// A run is a command that goes on while the test does.
type run struct {
	site
	*exec.Cmd
	log   string
	ended chan struct{}
}

// follow starts import --follow, with the key of the given site.
func (s site) follow(from site, address string, args ...string) run {
	s.t.Helper()
	log, err := os.CreateTemp(s.t.TempDir(), "")
	check(s.t, err)
	defer log.Close()
	r := run{s, s.importFrom(from, address, append(args, "--follow")...), log.Name(), make(chan struct{})}
	r.Stdout, r.Stderr = log, log
	check(s.t, r.Start())
	go func() { _ = r.Wait(); close(r.ended) }()
	s.t.Cleanup(func() {
		if r.kill(); s.t.Failed() {
			fmt.Fprintf(s.t.Output(), "%v said:\n%s\n", args, r.said())
		}
	})
	return r
}

func (r run) said() string {
	text, _ := os.ReadFile(r.log)
	return string(text)
}

func (r run) kill() {
	_ = r.Process.Kill()
	<-r.ended
}

func (r run) says(words ...string) run {
	r.t.Helper()
	for _, word := range words {
		r.await(fmt.Sprintf("it says %q", word), func() bool {
			select {
			case <-r.ended:
				if !strings.Contains(r.said(), word) {
					r.t.Fatalf("it has ended without saying %q", word)
				}
			default:
			}
			return strings.Contains(r.said(), word)
		})
	}
	return r
}

func (r run) ends(succeeds bool, words ...string) {
	r.t.Helper()
	<-r.says(words...).ended
	if r.ProcessState.Success() != succeeds {
		r.t.Fatalf("it ended with %v", r.ProcessState)
	}
}

func (s site) address() string { return s.Manifest().Endpoints()[0] }

func (s site) setStream(table string, view types.StreamViewType) {
	s.t.Helper()
	s.awaitActive(table)
	_, err := s.db.UpdateTable(s.ctx, &dynamodb.UpdateTableInput{TableName: &table, StreamSpecification: &types.StreamSpecification{StreamEnabled: new(view != ""), StreamViewType: view}})
	check(s.t, err)
	s.awaitActive(table)
}

func (s site) awaitEqual(table string, want func() map[string]attributes) {
	s.t.Helper()
	s.await(table+" equals its source", func() bool { return reflect.DeepEqual(s.scan(table), want()) })
}

// watchCounts fails the test if the count of any item of the table falls. The result ends the watch.
func (s site) watchCounts(table string) (end func()) {
	s.setStream(table, types.StreamViewTypeNewImage)
	arn, err := s.operator.LatestStream(s.ctx, table)
	check(s.t, err)
	var mu sync.Mutex
	var watching errgroup.Group
	highest := map[string]int64{}
	watching.Go(func() error {
		return client.Follower{Client: s.operator, ARN: arn, Pause: 100 * time.Millisecond, Take: func(_ string, records []client.Record) bool {
			mu.Lock()
			defer mu.Unlock()
			for _, r := range records {
				var image struct{ N struct{ N json.Number } }
				_ = json.Unmarshal(r.Dynamodb.NewImage, &image)
				if n, err := image.N.N.Int64(); err == nil && n < highest[string(r.Dynamodb.Keys)] {
					s.t.Errorf("%s went back from %d to %d", r.Dynamodb.Keys, highest[string(r.Dynamodb.Keys)], n)
				} else if err == nil {
					highest[string(r.Dynamodb.Keys)] = n
				}
			}
			return false
		}}.Run(s.ctx)
	})
	return func() {
		s.setStream(table, "")
		if check(s.t, watching.Wait()); len(highest) == 0 {
			s.t.Error("no count was seen")
		}
	}
}

// keepDoing repeats some writes until its result is called. That waits for the last, as stopping an application does.
func (s site) keepDoing(writes ...func(turn int64) error) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var writers errgroup.Group
	for _, write := range writes {
		writers.Go(func() (err error) {
			for turn := int64(1); err == nil && wait.For(ctx, 5*time.Millisecond); turn++ {
				err = write(turn)
			}
			return err
		})
	}
	return func() { cancel(); check(s.t, writers.Wait()) }
}

// churn puts and deletes the items of padded, and new ones, with counts that only rise.
func (s site) churn(table string, items []attributes) func(int64) error {
	return func(turn int64) (err error) {
		old := items[rand.N(len(items))]
		item := attributes{"pk": old["pk"], "sk": old["sk"]}
		if turn%2 == 0 {
			item = key("busy", turn%10)
		}
		if turn%5 == 0 {
			_, err = s.db.DeleteItem(s.ctx, &dynamodb.DeleteItemInput{TableName: &table, Key: item})
		} else {
			item["n"] = number(1_000_000 + turn)
			_, err = s.db.PutItem(s.ctx, &dynamodb.PutItemInput{TableName: &table, Item: item})
		}
		return err
	}
}

func once(o *dynamodb.Options) { o.RetryMaxAttempts = 1 }

// pay adds 1 to a count.
func (s site) pay(table, id string, options ...func(*dynamodb.Options)) error {
	_, err := s.db.UpdateItem(s.ctx, &dynamodb.UpdateItemInput{
		TableName: &table, Key: key("payer", 0), UpdateExpression: new("ADD n :one"), ExpressionAttributeValues: attributes{":one": number(1)},
	}, append(options, withID(id))...)
	return err
}

func TestTablesInUseAreMovedThroughKillsAndEndEqual(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	tables := append([]string{"scores"}, tradedTables...)
	for _, table := range tables {
		from.createTable(table, 3)
		from.setStream(table, types.StreamViewTypeNewAndOldImages)
	}
	items := padded(1000)
	from.fill("scores", items)
	stop := from.keepDoing(from.churn("scores", items), func(int64) error { return from.trade(from.ctx) })

	first := to.follow(from, from.address(), "--from-reads", "1") // at which it is never ready
	to.await("some items have been copied", func() bool {
		out, err := to.db.Scan(to.ctx, &dynamodb.ScanInput{TableName: new("scores"), Select: types.SelectCount})
		return err == nil && out.Count > 100
	})
	first.kill()
	endWatch := to.watchCounts("scores")
	to.follow(from, from.address(), "--cutover").ends(false, "isn't ready")
	to.follow(from, from.address()).says("scores: ready, and verified: 0 items differed", "3 of 3 tables are ready").kill()
	to.fails("ServiceUnavailable")(nil, to.pay("scores", "too early", once))
	to.follow(from, from.address(), "--cutover", "--checkpoint", "elsewhere").ends(false, "has no checkpoint")
	last := to.follow(from, from.address(), "--verify")
	for _, table := range tables {
		last.says(table + ": ready, and verified: 0 items differed")
	}

	stop()
	to.follow(from, from.address(), "--cutover").ends(true, "All 3 tables have caught up")
	last.ends(false, "taken the table over")
	endWatch()
	to.follow(from, from.address(), "--cutover").ends(true, "have caught up")
	from.fails("ServiceUnavailable")(nil, from.pay("scores", "overlooked", once))
	for _, table := range tables {
		sameItems(t, to.scan(table), from.scan(table))
		_, err := from.db.UntagResource(from.ctx, &dynamodb.UntagResourceInput{ResourceArn: from.describe(table).TableArn, TagKeys: []string{"heatsink:closed"}})
		check(t, err)
		if got, want := to.settings(table), from.settings(table); !reflect.DeepEqual(got, want) {
			t.Errorf("%s has other settings than it had: %#v, not %#v", table, got, want)
		}
	}
	check(t, to.trade(to.ctx))
	to.follow(from, from.address(), "--cutover").ends(false, "has been reopened")
	to.follow(from, from.address()).ends(false, "cut over already")
}

// A door lets calls through to a site's router, and keeps a copy of each. While it is shut, it lets no write through.
type door struct {
	*httptest.Server
	proxy *httputil.ReverseProxy
	shut  atomic.Bool
	mu    sync.Mutex
	held  []func() int // each serves a copy of a write, and returns its status
}

func (s site) door() *door {
	d := &door{proxy: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: s.address()})}
	d.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !d.shut.Load() || !strings.HasSuffix(r.Header.Get("X-Amz-Target"), "WriteItem") {
			d.proxy.ServeHTTP(w, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(s.ctx)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.held = append(d.held, func() int {
			answer := httptest.NewRecorder()
			late.Body = io.NopCloser(bytes.NewReader(body))
			d.proxy.ServeHTTP(answer, late)
			return answer.Code
		})
		w.WriteHeader(http.StatusGatewayTimeout)
	}))
	s.t.Cleanup(d.Close)
	return d
}

func (d *door) writes() []func() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Clone(d.held)
}

func (s site) setCount(table, player string, n int64) {
	item := key(player, 0)
	item["n"] = number(n)
	s.fill(table, []attributes{item})
}

func TestNeitherAnEarlierRunNorARetryFromTheSourceWritesAfterACutover(t *testing.T) {
	t.Parallel()
	_, there := inFolder(t)
	_, here := inFolder(t)
	from, to := start(t, there), start(t, here)
	from.createTable("scores", 2)
	from.setStream("scores", types.StreamViewTypeNewImage)
	door := to.door()
	paused := to.follow(from, from.address(), "--endpoints", door.URL).says(": ready")
	door.shut.Store(true)
	from.setCount("scores", "ada", 1)
	to.await("a write is held", func() bool { return len(door.writes()) > 0 })
	check(t, paused.Process.Signal(syscall.SIGSTOP))
	noneLands := func(want int64) {
		t.Helper()
		for _, serve := range door.writes() {
			if status, n := serve(), takeCount(to.scan("scores"), "ada", 0); status != http.StatusServiceUnavailable || n != want {
				t.Fatalf("a held write got %d, and left the count at %d", status, n)
			}
		}
	}

	from.setCount("scores", "ada", 2)
	next := to.follow(from, from.address())
	to.awaitEqual("scores", func() map[string]attributes { return from.scan("scores") })
	noneLands(2)
	dated := uuid.Must(uuid.NewV7()).String()
	check(t, from.pay("scores", dated))
	next.kill()
	to.follow(from, from.address(), "--cutover").ends(true, "caught up")
	to.setCount("scores", "ada", 3)
	noneLands(3)
	door.shut.Store(false)
	check(t, paused.Process.Signal(syscall.SIGCONT))
	paused.ends(false, "has been opened")

	to.fails("ValidationException")(nil, to.pay("scores", dated))
	check(t, to.pay("scores", uuid.Must(uuid.NewV7()).String()))
	if items := to.scan("scores"); takeCount(items, "ada", 0) != 3 || takeCount(items, "payer", 0) != 2 {
		t.Errorf("it has %v", items)
	}

	// A restored table keeps the date of the opening, and not the closing.
	for _, s := range []site{from, to} {
		_, err := s.restore(s.backUp("scores"), "restored")
		check(t, err)
		s.awaitActive("restored")
	}
	to.fails("ValidationException")(nil, to.pay("restored", dated))
	check(t, from.pay("restored", "new"))
}

// This plays docs/runbooks/standby.md. Game servers reach either cluster under one name, with one key.
func TestAStandbyTakesOverFromALostCluster(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	var created struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	check(t, json.Unmarshal([]byte(from.command("keys", "create", "--tables", "*", "--rights", "read,write", "--json")), &created))
	id, secret := created.AccessKey.AccessKeyId, created.AccessKey.SecretAccessKey
	check(t, os.WriteFile(filepath.Join(to.Dir(), "secret"), []byte(secret+"\n"), 0o600))
	carry := []string{"keys", "create", "--tables", "*", "--rights", "read,write", "--id", id, "--secret-file", "secret"}
	to.command(carry...)
	if out, err := to.tryCommand(carry...); err == nil || strings.Contains(to.Members(cluster.Router)[0].LogTail(1000), secret) {
		t.Errorf("the key was made twice, or its secret was logged: %s", out)
	}
	from.createTable("scores", 2)
	from.setStream("scores", types.StreamViewTypeNewImage)
	from.createTable("unfollowed", 1)
	_, err := from.db.UpdateTimeToLive(from.ctx, &dynamodb.UpdateTimeToLiveInput{
		TableName: new("scores"), TimeToLiveSpecification: &types.TimeToLiveSpecification{AttributeName: new("until"), Enabled: new(true)},
	})
	check(t, err)
	standby := to.follow(from, from.address()).says("unfollowed: NOT FOLLOWED", "scores: ready")
	expiring := key("session", 0)
	expiring["until"] = number(time.Now().Unix() + 2)
	from.fill("scores", []attributes{expiring})
	from.await("the session has expired", func() bool { return len(from.scan("scores")) == 0 })

	// The cluster is lost as it answers a write, which the standby has. The retry then follows the name.
	var target atomic.Pointer[site]
	var lost atomic.Pointer[func() int]
	name := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		late := r.Clone(to.ctx)
		serve := func(w http.ResponseWriter) {
			late.Body = io.NopCloser(bytes.NewReader(body))
			httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: target.Load().address()}).ServeHTTP(w, late)
		}
		if target.Load() != &from {
			serve(w)
			return
		}
		again := func() int { answer := httptest.NewRecorder(); serve(answer); return answer.Code }
		for again() != http.StatusOK && wait.For(to.ctx, 100*time.Millisecond) {
		}
		lost.Store(&again)
		w.WriteHeader(http.StatusBadGateway)
	}))
	defer name.Close()
	game := from.as(id, secret)
	game.db = dynamodb.New(game.db.Options(), func(o *dynamodb.Options) { o.BaseEndpoint = &name.URL })
	target.Store(&from)
	if game.pay("scores", "an ID without a date", once) == nil {
		t.Fatal("its answer was to be lost")
	}
	sent := time.Now()
	to.awaitEqual("scores", func() map[string]attributes { return from.scan("scores") })
	from.Kill()
	target.Store(&to)
	to.fails("ServiceUnavailable")(nil, game.pay("scores", "an ID without a date", once))

	standby.kill()
	if out, err := to.tryCommand("promote"); err == nil || !strings.Contains(out, "--accept-loss") {
		t.Fatalf("%v: %s", err, out)
	}
	to.await("the calls under way have ended", func() bool { return time.Since(sent) > 3*time.Second })
	to.command("promote", "--accept-loss")
	if status := (*lost.Load())(); status != http.StatusServiceUnavailable {
		t.Errorf("a late copy of the source's last write got %d", status)
	}
	check(t, game.pay("scores", "a new one"))
	if n := takeCount(to.scan("scores"), "payer", 0); n != 2 {
		t.Errorf("two payments came to %d", n)
	}
	to.fill("scores", []attributes{expiring})
	to.await("items expire here", func() bool { return len(to.scan("scores")) == 1 })
}

func TestAStreamThatEndsIsAnErrorUntilTheItemsHaveBeenCompared(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	from.fill("scores", []attributes{key("ada", 0), key("bob", 0)})
	follow := func(args ...string) run { return to.follow(from, from.address(), append(args, "scores")...) }
	follow().ends(false, "has no stream")
	from.setStream("scores", types.StreamViewTypeNewImage)
	first := follow().says(": ready")
	unseen := func(player string) {
		from.setStream("scores", "")
		from.setCount("scores", "cyd", int64(player[0]))
		_, err := from.db.DeleteItem(from.ctx, &dynamodb.DeleteItemInput{TableName: new("scores"), Key: key(player, 0)})
		check(t, err)
	}
	unseen("ada")
	first.ends(false, "has been disabled")
	from.setStream("scores", types.StreamViewTypeNewImage)
	follow().ends(false, "replaced by another")
	follow("--cutover").ends(false, "--verify")
	follow("--verify").says("2 items differed").kill()
	to.killAt("Scan", from, "--verify")
	to.follow(from, from.address(), "--cutover").ends(false, "is being verified")
	to.follow(from, from.address()).says("0 items differed").kill()
	sameItems(t, to.scan("scores"), from.scan("scores"))

	unseen("bob")
	follow("--cutover").ends(true, "every item is being compared", "caught up")
	sameItems(t, to.scan("scores"), from.scan("scores"))

	from.createTable("doomed", 1)
	from.setStream("doomed", types.StreamViewTypeNewImage)
	want := from.fill("doomed", scores(3))
	doomed := to.follow(from, from.address(), "doomed").says(": ready")
	_, err := from.db.DeleteTable(from.ctx, &dynamodb.DeleteTableInput{TableName: new("doomed")})
	check(t, err)
	doomed.ends(false, "has been deleted at the source")
	sameItems(t, to.scan("doomed"), want)
}

// fallBehind kills a node. The result loses the other two, and salvages a table from that one.
func (s site) fallBehind() (salvage func(table string)) {
	succeeds := func(args ...string) {
		s.await(fmt.Sprint(args, " succeeds"), func() bool { _, err := s.tryCommand(args...); return err == nil })
	}
	nodes := s.Members(cluster.Node)
	survivor, lost := nodes[0], nodes[1:]
	succeeds("status", "--check")
	survivor.Kill()
	return func(table string) {
		cluster.Each(lost, (*cluster.Member).Kill)
		check(s.t, survivor.Start())
		for _, m := range lost {
			succeeds("declare-lost", "--yes", m.Address)
			_, err := s.Add(s.ctx, cluster.Node)
			check(s.t, err)
		}
		s.await("it is salvaged", func() bool {
			salvage := []string{"salvage", "--keep", "--doubts", s.t.TempDir() + "/doubts", "--secrets", s.Secrets(), survivor.Address, "--accept-loss", table}
			return exec.CommandContext(s.ctx, clustertest.Binary(s.t), salvage...).Run() == nil
		})
	}
}

func TestASalvagedStandbyIsComparedBeforeItIsCutOver(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 1)
	from.setStream("scores", types.StreamViewTypeNewImage)
	standby := to.follow(from, from.address()).says(": ready")
	salvage := to.fallBehind()
	for _, player := range []string{"ada", "bob"} { // the second takes the checkpoint past the first
		from.setCount("scores", player, 1)
		to.awaitEqual("scores", func() map[string]attributes { return from.scan("scores") })
	}
	standby.kill()
	salvage("scores")

	to.follow(from, from.address(), "--cutover").ends(false, "has no checkpoint")
	to.follow(from, from.address()).says("2 items differed").kill()
	to.follow(from, from.address(), "--cutover").ends(true, "caught up")
	sameItems(t, to.scan("scores"), from.scan("scores"))
}

func TestASalvagedSourceStopsItsStandbyWhichKeepsTheLostWrites(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 1)
	from.setStream("scores", types.StreamViewTypeNewImage)
	from.createTable("unfollowed", 1)
	ports, err := cluster.ClaimPorts()
	check(t, err)
	defer ports.Release()
	metrics := &cluster.Member{Metrics: ports.Address(0)}
	standby := to.follow(from, from.address(), "--metrics", metrics.Metrics).says("scores: ready", "unfollowed: NOT FOLLOWED")
	salvage := from.fallBehind()
	from.setCount("scores", "ada", 1)
	for _, series := range []string{`heatsink_follow_records_total`, `heatsink_follow_ready{table="scores"}`, `heatsink_follow_stopped{table="unfollowed"}`} {
		to.await(series+" is 1", func() bool { n, _ := metrics.Metric(to.ctx, series); return n == 1 })
	}

	salvage("scores")
	standby.ends(false, "has been salvaged")
	if n := takeCount(to.scan("scores"), "ada", 0); n != 1 {
		t.Errorf("the standby has the count %d", n)
	}
	to.follow(from, from.address(), "scores", "--verify").says("1 items differed").kill()
	sameItems(t, to.scan("scores"), from.scan("scores"))
}

// killAt runs import --follow until the source has served such a call, whose answer it never gets.
func (s site) killAt(call string, from site, args ...string) {
	proxy, served := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: from.address()}), make(chan struct{})
	door := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasSuffix(r.Header.Get("X-Amz-Target"), "."+call) {
			proxy.ServeHTTP(w, r)
			return
		}
		proxy.ServeHTTP(httptest.NewRecorder(), r)
		select {
		case served <- struct{}{}:
		case <-r.Context().Done():
		}
		<-r.Context().Done()
	}))
	defer door.Close()
	r := s.follow(from, door.URL, args...)
	defer r.kill()
	select {
	case <-served:
	case <-r.ended:
		s.t.Fatal("it has ended")
	}
}

// Its source is closed, so nothing has been missed. But the backlog would take ten minutes at the source's budget.
func TestACutoverThatIsKilledGoesOnWithoutComparing(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 2)
	from.setStream("scores", types.StreamViewTypeNewImage)
	setBudget := func(writes int) {
		check(t, from.call("UpdateTable", fmt.Sprintf(`{'TableName':'scores','ProvisionedThroughput':{'ReadCapacityUnits':1000,'WriteCapacityUnits':%d}}`, writes), nil))
		from.awaitActive("scores")
	}
	setBudget(1)
	to.follow(from, from.address()).says(": ready").kill()
	setBudget(budget)
	want := from.fill("scores", scores(600))
	setBudget(1)

	to.killAt("UpdateTable", from, "--cutover")
	second := to.follow(from, from.address(), "--cutover")
	second.ends(true, "caught up")
	if sameItems(t, to.scan("scores"), want); strings.Contains(second.said(), "compared") || *to.describe("scores").ProvisionedThroughput.WriteCapacityUnits != 1 {
		t.Errorf("it has compared the items, or left the budget at %+v", to.describe("scores").ProvisionedThroughput)
	}
}

func TestAStreamIsFollowedByDynamoDBsRules(t *testing.T) {
	t.Parallel()
	from, to := startStandIn(t), start(t, cluster.Config{})
	write := func(turn int64) error {
		from.locked(func() {
			if from.write(fmt.Sprint("player", rand.N([]int{5, 300}[turn%2])), turn%7 == 0); turn%400 == 0 {
				from.rotate()
			}
		})
		return nil
	}
	burst := func() {
		for turn := range int64(900) {
			_ = write(turn + 1)
		}
	}
	burst()
	stop := to.keepDoing(write)
	follow := func(args ...string) run { return to.follow(to, from.URL, append(args, "scores")...) }
	first := follow().says(": ready")
	endWatch := to.watchCounts("scores")
	first.kill()
	for range 3 {
		burst()
		from.locked(func() { clear(from.iterators) })
		follow().says(": ready").kill()
	}
	stop()
	burst()
	from.locked(func() { from.busy = true })
	cutover := follow("--cutover").says("still being written to")
	from.locked(func() { from.busy = false })
	cutover.ends(true, "caught up")
	endWatch()
	sameItems(t, to.scan("scores"), from.snapshot())
}

func TestATrimmedStreamIsAnErrorAndNeverAGap(t *testing.T) {
	t.Parallel()
	from, to := startStandIn(t), start(t, cluster.Config{})
	follow := func(args ...string) run { return to.follow(to, from.URL, append(args, "scores")...) }
	round := 0
	writeAll := func() {
		for i := range 20 {
			from.write(fmt.Sprint("player", i), i == round)
		}
		round++
	}
	trim := func(shards []*standInShard, gone bool) {
		for _, shard := range shards {
			shard.trimmed, shard.gone = len(shard.records), shard.gone || gone
		}
	}
	from.locked(writeAll)
	follow().says(": ready").kill()
	for _, lose := range []func(){
		func() { writeAll(); trim(from.shards, false) }, // before the first record that it would have met
		func() { writeAll(); trim(from.shards, false); clear(from.iterators) },
		func() { old := len(from.shards); from.rotate(); writeAll(); trim(from.shards[old:], false) }, // of shards that it has never seen
		func() { writeAll(); old := from.shards; from.rotate(); trim(old, true) },
	} {
		from.locked(lose)
		follow().ends(false, "are gone that have not been applied", "--verify")
		follow("--cutover").ends(false, "--verify")
		follow("--verify").says("20 items differed").kill()
		sameItems(t, to.scan("scores"), from.snapshot())
	}
}

func TestAStandbyGainsWhatItsSourceDoes(t *testing.T) {
	t.Parallel()
	from, to := twoSites(t)
	from.createTable("scores", 1)
	update := func(table, change string) {
		from.awaitActive(table)
		check(t, from.call("UpdateTable", fmt.Sprintf(`{"TableName":%q,%s}`, table, change), nil))
	}
	from.setStream("scores", types.StreamViewTypeNewImage)
	awaitReady := to.standBy(from).awaitReady
	awaitReady(1)

	check(t, from.call("CreateTable", `{"TableName":"new","BillingMode":"PAY_PER_REQUEST","KeySchema":[{"AttributeName":"pk","KeyType":"HASH"},{"AttributeName":"sk","KeyType":"RANGE"}],
		"AttributeDefinitions":[{"AttributeName":"pk","AttributeType":"S"},{"AttributeName":"sk","AttributeType":"N"}]}`, nil))
	from.setStream("new", types.StreamViewTypeNewImage)
	awaitReady(2)
	stopWriting := from.keepDoing(from.churn("new", scores(100)))
	update("new", `"WarmThroughput":{"ReadUnitsPerSecond":1500000,"WriteUnitsPerSecond":9000}`)
	update("scores", `"ProvisionedThroughput":{"ReadCapacityUnits":100000,"WriteCapacityUnits":200000}`)
	update("scores", `"AttributeDefinitions":[{"AttributeName":"n","AttributeType":"N"}],"GlobalSecondaryIndexUpdates":[{"Create":{"IndexName":"by-n",
		"KeySchema":[{"AttributeName":"n","KeyType":"HASH"}],"Projection":{"ProjectionType":"ALL"},"ProvisionedThroughput":{"ReadCapacityUnits":5,"WriteCapacityUnits":5}}}]`)
	check(t, from.call("UpdateTimeToLive", `{"TableName":"scores","TimeToLiveSpecification":{"AttributeName":"until","Enabled":true}}`, nil))
	arn, err := from.operator.LatestStream(from.ctx, "new")
	check(t, err)
	from.await("the stream has grown", func() bool { shards, _, _ := from.operator.Shards(from.ctx, arn); return len(shards) > 1 })
	from.fill("new", scores(100))
	stopWriting()
	to.awaitEqual("new", func() map[string]attributes { return from.scan("new") })
	const tags = 7 // among the settings. A standby has its own too
	for _, table := range []string{"scores", "new"} {
		to.await(table+" has its source's settings", func() bool {
			return reflect.DeepEqual(slices.Delete(to.settings(table), tags, tags+1), slices.Delete(from.settings(table), tags, tags+1)) &&
				*to.describe(table).WarmThroughput.ReadUnitsPerSecond == *from.describe(table).WarmThroughput.ReadUnitsPerSecond
		})
	}
	awaitReady(2)
}
