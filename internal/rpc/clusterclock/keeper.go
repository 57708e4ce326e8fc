package clusterclock

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
)

// All but the last are in microseconds.
const (
	// voteLife outlasts a few of a node's reports.
	voteLife = 5 * second
	// countEvery spares a large cluster a sort for each of its reports.
	countEvery = 100 * ms
	// startLasts is how long nodes are given the wall clocks' bounds. After that they get the clock from each other.
	startLasts = 2500 * ms
	// gatherFor is how long no node must have joined an empty cluster before its clock starts. The first few may share one wrong wall clock.
	gatherFor = 3 * second
	// longestOutage is how far wall clocks may be ahead of where the clock stopped, and be believed without an operator.
	longestOutage = 180 * 24 * 3600 * second
	// settlesWithin is how long after a boot a time server may first put the wall clocks right.
	settlesWithin = 3600 * second
	// latestStart keeps a timestamp within the 16 digits of a sequence number.
	latestStart = 9e15
	// maxSettings bounds a record. A stream record from before so many has its timestamp for a date.
	maxSettings = 32
)

// A Keeper compares the nodes' clocks, for the elected control process. It is for one goroutine.
// Its own monotonic clock only carries their votes for a moment, and its wall clock has no say.
type Keeper struct {
	id      uint64
	nodes   int
	inUse   bool
	sinceUs int64 // when the number of nodes last changed

	votes  map[string]vote
	record *wire.ClockRecord // the latest that it has heard of or made. It is replaced, never changed

	start     span // while a start lasts
	startedUs int64

	count     count
	countedUs int64
}

// A span holds a clock's offset from the keeper's monotonic one.
type span struct{ least, most int64 }

type vote struct {
	*wire.ClockVote
	heardUs int64
	delayUs int64 // the most that it can have taken
}

// A count is what the votes come to.
type count struct {
	known, running bool // most nodes have been heard; and there is a clock
	clock          span
	held           bool  // by most nodes
	skewUs         int64 // see wire.ClockAnswer
	oldestUs       int64 // when a vote was heard
}

// NewKeeper takes a random number.
func NewKeeper(id uint64) *Keeper { return &Keeper{id: id | 1, votes: map[string]vote{}} }

// Expect says how many nodes there are, heard or not, and whether the cluster has a table.
func (k *Keeper) Expect(now time.Duration, nodes int, inUse bool) {
	if nodes != k.nodes {
		k.sinceUs = now.Microseconds()
	}
	k.nodes, k.inUse = nodes, inUse
}

// Hear takes a node's report, and returns its answer. A node of release 0.5 tells only its wall clock.
func (k *Keeper) Hear(now time.Duration, node string, v *wire.ClockVote, wallMs int64) *wire.ClockAnswer {
	nowUs, delayUs := now.Microseconds(), longestDelay+1
	if v == nil {
		v, delayUs = &wire.ClockVote{WallUs: wallMs * ms}, oldDelay
	} else if v.Keeper == k.id {
		delayUs = max(nowUs-v.EchoUs-v.SinceUs, 0)
	}
	if k.hasSlept(nowUs, v, k.votes[node]) { // so all its votes would be late
		k.votes, k.startedUs, k.countedUs = map[string]vote{}, 0, 0
	}
	k.votes[node] = vote{v, nowUs, delayUs}
	if isNewer(v.Record, k.record) {
		if v.Record.Number() > k.record.Number() {
			k.startedUs, k.countedUs = 0, 0
		}
		k.record = v.Record
	}
	a := &wire.ClockAnswer{Keeper: k.id, EchoUs: nowUs}
	if c := k.tally(nowUs); c.running && delayUs <= longestDelay { // a node that is new to it can't show that it has slept
		a.Record, a.EarliestUs, a.LatestUs, a.SkewUs = k.record, nowUs+c.clock.least, nowUs+c.clock.most, c.skewUs
		a.SlackUs = nearness + (nowUs-c.oldestUs)/10 // a time server's client slews a clock by up to a twelfth
	}
	return a
}

// hasSlept reports whether a node has seen more time pass than the keeper has. A false alarm costs a round of reports.
func (k *Keeper) hasSlept(nowUs int64, v *wire.ClockVote, last vote) bool {
	if v.Keeper == k.id {
		return v.SinceUs-v.SinceUs/10 > nowUs-v.EchoUs+nearness
	}
	return last.GetKeeper() == k.id && v.WallUs-last.WallUs > nowUs-last.heardUs+last.delayUs+nearness // it has restarted
}

func isNewer(a, b *wire.ClockRecord) bool {
	return cmp.Or(cmp.Compare(a.Number(), b.Number()), cmp.Compare(a.GetStartedUs(), b.GetStartedUs()), cmp.Compare(a.GetAgreedUs(), b.GetAgreedUs()),
		cmp.Compare(abs(a.GetDisputedUs()), abs(b.GetDisputedUs()))) > 0
}

