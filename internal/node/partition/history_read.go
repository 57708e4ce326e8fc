package partition

import (
	"bytes"
	"cmp"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// maxHistoryBytes is as much as a consumer gets at once.
const maxHistoryBytes = 1 << 20

// A HistoryPage is the answer to a read of the history, while it is worked out.
type HistoryPage struct {
	asked  *wire.HistoryRead
	table  uint64
	homes  keyspace.Range
	result wire.HistoryResult
}

// BeginHistoryPage takes the state as it is now, and a hash that lies in it. It reports whether that is all that the answer needs.
func BeginHistoryPage(st *wire.PartitionState, hash uint64, asked *wire.HistoryRead) (p *HistoryPage, whole bool) {
	p = &HistoryPage{asked: asked, table: st.Desc.Table, homes: keyspace.Range{First: hash, Last: min(asked.LastHash, st.Desc.Last)}}
	p.result.LastHash, p.result.ClockUs, p.result.LaterEra = p.homes.Last, st.TimestampUs, eraOf(st) > asked.Era
	p.result.PresentUs = st.TimestampUs
	latest := history.Position{TimestampUs: st.History.GetLatestUs(), Home: p.homes.Last}
	return p, asked.MaxRecords == 0 || st.History == nil || !latest.After(p.after())
}

// NoteSetting takes the number of the latest setting of the cluster's clock, without which a router can't date the rows.
func (p *HistoryPage) NoteSetting(number uint64) { p.result.ClockSetting = number }

func (p *HistoryPage) after() history.Position {
	return history.Position{TimestampUs: p.asked.AfterUs, Home: p.asked.AfterHome}
}

// Read may run on any goroutine. The disk must have all that the state had applied, and may have more. It returns the work that it took.
func (p *HistoryPage) Read(disk store.Reader) (work int) {
	const seekWork = 4 << 10
	for _, r := range runsIn(disk, p.table, p.homes) {
		if work += seekWork; r.era == p.asked.Era {
			work += p.readRun(disk, r)
			p.cut()
		}
	}
	return work + seekWork
}

func (p *HistoryPage) readRun(disk store.Reader, r run) (work int) {
	firstUs := p.asked.AfterUs
	if r.home <= p.asked.AfterHome {
		firstUs++
	}
	var taken pageSize
	result := &p.result
	disk.Scan(store.Span{Start: r.key(firstUs), End: store.Under(store.History.Key(r.table, r.home, r.era)).End}, false, func(key, value []byte) bool {
		_, lastUs := parseRowKey(key)
		if work += visitWork + len(value); len(value) == 0 {
			if mark := (history.Position{TimestampUs: lastUs, Home: r.home}); mark.After(history.Position{TimestampUs: result.TrimmedUs, Home: result.TrimmedHome}) {
				result.TrimmedUs, result.TrimmedHome = lastUs, r.home
			}
			return p.asked.ForgivenUs != 0
		}
		row := new(wire.HistoryRow)
		invariant.Hold(row.UnmarshalVTUnsafe(bytes.Clone(value)) == nil, "a row of the history can be read")
		if row.Home, row.TimestampUs = r.home, lastUs; firstOf(row) > result.ClockUs || result.TrimmedUs != 0 && p.asked.ForgivenUs == 0 {
			return false
		}
		if taken.fills(p.asked) { // only a further row shows that the page is cut short
			result.ClockUs, result.CutShort = firstOf(row)-1, true
			return false
		}
		result.Rows = append(result.Rows, row)
		taken.add(row)
		return true
	})
	return work
}

func firstOf(row *wire.HistoryRow) uint64 { return row.TimestampUs + 1 - uint64(row.Records) }

type pageSize struct{ records, bytes int }

func (s *pageSize) add(row *wire.HistoryRow) {
	s.records, s.bytes = s.records+int(row.Records), s.bytes+len(row.Key)+len(row.Item)+len(row.Patches)
}

func (s pageSize) fills(asked *wire.HistoryRead) bool {
	return s.records >= int(asked.MaxRecords) || s.bytes >= int(min(cmp.Or(asked.MaxBytes, maxHistoryBytes), maxHistoryBytes))
}

// cut puts the rows of several runs in order, and lowers the clock until they fit.
func (p *HistoryPage) cut() {
	result := &p.result
	slices.SortFunc(result.Rows, func(a, b *wire.HistoryRow) int {
		return cmp.Or(cmp.Compare(a.TimestampUs, b.TimestampUs), cmp.Compare(a.Home, b.Home))
	})
	var taken pageSize
	for i, row := range result.Rows {
		if taken.add(row); taken.fills(p.asked) && i+1 < len(result.Rows) && row.TimestampUs < result.ClockUs {
			result.ClockUs, result.CutShort = row.TimestampUs, true
		}
	}
	result.Rows = slices.DeleteFunc(result.Rows, func(row *wire.HistoryRow) bool { return firstOf(row) > result.ClockUs })
}

// End returns the reply's body. It takes the state as it is after Read, which may have met a later trim. The time is the partition's clock.
func (p *HistoryPage) End(st *wire.PartitionState, clockMs uint64) []byte {
	p.result.LastTrimUs, p.result.OldUs = st.History.GetLastTrimUs(), oldThrough(st, clockMs)
	if p.asked.Era > oldestEraOf(st) && keepsHoldings(st) { // a row that is passed over only for its age could leave its predecessor in that era
		p.result.OldUs = 0
	}
	p.result.Outlived = outlivedAfter(st, p.asked.AfterUs)
	if p.result.LastTrimUs <= p.asked.ForgivenUs {
		p.result.TrimmedUs, p.result.TrimmedHome = 0, 0
	}
	if p.result.EraDropped = p.asked.Era < oldestEraOf(st); p.result.EraDropped || p.result.TrimmedUs != 0 {
		p.result.Rows = nil
	}
	return marshal(&p.result)
}
