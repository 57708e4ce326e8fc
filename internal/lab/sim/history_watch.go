package sim

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/history"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	records "heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// The promises of a partition's history.
const (
	ClocksHold         history.Promise = "no record is filed at or below a clock that was reported for its home"
	HistoryIsKept      history.Promise = "no record is dropped within its retention, or without a reader being told"
	HistoryRefusesLast history.Promise = "a history refuses no write while the disks have room for it"
	CommitTimesAgree   history.Promise = "a transaction has one commit time, and an item's never fall"
)

// A historyWatch checks partitions' histories at every write to any disk, and every answer of any node.
// Only what is committed gets written there, so the first replica to file each row gives the true order of events.
type historyWatch struct {
	w         *world
	retention time.Duration
	eras      map[tableEra]*watchedEra
	logged    map[string]time.Duration // when some log first had a row's contents, from which its age counts
	bytes     int64                    // of all the rows that have been filed
	crowded   bool                     // some disk has been short of room for them

	commits     map[uint64]uint64           // by operation
	lastCommits map[string]uint64           // by item
	changes     map[uint64][]records.Record // by table: each row's last record, in the order of filing
}

func (c *control) newHistoryWatch() *historyWatch {
	return &historyWatch{
		w: c.w, retention: shortRetention, eras: map[tableEra]*watchedEra{}, logged: map[string]time.Duration{},
		commits: map[uint64]uint64{}, lastCommits: map[string]uint64{}, changes: map[uint64][]records.Record{},
	}
}

type tableEra struct{ table, era uint64 }

type watchedEra struct {
	rows     map[records.Position]*filedRow
	reported map[keyspace.Range]uint64 // the latest clock for these homes
}

type filedRow struct {
	value   []byte
	firstUs uint64
	logged  time.Duration
	gone    time.Duration // when some replica first deleted it
}

func (h *historyWatch) era(table, era uint64) *watchedEra {
	e := h.eras[tableEra{table, era}]
	if e == nil {
		e = &watchedEra{rows: map[records.Position]*filedRow{}, reported: map[keyspace.Range]uint64{}}
		h.eras[tableEra{table, era}] = e
	}
	return e
}

// A historyBatch tells the world's historyWatch of what a process writes.
type historyBatch struct {
	store.Batch
	h *historyWatch
}

// around accepts nil.
func (h *historyWatch) around(b store.Batch) store.Batch {
	if h == nil {
		return b
	}
	return historyBatch{b, h}
}

func (b historyBatch) Set(key, value []byte) {
	switch family := store.Family(key[0]); {
	case family == store.Log:
		b.h.logging(value)
	case family == store.History && len(value) > 0:
		b.h.filing(key, value)
	}
	b.Batch.Set(key, value)
}

// DeleteLongSpan is how rows are trimmed. A replica that is removed loses them by DeleteSpan.
func (b historyBatch) DeleteLongSpan(span store.Span) {
	if store.Family(span.Start[0]) == store.History {
		b.Scan(span, true, func(key, value []byte) bool {
			table, era, at := b.h.parse(key)
			b.h.checkAge(b.h.era(table, era), at, "is deleted")
			b.h.w.counts["runs trimmed"]++
			return false
		})
		b.Scan(span, false, func(key, _ []byte) bool {
			table, era, at := b.h.parse(key)
			if row := b.h.era(table, era).rows[at]; row != nil {
				row.gone = cmp.Or(row.gone, b.h.w.now)
			}
			return true
		})
	}
	b.Batch.DeleteLongSpan(span)
}

func (h *historyWatch) parse(key []byte) (table, era uint64, at records.Position) {
	number := func(i int) uint64 { return binary.BigEndian.Uint64(key[1+8*i:]) }
	return number(0), number(2), records.Position{TimestampUs: number(3), Home: number(1)}
}

func (h *historyWatch) logging(value []byte) {
	var entry wire.LogEntry
	var cmd wire.Command
	if must(entry.UnmarshalVT(value)); entry.Membership || cmd.UnmarshalVTUnsafe(entry.Data) != nil {
		return
	}
	note := func(key, patches, it []byte) {
		if contents := string(slices.Concat(key, patches, it)); len(patches) > 0 {
			h.logged[contents] = cmp.Or(h.logged[contents], h.w.now)
		}
	}
	if write := cmd.GetWrite(); write != nil {
		for it := range write.Items {
			note(it.Key, it.Change.GetPatches(), itemIn(it.Change.GetRow()))
		}
	}
	for _, it := range cmd.GetSweep().GetPass().GetDue() {
		note(it.Place[len(partition.Place(0, 0, nil)):], it.Patches, nil)
	}
}

func (h *historyWatch) filing(key, value []byte) {
	table, era, at := h.parse(key)
	w, e := h.w, h.era(table, era)
	if known := e.rows[at]; known != nil {
		if !bytes.Equal(known.value, value) {
			w.breach(Agrees, "two replicas have filed different rows at %v", at)
		}
		return
	}
	row := &wire.HistoryRow{Home: at.Home, TimestampUs: at.TimestampUs}
	must(row.UnmarshalVT(value))
	all, err := records.Records(row)
	if len(row.Patches) == 0 { // only recovery reads it
		all, err = []records.Record{{Position: at, CommitUs: cmp.Or(row.CommitUs, at.TimestampUs+1-uint64(row.Records)), Hash: row.Hash, Key: row.Key, New: row.Item}}, nil
	}
	must(err)
	h.changes[table] = append(h.changes[table], all[len(all)-1])
	e.rows[at] = &filedRow{bytes.Clone(value), all[0].TimestampUs, h.logged[string(slices.Concat(row.Key, row.Patches, row.Item))], 0}
	h.bytes += int64(len(key) + len(value))
	w.counts["rows filed"]++
	if len(row.Key) == 0 { // it has only request IDs
		return
	}
	for homes, clock := range e.reported {
		if homes.Contains(at.Home) && all[0].TimestampUs <= clock {
			w.breach(ClocksHold, "a record is filed at %v", all[0].Position)
			break
		}
	}
	for _, r := range all {
		h.checkCommitTime(table, r)
	}
}

