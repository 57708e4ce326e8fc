package control

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Upgrade records a refusal to finish, like any change's, so that a late copy can't end the way back.
func (s *service) Upgrade(ctx context.Context, request *wire.UpgradeRequest) (*wire.UpgradeStatus, error) {
	if to := level.Level(request.Finish); to > 0 {
		if _, err := s.changeCluster(ctx, func(st *controller.Controller, now time.Duration) error { return st.Levels.Finish(now, to) }); err != nil {
			return nil, err
		}
	}
	return call(ctx, s, func(st *controller.Controller, now time.Duration) (*wire.UpgradeStatus, error) {
		return st.Levels.Describe(now), nil
	})
}

var stragglers = rate.Sometimes{Interval: 10 * time.Second}

// tooOld reports whether a process doesn't support the cluster's level. It is then told that level, on which it stops, and is given nothing to do.
func (s *service) tooOld(address string, theirs *wire.Levels) bool {
	if !s.level.HearMember(address, theirs) {
		return true
	}
	err := s.level.Meet(0, level.Level(theirs.GetNewest()))
	if err != nil {
		stragglers.Do(func() { slog.Warn("turned a process away", "address", address, "err", err) })
	}
	return err != nil
}
