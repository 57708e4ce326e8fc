package bench

import (
	"cmp"
	"context"
	"slices"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/sys/wait"
)

const (
	zonePart = "zone"
	// zoneGrace is the shortest that outlasts the silence after which control takes a node to be down.
	zoneGrace = 4 * time.Second
	// zoneRateTarget is in MB a second, for each survivor.
	zoneRateTarget = 50
	// leastZoneNodes leaves each survivor a neighbour in its zone, which can take a third replica.
	leastZoneNodes = 6
)

// zone loses one zone of three, and holds a tournament while its replicas are rebuilt. The zone is stopped in good order, so that
// what is measured is the rebuild and not a failover. It stays down, so the last scan reads from the survivors.
//
// The traffic lasts for as long as a rebuild at the target's rate would. The tournament opens after a tenth of that, and takes half.
// Latencies count only until the rebuild ends, or a quick one would be flattered by the calm after it.
func (d *diskRun) zone(ctx context.Context) error {
	const received = "heatsink_node_snapshot_received_bytes_total"
	t, err := d.disturbed(ctx, zonePart)
	if err != nil {
		return err
	}
	lost := d.nodes.members[0].Zone
	inZone := func(m *cluster.Member) bool { return m.Zone == lost }
	victims := slices.DeleteFunc(slices.Clone(d.nodes.members), func(m *cluster.Member) bool { return !inZone(m) })
	survivors := &diskMeter{members: slices.DeleteFunc(slices.Clone(d.nodes.members), inZone)}
	mbForEach := d.bytes() / 1e6 / float64(len(survivors.members))

	length := max(d.Surge, time.Duration(mbForEach/zoneRateTarget*float64(time.Second)))
	begins := d.WarmUp + zoneGrace
	opens, closes := begins+length/10, begins+length*6/10
	t.Plan.Duration = begins + length
	t.addStream(d.hotTraffic(load.Ramp{{At: opens}, {At: opens, Rate: d.Crowd}, {At: closes, Rate: d.Crowd}, {At: closes}}))

	// The rebuild is timed from its first byte to its last partition's health, even if that comes after the traffic.
	err = d.rig.play(ctx, t, func(playing context.Context, clock clock) error {
		clock.waitUntil(playing, d.WarmUp)
		d.nodes.use()                                                   // for their peak of memory
		cluster.Each(victims, func(m *cluster.Member) { _ = m.Stop() }) // one that has crashed fails the run anyway
		for before := survivors.sum(ctx, received); survivors.sum(ctx, received) == before && wait.For(playing, mapPoll/5); {
		}
		t.FaultAt = clock.now()
		err := cmp.Or(need(playing.Err() == nil, "no replica was rebuilt while the traffic lasted"), d.awaitHealth(ctx))
		t.Facts[zoneTime] = (clock.now() - t.FaultAt).Seconds()
		return err
	})
	d.note(zoneTime, t.Facts[zoneTime])
	d.note(zoneRate, mbForEach/t.Facts[zoneTime])
	d.nodes.settle(ctx)
	return err
}

// rebuilding returns the part of a trial of the zone's loss in which its replicas were being rebuilt.
func (t *trial) rebuilding() window {
	return window{t.FaultAt, t.FaultAt + time.Duration(t.Facts[zoneTime]*float64(time.Second))}
}
