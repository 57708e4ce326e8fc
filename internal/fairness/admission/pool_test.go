package admission_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/split"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/sim"
	"heatsink/internal/rpc/wire"
)

// lenders are the gates of one table's nodes, with leases that never lapse. They count what the pool alone costs.
// A whole cluster sends more, since an idle leader's lease does lapse (journal/simulating-what-ships.md).
type lenders struct {
	now, delay time.Duration
	random     *rand.Rand
	agenda     queue.Queue[appointment]
	byName     map[string]*lender
	leaders    keyspace.Map[*lender]

	messages, requests, served int
	lastTick                   time.Duration
}

type appointment struct {
	at time.Duration
	do func()
}

type lender struct {
	*lenders
	name    string
	gate    *admission.Gate
	offset  time.Duration // of its clock
	alarm   time.Duration
	arrival map[string]time.Duration // of its last message to each node
}

// newLenders deals the ranges out to the nodes in turn; a later one takes its hashes from an earlier. The table has been idle for a minute.
func newLenders(seed, rate uint64, nodes int, ranges []keyspace.Range, delay time.Duration) *lenders {
	c := &lenders{now: time.Minute, delay: max(delay, 250*time.Microsecond), random: rand.New(rand.NewPCG(0, seed)), byName: map[string]*lender{}}
	directory := &wire.Directory{Table: 1, Version: 1}
	for i := range nodes {
		directory.Hosts = append(directory.Hosts, fmt.Sprint("node", i))
	}
	directory.PoolHomes = directory.Hosts[:3]
	for _, name := range directory.Hosts {
		n := &lender{lenders: c, name: name, alarm: budget.Never, arrival: map[string]time.Duration{}}
		n.offset = time.Duration(c.random.Int64N(int64(time.Minute)))
		n.gate, c.byName[name] = admission.New(admission.Config{Address: name, Boot: c.random.Uint64(), Pledge: logAtOnce}, n), n
		n.gate.Table(1).SetDirectory(directory)
		n.gate.Table(1).Configure(n.offset, &wire.Settings{Version: 1, ReadBudget: rate, WriteBudget: rate, Ceiling: 500, ReshapeOff: true})
	}
	for i, r := range ranges {
		n := c.byName[directory.Hosts[i%nodes]]
		n.gate.Table(1).Lead(n.offset, &wire.Descriptor{Table: 1, Id: uint64(i + 1), First: r.First, Last: r.Last}, n.offset, nil)
		c.leaders.Set(r, n)
	}
	return c
}

func (c *lenders) at(at time.Duration, do func()) {
	c.agenda.Push(queue.Request{Since: at}, appointment{at, do})
}

// play offers the writes, and returns once everything that follows from them has ended.
func (c *lenders) play(arrivals []sim.Request) (ended time.Duration) {
	began := c.now
	for _, r := range arrivals {
		ended = began + r.At
		req, tk := write(r.Hash, 1), new(admission.Ticket)
		n, _ := c.leaders.Get(req.Hash)
		c.requests++
		n.step(ended, func() { n.Resolve(tk, n.gate.Table(1).Admit(n.clock(), tk, req)) })
	}
	for next, ok := c.agenda.Pop(); ok && next.at < ended+time.Minute; next, ok = c.agenda.Pop() {
		c.now = next.at
		next.do()
	}
	return ended
}

// step has the node do something at a later time, and then sets its timer.
func (n *lender) step(at time.Duration, do func()) {
	n.at(at, func() {
		do()
		if due, ok := n.gate.NextTick(); ok && due-n.offset < n.alarm {
			n.alarm = max(due-n.offset, n.now)
			n.step(n.alarm, n.tick)
		}
	})
}

func (n *lender) clock() time.Duration { return n.now + n.offset }

func (n *lender) tick() {
	if n.now >= n.alarm {
		n.alarm, n.lastTick = budget.Never, n.now
		n.gate.Tick(n.clock())
	}
}

func (n *lender) MintUntil(_, _ uint64) time.Duration { return budget.Never }
func (n *lender) Lateness() time.Duration             { return 0 }
func (n *lender) NodeLevel() float64                  { return 1 }
func (n *lender) Split(_, _ uint64, _ split.Plan)     {}

