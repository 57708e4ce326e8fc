package inspect

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"heatsink/internal/control/client"
	"heatsink/internal/router/dynamo"
	"heatsink/internal/rpc/wire"
)

// ProbeCluster is the call that looks at the cluster without control.
const ProbeCluster = "Heatsink.ProbeCluster"

// probeTimeout is how long a process has to answer, a new connection included.
const probeTimeout = 1500 * time.Millisecond

// A Prober is what a router can find out by itself.
type Prober struct {
	Controls func(context.Context) map[string]client.Finding
	Nodes    func(context.Context) map[string]*wire.NodeHealth // nil for one that doesn't
	Traffic  func() *wire.Traffic                              // its own, in requests a second
}

// A Probe is the answer to ProbeCluster.
type Probe struct {
	ControlHasMajority bool // that answers this router, and isn't waiting
	Controls           []ProbedControl
	Nodes              []ProbedNode
	Traffic            Traffic // through this router, in requests a second
}

// A ProbedControl is a control process.
type ProbedControl struct {
	Address string
	State   string // up, waiting or silent
	Waiting string // for what
}

// A ProbedNode is a storage node, in its own words.
type ProbedNode struct {
	Address                       string
	State                         string // up, waiting or silent
	Waiting                       string // for what
	Replicas, Leaders, Leaderless uint32
}

// AddCall adds ProbeCluster to a front door.
func (p Prober) AddCall(door *dynamo.Server) {
	dynamo.Handle(door, dynamo.Operation{Target: ProbeCluster, Needs: dynamo.Cluster}, p.probe)
}

func (p Prober) probe(ctx context.Context, scope dynamo.Scope, _ *struct{}) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	probe := Probe{Nodes: []ProbedNode{}, Traffic: showTraffic(p.Traffic(), scope.Caller)}
	var asking sync.WaitGroup
	asking.Go(func() { probe.Controls, probe.ControlHasMajority = showControls(p.Controls(ctx)) })
	nodes := p.Nodes(ctx)
	for _, address := range slices.Sorted(maps.Keys(nodes)) {
		probe.Nodes = append(probe.Nodes, showHealth(address, nodes[address]))
	}
	asking.Wait()
	return probe, nil
}

func showControls(findings map[string]client.Finding) (controls []ProbedControl, majority bool) {
	var up int
	for _, address := range slices.Sorted(maps.Keys(findings)) {
		found, state := findings[address], "silent"
		if found.Awaited != "" {
			state = "waiting"
		} else if found.Answered {
			state, up = "up", up+1
		}
		controls = append(controls, ProbedControl{address, state, found.Awaited})
	}
	return controls, 2*up > len(controls)
}

func showHealth(address string, h *wire.NodeHealth) ProbedNode {
	if h == nil {
		return ProbedNode{Address: address, State: "silent"}
	}
	node := ProbedNode{Address: address, State: "up", Waiting: h.Waiting, Replicas: h.Replicas, Leaders: h.Leaders, Leaderless: h.Leaderless}
	if h.Waiting != "" {
		node.State = "waiting"
	}
	return node
}
