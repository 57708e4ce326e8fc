package peers

import (
	"slices"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// A node is slow if it is far later than most of its peers, on the network, in its shards or in reading its disk, for the work that it does.
// So is one for which requests pile up in its routers.
// It then leads nothing until it has passed a probe: it must do its share of the work, made up with ballast, without being that late.
// journal/slow-nodes.md has the reasons.
const (
	// Less lateness than this is left to pacing.
	slowAt = 3 * liveness.PaceFrom
	// Far later is slowRatio times, for a node that sends its share. It is less for one that sends less, down to leastRatio.
	// An idle node seems about as late as busy peers, since it is timed on its links to them.
	slowRatio, leastRatio = 4.0, 2.0
	// A node for which requests pile up must send under this part of its share. Among nodes that are all nearly full, any may be the first.
	behindUnder = 0.85
	// Peers that are late too have said so after this long.
	noticeTime = 600 * time.Millisecond
	// From then on, a node that is veryLate is slow after slowAfter. One that is less late has longer, in proportion.
	veryLate, slowAfter = 150 * time.Millisecond, 500 * time.Millisecond
)

// slowness is a node's judgement of itself.
type slowness struct {
	judged    time.Duration
	late      bool          // by slowAt or more
	veryLate  bool          // just now
	backlog   bool          // its routers say that it alone falls behind
	comparing bool          // it needs to know its peers' effort
	evidence  time.Duration // for how long it has been far later than its peers, weighed by how late
	usual     Effort        // in a second, when it was last neither late nor slow
	probe     *probe        // nil unless it is slow
}

// A yardstick is what a peer's latest ping said of it. That needs no round trip, of which a node whose link overflows may have none.
type yardstick struct {
	lateness  time.Duration
	effort    *wire.Effort
	comparing bool  // it wants to know this node's effort
	freshFrom int64 // its first stamp by which it would have noticed a lateness that it shares with this node
}

func (t *Tracker) judgeSelf(now time.Duration) {
	s, present := &t.slowness, t.presentLateness(now)
	late := max(present, t.account.Lateness())
	for _, p := range t.peers {
		if !s.late || p.resting {
			p.yardstick.freshFrom = p.toEcho.stamp + int64(noticeTime+now-p.toEcho.arrived)
		}
	}
	if late < slowAt && s.probe == nil && s.evidence == 0 {
		s.usual = t.effort.rate
	}
	elapsed := min(now-s.judged, Interval)
	s.judged, s.late, s.veryLate = now, late >= slowAt, present >= veryLate
	prompter, rest := t.peersUnder(now, late/leastRatio, false)
	s.comparing = s.probe != nil || s.backlog || s.late && prompter > rest
	if s.probe != nil {
		t.judgeProbe(now, max(present, t.workWaits()))
		return
	}
	if s.comparing { // a resting pair's last round trip may be seconds old, so it is no evidence, and the rest must end
		for _, p := range t.peers {
			p.neededUntil = max(p.neededUntil, now+noticeTime)
		}
	}
	if prompt, others := t.farPrompter(now, late, true); prompt <= max(1, 2*others) {
		s.evidence = max(0, s.evidence-elapsed/4)
	} else if late >= veryLate || t.workload() <= 1 { // control relieves an overworked node of just enough
		s.evidence += elapsed * min(late, veryLate) / veryLate
	}
	if s.evidence >= slowAfter || t.starved(now) || t.fallsBehind(now) {
		s.evidence, s.probe = 0, newProbe(now)
	}
}

// RoutersSay takes whether requests pile up for this node alone. Call it before each Tick.
func (t *Tracker) RoutersSay(backlog bool) { t.slowness.backlog = backlog }

// fallsBehind reports whether they do so though it sends less than its peers. Otherwise it is only overworked, and control relieves it.
func (t *Tracker) fallsBehind(now time.Duration) bool {
	working := 0 // peers that aren't slow themselves, and have said how much they do
	for _, p := range t.peers {
		if p.heard(now) && p.yardstick.effort != nil {
			working++
		}
	}
	return t.slowness.backlog && working > 1 && t.workload() < behindUnder
}

// judgeProbe needs no lasting evidence, so that ballast stops before it has filled a link.
func (t *Tracker) judgeProbe(now, late time.Duration) {
	probe := t.slowness.probe
	switch prompt, others := t.farPrompter(now, late, false); {
	case t.stuck || prompt >= max(1, others):
		probe.fail(now)
	case !probe.over(now):
	case probe.keptUp() || t.peersNeedHelp(now):
		t.slowness.probe = nil
	default:
		probe.fail(now)
	}
}

// heard reports whether the peer's pings still come, whether or not it gets this node's.
func (p *peer) heard(now time.Duration) bool {
	return p.toEcho.arrived != 0 && now-p.toEcho.arrived < deadAfter+restGrace
}

// presentLateness is what three quarters of the links to the peers that are heard show just now, where the account's is smoothed.
// Pings that don't get through count as veryLate. More would outweigh any lateness of the peers', though theirs may be lost as often.
func (t *Tracker) presentLateness(now time.Duration) time.Duration {
	var lateness []time.Duration
	for _, p := range t.peers {
		if p.heard(now) {
			lateness = append(lateness, min(max(p.link.Silence(now), p.link.Standing()), veryLate))
		}
	}
	if len(lateness) == 0 {
		return 0
	}
	slices.Sort(lateness)
	return lateness[len(lateness)/4]
}

// farPrompter counts the peers that are far less late than this node and not very late themselves, and the others.
func (t *Tracker) farPrompter(now, late time.Duration, onlyFresh bool) (prompt, others int) {
	if late < slowAt {
		return 0, 0
	}
	ratio := max(leastRatio, slowRatio*min(t.workload(), 1))
	return t.peersUnder(now, min(time.Duration(float64(late)/ratio), veryLate), onlyFresh)
}

func (t *Tracker) peersUnder(now, limit time.Duration, onlyFresh bool) (under, others int) {
	for _, p := range t.peers {
		switch {
		case !p.heard(now) || onlyFresh && p.toEcho.stamp < p.yardstick.freshFrom:
		case p.yardstick.lateness < limit:
			under++
		default:
			others++
		}
	}
	return under, others
}

// peersNeedHelp reports whether they are so late themselves that even a node which can't do its share is of use.
func (t *Tracker) peersNeedHelp(now time.Duration) bool {
	prompt, late := t.peersUnder(now, slowAt, false)
	return prompt <= late
}

// workload is what the node sends, as a part of its share.
func (t *Tracker) workload() float64 { return (t.effort.rate.Bytes + 1) / (t.share().Bytes + 1) }

// Slow reports whether the node's partitions are better led by its peers.
func (t *Tracker) Slow() bool { return t.slowness.probe != nil }

// tellSpeed fills in a ping. It adds nothing in calm, and little while all are late.
func (t *Tracker) tellSpeed(p *peer, ping *wire.Ping) {
	ping.Comparing, ping.Overwhelmed = t.slowness.comparing, t.Slow() && t.slowness.probe.overwhelmed
	ping.VeryLate = t.slowness.veryLate
	if p.yardstick.comparing && !t.Slow() {
		ping.Effort = t.effort.rate.message()
	}
}

func (y *yardstick) hear(ping *wire.Ping) {
	y.lateness, y.effort, y.comparing = time.Duration(max(ping.Lateness, ping.ShardWait)), ping.Effort, ping.Comparing
	if ping.VeryLate {
		y.lateness = max(y.lateness, veryLate)
	}
}
