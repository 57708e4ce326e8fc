package router

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"
)

// asideLease is how long control's word holds, so that routers all serve while control is down. It outlasts a few reports.
const asideLease = 5 * time.Second

var (
	errAside    = errors.New("standing aside, since it has been much later than the other routers; its machine may be short of CPU")
	errCutOff   = errors.New("standing aside, since it reaches none of the storage nodes, though other routers do")
	errIsolated = errors.New("it reaches neither control nor any storage node")
)

// An aside says whether this router should be sent no traffic. It serves whatever comes all the same.
//
// As a rule that is on control's word, since only control knows whether the others are any better off.
type aside struct {
	disperse func() // has the present clients connect anew: few load balancers move a connection that is open
	told     atomic.Pointer[notice]
	cutOff   atomic.Bool // from every node
	isolated atomic.Bool // from control too, so that it can serve nothing and nobody can tell it to leave
}

type notice struct {
	at  time.Time
	why error
}

// hear takes each of control's answers.
func (a *aside) hear(standAside bool) {
	if !standAside {
		a.told.Store(nil)
		return
	}
	was, why := a.ready(), errAside
	if a.cutOff.Load() || was == errCutOff { // it may have reached a node since its report
		why = errCutOff
	}
	a.told.Store(&notice{time.Now(), why})
	a.leaveIfReady(was, why)
}

// look takes each finding of what the router reaches.
func (a *aside) look(noNode, noControl bool) {
	was := a.ready()
	a.cutOff.Store(noNode)
	if a.isolated.Store(noNode && noControl); noNode && noControl {
		a.leaveIfReady(was, errIsolated)
	}
}

func (a *aside) leaveIfReady(was, why error) {
	if was == nil {
		slog.Warn("failing /readyz, so that the other routers take this one's clients", "why", why)
		a.disperse()
	}
}

func (a *aside) ready() error {
	if a.isolated.Load() {
		return errIsolated
	}
	if told := a.told.Load(); told != nil && time.Since(told.at) < asideLease {
		return told.why
	}
	return nil
}
