package access

import (
	"testing"

	"heatsink/internal/cli/client"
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
