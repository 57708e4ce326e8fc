package usage

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// departed are the tables that this term has lately seen deleted, as they last were.
type departed map[uint64]departure

type departure struct {
	table *wire.Table
	date  int64
}

func (d departed) add(now int64, tables []*wire.Table) {
	for _, t := range tables {
		d[t.Id] = departure{t, now}
	}
}

// list returns a copy, and forgets those whose counts have had time to come.
func (d departed) list(now int64) departed {
	maps.DeleteFunc(d, func(_ uint64, gone departure) bool { return now-gone.date > forgetAfter })
	return maps.Clone(d)
}

// A draft is one try at a save. It changes nothing that it is given, so a try that fails can be repeated.
type draft struct {
	files   Files
	catalog Catalog
	index   *wire.UsageIndex
	tables  map[uint64]*wire.Table // all that can be named
	present []*wire.Table          // those that exist
	exists  map[uint64]bool        // likewise
	gone    departed
}

// write stores the files of the next index, and returns that. It has the last one's periods, and the tally's own fields.
func (d *draft) write(ctx context.Context, now int64, last, own *wire.UsageIndex, added additions, gone departed) (*wire.UsageIndex, error) {
	d.index, last = own.CloneVT(), last.CloneVT()
	d.index.SavedMs, d.index.Predated = max(now, last.SavedMs+1), last.Predated
	d.index.Hours, d.index.Days = last.Hours, last.Days
	d.present, d.tables, d.exists, d.gone = d.catalog.Tables(), map[uint64]*wire.Table{}, map[uint64]bool{}, gone
	for id, departure := range gone {
		d.tables[id] = departure.table
	}
	for _, t := range d.present {
		d.tables[t.Id], d.exists[t.Id] = t, true
	}
	for _, t := range d.tables {
		d.index.Predated = d.index.Predated || t.CreatedMs < d.index.BeganMs
	}
	slices.SortFunc(d.present, func(a, b *wire.Table) int { return cmp.Compare(a.Name, b.Name) }) // so that their labels compress

	current, byDay := floor(now, hour), map[int64][]int64{}
	for _, start := range slices.Compact(slices.Sorted(slices.Values(append(slices.Collect(maps.Keys(added)), current)))) {
		byDay[floor(start, day)] = append(byDay[floor(start, day)], start)
	}
	for _, start := range slices.Sorted(maps.Keys(byDay)) {
		period := periodAt(&d.index.Days, start)
		l, err := d.openDay(ctx, period)
		for _, start := range byDay[start] {
			if err == nil {
				err = d.writeHour(ctx, periodAt(&d.index.Hours, start), l, cmp.Or(added[start], new(addition)), start == current)
			}
		}
		if err == nil {
			err = d.store(ctx, period, l.encode())
		}
		if err != nil {
			return nil, err
		}
	}
	// They go by count, or a moment with a wrong date would erase them all.
	d.index.Hours = d.index.Hours[max(0, len(d.index.Hours)-int(kept/hour)-1):]
	d.index.Days = slices.DeleteFunc(d.index.Days, func(p *wire.UsagePeriod) bool { return p.StartMs+day <= d.index.Hours[0].StartMs })
	return d.index, nil
}

func findPeriod(periods []*wire.UsagePeriod, start int64) (int, bool) {
	return slices.BinarySearchFunc(periods, start, func(p *wire.UsagePeriod, start int64) int { return cmp.Compare(p.StartMs, start) })
}

func periodAt(periods *[]*wire.UsagePeriod, start int64) *wire.UsagePeriod {
	i, found := findPeriod(*periods, start)
	if !found {
		*periods = slices.Insert(*periods, i, &wire.UsagePeriod{StartMs: start})
	}
	return (*periods)[i]
}

func (d *draft) openDay(ctx context.Context, period *wire.UsagePeriod) (*labels, error) {
	file, err := d.files.get(ctx, period.File)
	if errors.Is(err, errLost) { // its hours' rows mean nothing without it
		period.File = nil
		for _, h := range d.index.Hours {
			if floor(h.StartMs, day) == period.StartMs {
				giveUp(h, err)
			}
		}
	} else if err != nil {
		return nil, err
	}
	all, err := decodeLabels(file)
	if err != nil {
		return nil, err
	}
	return newLabels(all), nil
}

