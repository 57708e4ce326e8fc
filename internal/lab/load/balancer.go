package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/wait"
)

// downTime is how long a balancer leaves a router alone after it has failed.
const downTime = time.Second

// It asks for each /readyz every checkGap, and waits up to checkTimeout for the answer.
const checkGap, checkTimeout = time.Second, 2 * time.Second

// A balancer does what a load balancer in front of the routers would: it sends a request
// that a router failed to take to another, and leaves that router alone for a while.
type balancer struct {
	preferred int            // so many routers come first; the rest are spares
	downUntil []atomic.Int64 // for each router, in nanoseconds since 1970
	unready   []atomic.Bool  // likewise, as of its last check
	stop      func()
}

func newBalancer(t Target) *balancer {
	ctx, stop := context.WithCancel(context.Background())
	routers := len(t.Endpoints) + len(t.Spares)
	b := &balancer{preferred: len(t.Endpoints), downUntil: make([]atomic.Int64, routers), unready: make([]atomic.Bool, routers), stop: stop}
	for router, address := range t.Readyz[:min(len(t.Readyz), routers)] {
		go func() {
			for ; ctx.Err() == nil; wait.For(ctx, checkGap) {
				b.unready[router].Store(!ready(address))
			}
		}()
	}
	return b
}

// checker goes through no proxy, whatever the environment says.
var checker = &http.Client{Transport: new(http.Transport), Timeout: checkTimeout}

func ready(address string) bool {
	response, err := checker.Get("http://" + address + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// send calls try with one router after another, until one has taken the request or none is left.
func (b *balancer) send(first int, try func(router int) (taken bool)) {
	tried := false
	for _, tier := range [][2]int{{0, b.preferred}, {b.preferred, len(b.downUntil)}} {
		for i, n := 0, tier[1]-tier[0]; i < n; i++ {
			router := tier[0] + (first+i)%n
			if b.unready[router].Load() || time.Now().UnixNano() < b.downUntil[router].Load() {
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
