package load

import (
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// downTime is how long a balancer leaves a router alone after it has failed.
const downTime = time.Second

// A balancer does what a load balancer in front of the routers would: it sends a request
// that a router failed to take to another, and leaves that router alone for a while.
type balancer struct {
	preferred int            // so many routers come first; the rest are spares
	downUntil []atomic.Int64 // for each router, in nanoseconds since 1970
}

// send calls try with one router after another, until one has taken the request or none is left.
func (b *balancer) send(first int, try func(router int) (taken bool)) {
	tried := false
	for _, tier := range [][2]int{{0, b.preferred}, {b.preferred, len(b.downUntil)}} {
		for i, n := 0, tier[1]-tier[0]; i < n; i++ {
			router := tier[0] + (first+i)%n
			if time.Now().UnixNano() < b.downUntil[router].Load() {
				continue
			}
			if tried = true; try(router) {
				return
			}
			b.downUntil[router].Store(time.Now().Add(downTime).UnixNano())
		}
		first = rand.IntN(len(b.downUntil))
	}
	if !tried {
		try(0)
	}
}
