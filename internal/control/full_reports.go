package control

import (
	"maps"
	"sync"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// maxFullReports is how many may ask for the controller at once, so that no other call waits behind thousands.
	// With only one, they would get next to no turns while hundreds of other calls wait too.
	maxFullReports = 16
	// putOffAfter is how long the others wait. Much longer, and their nodes would send them to the other processes too, and in the end seem silent.
	putOffAfter = 200 * time.Millisecond
	// maxInvited keeps those places filled while the next reports are on their way. One that hasn't come in invitationLife is no longer counted on.
	maxInvited, invitationLife = 3 * maxFullReports, time.Second
)

// fullReports paces the nodes' full reports. After an election every node owes one, which is seconds of work in a large cluster.
//
// Each that is put off has been sent and decoded in vain. So only a few nodes are asked at a time, and the rest go on reporting briefly.
type fullReports struct {
	turns chan struct{} // a semaphore

	mu      sync.Mutex
	owed    map[string]bool      // by these nodes
	invited map[string]time.Time // when some of those were asked
}

func newFullReports() *fullReports {
	return &fullReports{turns: make(chan struct{}, maxFullReports), owed: map[string]bool{}, invited: map[string]time.Time{}}
}

// takeTurn returns once a report may ask for the controller. A full one that is put off is made a brief one.
// The function that it returns ends the turn. That takes whether a full report is wanted, and returns whether to ask for it now.
func (f *fullReports) takeTurn(report *wire.NodeReport) (end func(wanted bool) (ask bool)) {
	address := report.Node.Address
	if !report.Full {
		if f.mustWait(address) { // it will say all that again
			report.Led = nil
		}
		return func(wanted bool) bool { return f.invite(address, wanted) }
	}
	select {
	case f.turns <- struct{}{}:
		return func(wanted bool) bool { <-f.turns; return f.received(address, wanted) }
	case <-time.After(putOffAfter):
		report.Full, report.Led = false, nil
		return func(bool) bool { return f.received(address, true) }
	}
}

func (f *fullReports) mustWait(address string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.owed[address] && !f.hasPlace()
}

// received asks for no other, since a node rests between two full reports, and would hold a place meanwhile.
func (f *fullReports) received(address string, wantsAnother bool) (ask bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.invited, address)
	if delete(f.owed, address); wantsAnother {
		f.owed[address] = true
	}
	return false
}

func (f *fullReports) invite(address string, wanted bool) (ask bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !wanted && !f.owed[address] {
		return false
	}
	if f.owed[address] = true; !f.hasPlace() {
		return false
	}
	f.invited[address] = time.Now()
	return true
}

func (f *fullReports) hasPlace() bool {
	now := time.Now()
	maps.DeleteFunc(f.invited, func(_ string, at time.Time) bool { return now.Sub(at) >= invitationLife })
	return len(f.invited) < maxInvited
}
