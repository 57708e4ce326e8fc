package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/load"
	"heatsink/internal/sys/wait"
)

// calmBefore starts the name of the trial that a disturbed one is compared with.
const calmBefore = "calm before the "

// ordinaryTraffic is the stream whose latency is measured.
func (d *diskRun) ordinaryTraffic() load.Stream {
	s := d.everywhere(0.7)
	s.Protected, s.Rate = true, load.Level(d.Rate)
	return s
}

// disturbed plays a calm trial, and returns one with the same traffic and the given streams, which is yet to be played.
func (d *diskRun) disturbed(ctx context.Context, name string, streams ...load.Stream) (*trial, error) {
	err := d.rig.play(ctx, d.newTrial(calmBefore+name, d.surgeAt(), d.ordinaryTraffic()))
	return d.newTrial(name, d.WarmUp+d.Surge, append(streams, d.ordinaryTraffic())...), err
}

// afterWarmUp is a rate that begins at once when the warm-up is over.
func (d *diskRun) afterWarmUp(rate float64) load.Ramp {
	return load.Ramp{{At: d.WarmUp}, {At: d.WarmUp, Rate: rate}}
}

// onceWarm is a script that does something when the warm-up is over.
func (d *diskRun) onceWarm(do func(context.Context) error) script {
	return func(ctx context.Context, clock clock) error {
		clock.waitUntil(ctx, d.WarmUp)
		return do(context.WithoutCancel(ctx))
	}
}

// hotTraffic is a tournament's.
func (d *diskRun) hotTraffic(rate load.Ramp) load.Stream {
	return load.Stream{Name: hot, Keys: sequence(0, storedHotKeys), Skew: 1, Sizes: storedSizes, Reads: 0.7, Rate: rate}
}

func (d *diskRun) tournament(ctx context.Context) error {
	t, err := d.disturbed(ctx, "tournament", d.hotTraffic(d.afterWarmUp(d.Crowd)))
	if err != nil {
		return err
	}
	return d.rig.play(ctx, t)
}

func (d *diskRun) large(ctx context.Context) error {
	t, err := d.disturbed(ctx, "large", load.Stream{Name: hot, Keys: sequence(uint32(d.keys()), 1), Sizes: []int{largeItemSize}, Rate: d.afterWarmUp(largeWrites)})
	if err != nil {
		return err
	}
	err = d.rig.play(ctx, t)
	d.note(largeServed, t.of(hot).count(isDone)/d.Surge.Seconds())
	d.nodes.settle(ctx)
	return err
}

func (d *diskRun) census(ctx context.Context) error {
	t, err := d.disturbed(ctx, "census")
	if err != nil {
		return err
	}
	c := client.New(d.rig.Target.Endpoints, d.rig.Target.AccessKey, d.rig.Target.SecretKey)
	defer c.Close()
	var began time.Time
	err = d.rig.play(ctx, t, d.onceWarm(func(ctx context.Context) (err error) {
		began = time.Now()
		for _, table := range d.tables {
			request := map[string]any{"TableName": table.Name, "TimeToLiveSpecification": map[string]any{"AttributeName": "expires", "Enabled": true}}
			err = cmp.Or(err, c.Call(ctx, client.Dynamo+"UpdateTimeToLive", request, nil))
		}
		return err
	}))
	d.note(censusTime, d.nodes.settle(ctx).Sub(began).Seconds())
	return err
}

func (d *diskRun) backup(ctx context.Context) error {
	const exported = `heatsink_node_backup_bytes_total{direction="exported"}`
	t, err := d.disturbed(ctx, "backup")
	if err != nil {
		return err
	}
	err = d.rig.play(ctx, t, d.rig.backUp(t, d.tables[0].Name, d.WarmUp))
	d.note(backupRate, d.nodes.sum(ctx, exported)/1e6/d.Surge.Seconds())
	d.nodes.settle(ctx)
	return err
}

// refill stops the node in good order before the trial, so that what is measured is the refill and not a failover.
func (d *diskRun) refill(ctx context.Context) error {
	const received = "heatsink_node_snapshot_received_bytes_total"
	t, err := d.disturbed(ctx, "refill")
	if err != nil {
		return err
	}
	d.nodes.use() // for its peak of memory
	victim := d.nodes.members[len(d.nodes.members)-1]
	if err := cmp.Or(victim.Stop(), victim.Wipe()); err != nil {
		return err
	}
	var began time.Time
	err = d.rig.play(ctx, t, d.onceWarm(func(context.Context) error {
		began = time.Now()
		return victim.Start()
	}))
	if err != nil {
		return err
	}
	d.note(refillRateLoaded, d.nodes.sum(ctx, received)/1e6/time.Since(began).Seconds())
	err = d.awaitHealth(ctx)
	d.note(refillRate, d.bytesOnNode()/1e6/time.Since(began).Seconds())
	d.nodes.settle(ctx)
	return err
}

// awaitHealth waits until every partition has three replicas that are up and caught up.
func (d *diskRun) awaitHealth(ctx context.Context) error {
	for _, table := range d.tables {
		for {
			partitions, err := d.rig.Partitions(ctx, table.Name)
			if err == nil && !slices.ContainsFunc(partitions, func(p client.Partition) bool { return !p.Healthy }) {
				break
			}
			if err := d.rig.members.Crashed(); err != nil || !wait.For(ctx, mapPoll) {
				return cmp.Or(err, ctx.Err())
			}
		}
	}
	return nil
}
