package terminal

import (
	"context"
	"fmt"
	"time"

	"heatsink/internal/router/inspect"
)

// History shows the past day.
type History struct {
	Table  string        `arg:"" optional:"" help:"Only this table."`
	At     string        `help:"When to begin: the latest HH:MM by this machine's clock, or a time such as 2027-01-04T03:00:00Z (default: so as to end now)." placeholder:"TIME"`
	For    time.Duration `help:"How long a period (default: 10m with --at, otherwise 1h)."`
	Access `embed:""`
}

// Run runs the command.
func (c *History) Run(ctx context.Context) error {
	period, err := c.period(time.Now())
	if err != nil {
		return err
	}
	var h inspect.History
	if err := c.call(ctx, inspect.DescribeHistory, period, &h); err != nil {
		return err
	}
	return c.show(h, func(p *page) {
		p.line("From %s until %s: %.0f requests refused, and %.0f unavailable.",
			text(time.Unix(h.From, 0)), text(time.Unix(h.Until, 0)), h.Traffic.Refused, h.Traffic.Unavailable)
		if h.Traffic.Refused+h.Traffic.Unavailable > 0 {
			p.line(`SERVED leaves out calm minutes, which aren't kept. "heatsink usage" counts those too.`)
		}
		showTraffic(p, h.Traffic, "")
		if len(h.Events) > 0 {
			p.line("\nTIME\tTABLE\tEVENT")
		}
		for _, e := range h.Events {
			p.row(time.Unix(e.Time, 0), e.Table, e.Text)
		}
		if h.EventsOmitted > 0 {
			p.line(`%d more events aren't listed. Control's log has every move, and "heatsink splits" a table's latest splits and merges.`, h.EventsOmitted)
		}
		if h.EventsUnattributed > 0 {
			p.line("The cluster had %d other events whose tables weren't recorded.", h.EventsUnattributed)
		}
	})
}

func (c *History) period(now time.Time) (inspect.Period, error) {
	period := inspect.Period{OnlyTable: c.Table}
	if c.At == "" {
		if c.For > 0 {
			period.From = now.Add(-c.For).Unix()
		}
		return period, nil
	}
	from, err := time.Parse(time.RFC3339, c.At)
	if err != nil {
		clock, err := time.Parse("15:04", c.At)
		if err != nil {
			return period, fmt.Errorf("--at: %q is like neither 03:00 nor 2027-01-04T03:00:00Z", c.At)
		}
		if from = time.Date(now.Year(), now.Month(), now.Day(), clock.Hour(), clock.Minute(), 0, 0, now.Location()); from.After(now) {
			from = from.AddDate(0, 0, -1)
		}
	}
	length := c.For
	if length <= 0 {
		length = 10 * time.Minute
	}
	period.From, period.Until = from.Unix(), from.Add(length).Unix()
	return period, nil
}
