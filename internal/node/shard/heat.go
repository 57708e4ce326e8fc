package shard

import (
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/rpc/wire"
)

const (
	// maxRecorded bounds the tables of one shard that operators can watch at once, and so their memory.
	maxRecorded = 64
	// maxSplitsKept bounds a table's log of splits, which each one rewrites, at about 10 KiB.
	maxSplitsKept = 64
	// Below this many units a second, a key isn't worth an operator's attention.
	busyDemand = 1
)

// describeHeat answers an operator's look, and keeps the table recorded for the next.
// It returns nil if the table isn't held here.
func (s *Shard) describeHeat(id uint64, q *wire.HeatQuestion) *wire.HeatReport {
	t := s.tables[id]
	if t == nil {
		return nil
	}
	if t.recorder == nil {
		if len(s.recorded) == maxRecorded {
			s.recorded[0].recorder, s.recorded = nil, s.recorded[1:]
		}
		t.recorder, s.recorded = heatmap.NewRecorder(s.now, q), append(s.recorded, t)
	}
	var keys []*wire.BusyKey
	for _, k := range t.admission.TopKeys(heatmap.MaxKeys) {
		if k.Demand >= busyDemand {
			keys = append(keys, &wire.BusyKey{Hash: k.Hash, Hot: k.Hot, Demand: float32(k.Demand), Served: float32(k.Served)})
		}
	}
	report := t.recorder.Report(s.now, q, t.budgets(), keys)
	report.Splits = s.splitLog(id)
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

func (s *Shard) endRecordings() {
	s.recorded = slices.DeleteFunc(s.recorded, func(t *table) bool {
		if t.recorder.Abandoned(s.now) {
			t.recorder = nil
		}
		return t.recorder == nil
	})
}

// record shows the recorder a call that has ended, at a cost of this many units.
func (g *group) record(c *call, r *wire.Reply, used uint32) {
	refused := r.Status == wire.Reply_REFUSED
	if c.req.Kind == wire.Request_PROBE || !refused && r.Status != wire.Reply_DONE {
		return
	}
	if refused {
		used = max(1, c.req.Units, c.ticket.Units)
	}
	arrived := c.deadline - time.Duration(c.req.TimeoutMs)*time.Millisecond
	g.table.recorder.Record(g.s.now, heatmap.Event{
		Request: c.req, Partition: g.replica.State().Desc, Refused: refused, Units: used, Took: g.s.now - arrived,
		Hot: c.ticket.Hot || c.req.Heat > 0 || r.Refusal == wire.Refusal_HOT_KEY,
	})
}

// logSplit notes a split whether or not anybody looks: they are rare, and it is afterwards that one asks why.
func (s *Shard) logSplit(cmd *wire.SplitCommand) {
	first, last := cmd.Pieces[0], cmd.Pieces[len(cmd.Pieces)-1]
	log := s.splitLog(first.Table)
	log.Records = append(log.Records[max(0, len(log.Records)+1-maxSplitsKept):], &wire.SplitRecord{
		WallMs: s.cfg.Env.WallClock(s.cfg.Self.Address), Partition: first.Id, Generation: cmd.Generation,
		First: first.First, Last: last.Last, Pieces: uint32(len(cmd.Pieces)), Reason: cmd.Reason,
	})
	value, err := log.MarshalVT()
	must(err)
	s.host.Batch().Set(tableKey(first.Table, kindSplits), value)
}

func (s *Shard) splitLog(table uint64) *wire.SplitLog {
	log := new(wire.SplitLog)
	if value, ok := s.host.Reader().Get(tableKey(table, kindSplits)); ok {
		must(log.UnmarshalVT(value))
	}
	return log
}
