package controller

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// answer makes a client's change as package control does, and returns what the client is told.
func answer[T any](w *world, origin *wire.Origin, change func() (T, error)) (T, error) {
	made, err := Once(w.Controller, w.clock, origin, change, func(*wire.Decision) (none T, _ error) { return none, nil })
	if receipt := w.Escrow.TakeReceipt(); receipt != nil {
		for end := w.clock + 2*time.Second; receipt() != nil; w.run(RetryEvery) {
			if w.clock >= end {
				return made, receipt()
			}
		}
	}
	return made, err
}

func (w *world) origin() *wire.Origin {
	call := w.call()
	return &wire.Origin{Id: []byte{byte(call), byte(call >> 8)}, Call: call}
}

func (w *world) makeKey(id string) (*wire.AccessKey, error) {
	return answer(w, w.origin(), func() (*wire.AccessKey, error) { return w.Keys.Create(w.call(), administrator(id)) })
}

func (w *world) mustMakeKey(id string) {
	w.t.Helper()
	if _, err := w.makeKey(id); err != nil {
		w.t.Fatal(err)
	}
}

func (w *world) askToUpdate(update *wire.TableUpdate) (*wire.Table, error) {
	update.Name = "players"
	return answer(w, w.origin(), func() (*wire.Table, error) { return w.UpdateTable(w.clock, update) })
}

func (w *world) askToDelete(origin *wire.Origin) (*wire.Table, error) {
	return answer(w, origin, func() (*wire.Table, error) { return w.DeleteTable(w.clock, w.call(), "players") })
}

// oldAndEmpty runs a test with a way to go back to a copy, and with a way to lose the catalog.
func oldAndEmpty(t *testing.T, nodes int, test func(w *world, missing func(changes func()))) {
	t.Run("old", func(t *testing.T) {
		w := newWorld(t, nodes)
		test(w, w.missing)
	})
	t.Run("empty", func(t *testing.T) {
		w := newWorld(t, nodes)
		test(w, func(changes func()) { changes(); w.goBack(map[string][]byte{}) })
	})
}

// K6.
func TestAnOldCatalogGetsBackKeysDrainsAndLostNodes(t *testing.T) {
	oldAndEmpty(t, 12, func(w *world, missing func(func())) {
		drained, lost := w.hosts[0], w.hosts[1]
		missing(func() {
			lost.down = true
			w.run(2 * silence)
			w.declareLost(lost)
			_, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: drained.id.Address, Action: wire.NodeChange_DRAIN})
			wantCode(w.t, "draining", err, codes.OK)
			w.mustMakeKey("later")
		})
		w.run(2 * silence)
		w.wantRoutersToGet("first", "later")
		if !w.DescribeNode(w.clock, drained.id.Address).Draining || !w.DescribeNode(w.clock, lost.id.Address).Lost {
			w.t.Errorf("the nodes are %v", w.DescribeCluster(w.clock).Nodes)
		}
	})
}

// K24.
func TestRoutersGetNoKeysUntilMostKeepersAreHeard(t *testing.T) {
	oldAndEmpty(t, 5, func(w *world, missing func(func())) {
		unaware, aware := w.hosts[:2], w.hosts[2:]
		missing(func() {
			setDown(true, unaware...)
			w.replaceKey("first", "second")
			w.run(time.Second)
			setDown(false, unaware...)
			setDown(true, aware...)
		})
		for range 2 {
			w.run(time.Minute)
			wantCode(w.t, "giving out keys", w.Escrow.CheckCaughtUp(), codes.Unavailable)
			w.wantWaiting("n2, n3, n4")
			w.failOver()
		}
		setDown(false, aware[0])
		w.run(2 * silence)
		w.wantRoutersToGet("second")
		setDown(true, w.hosts...)
		w.failOver()
		w.wantRoutersToGet("second") // an election doesn't begin the wait again
	})
}

func TestAnOperatorCanEndTheWaitForKeepers(t *testing.T) {
	for name, end := range map[string]func(*world){
		"trust-disks": func(w *world) {
			w.Escrow.Trust()
			w.run(time.Second)
			w.wantRoutersToGet("first", "later")
			w.declareLost(w.hosts[1:]...)
		},
		"declare-lost": func(w *world) { w.declareLost(w.hosts[1:]...) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.losing(func() { w.mustMakeKey("later"); setDown(true, w.hosts[1:]...) })
			end(w)
			w.run(time.Second)
			w.mustMakeKey("last")
			w.wantRoutersToGet("first", "later", "last")
		})
	}
}

