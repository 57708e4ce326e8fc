package torture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/trap"
	"heatsink/internal/lab/workload"
	"heatsink/internal/node/partition"
	"heatsink/internal/sys/wait"
)

type fault struct {
	name    string
	inflict func(*episode) error
	// startsWhole makes a fault that takes a replica away for good wait until no other has failed.
	// Nothing is promised if two lose their disks, and one that has just rebooted waits for the dead.
	startsWhole bool
	// onRequest keeps a fault that takes many minutes out of a run that doesn't name it.
	onRequest bool
}

var faults = []fault{
	{name: "kill-leader", inflict: func(e *episode) error { return e.crash(e.hold, e.leader) }},
	{name: "kill-follower", inflict: func(e *episode) error { return e.crash(e.hold, e.followers[0]) }},
	{name: "kill-majority", inflict: func(e *episode) error { return e.crash(e.hold, e.leader, e.followers[0]) }},
	{name: "kill-router", inflict: func(e *episode) error { return e.crash(e.hold, e.any(cluster.Router)) }},
	{name: "kill-control", inflict: func(e *episode) error { return e.crash(e.hold, e.Members(cluster.Control)...) }},
	{name: "kill-everything", inflict: func(e *episode) error { return e.crash(func() { e.wait(0, 1000) }, e.Members()...) }},
	{name: "dead-until-replaced", startsWhole: true, inflict: deadUntilReplaced},
	{name: "rolling-restart", inflict: rollingRestart},
	{name: "power-cut", inflict: powerCut},
	{name: "restarts-beside-the-dead", startsWhole: true, inflict: restartsBesideTheDead},
	{name: "rolling-restart-in-the-dark", startsWhole: true, inflict: rollingRestartInTheDark},
	{name: "power-cut-and-one-stays-down", startsWhole: true, inflict: powerCutAndOneStaysDown},
	{name: "pause-leader", inflict: func(e *episode) error { e.freeze(e.hold, e.leader); return nil }},
	{name: "pause-leader-and-router", inflict: pauseLeaderAndRouter},
	{name: "cut-leader-off", inflict: func(e *episode) error { return isolate(e, e.leader) }},
	{name: "cut-leader-and-router-off", inflict: func(e *episode) error { return isolate(e, e.leader, e.any(cluster.Router)) }},
	{name: "cut-leader-from-nodes", inflict: cutFromNodes},
	{name: "cut-one-link", inflict: func(e *episode) error { e.Separate([]member{e.leader}, e.followers[:1]); return e.heal() }},
	{name: "cut-one-way", inflict: cutOneWay},
	{name: "cut-control-off", inflict: func(e *episode) error { return isolate(e, e.Members(cluster.Control)...) }},
	{name: "storm", inflict: storm},
	{name: "empty-disk", startsWhole: true, inflict: func(e *episode) error { return emptyDisk(e, e.leader) }},
	{name: "old-disk", startsWhole: true, inflict: diskOfAnEarlierRun},
	{name: "old-disk-of-last-run", startsWhole: true, inflict: func(e *episode) error { return diskOfLastRun(e, e.leader, nil) }},
	{name: "old-disk-in-a-storm", startsWhole: true, inflict: oldDiskInAStorm},
	{name: "mixed-disk", startsWhole: true, inflict: mixedDisk},
	{name: "lost-file", startsWhole: true, inflict: lostFile},
	{name: "forgetful-majority", startsWhole: true, inflict: forgetfulMajority},
	{name: "last-copy-crashes", startsWhole: true, inflict: lastCopyCrashes},
	{name: "last-copy-is-unsynced", startsWhole: true, inflict: lastCopyIsUnsynced},
	{name: "control-empty-disk", startsWhole: true, inflict: func(e *episode) error { return emptyDisk(e, e.any(cluster.Control)) }},
	{name: "control-old-disk", startsWhole: true, inflict: controlOldDisk},
	{name: "control-mixed-disk", startsWhole: true, inflict: controlMixedDisk},
	{name: "control-lost-file", startsWhole: true, inflict: controlLostFile},
	{name: "rotation-with-a-crash", startsWhole: true, inflict: rotationWithACrash},
	{name: "outage-longer-than-an-id", onRequest: true, inflict: longOutage},
}

// Faults returns the name of every fault that a run inflicts by default.
func Faults() []string { return faultNames(false) }

