package shard

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// orderAt gives a node an operation, and returns its result.
func (st *stage) orderAt(name string, op *wire.AdminOp) (result *wire.AdminResult) {
	a := st.actors[name]
	a.do(func() { a.shard.Admin(st.now, op, func(r *wire.AdminResult) { result = r }) })
	st.runUntil(time.Second, func() bool { return result != nil })
	return result
}

// review reads all of a replica's pages, and returns the last, with the writes that are in doubt.
func (st *stage) review(name string, hash uint64, lost *wire.Descriptor) (page *wire.LogPage, doubtful []*wire.LoggedWrite) {
	st.t.Helper()
	q := &wire.LogQuestion{Lost: &wire.Descriptor{Table: testTable, Id: lost.GetId(), Lineage: lost.GetLineage()}, Hash: hash}
	for page == nil || page.Resume != nil {
		var err error
		if page, err = st.actors[name].shard.ReviewLog(q); err != nil {
			st.t.Fatal(err)
		}
		if page == nil {
			return nil, nil
		}
		if page.SizeVT() > 2<<20 {
			st.t.Fatalf("a page has %d bytes", page.SizeVT())
		}
		for _, w := range page.Writes {
			if w.Index > page.Committed {
				doubtful = append(doubtful, w)
			}
		}
		q.Resume = page.Resume
	}
	return page, doubtful
}

func verdictOn(page *wire.LogPage, keepTo uint64) *wire.LogVerdict {
	return &wire.LogVerdict{Partition: page.Log.Applied.Id, LastTerm: page.Log.LastTerm, LastIndex: page.Log.LastIndex, KeepTo: keepTo}
}

// dropping changes an order so that it keeps only what is known to be committed, and returns what it drops.
func (st *stage) dropping(op *wire.AdminOp, lost *wire.Descriptor) []*wire.LoggedWrite {
	order := op.GetSalvage()
	page, doubtful := st.review(order.Voters[0].Address, op.Hash, lost)
	order.Verdicts = []*wire.LogVerdict{verdictOn(page, page.Committed)}
	return doubtful
}

// salvageOp is for a table of which only the first of the voters has anything left. It keeps all that the logs now hold.
func (st *stage) salvageOp(voters ...string) *wire.AdminOp {
	order := &wire.Salvage{Last: keyspace.All.Last, LostLast: keyspace.All.Last, Generation: 1 << 20}
	order.Settings = st.holder(voters[0], 1).replica.State().Settings.CloneVT()
	for _, name := range voters {
		order.Voters = append(order.Voters, st.actors[name].self)
	}
	for _, g := range st.actors[voters[0]].shard.tables.byID[testTable].ranges.Overlapping(keyspace.All) {
		page, _ := st.review(voters[0], g.applied().First, nil)
		order.Verdicts = append(order.Verdicts, verdictOn(page, page.Log.LastIndex))
	}
	return &wire.AdminOp{Table: testTable, Generation: 100, Kind: &wire.AdminOp_Salvage{Salvage: order}}
}

func (st *stage) salvage(voters ...string) {
	st.t.Helper()
	st.run(10 * time.Second)
	if result := st.orderAt(voters[0], st.salvageOp(voters...)); result.GetStatus() != wire.AdminResult_OK {
		st.t.Fatalf("the salvage gave %v", result)
	}
}

func TestAPartitionIsSalvagedFromItsLastReplica(t *testing.T) {
	for name, story := range map[string]func(*stage){
		"it led":      func(st *stage) { st.handOver(1, "b"); st.do(st.increment(1)) },
		"it followed": func(st *stage) { st.do(st.increment(1)) },
		"it has logged a write, and not heard of its commit": func(st *stage) {
			st.kill("c")
			hideCommits(st, "b", 0)
			st.do(st.increment(1))
		},
		"it has logged a split": func(st *stage) {
			st.do(st.increment(1))
			hideCommits(st, "b", 0)
			st.admin(loggedSplitAt, splitOp())
		},
		"it has split": func(st *stage) { st.admin(loggedSplitAt, splitOp()); st.do(st.increment(1)); st.run(time.Second) },
		"it is in the middle of a move": func(st *stage) {
			st.do(st.increment(1))
			st.order(1, st.moveOp("c", "d"))
			st.runUntil(time.Second, func() bool { return st.holder("b", 1).applied().MemberOn(st.actors["d"].self.Store).Votes() })
		},
	} {
		for _, reboots := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				st := newStage(t, "a", "b", "c", "d")
				st.do(st.increment(loggedSplitAt))
				story(st)
				st.kill("a")
				st.kill("c")
				st.drop = nil
				st.format("c")
				if reboots {
					st.run(0)
					st.restart("b", nil)
				}
				st.salvage("b", "c", "d")
				st.wantCount(1, 1)
				st.wantCount(loggedSplitAt, 1)
				st.do(st.increment(1))
				st.salvage("b", "c", "d") // a repeated order
				st.wantSettled(1, "b", "c", "d")
				st.resume("a")
				st.wantSettled(1, "b", "c", "d")
				st.kill("b")
				st.wantCount(1, 2)
			})
		}
	}
}