func abs(us int64) int64 { return max(us, -us) }

// A Reading is what control knows of the clock.
type Reading struct {
	// Record is the latest that any node has told of. It may be nil, and must not be changed.
	Record *wire.ClockRecord
	// Known says that most nodes have been heard, and so that the record is the cluster's.
	Known bool
	// The present timestamp lies between these two, which are zero if it isn't known.
	EarliestUs, LatestUs uint64
	// Held says that most nodes have the clock, as it was last set.
	Held bool
	// Disputed is how far its date is ahead of most wall clocks, if that is too far to follow.
	Disputed time.Duration
	// DoubtedUs is then the earliest timestamp whose date would be wrong if they are right.
	// If just half of the nodes have been heard, it is the earliest for which nobody can vouch. With fewer it is zero.
	DoubtedUs uint64
}

// Read returns the present reading.
func (k *Keeper) Read(now time.Duration) Reading {
	nowUs := now.Microseconds()
	c := k.tally(nowUs)
	r := Reading{Record: k.record, Known: c.known, Held: c.held}
	if c.running {
		r.EarliestUs, r.LatestUs = uint64(nowUs+c.clock.least), uint64(nowUs+c.clock.most)
	}
	switch skewUs := k.record.GetDisputedUs(); {
	case !c.known && 2*len(k.votes) < k.voters(): // they may all have missed a setting
	case skewUs != 0:
		r.Disputed, r.DoubtedUs = time.Duration(skewUs)*time.Microsecond, k.doubted(skewUs)
	case !c.known:
		r.DoubtedUs = k.record.GetAgreedUs()
	}
	return r
}

// doubted goes back to when the wall clocks last bore the clock out, and if they are behind it, to the date that they showed then.
// If that was soon after it started from them, they were probably wrong from the start. Otherwise earlier writes keep the dates that they gave.
func (k *Keeper) doubted(skewUs int64) uint64 {
	shown := func(us uint64) uint64 { // a vote that bore it out may have been old by then
		return k.record.TimestampOf(uint64(max(int64(k.record.DateOf(us))-max(skewUs, 0)-voteLife, 0)))
	}
	agreedUs, startedUs, earlierUs := k.record.GetAgreedUs(), k.record.GetStartedUs(), cmp.Or(k.record.GetDoubtedUs(), math.MaxUint64)
	if startedUs > k.record.Latest().GetFromUs() && shown(agreedUs) < startedUs+uint64(settlesWithin) {
		agreedUs = min(agreedUs, startedUs)
	}
	return min(shown(agreedUs), earlierUs)
}

func (c count) apart() bool { return abs(c.skewUs) > tolerance }

// ErrWallsDiffer is why the clock can't be set.
var ErrWallsDiffer = errors.New("most nodes' clocks must agree with each other, and to a minute with that date")

// Set gives the clock the date of most wall clocks, which an operator's must bear out.
func (k *Keeper) Set(now time.Duration, operators time.Time) error {
	nowUs := now.Microseconds()
	c := k.tally(nowUs)
	walls, agree := k.walls(k.timely())
	dateUs := nowUs + walls.least
	if !c.running || !agree || dateUs <= 0 || dateUs > latestStart || !clock.Agree(operators, time.UnixMicro(dateUs)) {
		return ErrWallsDiffer
	}
	// No node's clock is further on than this, unless it has strayed.
	leadS := max(c.clock.most+nearness-walls.least+second-1, 0) / second
	setting := &wire.ClockSetting{Number: k.record.Number() + 1, FromUs: uint64(dateUs + leadS*second - nearness), LeadS: leadS, DoubtedUs: k.doubted(c.skewUs)}
	settings := append(slices.Clone(k.record.GetSettings()), setting)
	k.record = &wire.ClockRecord{Settings: settings[max(len(settings)-maxSettings, 0):], AgreedUs: setting.FromUs, StartedUs: setting.FromUs}
	k.start, k.startedUs, k.countedUs = span{walls.least + leadS*second, walls.most + leadS*second}, nowUs, 0
	return nil
}

func (k *Keeper) tally(nowUs int64) count {
	if k.countedUs == 0 || nowUs-k.countedUs >= countEvery {
		maps.DeleteFunc(k.votes, func(_ string, v vote) bool { return nowUs-v.heardUs > voteLife })
		k.count, k.countedUs = k.recount(nowUs), nowUs
	}
	return k.count
}

func (k *Keeper) voters() int { return max(k.nodes, len(k.votes)) }

