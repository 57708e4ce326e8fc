package heat

import (
	"hash/crc32"
	"math"
	"time"

	"heatsink/internal/data/item"
)

// A baseline excuses visits at the price that they had while it was learned. A request that costs several times that is as many visits, and the rest are surplus.
// Players' prices vary too. So as with bursts and large items, this counts only as far as risen prices are what the demand is made of.

const (
	// A price has risen if it is over so many times the usual one.
	priceLeeway = 1.5
	// Risen prices count once they add leastInflation to the latest inflationSample requests, which chance seldom does, and in full from twice that.
	leastInflation, inflationSample = 0.15, 128
)

// A usualPrice is the mean of a flow's prices in calm.
type usualPrice struct{ units, requests float64 }

// countPrice follows a request that came so many seconds after the key's last, and returns its price and the usual one.
func (k *Key) countPrice(o Offer, seconds float64) (price, usual float64) {
	price, u := float64(max(1, o.Units, k.Price[o.Kind])), &k.flows[o.Kind].usual
	if o.Calm {
		u.requests = 1 + u.requests*math.Exp(-seconds/longPast.Seconds())
		u.units += (price - u.units) / u.requests
	}
	if usual = u.units; usual == 0 {
		usual = price
	}
	v, span := &k.visits, recent // it is soon forgiven once its prices are as they were
	if price > priceLeeway*usual {
		span = v.surplusSpan()
	}
	v.dearer = max(0, v.dearer*math.Exp(-seconds/span.Seconds())+price/usual-priceLeeway)
	return price, usual
}

// inflation is what the latest requests cost, and what they would have at their keys' usual prices.
type inflation struct{ units, usual float64 }

func (i *inflation) observe(price, usual float64) {
	i.units += price - i.units/inflationSample
	i.usual += usual - i.usual/inflationSample
}

// weight says how far risen prices count against a key, from 0 to 1.
func (i inflation) weight() float64 { return beyond(i.units/max(1, i.usual)-1, leastInflation) }

// ItemSum tells a key's items apart, but for a rare chance that only makes a guess wrong.
func ItemSum(key item.Key) uint32 { return crc32.ChecksumIEEE([]byte(key)) }

// priceFor guesses what a request costs, or returns zero. One item's price says nothing of another's, and a transaction must
// learn what all its steps cost before it spends on any. But a hot key is to be refused before its items are read, so any guess will do.
func (k *Key) priceFor(now time.Duration, o Offer) uint32 {
	price := k.Price[o.Kind]
	if price > 0 && !k.Hot(now) && (o.Step || ItemSum(o.Key) != k.PricedItem[o.Kind]) {
		return 0
	}
	return price
}
