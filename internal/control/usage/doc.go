// Package usage is the ledger of what each table has consumed, by the hour. It is for bills, so nothing is counted
// twice, and whatever may be missing is named in each answer.
//
// Routers count, as they answer: a call is answered once, whatever leaders, splits and merges it met. Each router
// numbers its slots of ten seconds, and keeps them until they are saved (control/client.Backlog).
//
// The elected control process adds slots up (tally.go). About once a minute it adds the sums to their hours' files
// (save.go), puts the new files on a majority of the control processes (files.go), and then commits one record to
// the catalog: the index, which names the files and says how far each router has been counted. So the sums and those
// marks change together, and a successor asks for exactly what the files lack.
//
// A process that starts copies the files that it lacks before it is ready, so that they outlast the replacement of each in turn.
//
// The figures stay out of the catalog because 35 days of 30,000 tables are hundreds of megabytes. The index is about 30 KB,
// and a new term reads nothing else. Queries (query.go) read only saved files, so no figure that was shown is taken back.
package usage

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// Dates and spans are in milliseconds, as on the wire.
const (
	second = int64(time.Second / time.Millisecond)
	minute = 60 * second
	hour   = 60 * minute
	day    = 24 * hour

	slotSpan = int64(wire.UsageSlotSpan / time.Millisecond)
	// kept covers the longest month, and a few days in which to make its bills.
	kept = 35 * day
	// silence is how far a router's slots may trail before it is missed.
	silence = 3 * slotSpan
)

func floor(date, span int64) int64 { return date - date%span }
