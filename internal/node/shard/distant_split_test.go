package shard

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// These stories play cases that the journal lists as left, or as not covered.

// admittedShortLogs makes every node cut its logs early, as a busy partition's are, so that a follower that is away needs a snapshot.
func (st *stage) admittedShortLogs() {
	for _, a := range st.actors {
		if a.shard != nil {
			a.shard.cfg.LogLimits = shortLogs
		}
	}
}

func (st *stage) admittedOutrunLog(hash uint64) {
	for range 200 {
		st.do(st.increment(hash))
	}
}

// admittedSplitOnTwoDisks acknowledges a write to the hash, splits a piece off there, and leaves that write on a and b only.
// b has logged the split, and has not heard that it is committed. c was away: it has since had a snapshot
// of the partition that split, and not yet one of the piece, as when that is large or waits its turn.
// Until st.drop is cleared, the piece's messages reach nobody, and nothing more of the partition that split reaches b.
func (st *stage) admittedSplitOnTwoDisks(hash uint64) {
	st.t.Helper()
	parent, cAway, bAway := st.holder("a", hash).name.Partition, true, false
	piece := uint64(0)
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition == parent && (from == "c" || to == "c")
	}
	st.do(st.increment(hash))
	st.admittedOutrunLog(hash - 1)
	logged := st.holder("a", hash).replica.State().Applied + 1
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if g := st.holder("a", hash); piece == 0 && g.name.Partition != parent {
			piece = g.name.Partition
		}
		switch {
		case m.GetAdmission() != nil:
			return false
		case m.Partition != parent:
			return m.Partition == piece
		case from == "b" || to == "b":
			return bAway || to == "b" && m.GetRaft().GetCommit() >= logged
		default:
			return cAway
		}
	}
	st.admin(hash, splitOp())
	cAway, bAway = false, true
	st.heal("c", "a")
	st.run(time.Second)
	if b := st.holder("b", hash); b == nil || b.name.Partition != parent || st.holder("c", hash) != nil || st.holder("c", hash-1) == nil {
		st.t.Fatal("the story needs b not to have applied the split, and c to hold only the lower piece")
	}
}

// admittedWantTheWriteOnB loses a, which is one node of three, and wants b and c to serve the piece's write.
func (st *stage) admittedWantTheWriteOnB(hash uint64) {
	st.t.Helper()
	st.kill("a")
	st.drop = nil
	st.heal("b", "c")
	st.run(time.Minute)
	if st.holder("b", hash) == nil && st.holder("c", hash) == nil {
		st.t.Fatal("b has deleted an acknowledged write that c never had: its only copy is on a, which is dead")
	}
	st.wantCount(hash, 1)
}

// A descriptor lists only its last eight splits (splitsRemembered). With seven later ones, b's is still listed, and the story passes.
func TestALoggedSplitOutlastsLaterSplits(t *testing.T) {
	const middle = 1 << 63
	for _, later := range []uint64{7, 8} {
		t.Run(fmt.Sprint(later, " later splits"), func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.admittedShortLogs()
			st.admittedSplitOnTwoDisks(middle)
			for i := range later {
				st.admin(middle-1-i, splitOp())
				st.run(100 * time.Millisecond)
			}
			st.admittedOutrunLog(1)
			st.admittedWantTheWriteOnB(middle)
		})
	}
}

// The partition that split is merged away. Its tombstone lists its splits, but a proof from merge.EndedBy lists none.
func TestALoggedSplitOutlastsAMerge(t *testing.T) {
	const quarter, middle = 1 << 62, 1 << 63
	ends := map[string]func(st *stage){
		"b hears of it from a tombstone": func(*stage) {},
		"b hears of it from a range tombstone": func(st *stage) {
			st.run(tombstoneReview + time.Second)
			if st.collectTombstones("c"); len(replica.Tombstones(st.actors["c"].disk, testTable)) > 0 {
				st.t.Fatal("the story needs c to have collected the tombstone")
			}
		},
	}
	for name, end := range ends {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.admittedShortLogs()
			st.admin(quarter, splitOp())
			st.run(time.Second)
			st.admittedSplitOnTwoDisks(middle)
			st.admin(1, mergeOp())
			st.sever("b", "a", "c")
			if st.run(time.Second); st.holder("c", 1) != st.holder("c", middle-1) {
				t.Fatal("the story needs a and c to have merged")
			}
			end(st)
			st.admittedWantTheWriteOnB(middle)
		})
	}
}

// b was killed just after it logged a split. It is started again with its proof, and with a is a majority of the piece.
// That piece's state names only its last four ancestors (ancestorsRemembered), so with four splits the story passes.
func TestAMajorityServesThoughItsSplitIsManyAncestorsBack(t *testing.T) {
	for _, splits := range []uint64{4, 5} {
		t.Run(fmt.Sprint(splits, " splits"), func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.do(st.increment(1))
			st.do(st.increment(1000))
			logged := st.holder("b", 1).replica.State().Applied + 2
			st.drop = func(_, to string, m *wire.PeerMessage) bool {
				return to == "b" && (m.Partition != firstPartition || m.GetRaft().GetCommit() >= logged)
			}
			st.admin(100, splitOp())
			st.run(10 * time.Millisecond)
			st.kill("b")
			st.drop = nil
			for i := uint64(2); i <= splits; i++ {
				st.admin(100*i, splitOp())
				st.run(10 * time.Millisecond)
			}
			// The pieces in between leave a too, so that only the last has a majority.
			for i := uint64(1); i < splits; i++ {
				st.admin(100*i, st.moveOp("a", "d"))
			}
			st.loseTheNeighbour()
			st.run(time.Minute)
			st.wantCount(1000, 1)
		})
	}
}

// b has its proof, and its disk is untouched. The leader that split has never seen b run, and b's machine rebooted long before.
func TestAProofCountsForAPieceThatComesBySnapshot(t *testing.T) {
	const middle = 1 << 63
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(middle))
	st.rebootAll()
	st.kill("b")
	st.resume("a")
	st.resume("c")
	st.admittedShortLogs()
	st.do(st.increment(1))
	st.admittedOutrunLog(1)
	st.admin(middle, splitOp())
	st.do(st.increment(middle))
	st.kill("c")
	st.resume("b")
	if st.run(time.Minute); st.leader(middle) == "" {
		var why []string
		for g := range st.actors["b"].shard.tables.groups {
			why = append(why, g.replica.Wait().For)
		}
		t.Fatalf("two of three are up with their disks intact, and the piece has no leader; b waits for %q", why)
	}
	st.wantCount(middle, 2)
}
