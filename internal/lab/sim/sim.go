// Package sim runs a whole cluster in one goroutine, on a fake network, fake disks and separate clocks.
// The same seed and commit give the same run, event for event:
//
//	go test ./internal/lab/sim -run 'Seeds$' -first 4711 -seeds 1 -events -v
//
// Every decision is production's: routing, the controller, the shards and all inside them, and the queues of packages
// intake and outbox. What is here is the goroutines and sockets around those, as events: router.go for package dispatch,
// control.go for package control, and process.go, worker.go, mesh.go and jobs.go for package node.
// Links have limits on packets and bytes (network.go), and work takes time (worker.go).
//
// There are two kinds of run. One has a few keys, extreme settings, and faults of any kind and number (faults.go).
// The other plays a [Scenario]: production's settings, a tournament's traffic or an overload, and the faults that it names.
// Both check their clients' histories, and what became of each bystander (bystanders.go).
package sim

import (
	"cmp"
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/lab/history"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	ms = time.Millisecond

	// The faults last long enough to hold several ten-second windows of the budget.
	faultsEnd = 20 * time.Second
	// Once they end, everything must be whole again within this time, with nobody's help.
	recoveryLimit = 30 * time.Second
	// maxWork counts events and the log entries sent. It is over ten times what a run takes, so only a livelock reaches it.
	maxWork = 1_500_000
	// A run may do that much again for each workPeriod that it has lasted, since nodes go on pinging through a long outage.
	workPeriod = 14 * time.Minute
)

// The promises that only a simulation can check, since it sees inside.
const (
	Recovers          history.Promise = "the cluster recovers by itself once faults end"
	StaysUp           history.Promise = "one fault at a time stops no key's writes for long"
	MajorityServes    history.Promise = "a majority that has restarted serves without the rest"
	OneCommand        history.Promise = "one command ends every wait for the dead"
	MajorityHasTokens history.Promise = "a majority gets tokens, though the rest of its table has no leader"
	Agrees            history.Promise = "replicas hold the same bytes"
	AnswersOnce       history.Promise = "a node answers each request exactly once"
	MintsOnce         history.Promise = "no token is minted twice"
	FallsSilent       history.Promise = "idle groups send nothing"
	Bounded           history.Promise = "a shard's jobs are bounded"
	KeepsChanges      history.Promise = "an old catalog keeps later tables and changes"
	DoesNotCrash      history.Promise = "no node panics or spins"
)

// A Result is what one run came to.
type Result struct {
	*history.Report
	// Counts says how often the run met each thing worth testing: elections, splits, snapshots and so on.
	Counts map[string]int
	// Digest sums up the time of every event. Two runs that differ at all are all but sure to differ in it.
	Digest uint64
}

// A world is one run.
type world struct {
	rng     *rand.Rand
	now     time.Duration
	events  eventHeap
	serial  uint64
	entries uint64
	digest  uint64
	trace   io.Writer // may be nil

	Cluster
	extremes    bool // disks, logs and jobs are far from production's
	floods      bool // every key that is hot floods without a pause
	sharesReads bool
	atEnd       []func()                 // of the event in progress
	readTimes   map[uint64]time.Duration // what the disk adds to each job, by table
	level       *level.Gate              // of every node; nil for the newest
	poolJitter  time.Duration            // see Scenario.PoolOnly
	poolLoss    float64
	workLimit   uint64

	machines  []*machine
	byAddress map[string]*machine
	routers   []*router
	network   *network
	control   *control
	clients   *clients
	troubles  troubles
	faults    *faults
	owner     *owner  // nil unless the catalog goes back
	bank      *bank   // nil unless there are transactions
	guilds    *guilds // nil unless a table has global indexes

	histories *historyWatch // nil unless tables have histories
	consumers *consumers    // nil unless they have streams that keep all their records
	shipper   *shipper      // nil unless tables have point-in-time recovery
	seals     *sealWatch    // nil unless there are planned reboots

	lastKnown []*wire.Descriptor // when the machines that stay down went down
	swapped   *machine           // the last to be given an old or empty disk

	history                            history.History
	counts                             map[string]int
	groupMessages, poolMessages, votes int
	stretches                          []*stretch
	rebuilt                            map[rebuild]time.Duration // when a snapshot last succeeded
	refillTime                         time.Duration             // what each snapshot to a disk that was swapped takes, besides
	breaches                           []breach
}

