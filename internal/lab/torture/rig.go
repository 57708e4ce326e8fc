package torture

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/testbed"
	"heatsink/internal/lab/workload"
)

// Promises that package history doesn't check.
const (
	Recovers  history.Promise = "the cluster recovers by itself"
	NoCrashes history.Promise = "no process exits by itself"
	Restores  history.Promise = "a backup becomes available, and can be restored"
	// Serves is there because a store that refused every write would keep all the others.
	Serves history.Promise = "every table takes writes, to the end"
)

const recoveryLimit = testbed.RecoveryLimit

type member = *cluster.Member

// A Rig is a cluster, clients that record what it tells them, and the means to break it.
type Rig struct {
	*workload.Recorder
	Operator *client.Client    // for calls that stay out of the history
	Machines *testbed.Machines // nil if the cluster is somebody else's

	dir        string
	seed       uint64
	ceiling    int
	rng        *rand.Rand       // for faults, which run one at a time
	busy       []workload.Crowd // faults and splits are aimed at these
	shapes     shapes
	placements placements
	tables     []client.Table
	backups    []workload.Backup
	indexed    []indexedTable
	consumers  []*workload.Consumer
	stalled    error       // why the script ended early
	noDrains   atomic.Bool // the Mover is to begin none
}

// Start starts a cluster in cfg.Dir, where the history will go too.
func Start(ctx context.Context, cfg cluster.Config, seed uint64) (*Rig, error) {
	machines, err := testbed.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	r := Attach(machines.Manifest(), cfg.Dir, seed)
	r.Machines = machines
	return r, nil
}

// Attach returns a rig that can load and check a running cluster, but not break it.
func Attach(m cluster.Manifest, dir string, seed uint64) *Rig {
	return &Rig{
		Recorder: workload.New(m.Endpoints(), m.AccessKey, m.SecretKey),
		Operator: client.New(m.Endpoints(), m.AccessKey, m.SecretKey),
		dir:      dir, seed: seed, ceiling: m.Ceiling, rng: rand.New(rand.NewPCG(seed, 1<<32)),
	}
}

// Close kills the cluster, if it is the rig's own.
func (r *Rig) Close() {
	for _, c := range r.consumers {
		c.Stop()
	}
	r.Recorder.Close()
	r.Operator.Close()
	if r.Machines != nil {
		r.Machines.Close()
	}
}

// AddTable creates a table, which must be whole from then on whenever the rig waits for health. Its stream, if any, is read until the Verdict.
func (r *Rig) AddTable(ctx context.Context, table client.Table) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	if err := workload.Until(ctx, func() error { return r.Operator.CreateTable(ctx, table) }); err != nil {
		return err
	}
	if r.tables = append(r.tables, table); table.Stream {
		return r.follow(ctx, table.Name)
	}
	return nil
}

// Under runs the script while the crowds play and, beside it, each of the others, whose
// context ends with the script. If the script fails, the cluster is held not to have recovered.
func (r *Rig) Under(ctx context.Context, crowds []workload.Crowd, script func(context.Context) error, others ...func(context.Context)) {
	r.busy = slices.DeleteFunc(slices.Clone(crowds), func(c workload.Crowd) bool { return c.Bystander })
	playing, stop := context.WithCancel(ctx)
	var all sync.WaitGroup
	all.Go(func() { r.Play(playing, r.seed, crowds...) })
	for _, other := range others {
		all.Go(func() { other(playing) })
	}
	r.stalled = errors.Join(r.stalled, script(ctx))
	stop()
	all.Wait()
}

// AwaitHealth waits until every partition has three replicas that are up and caught up.
func (r *Rig) AwaitHealth(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	tables := slices.Clip(r.tables)
	for _, table := range r.indexed {
		for _, name := range table.names {
			tables = append(tables, client.Table{Name: name})
		}
	}
	return workload.Until(ctx, func() error {
		for _, table := range tables {
			partitions, err := r.Describe(ctx, table.Name)
			if err != nil {
				return err
			}
			if i := slices.IndexFunc(partitions, func(p client.Partition) bool { return !p.Healthy }); i >= 0 {
				return fmt.Errorf("after %v, %s still has the partition %+v", recoveryLimit, table.Name, partitions[i])
			}
		}
		return nil
	})
}

// Describe returns a table's partitions, and notes their shape for Reshaped.
func (r *Rig) Describe(ctx context.Context, table string) ([]client.Partition, error) {
	partitions, err := r.Operator.Partitions(ctx, table)
	r.shapes.note(table, partitions)
	if err == nil {
		r.placements.note(table, placement{r.At(time.Now()), partitions})
	}
	return partitions, err
}

