package feed

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/store"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const tableID, indexID = 7, 9

// A rig is one partition's leader, and an index whose two halves are on the nodes "low" and "high". Package sim has the tests with real ones.
type rig struct {
	now    time.Duration
	disk   *memory.Engine
	state  *wire.PartitionState
	feeder *Feeder
	source *Source
	later  []func()

	down  map[string]bool
	most  int      // changes that the index takes of a key at a time
	taken []string // each change's key, with + for an entry and - for a removal

	budget, tokens float64 // of the index, if it has a budget
}

func newRig() *rig {
	r := &rig{now: time.Second, disk: memory.New(), down: map[string]bool{}, most: math.MaxInt}
	r.state = &wire.PartitionState{Desc: &wire.Descriptor{Table: tableID, Last: math.MaxUint64}, Settings: &wire.Settings{}}
	r.feeder = New(r, tableID, rand.New(rand.NewPCG(1, 1)), new(Room))
	r.source = r.feeder.Open(r)
	return r
}

// setIndex adds the index, or deletes it.
func (r *rig) setIndex(exists bool) *rig {
	indexed := &wire.IndexedTable{PartitionKey: &wire.KeyAttribute{Name: "player", Type: "N"}}
	if exists {
		indexed.Feeds = []*wire.Feed{{Table: indexID, Index: &wire.Index{Name: "by-guild", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "N"}}}}
	}
	r.state.Settings.Indexed = indexed
	r.source.Close()
	r.source = r.feeder.Open(r)
	return r
}

func (r *rig) State() *wire.PartitionState { return r.state }
func (r *rig) Hosts(uint64) []string       { return []string{"low", "high"} }
func (r *rig) Hot(uint64) bool             { return false }
func (r *rig) Wake()                       {}

func (r *rig) Propose(cmd *wire.FeedCommand, done func(bool)) bool {
	r.later = append(r.later, func() { done(r.apply(&wire.Command{Kind: &wire.Command_Feed{Feed: cmd}})) })
	return true
}

func (r *rig) Read(_ int, job func(store.Reader), done func(time.Duration)) {
	job(r.disk)
	r.later = append(r.later, func() { done(r.now) })
}

func (r *rig) Send(address string, _ uint64, b *wire.FeedBatch) {
	if r.down[address] {
		return
	}
	half := keyspace.All.Divide(2)[map[string]int{"high": 1}[address]]
	desc := &wire.Descriptor{First: half.First, Last: half.Last, Members: []*wire.Member{{Replica: 1, Address: address}}}
	receipt := &wire.FeedReceipt{Id: b.Id, Index: indexID, Routes: []*wire.Route{{Desc: desc, Leader: 1}}}
	for _, p := range b.Parts {
		taken := p.Changes[:min(len(p.Changes), r.most)]
		answer := r.charge(p.Credit, taken)
		taken, receipt.Parts = taken[:answer.Taken], append(receipt.Parts, answer)
		for _, c := range taken {
			r.taken = append(r.taken, map[bool]string{true: "+", false: "-"}[len(c.Row) > 0]+item.Key(p.Key).Name())
		}
	}
	r.later = append(r.later, func() { r.feeder.Receive(r.now, address, receipt) })
}

func (r *rig) charge(credit uint32, changes []*wire.FeedChange) *wire.FeedReceipt_Part {
	answer := &wire.FeedReceipt_Part{Credit: credit}
	for _, c := range changes {
		for ; answer.Credit < c.Units; answer.Credit, r.tokens = answer.Credit+1, r.tokens-1 {
			if r.budget > 0 && r.tokens < 1 {
				answer.Refusal = wire.Refusal_TABLE_BUDGET
				return answer
			}
		}
		answer.Taken, answer.Credit = answer.Taken+1, answer.Credit-c.Units
	}
	return answer
}

func (r *rig) apply(cmd *wire.Command) (took bool) {
	batch := r.disk.NewBatch()
	took = partition.Apply(batch, r.state, cmd)
	batch.Commit()
	if took {
		r.source.Applied(r.now, cmd)
	}
	return took
}

func (r *rig) wait(d time.Duration) {
	for end := r.now + d; r.now < end; r.now += Period {
		r.tokens = min(r.tokens+r.budget*Period.Seconds(), r.budget/2)
		due := r.later
		r.later = nil
		for _, do := range due {
			do()
		}
		r.feeder.Turn(r.now)
	}
}

func keyOf(n int) item.Key { return item.NewKey(item.Int(int64(n)), item.Value{}) }

