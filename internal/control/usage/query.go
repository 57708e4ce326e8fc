package usage

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/fairness/traffic"
	"heatsink/internal/rpc/wire"
)

// A query makes one page. It holds one day's labels and one hour's file at a time, and a sum for each name.
type query struct {
	*wire.UsageRequest
	index *wire.UsageIndex
	files Files
	page  *wire.UsagePage

	groups  map[string]*group
	day     *wire.UsagePeriod
	ofLabel []*namesakes // of that day; nil for one that isn't asked for
	touched []*group     // by the hour that is being read
}

// A group is the tables that share a row.
type group struct {
	name             string
	hour             row // whose bytes are as they are, and whose peaks are those of its tables added up
	sum              row
	byteHours        uint64
	unmeasured, seen bool
	inHour           bool
}

// namesakes are a group's tables that have had one name. They were never there together, so only the largest of their peaks and sizes counts.
type namesakes struct {
	group *group
	hour  *wire.UsagePeriod
	most  [storedBytes + 1 - peakReads]uint64 // in that
}

func answerQuery(ctx context.Context, now int64, index *wire.UsageIndex, files Files, request *wire.UsageRequest) (*wire.UsagePage, error) {
	if request.Limit < 1 || request.Limit > wire.MaxUsageRows || request.FromMs < 0 || request.UntilMs <= request.FromMs {
		return nil, status.Error(codes.InvalidArgument, "the limit or the period is out of range")
	}
	q := &query{UsageRequest: request, index: index, files: files, groups: map[string]*group{}}
	q.page = &wire.UsagePage{FromMs: floor(request.FromMs, hour), UntilMs: floor(min(request.UntilMs-1, now), hour) + hour}
	q.page.UntilMs = max(q.page.UntilMs, q.page.FromMs)
	q.noteKnownGaps(now)
	for _, h := range index.Hours {
		if h.StartMs < max(q.page.FromMs, q.Start.GetHourMs()) || h.StartMs >= q.page.UntilMs || h.File == nil || q.page.Next != nil {
			continue
		}
		if err := q.read(ctx, h); ctx.Err() != nil {
			return nil, status.FromContextError(ctx.Err()).Err()
		} else if err != nil {
			q.noteGap(wire.UsageGap_FILE, h.StartMs, h.StartMs+hour)
		}
		if q.Hourly {
			q.list(h.StartMs, h.StartMs, h.StartMs+hour, q.touched)
			for _, g := range q.touched {
				*g = group{name: g.name}
			}
		}
	}
	if !q.Hourly {
		var seen []*group
		for _, g := range q.groups {
			if g.seen {
				seen = append(seen, g)
			}
		}
		q.list(0, q.page.FromMs, q.page.UntilMs, seen)
	}
	return q.page, nil
}

// noteKnownGaps notes all that the index alone shows.
func (q *query) noteKnownGaps(now int64) {
	index, began := q.index, q.index.BeganMs
	if len(index.Hours) > int(kept/hour) && index.Hours[0].StartMs > began {
		began = index.Hours[0].StartMs
	}
	if index.Predated || began > index.BeganMs {
		q.noteGap(wire.UsageGap_UNRECORDED, 0, began)
	}
	next := floor(began, hour)
	for _, h := range index.Hours {
		if h.File != nil || h.Gaps&wire.UsageGap_FILE.Bit() != 0 { // no control process was elected in the others
			q.noteGap(wire.UsageGap_SIZE, next, h.StartMs)
			next = max(next, h.StartMs+hour)
		}
		for kind := wire.UsageGap_Kind(0); h.Gaps>>kind != 0; kind++ {
			if h.Gaps&kind.Bit() != 0 {
				q.noteGap(kind, h.StartMs, h.StartMs+hour)
			}
		}
	}
	reported := min(index.SavedMs, now)
	for _, r := range index.Runs {
		if end := endOf(r, index.Runs, now); !r.Ended && index.SavedMs-r.UntilMs > silence {
			q.noteGap(wire.UsageGap_ROUTER, r.UntilMs, end)
		} else if !r.Ended {
			reported = min(reported, r.UntilMs)
		}
	}
	q.noteGap(wire.UsageGap_UNFINISHED, reported, max(q.page.UntilMs, reported))
}

// noteGap takes the part that lies in the period, and joins it to one of its kind that it touches.
func (q *query) noteGap(kind wire.UsageGap_Kind, from, until int64) {
	if from, until = max(from, q.page.FromMs), min(until, q.page.UntilMs); from >= until {
		return
	}
	for _, gap := range q.page.Gaps {
		if gap.Kind == kind && gap.FromMs <= until && from <= gap.UntilMs {
			gap.FromMs, gap.UntilMs = min(gap.FromMs, from), max(gap.UntilMs, until)
			return
		}
	}
	q.page.Gaps = append(q.page.Gaps, &wire.UsageGap{Kind: kind, FromMs: from, UntilMs: until})
}

