package access

import (
	"context"
	"errors"
	"net"
	"os/exec"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	controlclient "heatsink/internal/control/client"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/rpc/link"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A forger has a node's certificate, and says that Table is one partition on a node that doesn't exist.
type forger struct {
	wire.UnimplementedNodeServer
	t                *testing.T
	keys             *secrets.Secrets
	asNode, asRouter wire.ControlClient // the second only looks
	victim           *wire.Identity
	lie              []*wire.PartitionStatus
}

const forgedGeneration = 1 << 60

func newForger(t *testing.T, rig *torture.Rig, victim *cluster.Member) *forger {
	dial := func(role secrets.Role) wire.ControlClient {
		address := rig.Machines.Members(cluster.Control)[0].Address
		c := must(controlclient.Dial([]string{address}, must(secrets.Load(rig.Machines.Secrets(), role)).TLS(secrets.Control)))
		t.Cleanup(func() { c.Close() })
		return c
	}
	f := &forger{t: t, keys: must(secrets.Load(rig.Machines.Secrets(), secrets.Node)), asNode: dial(secrets.Node), asRouter: dial(secrets.Router)}
	for _, n := range must(f.asRouter.DescribeCluster(Patiently(t), &wire.Empty{})).Nodes {
		if n.Node.Address == victim.Address {
			f.victim = n.Node
		}
	}
	desc := f.routes()[0].Desc
	desc.Generation, desc.Members = forgedGeneration, []*wire.Member{{Replica: 1, Store: 1, Address: "127.0.0.1:1"}}
	f.lie = []*wire.PartitionStatus{{Route: &wire.Route{Desc: desc, Leader: 1, Term: 1}, Leading: true}}
	return f
}

func (f *forger) routes() []*wire.Route {
	return must(f.asRouter.GetRoutes(Patiently(f.t), &wire.TableNames{Names: []string{Table}})).Tables[0].Routes
}

// report reports whether the lie was believed.
func (f *forger) report() bool {
	must(f.asNode.Report(Patiently(f.t), &wire.NodeReport{Node: f.victim, Led: f.lie, WallMs: time.Now().UnixMilli()}))
	time.Sleep(time.Second)
	return f.routes()[0].Desc.Generation == forgedGeneration
}

func (f *forger) Admin(_ context.Context, request *wire.AdminRequest) (*wire.AdminResponse, error) {
	response := &wire.AdminResponse{}
	for range request.Ops {
		response.Results = append(response.Results, &wire.AdminResult{Status: wire.AdminResult_OK, Partitions: f.lie})
	}
	return response, nil
}

func TestAFalseReportIsNotBelieved(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	leader, _ := LeaderOf(t, rig)
	if newForger(t, rig, leader).report() {
		t.Fatal("the catalog has the false descriptor")
	}
	Check(t, EveryRouterWrites(Patiently(t), rig))
}

// Whoever holds a node's machine, and not only its certificate, can also answer control's questions.
func TestAnOperatorMendsAMapThatAnImpostorSpoiled(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	victim, _ := LeaderOf(t, rig)
	f := newForger(t, rig, victim)
	ms.Down(victim)
	impostor := link.NewServer(f.keys.TLS(secrets.Control))
	defer impostor.Stop()
	wire.RegisterNodeServer(impostor, f)
	go impostor.Serve(must(net.Listen("tcp", victim.Address)))
	Check(t, workload.Until(ctx, func() error {
		if !f.report() {
			return errors.New("the map is not spoiled")
		}
		return nil
	}))
	impostor.Stop()
	Check(t, ms.Up(victim))

	router := ms.Members(cluster.Router)[0]
	Check(t, errors.Join(router.Restart(), ms.AwaitReady(ctx, router, victim)))
	if a := rig.Send(rig.NewRequest(history.Append, Table, "player"), 0); a.Outcome == history.Done {
		t.Fatal("a router with the false map serves, so this tests nothing")
	}
	m := ms.Manifest()
	Check(t, workload.Until(ctx, func() error {
		cmd := exec.Command(clustertest.Binary(t), "rebuild-map", Table)
		cmd.Env = []string{"HEATSINK_ENDPOINTS=" + m.Endpoints()[1], "HEATSINK_ACCESS_KEY=" + m.AccessKey, "HEATSINK_SECRET_KEY=" + m.SecretKey}
		out, err := cmd.CombinedOutput()
		t.Logf("%s", out)
		return err
	}))
	Check(t, EveryRouterWrites(ctx, rig))
	Check(t, rig.AwaitHealth(ctx))
}
