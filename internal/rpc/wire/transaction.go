package wire

// TransactionPrice is how many times as much an item costs in a transaction.
const TransactionPrice = 2

// MaxStepBytes keeps a step's log entry, and its reply, well within what a link carries. Routers bound a
// transaction's request, but a small request can read or rewrite large items.
const MaxStepBytes = 16 << 20

// TokenReused is the message of a MISMATCH that is sure to be with another transaction.
const TokenReused = "The client request token or request ID was already used for a different request"

// TooMuchRewritten is the message of an item that is INVALID because its step's new rows pass MaxStepBytes.
const TooMuchRewritten = "Transaction size has exceeded the maximum allowed size"

// DatedAhead is the message of an item that is INVALID for its request ID's date.
const DatedAhead = "The request ID is a UUIDv7 dated more than 5 minutes ahead. This attempt had no effect"

// Is reports whether the step has the role. It accepts nil, as do the next two.
func (s *Step) Is(role Step_Role) bool { return s != nil && s.Role == role }

// Releases reports whether the step removes a lock.
func (s *Step) Releases() bool { return s.Is(Step_COMMIT) || s.Is(Step_ABORT) }

// Finishes reports whether the step only carries out what has been decided. No limit may refuse it.
func (s *Step) Finishes() bool { return s.Releases() || s.Is(Step_FORGET) }

// Addresses returns those of the partition's members.
func (d *Descriptor) Addresses() []string {
	addresses := make([]string, len(d.GetMembers()))
	for i, m := range d.GetMembers() {
		addresses[i] = m.Address
	}
	return addresses
}

// IsSpareRecord reports whether a probe's record serves only to catch another use of its token, so that it is the first that a busy leader refuses.
func (r *Request) IsSpareRecord() bool { return len(r.BarResult) > 0 && !r.BarUnpaid }
