package controller

// safekeeping is the [Escrow] as the parts below it see it. The escrow gathers its contents from those parts, so they
// can't know its type. All that they need is to learn whether the catalog can be believed, and whether a change will outlast it.
type safekeeping interface {
	// isCaughtUp reports whether the catalog has taken back what it had missed since its founding. CheckCaughtUp says why not.
	isCaughtUp() bool
	CheckCaughtUp() error
	// missedFounding is the latest founding at which the catalog turned out to be behind.
	missedFounding() uint64
	// checkRoom fails while too many changes are waiting in the escrow for another to join them.
	checkRoom() error
	// receipt returns a check of whether all changes so far have reached enough keepers.
	receipt() (check func() error)
}
