package admission

import (
	"maps"
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// savingsLife is how long a node keeps a former leader's savings, in case it is about to succeed that leader.
const savingsLife = time.Second

// A Tenure names the time for which one leader minted for a partition.
//
// A large item needs up to 10 s of savings, which no leader has if leaders change more often than that. So one that resigns
// tells the partition's other members what it has saved. That is of use only to whoever mints next for the same hashes:
// the leader of the next term, or of the partition that takes it in. If the message is lost, the successor just has no savings.
type Tenure struct {
	Partition, Generation uint64
	Term                  uint64 // zero if the partition is frozen for a merge, since no leader mints for it then
}

// An inheritance is what a leader assumed of some of its hashes when it began to mint for them, until it hears better.
type inheritance struct {
	from     Tenure // zero if it expects nothing
	at       time.Duration
	pledge   figures
	part     float64 // of its slice
	settings uint64  // their version, since a ledger counts in seconds of a budget
}

type heardSavings struct {
	*wire.Savings
	at time.Duration
}

// PassOnSavings is for a leader that will mint no more for the partition. Only tables that have had large items send any.
func (g *Gate) PassOnSavings(now time.Duration, table uint64, ended Tenure) {
	t := g.Table(table)
	p := t.find(ended.Partition)
	if p == nil || p.advances.wanted == [heat.Kinds]bool{} {
		return
	}
	a, saved := &p.advances, [heat.Kinds][]float32{}
	end := min(a.accounted, now)
	p.mintedTo = max(p.mintedTo, now) // what it hasn't minted yet, it never will
	for kind, wanted := range a.wanted {
		if !wanted {
			continue
		}
		if t.live != nil {
			t.live.accounts[kind].Forgo(now, p.share/shareOf(t.led), func(minted time.Duration, tokens float64) {
				a.ledgers[kind].Expired(now, min(minted, end), tokens/(p.share*t.live.terms[kind].Budget))
			})
		}
		saved[kind] = a.ledgers[kind].Savings(end)
	}
	savings := &wire.Savings{
		Partition: ended.Partition, Generation: ended.Generation, Term: ended.Term,
		Settings: t.settings.GetVersion(), Reads: saved[heat.Read], Writes: saved[heat.Write],
	}
	for _, m := range p.desc.Members {
		if m.Address != g.cfg.Address {
			g.send(m.Address, t.id, &wire.AdmissionMessage{Kind: wire.AdmissionMessage_SAVINGS, Savings: savings})
		}
	}
	g.hearSavings(now, t, savings) // this node may be the successor itself
}

func shareOf(led []*partition) (share float64) {
	for _, p := range led {
		share += p.share
	}
	return share
}

// ExpectSavings follows Lead or Merge at once, and says who last minted for the hashes that the partition has taken over.
func (g *Gate) ExpectSavings(now time.Duration, table, partition uint64, from Tenure) {
	t := g.Table(table)
	if p := t.find(partition); p != nil && p.advances.inherited.part > 0 {
		p.advances.inherited.from, p.advances.inherited.settings = from, t.settings.GetVersion()
		if t.live != nil {
			p.advances.claim(now, t.live.savings, t.settings)
		}
	}
}

func (g *Gate) hearSavings(now time.Duration, t *Table, s *wire.Savings) {
	if t.live == nil {
		t.wake(now)
	}
	t.live.savings[Tenure{s.GetPartition(), s.GetGeneration(), s.GetTerm()}] = heardSavings{s, now}
	for _, p := range t.led {
		p.advances.claim(now, t.live.savings, t.settings)
	}
}

// claim takes the savings that the leader expects, if they have come.
func (a *advances) claim(now time.Duration, savings map[Tenure]heardSavings, settings *wire.Settings) {
	in := a.inherited
	heard, ok := savings[in.from]
	if !ok || in.from == (Tenure{}) || heard.Settings != in.settings || in.settings != settings.Version {
		return
	}
	a.inherited = inheritance{}
	for kind, saved := range [...][]float32{heat.Read: heard.Reads, heat.Write: heard.Writes} {
		if len(saved) > 0 {
			a.wanted[kind] = true
			a.ledgers[kind].Adopt(now, in.at, in.pledge.ledger(in.at, kind), saved, in.part)
		}
	}
}

func (l *live) forgetSavings(now time.Duration) {
	maps.DeleteFunc(l.savings, func(_ Tenure, heard heardSavings) bool { return now-heard.at > savingsLife })
}

// ledger is that of a leader which knows only these figures.
func (f figures) ledger(now time.Duration, kind int) budget.Ledger {
	return budget.Inherit(now, f[kind], f[ofRemaining+kind])
}

// join is for a partition that has taken in another, whose hashes are this part of the joined slice. It keeps its own ledgers for the rest.
func (a *advances) join(now, mintFrom time.Duration, pledge *wire.Pledge, part float64) {
	joined := inherit(now, mintFrom, pledge)
	for kind := range joined.ledgers {
		joined.ledgers[kind].Blend(now, a.ledgers[kind], 1-part)
	}
	joined.wanted = a.wanted
	joined.inherited.part *= part
	*a = joined
}