func isHigh(guild int) bool { return keyspace.Seed{}.Hash(keyOf(guild)) >= 1<<63 }

// join puts a player of about this size into a guild.
func (r *rig) join(player, guild, size int) wire.Refusal {
	it := item.Item{}.With(item.Attribute{Name: "guild", Value: item.Int(int64(guild))},
		item.Attribute{Name: "player", Value: item.Int(int64(player))}, item.Attribute{Name: "z", Value: item.Binary(make([]byte, size))})
	body, _ := (&wire.Write{Item: it}).MarshalVT()
	req := &wire.Request{Hash: uint64(player), Key: keyOf(player), Body: body}
	for {
		stored, _ := r.disk.Get(partition.Place(tableID, req.Hash, req.Key))
		basis := partition.BasisOf(r.state, 0)
		basis.Backlog = r.feeder.Backlog()
		if e := basis.Evaluate(r.disk, req, stored, math.MaxInt32, math.MaxInt32); e.Command == nil || r.apply(&wire.Command{Kind: &wire.Command_Write{Write: e.Command}}) {
			return e.Refusal
		}
	}
}

func (r *rig) records() int { return len(partition.ReadRecords(r.disk, r.state.Desc, math.MaxUint64)) }

func TestALaterChangeReplacesThoseThatWait(t *testing.T) {
	r := newRig().setIndex(true)
	r.join(1, 100, 0)
	r.wait(time.Second)
	for guild := range 50 {
		r.join(1, guild, 0)
		r.join(1, guild, 1)
	}
	r.wait(3 * time.Second)
	if got := fmt.Sprint(r.taken); got != "[+100 -100 +49]" || r.records() > 0 || r.feeder.Turn(r.now) {
		t.Errorf("the index took %s, %d records are left, and the feeder should be idle", got, r.records())
	}
}

func TestADeadPartitionOfAnIndexFillsItsRoomAndStopsOnlyItsOwnWriters(t *testing.T) {
	const size = 50 << 10
	r := newRig().setIndex(true)
	r.down["high"] = true
	accepted := map[bool]int{}
	for i := range 2500 {
		if cause := r.join(i, i, size); cause == 0 {
			accepted[isHigh(i)]++
		} else if !isHigh(i) || cause != wire.Refusal_BUSY {
			t.Fatalf("write %d was refused as %v, and its key is in the dead half: %v", i, cause, isHigh(i))
		}
		r.wait(Period)
	}
	if waiting := accepted[true] * size; waiting < roomBytes*9/10 || waiting > roomBytes*11/10 || !r.feeder.Crowded() {
		t.Errorf("%d bytes wait, in room for %d, and expiry should pause", waiting, roomBytes)
	}
	r.down["high"] = false
	r.wait(5 * time.Second)
	if len(r.taken) != accepted[true]+accepted[false] || r.feeder.Backlog() != nil {
		t.Errorf("the index took %d of %v changes, and nothing should be refused any more", len(r.taken), accepted)
	}
}

func TestABackfillHoldsOnePortionAndSendsNoEntryThatAWriteHasOvertaken(t *testing.T) {
	const players = 10_000
	r := newRig()
	for i := range players {
		r.join(i, i, 100)
	}
	r.setIndex(true)
	for r.source.walk.step == nil {
		r.wait(Period)
	}
	r.join(0, -1, 100) // the step has just read it
	for !partition.FeedStatuses(r.state)[0].Filled {
		if r.wait(Period); r.feeder.senders[0].backlog.bytes > 2*portionBytes || r.now > time.Minute {
			t.Fatalf("at %v the backfill holds %d bytes", r.now, r.feeder.senders[0].backlog.bytes)
		}
	}
	counts := map[string]int{}
	for _, change := range r.taken {
		counts[change]++
	}
	if len(r.taken) != players+1 || counts["+0"] != 0 || counts["+-1"] != 1 {
		t.Errorf("the index took %d changes, with the old entry %d times and the new one %d", len(r.taken), counts["+0"], counts["+-1"])
	}
}

func TestDeletingAnIndexDropsWhatWaitsForIt(t *testing.T) {
	r := newRig().setIndex(true)
	r.down["low"], r.down["high"] = true, true
	for i := range 2000 {
		r.join(i, 1, 0)
	}
	if r.wait(time.Second); r.join(0, 1, 1) != wire.Refusal_HOT_KEY {
		t.Error("a write to a key that is far behind was not refused")
	}
	r.setIndex(false).wait(3 * time.Second)
	if r.join(0, 1, 1) != 0 || r.records() > 0 || r.feeder.Turn(r.now) || len(r.feeder.senders) > 0 {
		t.Errorf("%d records are left, and the feeder should be idle and refuse nothing", r.records())
	}
}

