// Package inspect holds the operator calls that look at the cluster and its history, at its list of tables and their usage,
// at one table's heat and at an upgrade, and the one that finishes that. The console and the terminal show what they return.
package inspect

import (
	"cmp"
	"context"
	"fmt"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heatmap"
	"heatsink/internal/router/admin"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
)

// The calls, as X-Amz-Target names them.
const (
	DescribeCluster     = "Heatsink.DescribeCluster"
	FindTables          = "Heatsink.FindTables"
	DescribeHeat        = "Heatsink.DescribeHeat"
	DescribeHistory     = "Heatsink.DescribeHistory"
	DescribePreparation = "Heatsink.DescribePreparation"
)

// MaxTables is the longest page of FindTables.
const MaxTables = 1000

const defaultTables, defaultKeys = 100, 20

// AddCalls adds the calls to a front door.
func AddCalls(door *dynamo.Server, backend dynamo.Backend) {
	c := calls{backend}
	c.addUpgradeCalls(door)
	dynamo.Handle(door, dynamo.Operation{Target: DescribeCluster, Needs: dynamo.Cluster}, c.describeCluster)
	dynamo.Handle(door, dynamo.Operation{Target: FindTables, Needs: dynamo.Anyone}, c.findTables)
	dynamo.Handle(door, dynamo.Operation{Target: DescribeHeat, Needs: dynamo.Admin}, c.describeHeat)
	dynamo.Handle(door, dynamo.Operation{Target: DescribeHistory, Needs: dynamo.Anyone}, c.describeHistory)
	dynamo.Handle(door, dynamo.Operation{Target: DescribeUsage, Needs: dynamo.Anyone}, c.describeUsage)
	dynamo.Handle(door, dynamo.Operation{Target: DescribePreparation, Needs: dynamo.Admin}, c.describePreparation)
}

type calls struct{ dynamo.Backend }

// A Cluster is the answer to DescribeCluster: what the elected control process knows.
type Cluster struct {
	Elected         string
	Controls        []string
	Ceiling         uint64
	CanCreateTables bool

	Tables, Indexes, Partitions               uint32
	UnhealthyPartitions, LeaderlessPartitions uint32
	Moves                                     uint32

	Repairs Repairs

	Zones               uint32 // that nodes name
	PartitionsInOneZone uint32 // with a majority there; counted only among three zones or more
	ExpiryLateSeconds   uint64 // until an operator vouches for the clocks
	ClockDisputedMs     int64  // how far the clock that dates writes is ahead of most nodes', if that is too far to follow
	PartitionsAstray    uint32 // on their way to their cells

	UncomparedPartitions uint32   // that owe a comparison of their replicas
	DisputedPartitions   uint32   // with items on which those differed
	DisputedTables       []string // twenty of their tables

	Traffic                          Traffic // requests a second, just now
	UnavailableTables, RefusedTables uint32

	Processes []Process
	Nodes     []Node
	Waiting   []string // some of what control and replicas are waiting for
	InDoubt   bool     // control may not know every table or node, so the counts prove nothing

	JustElected bool // for up to 3 s: members that have yet to report are "unknown", and their partitions count as unhealthy and leaderless

	BackupsHeldUp []string // each backup, restore or deletion of a backup that is failing, and why

	Lagging []Lag // the twenty global indexes that are furthest behind, if by a second or more, or are being backfilled

	Streams     []Stream // the ten largest, and ten more that are read furthest behind
	StreamBytes int64    // of all

	Announcements []Announcement // the twenty that begin first
}

// Repairs are of the partitions that serve with two replicas. All is zero if there are none.
type Repairs struct {
	Partitions  uint32
	Bytes       int64  // left to copy
	WaitSeconds uint32 // until every node that is down has had its grace
	EndSeconds  uint32 // until all have three replicas, if no node returns; zero if there is an obstacle
	Obstacle    string
	Summary     string // when they will end, in words
}

func showRepairs(r *wire.Repairs) Repairs {
	if r == nil {
		return Repairs{}
	}
	summary := "three again in about " + roughly(r.EndSeconds)
	if r.Obstacle != "" {
		summary = "they can't all be rebuilt: " + r.Obstacle
	} else if r.WaitSeconds > 0 {
		summary += ", after waiting " + roughly(r.WaitSeconds) + " for nodes to return"
	}
	return Repairs{r.Partitions, r.Bytes, r.WaitSeconds, r.EndSeconds, r.Obstacle, summary}
}

