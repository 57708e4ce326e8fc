package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/relay"
	"heatsink/internal/lab/testbed"
)

// A Subject is a kind of store that the benchmarks can measure.
type Subject struct {
	// Start starts a store, unless the Site points to one that is running.
	Start  func(context.Context, Site) (*System, error)
	Driver load.Driver
}

// A Site is where and how a store is to run.
type Site struct {
	ClusterFlags
	CPUs     []int                  // to pin it to, if any
	roleCPUs map[cluster.Role][]int // parts of those, if it has Heatsink's roles
	place    func(*cluster.Member)  // if set, it moves members to other machines
	cuttable bool
}

// A System is a running store.
type System struct {
	Catalog
	Description string
	Target      load.Target
	Ceiling     int               // zero if it has neither ceilings nor budgets
	Processes   []cluster.Process // those on this machine, for metering
	Stop        func() error      // says if any of it had crashed

	members *cluster.Cluster      // if it is ours to break
	isolate func(*cluster.Member) // if its links can be cut
}

// A Catalog makes and describes tables, as a client.Client does.
type Catalog interface {
	CreateTable(context.Context, client.Table) error
	DeleteTable(ctx context.Context, table string) error
	Partitions(ctx context.Context, table string) ([]client.Partition, error)
	Hashes(ctx context.Context, table string, keys []string) ([]client.Hash, error)
}

// ClusterFlags choose a cluster. A benchmark sets its own defaults through kong's variables.
// A running one is never taken from the environment, where an operator's shell names production.
type ClusterFlags struct {
	Cluster   string   `group:"A running cluster" help:"Use the cluster that this cluster.json describes." type:"existingfile" placeholder:"FILE" xor:"target" env:"-"`
	Endpoints []string `group:"A running cluster" help:"Use these routers. Give their --ceiling too." placeholder:"HOST:PORT" xor:"target" env:"-"`
	Spares    []string `group:"A running cluster" help:"Act as a load balancer: send what a router fails to take to another, and to these if none of --endpoints is left." placeholder:"HOST:PORT" env:"-"`
	Readyz    []string `group:"A running cluster" help:"With --spares: the --metrics addresses of --endpoints and then of --spares, or of the first few. A router whose /readyz fails is passed over." placeholder:"HOST:PORT" env:"-"`
	AccessKey string   `group:"A running cluster" help:"ID of an access key that may create tables there." placeholder:"ID"`
	SecretKey string   `group:"A running cluster" help:"Its secret." placeholder:"SECRET"`

	Nodes       int      `group:"A cluster of its own (the default)" help:"Storage nodes." default:"${nodes=6}"`
	Routers     int      `group:"A cluster of its own (the default)" help:"Routers." default:"${routers=2}"`
	Controls    int      `group:"A cluster of its own (the default)" help:"Control processes." default:"${controls=3}"`
	Ceiling     int      `group:"A cluster of its own (the default)" help:"Hard limit of one partition, in units a second." default:"${ceiling=500}"`
	Procs       int      `group:"A cluster of its own (the default)" help:"GOMAXPROCS of each node and router; 0 is the cluster's cores, up to 8." default:"${procs=0}"`
	Binary      string   `group:"A cluster of its own (the default)" help:"Run the cluster from this build, not from the one that measures it." type:"existingfile" placeholder:"FILE"`
	Dir         string   `group:"A cluster of its own (the default)" help:"Put data and logs in a new folder under this one, and keep it." type:"path" placeholder:"DIR"`
	NodeFlag    []string `group:"A cluster of its own (the default)" help:"Pass this to each node." sep:"none" placeholder:"FLAG"`
	RouterFlag  []string `group:"A cluster of its own (the default)" help:"Pass this to each router." sep:"none" placeholder:"FLAG"`
	ControlFlag []string `group:"A cluster of its own (the default)" help:"Pass this to each control process." sep:"none" placeholder:"FLAG"`
}

func (f ClusterFlags) own() bool { return f.Cluster == "" && len(f.Endpoints) == 0 }

// Heatsink is the Subject of heatsink bench.
var Heatsink = Subject{Start: startHeatsink, Driver: load.Dynamo}

