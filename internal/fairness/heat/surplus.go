package heat

import (
	"math"
	"time"
)

// Evidence drains by a visit a second, so it has nothing against a crowd of keys that come that seldom. Such a crowd can still overload a limit.
// What sets its keys apart from players is how many visits they have made since the limit came near. That count is a key's surplus.
// It ranks a key, and never makes it hot.

const (
	// A surplus fades over surplusMemory while a limit is near. In calm it fades as recent rates do, so a surge finds all keys about equal.
	surplusMemory = 10 * time.Second
	// A key's watermark rises by surplusMark each time that its surplus grows e times. One of under leastSurplus is none.
	surplusMark, leastSurplus = 0.17, 0.025
	// It counts for less the longer the key stays quiet, and for nothing after acquittal.
	acquittal = 3 * time.Second
	// baselineError is about the part by which a baseline of a few seconds is wrong.
	baselineError = 0.2
	// burstSample is over how many requests it is judged whether most come in bursts, or are for large items.
	burstSample = 64
)

// countSurplus takes n visits that came so long after the last. Each is counted as of the one before, so a key's first is free.
func (v *visits) countSurplus(n float64, since time.Duration) {
	span := v.surplusSpan().Seconds()
	kept := math.Exp(-since.Seconds() / span)
	v.surplus = (v.surplus+n)*kept - max(coldRate, v.usual())*span*(1-kept)
	v.bare = (v.bare+n)*kept - coldRate*span*(1-kept)
}

func (v *visits) surplusSpan() time.Duration {
	if v.calm {
		return recent
	}
	return surplusMemory
}

// usual is its baseline, or zero if that is too short to go by: a surge's first visits may find calm.
func (v *visits) usual() float64 {
	if v.past.visits > 2 || v.past.seconds > 3 {
		return v.expected()
	}
	return 0
}

// unusual is the surplus, in about the standard deviations by which that of a steady key moves by chance and by the error of its baseline.
func (v *visits) unusual() float64 {
	if usual := v.usual(); usual > 0 {
		visits := usual * surplusMemory.Seconds()
		return max(0, v.surplus/math.Hypot(math.Sqrt(1+visits/4), baselineError*visits)-0.25)
	}
	return max(0, v.surplus)
}

// rank is the watermark that its visits earn a key which isn't hot. The surge's keys soon come again and a player doesn't,
// so it falls to nothing as the key stays quiet. That is what a suspect's request waits for.
func (v *visits) rank(now time.Duration, bursts burstiness, prices inflation, thin thinShare) float64 {
	rank, surplus := HotWatermark*min(1, v.evidence(now)/suspicion), v.unusual()
	surplus += thin.weight()*v.thinness()*max(0, v.bare-surplus) + prices.weight()*v.dearer
	if surplus == 0 { // it keeps to its past, and all that speaks against it is how short that is
		rank = min(rank, MildestRank)
	}
	if bursts.most() && v.run > 1 && v.usual() < 1 { // a steady key's requests fall together by chance
		surplus++
	}
	quiet := float64(now - v.visited)
	left := max(0, 1-quiet/float64(acquittal))
	if v.items > max(v.run, burstRequests) { // a large batch is no evidence, but shouldn't keep those waiting who ask for little
		rank = max(rank, MildestRank*left)
	}
	surplus *= left * left * math.Exp(-quiet/float64(v.surplusSpan()))
	if surplus < leastSurplus {
		return rank
	}
	return max(rank, min(surplusMark*math.Log1p(surplus), HotWatermark*MaxWatermark))
}

// burstiness is the part of the latest requests that closely followed another of their key's, though that isn't hot.
//
// A burst is one visit, since players send them. But so does a game's loop, and in its first tick only that tells its keys from a player who comes alone.
// So while bursts are most of the demand, each counts as a visit more.
type burstiness float64

func (b burstiness) most() bool { return b > 0.5 }

func (b *burstiness) observe(follows bool) {
	*b -= *b / burstSample
	if follows {
		*b += 1.0 / burstSample
	}
}

// sizes are the units that the latest requests asked for.
//
// A large item is evidence against its key only as far as the demand is for such items. Beside a surge of small ones it is most likely a bystander's.
type sizes struct{ all, large float64 }

func (s sizes) largeShare() float64 { return s.large / max(1, s.all) }

func (s *sizes) observe(o Offer) {
	s.all, s.large = s.all-s.all/burstSample+float64(o.Units), s.large-s.large/burstSample
	if largeness(o.Kind, o.Units) > 0 {
		s.large += float64(o.Units)
	}
}
