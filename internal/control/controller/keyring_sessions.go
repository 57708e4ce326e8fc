package controller

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// Sessions records which of the console's have been ended. Nobody keeps the others: routers check them by their keys' secrets.
type Sessions struct {
	keys       *Keyring
	escrow     *Escrow
	levels     *Levels
	allowances *allowances
}

// End ends the sessions of the call's key that would expire by this date. It may be repeated.
func (s Sessions) End(now time.Duration, origin *wire.Origin, expiryS int64) error {
	k := s.keys
	if err := cmp.Or(k.escrow.CheckCaughtUp(), k.Admit(origin), s.levels.Require(now, level.Logouts)); err != nil {
		return err
	}
	return s.allowances.spend(now, origin.Caller, func() error {
		if i := k.index(origin.Caller); i >= 0 && k.record.Keys[i].SessionsEndedS < expiryS {
			keys := slices.Clone(k.record.Keys) // an answer to a router may still hold the old ones
			keys[i] = keys[i].CloneVT()
			keys[i].SessionsEndedS, k.record.Keys = expiryS, keys
			k.publish()
		}
		s.escrow.owed = s.escrow.receipt() // an old catalog must not bring the session back
		return nil
	})
}
