package bench

import (
	"fmt"
	"math"
	"time"

	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The targets of an opening.
const (
	slowdownLimit = 1.1 // of the calm p99
	budgetLimit   = 110 // percent of the budget, in any 10 s
	roomTarget    = 95  // percent of the room, for hot keys
	fairTarget    = 0.9 // Jain's index; shares of 2 and 1 among equal numbers of keys give this
	waitLimit     = 100 // ms
	splitLimit    = 5 * time.Second

	// onset is the start of a disturbance, which is also judged alone: in a longer window it would be diluted.
	onset = 2 * time.Second
	// fewSamples is the number below which a p99 rests on under ten requests.
	fewSamples = 1000
)

// An outcome is one opening's attempts, sorted by whose they were.
type outcome struct {
	*trial
	// Bystanders: the keys that shared a partition with a hot key when the surge began.
	reads, writes, bursts, steady samples
	others                        samples // the table's other measured keys
	quietReads, quietWrites       samples
	hot                           samples
}

func (o *Opening) sort(t *trial) *outcome {
	m := t.mapAt(o.surgeAt())
	heated := heatedBy(t, m, t.stream(hot).Keys)
	beside := func(s *load.Sample) bool { return heated[m.find(t.Hashes[s.Key])] }
	bystanders, elsewhere := t.of(ordinary).where(beside), t.of(quiet)
	return &outcome{
		trial: t, reads: bystanders.where(isRead), writes: bystanders.where(isWrite),
		bursts: t.of(bursts).where(beside), steady: t.of(steady).where(beside),
		others:     t.of(ordinary, bursts, steady).where(func(s *load.Sample) bool { return !beside(s) }),
		quietReads: elsewhere.where(isRead), quietWrites: elsewhere.where(isWrite), hot: t.of(hot),
	}
}

func (o *outcome) bystanders() samples { return pool(o.reads, o.writes, o.bursts, o.steady) }
func (o *outcome) quiet() samples      { return pool(o.quietReads, o.quietWrites) }

// A comparison sets one group's p99 in a disturbance against its p99 before, run by run.
type comparison struct {
	name                 string
	before, after, ratio spread
	onsetP99, onsetRatio float64 // of all runs pooled
	onsetCount           float64
	measured             samples
}

// compare takes each run's samples, and its windows before and during the disturbance.
func compare[T any](name string, runs []T, of func(T) (ss samples, before, after window)) comparison {
	c := comparison{name: name}
	var befores, onsets samples
	for _, run := range runs {
		ss, before, after := of(run)
		was, is := ss.during(before).p99(), ss.during(after).p99()
		c.before, c.after, c.ratio = append(c.before, was), append(c.after, is), append(c.ratio, is/was)
		befores = append(befores, ss.during(before)...)
		onsets = append(onsets, ss.during(window{after.From, min(after.To, after.From+onset)})...)
		c.measured = append(c.measured, ss.during(window{before.From, after.To})...)
	}
	c.measured = pool(c.measured)
	c.onsetP99, c.onsetCount = onsets.p99(), onsets.count(isDone)
	c.onsetRatio = c.onsetP99 / befores.p99()
	return c
}

func comparisonTable(r *report.Report, title, before, after string, comparisons ...comparison) {
	r.Table(title, "requests", "refused", before+" p99", after+" p99", "ratio", "first 2 s: p99", "ratio")
	for _, c := range comparisons {
		if len(c.measured) > 0 {
			r.Row(c.name, len(c.measured), c.measured.count(isRefused), c.before, c.after, c.ratio, c.onsetP99, c.onsetRatio)
		}
	}
}

// checkSlowdown holds both the median run and the pooled onset to the limit. A group that sent nothing is left out.
func (c comparison) checkSlowdown(r *report.Report, limit float64) {
	if len(c.measured) == 0 {
		return
	}
	r.Check(c.ratio.median() <= limit && c.onsetRatio <= limit, fmt.Sprintf("The p99 of %v rises at most %.1f times", c.name, limit),
		"%v times, from %v to %v ms; %v times in the first 2 s", c.ratio, c.before.median(), c.after.median(), c.onsetRatio)
	if c.onsetCount < fewSamples {
		r.Warn("The p99 of %v in the first 2 s is rough: it is of only %v requests. More runs would help.", c.name, c.onsetCount)
	}
}

func checkServed(r *report.Report, target string, ss samples) (refused float64) {
	refused = ss.count(isRefused)
	r.Check(refused == 0 && len(ss) > 0, target, "%v of %v%v", refused, len(ss), ss.causes())
	return refused
}

func checkBudget(r *report.Report, trials []*trial) {
	used := spreadOf(trials, (*trial).budgetUsed).most()
	if trials[0].Ceiling > 0 {
		r.Check(used <= budgetLimit, "At most 110% of the budget is admitted in any 10 s", "%v%% at most", used)
	}
	r.Figure("budget_pct", used)
}

func (b *Tournament) judge(r *report.Report, trials []*trial) { b.judgeOpenings(r, trials) }

func (o *Opening) judgeOpenings(r *report.Report, trials []*trial) {
	runs := make([]*outcome, len(trials))
	for i, t := range trials {
		runs[i] = o.sort(t)
	}
	o.describe(r, trials)
	o.judgeBystanders(r, runs)
	o.judgeHotKeys(r, runs)
	checkBudget(r, trials)

	marks := []report.Mark{{Second: o.WarmUp.Seconds(), Label: "calm"}, {Second: o.surgeAt().Seconds(), Label: "surge"}}
	addTimelines(r, runs, marks)
}

func (o *Opening) describe(r *report.Report, trials []*trial) {
	t, rates := trials[0], o.rates()
	r.Describe("%v run(s) on fresh tables of %v partition(s), with budgets of %v read and %v write units a second; reshaping %v.",
		len(trials), len(t.Maps[0].Partitions), t.Tables[0].ReadBudget, t.Tables[0].WriteBudget, o.Reshape)
	staying := rates.players + rates.steady
	r.Describe("Calm for %v at %v requests a second, of which %v stay as they are and are measured.", o.Calm, math.Round(staying+rates.crowd), math.Round(staying))
	if o.HotKeys == 0 {
		r.Describe("Then no surge, for %v.", o.Surge)
		return
	}
	placed := "scattered"
	if o.Pack > 0 {
		placed = report.Sprintf("packed into %v partition(s)", o.Pack)
	}
	r.Describe("Then, for %v, the other %v give way to %v a second on %v hot keys, %v: %v%% reads, %v-byte items, %v retries.",
		o.Surge, math.Round(rates.crowd), math.Round(rates.hot), o.HotKeys, placed, 100*o.HotReads, o.HotSize, o.Retries)
}

func (o *Opening) judgeBystanders(r *report.Report, runs []*outcome) {
	group := func(name string, of func(*outcome) samples) comparison {
		return compare(name, runs, func(run *outcome) (samples, window, window) { return of(run), o.calm(), o.surge() })
	}
	reads := group("bystanders' reads", func(o *outcome) samples { return o.reads })
	writes := group("bystanders' writes", func(o *outcome) samples { return o.writes })
	inBursts := group("bystanders in bursts", func(o *outcome) samples { return o.bursts })
	steadily := group("steady bystanders", func(o *outcome) samples { return o.steady })
	others := group("keys in other partitions", func(o *outcome) samples { return o.others })
	quietReads := group("quiet table's reads", func(o *outcome) samples { return o.quietReads })
	quietWrites := group("quiet table's writes", func(o *outcome) samples { return o.quietWrites })
	comparisonTable(r, "Keys that aren't hot (ms; median and range of the runs; the first 2 s are pooled)", "calm", "surge",
		reads, writes, inBursts, steadily, others, quietReads, quietWrites)

	bystanders := pool(reads.measured, writes.measured, inBursts.measured, steadily.measured)
	r.Figure("bystanders_refused", checkServed(r, "No bystander is refused", bystanders))
	rest := pool(others.measured, quietReads.measured, quietWrites.measured)
	if len(rest) > 0 {
		checkServed(r, "No other key, in this table or the quiet one, is refused", rest)
	}
	r.Figure("others_refused", rest.count(isRefused))
	for _, c := range []comparison{reads, writes, inBursts, steadily, quietReads, quietWrites} {
		c.checkSlowdown(r, slowdownLimit)
	}
	for i, c := range []comparison{reads, writes} {
		kind := []string{"read", "write"}[i]
		r.Figure(kind+"_calm_p99_ms", c.before.median())
		r.Figure(kind+"_surge_p99_ms", c.after.median())
		r.Figure(kind+"_ratio", c.ratio.median())
		r.Figure(kind+"_ratio_worst", c.ratio.most())
		r.Figure(kind+"_ratio_first_2s", c.onsetRatio)
	}
	r.Figure("burst_ratio", inBursts.ratio.median())
	r.Figure("steady_ratio", steadily.ratio.median())
	r.Figure("quiet_ratio", max(quietReads.ratio.median(), quietWrites.ratio.median()))

	wait := bystanders.during(o.surge()).longestWait()
	r.Check(wait <= waitLimit, "No bystander waits over 100 ms", "%v ms at most in the surge, and %v ms in the calm", wait, bystanders.during(o.calm()).longestWait())
	r.Figure("longest_wait_ms", wait)
}

func (o *Opening) judgeHotKeys(r *report.Report, runs []*outcome) {
	// Splits are given their time before the hot keys are held to a ceiling each.
	settled := o.plateau()
	splits := o.Reshape == "on" && runs[0].Ceiling > 0
	if splits && o.Surge > splitLimit {
		settled.From = max(settled.From, o.surgeAt()+splitLimit)
	}
	r.Table(report.Sprintf("Each run (rates are a second; hot keys' units are from %v into the surge)", settled.From-o.surgeAt()),
		"served: calm", "surge", "hot: attempts", "asked", "room", "served", "% of room", "fairness", "p99 ms", "% of budget", "partitions", "last split s", "cores", "lag p99 ms")
	var ofRoom, fair, lastSplits, partitions spread
	for _, run := range runs {
		service, last := serveHot(run.trial, settled), run.Maps[len(run.Maps)-1]
		ofRoom, fair = append(ofRoom, service.percentOfRoom()), append(fair, service.fairness)
		lastSplit := run.lastSplit(o.surgeAt())
		lastSplits, partitions = append(lastSplits, lastSplit), append(partitions, float64(len(last.Partitions)))
		table := run.of(ordinary, bursts, steady, crowd, hot)
		served := func(w window) float64 { return math.Round(table.answeredIn(w).count(isDone) / w.seconds()) }
		r.Row(run.Name, served(o.calm()), served(settled), math.Round(float64(len(run.hot.during(settled)))/settled.seconds()),
			math.Round(service.asked), math.Round(service.room), math.Round(service.served), service.percentOfRoom(), service.fairness,
			run.hot.p99(), run.budgetUsed(), report.Sprintf("%v→%v", len(run.Maps[0].Partitions), len(last.Partitions)), lastSplit,
			run.cores(), run.bystanders().lag(0.99))
	}
	if o.HotKeys > 0 {
		r.Check(ofRoom.least() >= roomTarget, "Hot keys get 95% of the room that budget and ceilings leave", "%v%%%v",
			ofRoom, pooled(runs, func(o *outcome) samples { return o.hot.during(settled) }).causes())
		r.Check(fair.least() >= fairTarget, "Those that want more get about equal shares", "Jain's index %v", fair)
	}
	if splits {
		r.Check(lastSplits.most() <= splitLimit.Seconds(), "Splits are over within 5 s", "the last at %v s, leaving %v partitions", lastSplits, partitions)
	}
	r.Figure("hot_served_pct", ofRoom.least())
	r.Figure("hot_fairness", fair.least())
	r.Figure("partitions", partitions.most())
	r.Figure("last_split_s", lastSplits.most())
	r.Figure("cores", spreadOf(runs, func(o *outcome) float64 { return o.cores() }).median())
}

// lastSplit returns how many seconds after a time the last split was seen, or 0 if none was.
func (t *trial) lastSplit(since time.Duration) (seconds float64) {
	for i, m := range t.Maps[1:] {
		if len(m.Partitions) > len(t.Maps[i].Partitions) {
			seconds = max(0, (m.At - since).Seconds())
		}
	}
	return seconds
}
