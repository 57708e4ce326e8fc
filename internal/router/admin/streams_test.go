package admin

import (
	"fmt"
	"testing"

	"heatsink/internal/rpc/wire"
)

// D1009.
func TestAShardIsShownAsClosedOnlyOnceEveryPartitionHasLeftIt(t *testing.T) {
	s := &wire.Stream{Status: wire.Stream_ENABLED, Eras: []*wire.Era{{Id: 4, Shards: 1, BeganMs: 1}, {Id: 9, Ordinal: 1, Shards: 2, BeganMs: 2}}}
	want := func(when, want string) {
		t.Helper()
		var closed []bool
		for shard := range shardsOf(s) {
			closed = append(closed, shard.SequenceNumberRange.EndingSequenceNumber != "")
		}
		if fmt.Sprint(closed) != want {
			t.Errorf("%s, the closed shards are %v, want %s", when, closed, want)
		}
	}
	want("while a partition lacks the new era", "[false false false]")
	s.Eras[0].EndedStampMs = 7
	want("once all have it", "[true false false]")
	s.Status = wire.Stream_DISABLING
	want("while it is being disabled", "[true false false]")
	s.Status, s.Eras[1].EndedStampMs = wire.Stream_DISABLED, 8
	want("once it is disabled", "[true true true]")
}