func faultNames(thoseOnRequestToo bool) (names []string) {
	for _, f := range faults {
		if thoseOnRequestToo || !f.onRequest {
			names = append(names, f.name)
		}
	}
	return names
}

// longOutage leaves writes logged and uncommitted for longer than an ID is kept, while their clients go on retrying.
func longOutage(e *episode) error {
	const length, writes = partition.IDLife + 30*time.Second, 48
	var clients sync.WaitGroup
	defer clients.Wait()
	e.freeze(func() {
		for i, key := range workload.Keys("patient", writes) {
			request := e.rig.NewRequest(history.Append, e.rig.busy[i%len(e.rig.busy)].Table, key)
			clients.Go(func() { e.rig.Insist(e.ctx, request, i) })
		}
		wait.For(e.ctx, length)
	}, e.Others([]member{e.leader}, cluster.Node)...)
	return nil
}

// rotationWithACrash replaces every certificate. A leader misses the middle step, and is given its files when it returns.
func rotationWithACrash(e *episode) error {
	var switched error
	begun := rotate(e, "begin", e.Members())
	back := e.crash(func() { switched = rotate(e, "switch", e.Others([]member{e.leader})) }, e.leader)
	if err := errors.Join(begun, switched, back, e.whole()); err != nil {
		return err
	}
	return errors.Join(rotate(e, "finish", e.Members()), e.whole())
}

// rotate takes one step, and waits for the members to have it, as docs/security.md says.
func rotate(e *episode, step string, members []member) error {
	const series = "heatsink_secrets_revision"
	ctx, cancel := context.WithTimeout(e.ctx, recoveryLimit)
	defer cancel()
	before, err := e.followers[0].Metric(ctx, series)
	if err != nil {
		return err
	}
	if out, err := exec.CommandContext(ctx, e.leader.Argv[0], "secrets", "rotate", step, "--secrets", e.Secrets()).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return workload.Until(ctx, func() error {
		for _, m := range members {
			if revision, err := m.Metric(ctx, series); err != nil || revision <= before {
				return cmp.Or(err, fmt.Errorf("%s still has revision %v of the secrets", m.Name, revision))
			}
		}
		return nil
	})
}

// rollingRestart stops and starts each node in turn, as an upgrade would.
func rollingRestart(e *episode) error {
	for _, m := range e.Members(cluster.Node) {
		if err := errors.Join(e.whole(), e.Retire(m), e.Up(m)); err != nil {
			return err
		}
	}
	return e.whole()
}

// pauseLeaderAndRouter sets the trap for a stale read. The router wakes with reads
// that were sent after a new leader took writes, and with a map that names the old
// one. For a moment, neither can learn better from anybody else.
func pauseLeaderAndRouter(e *episode) error {
	sleepers := []member{e.leader, e.Members(cluster.Router)[0]}
	e.freeze(func() {
		e.Separate(sleepers, e.Others(sleepers))
		e.wait(2500, 4000)
	}, sleepers...)
	e.wait(200, 1000)
	e.Heal()
	return nil
}

func isolate(e *episode, members ...member) error {
	e.Separate(members, e.Others(members))
	return e.heal()
}

// cutFromNodes leaves a leader that routers can reach, but that can commit nothing.
func cutFromNodes(e *episode) error {
	leader := []member{e.leader}
	e.Separate(leader, e.Others(leader, cluster.Node))
	return e.heal()
}

func cutOneWay(e *episode) error {
	leader := []member{e.leader}
	if e.rng.IntN(2) == 0 {
		e.Silence(leader, e.Others(leader))
	} else {
		e.Silence(e.Others(leader), leader)
	}
	return e.heal()
}

// swapDisk restarts the member after change has been at its disk, and waits until it has been refilled.
func swapDisk(e *episode, m member, change func() error) error {
	e.Machines.Down(m) // its mark stays, and mustn't be taken for that of the other disk
	defer e.Refilling(m)()
	if err := errors.Join(change(), e.Up(m)); err != nil {
		return err
	}
	return e.whole()
}

func emptyDisk(e *episode, m member) error { return swapDisk(e, m, m.Wipe) }

// backUp copies the disk of a member that is dead or paused, and returns how to put the copy back.
func backUp(e *episode, m member) (restore func() error) {
	folder := filepath.Join(e.Dir(), m.Name+".old")
	e.wait(100, 100) // a pause takes a moment to reach every thread
	err := m.CopyDisk(folder)
	return func() error { return errors.Join(err, m.RestoreDisk(folder), os.RemoveAll(folder)) }
}

