package shard

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// A write is logged, and an outage keeps it from taking effect. Its ID must last ten minutes from when it does.
func TestAnIDLastsFromWhenItsWriteTakesEffect(t *testing.T) {
	// In this outage the nodes think each other well, so the leader goes on proposing, and its followers log it all.
	loseAnswers := func(st *stage) {
		st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "a" && hasType(m, raftpb.MsgAppResp) }
	}
	outages := map[string]func(st *stage, last func()){
		"the leader is cut off from frozen followers": func(st *stage, last func()) {
			st.drop = func(string, string, *wire.PeerMessage) bool { return true }
			st.run(0)
			st.sever("a", "b", "c")
			last()
			st.heal("a", "b", "c")
		},
		"every disk stalls": func(st *stage, last func()) {
			for _, a := range st.actors {
				a.stuck = true
			}
			last()
			for _, name := range st.names {
				st.actors[name].unstick()
			}
		},
		"a new leader commits it": func(st *stage, last func()) { loseAnswers(st); last(); st.kill("a") },
		"every node restarts": func(st *stage, last func()) {
			loseAnswers(st)
			last()
			for _, name := range st.names {
				st.restart(name, nil)
			}
			st.answerFromControl(1)
		},
		"a split follows it": func(st *stage, last func()) {
			loseAnswers(st)
			last()
			st.order(1, splitOp())
			st.run(0)
			st.heal("a", "b", "c")
		},
	}
	for name, outage := range outages {
		for _, length := range []time.Duration{9 * time.Minute, time.Hour} {
			t.Run(fmt.Sprint(name, " for ", length), func(t *testing.T) {
				t.Parallel()
				st := newStage(t, "a", "b", "c")
				write := st.increment(1)
				st.send("a", write)
				outage(st, func() {
					st.run(length)
					st.send("a", st.increment(2))
					st.run(0)
				})
				st.drop = nil
				st.run(2 * time.Second)
				st.wantCount(1, 1)
				st.run(10*time.Minute - 10*time.Second)
				st.do(st.increment(2))
				st.do(write)
				st.wantCount(1, 1)
			})
		}
	}
}

func TestAnIDDoesNotAgeWhileItsLeaderHasNoMajority(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	write := st.increment(1)
	st.do(write) // the client never hears
	st.sever("b", "a", "c")
	st.sever("c", "a")
	st.run(time.Hour)
	st.heal("a", "b", "c")
	st.do(st.increment(2))
	st.do(write)
	st.wantCount(1, 1)
}
