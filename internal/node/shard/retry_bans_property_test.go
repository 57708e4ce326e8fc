package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// A banRouter has a clock of its own, and a stream from each node on which hints may be held up for any time.
type banRouter struct {
	shedder *heat.Shedder
	lead    time.Duration
	feeds   map[*actor]*heat.BanFeed
	inbound map[string][][]*wire.BanHint
}

// A bannedApp is an attempter whose attempts are sent without waiting for their answers.
type bannedApp struct {
	*attempter
	anew     bool // it says attempt=1 each time, under an SDK's ID
	quits    bool // once it has been throttled
	lastSent int  // the latest of its attempts that has gone to a node
}

type banPlay struct {
	*stage
	random  *rand.Rand
	routers []*banRouter
	hashes  []uint64
	shares  map[uint64]float64
	apps    []*bannedApp
	counts  map[string]int
	mend    func() // ends the present fault
}

func (p *banPlay) newApp() *bannedApp {
	kind := []int{sdksID, sdksID, ownID, ownIDWithoutSDK}[p.random.IntN(4)]
	a := &bannedApp{attempter: &attempter{kind: kind, write: p.increment(p.hashes[p.random.IntN(len(p.hashes))])}, lastSent: -1}
	a.anew, a.quits = kind == sdksID && p.random.IntN(2) == 0, p.random.IntN(2) == 0
	p.attempt(a)
	p.apps = append(p.apps, a)
	return a
}

// attempt dates the next one by any clock that docs/promises.md allows.
func (p *banPlay) attempt(a *bannedApp) {
	signed := p.second() + []int64{0, 0, 0, 0, 0, -1, -3, 1, 4}[p.random.IntN(9)]
	if a.anew {
		a.count = 0
	}
	if a.kind != sdksID || a.anew {
		signed = max(signed, a.latestS)
	}
	a.attempter.attempt(p.now, p.random.IntN(3) == 0, signed)
}

func (p *banPlay) hasResult(a *bannedApp) bool {
	return slices.ContainsFunc(p.names, func(name string) bool {
		g := p.holder(name, a.write.Hash)
		return g != nil && partition.BasisOf(g.replica.State(), 0).HasResult(g.s.host.Reader(), a.write.Hash, wire.WriteName(a.write.Key, a.write.RequestId))
	})
}

func (p *banPlay) check(a *bannedApp) {
	if a.outdone(a.lastSent) && p.hasResult(a) {
		p.t.Fatalf("an attempt was stored after it, or a later one, was throttled:%s", &a.story)
	}
}

// send takes an attempt to all nodes, past any router and as new, or else with the router's stamp.
func (p *banPlay) send(a *bannedApp, i int, through *banRouter) {
	w := a.attempts[i].CloneVT()
	if through != nil {
		through.shedder.StampBanned(p.now+through.lead, w)
	}
	p.check(a)
	a.lastSent = max(a.lastSent, i)
	fmt.Fprintf(&a.story, "\n#%d is sent at %v", i, p.now)
	for _, name := range p.names {
		p.stage.send(name, w)
	}
}

func (p *banPlay) route(a *bannedApp, i int) {
	r := p.routers[p.random.IntN(len(p.routers))]
	switch r.shedder.ShedWrite(p.now+r.lead, a.attempts[i]) {
	case heat.Sent:
		p.send(a, i, r)
	case heat.Doubted:
		if p.random.IntN(2) == 0 { // it pleads early
			p.send(a, i, r)
		}
	case heat.Denied:
		a.throttled = append(a.throttled, i)
		p.counts[fmt.Sprint("throttled: kind ", a.kind, a.anew)]++
		if fmt.Fprintf(&a.story, "\n#%d is throttled unasked at %v", i, p.now); p.hasResult(a) {
			p.t.Fatalf("a write that has a result was throttled:%s", &a.story)
		}
		if p.random.IntN(4) == 0 { // another router has no ban, or pleads
			p.send(a, p.random.IntN(i+1), []*banRouter{nil, r}[p.random.IntN(2)])
		}
	}
}

// hear has a batch leave a node, and as a rule has all that are on their way arrive.
func (p *banPlay) hear(r *banRouter, name string) {
	node := p.actors[name]
	if r.feeds[node] == nil {
		r.feeds[node] = new(heat.BanFeed)
	}
	r.feeds[node].Hear(p.now, &wire.RequestBatch{StampNs: int64(p.now + r.lead)})
	batch := &wire.ReplyBatch{Bans: r.feeds[node].Take(p.now, &node.shard.cfg.Hints.Bans)}
	if r.inbound[name] = append(r.inbound[name], batch.CloneVT().Bans); p.random.IntN(3) == 0 {
		return
	}
	for _, hints := range r.inbound[name] {
		r.shedder.HearBans(p.now+r.lead, hints)
	}
	r.inbound[name] = nil
}

