package router

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"time"
)

// asideLease is how long control's word holds, so that routers all serve while control is down. It outlasts a few reports.
const asideLease = 5 * time.Second

var errAside = errors.New("standing aside, since it has been much later than the other routers; its machine may be short of CPU")

// An aside is control's word that this router should be sent no traffic. It serves whatever comes all the same.
type aside struct {
	disperse func() // has the present clients connect anew: few load balancers move a connection that is open
	told     atomic.Pointer[time.Time]
}

// hear takes each of control's answers.
func (a *aside) hear(standAside bool) {
	if !standAside {
		a.told.Store(nil)
		return
	}
	now, begins := time.Now(), a.ready() == nil
	if a.told.Store(&now); begins {
		slog.Warn("much later than the other routers; failing /readyz for a while, so that they take this one's clients")
		a.disperse()
	}
}

func (a *aside) ready() error {
	if told := a.told.Load(); told != nil && time.Since(*told) < asideLease {
		return errAside
	}
	return nil
}
