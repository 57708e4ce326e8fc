package bench

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/lab/load"
	"heatsink/internal/lab/report"
)

// The targets of an opening.
const (
	slowdownLimit  = 1.1 // of the calm p99
	budgetLimit    = 110 // percent of the budget, in any 10 s
	roomTarget     = 95  // percent of the room, for hot keys
	fairTarget     = 0.9 // Jain's index; shares of 2 and 1 among equal numbers of keys give this
	waitLimit      = 50  // ms
	splitLimit     = 5 * time.Second
	roomDelayLimit = time.Second
)

// An outcome is one opening's attempts, sorted by whose they were.
type outcome struct {
	*trial
	// Bystanders: the keys that shared a partition with a hot key when the surge began.
	reads, writes, bursts, steady samples
	bystanders                    samples // all four
	others                        samples // the table's other measured keys
	quiet, hot                    samples
}

func (o *Opening) sort(t *trial) *outcome {
	m := t.mapAt(o.surgeAt())
	heated := heatedBy(t, m, t.stream(hot).Keys)
	beside := func(s *load.Sample) bool { return heated[m.find(t.Hashes[s.Key])] }
	bystanders := t.of(ordinary, bursts, steady).where(beside)
	from := func(stream string) samples { return bystanders.where(t.from(stream)) }
	return &outcome{
		trial: t, bystanders: bystanders, reads: from(ordinary).where(isRead), writes: from(ordinary).where(isWrite), bursts: from(bursts), steady: from(steady),
		others: t.of(ordinary, bursts, steady).where(func(s *load.Sample) bool { return !beside(s) }),
		quiet:  t.of(quiet), hot: t.of(hot),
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

func (b *Tournament) judge(r *report.Report, trials []*trial) {
	b.judgeOpenings(r, trials)
	if b.Backup > 0 {
		checkBackups(r, trials)
	}
}

func (o *Opening) judgeOpenings(r *report.Report, trials []*trial) {
	runs := make([]*outcome, len(trials))
	for i, t := range trials {
		runs[i] = o.sort(t)
	}
	o.describe(r, withSurge(trials))
	o.judgeBystanders(r, runs)
	o.judgeHotKeys(r, withSurge(runs))
	checkBudget(r, trials)
	addTimelines(r, runs, o.marks())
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
	if o.Shift > 0 {
		r.Describe("Other keys take over every %v.", o.Shift)
	}
}

func (o *Opening) judgeBystanders(r *report.Report, runs []*outcome) {
	group := func(name string, of func(*outcome) samples) comparison {
		return compare(name, runs, func(run *outcome) (samples, window, window) { return of(run), o.calm(), o.surge() })
	}
	allReads, allWrites, all := compareKinds("all bystanders'", func(name string, pick func(samples) samples) comparison {
		return group(name, func(o *outcome) samples { return pick(o.bystanders) })
	})
	quietReads, quietWrites, allQuiet := compareKinds("the quiet table's", func(name string, pick func(samples) samples) comparison {
		return group(name, func(o *outcome) samples { return pick(o.quiet) })
	})
	reads := group("bystanders' reads", func(o *outcome) samples { return o.reads })
	writes := group("bystanders' writes", func(o *outcome) samples { return o.writes })
	inBursts := group("bystanders in bursts", func(o *outcome) samples { return o.bursts })
	steadily := group("steady bystanders", func(o *outcome) samples { return o.steady })
	others := group("keys in other partitions", func(o *outcome) samples { return o.others })
	comparisonTable(r, "Keys that aren't hot", "calm", "surge", all, reads, writes, inBursts, steadily, others, quietReads, quietWrites)
	stageTable(r, "calm", "surge", allReads, allWrites, quietReads, quietWrites)

	refused := checkServed(r, "No bystander is refused", all.measured())
	rest := pool(others.measured(), allQuiet.measured())
	if len(rest) > 0 {
		checkServed(r, "No other key, in this table or the quiet one, is refused", rest)
	}
	for _, c := range []comparison{all, reads, writes, inBursts, steadily, quietReads, quietWrites} {
		c.checkSlowdown(r, slowdownLimit)
	}
	wait, quietWait := checkWait(r, "No bystander waits over 50 ms", allReads, allWrites), checkWait(r, "Nor does the quiet table", quietReads, quietWrites)

	r.Headline("refused", report.MetIf(refused+rest.count(isRefused) == 0), "%v", refused+rest.count(isRefused))
	r.Headline("calm-p99", report.Met, "%.1f", report.Number(allReads.before.median()))
	all.whole.headlineInterval(r, "ratio", slowdownLimit)
	all.onset.headline(r, "first-2s", slowdownLimit)
	allQuiet.whole.headline(r, "quiet", slowdownLimit)
	r.Headline("wait", report.MetIf(!(wait > waitLimit || quietWait > waitLimit)), "%v", math.Round(wait))
	r.Headline("where", report.Met, "%v", culprit(allReads, allWrites))

	r.Figure("bystanders_refused", refused)
	r.Figure("others_refused", rest.count(isRefused))
	reads.kindFigures(r, "read")
	writes.kindFigures(r, "write")
	r.Figure("burst_ratio", inBursts.whole.ratio)
	r.Figure("steady_ratio", steadily.whole.ratio)
	r.Figure("quiet_ratio", max(quietReads.whole.ratio, quietWrites.whole.ratio))
	all.figures(r)
	r.Figure("surge_p50_ms", pool(allReads.disturbed, allWrites.disturbed).latency(0.5))
	r.Figure("longest_wait_ms", wait)
	r.Figure("quiet_longest_wait_ms", quietWait)
}

func (c comparison) kindFigures(r *report.Report, kind string) {
	r.Figure(kind+"_calm_p99_ms", c.before.median())
	r.Figure(kind+"_surge_p99_ms", c.after.median())
	r.Figure(kind+"_ratio", c.whole.ratio)
	r.Figure(kind+"_ratio_worst", c.ratios.most())
	r.Figure(kind+"_ratio_first_2s", c.onset.ratio)
}

// checkWait returns the longest wait of a group in any surge. A group that sent nothing is left out.
func checkWait(r *report.Report, target string, reads, writes comparison) float64 {
	wait := pool(reads.disturbed, writes.disturbed).longestWait()
	if !reads.empty() || !writes.empty() {
		r.Check(wait <= waitLimit, target, "%v ms at most in the surge, and %v ms in the calm", wait, pool(reads.calm, writes.calm).longestWait())
	}
	return wait
}

// checkHotAnswers holds hot keys to the limit on a wait, since each of their attempts has a connection that others need.
func checkHotAnswers(r *report.Report, target string, attempts samples) {
	longest, verdict := attempts.longestHold(), report.Met
	if len(attempts) > 0 {
		late := attempts.where(func(s *load.Sample) bool { return milliseconds(s.Held()) > waitLimit })
		verdict = r.Check(len(late) == 0, target, "%v ms at most; %v of %v took longer, and %v of those were served", longest, len(late), len(attempts), late.count(isDone))
	}
	r.Headline("hot-wait", verdict, "%v", math.Round(longest))
	r.Figure("hot_longest_answer_ms", longest)
}

// describeThrottles shows what hot keys' throttled writes cost their clients' pools, and counts the attempts that got a 500 or a 503 instead.
func describeThrottles(r *report.Report, attempts samples) {
	throttled := attempts.where(func(s *load.Sample) bool { return isWrite(s) && s.Outcome.OverLimit() })
	median, p99 := throttled.quantile(0.5, isAny, (*load.Sample).Held), throttled.quantile(0.99, isAny, (*load.Sample).Held)
	failed := attempts.count(func(s *load.Sample) bool { return !isDone(s) && !s.Outcome.OverLimit() })
	if len(throttled) > 0 {
		r.Describe("%v of the hot keys' writes were throttled. Each held its connection for %v ms at the median, and %v ms at p99. %v of their attempts were neither served nor throttled.",
			len(throttled), median, p99, failed)
	}
	r.Figure("throttle_p50_ms", median)
	r.Figure("throttle_p99_ms", p99)
	r.Figure("hot_failed", failed)
}

// settled is the surge's height, once splits have had their time. From then on the hot keys are held to a ceiling each.
func (o *Opening) settled() window {
	w := o.plateau()
	if o.Surge > splitLimit {
		w.From = max(w.From, o.surgeAt()+splitLimit)
	}
	return w
}

// timeToRoom returns how many seconds lay between a partition's passing its ceiling, and the hot keys' beginning
// to get 95% of their room: over any time from then on, from 0.4 s to 5 s. It is NaN if no ceiling was passed.
func (o *Opening) timeToRoom(run *outcome) float64 {
	const step, span = 50 * time.Millisecond, 400 * time.Millisecond
	m, passed := run.mapAt(o.surgeAt()), time.Duration(0)
	located, crowds := run.of(ordinary, bursts, steady, hot), run.of(crowd)
	for at := o.surgeAt() - span/2; passed == 0 && at+span <= o.end(); at += step {
		w, demand := window{at, at + span}, make([]float64, len(m.Partitions))
		for _, s := range located.during(w) {
			demand[m.find(run.Hashes[s.Key])] += float64(asked(&s))
		}
		if slices.Max(demand)+crowds.during(w).sum(asked)/float64(len(demand)) > float64(run.Ceiling)*w.seconds() {
			passed = at + span/2
		}
	}
	if passed == 0 {
		return math.NaN()
	}
	from := passed
	for length := span; length <= splitLimit && from+length <= o.end(); length += span {
		if serveHot(run.trial, window{from, from + length}).percentOfRoom() < roomTarget {
			from, length = from+step, 0
		}
	}
	return (from - passed).Seconds()
}

func (o *Opening) checkTimeToRoom(r *report.Report, runs []*outcome) {
	if delays := slices.DeleteFunc(spreadOf(runs, o.timeToRoom), math.IsNaN); len(delays) > 0 {
		r.Check(delays.most() <= roomDelayLimit.Seconds(), "Hot keys have that room within 1 s of a partition's passing its ceiling", "after %v s", delays)
		r.Figure("time_to_room_s", delays.most())
	}
}

func (o *Opening) judgeHotKeys(r *report.Report, runs []*outcome) {
	settled, splits := o.plateau(), o.Reshape == "on" && runs[0].Ceiling > 0
	if splits {
		settled = o.settled()
	}
	r.Table(report.Sprintf("Each run (rates are a second; hot keys' units are from %v into the surge)", settled.From-o.surgeAt()),
		"served: calm", "surge", "hot: attempts", "asked", "room", "served", "% of room", "fairness", "p99 ms", "% of budget", "partitions", "last split s", "cores", "lag p99 ms")
	var ofRoom, fairness, lastSplits, partitions spread
	var roomy, fair report.Verdict
	for _, run := range runs {
		service, last := serveHot(run.trial, o.shifts(settled)...), run.Maps[len(run.Maps)-1]
		ofRoom, fairness, fair = append(ofRoom, service.percentOfRoom()), append(fairness, service.fairness), max(fair, service.fair)
		lastSplit := run.lastSplit(o.surgeAt())
		lastSplits, partitions = append(lastSplits, lastSplit), append(partitions, float64(len(last.Partitions)))
		served := run.Samples.where(func(s *load.Sample) bool { return s.Table == 0 && isDone(s) })
		rate := func(w window) float64 { return math.Round(float64(len(served.answeredIn(w))) / w.seconds()) }
		r.Row(run.Name, rate(o.calm()), rate(settled), math.Round(float64(len(run.hot.during(settled)))/settled.seconds()),
			math.Round(service.asked), math.Round(service.room), math.Round(service.served), service.percentOfRoom(), service.fairness,
			run.hot.p99(), run.budgetUsed(), report.Sprintf("%v→%v", len(run.Maps[0].Partitions), len(last.Partitions)), lastSplit,
			run.cores(), run.bystanders.lag(0.99))
	}
	attempts := pooled(runs, func(run *outcome) samples { return run.hot.during(o.surge()) })
	checkHotAnswers(r, "A hot key's request is answered within 50 ms", attempts)
	describeThrottles(r, attempts)
	if o.HotKeys > 0 {
		roomy = r.Check(ofRoom.least() >= roomTarget, "Hot keys get 95% of the room that budget and ceilings leave", "%v%%%v", ofRoom, attempts.during(settled).causes())
		r.Judge(fair, "Those that want more get about equal shares", "Jain's index %v", fairness)
	}
	if splits && o.Shift == 0 {
		r.Check(lastSplits.most() <= splitLimit.Seconds(), "Splits are over within 5 s", "the last at %v s, leaving %v partitions", lastSplits, partitions)
		o.checkTimeToRoom(r, runs)
	}
	r.Headline("room", roomy, "%v", math.Floor(ofRoom.least()))
	r.Headline("jain", fair, "%v", fairness.least())
	r.Figure("hot_served_pct", ofRoom.least())
	r.Figure("hot_fairness", fairness.least())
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