func roughly(seconds uint32) string {
	if seconds < 120 {
		return fmt.Sprint(seconds, " s")
	}
	return fmt.Sprint((seconds+30)/60, " min")
}

// A Process is a control process or a router.
type Process struct {
	Role, Address, Version string
	State                  string // up, waiting, down or unknown
	Waiting                string // for what
	SilentSeconds          float64
}

// A Node is a storage node.
type Node struct {
	Address, Zone, Store string
	Cell                 uint32 // from 1
	Version              string
	State                string   // up, down, unknown, lost, disk-full, cut-links, slow, draining or drained
	CutFrom              []string `json:",omitempty"` // the nodes that are up, and to which it has no link
	Replicas, Leaders    uint32
	Bytes                int64
	DiskSize, DiskUsed   int64   // what its store could take, and does; zero if it hasn't said
	Load                 float32 // units a second, admitted by its leaders
	SilentSeconds        float64
}

func (c calls) describeCluster(ctx context.Context, scope dynamo.Scope, _ *struct{}) (any, error) {
	s, err := c.Control().DescribeCluster(ctx, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	cluster := Cluster{
		Elected: s.Elected, Controls: s.Controls, Ceiling: s.Ceiling, CanCreateTables: s.CanCreateTables,
		Tables: s.Tables, Indexes: s.Indexes, Partitions: s.Partitions, UnhealthyPartitions: s.UnhealthyPartitions,
		LeaderlessPartitions: s.LeaderlessPartitions, Moves: s.Moves, Nodes: []Node{}, Waiting: append([]string{}, s.Waiting...), InDoubt: s.InDoubt,
		Traffic: showTraffic(s.Traffic, scope.Caller), UnavailableTables: s.UnavailableTables, RefusedTables: s.RefusedTables,
		ExpiryLateSeconds: s.ExpiryLateSeconds, ClockDisputedMs: s.ClockDisputedMs, Repairs: showRepairs(s.Repairs),
		Zones: s.Zones, PartitionsAstray: s.PartitionsAstray, PartitionsInOneZone: s.PartitionsInOneZone, BackupsHeldUp: append([]string{}, s.BackupsHeldUp...),
	}
	cluster.UncomparedPartitions, cluster.DisputedPartitions, cluster.DisputedTables = s.UncomparedPartitions, s.DisputedPartitions, append([]string{}, s.DisputedTables...)
	cluster.Announcements, cluster.Lagging = []Announcement{}, []Lag{}
	cluster.Streams, cluster.StreamBytes = showStreams(s.Streams), s.StreamBytes
	for _, lag := range s.Lagging {
		cluster.Lagging = append(cluster.Lagging, showLag(lag))
	}
	for _, a := range s.Announcements {
		cluster.Announcements = append(cluster.Announcements, showAnnouncement(a))
	}
	cluster.JustElected = s.JustElected
	known := func(state string) string {
		if s.JustElected && state == "down" {
			return "unknown"
		}
		return state
	}
	for _, p := range s.Processes {
		cluster.Processes = append(cluster.Processes, Process{
			Role: p.RoleName(), Address: p.Address, Version: p.Version, State: known(p.State()), Waiting: p.Waiting, SilentSeconds: float64(p.SilentMs) / 1000,
		})
	}
	for _, n := range s.Nodes {
		cluster.Nodes = append(cluster.Nodes, Node{
			Address: n.Node.GetAddress(), Zone: n.Zone, Store: keyspace.Format(n.Node.GetStore()), State: known(stateOf(n)), CutFrom: n.CutFrom, Version: n.Version,
			Cell: max(1, n.Cell), Replicas: n.Replicas, Leaders: n.Leaders, Bytes: n.Bytes, Load: n.Load, SilentSeconds: float64(n.SilentMs) / 1000,
			DiskSize: n.DiskSize, DiskUsed: n.DiskUsed,
		})
	}
	return cluster, nil
}

func stateOf(n *wire.NodeStatus) string {
	switch {
	case n.Draining && n.Replicas == 0:
		return "drained"
	case n.Lost:
		return "lost"
	case !n.Up:
		return "down"
	case n.DiskFull:
		return "disk-full"
	case n.Draining:
		return "draining"
	case len(n.CutFrom) > 0:
		return "cut-links"
	case n.Slow:
		return "slow"
	}
	return "up"
}

// A Search is the input of FindTables. Every field may be left out.
type Search struct {
	Containing string
	After      string // the last name of the page before
	Limit      int
	Busiest    bool // only tables with traffic, by load; there is no next page
}

// Tables is the answer to FindTables: a page of those that the caller's patterns match.
type Tables struct {
	Tables []Table
	More   bool
}

// A Table is a line in the list. Its figures are as last reported to control.
type Table struct {
	Name, Status            string
	ReadBudget, WriteBudget uint64
	Partitions              uint32
	Items, Bytes            int64 // the bytes include those of its local indexes
	Indexes                 []Index
	GlobalIndexes           []GlobalIndex
	Load                    float32 // whole units a second, as the ceiling counts them
	Consumed                *Rates  // as its budgets count them

	// These include its global indexes.
	Requests                                  Outcomes // a second
	UnhealthyPartitions, LeaderlessPartitions uint32
}

// Rates are units a second, over the last ten seconds that routers have reported. They are null while control doesn't know.
type Rates struct{ Reads, Writes float64 }

func showRates(r *wire.UsageRates) *Rates {
	if r == nil {
		return nil
	}
	return &Rates{r.Reads, r.Writes}
}

func (c calls) findTables(ctx context.Context, scope dynamo.Scope, in *Search) (any, error) {
	if in.Limit < 0 || in.Limit > MaxTables {
		return nil, item.Invalidf("Limit must be from 1 to %d", MaxTables)
	}
	page := Tables{Tables: []Table{}}
	list, err := c.Control().ListTables(ctx, &wire.ListTablesRequest{
		After: in.After, Limit: uint32(cmp.Or(in.Limit, defaultTables)), Containing: in.Containing,
		Patterns: scope.Caller.Tables, Busiest: in.Busiest, WithHealth: true,
	})
	for _, t := range list.GetTables() {
		page.Tables = append(page.Tables, Table{
			Name: t.Name, Status: t.Status.String(), ReadBudget: t.ReadBudget, WriteBudget: t.WriteBudget,
			Partitions: t.Partitions, Items: t.Items, Bytes: t.Bytes, Indexes: showIndexes(t), GlobalIndexes: showGlobalIndexes(t), Load: t.Load, Consumed: showRates(t.Consumed),
			Requests: showOutcomes(t.Traffic.GetOutcomes()), UnhealthyPartitions: t.UnhealthyPartitions, LeaderlessPartitions: t.Traffic.GetLeaderless(),
		})
	}
	page.More = list.GetMore()
	return page, err
}

// A Look is the input of DescribeHeat.
type Look struct {
	request.OnPartitions
	Since int64 // the first second wanted
	Keys  int   // how many of the busiest
}

// Heat is the answer to DescribeHeat. Nodes record a table only while somebody keeps asking, so
// the first answer has no seconds and no names. Names are data: they take the right to read, too.
type Heat struct {
	TableID string `json:"TableId"`
	heatmap.Picture
	Partitions []admin.Partition
	Indexes    []Index
	Lags       []Lag    // of its global indexes
	Silent     []string // nodes that didn't answer, and whose traffic is missing
}

func (c calls) describeHeat(ctx context.Context, scope dynamo.Scope, in *Look) (any, error) {
	if in.Keys < 0 || in.Keys > heatmap.MaxKeys {
		return nil, item.Invalidf("Keys must be from 1 to %d", heatmap.MaxKeys)
	}
	table, statuses, err := admin.Survey(ctx, c.Backend, scope.Table) // first, so that the table knows its nodes
	if err != nil {
		return nil, err
	}
	q := &wire.HeatQuestion{WallMs: c.Clock().Now().UnixMilli(), Since: in.Since, Keys: uint32(cmp.Or(in.Keys, defaultKeys))}
	reports, silent := table.Heat(ctx, q)
	heat := Heat{
		TableID: keyspace.Format(table.Meta().Id), Picture: heatmap.Merge(q, reports),
		Partitions: admin.ShowPartitions(statuses), Indexes: showSurveyed(table.Meta(), statuses), Lags: surveyedLags(table, statuses), Silent: append([]string{}, silent...),
	}
	if !scope.Caller.Read {
		for i := range heat.Keys {
			heat.Keys[i].Name = ""
		}
	}
	return heat, nil
}
