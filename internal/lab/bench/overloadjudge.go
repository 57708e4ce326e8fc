package bench

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The targets of an overload.
const (
	servedTarget   = 99.0 // percent of requests
	recoveryTarget = 5 * time.Second
	plateauTarget  = 90.0 // percent of capacity
	memoryGrowth   = 1.2  // of the plateau's last third over its middle one
)

const (
	// capacitySpan is how long a rising rate must be served to count.
	capacitySpan = 3 * time.Second
	// A run must end with staysFor of service, or it hasn't recovered.
	staysFor = 5 * time.Second
)

// firstAttempts are the groups that hold one attempt for each request.
var firstAttempts = []string{background, ordinary, hot}

// percentServed is of the ordinary requests that were due in the window, at their first attempt and in time.
func (b *Overload) percentServed(t *trial, w window) float64 { return percentWithin(t, w, b.Within) }

func percentWithin(t *trial, w window, limit time.Duration) float64 {
	sum := t.Digest.during(w, background, ordinary)
	return 100 * sum.Latency.upTo(limit) / sum.attempts()
}

func (b *Overload) keptUp(t *trial, w window) bool { return b.percentServed(t, w) >= servedTarget }

// throughput is counted by when requests were answered, so a queue that is still growing adds nothing to it.
func throughput(t *trial, w window) float64 { return t.Digest.during(w).Answered / w.seconds() }

func (b *Overload) held(t *trial) bool { return b.keptUp(t, window{settled, t.Plan.Duration}) }

// capacityOf returns the rate that was held or, if none was tried, the highest throughput of any span in which the cluster kept up. It is NaN if there is none.
func (b *Overload) capacityOf(search []*trial) float64 {
	if last := search[len(search)-1]; last.Facts[heldFact] > 0 && b.held(last) {
		return last.Facts[heldFact]
	} else if last.Facts[heldFact] > 0 {
		return math.NaN()
	}
	var rates spread
	for _, t := range search {
		for w := (window{settled, settled + capacitySpan}); w.To <= t.Plan.Duration; w = (window{w.From + time.Second, w.To + time.Second}) {
			if b.keptUp(t, w) {
				rates = append(rates, throughput(t, w))
			}
		}
	}
	if len(rates) == 0 {
		return math.NaN()
	}
	return math.Round(rates.most())
}

// recovery returns the whole seconds from the trigger's end until the cluster keeps up in every second that is left. It is infinite if it never does.
func (b *Overload) recovery(t *trial) float64 { return b.recoveryWithin(t, b.Within) }

// recoveryWithin is the same, for requests that may take so long.
func (b *Overload) recoveryWithin(t *trial, limit time.Duration) float64 {
	w := b.after()
	from := w.To
	for from > w.From && percentWithin(t, window{from - time.Second, from}, limit) >= servedTarget {
		from -= time.Second
	}
	if w.To-from < min(staysFor, b.After) {
		return math.Inf(1)
	}
	return (from - w.From).Seconds()
}

func (b *Overload) judge(r *report.Report, trials []*trial) {
	first := slices.IndexFunc(trials, func(t *trial) bool { return t.Facts[capacityFact] > 0 })
	if first < 0 {
		first = len(trials)
	}
	search, runs := trials[:first], trials[first:]
	r.Describe("%v tables have at least %v partitions. %v%% of requests are strong reads. Served in time means within %v.", b.Tables, b.TotalPartitions, 100*b.Reads, b.Within)
	if len(runs) > 0 {
		b.judgeRuns(r, runs)
	} else {
		b.judgeSearch(r, search)
	}
	for _, t := range search {
		r.Sections = append(r.Sections, b.section(t, "The search for capacity, "+t.Name, nil))
	}
}

