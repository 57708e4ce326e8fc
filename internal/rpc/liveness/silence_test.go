package liveness

import (
	"testing"
	"time"
)

func TestAFewSilentPeersAreNoLateNetwork(t *testing.T) {
	p := newProcess()
	for _, l := range p.peers[4:] {
		p.Remove(l)
	}
	p.peers = p.peers[:4]
	p.run(time.Second, first(3, lost))
	if allowance := p.peers[0].Allowance(PacedHops); allowance != 0 {
		t.Errorf("three peers of four are silent, the other is prompt, and they get %v longer", allowance)
	}
}

// As a cut ends, TCP delivers the pings that it held, and some links come back before others.
func TestTheEndOfACutPutsNoElectionOff(t *testing.T) {
	p := newProcess()
	p.run(3*time.Second, all(lost))
	p.run(PingInterval, func(peer int) time.Duration {
		if peer < 2 {
			return lost
		}
		return 3 * time.Second
	})
	if p.Grace() < time.Second {
		t.Errorf("it may be the onset of an overload, and the grace is only %v", p.Grace())
	}
	p.run(PingInterval, all(calm))
	p.run(3*PingInterval, first(1, lost))
	if allowance := p.peers[0].Allowance(2); allowance > 5*ms {
		t.Errorf("every link has been on time, and a peer that then falls silent gets %v longer", allowance)
	}
}

// A router that is short of CPU reads its busiest link late. If it blamed the link, the leader would be replaced for nothing.
func TestAReaderThatIsBehindDoesNotCallItsLinkBad(t *testing.T) {
	for behind, bad := range map[time.Duration]bool{0: true, 5 * ms: true, 400 * ms: false} {
		p, called := newProcess(), false
		for range 100 {
			p.peers[0].Unread(behind)
			p.run(PingInterval, first(1, 400*ms))
			called = called || p.peers[0].Bad(p.now)
		}
		if called != bad {
			t.Errorf("%v behind, it called the link bad: %t", behind, called)
		}
		p.run(time.Second, first(1, 400*ms))
		if !p.peers[0].Bad(p.now) {
			t.Errorf("it is no longer %v behind, and the link is still late, but not bad", behind)
		}
	}
}

func TestALinkIsBadOnlyIfItAloneStaysLate(t *testing.T) {
	for name, c := range map[string]struct {
		story func(*process)
		bad   bool
	}{
		"one late link":  {func(p *process) { p.run(time.Second, first(1, 400*ms)) }, true},
		"all are late":   {func(p *process) { p.run(time.Second, all(400*ms)) }, false},
		"one stall":      {func(p *process) { p.run(PingInterval, first(1, 2*time.Second)) }, false},
		"it has mended":  {func(p *process) { p.run(time.Second, first(1, 400*ms)); p.run(PingInterval, all(calm)) }, false},
		"a crowded node": {func(p *process) { p.reported = 200 * ms; p.run(time.Second, first(1, 400*ms)) }, false},
		"one that was crowded lately": {func(p *process) {
			p.reported = 50 * ms
			p.run(time.Second, all(calm))
			p.reported = 0
			p.run(time.Second, first(1, 400*ms))
		}, false},
		"a stall, and then a little late": {func(p *process) {
			p.run(PingInterval, first(1, 200*ms))
			p.run(time.Second, first(1, 40*ms))
		}, false},
		"a node that is short of CPU":       {func(p *process) { p.reported = 5 * ms; p.run(time.Second, first(1, 400*ms)) }, false},
		"far later than its node, for long": {func(p *process) { p.reported = 60 * ms; p.run(7*time.Second, first(1, 400*ms)) }, true},
		"a crowded node, for long":          {func(p *process) { p.reported = 200 * ms; p.run(7*time.Second, first(1, 400*ms)) }, false},
		"all are late, for long":            {func(p *process) { p.run(7*time.Second, all(400*ms)) }, false},
		"a long path":                       {func(p *process) { p.peers[0] = p.Add(); p.run(time.Second, first(1, 400*ms)) }, false},
	} {
		p := newProcess()
		if c.story(p); p.peers[0].Bad(p.now) != c.bad {
			t.Errorf("%s: bad is %v", name, !c.bad)
		}
	}
}