func TestNothingIsSalvagedThatMayBeAlive(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	wantRefusal := func(name string, op *wire.AdminOp) {
		t.Helper()
		if st.orderAt(name, op).Status == wire.AdminResult_OK {
			t.Fatalf("%s has obeyed", name)
		}
	}
	wantRefusal("a", st.salvageOp("a", "d", "e"))
	wantRefusal("b", st.salvageOp("b", "d", "e"))
	st.kill("a")
	st.kill("c")
	st.run(10 * time.Second)
	half := st.salvageOp("b", "d", "e")
	half.GetSalvage().Last, half.GetSalvage().LostLast = loggedSplitAt-1, loggedSplitAt-1
	half.GetSalvage().Neighbours = []*wire.SalvageNeighbour{{First: loggedSplitAt, Last: keyspace.All.Last}}
	wantRefusal("b", half)
}

func TestASalvagedReplicaHasItsTablesSettingsBeforeItServes(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.kill("a")
	st.kill("c")
	st.run(10 * time.Second)
	op := st.salvageOp("b", "d", "e")
	settings := op.GetSalvage().Settings
	settings.Version++
	st.orderAt("b", op)
	serves := func() bool { return st.leader(1) == "b" && st.holder("b", 1).replica.AsLeader().Established() }
	if !st.runUntil(time.Minute, serves) || !st.holder("b", 1).replica.State().Settings.EqualVT(settings) {
		t.Fatal("it doesn't serve, or does so under the settings that it had")
	}
}

// The other piece has moved to healthy nodes, so the replica would have to give up that part of its range.
func TestAReplicaThatHasMissedASplitIsSalvagedForOnePiece(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.do(st.increment(1))
	st.kill("b")
	st.admin(loggedSplitAt, splitOp())
	st.kill("a")
	st.kill("c")
	st.resume("b")
	op := st.salvageOp("b", "d", "e")
	op.GetSalvage().Last, op.GetSalvage().LostLast = loggedSplitAt-1, loggedSplitAt-1
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(1, 1)
}

// missSplit takes b down before a split. It has logged a write to each hash, and not heard that the last is committed.
func (st *stage) missSplit(hashes ...uint64) {
	for i, hash := range hashes {
		if i == len(hashes)-1 {
			st.run(time.Second)
			hideCommits(st, "b", 0)
		}
		st.do(st.increment(hash))
	}
	st.run(100 * time.Millisecond)
	st.kill("b")
	st.drop = nil
	st.run(5 * time.Second)
	st.admin(loggedSplitAt, splitOp())
	st.run(5 * time.Second)
}

func TestASalvagedPieceLeavesTheOneThatHasMovedAlone(t *testing.T) {
	halves := keyspace.All.Divide(2)
	for i, lost := range halves {
		t.Run(lost.String(), func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d", "e", "f")
			mine, moved := lost.First+1, halves[1-i].First+1
			st.missSplit(moved, mine)
			for _, move := range [][2]string{{"b", "d"}, {"c", "e"}, {"a", "f"}} {
				st.admin(moved, st.moveOp(move[0], move[1]))
				st.run(5 * time.Second)
			}
			st.do(st.increment(moved))
			st.kill("a")
			st.kill("c")
			st.resume("b")
			op := st.salvageOp("b", "d", "e")
			order := op.GetSalvage()
			op.Hash, order.Last, order.LostFirst, order.LostLast = lost.First, lost.Last, lost.First, lost.Last
			for range 2 {
				if result := st.orderAt("b", op); result.GetStatus() != wire.AdminResult_OK {
					t.Fatal(result)
				}
			}
			st.kill("b")
			st.resume("b")
			st.wantCount(mine, 1)
			st.do(st.increment(mine))
			st.wantSettled(mine, "b", "d", "e")
			st.wantSettled(moved, "d", "e", "f")
			st.kill("b")
			st.wantCount(mine, 2)
			st.wantCount(moved, 2)
		})
	}
}

