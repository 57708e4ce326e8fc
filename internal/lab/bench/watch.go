package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"reflect"
	"sync"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/load"
)

// mapPoll is how often partitions are described, and so how late a split can be seen.
const mapPoll = 250 * time.Millisecond

// meterMargin ends metering a little early, while the generators are sure to be there.
const meterMargin = 100 * time.Millisecond

// noteMap adds the first table's present partitions to the trial, if they differ from the last seen.
func (r *rig) noteMap(ctx context.Context, t *trial, now func() time.Duration) error {
	partitions, err := r.Partitions(ctx, t.Tables[0].Name)
	if err == nil && len(partitions) == 0 {
		err = fmt.Errorf("table %s has no partitions", t.Tables[0].Name)
	}
	if err == nil && (len(t.Maps) == 0 || !reflect.DeepEqual(partitions, t.Maps[len(t.Maps)-1].Partitions)) {
		t.Maps = append(t.Maps, partitionMap{now(), partitions})
	}
	return err
}

// watchMaps follows the first table's partitions. It asks as often in the calm as in the surge, so that its cost is in both.
func (r *rig) watchMaps(t *trial) script {
	return func(ctx context.Context, clock clock) error {
		for clock.waitUntil(ctx, clock.now()+mapPoll) {
			_ = r.noteMap(ctx, t, clock.now) // a fault may make it fail; the next try will tell
		}
		return nil
	}
}

// meter measures what each role uses in the trial's metered window.
func (r *rig) meter(t *trial, children []*load.Child) script {
	roles := r.roles()
	for _, child := range children {
		roles[child.Pid()] = generators
	}
	t.Metered.To = t.Plan.Duration - meterMargin
	return func(ctx context.Context, clock clock) error {
		if clock.waitUntil(ctx, t.Metered.From) {
			t.Metered.From = clock.now()
			used := startMeter(roles)
			clock.waitUntil(ctx, t.Metered.To)
			t.Used, t.Metered.To = used(), clock.now()
		}
		return nil
	}
}

// countActivity counts each role's wake-ups, and its packets inside the cluster, from the given time until metering ends.
// It counts nothing unless it can count all: the processes may be another user's.
func (r *rig) countActivity(t *trial, from time.Duration) script {
	read := func() (map[string]process.Activity, error) {
		byRole := map[string]process.Activity{}
		for _, p := range r.Processes {
			outside := []string{p.Metrics}
			if p.Role == cluster.Router {
				outside = append(outside, p.Address)
			}
			a, err := process.ActivityOf(p.Pid, outside...)
			if err != nil {
				return nil, err
			}
			byRole[string(p.Role)] = byRole[string(p.Role)].Plus(a)
		}
		return byRole, nil
	}
	return func(ctx context.Context, clock clock) error {
		clock.waitUntil(ctx, from)
		before, early := read()
		clock.waitUntil(ctx, t.Plan.Duration-meterMargin)
		after, late := read()
		if err := cmp.Or(early, late); err != nil {
			r.progress.say("packets and wake-ups can't be counted: %v", err)
			return nil
		}
		for role := range after {
			after[role] = after[role].Since(before[role])
		}
		t.Activity = after
		return nil
	}
}

// roles returns the role of each of the store's processes, by ID.
func (r *rig) roles() map[int]string {
	roles := map[int]string{}
	for _, p := range r.Processes {
		roles[p.Pid] = string(p.Role)
	}
	return roles
}

// startMeter returns a function that gives each role's CPU time since, and its memory now.
// A process that has ended by then is left out. All else that the machine did counts as the strangers'.
func startMeter(roles map[int]string) func() map[string]process.Usage {
	before := map[int]process.Usage{}
	for pid := range roles {
		before[pid], _ = process.UsageOf(pid)
	}
	machineBefore, _ := process.MachineCPU()
	return func() map[string]process.Usage {
		used := map[string]process.Usage{}
		machine, _ := process.MachineCPU()
		rest := machine - machineBefore
		for pid, role := range roles {
			if after, err := process.UsageOf(pid); err == nil {
				cpu := after.CPU - before[pid].CPU
				used[role] = process.Usage{CPU: used[role].CPU + cpu, Memory: used[role].Memory + after.Memory}
				rest -= cpu
			}
		}
		used[strangers] = process.Usage{CPU: max(0, rest)}
		return used
	}
}

// progress tells a person what is going on. A terminal also gets a line that keeps changing.
type progress struct {
	mu       sync.Mutex
	out      io.Writer
	terminal bool
}

func newProgress(out *os.File) *progress {
	info, err := out.Stat()
	return &progress{out: out, terminal: err == nil && info.Mode()&os.ModeCharDevice != 0}
}

// show replaces the changing line.
func (p *progress) show(format string, args ...any) {
	if p.terminal {
		p.write("\r\x1b[K"+format, args...)
	}
}

// say writes a line that stays.
func (p *progress) say(format string, args ...any) {
	p.show("")
	p.write(format+"\n", args...)
}

func (p *progress) write(format string, args ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintf(p.out, format, args...)
}

func (p *progress) follow(t *trial, tally *load.Tally) script {
	return func(ctx context.Context, clock clock) error {
		for at := time.Second; clock.waitUntil(ctx, at); at += time.Second {
			p.show("%s: %v of %v, %d served and %d refused a second", t.Name, at, t.Plan.Duration, tally.Done.Swap(0), tally.NotDone.Swap(0))
		}
		return nil
	}
}