func (b *Overload) judgeSearch(r *report.Report, search []*trial) {
	ramp := slices.DeleteFunc(slices.Clone(search), func(t *trial) bool { return t.Facts[heldFact] > 0 })
	periodTable(r, "A rising rate")
	for _, t := range ramp {
		for from := settled; from < t.Plan.Duration; from += capacitySpan {
			w := window{from, from + capacitySpan}
			b.periodRow(r, report.Sprintf("to %v", math.Round(t.stream(background).Rate.At(w.To))), t, w)
		}
	}
	if len(ramp) < len(search) {
		periodTable(r, "A steady rate")
	}
	for _, t := range search[len(ramp):] {
		b.periodRow(r, t.Name, t, window{settled, t.Plan.Duration})
	}
	last, capacity := ramp[len(ramp)-1], b.capacityOf(search)
	if b.keptUp(last, window{last.Plan.Duration - capacitySpan, last.Plan.Duration}) {
		r.Warn("The cluster never gave way, so its capacity is higher. Raise --up-to.")
	}
	r.Headline("capacity", r.Check(capacity > 0, "There is a rate of which 99% is served in time", "up to %v requests a second", capacity), "%v", capacity)
	r.Figure("capacity", capacity)
}

func periodTable(r *report.Report, title string) {
	r.Table(title, "offered a second", "retries", "served", "% in time", "p50 ms", "p99 ms", "lag p99 ms", "elections", "attempts not served")
}

func (b *Overload) periodRow(r *report.Report, name string, t *trial, w window) {
	firsts, all := t.Digest.during(w, firstAttempts...), t.Digest.during(w)
	r.Row(name, math.Round(firsts.attempts()/w.seconds()), math.Round((all.attempts()-firsts.attempts())/w.seconds()), math.Round(throughput(t, w)),
		b.percentServed(t, w), firsts.Latency.quantile(0.5), firsts.p99(), firsts.lagP99(), t.Vitals.during(electionsSeries, w).sum(), causesOf(all.Outcomes))
}

func (b *Overload) describeTrigger() string {
	switch b.Case {
	case squeeze:
		return report.Sprintf("every storage machine is left %v of its limit", b.Share)
	case slowMachine:
		return report.Sprintf("one storage machine is left %v of its limit", b.Share)
	case delay:
		return report.Sprintf("all that the storage machines send is %v late", b.Delay)
	case blackout:
		return "nothing reaches the storage machines or leaves them"
	case burst:
		return report.Sprintf("the load is %v times that", b.Times)
	case plateau:
		return report.Sprintf("the load is %v times capacity", b.Times)
	}
	return report.Sprintf("%v hot keys bring the load to %v times capacity", b.HotKeys, b.Times)
}

func (b *Overload) judgeRuns(r *report.Report, runs []*trial) {
	capacity := runs[0].Facts[capacityFact]
	r.Describe("The load is %v%% of a capacity of %v requests a second. For %v, %v.", 100*b.Load, capacity, b.length(), b.describeTrigger())
	if b.Retries > 0 {
		r.Describe("Every client tries %v times.", 1+b.Retries)
	}
	r.Figure("capacity", capacity)
	marks := []report.Mark{{Second: b.during().From.Seconds(), Label: b.Case}, {Second: b.during().To.Seconds(), Label: "over"}}
	for _, t := range runs {
		periodTable(r, t.Name)
		b.periodRow(r, "before", t, b.before())
		b.periodRow(r, b.Case, t, b.during())
		b.periodRow(r, "after", t, b.after())
		b.periodRow(r, "the last 5 s", t, window{t.Plan.Duration - staysFor, t.Plan.Duration})
		r.Sections = append(r.Sections, b.section(t, report.Sprintf("%v: for %v, %v", t.Name, b.length(), b.describeTrigger()), marks))
	}

	untouched := window{b.before().From, b.before().To - b.Within} // later requests may still be under way when the trigger comes
	calm := spreadOf(runs, func(t *trial) float64 { return b.percentServed(t, untouched) })
	r.Check(calm.least() >= servedTarget, "Before the trigger, 99% is served in time", "%v%%", calm)
	r.Figure("during_pct", spreadOf(runs, func(t *trial) float64 { return b.percentServed(t, b.during()) }).least())
	switch b.Case {
	case slowMachine:
		b.judgeSlowMachine(r, runs)
	case plateau:
		b.judgePlateau(r, runs)
	case hotKeys:
		b.judgeHotKeys(r, runs)
	}
	b.judgeRecovery(r, runs)
}

