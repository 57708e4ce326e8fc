package main

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/load"
)

const members = 3

// member is the command that runs one etcd server.
type member struct{ Name, Dir, Client, Peer, Cluster string }

func (m *member) Run(ctx context.Context) error {
	cfg := embed.NewConfig()
	cfg.Name, cfg.Dir, cfg.InitialCluster, cfg.LogLevel = m.Name, m.Dir, m.Cluster, "error"
	cfg.ListenClientUrls, cfg.ListenPeerUrls = []url.URL{{Scheme: "http", Host: m.Client}}, []url.URL{{Scheme: "http", Host: m.Peer}}
	cfg.AdvertiseClientUrls, cfg.AdvertisePeerUrls = cfg.ListenClientUrls, cfg.ListenPeerUrls
	cfg.QuotaBackendBytes = 8 << 30 // so that no run ends for lack of it
	server, err := embed.StartEtcd(cfg)
	if err != nil {
		return err
	}
	select {
	case err = <-server.Err():
	case <-ctx.Done():
	}
	return err
}

// A localCluster is the members' processes and ports.
type localCluster struct {
	ports     []*cluster.Ports
	processes []*process.Process
}

func start(ctx context.Context, site bench.Site) (*bench.System, error) {
	system := &bench.System{
		Description: fmt.Sprintf("etcd %s with %d members, and no TLS", version.Version, members),
		Target:      load.Target{Endpoints: site.Endpoints},
	}
	local := new(localCluster)
	system.Stop = local.stop
	if len(site.Endpoints) == 0 {
		if err := local.start(site, system); err != nil {
			return nil, errors.Join(err, local.stop())
		}
	}
	s, err := dial(system.Target)
	for i := 0; err == nil && i < len(s.members); i++ {
		_, err = s.members[i].Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("ready")}, grpc.WaitForReady(true))
	}
	if err != nil {
		return nil, errors.Join(err, local.stop())
	}
	system.Catalog = catalog{s.members[0]}
	return system, nil
}

func (c *localCluster) start(site bench.Site, system *bench.System) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var peers []string
	for i := range members {
		ports, err := cluster.ClaimPorts()
		if err != nil {
			return err
		}
		c.ports, peers = append(c.ports, ports), append(peers, fmt.Sprintf("%d=http://%s", i, ports.Address(1)))
	}
	for i, ports := range c.ports {
		name := strconv.Itoa(i)
		cmd := exec.Command(self, "member", "--name", name, "--dir", filepath.Join(site.Dir, name),
			"--client", ports.Address(0), "--peer", ports.Address(1), "--cluster", strings.Join(peers, ","))
		cmd.Stderr = os.Stderr
		if site.Procs > 0 {
			cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(site.Procs))
		}
		started, err := process.Start(cmd, site.CPUs)
		if err != nil {
			return err
		}
		c.processes = append(c.processes, started)
		system.Processes = append(system.Processes, cluster.Process{Role: cluster.Node, Pid: started.Pid()})
		system.Target.Endpoints = append(system.Target.Endpoints, ports.Address(0))
	}
	return nil
}

func (c *localCluster) stop() (err error) {
	for _, p := range c.processes {
		if !p.Running() {
			err = errors.Join(err, fmt.Errorf("a member had exited: %v", p.Wait()))
		}
		p.Kill()
	}
	for _, ports := range c.ports {
		ports.Release()
	}
	return err
}

// catalog makes a table of a prefix. All of etcd is one partition, so every key is a bystander.
type catalog struct{ kv etcdserverpb.KVClient }

func (catalog) CreateTable(context.Context, client.Table) error { return nil }

// DeleteTable also compacts, so that the next run doesn't pay for this one's history.
func (c catalog) DeleteTable(ctx context.Context, table string) error {
	_, err := c.kv.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte(table + "/"), RangeEnd: []byte(table + "0")})
	if err != nil {
		return err
	}
	// The put gives each caller a revision of its own to compact at; one may find that another has passed it.
	put, err := c.kv.Put(ctx, &etcdserverpb.PutRequest{Key: []byte("compacted")})
	if err == nil {
		_, err = c.kv.Compact(ctx, &etcdserverpb.CompactionRequest{Revision: put.Header.Revision, Physical: true})
	}
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		return nil
	}
	return err
}

func (catalog) Partitions(context.Context, string) ([]client.Partition, error) {
	return []client.Partition{{ID: "etcd", LastHash: ^client.Hash(0), Healthy: true}}, nil
}

func (catalog) Hashes(_ context.Context, _ string, keys []string) ([]client.Hash, error) {
	return make([]client.Hash, len(keys)), nil
}