func startHeatsink(ctx context.Context, site Site) (*System, error) {
	switch {
	case site.Cluster != "":
		manifest, err := cluster.ReadManifest(site.Cluster)
		if err != nil {
			return nil, err
		}
		return attachManifest(manifest), need(len(manifest.Endpoints()) > 0, site.Cluster+" lists no router")
	case len(site.Endpoints) > 0:
		if site.AccessKey == "" || site.SecretKey == "" {
			return nil, errors.New("--endpoints needs --access-key and --secret-key")
		}
		if len(site.Readyz) > 0 && (len(site.Spares) == 0 || len(site.Readyz) > len(site.Endpoints)+len(site.Spares)) {
			return nil, errors.New("--readyz needs --spares, and at most one address for each router")
		}
		system := attach(load.Target{Endpoints: site.Endpoints, Spares: site.Spares, Readyz: site.Readyz, AccessKey: site.AccessKey, SecretKey: site.SecretKey}, site.Ceiling)
		system.Description = fmt.Sprintf("Heatsink through %d routers, ceiling taken to be %d", len(site.Endpoints), site.Ceiling)
		return system, nil
	}
	return startCluster(ctx, site)
}

func attach(target load.Target, ceiling int) *System {
	catalog := client.New(slices.Concat(target.Endpoints, target.Spares), target.AccessKey, target.SecretKey)
	return &System{Catalog: catalog, Target: target, Ceiling: ceiling, Stop: func() error { return nil }}
}

func attachManifest(m cluster.Manifest) *System {
	var endpoints []string
	for _, p := range m.Processes {
		if p.Role != cluster.Router {
			continue
		}
		if slices.ContainsFunc(p.Argv, func(arg string) bool { return strings.HasPrefix(arg, "--tls-cert") }) {
			p.Address = "https://" + p.Address
		}
		endpoints = append(endpoints, p.Address)
	}
	system := attach(load.Target{Endpoints: endpoints, AccessKey: m.AccessKey, SecretKey: m.SecretKey}, m.Ceiling)
	counts := map[cluster.Role]int{}
	for _, p := range m.Processes {
		counts[p.Role]++
	}
	system.Processes = m.Processes
	system.Description = fmt.Sprintf("Heatsink with %d nodes, %d routers and %d control processes, ceiling %d",
		counts[cluster.Node], counts[cluster.Router], counts[cluster.Control], m.Ceiling)
	return system
}

func startCluster(ctx context.Context, site Site) (*System, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cfg := cluster.Config{
		Binary: cmp.Or(site.Binary, self), Dir: site.Dir, CPUs: site.CPUs,
		Controls: site.Controls, Nodes: site.Nodes, Routers: site.Routers, Ceiling: site.Ceiling,
		MaxProcs: map[cluster.Role]int{cluster.Node: site.Procs, cluster.Router: site.Procs},
		Flags:    map[cluster.Role][]string{cluster.Node: site.NodeFlag, cluster.Router: site.RouterFlag, cluster.Control: site.ControlFlag},
	}
	if site.Binary != "" {
		help, err := exec.CommandContext(ctx, site.Binary, "router", "--help").Output()
		cfg.TrustsItsNetwork = err == nil && !bytes.Contains(help, []byte("--private-network"))
	}
	cfg.Customize = func(m *cluster.Member) error {
		if site.roleCPUs != nil {
			m.CPUs = site.roleCPUs[m.Role]
		}
		if site.place != nil {
			site.place(m)
		}
		return nil
	}
	if site.cuttable {
		if !relay.Supported {
			return nil, errors.New("links can be cut only on Linux")
		}
		machines, err := testbed.Start(ctx, cfg)
		if err != nil {
			return nil, err
		}
		system := adopt(machines.Cluster, machines.Close)
		system.isolate = machines.Isolate
		system.Description += ", every link through a relay"
		return system, nil
	}
	members, err := cluster.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	return adopt(members, members.Kill), nil
}

func adopt(members *cluster.Cluster, kill func()) *System {
	system := attachManifest(members.Manifest())
	system.members = members
	system.Stop = func() error {
		kill()
		return members.Crashed()
	}
	return system
}
