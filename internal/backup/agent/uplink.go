package agent

import (
	"context"
	"time"

	"heatsink/internal/backup/shipped"
)

// The bounds of an upload. The greater is below a packer's own, so that every upload is timed here.
const leastLoadBytes, mostLoadBytes = 32 << 10, 14 << 20

// An uplink sizes a node's uploads by how quickly the store has taken the last. Rows are read far more quickly than a slow
// store takes them, and a call whose last upload is late achieves nothing, for any table. So reading must wait for uploads.
// With a store that is quick enough, a round still writes one file.
type uplink struct {
	load  int           // zero for the most
	late  time.Time     // when this call's work is to end
	slack time.Duration // from then until it is given up, or zero if it never is
	used  bool          // this call has made an upload
}

func (u *uplink) begin(ctx context.Context, late time.Time) {
	u.late, u.slack, u.used = late, 0, false
	if deadline, ok := ctx.Deadline(); ok {
		u.slack = max(deadline.Sub(late), 0)
	}
}

// loadBytes is how much may wait to be uploaded.
func (u *uplink) loadBytes() int {
	if u.load == 0 {
		return mostLoadBytes
	}
	return u.load
}

// isSpent reports whether the store is slow, and what is left of the call is needed for the last upload.
func (u *uplink) isSpent() bool {
	return u.used && u.loadBytes() < mostLoadBytes && u.slack > 0 && time.Since(u.late) > u.slack/3
}

// flush aims at uploads that take a quarter of the slack.
func (u *uplink) flush(ctx context.Context, hold *shipped.Hold) error {
	began, bytes := time.Now(), hold.Pending()
	err := hold.Flush(ctx)
	u.used = true
	took, aim := max(time.Since(began), time.Millisecond), u.slack/4
	fitting := int(float64(bytes) * aim.Seconds() / took.Seconds())
	switch {
	case bytes == 0 || aim == 0:
	case err == nil && took <= aim: // a small one's time is mostly latency, so it can only show that more would fit
		u.load = min(max(fitting, u.loadBytes()), mostLoadBytes)
	case err == nil:
		u.load = min(max(fitting, leastLoadBytes), u.loadBytes())
	case ctx.Err() != nil: // it would have taken longer still
		u.load = max(min(fitting, bytes)/4, leastLoadBytes)
	}
	return err
}