// Locate returns the partition that holds a hash, once it has a leader and three voters.
func (r *Rig) Locate(ctx context.Context, table string, hash client.Hash) (found client.Partition, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err = workload.Until(ctx, func() error {
		partitions, err := r.Describe(ctx, table)
		for _, p := range partitions {
			if p.FirstHash <= hash && hash <= p.LastHash {
				found = p
			}
		}
		if err == nil && (len(found.Replicas) < 3 || !slices.Contains(found.Replicas, found.Leader)) {
			err = fmt.Errorf("%s has the partition %+v", table, found)
		}
		return err
	})
	return found, err
}

// Hash returns where a key lies in its table.
func (r *Rig) Hash(ctx context.Context, table, key string) (hash client.Hash, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	err = workload.Until(ctx, func() error {
		hashes, err := r.Operator.Hashes(ctx, table, []string{key})
		if err == nil {
			hash = hashes[0]
		}
		return err
	})
	return hash, err
}

// Reshaped returns what the rig has seen of splits, merges and moves.
func (r *Rig) Reshaped() Reshaping { return r.shapes.counts() }

// Verdict waits for the cluster to be whole, reads every key back, writes to each again, restores the backups, saves the history and checks it.
// The error is about the rig itself; broken promises are in the report.
func (r *Rig) Verdict(ctx context.Context) (*history.Report, error) {
	stalled := r.stalled
	if stalled == nil {
		stalled = r.AwaitHealth(ctx)
	}
	played := len(r.History().Attempts) // first, since unpacking the record is no part of the cluster's time
	reading, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	stalled = errors.Join(stalled, r.ReadBack(reading))
	writing, cancel := context.WithTimeout(ctx, recoveryLimit)
	defer cancel()
	stalled = errors.Join(stalled, r.WriteAgain(writing))
	after := r.History().Attempts[played:]
	unrestored := r.readBackups(ctx)

	streams, unread := r.finishStreams(ctx)

	h := r.History()
	h.Streams = streams
	h.Seed, h.Ceiling, h.Budgets = r.seed, r.ceiling, map[string]history.Budget{}
	for _, table := range r.tables {
		h.Budgets[table.Name] = history.Budget{Read: table.ReadBudget, Write: table.WriteBudget, SharedReads: table.ShareReads, CombinedWrites: table.CombineWrites}
	}
	err := r.addCircumstances(ctx, h)
	err = errors.Join(err, h.Save(filepath.Join(r.dir, historyName)))
	report := history.Check(h)
	if stalled != nil {
		report.Breach(Recovers, stalled.Error())
	}
	if unread != nil {
		report.Breach(history.StreamsRepeat, unread.Error())
	}
	if unrestored != nil {
		report.Breach(Restores, unrestored.Error())
	}
	for _, table := range r.indexed {
		comparing, cancel := context.WithTimeout(ctx, recoveryLimit)
		defer cancel()
		comparisons, differences := table.clients.Verdict(comparing)
		report.IndexComparisons += comparisons
		for _, evidence := range differences {
			report.Breach(table.promise, evidence)
		}
	}
	for _, evidence := range unserved(h.Attempts[:played], after) {
		report.Breach(Serves, evidence)
	}
	if r.Machines != nil {
		if crashes := r.Machines.Crashed(); crashes != nil {
			report.Breach(NoCrashes, crashes.Error())
		}
	}
	if len(report.Violations[history.Linearizable]) > 0 {
		var page bytes.Buffer
		err = errors.Join(err, h.Draw(&page), os.WriteFile(filepath.Join(r.dir, pictureName), page.Bytes(), 0o600))
	}
	return report, err
}

// unserved names the tables that acknowledged no write of the run, and the keys that acknowledged none after it.
func unserved(run, after []history.Attempt) (evidence []string) {
	for _, table := range neverWritten(run, func(a history.Attempt) string { return cmp.Or(a.Table, "several items at once") }) {
		evidence = append(evidence, "no write to "+table+" was acknowledged, so the run proves nothing of it")
	}
	for _, key := range neverWritten(after, func(a history.Attempt) string { return a.Table + "/" + a.Key }) {
		evidence = append(evidence, key+" took no write once the faults were over")
	}
	return evidence
}

// neverWritten returns the places that were sent writes, and acknowledged none.
func neverWritten(attempts []history.Attempt, place func(history.Attempt) string) []string {
	written := map[string]bool{}
	for _, a := range attempts {
		if a.Kind.Writes() {
			written[place(a)] = written[place(a)] || a.Outcome == history.Done
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(written)), func(name string) bool { return written[name] })
}
