package heat

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// A count is clearly less than another below this part of it.
	clearlyLess = 0.8
	// A node with no more than fewHot suspect or hot keys may have none of its table's surge, and so nothing to compare them with.
	fewHot = 16
	// Mildness.Asked keeps at least this part of itself at each Age. It dips for a moment when leaders change, and steady keys would be refused.
	lingering = 0.9
	// Mild keys get at most this part of what a node serves its busy keys.
	mildShare = 0.5
	// Mild keys' watermarks lie between these parts of HotWatermark.
	leastMild, mostMild = 0.4, 0.75
	// MildestRank is the lowest of those.
	MildestRank = HotWatermark * leastMild
)

// Mildness says which hot keys are served whole, ahead of the others. The zero Mildness names none.
//
// A key that turns steady during a surge can learn no baseline, and all that sets it apart is that it asks for less.
// That must be clearly less than three in four of the keys that want more than an equal share. Under Zipf's law
// it comes to about such a share, so the hottest keys lose little. Whatever the law, they keep half of what a node serves hot keys.
type Mildness struct {
	Asked   float64 // a key is mild if it has lately asked for fewer units
	Refused int     // keys that it was judged by
	price   float64 // of a busy key's request, on average; zero if there are none
}

// watermark returns the highest that a key can be given, if it is mild. The less it asks, the lower that is,
// since some keys of the surge pass for mild by chance. All are above most of the players who come back quickly.
func (m Mildness) watermark(k *Key) (mark float64, mild bool) {
	if k == nil || k.announced || k.Outpaces() || max(m.wants(k), m.weight(k)*k.attained()) >= m.Asked || k.outgrows(m.Asked/m.weight(k)) {
		return 0, false
	}
	return HotWatermark * (leastMild + (mostMild-leastMild)*m.wants(k)/m.Asked), true
}

// wants is what the key would have asked for within memory, had its leader been watching all that time.
// Or a new leader's hot keys would all seem mild, and the keys that it has long led would not.
func (m Mildness) wants(k *Key) float64 { return m.weight(k) * k.asked / counted(k.watched) }

// weight is what each of a key's units counts for. Here as elsewhere, an item that isn't large is no evidence against its key:
// its request counts for no more than an average one. Or a slow key with items of a few KiB would rank with those that come several times as often.
func (m Mildness) weight(k *Key) float64 {
	if k.largeness() > 0 || k.asked <= m.price*k.requests || m.price == 0 {
		return 1
	}
	return m.price * k.requests / k.asked
}

// outgrows reports whether the key is sure to pass this bar, or to outpace any steady key, if it goes on as it began.
// Its counts take seconds to catch up with its rate. Until then, each new key of a surge would pass for mild, and together they would drain the limit.
func (k *Key) outgrows(bar float64) bool {
	// The root of a Poisson count has a standard deviation of a half, so this is two of them below the count.
	root := max(0, math.Sqrt(k.requests)-1)
	requests := root * root / counted(k.at-k.born)
	return requests > maxBaseline*memory.Seconds() || requests*k.asked > bar*k.requests
}

// counted is the part of its final value that a steady count has reached after so long.
func counted(after time.Duration) float64 {
	return -math.Expm1(-float64(max(after, recent)) / float64(memory))
}

// mildnessAmong takes the busy keys that are suspects or hot, and leaves them in order of wants.
func mildnessAmong(now time.Duration, keys []*Key) Mildness {
	var asked, requests float64
	for _, k := range keys {
		asked, requests = asked+k.asked, requests+k.requests
	}
	m := Mildness{price: asked / max(1, requests)}
	slices.SortStableFunc(keys, func(a, b *Key) int { return cmp.Compare(m.wants(a), m.wants(b)) })
	var hot []*Key
	var shares float64
	announced := false // some key that is being refused
	for _, k := range keys {
		if !k.Hot(now) {
			continue
		}
		hot = append(hot, k)
		if k.attained() < clearlyLess*k.asked {
			m.Refused++
			shares += k.attained()
			announced = announced || k.announced
		}
	}
	first := slices.IndexFunc(hot, func(k *Key) bool { return k.asked*float64(m.Refused) > shares })
	if first < 0 {
		return Mildness{price: m.price}
	}
	m.Asked = clearlyLess * m.wants(hot[first+(len(hot)-first)/4])
	if announced { // the surge's keys are known, so another needn't ask for less than they do
		m.Asked = max(m.Asked, mildShare*served(keys)*memory.Seconds())
	}
	m.Asked = min(m.Asked, m.fitting(keys, mildShare))
	return m
}

// fitting returns the bar below which keys ask for no more than this part of what all of them are served. They are in order of wants.
// It goes by the last moments: as a surge begins, its keys' counts are far behind their rates.
func (m Mildness) fitting(keys []*Key, part float64) float64 {
	room := part * served(keys)
	for _, k := range keys {
		if k.announced { // it is never mild
			continue
		}
		if room -= k.Demand(Read) + k.Demand(Write); room < 0 {
			return m.wants(k)
		}
	}
	return math.Inf(1)
}

func served(keys []*Key) (perSecond float64) {
	for _, k := range keys {
		perSecond += k.Served(Read) + k.Served(Write)
	}
	return perSecond
}

// Mildness is as of the last Age.
func (t *Tracker) Mildness() Mildness { return t.mild }

// Compare takes the mildness of the node that refuses most keys of a budget which this one shares. It holds until the next Age.
func (t *Tracker) Compare(asked float64) {
	if t.rivals <= fewHot {
		t.mild.Asked = max(t.mild.Asked, asked)
	}
}