func (b *Overload) judgeRecovery(r *report.Report, runs []*trial) {
	took := spreadOf(runs, b.recovery)
	result := report.Sprintf("after %v s", took)
	if never := len(slices.DeleteFunc(slices.Clone(took), func(s float64) bool { return !math.IsInf(s, 1) })); never > 0 {
		result = report.Sprintf("not within %v, in %v of %v runs", b.After, never, len(runs))
	}
	verdict := r.Check(took.most() <= recoveryTarget.Seconds(), "Within 5 s of its end 99% is served in time again, and stays so", "%v", result)
	r.Headline("recovery", verdict, "%v", took.most())
	r.Figure("recovery_s", took.most())
	r.Figure("recovery_however_late_s", spreadOf(runs, func(t *trial) float64 { return b.recoveryWithin(t, load.MaxLatency) }).most())
}

// judgeSlowMachine allows the cluster as long to lead the machine's partitions elsewhere as it has to recover.
func (b *Overload) judgeSlowMachine(r *report.Report, runs []*trial) {
	w := window{b.during().From + recoveryTarget, b.during().To}
	if w.From >= w.To {
		return
	}
	served := spreadOf(runs, func(t *trial) float64 { return b.percentServed(t, w) })
	r.Check(served.least() >= servedTarget, "From 5 s into it, 99% is served in time though the machine is still slow", "%v%%", served)
	r.Figure("while_slow_pct", served.least())
}

// total sums the window of every run.
func total(runs []*trial, w window, groups ...string) *tally {
	sum := newTally()
	for _, t := range runs {
		sum.add(t.Digest.during(w, groups...))
	}
	return sum
}

func percentOfCapacity(runs []*trial, w window) spread {
	return spreadOf(runs, func(t *trial) float64 { return 100 * throughput(t, w) / t.Facts[capacityFact] })
}

func (b *Overload) judgePlateau(r *report.Report, runs []*trial) {
	w := b.during()
	third := (b.length() / 3).Truncate(time.Second)
	middle, last := window{w.To - 2*third, w.To - third}, window{w.To - third, w.To}

	served := percentOfCapacity(runs, w)
	verdict := r.Check(served.least() >= plateauTarget, "At least 90% of capacity is served", "%v%%, and %v%% in the last third", served, percentOfCapacity(runs, last))
	r.Headline("of-capacity", verdict, "%v", served.least())
	r.Figure("of_capacity_pct", served.least())

	sum := total(runs, w)
	silent := sum.Outcomes[client.Unknown] + sum.Outcomes[client.NoAnswer]
	r.Check(silent+sum.Overdue == 0, "The rest gets an explicit refusal, within 5 s", "%v; %v answers took longer", causesOf(sum.Outcomes), sum.Overdue)
	r.Figure("unknown", sum.Outcomes[client.Unknown])
	r.Figure("no_answer", sum.Outcomes[client.NoAnswer]+sum.Overdue)

	for _, role := range []cluster.Role{cluster.Node, cluster.Router} {
		peak := func(t *trial, w window) float64 { return t.Vitals.during(memoryOf(role), w).most() / 1e6 }
		calm := spreadOf(runs, func(t *trial) float64 { return peak(t, b.before()) })
		most := spreadOf(runs, func(t *trial) float64 { return peak(t, w) })
		growth := spreadOf(runs, func(t *trial) float64 { return peak(t, last) / peak(t, middle) })
		r.Check(growth.most() <= memoryGrowth, "The "+string(role)+"s' memory levels off", "%v MB in all at most, from %v; the last third has %v times the middle one", most, calm, growth)
		r.Figure(string(role)+"_mb", most.most())
	}

	handovers := spreadOf(runs, func(t *trial) float64 { return t.Vitals.handovers(w) })
	elections := spreadOf(runs, func(t *trial) float64 { return t.Vitals.during(electionsSeries, w).sum() })
	r.Headline("elections", r.Check(elections.most() == 0, "There is no election", "%v, of which %v were handovers", elections, handovers), "%v", elections.most())
	r.Figure("elections", elections.most())
	r.Figure("handovers", handovers.most())
}

