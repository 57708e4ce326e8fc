package shard

import (
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// maxRecorded bounds the tables of one shard that operators can watch at once, and so their memory.
	maxRecorded = 64
	// maxSplitsKept bounds a table's log of splits, which each one rewrites, at about 10 KiB.
	maxSplitsKept = 64
	// Below this many units a second, a key isn't worth an operator's attention.
	busyDemand = 1
)

// recordings are the tables whose requests are being recorded for an operator, oldest first.
type recordings struct{ tables []*table }

// start gives the table a recorder if it has none, at the cost of the oldest if there are too many.
func (r *recordings) start(now time.Duration, t *table, q *wire.HeatQuestion) {
	if t.recorder != nil {
		return
	}
	if len(r.tables) == maxRecorded {
		r.tables[0].recorder, r.tables = nil, r.tables[1:]
	}
	t.recorder, r.tables = heatmap.NewRecorder(now, q), append(r.tables, t)
}

// expire ends the recordings that nobody looks at any more.
func (r *recordings) expire(now time.Duration) {
	r.tables = slices.DeleteFunc(r.tables, func(t *table) bool {
		if t.recorder.Abandoned(now) {
			t.recorder = nil
		}
		return t.recorder == nil
	})
}

// describeHeat answers an operator's look, and keeps the table recorded for the next.
// It returns nil if the table isn't held here.
func (s *Shard) describeHeat(id uint64, q *wire.HeatQuestion) *wire.HeatReport {
	t := s.tables.byID[id]
	if t == nil {
		return nil
	}
	s.recordings.start(s.now, t, q)
	keys := slices.DeleteFunc(t.admission.TopKeys(heatmap.MaxKeys), func(k *wire.BusyKey) bool { return k.Demand < busyDemand })
	report := t.recorder.Report(s.now, q, t.budgets(), keys)
	report.Splits = splitLog(s.host, id)
	report.SharedReads, report.SharedReaders = t.shared.Reads, t.shared.Readers
	return report
}

func (t *table) budgets() *wire.Budgets {
	var newest *wire.Settings
	for _, g := range t.ranges.Overlapping(keyspace.All) {
		if settings := g.replica.State().Settings; settings.Version >= newest.GetVersion() {
			newest = settings
		}
	}
	return &wire.Budgets{Read: newest.GetReadBudget(), Write: newest.GetWriteBudget(), Ceiling: newest.GetCeiling()}
}

// record shows the recorder a call that has ended, at a cost of this many units.
func (g *group) record(c *call, r *wire.Reply, used uint32) {
	refused := r.Status == wire.Reply_REFUSED
	if c.req.Kind == wire.Request_PROBE || c.req.Kind == wire.Request_INQUIRY || c.req.Kind == wire.Request_HISTORY || !refused && (r.Status != wire.Reply_DONE || c.req.PageStep == wire.PageStep_PAYMENT || c.req.Step.Is(wire.Step_RESERVE)) { // these count where they are carried out
		return
	}
	if refused {
		used = max(1, c.req.Units, c.ticket.Units)
	}
	arrived := c.deadline - time.Duration(c.req.TimeoutMs)*time.Millisecond
	g.table.recorder.Record(g.s.now, heatmap.Event{
		Request: c.req, Partition: g.replica.State().Desc, Refused: refused, Units: used, Readers: r.Readers, Took: g.s.now - arrived,
		Limit: limitOf(c, r), TagWouldHelp: r.TagWouldHelp, Hot: c.ticket.Hot || c.req.PaysFirst() || r.Refusal == wire.Refusal_HOT_KEY,
	})
}

// limitOf goes by the reply if that names a limit, since some requests are refused outside admission.
func limitOf(c *call, r *wire.Reply) wire.Limit {
	switch {
	case r.DiskFull:
		return wire.Limit_LIMIT_DISK
	case r.Index != "":
		return wire.Limit_LIMIT_INDEX
	case r.Refusal == wire.Refusal_TABLE_BUDGET:
		return wire.Limit_LIMIT_BUDGET
	case r.Refusal == wire.Refusal_PARTITION_CEILING:
		return wire.Limit_LIMIT_CEILING
	}
	return c.ticket.Limit
}

// logSplit notes a split whether or not anybody looks: they are rare, and it is afterwards that one asks why.
func logSplit(h *host, cmd *wire.SplitCommand) {
	first, last := cmd.Pieces[0], cmd.Pieces[len(cmd.Pieces)-1]
	addToSplitLog(h, first.Table, &wire.SplitRecord{
		Partition: first.Id, Generation: cmd.Generation,
		First: first.First, Last: last.Last, Pieces: uint32(len(cmd.Pieces)), Reason: cmd.Reason,
	})
}

func logMerge(h *host, joined *wire.Descriptor, m *wire.Merge) {
	addToSplitLog(h, joined.Table, &wire.SplitRecord{
		Partition: joined.Id, Generation: m.LeftGeneration, First: joined.First, Last: joined.Last, Pieces: 1, Reason: m.Reason,
	})
}

func addToSplitLog(h *host, table uint64, record *wire.SplitRecord) {
	record.WallMs = h.localWallClock()
	log := splitLog(h, table)
	log.Records = append(log.Records[max(0, len(log.Records)+1-maxSplitsKept):], record)
	value, err := log.MarshalVT()
	must(err)
	h.Batch().Set(tableKey(table, kindSplits), value)
}

func splitLog(h *host, table uint64) *wire.SplitLog {
	log := new(wire.SplitLog)
	if value, ok := h.Reader().Get(tableKey(table, kindSplits)); ok {
		must(level.Unmarshal(value, log))
	}
	return log
}
