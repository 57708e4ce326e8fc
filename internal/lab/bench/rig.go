package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/sys/wait"
)

const (
	// startTimeout allows for hundreds of processes starting at once.
	startTimeout = 5 * time.Minute
	// launchTime is what generators get between being started and their first request.
	launchTime = 300 * time.Millisecond
	// One generator sends at most about so many attempts a second, or runs so many callers. Its pacing is single-threaded.
	generatorRate, generatorCallers = 40_000, 1024
	// answerLimit is the longest that a router may take.
	answerLimit = 5 * time.Second
	// waitingGenerators bounds the generators that are started only for their connections. Together they have 32,768.
	waitingGenerators = 8
	// catalogCalls is how many tables are created or deleted at once.
	catalogCalls = 256
)

// A rig runs trials: it has the store, and starts generators against it.
type rig struct {
	*System
	flags     *Flags
	subject   Subject
	generator []string // the command that runs one
	cpus      cpuPlan
	progress  *progress
	place     func(*cluster.Member) // as in Site
	placement string                // describes that

	dir       string // of the present cluster, if it is our own
	run       string // makes table names unique
	nextStart time.Time
	trials    []*trial
}

// start gives the rig a store. If that is our own, it is a new one each time.
func (r *rig) start(ctx context.Context, cuttable bool) (err error) {
	if err := r.stop(); err != nil {
		return err
	}
	site := Site{ClusterFlags: r.flags.ClusterFlags, CPUs: r.cpus.store, roleCPUs: r.cpus.roles, place: r.place, cuttable: cuttable}
	if site.own() {
		r.progress.say("starting a cluster")
		if r.flags.Dir != "" {
			err = os.MkdirAll(r.flags.Dir, 0o755)
		}
		if err == nil {
			r.dir, err = os.MkdirTemp(r.flags.Dir, "heatsink-bench-")
		}
		if err != nil {
			return err
		}
		site.Dir = r.dir
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	r.System, err = r.subject.Start(ctx, site)
	return err
}

// stop ends the store if it is our own. The folder of one that crashed is kept, for its logs.
func (r *rig) stop() error {
	if r.System == nil || r.dir == "" {
		return nil
	}
	err := r.Stop()
	r.System = nil
	if err != nil || r.flags.Dir != "" {
		return err
	}
	return os.RemoveAll(r.dir)
}

// newTrial starts the plan of a run. Its seed differs from every other run's.
func (r *rig) newTrial(name string, duration time.Duration) *trial {
	t := &trial{Name: name, Ceiling: r.Ceiling, Hashes: map[uint32]client.Hash{}, Facts: map[string]float64{}}
	t.Plan = load.Plan{Duration: duration, Seed: r.flags.Seed<<16 + uint64(len(r.trials)), GameServers: r.flags.GameServers, PoolSize: r.flags.PoolSize, SDKIDs: r.flags.SDKIDs}
	r.trials = append(r.trials, t)
	return t
}

// tableName returns a name that no other run has used, and that every machine of this run agrees on.
func (r *rig) tableName(purpose string) string {
	return fmt.Sprintf("bench-%s-%d-%s", r.run, len(r.trials), purpose)
}

func (r *rig) createTables(ctx context.Context, tables []client.Table) error {
	return r.eachTable(ctx, "creating", tables, r.CreateTable)
}

// deleteTables leaves them if other machines may still be using them.
func (r *rig) deleteTables(ctx context.Context, tables []client.Table) error {
	if r.flags.Machines > 1 {
		return nil
	}
	return r.eachTable(ctx, "deleting", tables, func(ctx context.Context, t client.Table) error { return r.DeleteTable(ctx, t.Name) })
}

func (r *rig) eachTable(ctx context.Context, doing string, tables []client.Table, do func(context.Context, client.Table) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(catalogCalls)
	for i, table := range tables {
		r.progress.show("%s table %d of %d", doing, i+1, len(tables))
		group.Go(func() error { return do(ctx, table) })
	}
	return group.Wait()
}

// fill writes this machine's part of the keys that the streams expect to find.
func (r *rig) fill(ctx context.Context, plan *load.Plan, streams ...load.Stream) error {
	store, err := r.subject.Driver(r.Target)
	if err != nil {
		return err
	}
	defer store.Close()
	for _, stream := range streams {
		n, machine, machines := len(stream.Keys), r.flags.Machine, r.flags.Machines
		r.progress.show("filling %d items", n)
		if err := load.Fill(ctx, store, plan, &stream, stream.Keys[n*machine/machines:n*(machine+1)/machines]); err != nil {
			return err
		}
	}
	return nil
}

// fillTrials fills the trials' keys side by side, if that is still to be done.
func (r *rig) fillTrials(ctx context.Context, trials ...*trial) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, t := range trials {
		if !t.filled {
			t.filled = true
			group.Go(func() error { return r.fill(ctx, &t.Plan, t.Plan.Streams...) })
		}
	}
	return group.Wait()
}

