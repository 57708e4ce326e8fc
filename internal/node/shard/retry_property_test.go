package shard

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

var denialSeeds = flag.Uint64("denial-seeds", 40, "how many seeds TestThrottledIsTrueForGoodUnderAnyLeader plays")

// The kinds of request ID.
const (
	sdksID = iota
	ownID
	ownIDWithoutSDK
	tokenID
	kindsOfID
)

// An attempter is an application with one write to make. Its attempts are in the order in which it made them, and the network
// delivers any of them, at any time and as often as it likes, with no hang-up. Its clock does all that docs/promises.md allows.
type attempter struct {
	kind      int
	write     *wire.Request
	attempts  []*wire.Request
	madeAt    []time.Duration
	calls     int
	count     byte
	latestS   int64 // of all its dates
	calledAtS int64 // the same, before its present call

	throttled []int // the attempts that were told so
	stored    bool
	story     strings.Builder
}

// attempt makes the next one, or with afresh, the first of a new call if the ID can have one.
func (a *attempter) attempt(now time.Duration, afresh bool, signedS int64) int {
	if afresh && a.kind != sdksID {
		a.calls, a.count, a.calledAtS = a.calls+1, 0, a.latestS
	}
	a.count, a.latestS = a.count+1, max(a.latestS, signedS)
	w := a.write.CloneVT()
	w.SignedMs = 1000 * signedS
	if a.kind != ownIDWithoutSDK {
		w.SdkTry = uint32(wire.NewSDKTry(fmt.Append(nil, a.calls), a.count))
	}
	w.Attempt = map[int]uint32{sdksID: uint32(a.count), tokenID: uint32(a.count) + wire.CountMayRestart}[a.kind]
	a.attempts, a.madeAt = append(a.attempts, w), append(a.madeAt, now)
	fmt.Fprintf(&a.story, "\n#%d is attempt %d of call %d, dated %d", len(a.attempts)-1, a.count, a.calls, signedS%1000)
	return len(a.attempts) - 1
}

func (a *attempter) attemptAtRandom(now time.Duration, random *rand.Rand) {
	steps, afresh := []int64{0, 0, 0, 1, 1, 3}, a.kind != sdksID && random.IntN(3) == 0
	switch {
	case a.kind == sdksID:
		steps = append(steps, -1, -3, -100)
	case a.kind == tokenID && !afresh && a.latestS-wire.SDKClockSteps >= a.calledAtS: // not behind an earlier call's dates
		steps = append(steps, -1, -wire.SDKClockSteps)
	}
	a.attempt(now, afresh, a.latestS+steps[random.IntN(len(steps))])
}

// outdone reports whether an attempt or a later one was throttled.
func (a *attempter) outdone(i int) bool { return len(a.throttled) > 0 && i <= slices.Max(a.throttled) }

// byTheLog is the verdict of the denials as they were logged, one by one.
func (a *attempter) byTheLog(i int, at level.Level) (place wire.Place) {
	for _, j := range a.throttled {
		try := wire.SDKTry(a.attempts[j].SdkTry)
		if at < level.WholeDenials {
			try = 0
		}
		place = max(place, wire.DenialOf(wire.AttemptOf(a.attempts[j]), try).Place(a.attempts[i], false))
	}
	return place
}

// A denialPlay is one seed's stage.
type denialPlay struct {
	*stage
	random *rand.Rand
	level  level.Level
	apps   []*attempter
	counts map[string]int
}

func (p *denialPlay) throttle(a *attempter, i int) {
	want := wire.Unseen
	if a.stored {
		want = wire.Seen
	} else {
		a.throttled = append(a.throttled, i)
		fmt.Fprintf(&a.story, "\n#%d is throttled", i)
	}
	p.wantFinding(p.leader(a.write.Hash), a.attempts[i], want)
}

// deliver sends an attempt as new, as if a proxy had held it, or else with its true age.
func (p *denialPlay) deliver(a *attempter, i int, aged bool) {
	w := a.attempts[i].CloneVT()
	if p.run(time.Millisecond); aged {
		w.UnreadMs = uint32((p.now - a.madeAt[i]).Milliseconds())
	}
	reply := p.ask(p.leader(w.Hash), w)
	served := reply.GetStatus() == wire.Reply_DONE
	fmt.Fprintf(&a.story, "\n#%d arrives, %d ms old, and gets %v", i, w.UnreadMs, reply)
	switch {
	case !served && reply.GetStatus() != wire.Reply_REFUSED:
		p.t.Fatalf("an attempt was neither served nor refused:%s", &a.story)
	case a.stored:
	case served && a.outdone(i):
		p.t.Fatalf("an attempt was stored after it, or a later one, was throttled:%s", &a.story)
	case served && a.byTheLog(i, level.Newest) != wire.Later:
		p.t.Fatalf("the leader served what the log refuses:%s", &a.story)
	case !served && !aged && a.byTheLog(i, p.level) == wire.Later:
		p.t.Fatalf("the leader refused what the log allows:%s", &a.story)
	case len(a.throttled) > 0:
		p.counts[fmt.Sprint("kind ", a.kind, " served: ", served)]++
	}
	a.stored = a.stored || served
}