// read adds an hour to the groups' sums.
func (q *query) read(ctx context.Context, h *wire.UsagePeriod) error {
	q.touched = q.touched[:0]
	if err := q.turnTo(ctx, floor(h.StartMs, day)); err != nil {
		return err
	}
	file, err := q.files.get(ctx, h.File)
	if err != nil {
		return err
	}
	err = eachRow(file, len(q.ofLabel), func(label int, figures []byte) {
		same := q.ofLabel[label]
		if same == nil {
			return
		}
		g := same.group
		if same.hour != h {
			*same = namesakes{group: g, hour: h}
		}
		if !g.inHour {
			g.hour, g.inHour, g.seen, q.touched = row{}, true, true, append(q.touched, g)
		}
		r := decodeRow(figures)
		g.unmeasured = g.unmeasured || r[storedBytes] == 0
		r[storedBytes] = max(1, r[storedBytes]) - 1
		for i, n := range r {
			if i >= peakReads {
				most := &same.most[i-peakReads]
				n, *most = max(n, *most)-*most, max(n, *most)
			}
			g.hour[i] += n
		}
	})
	for _, g := range q.touched {
		g.byteHours += g.hour[storedBytes]
		g.hour[storedBytes], g.inHour = max(g.hour[storedBytes], g.sum[storedBytes]), false
		g.sum.add(&g.hour)
	}
	return err
}

// turnTo finds the group of each of a day's labels.
func (q *query) turnTo(ctx context.Context, start int64) error {
	i, found := findPeriod(q.index.Days, start)
	if !found {
		return errMalformed
	}
	if q.day.GetFile().GetDigest() == q.index.Days[i].File.GetDigest() {
		return nil
	}
	file, err := q.files.get(ctx, q.index.Days[i].File)
	if err != nil {
		return err
	}
	all, err := decodeLabels(file)
	if err != nil {
		return err
	}
	sets := make([]url.Values, len(all.Tags))
	tag := func(label *wire.UsageLabels_Label, key string) string {
		if sets[label.Tags] == nil {
			sets[label.Tags], _ = url.ParseQuery(all.Tags[label.Tags]) // labels.place encoded it
		}
		return sets[label.Tags].Get(key)
	}
	q.day, q.ofLabel = q.index.Days[i], make([]*namesakes, len(all.Labels))
	byNames := map[[2]string]*namesakes{} // the group's and the table's
	viewer := &wire.AccessKey{Tables: q.Patterns}
	for place, label := range all.Labels {
		name := label.Name
		if q.Table != "" && q.Table != name && q.Table != wire.OwnerOf(name) || !viewer.Covers(name) || q.TagKey != "" && tag(label, q.TagKey) != q.TagValue {
			continue
		}
		if q.Together {
			name = ""
		} else if q.ByTag != "" {
			name = tag(label, q.ByTag)
		}
		if !q.Hourly && name < q.Start.GetName() {
			continue
		}
		if q.groups[name] == nil {
			q.groups[name] = &group{name: name}
		}
		names := [2]string{name, label.Name}
		if byNames[names] == nil {
			byNames[names] = &namesakes{group: q.groups[name]}
		}
		q.ofLabel[place] = byNames[names]
	}
	return nil
}

// list adds groups' sums of a period to the page, as far as they fit.
func (q *query) list(hourMs, from, until int64, groups []*group) {
	consumed := func(g *group) uint64 { return g.sum[traffic.Reads] + g.sum[traffic.Writes] }
	slices.SortFunc(groups, func(a, b *group) int {
		if q.Busiest && consumed(a) != consumed(b) {
			return cmp.Compare(consumed(b), consumed(a))
		}
		return cmp.Compare(a.name, b.name)
	})
	var gaps uint32
	for _, gap := range q.page.Gaps {
		if gap.FromMs < until && from < gap.UntilMs {
			gaps |= gap.Kind.Bit()
		}
	}
	for _, g := range groups {
		place := &wire.UsagePlace{HourMs: hourMs, Name: g.name}
		if hourMs == q.Start.GetHourMs() && g.name < q.Start.GetName() {
			continue
		}
		if len(q.page.Rows) == int(q.Limit) {
			q.page.Next = place
			return
		}
		units := func(part int) float64 { return float64(g.sum[part]) / traffic.HalvesInAUnit }
		shown := &wire.UsageRow{
			Place: place, Reads: units(traffic.Reads), Writes: units(traffic.Writes),
			RefusedReads: units(traffic.RefusedReads), RefusedWrites: units(traffic.RefusedWrites), OverBudget: units(traffic.OverBudget),
			Peak: ratesOf(g.sum[peakReads], g.sum[peakWrites]), Bytes: g.sum[storedBytes], ByteHours: g.byteHours, Gaps: gaps,
		}
		if g.unmeasured {
			shown.Gaps |= wire.UsageGap_SIZE.Bit()
		}
		q.page.Rows = append(q.page.Rows, shown)
	}
}