func TestASalvageGivesUpNoHashThatAnotherPieceNeeds(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	quarters := keyspace.All.Divide(4)
	st.missSplit(1, quarters[1].First, quarters[2].First, quarters[3].First)
	st.kill("a")
	st.kill("c")
	st.resume("b")
	op := st.salvageOp("b", "d", "e")
	third := &wire.SalvageNeighbour{First: quarters[2].First, Last: quarters[2].Last, Slice: 0.125}
	order := op.GetSalvage()
	order.Last, order.LostLast, order.Neighbours = quarters[0].Last, quarters[0].Last, []*wire.SalvageNeighbour{third}
	if st.orderAt("b", op).Status == wire.AdminResult_OK {
		t.Fatal("it has given up a piece that is neither lost nor elsewhere")
	}
	third.Lost = true
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(1, 1)
	st.wantCount(third.First, 1)
	if slice := st.holder("b", third.First).applied().Slice; slice != third.Slice {
		t.Errorf("its slice of the budget is %v", slice)
	}
	for _, gone := range []keyspace.Range{quarters[1], quarters[3]} {
		st.actors["b"].shard.host.Reader().Scan(store.Hashes(store.Items.Key(testTable), gone), false, func(_, _ []byte) bool {
			t.Errorf("an item is left in %v", gone)
			return false
		})
	}
}

// K13, a limit. b has missed a split, and gives up its whole range for the first piece, before it has been sent the second.
func TestAPieceThatAReplicaHasDroppedOutlastsOneLostDiskButNotTwo(t *testing.T) {
	for story, moves := range map[string][][2]string{
		"the first piece has moved off b":    {{"b", "d"}},
		"the first piece sends b a snapshot": {{"a", "d"}, {"c", "e"}},
	} {
		for _, lost := range [][]string{{"a"}, {"c"}, {"a", "c"}} {
			t.Run(fmt.Sprint(story, ", and it loses ", lost), func(t *testing.T) {
				st := newStage(t, "a", "b", "c", "d", "e")
				st.missSplit(loggedSplitAt)
				for _, move := range moves {
					st.admin(1, st.moveOp(move[0], move[1]))
					st.run(5 * time.Second)
				}
				st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "b" && m.Partition != firstPartition }
				st.resume("b")
				op := st.salvageOp("b", "d", "e")
				if st.run(30 * time.Second); st.holder("b", loggedSplitAt) != nil {
					t.Fatal("b still has the second piece")
				}
				for _, name := range lost {
					st.kill(name)
				}
				if st.drop = nil; len(lost) == 1 {
					st.run(30 * time.Second)
					st.wantCount(loggedSplitAt, 1)
					return
				}
				op.Hash, op.GetSalvage().LostFirst = loggedSplitAt, loggedSplitAt
				if result := st.orderAt("b", op); result.Status == wire.AdminResult_OK || !strings.Contains(result.Error, "nothing is left of it") {
					t.Errorf("a salvage got %v", result)
				}
			})
		}
	}
}

// logAlone has a propose a second increment that only one node hears of, and leaves that node the last.
func (st *stage) logAlone(survivor string) *wire.AdminOp {
	st.do(st.increment(1))
	st.run(2 * time.Second)
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.GetRaft() != nil && (from != "a" || to != survivor)
	}
	st.send("a", st.increment(1))
	st.run(200 * time.Millisecond)
	for _, name := range []string{"a", "b", "c"} {
		st.kill(name)
	}
	st.drop = nil
	st.resume(survivor)
	st.run(10 * time.Second)
	return st.salvageOp(survivor, "d", "e")
}

// No survivor can tell this write from one that was acknowledged. But a later leader may have told its client that it had failed.
func TestASalvageStoresADoubtfulWriteOnlyOnTheOperatorsWord(t *testing.T) {
	for _, survivor := range []string{"a", "b"} {
		for choice, want := range map[string]int64{"drop": 1, "keep": 2} {
			t.Run(survivor+" is told to "+choice, func(t *testing.T) {
				st := newStage(t, "a", "b", "c", "d", "e")
				op := st.logAlone(survivor)
				if _, doubtful := st.review(survivor, 1, nil); len(doubtful) != 1 || bytes.Equal(doubtful[0].Stored, doubtful[0].Item) {
					t.Fatalf("these are in doubt: %v", doubtful)
				}
				if choice == "drop" {
					st.dropping(op, nil)
				}
				st.orderAt(survivor, op)
				st.wantCount(1, want)
			})
		}
	}
}

