package terminal

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"heatsink/internal/router/inspect"
	"heatsink/internal/rpc/wire"
)

// shownUsage is how many rows are shown as text, unless the user asks for another number.
const shownUsage = 100

// Usage shows what tables have consumed.
type Usage struct {
	Table   string `arg:"" optional:"" help:"Only this table, and its global indexes."`
	From    string `help:"When to begin: a day in UTC such as 2027-01-01, a time such as 2027-01-04T03:00:00Z, or how long ago, such as 7d or 6h (default: a day before the end)." placeholder:"TIME" env:"-"`
	Until   string `help:"When to end, likewise (default: now). Both are widened to whole hours." placeholder:"TIME" env:"-"`
	Tag     string `help:"Only tables with this tag." placeholder:"KEY=VALUE" env:"-"`
	ByTag   string `help:"A row for each value of this tag, and not for each table." placeholder:"KEY" xor:"rows" env:"-"`
	Total   bool   `help:"One row for all tables." xor:"rows" env:"-"`
	Hourly  bool   `help:"Rows for each hour." xor:"order" env:"-"`
	Busiest bool   `help:"List by units consumed, and not by name: 10,000 rows at most." xor:"order" env:"-"`
	Limit   *int   `help:"List so many rows at most; 0 lists all (default: 100, or all with --csv or --json)." placeholder:"N" env:"-"`
	CSV     bool   `help:"Print CSV."`
	Access  `embed:""`
}

// Help is shown by --help.
func (*Usage) Help() string {
	return "Units are at the prices that budgets pay, so an eventually consistent read costs half. A peak is the mean of the busiest ten seconds. " +
		"The last column says if a row's figures may be too low, and why."
}

// Run runs the command.
func (c *Usage) Run(ctx context.Context, cli *kong.Context) error {
	query, err := c.query(time.Now())
	if err != nil {
		return err
	}
	switch {
	case c.CSV && c.JSON:
		return errors.New("give --csv or --json, not both")
	case c.CSV:
		query.AsCSV = true
		all, err := c.eachPage(ctx, query, 0, func(page inspect.Usage) error {
			_, err := io.WriteString(c.out, page.CSV)
			return err
		})
		notes := newPage(cli.Stderr)
		noteGaps(notes, all)
		return cmp.Or(err, notes.Flush())
	case c.JSON:
		return c.printJSON(ctx, query)
	}
	return c.printText(ctx, query)
}

func (c *Usage) query(now time.Time) (q inspect.UsageQuery, err error) {
	q = inspect.UsageQuery{OnlyTable: c.Table, ByTag: c.ByTag, Together: c.Total, Hourly: c.Hourly, Busiest: c.Busiest}
	var paired bool
	if q.TagKey, q.TagValue, paired = strings.Cut(c.Tag, "="); c.Tag != "" && (!paired || q.TagKey == "") {
		return q, fmt.Errorf("--tag: %q is not like team=red", c.Tag)
	}
	if c.Limit != nil && *c.Limit < 0 {
		return q, errors.New("--limit can't be negative")
	}
	if q.From, err = usageTime(c.From, now); err != nil {
		return q, fmt.Errorf("--from: %w", err)
	}
	if q.Until, err = usageTime(c.Until, now); err != nil {
		return q, fmt.Errorf("--until: %w", err)
	}
	return q, nil
}

// usageTime returns seconds since 1970, or zero for no text.
func usageTime(text string, now time.Time) (int64, error) {
	if text == "" {
		return 0, nil
	}
	for _, layout := range []string{time.DateOnly, time.RFC3339} {
		if date, err := time.Parse(layout, text); err == nil {
			return max(1, date.Unix()), nil
		}
	}
	if days, err := strconv.ParseUint(strings.TrimSuffix(text, "d"), 10, 12); err == nil && strings.HasSuffix(text, "d") {
		return now.Add(-time.Duration(days) * 24 * time.Hour).Unix(), nil
	}
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return max(1, now.Add(-ago).Unix()), nil
	}
	return 0, fmt.Errorf("%q is like none of 2027-01-01, 2027-01-04T03:00:00Z, 7d and 6h", text)
}

