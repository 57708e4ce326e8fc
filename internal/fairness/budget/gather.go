package budget

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// No budget holds a request of more than MostSeconds of itself. The rest of the 110% is what tokens need to get around.
	MostSeconds = 10

	// A claim is dear if it is for more than poolableSeconds of what is being minted: about what a pool can bring to one place.
	poolableSeconds = 0.3
	// Hot keys take each token as it comes, and leave a pool far less. So a large claim that isn't theirs is dear from contestedSeconds on.
	// Less would have the first requests of a surge of large items use up the advances (journal/bugs/f22-large-bystanders.md).
	contestedSeconds = 0.05

	// For an item, leaders may withhold its part of MostSeconds and shareMargin besides. A queue of items gets
	// no more than that, or twice the part, since those who come after it would find most of the budget withheld.
	shareMargin = 1.0 / 8
	// An ordinary key's item may add its part to what others have had withheld, up to usualShare. Hot keys, which can't wait,
	// may always go to hotShare. They leave hotReserve seconds of the savings, so that there are some for an ordinary key's item.
	// A page may go to usualShare and leaves none, or a Scan could use little more than half of an idle budget.
	usualShare, hotShare = 0.6, 0.35
	hotReserve           = 0.75

	// A survey that falls short is repeated when the rest could have been minted, within these bounds, and later for each host.
	leastSurveyGap, mostSurveyGap = 10 * time.Millisecond, 150 * time.Millisecond
	surveyGapPerHost              = time.Millisecond
	// supplyLife is how long it is believed that some of the budget isn't being minted.
	supplyLife = 2 * time.Second
	// usageMemory is the time constant of the rate at which ordinary requests use an account's tokens.
	usageMemory = 3 * time.Second
)

// LeastBudget returns the smallest budget that holds a request of this price.
func LeastBudget(units uint32) uint32 { return uint32(math.Ceil(float64(units) / MostSeconds)) }

// A gathering collects the tokens for one dear claim at a time, straight from the table's hosts.
//
// A SURVEY asks what each could give, from its spare tokens and as an advance (Ledger). Once that is enough, another names
// each one's part, until all are ready to give it. Only then does a DRAW take it. So nothing is taken that would expire
// while the rest was awaited. A host is ready for one node at a time (booking), or two would draw at once and both fall short.
type gathering struct {
	claim  Claim
	missed time.Duration // when it was last turned down
	tokens bucket        // for dear claims alone

	round   wire.AdmissionMessage_Kind
	began   time.Duration
	awaited int
	named   bool    // the round named each host's part
	offers  []offer // in answer to it
	short   bool    // the last survey was
	next    time.Duration
}

type offer struct {
	host          string
	tokens, slice float64
	ready         bool
}

// isHot also goes for scans and an outage's backlog, which rank with hot keys.
func (c Claim) isHot() bool { return c.Watermark >= heat.HotWatermark }

// isLarge reports whether the claim ranks above hot keys, but is too large for all others to leave tokens for it.
func (c Claim) isLarge() bool { return !c.isHot() && c.Units > ModestUnits }

// miss notes a dear claim that couldn't be paid. The smallest is gathered for first, and hot keys' last.
func (g *gathering) miss(now time.Duration, c Claim) {
	if !g.active(now) || c.isHot() == g.claim.isHot() && c.Units <= g.claim.Units || g.claim.isHot() && !c.isHot() {
		g.claim, g.missed = c, now
	}
}

// active lasts beyond the miss. A hot key doesn't wait for tokens to be gathered, so they are gathered for its next request.
func (g *gathering) active(now time.Duration) bool {
	return g.claim.Units > 0 && now-g.missed < levelLife
}

// Dear reports whether the claim needs more tokens than a loan can bring.
func (a *Account) Dear(now time.Duration, c Claim) bool {
	if c.isLarge() && c.Units > contestedSeconds*a.minted(now)*a.pace() {
		return true
	}
	if a.Terms.Alone {
		return c.Units > fullSeconds*a.Terms.Budget*a.pace()
	}
	return c.Units > poolableSeconds*a.minted(now)*a.pace()
}

// minted is how much of the budget has a leader within reach.
func (a *Account) minted(now time.Duration) float64 {
	if now < a.supplyUntil {
		return a.supply
	}
	return a.Terms.Budget
}

