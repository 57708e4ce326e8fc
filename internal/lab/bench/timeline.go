package bench

import (
	"time"

	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// addTimelines plots all the runs pooled, and then each alone.
func addTimelines(r *report.Report, runs []*outcome, marks []report.Mark) {
	if surges := withSurge(runs); len(surges) > 1 {
		r.Sections = append(r.Sections, report.Section{Title: "All runs pooled, second by second", Marks: marks, Charts: openingCharts(surges)})
	}
	for i, run := range runs {
		r.Sections = append(r.Sections, report.Section{Title: "Second by second: " + run.Name, Marks: marks, Charts: openingCharts(runs[i : i+1])})
	}
}

// A plotter makes series from the pooled samples of some runs of one plan.
type plotter struct {
	*trial
	runs int
}

// line plots a figure of each second's samples.
func (p plotter) line(name string, ss samples, figure func(samples) float64) report.Series {
	return series(name, p.Plan.Duration, func(second window) float64 { return figure(ss.during(second)) })
}

// rate plots how many samples match in each second of an average run.
func (p plotter) rate(name string, ss samples, match func(*load.Sample) bool) report.Series {
	return p.line(name, ss, func(ss samples) float64 { return ss.count(match) / float64(p.runs) })
}

// served plots a total of what was answered as done in each second of an average run.
func (p plotter) served(name string, ss samples, worth func(*load.Sample) float64) report.Series {
	totals := map[time.Duration]float64{}
	for i := range ss {
		if isDone(&ss[i]) {
			totals[ss[i].Done.Truncate(time.Second)] += worth(&ss[i]) / float64(p.runs)
		}
	}
	return series(name, p.Plan.Duration, func(second window) float64 { return totals[second.From] })
}

func one(*load.Sample) float64 { return 1 }

// percentOf values an attempt by its share of one second's budget.
func percentOf(budget float64) func(*load.Sample) float64 {
	return func(s *load.Sample) float64 { return 100 * float64(s.Admitted()) / budget }
}

// trafficCharts plots one run whose requests are all alike.
func trafficCharts(t *trial) []report.Chart {
	p := plotter{t, 1}
	return []report.Chart{
		chart("Answers a second", p.served("served", t.Samples, one), p.rate("refused", t.Samples, isRefused)),
		chart("Latency of served requests, ms", p.line("p99", t.Samples, samples.p99), p.line("p50", t.Samples, median)),
		chart("The generators' own lag, ms", p.line("p99", t.Samples, lagP99)),
	}
}

func chart(title string, series ...report.Series) report.Chart {
	return report.Chart{Title: title, Series: series}
}

func median(ss samples) float64 { return ss.latency(0.5) }
func lagP99(ss samples) float64 { return ss.lag(0.99) }

func openingCharts(runs []*outcome) []report.Chart {
	p := plotter{runs[0].trial, len(runs)}
	reads, writes := pooled(runs, func(o *outcome) samples { return o.reads }), pooled(runs, func(o *outcome) samples { return o.writes })
	inBursts, steadily := pooled(runs, func(o *outcome) samples { return o.bursts }), pooled(runs, func(o *outcome) samples { return o.steady })
	others, hotKeys := pooled(runs, func(o *outcome) samples { return o.others }), pooled(runs, func(o *outcome) samples { return o.hot })
	elsewhere := pooled(runs, func(o *outcome) samples { return o.quiet })
	table := pooled(runs, func(o *outcome) samples { return o.of(ordinary, bursts, steady, crowd, hot) })
	partitions := series("partitions", p.Plan.Duration, func(second window) float64 {
		return spreadOf(runs, func(o *outcome) float64 { return float64(len(o.mapAt(second.To).Partitions)) }).median()
	})
	return []report.Chart{
		chart("Bystanders' latency, ms",
			p.line("reads p99", reads, samples.p99), p.line("writes p99", writes, samples.p99),
			p.line("reads p50", reads, median), p.line("writes p50", writes, median)),
		chart("Refusals of keys that aren't hot, a second",
			p.rate("bystanders", pool(reads, writes), isRefused), p.rate("in bursts", inBursts, isRefused), p.rate("steady", steadily, isRefused),
			p.rate("other partitions", others, isRefused), p.rate("quiet table", elsewhere, isRefused)),
		chart("The table's requests, a second",
			p.rate("all, not counting retries", table, isFirst), p.rate("hot: attempts", hotKeys, isAny),
			p.served("hot: served", hotKeys, one), p.rate("bystanders", pooled(runs, func(o *outcome) samples { return o.bystanders }), isAny)),
		chart("Admitted, % of budget",
			p.served("reads", table.where(isRead), percentOf(p.budgets()[0])), p.served("writes", table.where(isWrite), percentOf(p.budgets()[1]))),
		chart("Others' p99, ms",
			p.line("quiet table", elsewhere, samples.p99), p.line("hot keys", hotKeys, samples.p99), p.line("bursts", inBursts, samples.p99),
			p.line("steady keys", steadily, samples.p99), p.line("other partitions", others, samples.p99)),
		chart("Partitions", partitions),
		chart("The generators' own lag, p99, ms", p.line("bystanders'", pool(reads, writes), lagP99), p.line("hot keys'", hotKeys, lagP99)),
	}
}
