package bench

import (
	"math"
	"slices"
	"sort"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
)

// A trial is one run of a plan on fresh tables, and all that was seen of it.
// Reports are worked out from trials alone, so that those of several machines can be merged first.
type trial struct {
	Name     string
	Plan     load.Plan
	Tables   []client.Table // those of the plan
	Ceiling  int            // zero if the store has no limits
	Metered  window         // in which Used is measured
	Baseline bool           // the disturbance never comes
	filled   bool
	audit    func() error // if set, playAlone has it check the tables before they are deleted
	stalls   bool         // every request may take as long as it is allowed
	// generatorsBefore keeps this trial's versions apart from those of earlier trials on the same tables.
	generatorsBefore uint32

	Samples    samples
	Digest     digest // in their place, if they are too many to keep
	Complaints []string
	Maps       []partitionMap // of the first table, each time it was seen to differ
	Hashes     map[uint32]client.Hash
	Used       map[string]process.Usage    // by role
	Activity   map[string]process.Activity // by role, if it was counted
	Chores     map[string]float64          // by heading, if they were counted
	Vitals     vitals                      // if they were watched
	Facts      map[string]float64          // whatever else the benchmark measured
	Victim     string                      // the address of the node that was made to fail
	FaultAt    time.Duration
}

// Besides the store's own roles, CPU is metered for these.
const (
	generators = "load generators"
	strangers  = "other programs"
)

// A partitionMap is a table's partitions, in hash order, as they were first seen at a time in the run.
type partitionMap struct {
	At         time.Duration
	Partitions []client.Partition
}

// find returns the index of the partition that holds the hash.
func (m partitionMap) find(hash client.Hash) int {
	return sort.Search(len(m.Partitions)-1, func(i int) bool { return m.Partitions[i].LastHash >= hash })
}

// mapAt returns the map that was last seen before a time.
func (t *trial) mapAt(at time.Duration) partitionMap {
	return t.Maps[sort.Search(len(t.Maps)-1, func(i int) bool { return t.Maps[i+1].At > at })]
}

func (t *trial) isBaseline() bool { return t.Baseline }

func (t *trial) whole() window { return window{0, t.Plan.Duration} }

func (t *trial) addTable(table client.Table) int {
	t.Tables, t.Plan.Tables = append(t.Tables, table), append(t.Plan.Tables, table.Name)
	return len(t.Tables) - 1
}

func (t *trial) addStream(s load.Stream) { t.Plan.Streams = append(t.Plan.Streams, s) }

// stream returns the first stream of that name.
func (t *trial) stream(name string) *load.Stream {
	return &t.Plan.Streams[slices.IndexFunc(t.Plan.Streams, func(s load.Stream) bool { return s.Name == name })]
}

// of returns the samples of the streams with any of the names.
func (t *trial) of(names ...string) samples { return t.Samples.where(t.from(names...)) }

// from returns a test of whether a sample is one of those.
func (t *trial) from(names ...string) func(*load.Sample) bool {
	wanted := make([]bool, len(t.Plan.Streams))
	for i, s := range t.Plan.Streams {
		wanted[i] = slices.Contains(names, s.Name)
	}
	return func(s *load.Sample) bool { return wanted[s.Stream] }
}

// cores returns how many cores the roles kept busy while metered, or all of the store's if none is given.
// It is NaN if no such process was metered: it may be on another machine.
func (t *trial) cores(roles ...string) float64 {
	cpu, metered := time.Duration(0), false
	for role, used := range t.Used {
		if slices.Contains(roles, role) || len(roles) == 0 && role != generators && role != strangers {
			cpu, metered = cpu+used.CPU, true
		}
	}
	if !metered {
		return math.NaN()
	}
	return cpu.Seconds() / t.Metered.seconds()
}

// budgetUsed returns the percentage of its budget that the first table was admitted in its fullest 10 s, reads or writes.
func (t *trial) budgetUsed() float64 {
	var most float64
	for kind, budget := range t.budgets() {
		_, rate := t.Samples.where(func(s *load.Sample) bool { return s.Table == 0 && side(s) == kind }).admittedRange(t.whole())
		most = max(most, 100*rate/budget)
	}
	return most
}

// outcomes counts all the trial's attempts, whether it has their samples or their digest.
func (t *trial) outcomes() [client.Outcomes]float64 {
	if t.Digest != nil {
		return t.Digest.during(window{0, math.MaxInt64}).Outcomes
	}
	return t.Samples.outcomes()
}

// lagP99 is how late the generators sent, in milliseconds.
func (t *trial) lagP99() float64 {
	if t.Digest != nil {
		return t.Digest.during(t.whole()).lagP99()
	}
	return t.Samples.quantile(0.99, isFirst, (*load.Sample).Lag)
}

// sides holds something for reads and for writes, which have separate budgets.
type sides [2]float64

func (s sides) total() float64 { return s[0] + s[1] }

func side(s *load.Sample) int {
	if isRead(s) {
		return 0
	}
	return 1
}

func (t *trial) budgets() sides {
	return sides{float64(t.Tables[0].ReadBudget), float64(t.Tables[0].WriteBudget)}
}

// merge adds what another machine saw of the same trial. It leaves the samples out of order.
func (t *trial) merge(other *trial) {
	t.Samples = append(t.Samples, other.Samples...)
	t.Digest.add(other.Digest)
	t.Vitals.add(other.Vitals)
	t.Complaints = append(t.Complaints, other.Complaints...)
	for key, hash := range other.Hashes {
		t.Hashes[key] = hash
	}
}

// pooled merges a selection from each of several runs.
func pooled[T any](runs []T, selection func(T) samples) samples {
	sets := make([]samples, len(runs))
	for i, run := range runs {
		sets[i] = selection(run)
	}
	return pool(sets...)
}