func TestNoOrderIsObeyedUnlessItsVerdictFitsTheLog(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	op := st.logAlone("b")
	page, _ := st.review("b", 1, nil)
	for name, spoil := range map[string]func(*wire.LogVerdict){
		"it is on another group":       func(v *wire.LogVerdict) { v.Partition++ },
		"the log has grown":            func(v *wire.LogVerdict) { v.LastIndex--; v.KeepTo-- },
		"its end has been overwritten": func(v *wire.LogVerdict) { v.LastTerm-- },
		"it drops a committed entry":   func(v *wire.LogVerdict) { v.KeepTo = page.Committed - 1 },
		"it keeps more than there is":  func(v *wire.LogVerdict) { v.KeepTo++ },
	} {
		spoilt := op.CloneVT()
		if spoil(spoilt.GetSalvage().Verdicts[0]); st.orderAt("b", spoilt).Status == wire.AdminResult_OK {
			t.Fatalf("b has obeyed, though %s", name)
		}
	}
	order, _ := op.GetSalvage().MarshalVT()
	older := &wire.AdminOp{Table: testTable, Generation: op.Generation}
	if err := older.UnmarshalVT(protowire.AppendBytes(protowire.AppendTag(nil, 52, protowire.BytesType), order)); err != nil {
		t.Fatal(err)
	}
	if st.orderAt("b", older).Status == wire.AdminResult_OK {
		t.Fatal("b has obeyed an order of release 0.4")
	}
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(1, 2)
}

// logWithoutCommits lets a follower have every entry, and no news of a commit.
func (st *stage) logWithoutCommits(name string) {
	known := st.holder(name, 0).replica.State().Applied
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		if raft := m.GetRaft(); raft != nil && to == name {
			raft.Commit = min(raft.Commit, known)
		}
		return false
	}
}

// A new epoch raises the fence. A salvage voids that command, and so the write behind it.
func TestAWriteThatASalvageCannotKeepIsListedAsSuch(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.do(st.increment(1))
	st.run(2 * time.Second)
	st.logWithoutCommits("b")
	st.do(st.increment(1))
	g := st.holder("a", 1)
	epoch := &wire.Command{Kind: &wire.Command_Transactions{Transactions: &wire.TransactionCommand{Generation: g.applied().Generation, Epoch: 5}}}
	st.actors["a"].do(func() { g.lead.command(epoch, func(bool) {}); g.s.runQueue.add(g) })
	st.run(100 * time.Millisecond)
	st.do(st.increment(1))
	st.run(100 * time.Millisecond)
	st.kill("a")
	st.kill("c")
	st.drop = nil
	if _, doubtful := st.review("b", 1, nil); len(doubtful) != 2 || doubtful[0].Unkeepable || !doubtful[1].Unkeepable {
		t.Fatalf("these are in doubt: %v", doubtful)
	}
	st.salvage("b", "d", "e")
	st.wantCount(1, 2)
}

func TestALongTailOfDoubtfulWritesIsListedInPages(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	const items = 12
	large := item.Item(nil).With(item.Attribute{Name: "pad", Value: item.Binary(make([]byte, 300<<10))})
	write := func(hash uint64, w *wire.Write) *wire.Request {
		req := st.increment(hash)
		req.Body, _ = w.MarshalVT()
		return req
	}
	for hash := range uint64(items) {
		st.do(write(hash, &wire.Write{Kind: wire.Write_PUT, Item: large}))
	}
	st.run(2 * time.Second)
	st.logWithoutCommits("b")
	for hash := range uint64(items) {
		st.do(write(hash, &wire.Write{Kind: wire.Write_DELETE}))
	}
	st.run(100 * time.Millisecond)
	_, doubtful := st.review("b", 0, nil)
	if len(doubtful) != items {
		t.Fatalf("%d writes are in doubt, want %d", len(doubtful), items)
	}
	for i, w := range doubtful {
		if w.Hash != uint64(i) || !bytes.Equal(w.Stored, large) || !w.Changes || len(w.Item) > 0 {
			t.Errorf("write %d is to hash %d, and turns %d bytes into %d", i, w.Hash, len(w.Stored), len(w.Item))
		}
	}
}

// Only what a has applied shows that the last entry which it proposed was committed, and no later write comes to sync that.
func TestALeaderThatCrashesWhenQuietIsSalvagedWithItsLastWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	const within = 20 * time.Millisecond
	st.actors["a"].shard.cfg.SyncWithin = within
	st.do(st.increment(1))
	st.run(within)
	synced := st.actors["a"].shard.host.ticket
	if st.run(time.Minute); st.actors["a"].shard.host.ticket != synced {
		t.Error("an idle shard goes on syncing")
	}
	st.do(st.increment(1))
	st.run(within)
	st.kill("b")
	st.kill("c")
	st.resume("a")
	st.run(10 * time.Second)
	op := st.salvageOp("a", "d", "e")
	if doubtful := st.dropping(op, nil); len(doubtful) > 0 {
		t.Errorf("these are in doubt: %v", doubtful)
	}
	st.orderAt("a", op)
	st.wantCount(1, 2)
}