// eachPage keeps no rows, of which there can be millions. It returns the period, the gaps of all pages, and where the next would begin.
func (c *Usage) eachPage(ctx context.Context, query inspect.UsageQuery, limit int, take func(inspect.Usage) error) (all inspect.Usage, _ error) {
	if c.Limit != nil {
		limit = *c.Limit
	}
	all.Gaps = []inspect.UsageGap{}
	for listed := 0; ; listed += query.Limit { // every page but the last is full
		if query.Limit = wire.MaxUsageRows; limit > 0 {
			query.Limit = min(query.Limit, limit-listed)
		}
		var page inspect.Usage
		if err := c.call(ctx, inspect.DescribeUsage, query, &page); err != nil {
			return all, err
		}
		all.From, all.Until, all.Next = page.From, page.Until, page.Next
		for _, gap := range page.Gaps {
			if !slices.ContainsFunc(all.Gaps, func(g inspect.UsageGap) bool { return g.Kind == gap.Kind && g.From <= gap.From && gap.Until <= g.Until }) {
				all.Gaps = append(all.Gaps, gap)
			}
		}
		if err := take(page); err != nil || page.Next == nil || listed+query.Limit == limit {
			return all, err
		}
		query.From, query.Until, query.Start = page.From, page.Until, page.Next
	}
}

// printJSON prints an inspect.Usage, a row to a line. One that an error cuts short is not JSON.
func (c *Usage) printJSON(ctx context.Context, query inspect.UsageQuery) error {
	const opening = `{"Rows":[`
	out, before := bufio.NewWriter(c.out), opening
	all, err := c.eachPage(ctx, query, 0, func(page inspect.Usage) error {
		for _, row := range page.Rows {
			line, _ := json.Marshal(row) // it came as JSON
			fmt.Fprintf(out, "%s\n%s", before, line)
			before = ","
		}
		return out.Flush()
	})
	if err != nil {
		return err
	}
	rest, _ := json.Marshal(struct { // likewise
		inspect.Usage
		Rows *struct{} `json:",omitempty"`
	}{Usage: all})
	fmt.Fprintf(out, "%s\n],%s\n", strings.TrimSuffix(before, ","), rest[1:])
	return out.Flush()
}

func (c *Usage) printText(ctx context.Context, query inspect.UsageQuery) error {
	heading, nameless := "TABLE", "(all)"
	if c.ByTag != "" {
		heading, nameless = "TAG "+harmless(c.ByTag), "(none)"
	}
	if c.Hourly {
		heading = "HOUR (UTC)\t" + heading
	}
	p := newPage(c.out)
	units := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	all, err := c.eachPage(ctx, query, shownUsage, func(page inspect.Usage) error {
		if len(page.Rows) > 0 {
			p.line("%s\tREAD UNITS\tWRITE UNITS\tREFUSED READS\tREFUSED WRITES\tOVER BUDGET\tPEAK READS/S\tPEAK WRITES/S\tSIZE\tINCOMPLETE", heading)
		} else if query.Start == nil {
			p.line("No such table was recorded.")
		}
		for _, r := range page.Rows {
			cells := []any{
				cmp.Or(r.Name, nameless), units(r.ReadUnits), units(r.WriteUnits), units(r.RefusedReadUnits), units(r.RefusedWriteUnits),
				units(r.OverBudgetUnits), units(r.PeakReadUnits), units(r.PeakWriteUnits), size(r.Bytes), r.Incomplete,
			}
			if c.Hourly {
				cells = slices.Insert(cells, 0, any(time.Unix(r.From, 0).UTC().Format("2006-01-02 15:04")))
			}
			p.row(cells...)
		}
		return p.Flush()
	})
	if err != nil {
		return err
	}
	p.line("\nFrom %s until %s.", inUTC(all.From), inUTC(all.Until))
	noteGaps(p, all)
	return p.Flush()
}

func noteGaps(p *page, all inspect.Usage) {
	for _, gap := range all.Gaps {
		p.line("Incomplete (%s) from %s until %s: %s.", gap.Kind, inUTC(gap.From), inUTC(gap.Until), gap.Why)
	}
	if all.Next != nil {
		p.line("There are more rows. Give a higher --limit.")
	}
}

func inUTC(seconds int64) string { return text(time.Unix(seconds, 0).UTC()) }