func (h *historyWatch) checkCommitTime(table uint64, r records.Record) {
	place := string(partition.Place(table, r.Hash, r.Key))
	if r.CommitUs < h.lastCommits[place] || r.CommitUs > r.TimestampUs {
		h.w.breach(CommitTimesAgree, "%s is committed at %d and filed at %d, after a change at %d", r.Key.Name(), r.CommitUs, r.TimestampUs, h.lastCommits[place])
	}
	h.lastCommits[place] = r.CommitUs
	if op := valueOf(r.New).Last(); op != 0 {
		if other, ok := h.commits[op]; ok && other != r.CommitUs {
			h.w.breach(CommitTimesAgree, "op %d is committed at %d and at %d", op, other, r.CommitUs)
		} else if ok {
			h.w.counts["commit times compared"]++
		}
		h.commits[op] = r.CommitUs
	}
}

// checkAge takes the last row that is gone. Machines' monotonic clocks are right to a part in a thousand.
func (h *historyWatch) checkAge(e *watchedEra, at records.Position, fate string) {
	if row := e.rows[at]; row == nil {
		h.w.breach(HistoryIsKept, "the row at %v %s, and was never filed", at, fate)
	} else if age := h.w.now - row.logged; age < h.retention*998/1000 {
		h.w.breach(HistoryIsKept, "the row at %v %s after %v", at, fate, age)
	}
}

// replied takes a node's reply as it is made. It accepts nil.
func (h *historyWatch) replied(req *wire.Request, reply *wire.Reply) {
	if h == nil {
		return
	}
	if reply.HistoryFull {
		if h.w.counts["writes refused for a history"]++; !h.crowded {
			h.w.breach(HistoryRefusesLast, "a write is refused, with %d bytes in all histories", h.bytes)
		}
	}
	if req.Kind != wire.Request_HISTORY || reply.Status != wire.Reply_DONE {
		return
	}
	var read wire.HistoryRead
	var result wire.HistoryResult
	must(cmp.Or(read.UnmarshalVT(req.Body), result.UnmarshalVT(reply.Body)))
	e, homes, clock := h.era(req.Table, read.Era), keyspace.Range{First: req.Hash, Last: result.LastHash}, result.ClockUs
	if result.LaterEra && !result.CutShort {
		clock = math.MaxUint64
	}
	e.reported[homes] = max(e.reported[homes], clock)
	switch after := (records.Position{TimestampUs: read.AfterUs, Home: read.AfterHome}); {
	case result.TrimmedUs != 0:
		h.w.counts["readers told of trimming"]++
		mark := records.Position{TimestampUs: result.TrimmedUs, Home: result.TrimmedHome}
		if h.checkAge(e, mark, "is said to be gone"); !mark.After(after) {
			h.w.breach(HistoryIsKept, "a reader from %v is told of the row at %v", after, mark)
		}
	case read.MaxRecords > 0 && !result.EraDropped:
		h.checkRows(e, homes, after, clock, result.Rows)
	}
}

// checkRows wants all that were filed, but for those that are old enough. One mark may stand for several runs, so only a whole page shows whether its reader was told.
func (h *historyWatch) checkRows(e *watchedEra, homes keyspace.Range, after records.Position, clock uint64, rows []*wire.HistoryRow) {
	given := map[records.Position]bool{}
	for _, row := range rows {
		given[records.Position{TimestampUs: row.TimestampUs, Home: row.Home}] = true
	}
	h.w.counts["rows read"] += len(rows)
	var missing []records.Position
	for at, row := range e.rows {
		if homes.Contains(at.Home) && at.After(after) && row.firstUs <= clock && !given[at] {
			missing = append(missing, at)
		}
	}
	slices.SortFunc(missing, comparePositions)
	for _, at := range missing {
		h.checkAge(e, at, "is left out")
	}
}

func comparePositions(a, b records.Position) int {
	return cmp.Or(cmp.Compare(a.TimestampUs, b.TimestampUs), cmp.Compare(a.Home, b.Home))
}

// filedIn returns the positions of the rows that a shard has had, in order.
func (h *historyWatch) filedIn(table, era uint64, shard keyspace.Range) []records.Position {
	all := slices.SortedFunc(maps.Keys(h.era(table, era).rows), comparePositions)
	return slices.DeleteFunc(all, func(at records.Position) bool { return !shard.Contains(at.Home) })
}

// room returns what a table's history may take of a machine's disk. Sizes are estimates, so it is a few times all that there is.
func (h *historyWatch) room(m *machine) int64 {
	if h == nil {
		return math.MaxInt64
	} else if m.crowded {
		return 0
	}
	return 3 * h.bytes
}
