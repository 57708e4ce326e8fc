package wire

import "time"

// backToBack covers a round trip within a region, and the client's time to hand the connection on.
// The longer it is, the more often a pool that isn't full looks as if it were.
const backToBack = 3 * time.Millisecond

// CameOn says that the request has a connection of this client's to itself, which had been idle for so long.
func (r *Request) CameOn(client uint32, idle time.Duration) {
	r.Client, r.BackToBack = client|1, idle < backToBack
}