// K2.
func TestAChangeThatNoPartitionHasLoggedIsKeptIfItIsAcknowledged(t *testing.T) {
	oldAndEmpty(t, 6, func(w *world, missing func(func())) {
		w.activeTable("players", 1)
		away := func(change func()) {
			missing(func() { setDown(true, w.holders(w.groups[0])...); change() })
			setDown(false, w.hosts...)
			w.deliver = func(c Command) bool { return c.Op.GetConfigure() == nil }
			w.run(2 * silence)
			missing(func() { w.deliver = nil }) // it must still be in the escrow
			w.run(4 * silence)
		}
		away(func() { w.must(w.askToUpdate(budgets(2))) })
		w.wantSettings("", 2)
		away(func() { w.must(w.askToDelete(w.origin())) })
		_, err := w.DescribeTable("players")
		wantCode(w.t, "after its deletion", err, codes.NotFound)
	})
}

// K2.
func TestNoChangeIsAcknowledgedWhileTooFewNodesHaveIt(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.hosts[0].cutOff, w.hosts[1].cutOff = true, true
	_, err := w.askToUpdate(budgets(2))
	wantCode(t, "the update", err, codes.Unavailable)
	w.run(silence)
	w.wantWaiting("confirms no change to tables or keys, since it must first record each on the nodes n0, n1")
}

// K17.
func TestALateDeleteTableSparesTheNextTableThoughItsClockWasFast(t *testing.T) {
	for _, rejected := range []bool{false, true} {
		for _, laterCalls := range []int{0, escrowedDecisions} {
			w := newWorld(t, 3)
			w.cfg.Date = func() int64 { return someDateMs + w.clock.Milliseconds() }
			w.failOver()
			w.run(time.Second)
			deletion := signedAt("deletion", 5*time.Minute)
			if !rejected {
				w.activeTable("players", 1)
			}
			w.losing(func() {
				_, err := w.askToDelete(deletion)
				wantCode(t, "the first copy", err, map[bool]codes.Code{true: codes.NotFound}[rejected])
				w.run(time.Second)
				for range laterCalls {
					later := w.origin()
					later.SignedMs = deletion.SignedMs + 1000
					_, _ = Once(w.Controller, w.clock, later, func() (any, error) { return nil, nil }, nil)
				}
				w.activeTable("players", 1)
			})
			_, _ = w.askToDelete(deletion)
			w.run(time.Second)
			w.wantStatus("players", wire.Table_ACTIVE)
		}
	}
}

// D91. The first nodes have yet to be given a list that names the newcomers.
func TestNoTableOfNodesThatHaveJustJoinedIsDeniedOrMadeAgain(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		first := w.hosts
		var was *wire.Table
		missing(func() {
			w.join(3)
			for _, h := range first {
				_, _ = w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: wire.NodeChange_DRAIN})
			}
			was = w.activeTable("players", 1)
			for _, h := range first {
				h.nodes = h.nodes[:3]
			}
			setDown(true, w.hosts[3:]...)
		})
		for range 200 {
			w.run(RetryEvery)
			w.wantNoWordOn("players")
			_, err := w.UpdateTable(w.clock, &wire.TableUpdate{Name: "players"})
			wantCode(w.t, "updating it", err, codes.Unavailable)
		}
		setDown(false, w.hosts...)
		w.run(10 * time.Second)
		w.wantSameTable(was)
	})
}

// K14. One partition has logged an acknowledged change, and only the other is heard.
func TestAnOldCatalogDescribesNoTableOnTheWordOfOnePartition(t *testing.T) {
	w := newWorld(t, 9)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1, partitionsTag, "2")))
	w.run(2 * silence)
	ahead := w.groups[0]
	w.losing(func() {
		w.deliver = func(c Command) bool { return c.Op.GetConfigure() == nil || c.Op.Hash == ahead.desc.First }
		w.must(w.askToUpdate(&wire.TableUpdate{SetTags: map[string]string{"team": "red"}}))
		w.run(time.Second)
		setDown(true, w.holders(ahead)...)
		w.deliver = nil
	})
	_, err := w.DescribeTable("players")
	wantCode(t, "describing it", err, codes.Unavailable)
	_, err = w.CreateTable(w.clock, w.call(), 0, spec("players", 1))
	wantCode(t, "creating it", err, codes.Unavailable)
	w.wantNoChange()
	setDown(false, w.hosts...)
	w.run(2 * silence)
	if tags := w.wantStatus("players", wire.Table_ACTIVE).Tags; tags["team"] != "red" {
		t.Errorf("its tags are %v", tags)
	}
	w.losing(func() { setDown(true, w.holders(ahead)...) })
	w.wantStatus("players", wire.Table_ACTIVE) // after a mere power cut, one partition will do
}

