package bench

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// onset is the start of a disturbance, which is also judged alone: in a longer window it would be diluted.
const onset = 2 * time.Second

// A comparison sets one group's p99 in a disturbance against its p99 in the calm before, over several runs.
type comparison struct {
	name                  string
	calm, disturbed       samples // a baseline is calm throughout
	before, after, ratios spread  // of each disturbed run alone
	whole, onset          estimate
	noise                 estimate // as whole, but of the baselines
}

// compare takes each run's samples, and its windows before and during the disturbance.
func compare[T interface{ isBaseline() bool }](name string, runs []T, of func(T) (ss samples, before, after window)) comparison {
	c := comparison{name: name}
	var wholes, onsets, baselines, baselineOnsets []pair
	for _, run := range runs {
		ss, before, after := of(run)
		whole, start := pair{ss, before, after}, pair{ss, before, window{after.From, min(after.To, after.From+onset)}}
		c.calm = append(c.calm, ss.during(before)...)
		if run.isBaseline() {
			baselines, baselineOnsets = append(baselines, whole), append(baselineOnsets, start)
			c.calm = append(c.calm, ss.during(after)...)
			continue
		}
		wholes, onsets = append(wholes, whole), append(onsets, start)
		c.disturbed = append(c.disturbed, ss.during(after)...)
		was, is := whole.p99s()
		c.before, c.after, c.ratios = append(c.before, was), append(c.after, is), append(c.ratios, is/was)
	}
	c.whole, c.onset, c.noise = estimateRatio(wholes, baselines), estimateRatio(onsets, baselineOnsets), estimateRatio(baselines, nil)
	return c
}

func (c comparison) empty() bool { return len(c.calm)+len(c.disturbed) == 0 }

func (c comparison) measured() samples { return pool(c.calm, c.disturbed) }

// levelled returns the samples with each write's latency scaled down by the given factor. If that is the ratio of
// the writes' calm p99 to the reads', a slow read counts for as much as a slow write, and one p99 can speak for both.
func (ss samples) levelled(factor float64) samples {
	ss = slices.Clone(ss)
	for i := range ss {
		if s := &ss[i]; isWrite(s) && factor > 0 {
			s.Done = s.Due + time.Duration(float64(s.Latency())/factor)
		}
	}
	return ss
}

// compareKinds compares a group's reads, its writes, and then both levelled, which has the most data.
func compareKinds(whose string, group func(name string, pick func(samples) samples) comparison) (reads, writes, both comparison) {
	reads = group(whose+" reads", func(ss samples) samples { return ss.where(isRead) })
	writes = group(whose+" writes", func(ss samples) samples { return ss.where(isWrite) })
	factor := writes.calm.p99() / reads.calm.p99()
	return reads, writes, group(whose+" requests, levelled", func(ss samples) samples { return ss.levelled(factor) })
}

func comparisonTable(r *report.Report, title, before, after string, comparisons ...comparison) {
	r.Table(title+" (the median run's ms; ratios are of all runs pooled, with 90% intervals)",
		"requests", "refused", before+" p99", after+" p99", "ratio", "worst run", "first 2 s", "with no "+after)
	for _, c := range comparisons {
		if !c.empty() {
			r.Row(c.name, len(c.calm)+len(c.disturbed), c.calm.count(isRefused)+c.disturbed.count(isRefused),
				c.before.median(), c.after.median(), c.whole, c.ratios.most(), c.onset, c.noise)
		}
	}
}

// checkSlowdown holds the whole disturbance, and then its onset, to the limit. A group that sent nothing is left out.
func (c comparison) checkSlowdown(r *report.Report, limit float64) {
	if c.empty() {
		return
	}
	target := fmt.Sprintf("The p99 of %v rises at most %.1f times", c.name, limit)
	r.Judge(c.whole.atMost(limit), target, "%v, from %v to %v ms, of %v requests", c.whole, c.before.median(), c.after.median(), c.whole.requests)
	r.Judge(c.onset.atMost(limit), target+" in the first 2 s", "%v, of %v requests", c.onset, c.onset.requests)
	r.Ratios = append(r.Ratios, c.whole.plot(c.name, limit), c.onset.plot("first 2 s", limit))
}

// slowest returns the served attempts from a quantile of latency upward.
func (ss samples) slowest(q float64) samples {
	least := ss.latency(q)
	return ss.where(func(s *load.Sample) bool { return isDone(s) && milliseconds(s.Latency()) >= least })
}

// meanIn returns the mean time in a stage, in milliseconds.
func (ss samples) meanIn(stage load.Stage) float64 {
	return ss.sum(func(s *load.Sample) int { return int(s.In(stage)) }) / float64(len(ss)) / float64(time.Millisecond)
}

// stagesInOrder follows a request from its client to the disk.
var stagesInOrder = []load.Stage{load.Generator, load.Pool, load.Socket, load.Router, load.Network, load.Queue, load.Tokens, load.Disk, load.Log, load.Execute}

// stageTable shows where the slowest requests of each group spent their time.
func stageTable(r *report.Report, before, after string, comparisons ...comparison) {
	var columns []string
	for _, stage := range stagesInOrder {
		columns = append(columns, stage.String())
	}
	r.Table("Where the slowest requests' time went (mean ms)", columns...)
	row := func(name string, ss samples) {
		cells := []any{name}
		for _, stage := range stagesInOrder {
			cells = append(cells, ss.meanIn(stage))
		}
		r.Row(cells...)
	}
	for _, c := range comparisons {
		if !c.empty() {
			row(c.name+", slowest 1%: "+before, c.calm.slowest(0.99))
			row("  "+after, c.disturbed.slowest(0.99))
			row("  the one slowest", c.disturbed.slowest(1))
		}
	}
}

// culprit returns the stage in which the slowest 1% of the groups gained the most time, relative to each group's calm p99.
func culprit(comparisons ...comparison) load.Stage {
	var gained [load.Stages]float64
	for _, c := range comparisons {
		was, is, usual := c.calm.slowest(0.99), c.disturbed.slowest(0.99), c.calm.p99()
		for stage := range gained {
			if len(was) > 0 && len(is) > 0 {
				gained[stage] += float64(len(is)) * (is.meanIn(load.Stage(stage)) - was.meanIn(load.Stage(stage))) / usual
			}
		}
	}
	return load.Stage(slices.Index(gained[:], slices.Max(gained[:])))
}

// figures puts the ratio on the last line, as that of the benchmark as a whole.
func (c comparison) figures(r *report.Report) {
	r.Figure("ratio", c.whole.ratio)
	r.Figure("ratio_low", c.whole.low)
	r.Figure("ratio_high", c.whole.high)
	r.Figure("ratio_first_2s", c.onset.ratio)
	r.Figure("ratio_no_surge", c.noise.ratio)
}
