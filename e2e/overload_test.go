package e2e

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// A light load, spread over many partitions and tables, fits the nodes' links with room to spare. If each of those
// looks for its own cure when the links are squeezed, their questions alone keep the links full for good.
func TestServiceReturnsAfterASqueezeWithTheLoadStillOn(t *testing.T) {
	t.Parallel()
	const (
		tables, rate     = 100, 30.0
		packets, squeeze = 400, 0.1
		promised         = 10 * time.Second
		watched          = 5 * time.Second // beyond that, for a relapse
	)
	shape := client.Table{ReadBudget: 50, WriteBudget: 50, Partitions: 3}
	rig := Start(t, cluster.Config{}, shape)
	var crowds []workload.Crowd
	for i := range tables {
		shape.Name = fmt.Sprint("game-", i)
		Check(t, rig.AddTable(t.Context(), shape))
		for router := range rig.Machines.Members(cluster.Router) { // or the load may be too light ever to write to it
			rig.Insist(Patiently(t), rig.NewRequest(history.Append, shape.Name, "first"), router)
		}
		crowds = append(crowds, workload.Crowd{Table: shape.Name, Keys: workload.Keys("player", 10), Rate: rate / tables, Mix: workload.Scores})
	}
	Check(t, rig.AwaitHealth(t.Context()))

	nodes := rig.Machines.Members(cluster.Node)
	rig.Under(t.Context(), crowds, func(ctx context.Context) error {
		defer rig.Machines.Limit(nodes, 0)
		for _, limit := range []float64{0, packets} { // the traffic of setting up dies down first
			rig.Machines.Limit(nodes, limit)
			if _, err := awaitService(ctx, rig, 0); err != nil {
				return fmt.Errorf("before the squeeze: %w", err)
			}
		}
		over := rig.Fault("squeeze")
		defer over()
		rig.Machines.Limit(nodes, squeeze*packets)
		wait.For(ctx, 3*time.Second)
		rig.Machines.Limit(nodes, packets)
		after, err := awaitService(ctx, rig, promised+watched)
		t.Logf("all that was sent from %v after the squeeze was served", after.Round(100*time.Millisecond))
		if after > promised {
			t.Errorf("%v are promised", promised)
		}
		return err
	})
	Verdict(t, rig)
}

// awaitService waits for at least so long, and until many new attempts in a row have been served.
// It returns how long after the call the last that wasn't was sent.
func awaitService(ctx context.Context, rig *torture.Rig, atLeast time.Duration) (after time.Duration, err error) {
	const inARow, patience = 100, 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var since time.Duration // on the history's clock
	for _, a := range rig.History().Attempts {
		since = max(since, a.Ended)
	}
	wait.For(ctx, atLeast)
	err = workload.Until(ctx, func() error {
		attempts := slices.DeleteFunc(rig.History().Attempts, func(a history.Attempt) bool { return a.Sent < since })
		for _, a := range attempts {
			if !a.Outcome.Decided() {
				after = max(after, a.Sent-since)
			}
		}
		served := 0
		for _, a := range attempts[max(0, len(attempts)-inARow):] {
			if a.Outcome.Decided() {
				served++
			}
		}
		if served < inARow {
			return fmt.Errorf("after %v, only %d of the last %d attempts were served", patience, served, inARow)
		}
		return nil
	})
	return after, err
}
