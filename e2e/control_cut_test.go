//go:build linux

// Links can be cut only on Linux.

package e2e

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// "Whatever has a majority of its members up, with their disks intact, serves and repairs itself."
// Here two of three control processes can be reached by everybody. The third, which is elected, only by those two.
func TestControlServesThoughOnlyItsPeersReachTheElectedProcess(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Controls: 3, Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	var described struct{ Elected string }
	Check(t, rig.Operator.Call(Patiently(t), client.Operator+"DescribeCluster", struct{}{}, &described))
	elected := ms.MemberAt(described.Elected)
	if elected == nil {
		t.Fatalf("no member is at %q", described.Elected)
	}

	ms.Separate([]*cluster.Member{elected}, ms.Members(cluster.Node, cluster.Router))
	defer ms.Heal()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := rig.Operator.CreateTable(ctx, client.Table{Name: "during-the-cut", ReadBudget: 10, WriteBudget: 10}); err != nil {
		t.Errorf("no table could be created in 30 s: %v", err)
	}
}

// One control process of three is cut off from routers and nodes, and not from the other two. It is the elected one.
func TestControlServesThoughItsElectedProcessIsOutOfReach(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Controls: 3, Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	var elected []*cluster.Member
	Check(t, workload.Until(ctx, func() error {
		for _, m := range ms.Members(cluster.Control) {
			if is, _ := m.Metric(ctx, "heatsink_control_elected"); is == 1 {
				elected = []*cluster.Member{m}
				return nil
			}
		}
		return errors.New("none is elected")
	}))
	ms.Separate(elected, ms.Others(nil, cluster.Node, cluster.Router))
	defer ms.Heal()
	const patience = 45 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := workload.Until(ctx, func() error { return rig.Operator.Call(ctx, client.Dynamo+"ListTables", Fields{}, nil) }); err != nil {
		t.Errorf("two of three control processes can be reached by everyone, and after %v: %v", patience, err)
	}
}

// The cut follows the job, so a process that has handed over is the only one in reach less than a minute later.
func TestAProcessThatHandedOverTakesTheJobBackIfNoOtherIsInReach(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Controls: 3, Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	defer ms.Heal()
	var described struct{ Elected string }
	Check(t, rig.Operator.Call(Patiently(t), client.Operator+"DescribeCluster", struct{}{}, &described))
	first := []*cluster.Member{ms.MemberAt(described.Elected)}
	for i, cut := range [][]*cluster.Member{first, ms.Others(first, cluster.Control)} {
		ms.Heal()
		ms.Separate(cut, ms.Members(cluster.Node, cluster.Router))
		ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
		defer cancel()
		if err := workload.Until(ctx, func() error { return rig.Operator.Call(ctx, client.Dynamo+"ListTables", Fields{}, nil) }); err != nil {
			t.Fatalf("40 s into cut %d: %v", i+1, err)
		}
	}
}

// Too few miss the elected process for it to hand over, so the other two, which this router reaches, must relay its calls.
func TestOneRouterIsServedThoughItAloneCannotReachTheElectedProcess(t *testing.T) {
	rig := Start(t, cluster.Config{Controls: 3, Routers: 3, Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	var described struct{ Elected string }
	Check(t, rig.Operator.Call(Patiently(t), client.Operator+"DescribeCluster", struct{}{}, &described))
	manifest := ms.Manifest()
	throughFirst := client.New(manifest.Endpoints()[:1], manifest.AccessKey, manifest.SecretKey)
	defer throughFirst.Close()
	Check(t, throughFirst.Call(Patiently(t), client.Dynamo+"ListTables", Fields{}, nil))

	ms.Separate([]*cluster.Member{ms.MemberAt(described.Elected)}, ms.Members(cluster.Router)[:1])
	defer ms.Heal()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := workload.Until(ctx, func() error { return throughFirst.Call(ctx, client.Dynamo+"ListTables", Fields{}, nil) }); err != nil {
		t.Fatalf("it reaches two of three control processes, and after 30 s: %v", err)
	}

	// Changes are relayed too, and so are rejections, and the long poll by which it hears of a key.
	Check(t, throughFirst.CreateTable(Patiently(t), client.Table{Name: "during-the-cut", ReadBudget: 10, WriteBudget: 10}))
	if err := throughFirst.Call(Patiently(t), client.Dynamo+"DescribeTable", Fields{"TableName": "missing"}, nil); !strings.Contains(fmt.Sprint(err), "ResourceNotFound") {
		t.Errorf("a table that is missing: %v", err)
	}
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(t, throughFirst.Call(Patiently(t), client.Operator+"CreateAccessKey", Fields{"Tables": []string{"*"}, "Rights": []string{"read"}}, &made))
	withNewKey := client.New(manifest.Endpoints()[:1], made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	defer withNewKey.Close()
	Check(t, workload.Until(Patiently(t), func() error { return withNewKey.Call(Patiently(t), client.Dynamo+"ListTables", Fields{}, nil) }))
}
