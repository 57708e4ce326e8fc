package terminal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"heatsink/internal/cli/importer"
	"heatsink/internal/sys/observe"
)

// Following is the flags of import --follow.
type Following struct {
	Follow      bool   `help:"Copy the tables while they are written to, and then keep them up to date from their streams, until this is stopped."`
	Verify      bool   `help:"Compare every item with the source's again, and mend those that differ. This also goes on past a gap in a stream." env:"-"`
	Cutover     bool   `help:"Once the writers have stopped: disable the source's streams, apply them to their ends, and open the tables here. A source that is Heatsink is closed to writes." env:"-"`
	FromReads   int64  `help:"Scan each table at so many read units a second (default: half of its read capacity)." placeholder:"UNITS"`
	FromStreams string `help:"The endpoint of the source's streams (default: DynamoDB's in that region, or else --from)." placeholder:"URL"`
	Metrics     string `help:"Serve /metrics and /readyz here, without authentication." placeholder:"HOST:PORT" env:"-"`
}

func (f Following) check(from string) error {
	switch {
	case !f.Follow && f != Following{}:
		return errors.New("--verify, --cutover, --from-reads, --from-streams and --metrics go with --follow")
	case f.Follow && from == "":
		return errors.New("--follow needs --from")
	case f.Verify && f.Cutover:
		return errors.New("--verify would keep the writers waiting for a whole scan: run it before --cutover")
	case f.FromReads < 0:
		return errors.New("--from-reads can't be negative")
	}
	return nil
}

func (c *Import) follow(ctx context.Context) error {
	job := &importer.Follow{All: len(c.Names) == 0, Verify: c.Verify, Reads: c.FromReads, SurveyEvery: time.Minute}
	job.Note = func(table, news string) { fmt.Fprintf(os.Stderr, "%s: %s\n", harmless(table), harmless(news)) }
	if err := c.aim(&job.Copy); err != nil {
		return err
	}
	plans, err := job.Survey(ctx, c.Names)
	if plans = slices.DeleteFunc(plans, func(p *importer.Plan) bool { return p == nil }); err != nil {
		if !job.All || c.Cutover || c.DryRun || len(plans) == 0 {
			return err
		}
		fmt.Fprintln(os.Stderr, "NOT FOLLOWED for now:", harmless(err.Error())) // one table mustn't keep a standby from starting
	}
	if c.DryRun && !c.Cutover {
		return c.rehearse(plans)
	} else if err := c.reach(ctx); err != nil {
		return err
	} else if c.DryRun {
		if err := job.CheckCutover(ctx, plans); err != nil {
			return err
		}
		return c.say(object{"NotCarriedOver": announce(plans...)}, "All %d tables can be cut over. Nothing was changed, since this is a dry run.", len(plans))
	} else if err := serveMetrics(c.Metrics, job); err != nil {
		return err
	}
	defer reportProgress(ctx, &job.Counts, standing(job))()
	if lost := announce(plans...); c.Cutover {
		return c.cutOver(ctx, job, plans, lost)
	}
	if err := job.Run(ctx, plans); ctx.Err() == nil {
		return err
	}
	return c.say(object{}, "Stopped. The tables stay closed to writes, and the same command goes on from %s.", job.Checkpoints)
}

func (c *Import) rehearse(plans []*importer.Plan) (err error) {
	lost := announce(plans...)
	for _, p := range plans {
		if unfit := cmp.Or(p.Followable(), p.CanBeCutOver()); unfit != nil {
			err = errors.Join(err, fmt.Errorf("table %q: %w", p.Name, unfit))
		}
	}
	if err != nil {
		return err
	}
	return c.say(object{"NotCarriedOver": lost}, "All %d tables can be followed. Nothing was changed, since this is a dry run.", len(plans))
}

func (c *Import) cutOver(ctx context.Context, job *importer.Follow, plans []*importer.Plan, lost losses) error {
	began, names := time.Now(), []string{}
	if err := job.Cutover(ctx, plans); ctx.Err() != nil {
		return errors.New("interrupted. Keep the writers stopped, and run this again")
	} else if err != nil {
		return err
	}
	for _, p := range plans {
		names = append(names, p.Name)
	}
	return c.say(object{"Opened": names, "NotCarriedOver": lost}, "All %d tables have caught up, in %v, and are open. Start the writers on this cluster.", len(names), time.Since(began).Round(100*time.Millisecond))
}

