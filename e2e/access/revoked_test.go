package access

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// The router hears nothing from control, and so takes the key for valid. Its calls still get there.
func TestAKeyCannotMakeItselfASuccessorOnceItHasBeenRevoked(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{}, lateCopyTable)
	ctx, machines := Patiently(t), rig.Machines
	routers, first := machines.Members(cluster.Router), machines.Manifest()
	operator := client.New([]string{routers[1].Address}, first.AccessKey, first.SecretKey)
	defer operator.Close()
	admin := Fields{"Tables": []string{"*"}, "Rights": []string{"admin"}}
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(t, operator.Call(ctx, client.Operator+"CreateAccessKey", admin, &made))
	thief := client.New([]string{routers[0].Address}, made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	defer thief.Close()
	Check(t, workload.Until(ctx, func() error { return thief.Call(ctx, client.Dynamo+"ListTables", Fields{}, nil) }))

	machines.Silence(machines.Members(cluster.Control), routers[:1])
	Check(t, operator.Call(ctx, client.Operator+"RevokeAccessKey", Fields{"AccessKeyId": made.AccessKey.AccessKeyId}, nil))
	defer time.AfterFunc(time.Second, machines.Heal).Stop() // for the answer, which must be the same however soon that is
	if err := thief.Call(ctx, client.Operator+"CreateAccessKey", admin, nil); !client.IsType(err, "UnrecognizedClientException") {
		t.Errorf("making another key got the error %v", err)
	}
	var listed struct{ AccessKeys []any }
	if Check(t, operator.Call(ctx, client.Operator+"ListAccessKeys", Fields{}, &listed)); len(listed.AccessKeys) != 1 {
		t.Errorf("the keys are %v", listed.AccessKeys)
	}
}

// Every process is restarted meanwhile, so only the nodes' disks know of the revocation.
func TestARevokedKeyDoesNotComeBackWithAnOldCatalog(t *testing.T) {
	t.Parallel()
	c, router, operator := lateCopyCluster(t)
	ctx, copies, controls := Patiently(t), t.TempDir(), c.Members(cluster.Control)
	var made struct {
		AccessKey struct{ AccessKeyId, SecretAccessKey string }
	}
	Check(t, operator.Call(ctx, client.Operator+"CreateAccessKey", Fields{"Tables": []string{"*"}, "Rights": []string{"write"}}, &made))
	thief := client.New([]string{router.Address}, made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
	defer thief.Close()
	cluster.Each(controls, (*cluster.Member).Kill)
	for _, m := range controls {
		Check(t, errors.Join(m.CopyDisk(filepath.Join(copies, m.Name)), m.Start()))
	}
	Check(t, c.WaitReady(ctx))
	Check(t, operator.Call(ctx, client.Operator+"RevokeAccessKey", Fields{"AccessKeyId": made.AccessKey.AccessKeyId}, nil))

	others := slices.Concat(c.Members(cluster.Node), c.Members(cluster.Router))
	cluster.Each(slices.Concat(others, controls), (*cluster.Member).Kill)
	for _, m := range others {
		Check(t, m.Start())
	}
	for _, m := range controls {
		Check(t, errors.Join(m.RestoreDisk(filepath.Join(copies, m.Name)), m.Start()))
	}
	Check(t, c.WaitReady(ctx))
	Check(t, workload.Until(ctx, func() error { return Send(operator, 0, "UpdateItem", "the operator's", lateCopyAdd).Err() }))
	Check(t, workload.Until(ctx, func() error {
		if err := Send(thief, 0, "UpdateItem", "the thief's", lateCopyAdd).Err(); !client.IsType(err, "UnrecognizedClientException") {
			return fmt.Errorf("the revoked key's write got the error %v", err)
		}
		return nil
	}))
}
