package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/netns"
	"heatsink/internal/lab/report"
)

const (
	// While a cluster is set up, its links carry so many times their cap.
	liftedCap = 100
	// ampleBytes is the cap when the CPU is to be the limit.
	ampleBytes = 1e9
	// A node whose CPU is squeezed runs for a part of each throttlePeriod, as it would under a cgroup's quota.
	throttlePeriod = 20 * time.Millisecond
	// smallCache keeps the growth of the nodes' caches from hiding any other.
	smallCache = "--cache=64"
)

// Limits say what a cluster of the benchmark's own runs out of.
type Limits struct {
	Limit           string        `group:"The limit" help:"What runs out: packets, bytes or cpu." enum:"packets,bytes,cpu" default:"packets"`
	StorageMachines int           `group:"The limit" help:"The nodes are dealt out to so many machines, each behind its own link." default:"6"`
	Packets         float64       `group:"The limit" help:"Packets a second that a link carries each way." default:"2500"`
	Mbits           float64       `group:"The limit" help:"Or megabits a second." default:"10"`
	NodeCores       int           `group:"The limit" help:"Or the cores that all the nodes share." default:"1"`
	Queue           time.Duration `group:"The limit" help:"How much of its cap a link queues, before it drops the rest." default:"100ms"`
}

func (l Limits) checkLimits(nodes int) error {
	return cmp.Or(
		need(l.Packets > 0 && l.Mbits > 0 && l.NodeCores > 0 && l.Queue > 0, "--packets, --mbits, --node-cores and --queue must be positive"),
		need(l.StorageMachines%3 == 0 && 0 < l.StorageMachines && l.StorageMachines <= min(nodes, netns.MaxMachines),
			"--storage-machines must be the same in each of three zones, and no more than --nodes"),
	)
}

func (l Limits) linkCap() (limit netns.Cap, description string) {
	switch l.Limit {
	case "packets":
		return netns.Cap{Packets: l.Packets, Queue: l.Queue}, report.Sprintf("each with a link of %v packets a second", l.Packets)
	case "bytes":
		return netns.Cap{Bytes: l.Mbits * 1e6 / 8, Queue: l.Queue}, report.Sprintf("each with a link of %v Mbit/s", l.Mbits)
	}
	return netns.Cap{Bytes: ampleBytes, Queue: l.Queue}, "whose limit is the cores that they share"
}

// A cappedSite is the machines on which a rig's nodes run. Routers, control and the generators stay outside them.
// A nil one stands for a running cluster, whose limits aren't ours to set.
type cappedSite struct {
	Limits
	machines []*netns.Machine
	placed   int // nodes so far
}

// newCappedSite has the rig start its clusters there.
func newCappedSite(r *rig, limits Limits) (_ *cappedSite, err error) {
	s := &cappedSite{Limits: limits}
	if s.Limit == "cpu" {
		if err := r.cpus.confineNodes(s.NodeCores); err != nil {
			return nil, err
		}
	}
	limit, description := limits.linkCap()
	s.machines, err = netns.Start(s.StorageMachines, limit)
	r.place, r.placement = s.place, report.Sprintf(" The nodes were on %v machines, %v.", s.StorageMachines, description)
	r.flags.NodeFlag = slices.Insert(r.flags.NodeFlag, 0, smallCache)
	return s, err
}

// place deals nodes out in turn, as zones are, so that each machine is in one zone.
func (s *cappedSite) place(m *cluster.Member) {
	at := func(ip, address string) string { return ip + address[strings.LastIndexByte(address, ':'):] }
	switch m.Role {
	case cluster.Control:
		m.Listen, s.placed = at(netns.Hub, m.Listen), 0 // control comes first in each new cluster
	case cluster.Node:
		machine := s.machines[s.placed%len(s.machines)]
		s.placed++
		m.Listen, m.Metrics = at(machine.Address, m.Listen), at(machine.Management, m.Metrics)
		m.Prepare = append(m.Prepare, machine.Enter)
	}
	m.Address = m.Listen
}

// start gives the rig a new cluster, with the caps lifted.
func (s *cappedSite) start(ctx context.Context, r *rig) error {
	if err := s.limitAll(liftedCap); err != nil {
		return err
	}
	if err := r.start(ctx, false); err != nil || s == nil {
		return err
	}
	if r.members == nil {
		return fmt.Errorf("%s can't be put behind capped links", r.Description)
	}
	r.progress.say("its members are listed in %s; to reach them: nsenter -t %d -U -n --preserve-credentials",
		filepath.Join(r.dir, cluster.ManifestName), r.members.Members(cluster.Control)[0].Pid())
	return nil
}

func (s *cappedSite) links() []*netns.Machine {
	if s == nil {
		return nil
	}
	return s.machines
}

func (s *cappedSite) limitAll(share float64) (err error) {
	for _, m := range s.links() {
		err = errors.Join(err, m.Limit(share))
	}
	return err
}

// squeeze leaves the machines a share of their limit, until the context ends.
func (s *cappedSite) squeeze(ctx context.Context, r *rig, machines []*netns.Machine, share float64) error {
	if s.Limit != "cpu" {
		return inflict(ctx, machines, func(m *netns.Machine) (func() error, error) {
			return func() error { return m.Limit(1) }, m.Limit(share)
		})
	}
	nodes := slices.DeleteFunc(r.members.Members(cluster.Node), func(node *cluster.Member) bool {
		return !slices.ContainsFunc(machines, func(m *netns.Machine) bool { return strings.HasPrefix(node.Listen, m.Address+":") })
	})
	running := time.Duration(share * float64(throttlePeriod))
	for ctx.Err() == nil {
		cluster.Each(nodes, (*cluster.Member).BeginPause)
		time.Sleep(throttlePeriod - running)
		cluster.Each(nodes, (*cluster.Member).Resume)
		time.Sleep(running)
	}
	return nil
}

// inflict gives all the machines a fault at once, and undoes it when the context ends.
func inflict(ctx context.Context, machines []*netns.Machine, fault func(*netns.Machine) (undo func() error, err error)) error {
	var group errgroup.Group
	for _, m := range machines {
		group.Go(func() error {
			undo, err := fault(m)
			if err != nil {
				return err
			}
			<-ctx.Done()
			return undo()
		})
	}
	return group.Wait()
}