func (k *Keeper) timely() []vote {
	return slices.DeleteFunc(slices.Collect(maps.Values(k.votes)), func(v vote) bool { return v.delayUs > longestDelay })
}

func (k *Keeper) holds(v vote) bool { return v.Us != 0 && v.Record.Number() == k.record.Number() }

func (k *Keeper) recount(nowUs int64) count {
	timely := k.timely()
	if len(timely) <= k.voters()/2 {
		return count{}
	}
	c := count{known: true, oldestUs: nowUs}
	holders := slices.DeleteFunc(slices.Clone(timely), func(v vote) bool { return !k.holds(v) })
	starting := func() bool { return k.startedUs != 0 && nowUs-k.startedUs < startLasts }
	if !starting() && !slices.ContainsFunc(slices.Collect(maps.Values(k.votes)), k.holds) {
		k.begin(nowUs, timely)
	}
	switch c.held = len(holders) > k.voters()/2; {
	case starting() && !c.held:
		c.clock, c.oldestUs = k.start, k.startedUs
	case len(holders) > 0:
		c.clock = middle(holders, len(holders), func(v vote) span { return v.carry(v.Us) })
		for _, v := range holders {
			c.oldestUs = min(c.oldestUs, v.heardUs)
		}
	default:
		return c
	}
	if c.running = true; c.held {
		// Both of a skew's readings are the node's, so no delay is in it.
		skews := middle(holders, k.voters(), func(v vote) span { skew := v.Us - k.record.LeadUs() - v.WallUs; return span{skew, skew} })
		switch c.skewUs = beyond(0, skews.least, skews.most); {
		case c.apart():
			k.record = cmp.Or(k.record.CloneVT(), new(wire.ClockRecord))
			k.record.DisputedUs = c.skewUs
		case k.record.GetDoubtedUs() != 0: // it has taken its date from them, so their agreement shows nothing
		case len(holders) == k.voters() || max(skews.most, -skews.least) <= tolerance:
			k.record = &wire.ClockRecord{Settings: k.record.GetSettings(), AgreedUs: max(k.record.GetAgreedUs(), uint64(nowUs+c.clock.least)), StartedUs: k.record.GetStartedUs()}
		}
	}
	return c
}

// begin starts the clock, if the wall clocks tell a date.
func (k *Keeper) begin(nowUs int64, timely []vote) {
	walls, agree := k.walls(timely)
	if !agree && len(timely) < k.voters() || !k.inUse && (k.nodes < 3 || nowUs-k.sinceUs < gatherFor) {
		return
	}
	start := span{walls.least + k.record.LeadUs(), walls.most + k.record.LeadUs()}
	saved := slices.DeleteFunc(slices.Clone(timely), func(v vote) bool { return v.SavedUs == 0 || v.Record.Number() != k.record.Number() })
	if len(saved) > 0 {
		stopped := middle(saved, len(saved), func(v vote) span { return span{v.SavedUs - nowUs, v.SavedUs - nowUs} }).least
		if outage := start.most - stopped; outage < 0 || outage > longestOutage {
			start = span{stopped, stopped}
		}
	}
	if us := nowUs + start.least; us > 0 && us < latestStart {
		k.start, k.startedUs = start, nowUs
		record := &wire.ClockRecord{Settings: k.record.GetSettings(), AgreedUs: cmp.Or(k.record.GetAgreedUs(), uint64(us)), StartedUs: uint64(us)}
		if skewUs := k.record.GetDisputedUs(); skewUs != 0 {
			record.DisputedUs, record.DoubtedUs = skewUs, k.doubted(skewUs)
		}
		k.record = record
	}
}

// walls bounds the median wall clock. They agree if no node that is unheard could move that by more than a delay.
func (k *Keeper) walls(timely []vote) (walls span, agree bool) {
	if len(timely) <= k.voters()/2 {
		return span{}, false
	}
	walls = middle(timely, k.voters(), func(v vote) span { return v.carry(v.WallUs) })
	most := walls.least + nearness + slices.MaxFunc(timely, func(a, b vote) int { return cmp.Compare(a.delayUs, b.delayUs) }).delayUs
	return span{walls.least, min(walls.most, most)}, walls.most <= most
}

func (v vote) carry(us int64) span { return span{us - v.heardUs, us - v.heardUs + v.delayUs} }

// middle returns the most that a majority of the voters has surely reached, and the least that a majority has surely not passed.
// That many must have voted.
func middle(votes []vote, voters int, of func(vote) span) span {
	least, most := make([]int64, len(votes)), make([]int64, len(votes))
	for i, v := range votes {
		s := of(v)
		least[i], most[i] = s.least, s.most
	}
	slices.Sort(least)
	slices.Sort(most)
	return span{least[len(votes)-1-voters/2], most[voters/2]}
}