func (b *Overload) judgeHotKeys(r *report.Report, runs []*trial) {
	r.Table("While the keys were hot, at the first attempt", "offered a second", "% served", "p50 ms", "p99 ms", "p99 before", "not served")
	for _, g := range []struct{ group, name, figure string }{{ordinary, "bystanders in their table", "bystanders"}, {background, "other tables", "others"}, {hot, "hot keys", ""}} {
		sum := total(runs, b.during(), g.group)
		r.Row(g.name, math.Round(sum.attempts()/b.during().seconds()/float64(len(runs))), 100*sum.served()/sum.attempts(),
			sum.Latency.quantile(0.5), sum.p99(), total(runs, b.before(), g.group).p99(), causesOf(sum.Outcomes))
		if g.group != hot {
			verdict := r.Check(sum.refused() == 0 && sum.served() > 0, "Nothing is refused of the "+g.name, "%v of %v, with a p99 of %v ms", sum.refused(), sum.attempts(), sum.p99())
			r.Headline(g.figure+"-refused", verdict, "%v", sum.refused())
			r.Figure(g.figure+"_refused", sum.refused())
			r.Figure(g.figure+"_p99_ms", sum.p99())
		}
	}
	r.Figure("of_capacity_pct", percentOfCapacity(runs, b.during()).least())
}

// section plots a trial. Its first chart is what was served against what was offered.
func (b *Overload) section(t *trial, title string, marks []report.Mark) report.Section {
	line := func(name string, figure func(*tally) float64, groups ...string) report.Series {
		return series(name, t.Plan.Duration, func(second window) float64 { return figure(t.Digest.during(second, groups...)) })
	}
	outcomes := func(title string, kinds ...client.Outcome) report.Chart {
		c := chart(title)
		for _, kind := range kinds {
			c.Series = append(c.Series, line(kind.String(), func(sum *tally) float64 { return sum.Outcomes[kind] }))
		}
		return c
	}
	answered := func(sum *tally) float64 { return sum.Answered }
	traffic := chart("Requests a second", line("offered", (*tally).attempts, firstAttempts...), line("served", answered))
	if b.Case == hotKeys {
		traffic.Series = append(traffic.Series, line("hot-served", answered, hot))
	}
	if b.Retries > 0 {
		traffic.Series = append(traffic.Series, line("retries", (*tally).attempts, retried))
	}
	charts := []report.Chart{
		traffic,
		chart("Ordinary requests served in time", series("%", t.Plan.Duration, func(second window) float64 { return b.percentServed(t, second) })),
		outcomes("Refusals a second", client.Busy, client.Unreachable, client.HotKey, client.PartitionCeiling, client.TableBudget),
		outcomes("Other failures a second", client.Unknown, client.NoAnswer, client.Unsent),
		chart("Ordinary requests' latency, and the generators' lag, ms",
			line("p50", func(sum *tally) float64 { return sum.Latency.quantile(0.5) }, background, ordinary),
			line("p99", (*tally).p99, background, ordinary), line("lag", (*tally).lagP99)),
	}
	return report.Section{Title: title, Marks: marks, Charts: append(charts, vitalsCharts(t, b.Metric)...), OneTable: true}
}