// standing returns the rest of each line of progress.
func standing(job *importer.Follow) func() string {
	source := sourceTrouble(&job.Copy)
	return func() string {
		var worst importer.Standing
		all, ready, stopped := job.Standings(), 0, 0
		for _, s := range all {
			if s.Stopped {
				stopped++
			} else if s.Behind > worst.Behind {
				worst = s
			}
			if s.Ready {
				ready++
			}
		}
		line := fmt.Sprintf("%d verified; %d of %d tables are ready", job.Verified.Load(), ready, len(all))
		if stopped > 0 {
			line += fmt.Sprintf(", and %d are NOT FOLLOWED", stopped)
		}
		if worst.Table != "" {
			line += fmt.Sprintf("; about %v behind (%s)", worst.Behind.Round(100*time.Millisecond), harmless(worst.Table))
		}
		return line + source()
	}
}

func serveMetrics(address string, job *importer.Follow) error {
	if address == "" {
		return nil
	}
	server, err := observe.Start(observe.Config{Metrics: address})
	if err != nil {
		return err
	}
	server.Registry.MustRegister(followMetrics{job})
	server.SetReady(func() error {
		if all := job.Standings(); len(all) == 0 || slices.ContainsFunc(all, func(s importer.Standing) bool { return !s.Ready }) {
			return errors.New("not every table is ready")
		}
		return nil
	})
	return nil
}

type followMetrics struct{ job *importer.Follow }

// Describe leaves the collector unchecked.
func (followMetrics) Describe(chan<- *prometheus.Desc) {}

func (m followMetrics) Collect(to chan<- prometheus.Metric) {
	counter := func(name, help string, n int64) {
		to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(n))
	}
	var mended int64
	for _, s := range m.job.Standings() {
		gauge := func(name, help string, value float64) {
			to <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, prometheus.Labels{"table": s.Table}), prometheus.GaugeValue, value)
		}
		one := map[bool]float64{true: 1}
		gauge("heatsink_follow_lag_seconds", "About how far the table is behind its source.", s.Behind.Seconds())
		gauge("heatsink_follow_ready", "1 once the table has been copied and verified, while it is followed.", one[s.Ready])
		gauge("heatsink_follow_stopped", "1 if an error keeps the table from being followed.", one[s.Stopped])
		mended += s.Mended
	}
	counter("heatsink_follow_records_total", "Records of the source's streams that have been applied.", m.job.Records.Load())
	counter("heatsink_follow_written_items_total", "Items written or deleted here.", m.job.Written.Load())
	counter("heatsink_follow_mended_items_total", "Items that verifying has found to differ from the source's.", mended)
}

// Promote opens standbys whose source is lost.
type Promote struct {
	Names      []string `arg:"" optional:"" name:"table" help:"The tables to open (default: every standby)."`
	AcceptLoss bool     `help:"Confirm that the source takes no more writes, and that its last ones may be missing here." env:"-"`
	WasReady   bool     `help:"Confirm that the named tables, which were restored to a time, had been copied whole by then." env:"-"`
	Access     `embed:""`
}

// Run runs the command.
func (c *Promote) Run(ctx context.Context) error {
	if !c.AcceptLoss {
		return errors.New(`a standby may lack its source's last writes, and part of a transaction, and can't be made a standby again. ` +
			`If the source still answers, "heatsink import --follow --cutover" loses nothing. Otherwise stop its writers, and add --accept-loss`)
	} else if c.WasReady && len(c.Names) == 0 {
		return errors.New("name the tables that --was-ready is for")
	} else if err := c.reach(ctx); err != nil {
		return err
	}
	opened := []string{}
	err := importer.Promote(ctx, c.client, c.Names, c.WasReady, func(table string, stale bool) {
		if opened = append(opened, table); stale {
			fmt.Fprintf(os.Stderr, "%s: it had stopped being followed, or was restored to a time, so it may lack older writes too\n", harmless(table))
		}
	})
	if err != nil {
		return fmt.Errorf("%d tables have been opened, but not these.\n%w", len(opened), err)
	} else if len(opened) == 0 {
		return errors.New("this cluster has no standby")
	}
	slices.Sort(opened)
	return c.say(object{"Opened": opened}, "Opened %d tables. Start the writers on this cluster.", len(opened))
}
