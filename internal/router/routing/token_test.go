package routing

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// tokenStory has a table whose items are in a partition with a known leader. Its tokens are in one that has none, as after a split.
type tokenStory struct {
	*bench
	table *Table
}

func beginTokenStory() tokenStory {
	b := newBench(0)
	unused := route(2, keyspace.Range{First: 1, Last: keyspace.All.Last}, 1, "a", "b", "c")
	unused.Leader = 0
	return tokenStory{b, b.NewTable(1, []*wire.Route{route(1, keyspace.Range{}, 1, "a", "b", "c"), unused})}
}

// decides begins a transaction, and reports whether it was sent for its decision at once, without waiting for a claim.
func (s tokenStory) decides() bool {
	before := s.received[wire.Request_WRITE]
	write := &wire.Request{Kind: wire.Request_WRITE, RequestId: []byte("order"), Attempt: 1 + wire.CountMayRestart}
	s.Transactions.Run(s.time, []*Table{s.table}, []*wire.Request{write}, 1, s.time+4*time.Second, nil, func(*wire.Reply) {})
	s.run(ms, func() {})
	return s.received[wire.Request_WRITE] > before
}

// D1006.
func TestAClaimLooksForItsLeader(t *testing.T) {
	s := beginTokenStory()
	if s.decides() {
		t.Fatal("the transaction went without its claim")
	}
	s.table.Learn([]*wire.Route{route(2, keyspace.Range{First: 1, Last: keyspace.All.Last}, 2, "b", "a", "c")})
	s.run(10*ms, func() {})
	claims := 0
	for _, c := range s.nodes["b"].stream.tries {
		if c.req.IsSpareRecord() {
			claims++
		}
	}
	if claims != 2 {
		t.Errorf("the leader was sent %d claims, want one and its twin", claims)
	}
}

func TestALeaderlessPartitionHoldsUpTransactionsOfOtherItemsOnlyAtFirst(t *testing.T) {
	s := beginTokenStory()
	s.decides()
	s.run(wire.ClaimPatience+10*ms, func() {})
	if s.received[wire.Request_WRITE] != 1 {
		t.Fatal("the first transaction is still waiting for its claim")
	}
	for i := range 5 { // which outlast the first one's search
		if !s.decides() {
			t.Errorf("transaction %d waits too", i+2)
		}
		s.run(2*time.Second, func() {})
	}
}
