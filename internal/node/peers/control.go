package peers

import (
	"time"
)

// Control's orders go to a partition's leader, so a node that is cut off from control should not lead. By itself it can't tell
// that from control being down, when moving leaders would only cost requests. So pings say whether control answers their senders.
const (
	// touchLasts covers the second between two reports, and a slow answer.
	touchLasts = 2 * time.Second
	// cutOffAfter outlasts the time by which nodes differ in losing control, or in finding it again.
	cutOffAfter = 3 * time.Second
)

// touch is what a node knows of its own link to control.
type touch struct {
	until     time.Duration // it is in touch until then
	fit       bool          // to lead, as it then reported
	notBehind time.Duration // when it last was in touch, or no peer was
}

// ControlAnswered takes the acknowledgement of a report. Only a node that is fit to lead tells its peers of that.
func (t *Tracker) ControlAnswered(now time.Duration, fitToLead bool) {
	t.touch.until, t.touch.fit = now+touchLasts, fitToLead
}

// CloserToControl returns the peers that control answers, if it has long failed to answer this node. Call it after each Tick.
func (t *Tracker) CloserToControl(now time.Duration) (addresses []string) {
	for _, p := range t.peers {
		if now >= t.touch.until && p.Alive && p.inTouch {
			addresses = append(addresses, p.Address)
		}
	}
	if addresses == nil {
		t.touch.notBehind = now
	}
	if now-t.touch.notBehind < cutOffAfter {
		return nil
	}
	return addresses
}
