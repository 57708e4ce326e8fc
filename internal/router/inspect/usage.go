package inspect

import (
	"cmp"
	"context"
	"encoding/csv"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// DescribeUsage is the call, as X-Amz-Target names it.
const DescribeUsage = "Heatsink.DescribeUsage"

const (
	defaultUsageRows = 1000
	// maxUsageText is longer than any name or tag.
	maxUsageText = 2048
	// lastDate is in the year 5138. A later one was meant as milliseconds.
	lastDate = 1e11
)

// A UsageQuery is the input of DescribeUsage. Times are in seconds since 1970, and every field may be left out.
type UsageQuery struct {
	From, Until      int64  // widened to whole hours; by default the last 24
	OnlyTable        string // with its global indexes
	TagKey, TagValue string // only tables with this tag. An empty value matches those without it too
	ByTag            string // a row for each value of this tag, and not for each table
	Together         bool   // one row for all
	Hourly           bool   // rows for each hour
	Busiest          bool   // by units consumed, and not by name. There is no next page
	Start            *UsagePlace
	Limit            int
	AsCSV            bool // the rows come as Usage.CSV
}

// A UsagePlace is where a page begins.
type UsagePlace struct {
	Hour int64
	Name string
}

// Usage is the answer to DescribeUsage: a page of what the tables that the caller's patterns match have consumed.
type Usage struct {
	From, Until int64
	Rows        []UsageRow
	Gaps        []UsageGap  // a table may lack its rows of those times altogether
	Next        *UsagePlace `json:",omitempty"`
	CSV         string      `json:",omitempty"` // only the first page has a header
}

// A UsageRow is a table's, a global index's or a tag's. Units are at the prices that budgets pay.
type UsageRow struct {
	From, Until                         int64
	Name                                string
	ReadUnits, WriteUnits               float64
	RefusedReadUnits, RefusedWriteUnits float64
	OverBudgetUnits                     float64  // the part of those two that the budget refused. The rest met a hot key or a ceiling
	PeakReadUnits, PeakWriteUnits       float64  // a second, over the busiest ten. For several tables, the most that theirs added up to in one hour
	Bytes, ByteHours                    uint64   // of one replica: the most of any hour, and the sum of all
	Incomplete                          []string // the Kind of each gap that may make a figure too low
}

// A UsageGap is a time for which figures may be too low.
type UsageGap struct {
	From, Until int64
	Kind, Why   string
}

// UsageGaps explains each Kind.
var UsageGaps = map[string]string{
	"unfinished": "not yet reported",
	"router":     "a router stopped reporting, and what it served last is missing",
	"unrecorded": "before the oldest records",
	"file":       "no control process that answers has these records",
	"peak":       "a router reported late, so peaks may be too low",
	"size":       "some sizes weren't measured",
	"tags":       "some tables' tags weren't recorded",
}

func kindOf(kind wire.UsageGap_Kind) string { return strings.ToLower(kind.String()) }

func (in *UsageQuery) check() error {
	start := cmp.Or(in.Start, new(UsagePlace))
	switch {
	case in.Limit < 0 || in.Limit > wire.MaxUsageRows:
		return item.Invalidf("Limit must be from 1 to %d", wire.MaxUsageRows)
	case min(in.From, in.Until, start.Hour) < 0 || max(in.From, in.Until, start.Hour) > lastDate:
		return item.Invalidf("Times must be in seconds since 1970")
	case in.From >= in.Until:
		return item.Invalidf("The period must begin before it ends, and before now")
	case max(len(in.OnlyTable), len(in.TagKey), len(in.TagValue), len(in.ByTag), len(start.Name)) > maxUsageText:
		return item.Invalidf("No table or tag has so long a name")
	case in.TagKey == "" && in.TagValue != "":
		return item.Invalidf("TagValue needs a TagKey")
	case in.Together && in.ByTag != "":
		return item.Invalidf("Ask for one row for all, or one for each value of a tag, but not for both")
	case in.Busiest && (in.Hourly || in.Start != nil):
		return item.Invalidf("The busiest are listed for the whole period, on one page")
	}
	return nil
}

func (c calls) describeUsage(ctx context.Context, scope dynamo.Scope, in *UsageQuery) (any, error) {
	const hour = 60 * 60
	in.Until = cmp.Or(in.Until, c.Clock().Now().Unix()+1)
	in.From = cmp.Or(in.From, max(0, (in.Until-1)/hour-23)*hour)
	if err := cmp.Or(in.check(), mayAskAbout(scope.Caller, in.OnlyTable)); err != nil {
		return nil, err
	}
	request := &wire.UsageRequest{
		FromMs: in.From * 1000, UntilMs: in.Until * 1000, Patterns: scope.Caller.Tables, Table: in.OnlyTable, TagKey: in.TagKey, TagValue: in.TagValue,
		ByTag: in.ByTag, Together: in.Together, Hourly: in.Hourly, Busiest: in.Busiest, Limit: uint32(cmp.Or(in.Limit, defaultUsageRows)),
	}
	if in.Start != nil {
		request.Start = &wire.UsagePlace{HourMs: in.Start.Hour * 1000, Name: in.Start.Name}
	}
	page, err := c.Control().DescribeUsage(ctx, request)
	if status.Code(err) == codes.Unimplemented {
		return nil, needsUpgrade(level.Usage)
	} else if err != nil {
		return nil, err
	}
	shown := Usage{From: page.FromMs / 1000, Until: page.UntilMs / 1000, Rows: []UsageRow{}, Gaps: []UsageGap{}}
	for _, gap := range page.Gaps {
		shown.Gaps = append(shown.Gaps, UsageGap{gap.FromMs / 1000, (gap.UntilMs + 999) / 1000, kindOf(gap.Kind), UsageGaps[kindOf(gap.Kind)]})
	}
	slices.SortStableFunc(shown.Gaps, func(a, b UsageGap) int { return cmp.Compare(a.From, b.From) })
	for _, r := range page.Rows {
		row := UsageRow{
			From: shown.From, Until: shown.Until, Name: r.Place.GetName(), ReadUnits: r.Reads, WriteUnits: r.Writes,
			RefusedReadUnits: r.RefusedReads, RefusedWriteUnits: r.RefusedWrites, OverBudgetUnits: r.OverBudget,
			PeakReadUnits: r.Peak.GetReads(), PeakWriteUnits: r.Peak.GetWrites(), Bytes: r.Bytes, ByteHours: r.ByteHours, Incomplete: []string{},
		}
		if in.Hourly {
			row.From = r.Place.GetHourMs() / 1000
			row.Until = row.From + hour
		}
		for kind := wire.UsageGap_Kind(0); r.Gaps>>kind != 0; kind++ {
			if r.Gaps&kind.Bit() != 0 {
				row.Incomplete = append(row.Incomplete, kindOf(kind))
			}
		}
		shown.Rows = append(shown.Rows, row)
	}
	if page.Next != nil && !in.Busiest {
		shown.Next = &UsagePlace{page.Next.HourMs / 1000, page.Next.Name}
	}
	if in.AsCSV {
		shown.CSV, shown.Rows = usageCSV(shown.Rows, in.Start == nil), []UsageRow{}
	}
	return shown, nil
}

// mayAskAbout denies a table that isn't the caller's, since an empty answer would pass for an idle one.
func mayAskAbout(caller *wire.AccessKey, table string) error {
	if table == "" {
		return nil
	}
	return dynamo.Authorize(caller, dynamo.Describe, table)
}

// needsUpgrade is the error for a call that control, being of the last release, doesn't know.
func needsUpgrade(feature level.Level) error {
	return status.Error(codes.FailedPrecondition, level.Lacking(feature, level.Oldest))
}

func usageCSV(rows []UsageRow, withHeader bool) string {
	var text strings.Builder
	w := csv.NewWriter(&text)
	write := func(cells ...string) { _ = w.Write(cells) } // a Builder takes everything
	if withHeader {
		write("from", "until", "name", "read_units", "write_units", "refused_read_units", "refused_write_units", "over_budget_units",
			"peak_read_units", "peak_write_units", "bytes", "byte_hours", "incomplete")
	}
	date := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
	units := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	for _, r := range rows {
		write(date(r.From), date(r.Until), asText(r.Name), units(r.ReadUnits), units(r.WriteUnits),
			units(r.RefusedReadUnits), units(r.RefusedWriteUnits), units(r.OverBudgetUnits), units(r.PeakReadUnits), units(r.PeakWriteUnits),
			strconv.FormatUint(r.Bytes, 10), strconv.FormatUint(r.ByteHours, 10), strings.Join(r.Incomplete, " "))
	}
	w.Flush()
	return text.String()
}

// asText puts an apostrophe before a name that a spreadsheet might run as a formula, or that begins with one.
// So taking one away always gives the name back.
func asText(name string) string {
	if first := strings.TrimSpace(name); first != "" && strings.ContainsRune("=+-@'＝＋－＠", []rune(first)[0]) || !strings.HasPrefix(name, first) {
		return "'" + name
	}
	return name
}