// K31.
func TestACreationThatAnOldCatalogCutsShortIsFinished(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		for name, reaches := range map[string]func(Command) bool{
			"none":    func(Command) bool { return false },
			"replica": func(c Command) bool { return c.Op.Hash == 0 && c.Address == "n0" },
			"whole":   func(c Command) bool { return c.Op.Hash == 0 },
		} {
			missing(func() {
				w.deliver = func(c Command) bool { return c.Op.GetCreate() == nil || reaches(c) }
				w.must(w.CreateTable(w.clock, w.call(), 0, spec(name, 500)))
				w.run(time.Second)
				w.deliver = nil
			})
			w.run(4 * silence)
			w.wantStatus(name, wire.Table_ACTIVE)
		}
	})
}

func TestTheEscrowIsFoundAfterAllItsKeepersHaveBeenReplaced(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		missing(func() {
			for _, h := range w.hosts[:3] {
				w.join(1)
				h.down = true
				w.run(time.Minute)
			}
			w.mustMakeKey("later")
		})
		w.run(2 * silence)
		w.wantRoutersToGet("first", "later")
	})
}

func TestKeepersOutlastAZone(t *testing.T) {
	w := newWorld(t, 30)
	for i, h := range w.hosts {
		h.zone = string(rune('a' + i/10))
	}
	w.run(2 * silence)
	for i, zone := range slices.Collect(slices.Chunk(w.hosts, 10)) {
		setDown(true, zone...)
		w.losing(func() { w.mustMakeKey(zone[0].zone) })
		w.wantRoutersToGet([]string{"first", "a", "b", "c"}[:i+2]...)
		setDown(false, zone...)
		w.run(2 * silence)
	}
}

func TestANodeCanNeitherReadNorForgeTheEscrow(t *testing.T) {
	w := newWorld(t, 3)
	before := w.hosts[0].deposits.CloneVT()
	w.losing(func() {
		w.mustMakeKey("later")
		if held, _ := w.hosts[0].deposits.MarshalVT(); bytes.Contains(held, []byte("later")) {
			t.Error("a node can read the key")
		}
		for _, d := range before.Parts {
			d.Version += 1 << 40
		}
		w.hosts[0].deposits = before
	})
	w.mustMakeKey("last")
	w.wantRoutersToGet("first", "later", "last")
}

// K9. A founding has a lower number than one that it has forgotten, whose catalog then returns.
func TestAForgottenFoundingsCatalogUndoesNothing(t *testing.T) {
	for _, lasted := range []time.Duration{0, 2 * silence} {
		for _, reachedNodes := range []bool{false, true} {
			w := newWorld(t, 3)
			w.activeTable("players", 1)
			before := maps.Clone(w.catalog)
			w.cfg.Founding, w.deliver = 1000, func(Command) bool { return reachedNodes }
			w.goBack(before)
			w.run(lasted)
			_, _ = w.askToUpdate(budgets(3)) // nobody is told that it was made, unless it reaches the nodes
			forgotten := maps.Clone(w.catalog)
			w.cfg.Founding, w.deliver = 10, nil
			w.goBack(before)
			w.run(2 * silence)
			w.mustMakeKey("later")
			w.must(w.askToUpdate(budgets(2)))
			w.cfg.Founding = 2000
			w.goBack(forgotten)
			w.run(4 * silence)
			w.wantRoutersToGet("first", "later")
			w.wantSettings("", 2)
		}
	}
}

func TestAnEmptyCatalogWithOtherSecretsOverwritesNothing(t *testing.T) {
	w := newWorld(t, 3)
	w.mustMakeKey("later")
	right := w.cfg.EscrowKey
	w.cfg.EscrowKey = [32]byte{1}
	w.goBack(map[string][]byte{})
	w.run(time.Minute)
	w.wantWaiting("can't decrypt")
	w.cfg.EscrowKey = right
	w.failOver()
	w.run(2 * silence)
	w.wantRoutersToGet("first", "later")
}