type breach struct {
	promise  history.Promise
	evidence string
}

// A Cluster is the shape of what is simulated.
type Cluster struct {
	Nodes, Routers       int
	CellSize             int // by default production's
	Zones                int // that the nodes are dealt out to; by default they name none
	Ceiling              float64
	Delay                time.Duration // one way, give or take half; by default 250 µs
	NodeLink, RouterLink Link          // by default ample
}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{rng: rand.New(rand.NewPCG(seed, 0)), trace: trace, counts: map[string]int{}, workLimit: maxWork}
	w.history = history.History{Seed: seed, Budgets: map[string]history.Budget{}}
	w.troubles.w = w
	w.rebuilt, w.byAddress = map[rebuild]time.Duration{}, map[string]*machine{}
	return w
}

// build starts a cluster that has no table yet.
func (w *world) build(c Cluster, policy controller.Policy) {
	c.NodeLink, c.RouterLink = cmp.Or(c.NodeLink, ampleLink), cmp.Or(c.RouterLink, ampleLink)
	w.Cluster, w.history.Ceiling, policy.Ceiling = c, int(c.Ceiling), uint64(c.Ceiling)
	w.network = &network{w: w, base: cmp.Or(c.Delay, ms/4)}
	w.control = newControl(w, policy)
	for i := range c.Nodes {
		m := newMachine(w, i)
		w.machines, w.byAddress[m.address] = append(w.machines, m), m
	}
	for i := range c.Routers {
		w.routers = append(w.routers, newRouter(w, i))
	}
	w.clients = &clients{w: w, hints: heat.NewShedder(w.rng.Float64), pending: map[*try]bool{}}
}

// Run simulates one seed. If trace isn't nil, it is told of every fault and message.
func Run(seed uint64, trace io.Writer) Result {
	if s, ok := scenarioOf(seed); ok {
		return play(s, trace).Result
	}
	w := newWorld(seed, trace)
	w.extremes, w.sharesReads = true, seed >= firstSharingSeed && !among(seed, firstGlobalIndexSeed)
	return w.judge(w.play)
}

// judge plays a run, and checks all that it has left.
func (w *world) judge(play func()) Result {
	w.survive(play)
	w.clients.abandon()
	w.checkMinting()
	w.counts["events"], w.counts["messages within groups"] = int(w.serial), w.groupMessages
	w.counts["packets dropped"] = w.network.dropped
	for _, r := range w.routers {
		stats := r.core.Stats(r.now())
		w.counts["readers shared at routers"] += int(stats.Shared)
		w.counts["request IDs inquired about"] += int(stats.Inquired)
		w.counts["writes refused unasked"] += int(stats.Unasked)
		w.counts["requests held at routers"] += int(stats.Held)
	}
	for _, s := range w.troubles.spans {
		w.history.Outages = append(w.history.Outages, history.Outage{Of: s.machine.address, From: s.from, To: cmp.Or(s.to, w.now)})
	}
	report := history.Check(&w.history)
	for _, b := range w.breaches {
		report.Breach(b.promise, b.evidence)
	}
	return Result{report, w.counts, w.digest}
}

func (w *world) survive(play func()) {
	defer func() {
		if p := recover(); p != nil {
			w.breach(DoesNotCrash, "%v\n%s", p, debug.Stack())
		}
	}()
	play()
}

