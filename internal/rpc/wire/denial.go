package wire

import "cmp"

// A Denial is what is known of the throttled attempts under one request ID, and has the one rule for which attempts they stop.
// A leader's memory and the partition's log both go by it, so the verdict doesn't depend on who leads (node/shard/retry_doc.go).
type Denial struct {
	signed int64                   // the latest date
	try    SDKTry                  // joins those of that second
	counts [SDKClockSteps + 1]byte // the highest of that second, and of each before it

	topCount  byte  // the highest of any date
	topSigned int64 // the latest date with that count
}

// DenialOf takes all that is logged of one throttled attempt.
func DenialOf(throttled Attempt, try SDKTry) Denial {
	signed, count := throttled.Signed(), throttled.Count()
	return Denial{signed: signed, try: try, counts: [SDKClockSteps + 1]byte{count}, topCount: count, topSigned: signed}
}

// Signed is the latest date of a throttled attempt, in Unix seconds.
func (d Denial) Signed() int64 { return d.signed }

// Join returns a Denial whose verdict on every write is the stricter of the two. So a cache needs only one for each ID.
func (d Denial) Join(other Denial) Denial {
	if d.signed < other.signed {
		d, other = other, d
	} else if d.signed == other.signed {
		d.try = d.try.Join(other.try)
	}
	for gap, i := d.signed-other.signed, int64(0); gap+i <= SDKClockSteps; i++ {
		d.counts[gap+i] = max(d.counts[gap+i], other.counts[i])
	}
	if d.compareToTop(other.topCount, other.topSigned) > 0 {
		d.topCount, d.topSigned = other.topCount, other.topSigned
	}
	return d
}

func (d Denial) compareToTop(count byte, signed int64) int {
	return cmp.Or(cmp.Compare(count, d.topCount), cmp.Compare(signed, d.topSigned))
}

// A Place is where an attempt stands to those that were throttled. Only a Later one may take effect.
type Place uint8

// The places, from the most lenient verdict to the strictest.
const (
	Later   Place = iota
	Tied          // it was signed in the same second as one of them, and may be that one or an earlier one
	Earlier       // it shows that it was made before one of them
)

// Place judges a write. CameFirst says that it may have reached its router before the denial was made.
//
// An SDK takes a new ID for each call, so under its ID the count decides, and the date only between equal counts.
// Under any other ID each call counts from 1, so the date decides, and within a second only a later try of the same call is Later.
func (d Denial) Place(write *Request, cameFirst bool) Place {
	a := AttemptOf(write)
	order := cmp.Compare(a.Signed(), d.signed)
	switch {
	case a.CountDecides() && a.Count() > d.topCount:
		return Later
	case a.CountDecides():
		order = d.compareToTop(a.Count(), a.Signed())
	case d.outcounts(a):
		return Earlier
	case order == 0 && SDKTry(write.SdkTry).Follows(d.try):
		order = 1
	}
	switch {
	case order < 0 || cameFirst:
		return Earlier
	case order == 0 && a.Signed() != 0:
		return Tied
	}
	return Later
}

// outcounts reports whether an attempt under a token may be an earlier one of a throttled call, whose SDK has since set its clock back.
func (d Denial) outcounts(a Attempt) bool {
	for i, count := range d.counts {
		if a.Count() != 0 && a.Count() < count && d.signed-int64(i) >= a.EarliestRetry() {
			return true
		}
	}
	return false
}