// K17, for a write.
func TestATableRefusesItsPredecessorsWritesFromAFastClockAfterAnOldCatalog(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		w.cfg.Date = func() int64 { return someDateMs + w.clock.Milliseconds() }
		w.failOver()
		w.run(time.Second)
		write := &wire.Request{SignedMs: someDateMs + time.Minute.Milliseconds()}
		w.activeTable("players", 1)
		w.groups[0].fingerprints, w.groups[0].signedMs = []uint64{1}, write.SignedMs
		missing(func() { w.must(w.askToDelete(w.origin())); w.run(2 * time.Second) })
		w.run(2 * silence)
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1)))
		w.run(2 * time.Minute)
		w.wantStatus("players", wire.Table_ACTIVE)
		if earlier := w.Routes("players").Earlier; !latecopy.BarsCopy(earlier, write) {
			w.t.Errorf("the next table refuses only %v", earlier)
		}
	})
}

// D161. An empty catalog that heard only the first nodes would know nothing of it.
func TestNoTableIsMadeOnNewNodesThatNoKeeperKnowsOf(t *testing.T) {
	w := newWorld(t, 3)
	first := w.hosts
	setDown(true, first...)
	w.run(2 * silence)
	w.join(3)
	_, err := answer(w, w.origin(), func() (*wire.Table, error) { return w.CreateTable(w.clock, w.call(), 0, spec("players", 1)) })
	wantCode(t, "creating it", err, codes.Unavailable)
	if w.run(time.Minute); len(w.groups) > 0 {
		t.Error("it has replicas")
	}
	setDown(false, first...)
	w.run(silence)
	w.wantStatus("players", wire.Table_ACTIVE)
}

// D194.
func TestARetryMakesAChangeThatOnlyALateKeeperKnewOf(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	deletion := w.origin()
	w.losing(func() {
		setDown(true, w.hosts[1:]...)
		_, err := w.askToDelete(deletion)
		wantCode(t, "with one keeper", err, codes.Unavailable)
		setDown(true, w.hosts[0])
		setDown(false, w.hosts[1:]...)
	})
	setDown(false, w.hosts[0])
	w.run(silence)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.must(w.askToDelete(deletion))
	w.run(silence)
	_, err := w.DescribeTable("players")
	wantCode(t, "after the retry", err, codes.NotFound)
}

// An old catalog would find the change and not its outcome, and reject a retry for changing nothing.
func TestNoPartitionHearsOfAChangeBeforeTheKeepers(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.deliver = func(c Command) bool { return c.Op.GetKeepDeposits() == nil }
	if _, _ = w.askToUpdate(budgets(2)); w.groups[0].settings.WriteBudget != 1 {
		t.Error("the partition has it")
	}
	w.deliver = nil
	w.run(silence)
	w.wantSettings("", 2)
}

// D195.
func TestAChangeToATableThatIsBeingCreatedIsKept(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		w.deliver = func(c Command) bool { return c.Op.GetCreate() == nil }
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1)))
		w.run(time.Second)
		missing(func() { w.must(w.askToUpdate(&wire.TableUpdate{DeletionProtection: new(true)})) })
		w.deliver = nil
		w.run(4 * silence)
		if !w.wantStatus("players", wire.Table_ACTIVE).DeletionProtection {
			w.t.Error("it isn't protected")
		}
		w.wantDescribed("players")
	})
}

// H121.
func TestChangesOutlastTheLargestOfUnevenZones(t *testing.T) {
	for _, zones := range []string{"aaabc", "aaaaaaaabbc"} {
		w := newWorld(t, len(zones))
		for i, h := range w.hosts {
			h.zone = zones[i : i+1]
		}
		w.run(2 * silence)
		for _, h := range w.hosts {
			h.down = h.zone == "a"
		}
		w.mustMakeKey("later")
	}
}

// H122.
func TestNodesThatWereRemovedStayRemoved(t *testing.T) {
	w := newWorld(t, 6)
	w.activeTable("players", 500)
	change := func(action wire.NodeChange_Action) {
		for _, h := range w.hosts[4:] {
			_, err := w.ChangeNode(w.clock, &wire.NodeChange{Address: h.id.Address, Action: action})
			wantCode(t, action.String(), err, codes.OK)
		}
		w.run(time.Minute)
	}
	w.losing(func() {
		change(wire.NodeChange_DRAIN)
		setDown(true, w.hosts[4:]...)
		w.run(2 * silence)
		change(wire.NodeChange_REMOVE)
	})
	if w.activeTable("other", 1); len(w.nodes.byAddress) != 4 {
		t.Errorf("the nodes are %v", w.DescribeCluster(w.clock).Nodes)
	}
}

