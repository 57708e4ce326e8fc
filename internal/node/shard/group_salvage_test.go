package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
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

// salvageOp is for a table of which only the first of the voters has anything left.
func (st *stage) salvageOp(voters ...string) *wire.AdminOp {
	order := &wire.Salvage{Last: keyspace.All.Last, LostLast: keyspace.All.Last, Generation: 1 << 20}
	order.Settings = st.holder(voters[0], 1).replica.State().Settings.CloneVT()
	for _, name := range voters {
		order.Voters = append(order.Voters, st.actors[name].self)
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

// b hears that the first piece has moved off it, and deletes its whole range before it has had a snapshot of the second.
func TestAReplicaKeepsAMissedPieceUntilThatHasBeenSentToIt(t *testing.T) {
	if knownbug.Fails(t, "K13", `has no data for hash 8000`) {
		return
	}
	st := newStage(t, "a", "b", "c", "d", "e")
	st.missSplit(loggedSplitAt)
	st.admin(1, st.moveOp("b", "d"))
	st.run(5 * time.Second)
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "b" && m.Partition != firstPartition }
	st.resume("b")
	op := st.salvageOp("b", "d", "e")
	st.run(5 * time.Second)
	st.kill("a")
	st.kill("c")
	st.drop = nil
	op.Hash, op.GetSalvage().LostFirst = loggedSplitAt, loggedSplitAt
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(loggedSplitAt, 1)
}

// The first piece has moved off the two lost disks, and sends b a snapshot, for which b deletes its whole range.
func TestAReplicaKeepsALostPieceThoughItIsSentAnother(t *testing.T) {
	if knownbug.Fails(t, "K13", `has no data for hash 8000`) {
		return
	}
	st := newStage(t, "a", "b", "c", "d", "e")
	st.missSplit(loggedSplitAt)
	for _, move := range [][2]string{{"a", "d"}, {"c", "e"}} {
		st.admin(1, st.moveOp(move[0], move[1]))
		st.run(5 * time.Second)
	}
	st.kill("a")
	st.kill("c")
	st.resume("b")
	st.run(30 * time.Second)
	op := st.salvageOp("b", "d", "e")
	op.Hash, op.GetSalvage().LostFirst = loggedSplitAt, loggedSplitAt
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(loggedSplitAt, 1)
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

// A later leader may have told the write's client that it had failed.
func TestASalvageStoresNoWriteThatMayHaveBeenOverwritten(t *testing.T) {
	for name, c := range map[string]struct {
		survivor        string
		partition, term uint64
	}{
		"the survivor proposed it":      {survivor: "a"},
		"control knows of a later term": {"b", firstPartition, 100},
		"or of a later group":           {"b", firstPartition + 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d", "e")
			op := st.logAlone(c.survivor)
			op.GetSalvage().Partition, op.GetSalvage().Term = c.partition, c.term
			st.orderAt(c.survivor, op)
			st.wantCount(1, 1)
		})
	}
}

// b can't tell this write from one that was acknowledged. But a may have crashed before its sync, and then rejected a retry with c.
func TestASalvageStoresNoOverwrittenWriteThoughControlMissedTheElection(t *testing.T) {
	if knownbug.Fails(t, "D256", `is 2, want 1`) {
		return
	}
	st := newStage(t, "a", "b", "c", "d", "e")
	st.orderAt("b", st.logAlone("b"))
	st.wantCount(1, 1)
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
	st.salvage("a", "d", "e")
	st.wantCount(1, 2)
}

// a's disk is then the same as if nobody else had logged the write.
func TestALeaderThatCrashesAsItAnswersIsSalvagedWithThatWrite(t *testing.T) {
	if knownbug.Fails(t, "D257", `is 1, want 2`) {
		return
	}
	st := newStage(t, "a", "b", "c", "d", "e")
	st.actors["a"].shard.cfg.SyncWithin = 20 * time.Millisecond
	st.do(st.increment(1))
	st.do(st.increment(1))
	st.kill("b")
	st.kill("c")
	st.resume("a")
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
	op.GetSalvage().Partition, op.GetSalvage().Lineage = piece.Id, piece.Lineage
	st.orderAt("b", op)
	st.wantCount(loggedSplitAt, 1)
}

func TestASplitOfALaterTermVouchesForNoWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	op := st.logAlone("b")
	held := heldLog(st.holder("b", 1))
	op.GetSalvage().Partition = firstPartition + 1
	op.GetSalvage().Lineage = []*wire.Reshaping{{Partition: firstPartition, Term: held.LastTerm + 1, Index: held.LastIndex + 1}}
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
