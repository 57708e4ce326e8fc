package scale

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// These are a real node's.
const (
	reportEvery, reportTimeout = time.Second, 3 * time.Second
	// figuresEvery is how many reports pass between two that give a partition's figures.
	figuresEvery = 10
)

// A node is a stand-in for one. This file has what it does for control.
type node struct {
	wire.UnimplementedNodeServer
	world  *world
	zone   int
	id     *wire.Identity
	frozen atomic.Bool
	hints  heat.Bulletin

	// Under the world's lock:
	held, changed map[*partition]bool
	directories   map[uint64]uint64 // their versions, by table
	deposits      *wire.Deposits
	revoked       *wire.Revocations
	healthChanges int // the world's, as of the last report
}

func newNode(w *world, index int, address string) *node {
	store := uint64(index+1) * 0x9e3779b97f4a7c15
	return &node{
		world: w, zone: index % zones, id: &wire.Identity{Address: address, Store: store, Boot: store},
		held: map[*partition]bool{}, changed: map[*partition]bool{}, directories: map[uint64]uint64{},
	}
}

// thaw waits for as long as the node is frozen.
func (n *node) thaw(ctx context.Context) error {
	for n.frozen.Load() && wait.For(ctx, 100*time.Millisecond) {
	}
	return ctx.Err()
}

func (n *node) leads(p *partition) bool { return n.world.leaderOf(p) == n }

func (n *node) status(p *partition) *wire.PartitionStatus {
	s := &wire.PartitionStatus{Route: p.route, Leading: n.leads(p), SettingsVersion: p.settings, Bytes: p.bytes, Items: p.bytes / 1000}
	if s.Leading {
		s.Healthy = !slices.ContainsFunc(p.route.Desc.Members, n.world.isFrozen)
		s.Load = p.load * (0.95 + rand.Float32()/10)
	}
	return s
}

// Admin implements wire.NodeServer.
func (n *node) Admin(ctx context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	if err := n.thaw(ctx); err != nil {
		return nil, err
	}
	return &wire.AdminResponse{Results: n.obey(request.Ops)}, nil
}

func (n *node) obey(ops []*wire.AdminOp) (results []*wire.AdminResult) {
	for _, op := range ops {
		kind := strings.TrimPrefix(fmt.Sprintf("%T", op.Kind), "*wire.AdminOp_")
		n.world.counts.add(kind, 1)
		n.world.counts.add(kind+" bytes", op.SizeVT())
		n.world.mu.Lock()
		results = append(results, n.do(op))
		n.world.mu.Unlock()
	}
	return results
}

func (n *node) do(op *wire.AdminOp) *wire.AdminResult {
	result := &wire.AdminResult{Status: wire.AdminResult_OK}
	switch k := op.Kind.(type) {
	case *wire.AdminOp_Create:
		result.Partitions = append(result.Partitions, n.status(n.create(k.Create)))
	case *wire.AdminOp_SetDirectory:
		n.directories[op.Table] = max(n.directories[op.Table], k.SetDirectory.Version)
	case *wire.AdminOp_KeepDeposits:
		all, ok := n.deposits.With(k.KeepDeposits)
		if !ok {
			return &wire.AdminResult{Error: "the deposits are out of date"}
		}
		n.deposits = all
	case *wire.AdminOp_KeepRevocations:
		n.revoked = n.revoked.With(k.KeepRevocations)
	case *wire.AdminOp_DescribeTable, *wire.AdminOp_Recall:
		for _, p := range n.world.tables[op.Table] {
			if n.leads(p) || n.held[p] && op.GetRecall() != nil {
				result.Partitions = append(result.Partitions, n.status(p))
			}
		}
	default:
		p := n.world.find(op.Table, op.Hash)
		if p == nil || !n.leads(p) || op.Generation != 0 && op.Generation != p.route.Desc.Generation {
			result.Status = wire.AdminResult_MISADDRESSED
		} else {
			n.doAsLeader(p, op)
		}
		if n.held[p] {
			result.Partitions = append(result.Partitions, n.status(p))
		}
	}
	return result
}