// Its router had read the table with the first attempt's change, which was never acknowledged.
func TestARetryIsNotRejectedForWhatALostCatalogDescribed(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	rejection := &wire.TableUpdate{Rejection: &wire.Rejection{Code: uint32(codes.InvalidArgument)}, FoundingWas: w.cfg.Founding}
	w.losing(func() {})
	origin := w.origin()
	rejection.Name = "players"
	_, err := answer(w, origin, func() (*wire.Table, error) { return w.UpdateTable(w.clock, rejection) })
	wantCode(t, "the rejection", err, codes.Unknown)
	w.must(answer(w, origin, func() (*wire.Table, error) { return w.UpdateTable(w.clock, budgets(2)) }))
	w.run(silence)
	w.wantSettings("", 2)
}

// D200.
func TestAnEmptyCatalogHasItsLevelBeforeRoutersGetKeys(t *testing.T) {
	w := newWorld(t, 3)
	w.cfg.Level = level.NewGate(0)
	w.goBack(map[string][]byte{})
	for _, h := range w.hosts { // between two of the controller's reviews
		w.Report(silence, &wire.NodeReport{Node: h.id, Full: true, Nodes: h.nodes, Deposits: h.deposits, Levels: levels(level.Newest, level.Newest)})
	}
	if w.wantRoutersToGet("first"); w.Levels.current != level.Newest {
		t.Errorf("it is at level %d", w.Levels.current)
	}
}

// H141.
func TestAnOldCatalogCatchesUpWithoutTheLargestOfUnevenZones(t *testing.T) {
	for _, zones := range []string{"aabc", "aaaaaaaabc", "aaaaaaaabbc", "aaaabbcc"} {
		w := newWorld(t, len(zones))
		for i, h := range w.hosts {
			h.zone = zones[i : i+1]
		}
		w.run(2 * silence)
		w.losing(func() {
			w.mustMakeKey("later")
			for _, h := range w.hosts {
				h.down = h.zone == "a"
			}
		})
		wantCode(t, zones, w.Escrow.CheckCaughtUp(), codes.OK)
		w.wantRoutersToGet("first", "later")
	}
}

// D222.
func TestAChangeThatRelease03LeftPendingIsKept(t *testing.T) {
	for _, deletes := range []bool{false, true} {
		w := newWorld(t, 3)
		w.activeTable("players", 1)
		w.forgetEscrow()
		w.losing(func() {
			w.deliver = func(c Command) bool { return c.Op.GetConfigure() == nil }
			if w.must(w.askToUpdate(budgets(2))); deletes {
				w.must(w.askToDelete(w.origin()))
			}
			w.round()
			w.forgetEscrow()
			for _, t := range w.tables.byID {
				t.OrderedVersion = 0
				w.catalog[tableKey(t.Table.Id)], _ = t.MarshalVT()
			}
			w.failOver()
			w.run(silence + time.Second)
			w.deliver = nil
		})
		if _, err := w.DescribeTable("players"); deletes {
			wantCode(t, "after its deletion", err, codes.NotFound)
		} else {
			w.wantSettings("", 2)
		}
	}
}

func TestALargeDepositIsSentAsADifferenceAndIsStillWholeOnEveryKeeper(t *testing.T) {
	w := newWorld(t, 5)
	var ids []string
	makeKeys := func(n int) (sent int) {
		w.deliver = func(c Command) bool { sent += c.Op.GetKeepDeposits().SizeVT(); return true }
		for range n {
			ids = append(ids, fmt.Sprintf("%x%x%x", w.cfg.Rand.Uint64(), w.cfg.Rand.Uint64(), w.cfg.Rand.Uint64()))
			w.mustMakeKey(ids[len(ids)-1])
		}
		return sent
	}
	makeKeys(150)
	old, whole := w.hosts[0].deposits, w.Escrow.sealers[wire.Deposit_KEYS].size
	// The calls' outcomes are still too few to be sent as differences.
	if sent := makeKeys(50)/50/len(w.hosts) - w.Escrow.sealers[wire.Deposit_CALLS].latest.SizeVT(); whole < leastBased || sent > whole/5 {
		t.Errorf("a key costs %d bytes for each keeper, where all take %d", sent, whole)
	}
	w.hosts[0].deposits = old // control believes that it has a later base
	makeKeys(1)
	w.run(2 * resyncEvery)
	for _, h := range w.hosts {
		if parts, legible := w.Escrow.open(h.deposits); !legible || parts[wire.Deposit_KEYS].version != w.Escrow.latest().versions[wire.Deposit_KEYS] {
			t.Errorf("%s lacks the latest keys", h.id.Address)
		}
	}
	w.goBack(map[string][]byte{})
	w.run(2 * silence)
	w.wantRoutersToGet(append([]string{"first"}, ids...)...)
}