// a's disk is then the same as if nobody else had logged the write.
func TestALeaderThatCrashesAsItAnswersIsSalvagedWithThatWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.actors["a"].shard.cfg.SyncWithin = 20 * time.Millisecond
	st.do(st.increment(1))
	last := st.increment(1)
	st.do(last)
	st.kill("b")
	st.kill("c")
	st.resume("a")
	_, doubtful := st.review("a", 1, nil)
	if !slices.ContainsFunc(doubtful, func(w *wire.LoggedWrite) bool { return bytes.Equal(w.RequestId, last.RequestId) && w.Changes }) {
		t.Errorf("the last write is not among %v", doubtful)
	}
	st.salvage("a", "d", "e")
	st.wantCount(1, 2)
}

// b never heard that its last entry was committed. The leader that proposed it went on to commit a split.
func TestASplitShowsThatItsLeadersEarlierWritesWereCommitted(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.missSplit(loggedSplitAt)
	piece := st.holder("a", loggedSplitAt).applied()
	st.kill("a")
	st.kill("c")
	st.resume("b")
	op := st.salvageOp("b", "d", "e")
	if doubtful := st.dropping(op, piece); len(doubtful) > 0 {
		t.Errorf("these are in doubt: %v", doubtful)
	}
	st.orderAt("b", op)
	st.wantCount(loggedSplitAt, 1)
}

func TestASplitOfALaterTermVouchesForNoWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	op := st.logAlone("b")
	held := heldLog(st.holder("b", 1))
	piece := &wire.Descriptor{Id: firstPartition + 1, Lineage: []*wire.Reshaping{{Partition: firstPartition, Term: held.LastTerm + 1, Index: held.LastIndex + 1}}}
	if doubtful := st.dropping(op, piece); len(doubtful) != 1 {
		t.Errorf("these are in doubt: %v", doubtful)
	}
	st.orderAt("b", op)
	st.wantCount(1, 1)
}

// c is down, and d is taking its place.
func TestAPartitionIsSalvagedFromItsNewcomer(t *testing.T) {
	for name, arrived := range map[string]func(*wire.Member) bool{
		"a learner": func(m *wire.Member) bool { return m != nil },
		"a voter":   (*wire.Member).Votes,
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d", "e")
			st.kill("c")
			st.do(st.increment(1))
			st.drop = func(_, _ string, _ *wire.PeerMessage) bool {
				return arrived(st.holder("d", 1).applied().MemberOn(st.actors["d"].self.Store))
			}
			st.order(1, st.moveOp("c", "d"))
			st.run(time.Second)
			st.kill("a")
			st.kill("b")
			st.drop = nil
			st.resume("c")
			ask := &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_DescribeLog{}}
			if stale, fresh := st.orderAt("c", ask).Log, st.orderAt("d", ask).Log; len(fresh.Applied.Members) != 4 || stale.LastIndex >= fresh.LastIndex {
				t.Fatalf("c holds %v, and d %v", stale, fresh)
			}
			st.salvage("d", "c", "e")
			st.wantCount(1, 1)
			st.do(st.increment(1))
			st.wantSettled(1, "c", "d", "e")
			st.kill("d")
			st.wantCount(1, 2)
		})
	}
}

// D1000. The survivor can't tell the lost disks of a piece that it never knew, so control does.
func TestAnOverruledLeaderAndItsFollowerEndOnControlsWord(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.missSplit(1, loggedSplitAt)
	st.kill("a")
	st.kill("c")
	st.resume("b")
	st.salvage("b", "d", "e")
	st.wantSettled(loggedSplitAt, "b", "d", "e")
	st.resume("a")
	st.resume("c")
	st.run(10 * time.Second)
	lost := []string{"a", "c"}
	at := slices.IndexFunc(lost, func(name string) bool { return st.holder(name, loggedSplitAt).leads() })
	if at < 0 {
		t.Fatal("the lost disks have elected nobody, so this shows nothing")
	}
	st.orderAt(lost[at], &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Collect{Collect: st.holder("b", loggedSplitAt).applied()}})
	st.run(time.Second)
	if st.holder("a", loggedSplitAt) != nil || st.holder("c", loggedSplitAt) != nil {
		t.Error("they still hold the piece")
	}
	st.wantCount(loggedSplitAt, 1)
}
