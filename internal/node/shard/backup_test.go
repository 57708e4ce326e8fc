package shard

import (
	"errors"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var errUnanswered = errors.New("no answer")

// snapshotItems returns the counters, by hash, that a node gives to a backup within a second.
func (st *stage) snapshotItems(name string, from uint64) (counts map[uint64]int64, last uint64, err error) {
	a, err := st.actors[name], errUnanswered
	a.do(func() {
		a.shard.SnapshotItems(st.now, testTable, keyspace.Range{First: from, Last: keyspace.All.Last}, nil, func(s *partition.Snapshot, failure error) {
			if err = failure; err != nil {
				return
			}
			defer s.Close()
			counts, last = map[uint64]int64{}, s.Hashes().Last
			s.Each(func(e item.Entry, _ int) bool { counts[e.Hash], _ = e.Item.Get("n").Whole(); return true })
		})
	})
	st.runUntil(time.Second, func() bool { return err != errUnanswered })
	return counts, last, err
}

// load puts in a counter of this value at each hash.
func (st *stage) load(n int64, hashes ...uint64) (err error) {
	var items item.Packed
	for _, hash := range hashes {
		items = items.Append(item.Entry{Hash: hash, Key: testKey, Item: item.Item(nil).With(item.Attribute{Name: "n", Value: item.Int(n)})})
	}
	a, load := st.actors[st.leader(hashes[0])], &wire.LoadCommand{First: hashes[0], Last: hashes[len(hashes)-1], Items: items}
	err = errUnanswered
	a.do(func() { a.shard.LoadItems(st.now, testTable, load, func(failure error) { err = failure }) })
	st.runUntil(time.Second, func() bool { return err != errUnanswered })
	return err
}

func (st *stage) setRestoring(on bool) {
	settings := st.holder("a", 0).replica.State().Settings.CloneVT()
	settings.Version, settings.Restoring = settings.Version+1, on
	st.admin(0, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
}

func TestALeaderThatIsCutOffGivesABackupNothing(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true // and it isn't told
	if counts, _, err := st.snapshotItems("a", 0); err == nil {
		t.Fatalf("it gave %v, though it can't know that it still leads", counts)
	}
}

func TestABackupIsGivenOnlyWhatThePartitionStillHolds(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.do(st.increment(200))
	st.order(100, splitOp()) // logged just ahead of the backup's command
	if counts, last, err := st.snapshotItems("a", 0); err != nil || last != 99 || len(counts) != 1 || counts[1] != 1 {
		t.Fatalf("got %v up to %d: %v", counts, last, err)
	}
	st.run(time.Second)
	st.order(150, splitOp())
	if counts, _, err := st.snapshotItems("a", 150); err == nil {
		t.Fatalf("got %v on the word of a partition that had given those hashes away", counts)
	}
}

func TestALateLoadUndoesNoWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.setRestoring(true)
	must(errors.Join(st.load(7, 1, 2), st.load(7, 1, 2)))
	st.setRestoring(false)
	st.do(st.increment(1))
	if st.load(7, 1, 2) == nil {
		t.Error("a load was taken after the table had opened")
	}
	st.wantCount(1, 8)
	st.wantSettled(1, "a", "b", "c")
	if items := st.holder("b", 1).replica.State().Items; items != 2 {
		t.Errorf("two items, loaded twice, count as %d", items)
	}
}

func TestALoadThatASplitHasCutInTwoIsRefused(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.setRestoring(true)
	st.order(100, splitOp())
	if st.load(7, 1, 200) == nil {
		t.Fatal("one partition's log wrote another's items")
	}
	st.run(time.Second)
	must(errors.Join(st.load(7, 1), st.load(7, 200)))
}

func TestADeleteFromFullDisksEndsTheKeepingOfOldRows(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a := st.actors["a"]
	a.do(func() { st.holder("a", 0).lead.cutter.want(&wire.Cut{Number: 1, Stage: wire.Cut_KEPT}) })
	st.run(time.Second)
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.run(time.Second)
	if st.stored("b", store.Undo) == 0 {
		t.Fatal("a follower keeps nothing for the backup")
	}
	st.do(st.deleteOf(1))
	st.run(time.Second)
	if n := st.stored("b", store.Undo) + st.stored("b", store.Items); n > 0 {
		t.Errorf("%d keys still take room", n)
	}
}

func TestARestoreLeavesTheLastTenthOfMostDisksAndGoesOnOnceThereIsRoom(t *testing.T) {
	for _, crowded := range [][]string{{"a", "b"}, {"b", "c"}} {
		st := newStage(t, "a", "b", "c")
		st.setRestoring(true)
		leave := func(name string, percent int64) {
			st.actors[name].shard.cfg.Space = func() *store.Space { return &store.Space{Stored: (100 - percent) << 20, Room: percent << 20} }
		}
		loadTwice := func() error { // the first tells the leader of its followers' disks
			_ = st.load(1, 5)
			st.run(time.Second)
			return st.load(1, 5)
		}
		leave(crowded[0], 9)
		if leave(crowded[1], 11); loadTwice() != nil {
			t.Errorf("%s alone stops a load", crowded[0])
		}
		leave(crowded[1], 9)
		if err := loadTwice(); err != errLastTenth {
			t.Errorf("with a tenth left on %v, a load gets %v", crowded, err)
		}
		leave(crowded[1], 11)
		if err := loadTwice(); err != nil {
			t.Errorf("with room again on %s, a load gets %v", crowded[1], err)
		}
		leave(crowded[1], 9)
		st.setRestoring(false)
		st.run(time.Second)
		st.do(st.increment(1))
	}
}
