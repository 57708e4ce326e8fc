package access

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// Routers hear of a revocation some tens of milliseconds late, or much later if they are cut off.
func TestAKeyCannotMakeItselfASuccessorOnceItHasBeenRevoked(t *testing.T) {
	t.Parallel()
	_, router, operator := lateCopyCluster(t)
	ctx := Patiently(t)
	admin := Fields{"Tables": []string{"*"}, "Rights": []string{"admin"}}
	for range 5 {
		var made struct {
			AccessKey struct{ AccessKeyId, SecretAccessKey string }
		}
		Check(t, operator.Call(ctx, client.Operator+"CreateAccessKey", admin, &made))
		thief := client.New([]string{router.Address}, made.AccessKey.AccessKeyId, made.AccessKey.SecretAccessKey)
		defer thief.Close()
		Check(t, workload.Until(ctx, func() error { return thief.Call(ctx, client.Dynamo+"ListTables", Fields{}, nil) }))
		Check(t, operator.Call(ctx, client.Operator+"RevokeAccessKey", Fields{"AccessKeyId": made.AccessKey.AccessKeyId}, nil))
		if err := thief.Call(ctx, client.Operator+"CreateAccessKey", admin, nil); !client.IsType(err, "UnrecognizedClientException") {
			t.Fatalf("making another key got the error %v", err)
		}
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