// upset changes who leads, or what the leaders remember.
func (p *denialPlay) upset() {
	hash := p.apps[p.random.IntN(len(p.apps))].write.Hash
	leader, desc := p.leader(hash), p.holder(p.leader(hash), hash).applied()
	var what string
	switch p.random.IntN(6) {
	case 0:
		what = "a crash"
		p.resume(leader)
	case 1:
		what = "a restart of all"
		for _, name := range p.names {
			p.resume(name)
		}
	case 2:
		what = "a handover"
		p.handOver(hash, p.names[(slices.Index(p.names, leader)+1)%len(p.names)])
	case 3:
		what = "a storm, in which memory turns over"
		for range 1 + p.random.IntN(2) {
			p.actors[leader].shard.server.unseen.turn()
		}
	case 4:
		if what = "a split"; desc.First == hash {
			return
		}
		p.admin(hash, splitOp())
	default:
		if what = "a merge"; desc.First == 0 {
			return
		}
		p.order(desc.First-1, mergeOp())
	}
	p.run(5 * time.Second)
	p.counts[what]++
	for _, a := range p.apps {
		fmt.Fprintf(&a.story, "\n%s at %d", what, hash)
	}
}

// step moves one story on. Stories are short, since with many denials no single one would matter.
func (p *denialPlay) step() {
	a := p.apps[p.random.IntN(len(p.apps))]
	anyOne, last := p.random.IntN(len(a.attempts)), len(a.attempts)-1
	switch n := p.random.IntN(100); {
	case n < 2:
		p.upset()
		for _, a := range p.apps {
			p.deliverDenied(a)
		}
	case n < 60:
		a.attemptAtRandom(p.now, p.random)
	case n < 92:
		p.throttle(a, []int{last, last, anyOne}[n%3]) // a late copy may meet the hot key too
		p.deliverDenied(a)
	default:
		p.deliver(a, anyOne, n%4 == 0)
	}
}

// deliverDenied sends every attempt that must be refused.
func (p *denialPlay) deliverDenied(a *attempter) {
	for i := range a.attempts {
		if a.outdone(i) || a.byTheLog(i, level.Newest) != wire.Later {
			p.deliver(a, i, p.random.IntN(4) == 0)
		}
	}
}

// finish has each application retry as the manual says. That must be served, and its write applied once.
func (p *denialPlay) finish() {
	for _, a := range p.apps {
		if !a.stored {
			wait := map[int]int64{ownID: 1, ownIDWithoutSDK: 1, tokenID: wire.SDKClockSteps + 1}[a.kind]
			if p.deliver(a, a.attempt(p.now, true, a.latestS+wait), false); !a.stored {
				p.t.Fatalf("an honest retry was refused:%s", &a.story)
			}
		}
		for i := range a.attempts {
			p.deliver(a, i, false)
		}
		p.wantCount(a.write.Hash, 1)
	}
}

// D1003, D1004. Whatever speeds up throttles must keep all three of these, in any order of attempts, dates, counts, calls, copies and failovers:
//
//   - No attempt is stored once it or a later one was throttled. That is judged by the order in which the client made them, not by wire.Denial.
//   - Every leader, whatever it remembers, gives the verdict that the logged denials do.
//   - An honest retry is served, and the write applies once.
func TestThrottledIsTrueForGoodUnderAnyLeader(t *testing.T) {
	counts := map[string]int{}
	for seed := range *denialSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			at := []level.Level{level.Newest, level.Newest, level.WholeDenials - 1}[seed%3]
			p := &denialPlay{stage: newStageAt(t, level.NewGate(at), "a", "b", "c"), random: rand.New(rand.NewPCG(seed, 0)), level: at, counts: counts}
			for round := range 5 {
				p.apps = nil
				for i := range 16 {
					a := &attempter{kind: i % kindsOfID, write: p.increment(uint64(1 + 8*i + round)), latestS: int64(1_800_000_200+100*round) + p.random.Int64N(20)}
					a.attempt(p.now, false, a.latestS)
					p.apps = append(p.apps, a)
				}
				for range 100 {
					p.step()
				}
				p.finish()
			}
		})
	}
	if want := 2*kindsOfID + 6; len(counts) < want && *denialSeeds >= 10 {
		t.Errorf("some of the %d cases never came up: %v", want, counts)
	}
}

func TestADenialThatIsForgottenBeforeItIsLoggedIsNotGiven(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	write := st.increment(1)
	write.SignedMs = 1_800_000_000_000
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	inquiry := st.send("a", inquiryAbout(write))
	st.run(denialGap)
	for range 2 {
		st.actors["a"].shard.server.unseen.turn()
	}
	st.send("a", write)
	st.run(time.Millisecond)
	st.actors["b"].unstick()
	st.run(time.Second)
	st.wantCount(1, 2)
	if finding := inquiry.reply.Body[0]; finding != wire.AskAgain {
		t.Errorf("the write was stored, and the inquiry about it got finding %d", finding)
	}
}