func (w *world) play() {
	// A leader panics on a command that its level doesn't allow, so these runs find one that lacks its gate.
	if seed := w.history.Seed; seed%2 == 0 && !hasStreams(seed) && !shipsHistories(seed) && !hasIndexes(seed) && !among(seed, firstGlobalIndexSeed) && !among(seed, firstBankSeed) && !among(seed, firstProxiedSeed) {
		w.level = level.NewGate(level.Oldest)
	}
	// The ceiling is low enough for the busiest keys to cause splits.
	ceiling := 120.0
	if hasIndexes(w.history.Seed) {
		ceiling *= indexedMixPrice
	}
	cluster := Cluster{Nodes: 5, Routers: 3, Ceiling: ceiling, Delay: pick(w, ms/10, ms, 4*ms)}
	if among(w.history.Seed, firstCellSeed) {
		w.level, cluster.Nodes, cluster.CellSize = nil, pick(w, 7, 8), 3
	}
	if among(w.history.Seed, firstRebootSeed) {
		w.level, cluster.Nodes = nil, pick(w, 3, 5, 5)
	}
	w.build(cluster,
		controller.Policy{Grace: pick(w, 4*time.Second, usualPolicy.Grace), MergeAfter: pick(w, 2*time.Second, usualPolicy.MergeAfter), SplitBytes: usualPolicy.SplitBytes})
	w.control.addTables()
	if hasIndexes(w.history.Seed) {
		w.control.addIndexes()
	}
	if catalogGoesBack(w.history.Seed) {
		w.goBackNowAndThen()
	}
	if among(w.history.Seed, firstGlobalIndexSeed) || w.bank != nil && w.history.Seed%3 == 0 {
		playGuilds(w)
	}
	if hasStreams(w.history.Seed) {
		w.control.watchHistories()
	}
	if shipsHistories(w.history.Seed) {
		w.control.shipHistories()
	}
	w.meddle()
	if comparesReplicas(w.history.Seed) {
		(&comparisons{w: w}).play()
	}
	w.clients.start()
	if among(w.history.Seed, firstAbsenceSeed) || among(w.history.Seed, firstUpheavalSeed) {
		w.absence()
	} else if among(w.history.Seed, firstRebootSeed) {
		w.seals = watchSeals(w)
		reboots{w, &faults{w: w}}.play()
	} else {
		w.faults = newFaults(w)
		w.runFor(faultsEnd)
	}
	if among(w.history.Seed, firstOutageSeed) {
		w.outlastIDs()
	}
	w.faults.end()
	w.runFor(time.Second) // the load goes on into the recovery
	if among(w.history.Seed, firstLargeSeed) {
		w.awaitRebuilds()
	}
	w.clients.stop()
	if w.owner != nil {
		w.owner.finish()
	}
	w.checkEnding()
}

// runFor lets time pass.
func (w *world) runFor(d time.Duration) {
	w.finishEvent()
	end := w.now + d
	for len(w.events) > 0 && w.events[0].at <= end {
		e := heap.Pop(&w.events).(*event)
		const prime = 1099511628211
		w.now, w.digest = e.at, (w.digest^uint64(e.at)^e.serial)*prime
		e.do()
		w.finishEvent()
		if w.serial+w.entries > w.workLimit*uint64(1+w.now/workPeriod) {
			panic("the run is making work without end")
		}
	}
	w.now = end
}

// soon calls do at the end of this event, as a goroutine that it has woken would run.
func (w *world) soon(do func()) { w.atEnd = append(w.atEnd, do) }

func (w *world) finishEvent() {
	for i := 0; i < len(w.atEnd); i++ { // one may add another
		w.atEnd[i]()
	}
	w.atEnd = w.atEnd[:0]
}

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	heap.Push(&w.events, &event{w.now + max(d, 0), w.serial, do})
}

// every calls do now and then at intervals, for as long as it returns true.
func (w *world) every(interval func() time.Duration, do func() bool) {
	if do() {
		w.after(interval(), func() { w.every(interval, do) })
	}
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rng.Int64N(int64(most-least)+1))
}

// around returns intervals from half to one and a half times d.
func (w *world) around(d time.Duration) func() time.Duration {
	return func() time.Duration { return w.between(d/2, d*3/2) }
}

func (w *world) oneIn(n int) bool { return w.rng.IntN(n) == 0 }

func (w *world) id() uint64 { return max(1, w.rng.Uint64()) }

func pick[T any](w *world, from ...T) T { return from[w.rng.IntN(len(from))] }

func (w *world) machine(address string) *machine { return w.byAddress[address] }

func (w *world) log(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) breach(p history.Promise, format string, args ...any) {
	w.breaches = append(w.breaches, breach{p, fmt.Sprintf("at %v: %s", w.now, fmt.Sprintf(format, args...))})
}

type event struct {
	at     time.Duration
	serial uint64 // breaks ties
	do     func()
}

type eventHeap []*event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *eventHeap) Push(e any)   { *h = append(*h, e.(*event)) }

func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].serial < h[j].serial
}

func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
