package node

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/clock"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/version"
	"heatsink/internal/sys/wait"
)

const (
	// adminPatience is how long the other results of a call wait for an operation that is stuck,
	// as one is in a group that has no majority.
	adminPatience = 2 * time.Second

	reportEvery   = time.Second
	reportTimeout = 3 * time.Second
)

// Admin carries out operations for control or a router, all at once, so that they share syncs.
func (n *node) Admin(ctx context.Context, req *wire.AdminRequest) (*wire.AdminResponse, error) {
	if err := link.MayOrder(ctx, req.Ops); err != nil {
		return nil, err
	}
	if err := n.level.CheckCluster(req.Cluster); err != nil {
		return nil, err
	}
	if err := n.level.Meet(level.Level(req.Levels.GetCurrent()), level.Level(req.Levels.GetNewest())); err != nil {
		return nil, err
	}
	response := &wire.AdminResponse{Results: n.administer(ctx, req.Ops)}
	if req.ListNodes {
		response.Nodes = n.allNodes.latest.Load().GetAddresses()
	}
	if req.DescribeHealth {
		response.Health = n.health(ctx)
	}
	return response, nil
}

func (n *node) administer(ctx context.Context, ops []*wire.AdminOp) []*wire.AdminResult {
	type outcome struct {
		op     int
		result *wire.AdminResult
	}
	outcomes := make(chan outcome, len(ops))
	unfinished := &wire.AdminResult{Error: "not finished yet"}
	results := slices.Repeat([]*wire.AdminResult{unfinished}, len(ops))
	for i, op := range ops {
		n.order(op, func(r *wire.AdminResult) { outcomes <- outcome{i, r} })
	}
	ctx, cancel := context.WithTimeout(ctx, adminPatience)
	defer cancel()
	for range ops {
		select {
		case o := <-outcomes:
			results[o.op] = o.result
		case <-ctx.Done():
		}
	}
	return results
}

// order gives an operation to the shard that it is for, if any.
func (n *node) order(op *wire.AdminOp, done func(*wire.AdminResult)) {
	if op.Caller != 0 && n.revoked.saved.Load().HasFingerprint(op.Caller) {
		done(&wire.AdminResult{Error: "the access key has been revoked", CallerRevoked: true})
		return
	}
	if more := op.GetKeepRevocations(); more != nil {
		n.tasks.Go(func() { done(n.keepRevocations(more)) })
		return
	}
	if more := op.GetKeepDeposits(); more != nil {
		n.tasks.Go(func() { done(n.keepDeposits(more)) })
		if n.allNodes.latest.Load() == nil { // the cluster has just been founded, so control now has a list of nodes to give
			wait.Wake(n.reportNow)
		}
		return
	}
	w := n.workerOf(op.Table)
	w.inbox.post(func(now time.Duration) { w.shard.Admin(now, op, done) })
}

// reportTo keeps control informed. Nothing else in the node ever waits for it.
func (n *node) reportTo(control wire.ControlClient) {
	full, failing, directories, cadence := true, false, client.Directories{}, client.NewCadence(reportEvery)
	for {
		ack, err := n.report(control, full, directories.Digests())
		if n.life.Err() != nil {
			return
		}
		if err != nil && !failing {
			slog.Warn("can't report to control; serving on without it", "err", err)
		} else if err == nil {
			directories.Expand(ack)
			n.acknowledged(ack, failing)
		}
		// What a lost report said has to be said again, but only once a small one has got through. Or a node
		// on a slow link would try nothing but large ones, and be taken for dead.
		wasFull := full
		full, failing = err == nil && (failing || ack.WantFull), err != nil
		if full && !wasFull && !failing {
			continue
		}
		select {
		case <-n.life.Done():
			return
		case <-n.reportNow:
		case <-time.After(cadence.Rest()):
		}
	}
}

func (n *node) report(control wire.ControlClient, full bool, directories map[uint64]uint64) (*wire.NodeReportAck, error) {
	c := n.currentConditions()
	report := &wire.NodeReport{Node: n.self, Zone: n.cfg.Zone, Full: full, Stopping: c.Stopping, DiskFull: c.DiskFull()}
	report.PaceNs, report.Slow = int64(liveness.Pace(n.mesh.lateness())), c.Slow
	report.AmbientPaceNs = int64(liveness.Pace(n.mesh.ambient.Tolerated()))
	report.QueueingNs, report.Version = int64(max(n.congestion.Queueing(n.now()), n.witnesses.Backlog(n.now()))), version.String()
	report.Levels, report.RememberedDirectories = n.level.Report(), directories
	report.AsksIfReplicated = !n.replicated.Load() && n.ready() == nil
	report.NodesDigest, report.Membership = n.allNodes.latest.Load().GetDigest(), n.allNodes.latest.Load().GetMembership()
	if full {
		report.Nodes, report.Revocations = n.allNodes.latest.Load().GetAddresses(), n.revoked.saved.Load()
		report.Deposits, report.FirstBoot = n.deposits.saved.Load(), n.marked.first
	}
	alive, dead := n.mesh.census()
	report.PeersUp, report.PeersDown = uint32(len(alive)), dead
	space := n.space.Load()
	report.DiskSize, report.DiskUsed = space.Size(), space.Stored
	report.CrowdedBySetAside = n.disk.CrowdedBySetAside()
	for _, w := range n.workers {
		if _, err := ask(n.life, w, func(now time.Duration) any { w.shard.Report(now, report); return nil }); err != nil {
			return nil, err
		}
	}
	for _, status := range report.Leaderless {
		if status.Recovering {
			status.WaitingFor += ". " + n.remedy()
		}
	}
	// A node whose disk has stalled must look dead to control too, or it would be given more to do.
	for n.stalled.Load() && wait.For(n.life, reportEvery) {
	}
	ctx, cancel := context.WithTimeout(n.life, reportTimeout)
	defer cancel()
	asked := clock.Now()
	report.WallMs, report.SteadyMs, report.RememberedMs = asked.Wall.UnixMilli(), n.steady.Vote(asked), n.remembered.Ms(asked)
	report.BeforeRebootMs, report.Clock = n.remembered.BeforeRebootMs(), n.remembered.cluster.Vote(asked)
	ack, err := control.Report(ctx, report)
	now := clock.Now()
	n.date.Hear(asked, now, ack.GetClusterMs(), ack.GetAgreedMs())
	n.remembered.hear(asked, now, n.date.Read(now), ack)
	n.steady.Hear(now, ack.GetRoutersReachedMs())
	return ack, err
}

func (n *node) acknowledged(ack *wire.NodeReportAck, afterFailure bool) {
	if n.level.Join(ack.Cluster); !n.level.Hear(ack.Level) {
		return
	}
	n.mesh.controlAnswered(ack.KeepWatching)
	n.cutOff.Store(ack.CutOff)
	n.background.SetDuePace(ack.DuePace)
	n.refillsToBegin.Store(ack.RefillsToBegin)
	if ack.Nodes != nil {
		n.allNodes.set(ack.Nodes)
	}
	if !n.registered.Swap(true) || afterFailure {
		slog.Info("reporting to control")
	}
	if ack.Replicated {
		n.noteReplicated()
	}
	for _, op := range ack.Ops {
		n.order(op, func(*wire.AdminResult) {})
	}
	if ack.SetAsideUnneeded {
		n.tasks.Go(n.disk.DeleteSetAside)
	}
	if !slices.Equal(ack.LostStores, n.currentConditions().LostStores) {
		n.changeConditions(func(c *shard.Conditions) { c.LostStores = ack.LostStores })
	}
}
