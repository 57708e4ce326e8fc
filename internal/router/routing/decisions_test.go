package routing

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	done    = wire.Reply_DONE
	refused = wire.Reply_REFUSED
	unknown = wire.Reply_UNKNOWN
	ms      = time.Millisecond
)

var (
	low, high  = keyspace.Range{First: 0, Last: 99}, keyspace.Range{First: 100, Last: keyspace.All.Last}
	overBudget = &wire.Reply{Status: refused, Refusal: wire.Refusal_TABLE_BUDGET}
)

// route describes a partition that its first member leads.
func route(id uint64, r keyspace.Range, generation uint64, members ...string) *wire.Route {
	desc := &wire.Descriptor{Id: id, First: r.First, Last: r.Last, Generation: generation}
	for _, address := range members {
		desc.Members = append(desc.Members, &wire.Member{Replica: uint64(address[0]), Address: address})
	}
	return &wire.Route{Desc: desc, Leader: desc.Members[0].Replica, Term: 1}
}

func TestOutcomeTellsTheTruth(t *testing.T) {
	fromTheFuture := &wire.Reply{Status: 99}
	ends := []*wire.Reply{{Status: done}, unsent, unanswered, noTable, busy, unreachable, overBudget, fromTheFuture}
	rapid.Check(t, func(t *rapid.T) {
		o := outcome{write: rapid.Bool().Draw(t, "write")}
		var answer *wire.Reply
		mayApply := false
		for _, end := range rapid.SliceOf(rapid.SampledFrom(ends)).Draw(t, "tries") {
			mayApply = mayApply || o.write && (end == unanswered || end == fromTheFuture)
			if answer, _ = o.after(end); answer != nil {
				break
			}
		}
		if answer == nil {
			answer = o.instead(unreachable)
		}
		allowed := []wire.Reply_Status{done, refused, wire.Reply_NO_TABLE}
		if mayApply {
			allowed = []wire.Reply_Status{done, unknown}
		}
		if !slices.Contains(allowed, answer.Status) {
			t.Fatalf("answered %v; may have applied: %v", answer, mayApply)
		}
	})
}

func TestHotKeysLeaveRoomInTheRouter(t *testing.T) {
	var c capacity
	for _, heat := range []float32{5, 0} {
		if !c.enter(1, heat) {
			t.Fatalf("hotter keys left no room for heat %v", heat)
		}
		for c.enter(1, heat) {
		}
	}
	if taken := c.taken; taken > places+1 {
		t.Fatalf("%d places taken", taken)
	}
}

func TestRoutesEndTheSameInAnyOrder(t *testing.T) {
	middle, top := keyspace.Range{First: 100, Last: 199}, keyspace.Range{First: 200, Last: keyspace.All.Last}
	elected := route(3, top, 3, "b", "a")
	elected.Term = 4
	newest := []*wire.Route{route(1, low, 2, "a"), route(2, middle, 3, "a"), elected}
	history := append([]*wire.Route{route(1, keyspace.All, 1, "a"), route(2, high, 2, "a"), route(3, top, 3, "a", "b")}, newest...)
	rapid.Check(t, func(t *rapid.T) {
		r := newRoutes(func(address string) *node { return &node{address: address} })
		for _, route := range rapid.Permutation(history).Draw(t, "heard") {
			r.learn(route)
		}
		var got []*wire.Route
		for _, to := range r.Overlapping(keyspace.All) {
			got = append(got, to.route)
		}
		if !slices.Equal(got, newest) {
			t.Fatalf("believes %v", got)
		}
	})
}
