package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
)

const (
	// The trials of a zone's loss, before its rebuild and during it.
	outageTrial, zonePart = "outage", "zone"
	// zoneRateTarget is in MB a second, for each survivor.
	zoneRateTarget = 50
	// leastZoneNodes leaves each survivor a neighbour in its zone, which can take a third replica.
	leastZoneNodes = 6
)

// zone loses one zone of three, and holds a tournament while its replicas are rebuilt. The zone is stopped in good order, so that
// what is measured is the rebuild and not a failover. It stays down, so the last scan reads from the survivors.
//
// The same traffic is first played with no rebuild, which shows what the loss and the tournament cost by themselves.
func (d *diskRun) zone(ctx context.Context) error {
	if err := d.rig.play(ctx, d.newTrial(calmBefore+zonePart, d.surgeAt(), d.ordinaryTraffic())); err != nil {
		return err
	}
	d.nodes.use() // for their peak of memory
	victims := slices.DeleteFunc(slices.Clone(d.nodes.members), func(m *cluster.Member) bool { return m.Zone != d.nodes.members[0].Zone })
	cluster.Each(victims, func(m *cluster.Member) { _ = m.Stop() }) // one that has crashed fails the run anyway
	if err := d.rig.play(ctx, d.withTournament(outageTrial, d.Calm)); err != nil {
		return err
	}
	return d.rebuild(ctx, victims)
}

// withTournament returns a trial whose tournament opens after a tenth of its length, and takes half of it.
func (d *diskRun) withTournament(name string, length time.Duration) *trial {
	opens, closes := d.WarmUp+length/10, d.WarmUp+length*6/10
	crowd := d.hotTraffic(load.Ramp{{At: opens}, {At: opens, Rate: d.Crowd}, {At: closes, Rate: d.Crowd}, {At: closes}})
	return d.newTrial(name, d.WarmUp+length, crowd, d.ordinaryTraffic())
}

// rebuild ends the victims' grace by draining them. Its traffic lasts for as long as a rebuild at the target's rate would.
// The rebuild is timed until its last partition is healthy, even if that comes after the traffic.
func (d *diskRun) rebuild(ctx context.Context, victims []*cluster.Member) error {
	c := client.New(d.rig.Target.Endpoints, d.rig.Target.AccessKey, d.rig.Target.SecretKey)
	defer c.Close()
	mbForEach := d.bytes() / 1e6 / float64(d.Nodes-len(victims))
	t := d.withTournament(zonePart, max(d.Surge, time.Duration(mbForEach/zoneRateTarget*float64(time.Second))))
	err := d.rig.play(ctx, t, func(playing context.Context, clock clock) (err error) {
		clock.waitUntil(playing, d.WarmUp)
		t.FaultAt = clock.now()
		for _, m := range victims {
			err = cmp.Or(err, c.Call(ctx, client.Operator+"DrainNode", map[string]string{"Node": m.Address}, nil))
		}
		if err == nil {
			err = d.awaitHealth(ctx)
		}
		t.Facts[workTime] = (clock.now() - t.FaultAt).Seconds()
		return err
	})
	d.note(zoneTime, t.Facts[workTime])
	d.note(zoneRate, mbForEach/t.Facts[workTime])
	return err
}
