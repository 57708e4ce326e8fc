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
	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/load"
	"heatsink/internal/lab/peer"
)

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

func start(ctx context.Context, site bench.Site) (*bench.System, error) {
	system := &bench.System{
		Description: fmt.Sprintf("etcd %s with %d members, and no TLS", version.Version, peer.Members),
		Target:      load.Target{Endpoints: site.Endpoints},
	}
	local := new(peer.Cluster)
	system.Stop = local.Stop
	if len(site.Endpoints) == 0 {
		if err := startMembers(local, site, system); err != nil {
			return nil, errors.Join(err, local.Stop())
		}
	}
	s, err := dial(system.Target)
	for i := 0; err == nil && i < len(s.members); i++ {
		_, err = s.members[i].Range(ctx, &etcdserverpb.RangeRequest{Key: []byte("ready")}, grpc.WaitForReady(true))
	}
	if err != nil {
		return nil, errors.Join(err, local.Stop())
	}
	system.Catalog = catalog{kv: s.members[0]}
	return system, nil
}

func startMembers(c *peer.Cluster, site bench.Site, system *bench.System) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	system.Processes, err = c.Start(site.CPUs, func(i int) *exec.Cmd {
		var peers []string
		for j, address := range c.Addresses(1) {
			peers = append(peers, fmt.Sprintf("%d=http://%s", j, address))
		}
		name := strconv.Itoa(i)
		cmd := exec.Command(self, "member", "--name", name, "--dir", filepath.Join(site.Dir, name),
			"--client", c.Addresses(0)[i], "--peer", c.Addresses(1)[i], "--cluster", strings.Join(peers, ","))
		cmd.Stderr = os.Stderr
		if site.Procs > 0 {
			cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(site.Procs))
		}
		return cmd
	})
	system.Target.Endpoints = c.Addresses(0)
	return err
}

// catalog makes a table of a prefix.
type catalog struct {
	peer.OnePartition
	kv etcdserverpb.KVClient
}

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