// Yields reports whether the claim is a hot key's, and must leave the budget to be saved up for an ordinary key's large item.
func (a *Account) Yields(now time.Duration, c Claim) bool { return c.isHot() && now < a.savingUntil }

func (a *Account) surveyed() []string {
	if a.Terms.Alone {
		return a.Terms.Homes
	}
	return a.Terms.Hosts
}

// gather takes the next step for a dear claim, and says when to call again.
func (a *Account) gather(now time.Duration) time.Duration {
	g := &a.gathering
	if !g.active(now) {
		return Never
	} else if now < g.next {
		return g.next
	}
	a.advance(now)
	lacking := g.claim.Units - g.tokens.lasting(now+2*slot)
	offered, supply, ready := 0.0, 0.0, g.named
	for _, o := range g.offers {
		offered, supply, ready = offered+o.tokens, supply+o.slice, ready && !o.unready()
	}
	fresh := g.round == wire.AdmissionMessage_SURVEY && now-g.began < levelLife+2*a.Terms.Delay
	if fresh && supply > 0 {
		a.supply, a.supplyUntil, g.short = supply, now+supplyLife, offered < lacking
	}
	switch {
	case lacking <= epsilon:
		g.round, g.next = wire.AdmissionMessage_DRAW, now+leastSurveyGap
	case !fresh:
		a.survey(now, wire.AdmissionMessage_SURVEY, 0)
	case offered < lacking:
		shortfall := time.Duration((lacking - offered) / a.Terms.Budget * float64(time.Second))
		g.round, g.next = wire.AdmissionMessage_DRAW, now+min(max(shortfall, leastSurveyGap), mostSurveyGap)+a.surveyDelay()
	case ready:
		a.survey(now, wire.AdmissionMessage_DRAW, lacking/offered)
	default:
		a.survey(now, wire.AdmissionMessage_SURVEY, lacking/offered)
	}
	return g.next
}

func (a *Account) surveyDelay() time.Duration {
	return time.Duration(len(a.surveyed()))*surveyGapPerHost + a.Terms.Delay
}

// survey begins a round. It asks all hosts what they have, or else those that have made offers for this share of them.
func (a *Account) survey(now time.Duration, kind wire.AdmissionMessage_Kind, share float64) {
	g, asked := &a.gathering, a.gathering.offers
	if share == 0 {
		asked = nil
		for _, host := range a.surveyed() {
			asked = append(asked, offer{host: host})
		}
	}
	part := g.claim.Units / (MostSeconds * a.minted(now))
	withhold := min(2*part, usualShare)
	var pageAge time.Duration
	if g.claim.Page {
		withhold, pageAge = usualShare, max(1, now-g.claim.Since)
	} else if g.claim.isHot() {
		withhold = hotShare
	}
	withhold = max(withhold, part+shareMargin)
	g.round, g.began, g.awaited, g.named, g.offers = kind, now, len(asked), share > 0, nil
	g.next = now + askTimeout + a.surveyDelay()
	for _, o := range asked {
		a.Terms.Send(o.host, &wire.AdmissionMessage{
			Kind: kind, Write: a.Terms.Write, Boot: a.Terms.Boot, StampNs: int64(now), DelayNs: int64(a.Terms.Delay),
			Want: share * o.tokens, Level: float32(g.claim.Watermark), Withhold: withhold, Saving: g.short && (g.claim.Page || !g.claim.isHot()),
			PageAgeNs: int64(pageAge),
		})
	}
}

// takeOffer takes the answer to a SURVEY or a DRAW, and returns how many tokens it brought.
func (a *Account) takeOffer(now time.Duration, from string, m *wire.AdmissionMessage) float64 {
	g := &a.gathering
	answered := func(o offer) bool { return o.host == from }
	if time.Duration(m.StampNs) == g.began && g.awaited > 0 && !slices.ContainsFunc(g.offers, answered) {
		if m.Slice > 0 || m.Spare > 0 {
			g.offers = append(g.offers, offer{from, m.Spare, m.Slice, m.Ready})
		}
		// A round that may have to be repeated is given a little time.
		if g.awaited--; g.awaited == 0 && g.named && (g.round == wire.AdmissionMessage_DRAW || slices.ContainsFunc(g.offers, offer.unready)) {
			g.next = max(now, g.began+askGap)
		} else if g.awaited == 0 {
			g.next = now
		}
	}
	return g.tokens.accept(m)
}

