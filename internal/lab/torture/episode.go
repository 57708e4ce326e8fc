package torture

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/testbed"
	"heatsink/internal/sys/wait"
)

// An episode is one fault, from its start until it has been undone.
type episode struct {
	*testbed.Machines
	rig     *Rig
	ctx     context.Context
	rng     *rand.Rand
	reboots *rand.Rand

	// The replicas of a busy partition, as they were when the episode began.
	leader    member
	followers []member
}

// Inflict runs one of the Faults and undoes it. What it does follows from the seed
// and from the faults before it; whom it hits depends also on who leads at the time.
func (r *Rig) Inflict(ctx context.Context, name string) error {
	i := slices.IndexFunc(faults, func(f fault) bool { return f.name == name })
	if i < 0 {
		return fmt.Errorf("there is no fault called %q", name)
	}
	seed := r.rng.Uint64()
	e := &episode{Machines: r.Machines, rig: r, ctx: ctx, rng: rand.New(rand.NewPCG(seed, 0)), reboots: rand.New(rand.NewPCG(seed, 1))}
	if err := e.prepare(faults[i]); err != nil {
		return fmt.Errorf("before %s: %w", name, err)
	}
	slog.Info("fault", "kind", name, "leader", e.leader.Name, "followers", testbed.Names(e.followers))
	defer r.Begin(history.Fault{Kind: name, Itemized: true})()
	if err := faults[i].inflict(e); err != nil {
		return fmt.Errorf("%s: %w", name, errors.Join(err, r.Machines.Crashed()))
	}
	return r.Machines.Crashed()
}

func (e *episode) prepare(f fault) error {
	if f.startsWhole {
		if err := e.whole(); err != nil {
			return err
		}
	}
	crowd := pick(e.rng, e.rig.busy)
	hash, err := e.rig.Hash(e.ctx, crowd.Table, pick(e.rng, crowd.Keys))
	if err != nil {
		return err
	}
	if e.rng.IntN(4) == 0 {
		hash = 0 // the leader of a table's lowest range keeps its pool
	}
	partition, err := e.rig.Locate(e.ctx, crowd.Table, hash)
	if err != nil {
		return err
	}
	e.leader, e.followers = e.Group(partition)
	if e.rng.IntN(2) == 0 {
		slices.Reverse(e.followers)
	}
	return nil
}

// whole waits until no replica counts as failed. Only then may another disk be lost.
func (e *episode) whole() error {
	if err := e.AwaitReady(e.ctx, e.Members()...); err != nil {
		return err
	}
	return e.rig.AwaitHealth(e.ctx)
}

// wait sleeps for a time between the two, in milliseconds.
func (e *episode) wait(least, most int) {
	wait.For(e.ctx, time.Duration(least+e.rng.IntN(most-least+1))*time.Millisecond)
}

// hold keeps a fault in force: sometimes too briefly to be noticed, mostly long enough for an election.
func (e *episode) hold() { e.wait(100, 4000) }

func (e *episode) any(role cluster.Role) member { return pick(e.rng, e.Members(role)) }

// excuse lets the routers among the members go without answering, until the result is called.
func (e *episode) excuse(members ...member) (over func()) {
	var routers []string
	for _, m := range members {
		if m.Role == cluster.Router {
			routers = append(routers, m.Address)
		}
	}
	if routers == nil {
		return func() {}
	}
	return e.rig.Begin(history.Fault{Kind: "router-out", Targets: routers, Itemized: true})
}

// Down kills the members. Each is as likely as not to lose its proof too, as if its machine had rebooted. It returns those that did.
func (e *episode) Down(members ...member) (rebooted []member) {
	e.Machines.Down(members...)
	for _, m := range members {
		if e.reboots.IntN(2) == 0 {
			_ = m.LoseMark() // if it can't, this is a plain kill
			rebooted = append(rebooted, m)
		}
	}
	return rebooted
}

// crash kills the members, runs meanwhile, and starts them again.
func (e *episode) crash(meanwhile func(), members ...member) error {
	defer e.excuse(members...)()
	e.Down(members...)
	meanwhile()
	if err := e.Up(members...); err != nil {
		return err
	}
	return e.AwaitReady(e.ctx, slices.DeleteFunc(slices.Clone(members), func(m member) bool { return m.Role != cluster.Router })...)
}

// freeze pauses the members while meanwhile runs.
func (e *episode) freeze(meanwhile func(), members ...member) {
	defer e.excuse(members...)()
	for _, m := range members {
		e.Pause(m)
		defer e.Resume(m)
	}
	meanwhile()
}

// heal keeps the cuts for a while and ends them.
func (e *episode) heal() error {
	e.hold()
	e.Heal()
	return nil
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
