package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// neighbours is what node a, which holds replica 1, knows of the others.
type neighbours struct {
	stores map[string]uint64 // where a node has been heard from
	lost   []uint64
}

func (neighbours) Self() *wire.Identity                 { return &wire.Identity{Address: "a", Store: 1} }
func (n neighbours) Peer(address string) Peer           { return Peer{Store: n.stores[address]} }
func (neighbours) Lease(string) (uint64, time.Duration) { return 0, 0 }
func (n neighbours) Lost(store uint64) bool             { return slices.Contains(n.lost, store) }

// voters returns a descriptor in which replica 1 is on store 1 at node a, 2 on 2 at b, and so on.
func voters(generation uint64, replicas ...uint64) *wire.Descriptor {
	desc := &wire.Descriptor{Generation: generation}
	for _, id := range replicas {
		desc.Members = append(desc.Members, &wire.Member{Replica: id, Store: id, Address: string(rune('a' + id - 1))})
	}
	return desc
}

func holdsAll(position) bool { return true }

func wantWait(t *testing.T, v *recovery, desc *wire.Descriptor, text string) {
	t.Helper()
	if _, ok := v.conclude(desc, holdsAll); ok || !v.blocks() || !strings.Contains(v.wait(desc).For, text) {
		t.Fatalf("it waits for %q, want %q", v.wait(desc).For, text)
	}
}

func wantTerm(t *testing.T, v *recovery, desc *wire.Descriptor, holds func(position) bool, want uint64) {
	t.Helper()
	if term, _ := v.conclude(desc, holds); term != want || v.blocks() {
		t.Fatalf("it moves to term %d, want %d; it waits for %q", term, want, v.wait(desc).For)
	}
}

func TestRecoveryTakesTheHighestTermAndTheBestLogOfAllVoters(t *testing.T) {
	desc, v := voters(1, 1, 2, 3), newRecovery(1, neighbours{}, 1)
	wantWait(t, v, desc, "word from b and c")
	v.record(desc, 2, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 7, LastTerm: 4, LastIndex: 90}, false)
	wantWait(t, v, desc, "word from c")
	v.record(desc, 3, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 5, LastTerm: 5, LastIndex: 20}, false)
	wantTerm(t, v, desc, holdsAll, 7)

	if v.mayVoteIn(7) || !v.mayVoteIn(8) {
		t.Error("it must vote in term 8, and not in term 7")
	}
	if floor := v.floor(desc); floor != (position{5, 20}) {
		t.Errorf("the floor is %v", floor)
	}
	if v.endsAt(desc, position{5, 20}) || !v.endsAt(desc, position{7, 21}) {
		t.Error("it must end with an entry of the spent term, and no sooner")
	}

	v.record(desc, 3, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 5, LastTerm: 5, LastIndex: 18}, false)
	if floor := v.floor(desc); floor != (position{5, 18}) || v.blocks() {
		t.Errorf("after c lost two entries in a power cut, the floor is %v", floor)
	}
}

func TestRecoveryDeposesOnlyALeaderThatOverratesTheReplica(t *testing.T) {
	for held, want := range map[position]uint64{{5, 20}: 5, {4, 20}: 6} {
		desc, v := voters(1, 1, 2, 3), newRecovery(1, neighbours{}, 1)
		v.record(desc, 2, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 5, Leading: true, MatchTerm: 5, MatchIndex: 20}, false)
		v.record(desc, 3, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 5}, false)
		wantTerm(t, v, desc, func(entry position) bool { return entry == held }, want)
	}
}

func TestANewerDescriptorReopensRecovery(t *testing.T) {
	old, moved, v := voters(1, 1, 2, 3), voters(2, 1, 2, 4), newRecovery(1, neighbours{}, 1)
	v.record(old, 2, &wire.RecoveryResponse{Desc: old, Vouches: true, Term: 2}, false)
	v.record(old, 3, &wire.RecoveryResponse{Desc: old, Vouches: true, Term: 2}, false)
	wantTerm(t, v, old, holdsAll, 2)
	v.record(old, 2, &wire.RecoveryResponse{Desc: moved, Vouches: true, Term: 3}, false)
	wantWait(t, v, v.heard, "word from d")
	if v.heeds(4) {
		t.Error("d is heeded before it has answered")
	}
}

func TestRecoveryWhenOtherDisksAreGone(t *testing.T) {
	desc := voters(1, 1, 2, 3)
	recoverWith := func(n neighbours, responses map[uint64]*wire.RecoveryResponse) *recovery {
		v := newRecovery(1, n, 1)
		for from, response := range responses {
			v.record(desc, from, response, false)
		}
		return v
	}
	informed := &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 2}

	v := recoverWith(neighbours{lost: []uint64{3}}, map[uint64]*wire.RecoveryResponse{2: informed})
	wantWait(t, v, desc, "word from control")
	v.recordControl(desc, true)
	wantTerm(t, v, desc, holdsAll, 2)

	v = recoverWith(neighbours{stores: map[string]uint64{"c": 33}}, map[uint64]*wire.RecoveryResponse{2: informed, 3: {}})
	wantWait(t, v, desc, "word from control")
	v.recordControl(desc, true)
	wantTerm(t, v, desc, holdsAll, 2)

	v = recoverWith(neighbours{stores: map[string]uint64{"b": 22, "c": 33}}, map[uint64]*wire.RecoveryResponse{2: {}, 3: {}})
	v.recordControl(desc, true)
	wantWait(t, v, desc, "voters that have replaced")
}

func TestAVoterThatIsStillAskingVouchesForNobody(t *testing.T) {
	desc, v := voters(1, 1, 2, 3), newRecovery(1, neighbours{}, 1)
	v.record(desc, 2, &wire.RecoveryResponse{Desc: desc, Term: 2}, false)
	v.record(desc, 3, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 2}, false)
	wantWait(t, v, desc, "word from control")
	v.record(desc, 2, &wire.RecoveryResponse{Desc: desc, Vouches: true, Term: 2}, false)
	wantTerm(t, v, desc, holdsAll, 2)
}
