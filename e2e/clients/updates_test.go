package clients

import (
	"errors"
	"sync"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
)

func TestOfTwoUpdatesAtOnceNoneIsAcknowledgedAndLost(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{}, Roomy)
	call := func(target string, in Fields, out any) error {
		in["TableName"] = Table
		return rig.Operator.Call(Patiently(t), client.Dynamo+target, in, out)
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	together := func(target string, ins ...Fields) []error {
		errs := make([]error, len(ins))
		var calls sync.WaitGroup
		for i, in := range ins {
			calls.Go(func() { errs[i] = call(target, in, nil) })
		}
		calls.Wait()
		return errs
	}
	timeToLive := func(attribute string, enabled bool) Fields {
		return Fields{"TimeToLiveSpecification": Fields{"AttributeName": attribute, "Enabled": enabled}}
	}

	must(call("UpdateTable", Fields{"BillingMode": "PAY_PER_REQUEST", "OnDemandThroughput": Fields{"MaxReadRequestUnits": 99, "MaxWriteRequestUnits": 99}}, nil))
	for units := 100; units < 106; units++ {
		limits := []string{"MaxReadRequestUnits", "MaxWriteRequestUnits"}
		errs := together("UpdateTable", Fields{"OnDemandThroughput": Fields{limits[0]: units}}, Fields{"OnDemandThroughput": Fields{limits[1]: units}})
		var described struct {
			Table struct{ OnDemandThroughput map[string]int }
		}
		must(call("DescribeTable", Fields{}, &described))
		if errs[0] != nil && errs[1] != nil {
			t.Errorf("neither limit could be set: %v", errors.Join(errs...))
		}
		for i, err := range errs {
			if got := described.Table.OnDemandThroughput[limits[i]]; (got == units) != (err == nil) || err != nil && !client.IsType(err, "ResourceInUseException") {
				t.Errorf("setting %s to %d gave the error %v, and it is %d", limits[i], units, err, got)
			}
		}

		errs = together("UpdateTimeToLive", timeToLive("x", true), timeToLive("y", true))
		if (errs[0] == nil) == (errs[1] == nil) {
			t.Fatalf("turning time to live on for two attributes gave the errors %v, want just one", errs)
		}
		winner := "x"
		if errs[0] != nil {
			winner = "y"
		}
		must(call("UpdateTimeToLive", timeToLive(winner, false), nil))
	}
}