// upset ends a fault, or begins one. Nothing waits for it to be over.
func (p *banPlay) upset() {
	if p.mend != nil {
		p.mend()
		p.mend = nil
		return
	}
	hash := p.hashes[p.random.IntN(len(p.hashes))]
	leader := p.leader(hash)
	if leader == "" {
		return
	}
	node, desc := p.actors[leader], p.holder(leader, hash).applied()
	others := slices.DeleteFunc(slices.Clone(p.names), func(name string) bool { return name == leader })
	what := []string{"a crash", "a handover", "a split", "a merge", "a cut", "slow followers", "slow jobs"}[p.random.IntN(7)]
	switch what {
	case "a crash":
		p.resume(leader)
	case "a handover":
		p.order(hash, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: p.actors[others[0]].self.Store}})
	case "a split":
		p.order(hash, splitOp())
	case "a merge":
		if desc.First == 0 || p.leader(desc.First-1) == "" {
			return
		}
		p.order(desc.First-1, mergeOp())
	case "a cut":
		p.sever(leader, others...)
		p.mend = func() { p.heal(leader, others...) }
	case "slow followers":
		p.actors[others[0]].stuck, p.actors[others[1]].stuck = true, true
		p.mend = func() { p.actors[others[0]].unstick(); p.actors[others[1]].unstick() }
	case "slow jobs": // they read the disk at once, and come back late
		node.holdsJob = func(j *Job) bool { node.runJob(j); return true }
		p.mend = func() {
			for _, j := range node.jobs {
				node.do(func() { node.shard.JobDone(p.now, j) })
			}
			node.holdsJob, node.jobs = nil, nil
		}
	}
	p.counts[what]++
}

func (p *banPlay) step() {
	hash, name := p.hashes[p.random.IntN(len(p.hashes))], p.names[p.random.IntN(len(p.names))]
	a := p.apps[len(p.apps)-1-p.random.IntN(min(len(p.apps), []int{3, 12, 100}[p.random.IntN(3)]))]
	switch n := p.random.IntN(100); {
	case n < 1 || n < 3 && p.mend != nil:
		p.upset()
	case n < 4:
		p.shares[hash] = []float64{0, 0.3, 0.6, 0.9, 0.9}[p.random.IntN(5)]
	case n < 24:
		for _, name := range p.names {
			if p.shares[hash] > 0 {
				p.ban(name, hash, p.shares[hash])
			}
		}
	case n < 50:
		p.hear(p.routers[p.random.IntN(len(p.routers))], name)
	case n < 60:
		p.route(p.newApp(), 0)
	case n < 72:
		if !a.quits || len(a.throttled) == 0 {
			p.attempt(a)
			p.route(a, len(a.attempts)-1)
		}
	case n < 82:
		p.route(a, p.random.IntN(len(a.attempts)))
	case n < 88:
		p.send(a, p.random.IntN(len(a.attempts)), nil)
	default:
		p.run(time.Duration(p.random.IntN(300)) * time.Millisecond)
	}
	for range p.random.IntN(12) { // so that the next step may come between any two events
		steps := 0
		p.runUntil(0, func() bool { steps++; return steps > 1 })
	}
}

// finish sends every throttled attempt once more. Then each application retries as the manual says, which must be served.
func (p *banPlay) finish() {
	if p.mend != nil {
		p.mend()
	}
	p.run(10 * time.Second)
	stored := map[uint64]int64{}
	for _, a := range p.apps {
		for i := range a.attempts {
			if a.outdone(i) {
				p.send(a, i, nil)
			}
		}
		p.run(time.Millisecond)
		p.check(a)
		p.wantServed(a.attempts[a.attempter.attempt(p.now, true, p.second())])
		stored[a.write.Hash]++
	}
	for _, hash := range p.hashes {
		p.wantCount(hash, stored[hash])
	}
}

// The promises of TestThrottledIsTrueForGoodUnderAnyLeader, for routers that throttle unasked. They hear of bans late or never,
// while shares rise and fall, leaders change, and writes are at every stage between their arrival and the disk.
func TestThrottledUnaskedIsTrueForGoodUnderAnyLeader(t *testing.T) {
	counts := map[string]int{}
	for seed := range *denialSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			p := &banPlay{stage: newBanStage(t), random: rand.New(rand.NewPCG(seed, 1)), hashes: []uint64{10, 20}, shares: map[uint64]float64{10: 0.9, 20: 0.6}, counts: counts}
			for i := range 2 {
				p.routers = append(p.routers, &banRouter{heat.NewShedder(p.random.Float64), time.Duration(100*i-50) * time.Second, map[*actor]*heat.BanFeed{}, map[string][][]*wire.BanHint{}})
			}
			p.newApp()
			for range 3000 {
				p.step()
			}
			p.finish()
		})
	}
	if t.Log(counts); len(counts) < 4+7 && *denialSeeds >= 10 {
		t.Error("some cases never came up")
	}
}