func (n *node) doAsLeader(p *partition, op *wire.AdminOp) {
	switch k := op.Kind.(type) {
	case *wire.AdminOp_Configure:
		p.settings = max(p.settings, k.Configure.Version)
		if !p.moving {
			n.world.splitForBudget(p, k.Configure)
		}
	case *wire.AdminOp_Move:
		n.world.move(p, k.Move)
	case *wire.AdminOp_TransferToStore:
		if to := p.route.Desc.MemberOn(k.TransferToStore); to != nil && !n.world.isFrozen(to) {
			n.world.setRoute(p, p.route.Desc, to.Replica)
		}
	}
}

func (n *node) create(c *wire.CreateReplica) *partition {
	p := n.world.find(c.Desc.Table, c.Desc.First)
	if p == nil {
		meta := new(wire.Table)
		_ = meta.UnmarshalVT(c.Settings.Description) // without it the partition reports no load
		rate, _ := strconv.ParseFloat(meta.Tags[rateTag], 64)
		p = &partition{route: &wire.Route{Desc: c.Desc, Leader: 1, Term: 2}, settings: c.Settings.Version, bytes: partitionBytes, load: float32(rate * float64(c.Desc.Last-c.Desc.First) / (1 << 64))}
		n.world.add(p)
	}
	n.held[p], n.directories[c.Desc.Table] = true, max(n.directories[c.Desc.Table], c.Directory.GetVersion())
	return p
}

// reportTo follows a real node's rules. Above all, after a failure it reports in full only once a small report has got through.
func (n *node) reportTo(control wire.ControlClient) {
	ctx, list, directories := n.world.ctx, new(wire.NodeList), client.Directories{}
	cadence := client.NewCadence(reportEvery)
	wait.For(ctx, cadence.Rest())
	for full, failing, tick := true, false, 0; n.thaw(ctx) == nil; tick++ {
		report := n.report(full, tick, list)
		report.RememberedDirectories = directories.Digests()
		call, cancel := context.WithTimeout(ctx, reportTimeout)
		asked := time.Now()
		ack, err := control.Report(call, report)
		cancel()
		if time.Since(asked) > time.Second {
			n.world.lateReports.Add(1)
		}
		if err == nil {
			n.world.counts.add("directories' bytes", (&wire.NodeReportAck{Ops: ack.Ops, DirectoryPatches: ack.DirectoryPatches}).SizeVT())
			directories.Expand(ack)
			n.obey(ack.Ops)
			list = cmp.Or(ack.Nodes, list)
		}
		if full, failing = err == nil && (failing || ack.WantFull), err != nil; !full || report.Full {
			wait.For(ctx, cadence.Rest())
		}
	}
}

func (n *node) report(full bool, tick int, list *wire.NodeList) *wire.NodeReport {
	const peers = 24
	ms := time.Now().UnixMilli()
	r := &wire.NodeReport{
		Node: n.id, Zone: fmt.Sprintf("zone-%c", 'a'+n.zone), Full: full, Levels: client.LevelsAt(level.Newest),
		WallMs: ms, SteadyMs: ms, NodesDigest: list.Digest, Membership: list.Membership, PeersUp: peers,
	}
	n.world.mu.RLock() // only this goroutine changes the node under that
	defer n.world.mu.RUnlock()
	if full {
		r.Directories, r.SettingsVersions, r.Nodes, r.Revocations, r.Deposits = maps.Clone(n.directories), map[uint64]uint64{}, list.Addresses, n.revoked, n.deposits
	}
	r.FirstBoot = n.id.Boot
	all := full || n.healthChanges != n.world.healthChanges
	for p := range n.held {
		if full {
			r.SettingsVersions[p.route.Desc.Table] = p.settings
		}
		if (all || n.changed[p] || p.route.Desc.Id%figuresEvery == uint64(tick%figuresEvery)) && n.leads(p) {
			r.Led = append(r.Led, n.status(p))
		}
	}
	clear(n.changed)
	n.healthChanges = n.world.healthChanges
	return r
}