// giveUp lets an hour begin again, so that the ledger goes on.
func giveUp(h *wire.UsagePeriod, why error) {
	slog.Error("usage: an hour's figures are lost", "hour_ms", h.StartMs, "err", why)
	h.File, h.Gaps = nil, h.Gaps|wire.UsageGap_FILE.Bit()
}

// writeHour adds to an hour. In the current one, every table takes its size and its tags of this moment.
func (d *draft) writeHour(ctx context.Context, period *wire.UsagePeriod, l *labels, added *addition, current bool) error {
	period.Gaps |= added.gaps
	if len(added.rows) == 0 && !current {
		return nil
	}
	if period.File == nil && !current { // control was down throughout
		period.Gaps |= wire.UsageGap_SIZE.Bit()
	}
	file, err := d.files.get(ctx, period.File)
	if errors.Is(err, errLost) {
		giveUp(period, err)
	} else if err != nil {
		return err
	}
	sum, places := addition{rows: make(map[uint64]*row, len(d.present))}, make(map[uint64]int, len(d.present))
	err = eachRow(file, len(l.Labels), func(label int, figures []byte) {
		table := l.Labels[label].Table
		*sum.row(table), places[table] = decodeRow(figures), label
	})
	if err != nil {
		return err
	}
	if current {
		for _, t := range d.present {
			places[t.Id] = l.place(t, period)
			sum.row(t.Id).add(measured(t))
		}
	}
	if !d.find(added, l) {
		period.Gaps |= wire.UsageGap_TAGS.Bit()
	}
	for table, more := range added.rows {
		t, r := d.tables[table], sum.row(table)
		r.add(more)
		_, placed := places[table]
		switch {
		case t != nil && (current || !placed):
			places[table] = l.place(t, period)
			if current || t.CreatedMs >= period.StartMs { // or else that size is of another hour, and nobody looked in this one
				r.add(measured(t))
			}
		case !placed:
			places[table] = l.latest[table]
		}
	}
	byLabel := make([]*row, len(l.Labels))
	for table, r := range sum.rows {
		// A size is that at the hour's end. An earlier term may have seen the deletion, and a table that was never measured keeps its mark.
		departure, seen := d.gone[table]
		if !d.exists[table] && (seen && departure.date < period.StartMs+hour || current && r[storedBytes] != 0) {
			r.add(measured(new(wire.Table)))
		}
		byLabel[places[table]] = r
	}
	file = make([]byte, 0, len(file))
	for label, r := range byLabel {
		if r != nil {
			file = appendRow(file, label, r)
		}
	}
	return d.store(ctx, period, file)
}

func measured(t *wire.Table) *row { return &row{storedBytes: uint64(max(0, t.Bytes+1))} }

// find names the tables that have neither a description nor a label, as well as it can, and reports whether it knows all their tags.
func (d *draft) find(added *addition, l *labels) (tagsKnown bool) {
	var strangers []uint64
	for table := range added.rows {
		if _, labelled := l.latest[table]; !labelled && d.tables[table] == nil {
			strangers = append(strangers, table)
			d.tables[table] = &wire.Table{Id: table, Name: "(unknown) " + keyspace.Format(table), Bytes: -1}
		}
	}
	for _, t := range d.catalog.Find(strangers) {
		d.tables[t.Id] = t
	}
	return !slices.ContainsFunc(strangers, func(table uint64) bool { return d.tables[table].Tags == nil && d.tables[table].CreatedMs == 0 })
}

func (d *draft) store(ctx context.Context, period *wire.UsagePeriod, contents []byte) error {
	file := &wire.UsageFile{SavedMs: d.index.SavedMs, Digest: xxhash.Sum64(contents)}
	if period.File.GetDigest() == file.Digest {
		return nil
	}
	period.File = file
	return d.files.put(ctx, &wire.UsageContents{File: file, Contents: contents})
}
