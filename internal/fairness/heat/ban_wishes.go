package heat

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// A ban lets routers throttle writes without a question to their leader (node/shard/retry_doc.go). It is asked for only
// where routers have been told to shed, and for the same share and items. So it never covers a bystander.
const (
	// A ban takes an entry in the log each second, and is slow to let go. It must cover leastBanned of the key's writes, and leastSaved of them a second.
	leastBanned, leastSaved = 0.25, 10
	// A key with more hot items than maxBannedItems gets no bans.
	maxBannedItems = 8
	// writtenWithin outlasts the gaps of the trickle that routers let through.
	writtenWithin = 3 * time.Second
	// banLag is how long after a wish its ban can still hold.
	banLag = 2 * time.Second

	// A ban suits a flood of new calls. Clients that retry each call until it is stored all end up in the banned lots, and leave the key's room unused.
	// That is taken to have happened once under a part in stuckBelow of the expected writes have come for stuckReviews, and stuckWrites were expected.
	stuckBelow, stuckReviews, stuckWrites = 8, 3, 12
	// BanRest is how long an item is left alone once a ban hasn't suited it.
	BanRest = time.Minute

	// SlowClock is how far behind a client's dates may be, and still let it write within 10 s of a surge's end.
	SlowClock = 5 * time.Second
)

// A BanWish asks for a share of an item's writes to be banned.
type BanWish struct {
	Hash, Item uint64
	Share      float64
	SignedS    int64   // the date of the key's latest write
	Closed     float64 // the answer: the share that bans stop just now

	key *Key
}

// Answered follows that. While more is closed than is wished, the key's lack of refusals says nothing of its room.
func (w *BanWish) Answered() {
	if w.key.banned.closed = w.Closed; wire.FirstLotOf(w.Closed)+1 < wire.FirstLotOf(w.Share) {
		w.key.flows[Write].held = true
	}
}

// banned is what a key knows of its bans, and of the writes that one could stop.
type banned struct {
	written time.Duration // the latest
	signedS int64
	sorted  bool

	wished, restUntil time.Duration
	closed            float64 // see BanWish
	came              int     // since the last review
	expected          float64 // in a review, as of the last in which enough came
	lacking           int     // reviews since
}

// NoteWrite takes a request of the key's, which may be nil.
func (k *Key) NoteWrite(now time.Duration, req *wire.Request) {
	if k != nil && req.Bannable() && req.SignedMs != 0 {
		b := &k.banned
		b.written, b.signedS, b.sorted, b.came = now, req.SignedMs/1000, wire.ItemOf(req.Key) != 0, b.came+1
	}
}

// watch takes a review, and how many writes are being asked of the key in the time of one.
func (b *banned) watch(now time.Duration, asked, shed float64) {
	came := float64(b.came)
	if b.came = 0; now-b.wished > banLag {
		b.closed = 0
	}
	if b.closed == 0 || came*stuckBelow >= b.expected {
		b.expected, b.lacking = asked*(1-max(b.closed, shed)), 0
	} else if b.lacking++; b.lacking >= stuckReviews && float64(b.lacking)*b.expected >= stuckWrites {
		b.restUntil = now + BanRest
	}
}

// BanWishes follows Hint, at reviews that have this gap.
func (k *Key) BanWishes(now, gap time.Duration) (wishes []*BanWish) {
	b, items := &k.banned, k.told.items
	if b.signedS == 0 || k.asked <= 0 {
		return nil
	}
	asked := k.flows[Write].demand * k.requests / k.asked
	b.watch(now, asked*gap.Seconds(), k.told.share[Write])
	if k.told.aimedWrites < leastBanned || k.told.share[Write]*asked < leastSaved || len(items) > maxBannedItems ||
		now-b.written > writtenWithin || now < b.restUntil || k.room != 0 {
		return nil
	}
	if b.wished = now; !b.sorted {
		items = []uint64{0}
	}
	for _, item := range items {
		wishes = append(wishes, &BanWish{Hash: k.Hash, Item: item, Share: min(k.told.aimedWrites, maxShare), SignedS: b.signedS, key: k})
	}
	return wishes
}