func TestAFloodOnOneKeyIsLetInNoFasterThanItDrains(t *testing.T) {
	const offered, drained, turns = 20, 2, 2000
	r := newRig().setIndex(true)
	r.most = drained
	var served, largest, lately int
	for turn := range turns {
		for i := range offered {
			if r.join(turn*offered+i, 1, 1) == 0 && turn >= turns/2 {
				served, lately = served+1, lately+1
			}
		}
		if r.wait(Period); r.now%reviewEvery == 0 {
			largest, lately = max(largest, lately), 0
		}
	}
	if perReview := drained * int(reviewEvery/Period); served < drained*turns/2*9/10 || largest > 2*perReview {
		t.Errorf("%d writes were served, and up to %d between two reviews, in which %d drain", served, largest, perReview)
	}
}

func TestABackfillReadsLargeItemsInSeveralPartsAndHeedsAWriteBetweenThem(t *testing.T) {
	const players, size = 500, 4000
	r := newRig()
	for i := range players {
		r.join(i, i, size)
	}
	r.setIndex(true).state.Settings.Indexed.Feeds[0].Index.Projection = wire.Index_KEYS_ONLY
	for r.source.walk.step == nil {
		r.wait(Period)
	}
	step := r.source.walk.step
	if r.wait(Period); step.read || len(step.Records) >= players-1 {
		t.Fatalf("the step has read %d items already", len(step.Records))
	}
	r.join(0, -1, size)         // which it has read
	r.join(players-1, -2, size) // and which it has yet to
	for !partition.FeedStatuses(r.state)[0].Filled {
		if r.wait(Period); r.source.walk.step != nil && r.source.walk.step != step || r.now > time.Minute {
			t.Fatal("one step was not enough")
		}
	}
	counts := map[string]int{}
	for _, change := range r.taken {
		counts[change]++
	}
	if len(r.taken) != players+2 || counts["+0"]+counts[fmt.Sprint("+", players-1)] != 0 || counts["+-1"] != 1 || counts["+-2"] != 1 {
		t.Errorf("the index took %d changes: %v", len(r.taken), counts)
	}
}

// dispute has a player's replicas differ on its guild. Each copy's node is named after that.
func (r *rig) dispute(player int, guilds ...int) {
	d := new(wire.Dispute)
	for _, guild := range guilds {
		it := item.Item{}.With(item.Attribute{Name: "guild", Value: item.Int(int64(guild))}, item.Attribute{Name: "player", Value: item.Int(int64(player))})
		d.Copies = append(d.Copies, &wire.Dispute_Copy{Item: it, Nodes: []string{fmt.Sprint(guild)}})
	}
	found := []*wire.Stretch_Item{{Place: partition.Place(tableID, uint64(player), keyOf(player)), Dispute: d}}
	r.apply(&wire.Command{Level: uint32(level.DisputedEntries), Kind: &wire.Command_Dispute{Dispute: partition.BeginDisputes(r.state, found, true)}})
}

func (r *rig) choose(player, guild int) {
	at := partition.Place(tableID, uint64(player), keyOf(player))
	end := partition.EndDispute(r.state, at, partition.DisputeAt(r.disk, at), fmt.Sprint(guild))
	r.apply(&wire.Command{Kind: &wire.Command_Dispute{Dispute: &wire.DisputeCommand{Fence: r.state.Fence, Items: []*wire.DisputeCommand_Item{end}}}})
}

func TestEachCopyOfADisputedItemIsMarkedWheneverTheIndexIsMade(t *testing.T) {
	for name, indexFirst := range map[string]bool{"before": true, "meanwhile": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig().setIndex(indexFirst)
			took := func(want string) {
				t.Helper()
				r.wait(3 * time.Second)
				slices.Sort(r.taken)
				if got := fmt.Sprint(r.taken); got != want || r.records() > 0 || !partition.FeedStatuses(r.state)[0].Filled {
					t.Errorf("the index took %s, not %s, and %d records are left", got, want, r.records())
				}
				r.taken = nil
			}
			r.join(1, 5, 0)
			r.dispute(1, 5, 6, 7)
			r.setIndex(true) // or else a new leader reads the records
			took("[+5 +6 +7]")
			r.choose(1, 6)
			took("[+6 -5 -7]")
		})
	}
}
