package heat

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A market is one router among nodes that all rank keys. It sends 10,000 requests a second.
type market struct {
	now    time.Duration
	random *rand.Rand
	ration Ration
	heard  uint64
	nodes  []rankingNode
	ranks  []byte
}

type rankingNode struct {
	Allowance
	rate    float64 // of its ranks
	replied time.Duration
	sent    int
}

func newMarket(nodes int, rate float64) *market {
	m := &market{random: rand.New(rand.NewPCG(1, 2)), nodes: make([]rankingNode, nodes), ranks: make([]byte, rankBytes<<16)}
	m.rank(rate)
	return m
}

func (m *market) rank(rate float64) {
	for i := range m.nodes {
		m.nodes[i].rate = rate
	}
}

// run sends a part of the requests to the first node, and spreads the rest. It returns the ranks heard in a second.
func (m *market) run(d time.Duration, toFirst float64) float64 {
	before := m.heard
	for i := range m.nodes {
		m.nodes[i].sent = 0
	}
	for end := m.now + d; m.now < end; m.now += 100 * time.Microsecond {
		n, batch := &m.nodes[m.random.IntN(len(m.nodes))], &wire.RequestBatch{Requests: make([]*wire.Request, 1)}
		if m.random.Float64() < toFirst {
			n = &m.nodes[0]
		}
		m.ration.Offer(m.now, batch, m.heard)
		n.Earn(m.now, batch)
		due := int(n.rate*m.now.Seconds()) - int(n.rate*max(n.replied, m.now-hintRepeat).Seconds())
		sent := ranksAmong(n.Spend([]*wire.HeatHint{{Ranks: m.ranks[:due*rankBytes]}}))
		n.replied, n.sent, m.heard = m.now, n.sent+sent, m.heard+uint64(sent)
	}
	return float64(m.heard-before) / d.Seconds()
}

func TestARouterHearsNoMoreRanksInALargerCluster(t *testing.T) {
	for _, nodes := range []int{60, 600, 6000} {
		m := newMarket(nodes, 1000)
		if onset := m.run(time.Second, 0); onset > 1.5*ranksASecond {
			t.Errorf("of %d nodes it heard %.0f in the first second", nodes, onset)
		}
		if heard := m.run(5*time.Second, 0); heard < 0.9*ranksASecond || heard > 1.1*ranksASecond {
			t.Errorf("of %d nodes it heard %.0f a second", nodes, heard)
		}
	}
}

func TestTheNodeThatARouterNeedsMostSendsAllItsRanks(t *testing.T) {
	m := newMarket(600, 1000)
	m.run(time.Second, 0.1)
	if m.run(5*time.Second, 0.1); m.nodes[0].sent < 4950 {
		t.Errorf("it sent %d of 5,000", m.nodes[0].sent)
	}
}

func TestRanksAreRationedOnlyWhileThereAreTooMany(t *testing.T) {
	m := newMarket(600, 20)
	if m.run(2*time.Second, 0); m.ration.each != 0 {
		t.Errorf("12,000 a second were rationed, at %v", m.ration.each)
	}
	m.rank(1000)
	m.run(2*time.Second, 0)
	m.rank(10)
	if m.run(4*time.Second, 0); m.ration.each != 0 {
		t.Errorf("the ration is still %v", m.ration.each)
	}
}

func TestAShortAllowanceKeepsHotKeysAndEachTablesBusiest(t *testing.T) {
	var a Allowance
	a.Earn(0, &wire.RequestBatch{Notices: make([]*wire.Notice, 2), RanksEach: 3})
	offered := []*wire.HeatHint{suspects(0, 8)[0], {Hash: 7, Heat: 50}, suspects(100, 4)[0]}
	want := []*wire.HeatHint{suspects(0, 4)[0], offered[1], suspects(100, 2)[0]}
	if got := a.Spend(slices.Clone(offered)); !slices.EqualFunc(got, want, (*wire.HeatHint).EqualVT) || ranksAmong(offered) != 12 {
		t.Errorf("it sent %v, and left %v", got, offered)
	}
	if got := a.Spend(slices.Clone(offered)); len(got) != 1 || got[0] != offered[1] {
		t.Errorf("with nothing left it sent %v", got)
	}
}
