package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// player is a key that has long come five times a second.
const player = 7

// newLeader has an empty ceiling of 120, and the requests that routers have held for it: so many for each of so many steady keys.
func newLeader(keys, each uint64) *lone {
	n := newLone(10000, 120)
	n.knowsSteady(5, player)
	n.pass(time.Second)
	n.Lead(n.now, whole, n.now, nil)
	for i := range keys * each {
		req := write(100+i%keys, 1)
		req.WaitedMs = uint32(1000 - 900*i/(keys*each))
		n.knowsSteady(20, req.Hash)
		n.offer(req)
	}
	return n
}

// wait returns how long a write to the key waits, while all that is admitted finishes at once.
func (n *lone) wait(t *testing.T, hash uint64, heldMs uint32) time.Duration {
	req, began := write(hash, 1), n.now
	req.WaitedMs = heldMs
	tk, d := n.offer(req)
	for d.Verdict == admission.Waiting {
		n.pass(time.Millisecond)
		for each, decision := range n.resolved {
			if n.Finish(n.now, each, 1); each == tk {
				d = decision
			}
		}
		clear(n.resolved)
	}
	want(t, "the verdict", d.Verdict, admission.Admitted)
	return n.now - began
}

func TestAKeyThatComesJustAfterAFailoverPassesOtherKeysBacklogs(t *testing.T) {
	n := newLeader(20, 5)
	n.pass(200 * time.Millisecond) // each of those has been served once
	if waited := n.wait(t, player, 0); waited > 20*time.Millisecond {
		t.Errorf("it waited for %v", waited)
	}
}

func TestASteadyKeyThatIsFaintlySuspectKeepsItsPlaceInABacklog(t *testing.T) {
	if knownbug.Fails(t, "F9", `its first write waited for`) {
		return
	}
	n := newLeader(20, 5)
	for i := range uint32(8) { // reads, faster than usual
		req := write(player, 1)
		req.Kind, req.WaitedMs = wire.Request_GET, 1000-80*i
		n.offer(req)
	}
	if waited := n.wait(t, player, 300); waited > 250*time.Millisecond {
		t.Errorf("its first write waited for %v", waited)
	}
}

// A new leader has served no key yet, and has met too few of a crowd's to know it for one (bug 841).
func TestANewLeadersFirstTokensDoNotGoToHotKeys(t *testing.T) {
	n := newLone(10000, 500)
	n.Lead(n.now, whole, n.now, nil)
	for key := range uint64(300) {
		req := write(100+key, 1)
		req.Heat = 100
		n.offer(req)
	}
	if waited := n.wait(t, player, 40); waited > 5*time.Millisecond {
		t.Errorf("a bystander waited for %v, where a token takes 2 ms", waited)
	}
}
