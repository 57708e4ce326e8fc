package peers

import (
	"testing"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// A trio is three nodes that watch each other. The first is the one that may be slow.
type trio struct {
	now   time.Duration
	nodes [3]*member
}

type member struct {
	*Tracker
	trio  *trio
	id    *wire.Identity
	due   time.Duration
	inbox []letter

	delay       time.Duration // of what it sends
	busy, cores float64       // that its real work wants, and that it can get
	sends       float64       // bytes a second
	spinners    int
	total       Effort
	earlier     bool // it runs a release that tells of no effort
}

func newTrio() *trio {
	c := &trio{}
	for i := range c.nodes {
		m := &member{trio: c, id: &wire.Identity{Address: string(rune('a' + i)), Boot: uint64(1 + i)}, busy: 2, cores: 4}
		m.Tracker, c.nodes[i] = NewTracker(m.id.Boot, m), m
	}
	c.watch(true)
	c.run(10 * time.Second)
	return c
}

func (c *trio) watch(on bool) {
	for _, m := range c.nodes {
		for _, other := range c.nodes {
			if other != m && (on || m == c.nodes[0] || other == c.nodes[0]) {
				m.Watch(c.now, other.id.Address, on)
				m.Need(c.now, other.id.Address, time.Hour)
			}
		}
	}
}

func (m *member) Ping(address string, ping *wire.Ping) {
	if m.earlier {
		ping.Effort = nil
	}
	to := m.trio.nodes[address[0]-'a']
	jitter := m.delay * (m.trio.now / Interval % 4) / 16 // or it would pass for a longer path
	to.inbox = append(to.inbox, letter{m.trio.now + m.delay + jitter, m.id, ping})
}

func (*member) Changed(replica.Peer) {}
func (*member) HangUp(string)        {}

// run returns for how much of the time the first node was slow.
func (c *trio) run(span time.Duration) (slow time.Duration) {
	for range span / ms {
		c.now += ms
		for _, m := range c.nodes {
			m.step(c.now)
		}
		if c.nodes[0].Slow() {
			slow += ms
		}
	}
	return slow
}

func (m *member) step(now time.Duration) {
	m.total.CPU += min(m.busy+float64(m.spinners), m.cores) * ms.Seconds()
	m.total.Bytes += m.sends * ms.Seconds()
	if now >= m.due {
		m.Worked(now, m.total)
		m.due = m.Tick(now)
		m.spinners = m.Spinners(now)
	}
	inbox := m.inbox
	m.inbox = nil
	for _, l := range inbox {
		if l.at <= now {
			m.Receive(now, l.from, l.ping)
		} else {
			m.inbox = append(m.inbox, l)
		}
	}
}

// withholdCores leaves the first node a third of its cores. It is late until it has handed over, and on time as a follower.
func (c *trio) withholdCores(t *testing.T) *member {
	m := c.nodes[0]
	m.cores, m.delay = 1.3, 60*ms
	if c.run(3 * time.Second); !m.Slow() {
		t.Fatal("it goes on leading")
	}
	m.busy, m.delay = 0.8, 0
	return m
}

func TestANodeThatLacksCoresStaysSlowUntilItHasThemBack(t *testing.T) {
	for _, emptied := range []bool{false, true} {
		c := newTrio()
		m := c.withholdCores(t)
		if emptied {
			c.watch(false)
		}
		if slow := c.run(3 * time.Minute); slow < 3*time.Minute {
			t.Errorf("emptied %v: it passed a probe after %v", emptied, slow)
		}
		m.cores = 4
		if c.run(longestRest + 2*probeLength); m.Slow() || m.spinners > 0 {
			t.Errorf("emptied %v: it has its cores back, but is slow or still spins", emptied)
		}
	}
}

func TestANodeThatLacksCoresStillHelpsPeersThatCannotKeepUp(t *testing.T) {
	c := newTrio()
	m := c.withholdCores(t)
	c.nodes[1].delay, c.nodes[2].delay = 50*ms, 50*ms
	if c.run(2 * probeLength); m.Slow() {
		t.Error("it leaves all the work to them")
	}
}

func TestANodeIsSlowOnlyOnItsPeersFreshWord(t *testing.T) {
	for _, delay := range []time.Duration{40 * ms, 200 * ms, 700 * ms} {
		c := newTrio()
		for _, m := range c.nodes {
			m.delay = delay
		}
		if slow := c.run(20 * time.Second); slow > 0 {
			t.Errorf("it was slow for %v, though all were %v late", slow, delay)
		}
		c.nodes[1].delay, c.nodes[2].delay = 0, 0
		if c.run(20 * time.Second); !c.nodes[0].Slow() {
			t.Errorf("it isn't slow, though it alone is %v late", delay)
		}
	}
}

// The others are a little late in each case, as they are while a follower keeps falling behind.
func TestALateNodeIsSlowOnlyIfItIsFarLaterForTheWorkThatItDoes(t *testing.T) {
	for when, late := range map[string]struct {
		sends         float64 // as a part of what each peer does
		delay, theirs time.Duration
		slow          bool
	}{
		"it sends far less":         {0.2, 70 * ms, 22 * ms, true},
		"it sends nearly as much":   {0.95, 70 * ms, 22 * ms, false},
		"it is only a little later": {0.2, 35 * ms, 22 * ms, false},
		"it is far later":           {0.95, 70 * ms, 5 * ms, true},
		"it is overworked":          {2, 70 * ms, 5 * ms, false},
	} {
		c := newTrio()
		for _, m := range c.nodes {
			m.sends = 1e6
		}
		c.nodes[0].sends *= late.sends
		c.run(10 * time.Second)
		c.nodes[0].delay, c.nodes[1].delay, c.nodes[2].delay = late.delay, late.theirs, late.theirs
		if slow := c.run(10*time.Second) > 0; slow != late.slow {
			t.Errorf("%s: it is found slow: %v", when, slow)
		}
	}
}

func TestANodeThatLacksCoresStaysSlowBesideAnEarlierRelease(t *testing.T) {
	c := newTrio()
	c.nodes[1].earlier, c.nodes[2].earlier = true, true
	c.withholdCores(t)
	if slow := c.run(time.Minute); slow < time.Minute {
		t.Errorf("it passed a probe after %v", slow)
	}
}

func TestANodeThatHasItsCoresBackLeadsBesideAnEarlierRelease(t *testing.T) {
	c := newTrio()
	c.nodes[1].earlier, c.nodes[2].earlier = true, true
	m := c.withholdCores(t)
	c.run(10 * time.Second)
	m.cores = 4
	if c.run(longestRest + 2*probeLength); m.Slow() {
		t.Error("it is still slow")
	}
}

// An idle pair makes one round trip a second, so a single late one would pass for a second of lateness.
func TestAMomentsLatenessMakesNoIdleNodeSlow(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += Interval {
		c := newTrio()
		for _, m := range c.nodes {
			for _, p := range m.peers {
				p.neededUntil = 0
			}
		}
		c.run(5*time.Second + phase)
		c.nodes[0].delay = 400 * ms
		slow := c.run(noticeTime + slowAfter - 2*Interval)
		c.nodes[0].delay = 0
		if slow += c.run(5 * time.Second); slow > 0 {
			t.Errorf("it was slow for %v", slow)
		}
		c.nodes[0].delay = 200 * ms
		if c.run(5 * time.Second); !c.nodes[0].Slow() {
			t.Error("it isn't slow, though it stays late")
		}
	}
}

func TestAPeerThatComesBackWhileSlowIsCaughtUpAtTheSlowestPace(t *testing.T) {
	c := newTrio()
	m, leader := c.withholdCores(t), c.nodes[1]
	c.run(20 * time.Second)
	if late := leader.LatenessTo("a"); late >= liveness.MaxPace {
		t.Errorf("it counts as %v late, though it has been following", late)
	}
	leader.Refused(c.now, "a")
	if c.run(time.Second); leader.LatenessTo("a") < liveness.MaxPace {
		t.Errorf("once it is back, it counts as only %v late", leader.LatenessTo("a"))
	}
	if late := leader.QueueingTo("a"); late > liveness.PaceFrom {
		t.Errorf("its snapshots are paced as if its idle link were %v late", late)
	}
	m.cores = 4
	if c.run(longestRest + 2*probeLength); leader.LatenessTo("a") > 0 {
		t.Errorf("it has recovered, and still counts as %v late", leader.LatenessTo("a"))
	}
}

func TestANodeForWhichRequestsPileUpIsSlowUnlessItIsOverworked(t *testing.T) {
	for sends, want := range map[float64]bool{0.7e6: true, 0.95e6: false, 1.5e6: false} {
		c := newTrio()
		c.nodes[0].sends, c.nodes[1].sends, c.nodes[2].sends = sends, 1e6, 1e6
		c.run(10 * time.Second)
		c.nodes[0].RoutersSay(true)
		if slow := c.run(500*ms) > 0; slow != want {
			t.Errorf("sending %v bytes a second, it is found slow: %v", sends, slow)
		}
	}
}