func diskOfAnEarlierRun(e *episode) error {
	var restore func() error
	if err := errors.Join(e.crash(func() { restore = backUp(e, e.leader) }, e.leader), e.whole()); err != nil {
		return err
	}
	e.hold()
	return swapDisk(e, e.leader, restore)
}

// diskOfLastRun restores a copy that was taken while the member ran, so that nothing on it tells of a later start.
func diskOfLastRun(e *episode, m member, meanwhile func() error) error {
	var restore func() error
	e.freeze(func() { restore = backUp(e, m) }, m)
	e.hold()
	if meanwhile != nil {
		if err := meanwhile(); err != nil {
			return err
		}
	}
	return swapDisk(e, m, restore)
}

// controlOldDisk rolls a control process back to before a table that must not be forgotten.
func controlOldDisk(e *episode) error {
	return diskOfLastRun(e, e.any(cluster.Control), func() error { return addKeepsake(e) })
}

func addKeepsake(e *episode) error {
	return e.rig.AddTable(e.ctx, client.Table{Name: fmt.Sprintf("keepsake-%x", e.rng.Uint32()), ReadBudget: 10, WriteBudget: 10})
}

// forgetfulMajority sets the trap for a disk that votes too soon. Writes are made on
// two replicas while the third sleeps. Then one of the two forgets them, and the
// other is away. If the sleeper and the forgetful one elect a leader, the writes are lost.
func forgetfulMajority(e *episode) error {
	forgetful, sleeper := e.followers[0], e.followers[1]
	forget := forgetful.Wipe
	if e.rng.IntN(4) != 0 {
		e.freeze(func() { forget = backUp(e, forgetful) }, forgetful)
	}
	e.freeze(func() {
		e.wait(3000, 4000)
		e.Machines.Down(e.leader, forgetful)
	}, sleeper)
	defer e.Refilling(forgetful)()
	if err := errors.Join(forget(), e.Up(forgetful)); err != nil {
		return err
	}
	e.wait(3000, 5000)
	return errors.Join(e.Up(e.leader), e.whole())
}

// lastCopyCrashes sets the trap for an acknowledgement that comes before the sync.
// One follower has missed the last writes and the leader loses its disk, so they live
// on only in the other follower, which dies with whatever it has not yet written.
func lastCopyCrashes(e *episode) error {
	var rebooted []member
	e.freeze(func() {
		e.wait(20, 200)
		e.freeze(func() {
			e.wait(50, 50) // what it has acknowledged reaches the clients
			rebooted = e.Down(e.leader, e.followers[0], e.followers[1])
		}, e.followers[1])
	}, e.followers[0])
	defer e.Refilling(e.leader)()
	err := errors.Join(e.leader.Wipe(), e.Up(e.leader))
	for _, m := range e.followers[:2] {
		// One that has no proof can't tell its disk from an old copy, and the leader's is no longer there to say.
		// The operator vouches for no other process, so that a needless wait of any other shows.
		err = errors.Join(err, e.Up(m))
		if slices.Contains(rebooted, m) {
			err = errors.Join(err, e.Trust(e.ctx, m))
		}
	}
	return errors.Join(err, e.whole())
}

// lastCopyIsUnsynced is lastCopyCrashes with that follower's syncs hanging, so that it needs
// neither luck nor a slow disk. Where syncs can't be trapped, the two are the same.
func lastCopyIsUnsynced(e *episode) error {
	if errors.Is(trap.Supported(), errors.ErrUnsupported) {
		return lastCopyCrashes(e)
	}
	var disk trap.Trap
	defer disk.MendSyncs()
	last, untrapped := e.followers[1], e.followers[1].Prepare
	last.Prepare = append(untrapped, disk.Set)
	err := e.crash(func() {}, last)
	last.Prepare = untrapped
	if err = errors.Join(err, e.whole()); err != nil {
		return err
	}
	disk.HangSyncs()
	return lastCopyCrashes(e)
}

// deadUntilReplaced keeps a node down until its replicas have been rebuilt elsewhere. It returns with copies that count for nothing.
func deadUntilReplaced(e *episode) error {
	var rebuilt error
	back := e.crash(func() { rebuilt = e.rig.AwaitHealth(e.ctx) }, e.leader)
	return errors.Join(rebuilt, back)
}
