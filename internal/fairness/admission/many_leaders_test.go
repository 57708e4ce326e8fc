package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/admission"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// A leaseTimer is a lone node on which looking up a lease takes time, as it does on a real one.
type leaseTimer struct{ *lone }

func (n leaseTimer) MintUntil(table, partition uint64) time.Duration {
	n.now += 500 * time.Nanosecond
	return n.lone.MintUntil(table, partition)
}

func TestARequestDoesNotVisitEveryPartitionThatItsNodeLeads(t *testing.T) {
	if knownbug.Fails(t, "H1024", `with 3000 leaders, 100 requests spend`) {
		return
	}
	for _, leaders := range []int{1000, 3000} {
		n := newLone(1, 1)
		n.gate = admission.New(admission.Config{Address: "a", Boot: 1, Hints: &n.hints}, leaseTimer{n})
		n.Table = n.gate.Table(1)
		n.Configure(0, &wire.Settings{Version: 1, ReadBudget: 1e6, WriteBudget: 1e6, Ceiling: 1e4})
		for i, r := range keyspace.All.Divide(leaders) {
			n.Lead(0, &wire.Descriptor{Id: uint64(i + 1), First: r.First, Last: r.Last}, 0, nil)
		}
		began := n.now
		if served := n.drain(1, 100); served != 100 {
			t.Fatalf("only %d requests are served", served)
		}
		if took := n.now - began; took > 10*time.Millisecond {
			t.Errorf("with %d leaders, 100 requests spend %v on looking up leases", leaders, took)
		}
	}
}