// A script does something beside a trial's traffic. Its context ends with the traffic.
type script func(ctx context.Context, clock clock) error

// A clock tells the time since a trial's start.
type clock time.Time

func (c clock) now() time.Duration { return time.Since(time.Time(c)) }

// waitUntil reports whether the time came before the context ended.
func (c clock) waitUntil(ctx context.Context, at time.Duration) bool {
	return wait.For(ctx, at-c.now())
}

// play fills the trial's keys, sends its traffic with the scripts running beside it, and records the result.
func (r *rig) play(ctx context.Context, t *trial, scripts ...script) error {
	if err := r.fillTrials(ctx, t); err != nil {
		return err
	}
	shared, err := os.CreateTemp("", "heatsink-bench-")
	if err != nil {
		return err
	}
	shared.Close()
	defer os.Remove(shared.Name())
	start, err := r.startTime(t.Plan.Duration)
	if err != nil {
		return err
	}
	children, err := r.launch(t, start, shared.Name())
	if err != nil {
		return err
	}
	var tally load.Tally
	records := make([]load.Record, len(children))
	group, ctx := errgroup.WithContext(ctx)
	for i, child := range children {
		group.Go(func() (err error) {
			records[i], err = child.Collect(ctx, &tally)
			return err
		})
	}
	playing, cancel := context.WithDeadline(ctx, start.Add(t.Plan.Duration))
	defer cancel()
	for _, s := range append(scripts, r.meter(t, children), r.progress.follow(t, &tally)) {
		group.Go(func() error { return s(playing, clock(start)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	t.Samples = pooled(records, func(r load.Record) samples { return r.Samples })
	for _, record := range records {
		t.Complaints = append(t.Complaints, record.Complaints...)
	}
	r.progress.say("%s: %d attempts, %.0f not served", t.Name, len(t.Samples), t.Samples.count(isRefused))
	return nil
}

// startTime is at once, or else the next slot in the timetable that all machines work out alike.
func (r *rig) startTime(duration time.Duration) (time.Time, error) {
	soonest, start := time.Now().Add(launchTime), r.nextStart
	if start.IsZero() {
		return soonest, nil
	}
	if start.Before(soonest) {
		return start, fmt.Errorf("ready %v too late for the agreed start: raise --start-at or --gap", soonest.Sub(start).Round(time.Millisecond))
	}
	r.nextStart = start.Add(duration + r.flags.Gap)
	return start, nil
}

// launch starts one generator for the protected streams, and as many as the others need.
func (r *rig) launch(t *trial, start time.Time, shared string) ([]*load.Child, error) {
	plan := t.Plan
	var protected, others []int
	var need, waiting float64 // generators, to send the attempts and to wait for their answers
	for i, s := range plan.Streams {
		if s.Protected {
			protected = append(protected, i)
		} else {
			others = append(others, i)
			need += s.Rate.Peak()*float64(1+s.Retries)/generatorRate + float64(s.Callers)/generatorCallers
			if t.stalls {
				waiting += s.Rate.Peak() * float64(1+s.Retries) * answerLimit.Seconds() / load.MaxWorkers
			}
		}
	}
	otherCPUs := r.cpus.others
	if len(protected) == 0 {
		otherCPUs = slices.Concat(r.cpus.protected, r.cpus.others)
	}

	var children []*load.Child
	team := func(streams, cpus []int, size int) error {
		for i := 0; i < size && len(streams) > 0; i++ {
			cmd := exec.Command(r.generator[0], r.generator[1:]...)
			if len(cpus) > 0 {
				cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa((len(cpus)+size-1)/size))
			}
			child, err := load.Launch(cmd, cpus, load.Job{
				Plan: plan, Target: r.Target, Start: start, Streams: streams, Shared: shared,
				Number: t.generatorsBefore + uint32(len(children)*r.flags.Machines+r.flags.Machine+1), Share: 1 / float64(size*r.flags.Machines),
			})
			if err != nil {
				return err
			}
			children = append(children, child)
		}
		return nil
	}
	machines := float64(r.flags.Machines)
	size := int(math.Ceil(max(1, need/machines, min(waiting/machines, waitingGenerators))))
	err := errors.Join(team(protected, r.cpus.protected, 1), team(others, otherCPUs, size))
	if err != nil {
		for _, child := range children {
			child.Kill()
		}
	}
	return children, err
}

// locate notes the hash of each of the keys, in the trial's first table.
func (r *rig) locate(ctx context.Context, t *trial, keys []uint32) error {
	keys = slices.Compact(slices.Sorted(slices.Values(keys)))
	hashes, err := r.Hashes(ctx, t.Tables[0].Name, keyNames(keys))
	for i, hash := range hashes {
		t.Hashes[keys[i]] = hash
	}
	return err
}

func keyNames(keys []uint32) []string {
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = load.KeyName(key)
	}
	return names
}
