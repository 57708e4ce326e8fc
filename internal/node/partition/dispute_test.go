package partition

import (
	"fmt"
	"math"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

func (t *table) stretch(step wire.CompareCommand_Step, start []byte) *wire.Stretch {
	p := t.parts[0]
	return ReadStretch(p.disk, p.state.Desc, &wire.CompareCommand{Step: step, Start: start})
}

// disputeWith compares two tables of one partition as if they were replicas, named "ours" and "theirs", and returns how many items differed.
func (t *table) disputeWith(other *table) (items int) {
	for start, more := []byte(nil), true; more; more = start != nil {
		var found []*wire.Stretch_Item
		found, start = Differences(map[string]*wire.Stretch{"ours": t.stretch(wire.CompareCommand_LIST, start), "theirs": other.stretch(wire.CompareCommand_LIST, start)}, 1)
		for _, replica := range []*table{t, other} {
			replica.parts[0].applyDisputes(BeginDisputes(replica.parts[0].state, found, true))
		}
		items += len(found)
	}
	return items
}

func (p *part) applyDisputes(cmd *wire.DisputeCommand) bool {
	return p.apply(&wire.Command{Kind: &wire.Command_Dispute{Dispute: cmd}})
}

func (t *table) choose(key item.Key, node string) {
	p, at := t.at(hashOf(key)), Place(7, hashOf(key), key)
	end := EndDispute(p.state, at, DisputeAt(p.disk, at), node)
	p.applyDisputes(&wire.DisputeCommand{Fence: p.state.Fence, Items: []*wire.DisputeCommand_Item{end}})
}

func (t *table) refusesPage(kind wire.Request_Kind, hash uint64, read *wire.RangeRead) bool {
	p := t.at(hash)
	o, _ := ReadRange(p.disk, p.state.Desc, &wire.Request{Kind: kind, Hash: hash, Body: marshal(read)}, nil, budget.PageLimitsOf(500, 500), unlimited)
	return o.Disputed
}

func TestEveryKindOfDifferenceIsFoundWhereverAStretchEnds(t *testing.T) {
	ours, theirs := newTable(), newTable()
	for i := range 300 {
		for _, tb := range []*table{ours, theirs} {
			tb.do(put(keyOf(i%3, i), padding(i*50)))
		}
	}
	digests := func(tb *table) (all []uint64) {
		for start, more := []byte(nil), true; more; more = start != nil {
			s := tb.stretch(wire.CompareCommand_DIGEST, start)
			all, start = append(all, s.Digest), s.Next
		}
		return all
	}
	if len(digests(ours)) < 2 {
		t.Fatal("the test needs several stretches")
	}
	expect(t, fmt.Sprint(digests(ours)), fmt.Sprint(digests(theirs)))
	expect(t, ours.disputeWith(theirs), 0)
	for i := 0; i < 300; i += 5 {
		theirs.do([]write{remove(keyOf(i%3, i)), increment(keyOf(i%3, i)), put(keyOf(i%3, 1000+i), padding(300<<10))}[i/5%3])
		if fmt.Sprint(digests(ours)) == fmt.Sprint(digests(theirs)) {
			t.Fatalf("no digest shows the change to item %d", i)
		}
		if i%50 == 0 || i == 295 {
			ours.disputeWith(theirs)
			expect(t, fmt.Sprint(digests(ours)), fmt.Sprint(digests(theirs)))
		}
	}
	expect(t, ours.stored(store.Disputes), 60)
}

func TestOnlyWhatComesToADisputedItemIsRefused(t *testing.T) {
	ours, theirs, key := newIndexedTable(), newIndexedTable(), keyOf(1, 2)
	for _, tb := range []*table{ours, theirs} {
		tb.do(put(keyOf(1, 1), number("n", 1)))
		tb.do(put(key, number("n", 10)).as("before"))
		tb.do(put(keyOf(1, 3), number("n", 30)))
	}
	theirs.do(put(key, number("n", 20)))
	pending := ours.evaluate(increment(key).request(), unlimited, unlimited)
	expect(t, ours.disputeWith(theirs), 1)
	expect(t, ours.commit(pending), false)

	for _, w := range []write{put(key), remove(key), increment(key)} {
		expect(t, ours.serve(w.request()).Disputed, true)
	}
	expect(t, ours.serve(put(key, number("n", 10)).as("before").request()).Replayed, true)
	expect(t, ours.serve(increment(keyOf(1, 1)).request()).Disputed, false)
	p := ours.parts[0]
	stored, _ := p.disk.Get(Place(7, hashOf(key), key))
	expect(t, Get(stored).Disputed, true)
	for _, step := range []*wire.Step{{Role: wire.Step_PREPARE}, {Role: wire.Step_PREPARE, Reads: true}, {Role: wire.Step_DECIDE}} {
		req, basis := increment(key).request(), BasisOf(p.state, 0)
		req.Step = step
		if e := basis.EvaluateOn(p.disk, req, Item{Row: stored}, unlimited, unlimited); !e.Disputed || e.Command != nil {
			t.Errorf("%v came to %+v", step, e)
		}
	}

	between := func(from, to int, index *wire.IndexRead) bool {
		return ours.refusesPage(wire.Request_QUERY, hashOf(key), &wire.RangeRead{Start: keyOf(1, from), End: keyOf(1, to), Index: index})
	}
	expect(t, between(1, 4, nil), true)
	expect(t, between(1, 2, nil) || between(3, 4, nil), false)
	expect(t, ours.refusesPage(wire.Request_SCAN, 0, &wire.RangeRead{LastHash: math.MaxUint64}), true)
	byN := new(wire.IndexRead)
	expect(t, between(9, 11, byN) && between(19, 21, byN), true) // either copy may be right
	expect(t, between(0, 9, byN) || between(21, 40, byN), false)
	if _, err := TakeSnapshot(p.disk, p.state, keyspace.All, nil, 0); err != errDisputed {
		t.Errorf("a backup got %v", err)
	}
}

func TestAChoiceMendsAllThatFollowsFromTheItem(t *testing.T) {
	for node, want := range map[string]string{"ours": "10 1", "theirs": "20 0"} {
		ours, theirs, changed, missing, expired := newIndexedTable(), newIndexedTable(), keyOf(1, 1), keyOf(2, 1), keyOf(3, 1)
		ours.do(put(changed, number("n", 10), number("m", 1)))
		ours.do(put(missing, number("n", 1)))
		ours.do(put(expired, number("n", 1), expiring(time.Second)))
		theirs.do(put(changed, number("n", 20)))
		theirs.do(put(expired, number("n", 2), expiring(2*time.Second)))
		expect(t, ours.disputeWith(theirs), 3)
		ours.split(hashOf(changed))
		ours.wait(time.Minute)
		ours.merge(0)
		ours.split(hashOf(missing))
		expect(t, ours.stored(store.Disputes), 3) // nor has either copy's date deleted one

		for _, key := range []item.Key{changed, missing, expired} {
			ours.choose(key, node)
		}
		expect(t, ours.wait(time.Hour), true)
		n, _ := ours.get(changed).Get("n").Whole()
		expect(t, fmt.Sprint(n, len(ours.all())-1), want)
		expect(t, ours.stored(store.Disputes)+ours.stored(store.Expiries), 0)
		expect(t, ours.misindexed(), nil)
	}
}

func TestAChoiceReachesGlobalIndexes(t *testing.T) {
	ours, theirs, key := newTable(), newTable(), keyOf(1, 1)
	ours.do(put(key, number("g", 5), number("n", 1)))
	theirs.do(put(key, number("g", 6), number("n", 1)))
	ours.addFeed().do(remove(keyOf(2, 2)))
	ours.disputeWith(theirs)
	expect(t, ours.records(), "+5:1 +6:1") // the marks
	ours.choose(key, "theirs")
	expect(t, ours.records(), "+5:1 +6:1 -5:1 -6:1 +6:1")
}

// An earlier index has the entry of one copy, and has never had the other's.
func TestAGlobalIndexRefusesADisputedItemUntilTheChoice(t *testing.T) {
	for name, c := range map[string]struct {
		theirs []item.Attribute
		marked string // refused, marks, locators, count
	}{
		"its partition key": {[]item.Attribute{number("g", 6), number("n", 1)}, "true 2 2 0"},
		"its sort key":      {[]item.Attribute{number("g", 5), number("n", 256)}, "true 2 1 0"},
		"no key":            {[]item.Attribute{number("g", 5), number("n", 1), padding(1)}, "true 1 1 0"},
	} {
		for _, node := range []string{"ours", "theirs"} {
			for made, meanwhile := range map[string]bool{"before": false, "meanwhile": true} {
				t.Run(fmt.Sprintf("an index is made %s, the copies differ in %s, and %s is chosen", made, name, node), func(t *testing.T) {
					ours, theirs, index, key := newTable(), newTable(), newTable(), keyOf(1, 1)
					from, p, delivered := ours.parts[0], index.parts[0], 0
					send := func(records []Record) string {
						for _, r := range records {
							part := &wire.FeedPart{Hash: hashOf(r.Key), Key: r.Key, Changes: []*wire.FeedChange{r.Change}}
							p.apply(&wire.Command{Kind: &wire.Command_Entries{Entries: EvaluateEntries(p.disk, p.state.Desc, []*wire.FeedPart{part}, unlimited)}})
						}
						return fmt.Sprint(index.refusesPage(wire.Request_SCAN, 0, &wire.RangeRead{LastHash: math.MaxUint64}), index.stored(store.Items), index.stored(store.Locators), p.state.Items)
					}
					deliver := func() string {
						records := ReadRecords(from.disk, from.state.Desc, math.MaxUint64)[delivered:]
						delivered += len(records)
						return send(records)
					}
					if !meanwhile {
						ours.addFeed()
					}
					ours.do(put(key, number("g", 5), number("n", 1)))
					theirs.do(put(key, c.theirs...))
					if !meanwhile {
						expect(t, deliver(), "false 1 1 1")
					}
					ours.disputeWith(theirs)
					if meanwhile {
						ours.wait(time.Hour) // for the census, which finds no item
						from.apply(&wire.Command{Level: uint32(level.DisputedEntries)})
						ours.addFeed().do(remove(keyOf(2, 2)))
						position := BackfillPosition(from.state, byGuild.Table)
						expect(t, len(position) > 0, true)
						step := NextBackfillStep(from.state, byGuild, position)
						step.Read(from.disk)
						send(step.Records)
					}
					expect(t, deliver(), c.marked)
					ours.choose(key, node)
					expect(t, deliver(), "false 1 1 1")
				})
			}
		}
	}
}

func TestOnlyItemsFromBeforeTheLevelMakeAPassOwed(t *testing.T) {
	raise := func(p *part) { p.apply(&wire.Command{Level: uint32(level.Comparisons)}) }
	fresh, old := newTable(), newTable()
	raise(fresh.parts[0])
	for _, tb := range []*table{fresh, old} {
		tb.do(put(keyOf(1, 1)).as("put"))
		tb.do(remove(keyOf(1, 1)).as("remove")) // a replica may have missed that
		tb.split(100)
	}
	raise(old.parts[0])
	expect(t, OwesComparison(fresh.parts[0].state) || OwesComparison(fresh.parts[1].state), false)
	expect(t, OwesComparison(old.parts[0].state) && OwesComparison(old.parts[1].state), true)
	old.parts[0].apply(&wire.Command{Kind: &wire.Command_Compare{Compare: &wire.CompareCommand{Step: wire.CompareCommand_END, DateMs: 1}}})
	expect(t, OwesComparison(old.parts[0].state), false)
	old.merge(0)
	expect(t, OwesComparison(old.parts[0].state), true)
}

func TestADisputeOutlastsASalvageButNotItsItemsLeaving(t *testing.T) {
	for _, left := range []bool{false, true} {
		ours, theirs, key := newTable(), newTable(), keyOf(0, 0)
		ours.do(put(key, padding(1)))
		found, _ := Differences(map[string]*wire.Stretch{"ours": ours.stretch(wire.CompareCommand_LIST, nil), "theirs": theirs.stretch(wire.CompareCommand_LIST, nil)}, 1)
		p := ours.parts[0]
		logged := BeginDisputes(p.state, found, true)
		if p.state.Desc.Generation++; left {
			p.state.Desc.First = hashOf(key) + 1
		}
		expect(t, p.applyDisputes(logged), !left)
		expect(t, DisputeAt(p.disk, Place(7, hashOf(key), key)) != nil, !left)
	}
}
