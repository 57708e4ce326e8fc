package shard

import "time"

// proofGap is the least time between two rounds of heartbeats that a leader begins only for its proofs.
const proofGap = 10 * time.Millisecond

// proofs show that a leader had no successor at the moment at which each was asked for. Its lease can't: followers
// that find their connections refused take it for dead, and don't wait for that to end.
//
// Any round of heartbeats that begins later will do, and so will any entry that is proposed later and
// committed. A busy partition has those all the time, so a storm of questions adds little to its messages.
type proofs struct {
	waiting   []pendingProof // oldest first
	nextRound time.Duration
}

type pendingProof struct {
	round, proposal uint64 // the first of each that will do
	done            func(proved bool)
}

func (p *proofs) ask(l *leadership, done func(proved bool)) {
	p.waiting = append(p.waiting, pendingProof{l.g.replica.AsLeader().Silence(l.s.now).NextRound, l.s.lastProposal + 1, done})
	l.s.runQueue.add(l.g)
}

// reached takes a round that has been confirmed, or a proposal that has been applied. The other is zero.
func (p *proofs) reached(round, proposal uint64) {
	for len(p.waiting) > 0 && (p.waiting[0].round <= round || p.waiting[0].proposal <= proposal) {
		p.endFirst(true)
	}
}

func (p *proofs) abandon() {
	for len(p.waiting) > 0 {
		p.endFirst(false)
	}
}

func (p *proofs) endFirst(proved bool) {
	done := p.waiting[0].done
	p.waiting[0], p.waiting = pendingProof{}, p.waiting[1:]
	done(proved)
}

// review returns when it must be called again, or zero. Those who wait are hot keys' clients, and so don't wait for silent followers.
func (p *proofs) review(l *leadership) time.Duration {
	if len(p.waiting) == 0 {
		return 0
	}
	switch r, now := l.g.replica.AsLeader(), l.s.now; {
	case !l.open() || r.LeaseUntil() <= now || r.Silence(now).Overdue >= silenceLimit && l.impatience.onTime():
		p.abandon()
		return 0
	case now >= p.nextRound:
		p.nextRound = now + proofGap
		if p.waiting[len(p.waiting)-1].round == r.Silence(now).NextRound {
			r.ReadRound()
			l.s.runQueue.add(l.g)
		}
	}
	return p.nextRound
}
