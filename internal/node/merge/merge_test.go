package merge

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func neighbours() (left, right *wire.Descriptor) {
	members := func() []*wire.Member {
		return []*wire.Member{{Replica: 1, Store: 10}, {Replica: 2, Store: 20}, {Replica: 3, Store: 30}}
	}
	return &wire.Descriptor{Id: 1, Last: 99, Generation: 4, Members: members(), SplitCredit: 2},
		&wire.Descriptor{Id: 2, First: 100, Last: 199, Generation: 9, Members: members(), SplitCredit: 5}
}

func TestOnlySettledNeighboursOnTheSameStoresMayMerge(t *testing.T) {
	for name, spoil := range map[string]func(right *wire.Descriptor){
		"a gap":         func(d *wire.Descriptor) { d.First++ },
		"another store": func(d *wire.Descriptor) { d.Members[2].Store++ },
		"a learner": func(d *wire.Descriptor) {
			d.Members = append(d.Members, &wire.Member{Store: 40, Role: wire.Member_LEARNER})
		},
		"another merge": func(d *wire.Descriptor) { d.Merge = &wire.Merge{Left: d.Id} },
	} {
		left, right := neighbours()
		if spoil(right); planned(Plan(left, right, "")) != nil {
			t.Errorf("a merge was planned in spite of %s", name)
		}
	}
}

func planned(m *wire.Merge, _ error) *wire.Merge { return m }

func TestTheRightsNextChangeDecides(t *testing.T) {
	left, right := neighbours()
	m := planned(Plan(left, right, ""))
	step := func(s wire.MergeCommand_Step) *wire.MergeCommand { return &wire.MergeCommand{Step: s, Merge: m} }
	frozen := After(step(wire.MergeCommand_FREEZE), right, nil)
	older, changed, frozenForAnother := right.CloneVT(), right.CloneVT(), frozen.CloneVT()
	older.Generation--
	changed.Generation++
	frozenForAnother.Merge.LeftGeneration += 2
	for _, c := range []struct {
		right *wire.Descriptor
		want  *wire.MergeCommand
	}{
		{nil, nil},
		{older, nil},
		{right, step(wire.MergeCommand_FREEZE)},
		{frozen, step(wire.MergeCommand_COMMIT)},
		{changed, step(wire.MergeCommand_ABORT)},
		{frozenForAnother, step(wire.MergeCommand_ABORT)},
		{Ended(older), step(wire.MergeCommand_ABORT)},
	} {
		if got := Next(m, c.right); !got.EqualVT(c.want) {
			t.Errorf("with the right at %v the next step is %v, want %v", c.right, got, c.want)
		}
	}
	if Applies(step(wire.MergeCommand_FREEZE), changed) {
		t.Error("a FREEZE applies after another change")
	}

	prepared := After(step(wire.MergeCommand_PREPARE), left, nil)
	joined := After(step(wire.MergeCommand_COMMIT), prepared, frozen)
	if !joined.Replaces(Ended(frozen)) || joined.Last != right.Last || joined.SplitCredit != 8 || joined.Merge != nil {
		t.Errorf("the joined partition is %v", joined)
	}
	if Applies(step(wire.MergeCommand_ABORT), joined) {
		t.Error("an ABORT applies after the COMMIT")
	}
}
