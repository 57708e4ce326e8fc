package placement

import "time"

// A node that is far slower than its peers hands over what it leads by itself. It then keeps up, and says so, whether or not
// the cause has gone. Only giving it leaders can tell, and if it is still slow, their clients are refused for some seconds.
// So the first trial comes at once, and each that fails puts off the next for longer: sparedFor, and then twice as long each time.
const (
	// trialLength is for how long a node must keep up, once it has been given leaders, for its slowness to be forgotten.
	trialLength = time.Minute
	// longestBackoff bounds how long a node that has recovered leads less than its share.
	longestBackoff = 8 * time.Minute
)

// relapses is what is remembered of a node that has been slow.
type relapses struct {
	wasSlow      bool
	trialEnds    time.Duration // zero until it has been given leaders since
	backoff      time.Duration // zero until a trial has failed
	backoffUntil time.Duration
}

// beginTrial notes that the node is being given a leader.
func (n *node) beginTrial(now time.Duration) {
	if r := &n.relapses; r.wasSlow && r.trialEnds == 0 && !n.congestion.slow {
		r.trialEnds = max(now, r.backoffUntil) + trialLength
	}
}

func (r *relapses) review(slow bool, now time.Duration) {
	if r.trialEnds != 0 && now >= r.trialEnds {
		*r = relapses{}
	}
	if !slow {
		return
	}
	if r.trialEnds != 0 {
		r.backoff = min(max(2*r.backoff, sparedFor), longestBackoff)
	}
	r.wasSlow, r.trialEnds, r.backoffUntil = true, 0, now+r.backoff
}

// reviewRelapses takes the running nodes. If half of them are backed off from, the cause is one that they share,
// such as too few cores. Sparing them would only heap their leaders on the rest, so they all start afresh.
func (pl *plan) reviewRelapses(nodes []*node) {
	spared := 0
	for _, n := range nodes {
		n.relapses.review(n.congestion.slow, pl.now)
		if pl.now < n.relapses.backoffUntil {
			spared++
		}
	}
	if 2*spared >= len(nodes) {
		for _, n := range nodes {
			n.relapses = relapses{}
		}
	}
}
