// Package latecopy decides whether a request whose ID is not on record is new, or may be a late copy of one that has taken effect.
//
// A copy can come at any time: somebody captured it, or a router was paused while it held it. Partitions and control
// keep each ID's result for a while. Once they have forgotten it, only the dates that the client wrote give a copy away:
//
//   - Whoever forgets IDs remembers when their requests were signed, and rejects an unknown ID from about such a time (dates.go).
//   - A UUIDv7 has a date of its own, which stays the same when a retry is signed anew (uuid.go).
//   - A write names its table only by name, so a table also refuses the writes of earlier tables of that name (earlier.go).
//   - A table that was restored without its request IDs refuses all writes until their retries have run out (restored.go).
//
// The package has the rules and their limits, and its callers store what it returns. See journal/request-ids.md.
package latecopy

import "time"

const (
	// RetrySpanMs is how far apart the attempts of one request may be signed, and still give each other away. Clients are told that an ID lasts so long.
	RetrySpanMs = 10 * 60_000
	// MaxSkewMs is how far from the true time a router lets a signature be dated (sigv4.MaxSkew).
	MaxSkewMs = 15 * 60_000
	// Life is how long routers can go on accepting copies of a request: its date may be ahead,
	// a retry may be signed later, and a signature then lasts. One minute is to spare.
	Life = (MaxSkewMs+RetrySpanMs+MaxSkewMs)*time.Millisecond + time.Minute

	// MaxUUIDLeadMs is how far ahead a request ID that is a UUIDv7 may be dated. It is less than RetrySpanMs,
	// so by the time one is forgotten, and earlier dates are barred, they are in the past.
	MaxUUIDLeadMs = 5 * 60_000
	// FastMs is how far ahead a write must be dated for its clock to count as fast. A busy table's successor
	// tells copies of such writes by a list, since to bar their dates would shut out the clocks that are right.
	FastMs = 2000
	// MaxDateRanges is how many ranges of dates are kept. With only the latest date, one request that a
	// client and a router with wrong clocks had dated next year would bar all requests until then.
	MaxDateRanges = 4
)