func (n *lender) Send(address string, table uint64, m *wire.AdmissionMessage) {
	n.messages++
	to := n.byName[address]
	n.arrival[address] = max(n.arrival[address], n.now+n.delay+time.Duration(n.random.Int64N(int64(n.delay))))
	to.step(n.arrival[address], func() { to.gate.Receive(to.clock(), n.name, table, m) })
}

func (n *lender) Resolve(tk *admission.Ticket, d admission.Decision) {
	if d.Verdict == admission.Admitted {
		n.served++
		n.step(n.now+3*time.Millisecond, func() { n.gate.Table(1).Finish(n.clock(), tk, 1) })
	}
}

func TestWorkFollowsTraffic(t *testing.T) {
	calm := newLenders(2, 10000, 50, keyspace.All.Divide(100), 0)
	if ended := calm.play(sim.Traffic{Duration: 5 * time.Second, Writes: 1, Cold: 3000}.Arrivals(0)); calm.messages > 0 || calm.lastTick > ended+15*time.Second {
		t.Errorf("a calm table sent %d messages, and last ticked %v after its traffic", calm.messages, calm.lastTick-ended)
	}
	coolOneKey(t, 2)
}

// The test above passes by its seed: about one in six sends too many.
func TestACooledKeyCostsFewMessagesWithAnySeed(t *testing.T) {
	if knownbug.Fails(t, "F20", `1\d\d messages a second served`) {
		return
	}
	for seed := range uint64(40) {
		coolOneKey(t, seed)
	}
}

// In coolOneKey one node leads only the range of one key, which was hot and now sends a request a second.
func coolOneKey(t *testing.T, seed uint64) {
	arrivals := sim.Traffic{Duration: 20 * time.Second, Writes: 1, Hot: 1, HotKeys: 1}.Arrivals(0)
	key := arrivals[0].Hash
	cooled := newLenders(seed, 10000, 201, append(keyspace.All.Divide(200), keyspace.Range{First: key, Last: key}), 0)
	cooled.play(arrivals)
	if perSecond := cooled.messages / 20; perSecond == 0 || perSecond > 100 || cooled.served < cooled.requests {
		t.Errorf("seed %d: %d messages a second served %d of one cooled key's %d requests", seed, perSecond, cooled.served, cooled.requests)
	}
}

// Each of 600 nodes has a twentieth of a token to lend, so no loan can take fewer than 40 messages.
func TestASmallLoanTroublesFewNodesHoweverSlowlyTheyAnswer(t *testing.T) {
	for delay, most := range map[time.Duration]int{0: 100, 12 * time.Millisecond: 300} {
		thin := newLenders(2, 50, 600, keyspace.All.Divide(3000), delay)
		thin.play(sim.Traffic{Duration: 30 * time.Second, Writes: 1, Hot: 1, HotKeys: 1}.Arrivals(0))
		if each := thin.messages / thin.requests; each > most || thin.served < thin.requests {
			t.Errorf("with a delay of %v, %d messages for each request served %d of %d", delay, each, thin.served, thin.requests)
		}
	}
}

// Of a budget of 50, only a few units a second have a leader, nearly all of them on one node. Three nodes are asked for just that much in all.
func TestSurvivorsServeWhatLittleTheyMint(t *testing.T) {
	const budget, seconds = 50, 30
	for _, minted := range []float64{1.3, 3} {
		for seed := range uint64(3) {
			width := uint64(minted / budget * (1 << 64) / 32)
			ranges := []keyspace.Range{{First: 0, Last: width - 1}, {First: width, Last: 31*width - 1}, {First: 31 * width, Last: 32*width - 1}}
			c := newLenders(seed, budget, 5, ranges, 0)
			var arrivals []sim.Request
			for i := range uint64(seconds * minted) {
				at := time.Duration((float64(i) + c.random.Float64()) / minted * float64(time.Second))
				arrivals = append(arrivals, sim.Request{At: at, Hash: ranges[i%3].First + i})
			}
			if c.play(arrivals); c.served < c.requests*4/5 {
				t.Errorf("seed %d: with %v units a second, %d of %d requests were served", seed, minted, c.served, c.requests)
			}
		}
	}
}