func (o offer) unready() bool { return !o.ready && o.tokens > 0 }

// A booking says which node a host is getting ready to give to.
type booking struct {
	boot  uint64 // of that node
	hot   bool
	until time.Duration
}

// book reports whether the node has the booking. All hosts prefer the same of two, so that they can't each hold a part.
func (b *booking) book(now time.Duration, m *wire.AdmissionMessage, hot bool) bool {
	if now < b.until && m.Boot != b.boot && (hot && !b.hot || hot == b.hot && m.Boot < b.boot) {
		return false
	}
	*b = booking{m.Boot, hot, now + askTimeout + time.Duration(m.DelayNs)}
	return true
}

// A Minter is a partition that mints into an account, as far as advances concern it.
type Minter struct {
	Slice  float64 // tokens a second
	Ledger *Ledger
	// Pledge reports whether the partition's log obliges any successor to withhold this share. If not, it soon will.
	Pledge func(share float64) bool
}

// Offer answers a SURVEY or a DRAW. Spare tokens go first, and the minters advance the rest.
func (a *Account) Offer(now time.Duration, to string, m *wire.AdmissionMessage, minters []Minter) {
	a.advance(now)
	isPage := m.PageAgeNs > 0
	if isPage && !a.pageMayGather(now, time.Duration(m.PageAgeNs), m.Saving, m.Kind == wire.AdmissionMessage_DRAW) {
		answer := Decline(m)
		answer.Slice = a.Slice
		a.Terms.Send(to, answer)
		return
	}
	if m.Saving && !isPage {
		a.savingUntil = now + levelLife + a.surveyDelay()
	}
	claim, life := Claim{Watermark: float64(m.Level)}, now+min(lendLife+2*time.Duration(m.DelayNs), freshLife)
	keep := max(a.floor(claim.Watermark), reserveLevel*a.full())
	spare := max(0, min(a.bucket.total-a.owed-a.Backlog.ordinary-keep, a.bucket.lasting(life)))

	answer := Decline(m)
	answer.Slice, answer.Ready = a.Slice, true
	rooms, room := make([]float64, len(minters)), 0.0
	for i, minter := range minters {
		share := m.Withhold
		if others := minter.Ledger.allowed(now); others > share && !claim.isHot() {
			share = max(share, min(usualShare, others+share-shareMargin))
		}
		if rooms[i] = minter.Ledger.Room(now, min(share, a.unusedShare())); claim.isHot() && !isPage {
			rooms[i] = max(0, rooms[i]-min(hotReserve, 2*max(0, 1-m.Withhold))) // less for an item that needs nearly all
		}
		room += rooms[i] * minter.Slice
	}
	answer.Spare = spare + room
	if m.Want == 0 || !a.booking.book(now, m, claim.isHot()) {
		answer.Ready = false
		a.Terms.Send(to, answer)
		return
	}
	taken, draw := min(1, (m.Want-spare)/max(room, epsilon)), m.Kind == wire.AdmissionMessage_DRAW
	allowed := m.Withhold
	if claim.isHot() { // whatever its size, an ordinary key's item goes beyond
		allowed = max(allowed, usualShare)
	}
	var given bucket
	given.expire(now)
	for i, minter := range minters {
		switch seconds := taken * rooms[i]; {
		case seconds <= 0:
		case !minter.Pledge(minter.Ledger.Costs(now, seconds)):
			answer.Ready = false
		case draw:
			minter.Ledger.Advance(now, seconds)
			minter.Ledger.allow(now, allowed)
			given.add(now+Life, seconds*minter.Slice)
		}
	}
	if draw {
		a.booking = booking{}
		a.bucket.move(&given, life, min(m.Want, spare))
		given.give(answer, now, now, given.total)
	}
	a.Terms.Send(to, answer)
}

// unusedShare is how much of its slice the account can withhold, and still mint more than ordinary requests have lately used.
func (a *Account) unusedShare() float64 {
	used := max(0, min(1, a.usage.rate/max(a.Slice, epsilon)))
	return (1 - used) * (1 - min(used, 0.5)/2)
}
