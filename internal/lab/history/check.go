package history

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// A Promise names one check.
type Promise string

// The promises that a history is checked against.
const (
	Linearizable  Promise = "writes and strong reads are linearizable" // and so is what backups hold
	WritesKept    Promise = "no acknowledged write is lost"
	RefusalsVoid  Promise = "a refused write never shows"
	ThrottledVoid Promise = "a retry is not throttled if its write took effect"
	UnknownIsRare Promise = "a write is unknown only after a fault"
	OnlyWritten   Promise = "reads return only what was written"
	AtMostOnce    Promise = "a write takes effect at most once"
	CountersExact Promise = "counters are exact"
	Answered      Promise = "every request is answered in 5 s"
	WithinBudget  Promise = "a table stays within 110% of its budget"
	WithinCeiling Promise = "a partition stays within its ceiling"
	NotRefused    Promise = "a bystander is not refused"
	Serializable  Promise = "transactions are atomic and strictly serializable"
	CancelledVoid Promise = "a cancelled transaction never shows"
	GoldKept      Promise = "transfers neither make nor lose gold"
	BackupsWhole  Promise = "a backup holds all of a transaction, or none"
	// These two are checked beside a history, which has no indexes.
	IndexesCatchUp Promise = "a global index shows only what was written, never goes back, and catches up"
	IndexesExact   Promise = "a local index equals its table"
)

// examplesShown bounds how many violations of one promise a report prints.
const examplesShown = 5

// A Report says what a history held and which promises it broke.
type Report struct {
	Seed                uint64
	Operations          int // requests, however often each was sent
	Outcomes            map[Outcome]int
	Refusals            map[string]int // by reason
	Replays             int            // decided answers to a write that already had one
	Undecided           int            // writes whose fate no client learned
	Commits             int            // transactions that were acknowledged as made
	BystandersThrottled int
	BackupReads         int     // items whose state in a backup was checked
	Records             int     // of streams
	IndexComparisons    int     // of a table with its indexes
	BudgetPeak          float64 // the largest share of a budget used in 10 s
	Faults              map[string]int
	Violations          map[Promise][]string
}

type reporter func(format string, args ...any)

// Check checks the history against every promise. To find lost writes, the history
// should end with a strong read of each key.
func Check(h *History) *Report {
	items := itemsOf(h)
	transactions := transactionsOf(h, items)
	r := summarize(h, items, transactions)
	for _, it := range items {
		checkKept(it, r.reporter(WritesKept))
		checkRefusals(it, r.reporter(RefusalsVoid))
		checkThrottled(it, r.reporter(ThrottledVoid))
		checkWritten(it, r.reporter(OnlyWritten))
		checkOnce(it, r.reporter(AtMostOnce))
		checkCounter(it, r.reporter(CountersExact))
		if !it.transacted {
			checkLinearizable(it, r.reporter(Linearizable))
		}
	}
	checkTransactions(transactions, r)
	checkSerializable(items, transactions, r.reporter(Serializable))
	checkBackups(items, r.reporter(BackupsWhole))
	r.Records = checkStreams(h, items, transactions, r.reporter(StreamsExact))
	checkAnswers(h, r.reporter(Answered))
	checkUnknown(h, r.reporter(UnknownIsRare))
	checkBystanders(h, r.reporter(NotRefused))
	checkCeilings(h, items, r.reporter(WithinCeiling))
	r.BudgetPeak = checkBudgets(h, append(items, charges(transactions)), r.reporter(WithinBudget))
	return r
}

func summarize(h *History, items []*item, transactions *item) *Report {
	r := &Report{Seed: h.Seed, Outcomes: map[Outcome]int{}, Refusals: map[string]int{}, Faults: map[string]int{}, Violations: map[Promise][]string{}}
	for _, f := range h.Faults {
		r.Faults[f.Kind]++
	}
	requests := map[uint64]bool{}
	for _, a := range h.Attempts {
		if a.Kind == BackupRead {
			r.BackupReads++
			continue
		}
		requests[a.Op] = true
		r.Outcomes[a.Outcome]++
		if a.Outcome.refused() {
			r.Refusals[a.Detail]++
		}
		if a.Bystander && a.Outcome == Throttled {
			r.BystandersThrottled++
		}
	}
	r.Operations = len(requests)
	for _, it := range items {
		for op, w := range it.writes {
			if transactions.writes[op] == nil {
				r.countWrite(w)
			}
		}
	}
	for _, t := range transactions.writes {
		r.countWrite(t)
		if t.applied() {
			r.Commits++
		}
	}
	return r
}

func (r *Report) countWrite(w *operation) {
	if w.undecided() {
		r.Undecided++
	}
	for _, a := range w.attempts {
		if a.Outcome.Decided() && a != w.result {
			r.Replays++
		}
	}
}

func (r *Report) reporter(p Promise) reporter {
	return func(format string, args ...any) { r.Breach(p, fmt.Sprintf(format, args...)) }
}

// Breach adds a violation that was found outside the history.
func (r *Report) Breach(p Promise, evidence string) {
	r.Violations[p] = append(r.Violations[p], evidence)
}

// Err returns nil if every promise was kept, and otherwise the first violations of each.
func (r *Report) Err() error {
	if len(r.Violations) == 0 {
		return nil
	}
	var text strings.Builder
	for _, p := range slices.Sorted(maps.Keys(r.Violations)) {
		all := r.Violations[p]
		fmt.Fprintf(&text, "\nBROKEN, %d times: %s", len(all), p)
		for _, evidence := range all[:min(len(all), examplesShown)] {
			fmt.Fprintf(&text, "\n    %s", evidence)
		}
	}
	return fmt.Errorf("seed %d broke promises:%s", r.Seed, text.String())
}

// String gives the run's figures.
func (r *Report) String() string {
	violations := 0
	for _, all := range r.Violations {
		violations += len(all)
	}
	return fmt.Sprintf("faults: %s\nattempts: %s\nrefusals: %s\n"+
		"replays %d, writes left undecided %d, transactions committed %d, bystanders throttled %d, items checked in backups %d, records of streams %d, comparisons with indexes %d, most of a budget used %.1f%%\n"+
		"seed %d: %d operations, %d violations",
		tally(r.Faults), tally(r.Outcomes), tally(r.Refusals), r.Replays, r.Undecided, r.Commits, r.BystandersThrottled, r.BackupReads, r.Records, r.IndexComparisons, 100*r.BudgetPeak,
		r.Seed, r.Operations, violations)
}

func tally[K ~string](counts map[K]int) string {
	if len(counts) == 0 {
		return "none"
	}
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s %d", name, counts[name]))
	}
	return strings.Join(parts, ", ")
}
