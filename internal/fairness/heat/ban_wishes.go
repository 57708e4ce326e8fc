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
	if wire.FirstLotOf(w.Closed)+1 < wire.FirstLotOf(w.Share) {
		w.key.flows[Write].held = true
	}
}

// written is what a key knows of its latest write that a ban could have stopped.
type written struct {
	at      time.Duration
	signedS int64
	sorted  bool
}

// NoteWrite takes a request of the key's, which may be nil.
func (k *Key) NoteWrite(now time.Duration, req *wire.Request) {
	if k != nil && req.Bannable() && req.SignedMs != 0 {
		k.written = written{now, req.SignedMs / 1000, wire.ItemOf(req.Key) != 0}
	}
}

// BanWishes follows Hint.
func (k *Key) BanWishes(now time.Duration) (wishes []*BanWish) {
	items := k.told.items
	if k.told.aimedWrites < leastBanned || k.written.signedS == 0 || now-k.written.at > writtenWithin || len(items) > maxBannedItems {
		return nil
	}
	if k.told.share[Write]*k.flows[Write].demand*k.requests < leastSaved*k.asked {
		return nil
	}
	if !k.written.sorted {
		items = []uint64{0}
	}
	for _, item := range items {
		wishes = append(wishes, &BanWish{Hash: k.Hash, Item: item, Share: min(k.told.aimedWrites, maxShare), SignedS: k.written.signedS, key: k})
	}
	return wishes
}
