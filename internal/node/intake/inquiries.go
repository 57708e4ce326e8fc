package intake

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// A node wants no more than leastWanted batches a second that only inquire, or one for wantedAmong of its routers' others if that is more.
	leastWanted, wantedAmong = 400, 2
	// A 503 is a worse answer than a throttle. Up to fewRouters never have to give one, since their own least gap bounds what they send.
	fewRouters = 24
	// The gap is reviewed after inquirySpan, or after two gaps, by when every router has had a turn.
	inquirySpan = 100 * time.Millisecond
	// A shorter gap than leastInquiryGap is none. The longest is reached by 400 routers.
	leastInquiryGap, longestInquiryGap = time.Millisecond, time.Second
)

// An InquiryRation bounds the packets that bring a node nothing but questions about throttled writes, however many routers ask.
// It gives all routers one gap to leave between those, and keeps that as short as will do. So a router may
// use what others leave. Package routing says how they keep it. It is safe for concurrent use. See journal/rationed-inquiries.md.
type InquiryRation struct {
	gap, due atomic.Int64 // due is its next review
	others   atomic.Int64 // batches in this span

	mu            sync.Mutex
	began         time.Duration // the span
	lone, routers int           // batches that only inquired, and who sent them
}

// An Inquirer is one router's part in an InquiryRation. It belongs to the stream's reader.
type Inquirer struct{ countedIn time.Duration }

// Hear takes a router's batch.
func (r *InquiryRation) Hear(now time.Duration, from *Inquirer, batch *wire.RequestBatch) {
	if batch.Ping { // which neither gap nor ration could have spared, and which is no sign of other work
		return
	}
	lone := len(batch.Requests) > 0 && !slices.ContainsFunc(batch.Requests, func(q *wire.Request) bool { return q.Kind != wire.Request_INQUIRY })
	if !lone {
		if r.others.Add(1); int64(now) < r.due.Load() {
			return
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if int64(now) >= r.due.Load() {
		r.review(now)
	}
	if lone {
		if r.lone++; from.countedIn != r.began {
			from.countedIn = r.began
			r.routers++
		}
	}
}

func (r *InquiryRation) review(now time.Duration) {
	span := max(now-r.began, inquirySpan)
	wanted := max(leastWanted*span.Seconds(), float64(r.others.Swap(0))/wantedAmong)
	// Batches fall at most as the gap grows, so this never overshoots. Nor does it pass the gap that would do if every router used all its turns.
	last := max(time.Duration(r.gap.Load()), leastInquiryGap)
	gap := min(time.Duration(min(float64(last)*float64(r.lone), float64(span)*float64(r.routers))/wanted), longestInquiryGap)
	if gap <= leastInquiryGap {
		gap = 0
	} else if r.routers <= fewRouters {
		gap = min(gap, wire.InquiryWait)
	}
	r.began, r.lone, r.routers = now, 0, 0
	r.gap.Store(int64(gap))
	r.due.Store(int64(now + max(inquirySpan, 2*gap)))
}

// Tell completes a batch of replies that has a stamp.
func (r *InquiryRation) Tell(batch *wire.ReplyBatch) { batch.InquiryGapNs = r.gap.Load() }
