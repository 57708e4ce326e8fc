package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/node/merge"
	"heatsink/internal/rpc/wire"
)

// merge does at once what a leader would, if the two sides are on the same nodes.
func (w *world) merge(left *group) {
	right := w.group(left.desc.Table, left.desc.Last+1)
	plan, err := merge.Plan(left.desc, right.desc, "")
	if err != nil {
		w.t.Errorf("a merge was ordered, but %v", err)
		return
	}
	left.desc = merge.After(&wire.MergeCommand{Step: wire.MergeCommand_COMMIT, Merge: plan}, left.desc, right.desc)
	left.load += right.load
	w.groups = slices.DeleteFunc(w.groups, func(g *group) bool { return g == right })
}

// scatter splits the table's first partition in eight, and has balancing spread the pieces while they are hot.
func (w *world) scatter(table *wire.Table) (pieces []*group) {
	pieces = []*group{w.group(table.Id, 0)}
	for range 3 {
		for _, g := range pieces {
			pieces = append(pieces, w.split(g))
		}
	}
	for _, g := range pieces {
		g.load = 300
	}
	w.run(30 * time.Second)
	if !slices.ContainsFunc(pieces, func(g *group) bool { return !sameMembers(g.desc, pieces[0].desc) }) {
		w.t.Fatal("no piece has moved")
	}
	return pieces
}

func (w *world) wantPartitions(name string, want int) {
	w.t.Helper()
	records := 0
	for key := range w.catalog {
		if strings.HasPrefix(key, partitionPrefix) {
			records++
		}
	}
	if known := int(w.must(w.DescribeTable(name)).Partitions); len(w.groups) != want || known != want || records != want {
		w.t.Fatalf("there are %d partitions, control knows %d and has records of %d; want %d", len(w.groups), known, records, want)
	}
}

func TestPiecesThatHaveCooledComeTogetherAndMerge(t *testing.T) {
	w := newWorld(t, 9)
	pieces := w.scatter(w.activeTable("scores", 500))
	w.run(2 * w.cfg.MergeAfter)
	w.wantPartitions("scores", 11)
	for _, g := range pieces {
		g.load = 10
	}
	w.run(w.cfg.MergeAfter - time.Second)
	w.wantPartitions("scores", 11)
	w.run(20 * time.Second)
	w.wantPartitions("scores", 4)

	sent := w.sent
	w.run(10 * time.Minute)
	if len(w.merger.surplus) > 0 || w.sent > sent+20 {
		t.Errorf("control went on to send %d commands, and still looks at %d tables", w.sent-sent, len(w.merger.surplus))
	}
}

// At no moment is the sum of the loads high, but each piece has its turn, and they might have theirs together.
func TestPiecesThatAreHotNowAndThenStayApart(t *testing.T) {
	w := newWorld(t, 9)
	pieces := w.scatter(w.activeTable("scores", 500))
	for turn := range 80 {
		for i, g := range pieces {
			if g.load = 0; i == turn%len(pieces) {
				g.load = 300
			}
		}
		w.run(w.cfg.MergeAfter / 10)
	}
	w.wantPartitions("scores", 11)
}

func TestASuccessorWaitsItsOwnTimeAndThenMerges(t *testing.T) {
	w := newWorld(t, 9)
	for _, g := range w.scatter(w.activeTable("scores", 500)) {
		g.load = 0
	}
	w.failOver()
	w.run(w.cfg.MergeAfter - time.Second)
	w.wantPartitions("scores", 11)
	w.run(20 * time.Second)
	w.wantPartitions("scores", 4)
}

func TestTagsStopMerges(t *testing.T) {
	w := newWorld(t, 3)
	table := w.must(w.CreateTable(w.clock, w.call(), 0, spec("scores", 10, partitionsTag, "3", reshapeTag, "off")))
	w.run(time.Second)
	w.split(w.group(table.Id, 0))
	w.run(2 * w.cfg.MergeAfter)
	w.wantPartitions("scores", 4)
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "scores", RemoveTags: []string{reshapeTag}}))
	w.run(2 * w.cfg.MergeAfter)
	w.wantPartitions("scores", 3)
}

func TestAnOperatorsMergeMayNotPassALimit(t *testing.T) {
	w := newWorld(t, 9)
	table := w.activeTable("scores", 500)
	second := w.group(table.Id, 0).desc.Last + 1
	for _, hash := range []uint64{0, second} {
		if _, err := w.AcceptMerge(&wire.PartitionBoundary{Table: "scores", Hash: hash}); status.Code(err) != codes.InvalidArgument {
			t.Errorf("a merge at %x: %v", hash, err)
		}
	}
	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "scores", SetTags: map[string]string{reshapeTag: "off"}}))
	w.finishMerge(signedAt("merge", 0), second)
	w.wantPartitions("scores", 3)
}

