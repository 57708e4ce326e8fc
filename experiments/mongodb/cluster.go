package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"

	"heatsink/internal/cli/client"
	"heatsink/internal/lab/bench"
	"heatsink/internal/lab/peer"
)

type replicaSet struct {
	Mongod      string `help:"The server's program." default:"mongod" placeholder:"FILE"`
	ReadConcern string `help:"A linearizable read costs MongoDB a replicated write. One of majority doesn't, but may be stale after a failover." enum:"linearizable,majority" default:"linearizable"`
	Connections int    `help:"The most that each generator opens. MongoDB gives each a thread." default:"100"`
}

func (r *replicaSet) start(ctx context.Context, site bench.Site) (*bench.System, error) {
	if site.Cluster != "" || len(site.Endpoints) > 0 {
		return nil, errors.New("only a replica set that this command starts can be measured")
	}
	local := new(peer.Cluster)
	system, err := r.startMembers(ctx, local, site)
	if err != nil {
		return nil, errors.Join(err, local.Stop())
	}
	return system, nil
}

func (r *replicaSet) startMembers(ctx context.Context, local *peer.Cluster, site bench.Site) (_ *bench.System, err error) {
	dir := func(i int) string { return filepath.Join(site.Dir, strconv.Itoa(i)) }
	for i := range peer.Members {
		if err := os.Mkdir(dir(i), 0o700); err != nil {
			return nil, err
		}
	}
	system := &bench.System{Stop: local.Stop}
	system.Processes, err = local.Start(site.CPUs, func(i int) *exec.Cmd {
		host, port, _ := net.SplitHostPort(local.Addresses(0)[i])
		return exec.Command(r.Mongod, "--replSet", name, "--bind_ip", host, "--port", port, "--nounixsocket", "--dbpath", dir(i), "--logpath", dir(i)+".log",
			"--slowms", "10000") // or it would log most requests at the peak
	})
	if err != nil {
		return nil, err
	}
	version, err := initiate(ctx, local.Addresses(0))
	if err != nil {
		return nil, err
	}
	system.Description = fmt.Sprintf("MongoDB %s with %d members, %s reads, and no TLS", version, peer.Members, r.ReadConcern)
	// The generator must see every attempt, so the driver doesn't retry.
	uri := fmt.Sprintf("mongodb://%s/?replicaSet=%s&w=majority&journal=true&readConcernLevel=%s&maxPoolSize=%d&retryReads=false&retryWrites=false",
		strings.Join(local.Addresses(0), ","), name, r.ReadConcern, r.Connections)
	db, err := dial(uri)
	if err != nil {
		return nil, err
	}
	system.Target.Endpoints, system.Catalog = []string{uri}, catalog{db: db}
	everyMember := options.Collection().SetWriteConcern(&writeconcern.WriteConcern{W: peer.Members})
	_, err = db.Collection("ready", everyMember).InsertOne(ctx, bson.M{})
	return system, err
}

// initiate waits for every member to answer, and then makes them a replica set.
func initiate(ctx context.Context, addresses []string) (version string, _ error) {
	var members bson.A
	var build struct{ Version string }
	var admin *mongo.Database
	for i, address := range addresses {
		db, err := dial("mongodb://" + address + "/?directConnection=true")
		if err != nil {
			return "", err
		}
		defer db.Client().Disconnect(ctx)
		admin, members = db.Client().Database("admin"), append(members, bson.M{"_id": i, "host": address})
		if err := admin.RunCommand(ctx, bson.M{"buildInfo": 1}).Decode(&build); err != nil {
			return "", err
		}
	}
	return build.Version, admin.RunCommand(ctx, bson.M{"replSetInitiate": bson.M{"_id": name, "members": members}}).Err()
}

// catalog makes a table of a collection.
type catalog struct {
	peer.OnePartition
	db *mongo.Database
}

func (c catalog) CreateTable(ctx context.Context, t client.Table) error {
	return c.db.CreateCollection(ctx, t.Name)
}

func (c catalog) DeleteTable(ctx context.Context, table string) error {
	return c.db.Collection(table).Drop(ctx)
}