// attemptMerge does what one attempt of the call does at first.
func (w *world) attemptMerge(origin *wire.Origin, hash uint64) (done bool, _ error) {
	at := &wire.PartitionBoundary{Table: "scores", Hash: hash}
	merge, err := Once(w.Controller, w.clock, origin,
		func() (Merge, error) { return w.AcceptMerge(at) },
		func(first *wire.Decision) (Merge, error) { return MergeDecided(first, at), nil })
	if err != nil {
		return false, err
	}
	return w.StepMerge(w.clock, merge)
}

func (w *world) finishMerge(origin *wire.Origin, hash uint64) {
	w.t.Helper()
	for range 10 {
		done, err := w.attemptMerge(origin, hash)
		if wantCode(w.t, "the merge", err, codes.OK); done {
			return
		}
		w.run(time.Second)
	}
	w.t.Fatal("the merge is never done")
}

func TestNoAttemptOfAMergeUndoesALaterSplit(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("scores", 10)
	const middle = 1 << 63
	w.finishMerge(signedAt("before any split", 0), middle)
	w.split(w.groups[0])
	w.run(time.Second)
	w.finishMerge(signedAt("merge", 0), middle)
	w.split(w.groups[0])
	w.run(time.Second)
	w.failOver()
	for _, origin := range []*wire.Origin{signedAt("before any split", 0), signedAt("merge", 0), signedAt("merge", time.Minute)} {
		w.finishMerge(origin, middle)
	}
	w.run(5 * time.Second)
	w.wantPartitions("scores", 2)
}

// Its order is on its way, so it may yet be made.
func TestAMergeThatHasBegunIsNeverRejected(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("scores", 10)
	const middle = 1 << 63
	w.split(w.groups[0])
	w.run(time.Second)
	key, err := w.Keys.Create(w.call(), &wire.AccessKey{Id: "key", Tables: []string{"scores"}, Admin: true})
	wantCode(t, "making a key", err, codes.OK)
	origin := signedAt("merge", 0)
	origin.Caller = key.Id
	_, err = w.attemptMerge(origin, middle)
	wantCode(t, "the first step", err, codes.OK)
	late := w.commit()

	w.must(w.UpdateTable(w.clock, &wire.TableUpdate{Name: "scores", Billing: &wire.Billing{ReadUnits: 250, WriteUnits: 250}}))
	wantCode(t, "revoking the key", w.Keys.Revoke(w.call(), key.Id), codes.OK)
	w.commit()
	w.failOver()
	_, err = w.attemptMerge(origin, middle)
	wantCode(t, "with its key revoked and the budget raised", err, codes.Unknown)
	for _, c := range late {
		w.perform(w.host(c.Address), c.Op)
	}
	w.split(w.groups[0]) // for the new budget
	w.run(time.Second)
	w.finishMerge(origin, middle)
}

func TestANodeIsShownWhatHasReplacedItsDeadReplicas(t *testing.T) {
	w := newWorld(t, 3)
	table := w.activeTable("scores", 10)
	left := w.group(table.Id, 0)
	dead := w.split(left).desc
	report := func(r *wire.NodeReport) []uint64 {
		h := w.hosts[0]
		h.collected, r.Node = nil, h.id
		w.Report(w.clock, r)
		w.round()
		return h.collected
	}
	w.run(time.Second)
	if told := report(&wire.NodeReport{Tombstones: []*wire.Descriptor{dead}}); told != nil {
		t.Errorf("a tombstone of a live partition brought %x", told)
	}
	w.run(2 * w.cfg.MergeAfter)
	for _, r := range []*wire.NodeReport{{Tombstones: []*wire.Descriptor{dead}}, {Leaderless: []*wire.PartitionStatus{{Route: &wire.Route{Desc: dead}}}}} {
		if told := report(r); !slices.Equal(told, []uint64{left.desc.Id}) {
			t.Errorf("%v brought %x", r, told)
		}
	}
}

// The asker may be half of its own partition's majority, so it can't wait until the node that is down has been replaced.
func TestANodeHearsWhatBecameOfAPieceThoughThatIsUnhealthy(t *testing.T) {
	w := newWorld(t, 3)
	table := w.activeTable("scores", 10)
	piece := w.split(w.group(table.Id, 0)).desc
	w.run(time.Second)
	w.hosts[2].down = true
	w.run(2 * time.Second)
	h := w.hosts[0]
	for id, want := range map[uint64][]uint64{0: {piece.Id}, piece.Id + 1: nil} { // a real tombstone's answer does wait
		h.collected = nil
		asked := &wire.Descriptor{Table: table.Id, Id: id, First: piece.First, Generation: piece.Generation - 1}
		w.Report(w.clock, &wire.NodeReport{Node: h.id, Tombstones: []*wire.Descriptor{asked}})
		if w.round(); !slices.Equal(h.collected, want) {
			t.Errorf("%v brought %x", asked, h.collected)
		}
	}
}
