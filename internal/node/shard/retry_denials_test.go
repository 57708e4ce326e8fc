package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// No router hears that the client has hung up, as behind some proxies. So only the leader's word stands in the earlier attempt's way.
func TestADenialBindsEveryLaterLeader(t *testing.T) {
	const hash, signedMs = 200, 1_800_000_000_000
	events := map[string]func(*stage){
		"nothing":    func(*stage) {},
		"a failover": func(st *stage) { st.kill("a") },
		"a restart of all": func(st *stage) {
			for _, name := range []string{"a", "b", "c"} {
				st.kill(name)
			}
			for _, name := range []string{"a", "b", "c"} {
				st.resume(name)
			}
		},
		"a move": func(st *stage) {
			st.admin(hash, st.moveOp("a", "d"))
			st.wantSettled(hash, "b", "c", "d")
		},
		"a split, and a handover": func(st *stage) {
			st.admin(150, splitOp())
			st.run(time.Second)
			st.handOver(hash, "b")
		},
		"a merge into another leader's partition": func(st *stage) {
			st.handOver(1, "b")
			st.order(1, mergeOp())
			st.run(5 * time.Second)
			st.wantMerged("a", "b", "c")
		},
		"another table's storm": func(st *stage) {
			for i := range uint64(2 * unseenPerGeneration) {
				st.actors["a"].shard.server.unseen.note(st.now, i, [16]byte{}, wire.Throttle{})
			}
		},
	}
	// Each makes the nth attempt, which is sent so long after its client made it.
	signs := map[string]func(write *wire.Request, n uint32, age time.Duration){
		"its age": func(w *wire.Request, n uint32, age time.Duration) {
			w.UnreadMs, w.SignedMs = uint32(age.Milliseconds()), signedMs+1000*int64(n%2) // the first and the third are both dated after the second
		},
		"its count": func(w *wire.Request, n uint32, _ time.Duration) { w.Attempt = n },
		"its date":  func(w *wire.Request, n uint32, _ time.Duration) { w.SignedMs += 1000 * int64(n) },
		"its count, though its SDK's clock goes back": func(w *wire.Request, n uint32, _ time.Duration) {
			w.Attempt, w.SignedMs = n, signedMs-1000*int64(n)
		},
		"its count, though its client's clock is set back by minutes": func(w *wire.Request, n uint32, _ time.Duration) {
			w.Attempt, w.SignedMs = n, signedMs-100_000*int64(n)
		},
	}
	for event, meanwhile := range events {
		for sign, mark := range signs {
			t.Run(event+"/known by "+sign, func(t *testing.T) {
				st := newSplitStage(t, "a", "b", "c", "d")
				write, other, began := st.increment(hash), st.increment(hash), st.now
				attempt := func(of *wire.Request, n uint32, age time.Duration) *wire.Request {
					w := of.CloneVT()
					w.SignedMs = signedMs
					mark(w, n, age)
					return w
				}
				st.run(300 * time.Millisecond)
				st.wantFinding("a", attempt(write, 2, 0), wire.Unseen)
				meanwhile(st)
				st.run(5 * time.Second)

				if reply := st.ask(st.leader(hash), attempt(write, 1, st.now-began)); reply.Refusal != wire.Refusal_BUSY {
					t.Fatalf("the attempt that was given up got %v", reply)
				}
				st.wantCount(hash, 1)
				st.ask(st.leader(hash), attempt(other, 1, st.now-began))
				st.wantCount(hash, 2)
				st.ask(st.leader(hash), attempt(write, 3, 0))
				st.wantCount(hash, 3)
			})
		}
	}
}

func TestARetryDoesNotWaitForDisksThatCannotRecordItsDenial(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	for _, limit := range []time.Duration{silenceLimit + diskPatience + proofGap, time.Millisecond} {
		began := st.now
		if st.wantFinding("a", st.increment(1), wire.Unrecorded); st.now-began > limit {
			t.Errorf("it waited %v", st.now-began)
		}
	}
	st.actors["b"].unstick()
	st.run(time.Millisecond)
	st.wantFinding("a", st.increment(1), wire.Unseen)
}

func TestAnAttemptOfTheThrottledOnesSecondIsServedOnlyIfItIsSurelyLater(t *testing.T) {
	try := func(call string, count byte) uint32 { return uint32(wire.NewSDKTry([]byte(call), count)) }
	for name, c := range map[string]struct {
		throttled, next uint32
		laterMs         int64
		failover        bool
		want            wire.Refusal
	}{
		"alike":                     {want: wire.Refusal_TABLE_BUDGET},
		"alike, at the next leader": {failover: true, want: wire.Refusal_BUSY},
		"signed a second later":     {laterMs: 1000},
		"its SDK's next attempt":    {throttled: try("a", 1), next: try("a", 2)},
		"its SDK's last attempt":    {throttled: try("a", 2), next: try("a", 1), want: wire.Refusal_TABLE_BUDGET},
		"of another call":           {throttled: try("a", 1), next: try("b", 2), want: wire.Refusal_TABLE_BUDGET},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.do(st.increment(1))
			write := st.increment(1)
			write.SignedMs = 1_800_000_000_000
			st.ask("a", &wire.Request{
				Table: write.Table, Hash: write.Hash, Kind: wire.Request_INQUIRY, Body: wire.AppendInquired(nil, write),
				Attempts: []uint64{uint64(wire.AttemptOf(write))}, SdkTries: []uint32{c.throttled}, Grounds: []wire.Refusal{wire.Refusal_TABLE_BUDGET}, Leasts: []uint32{7},
			})
			if c.failover {
				st.kill("a")
			}
			st.run(5 * time.Second)
			write.SignedMs, write.SdkTry = write.SignedMs+c.laterMs, c.next
			if reply := st.ask(st.leader(1), write); reply.Refusal != c.want || c.want == 0 && reply.Status != wire.Reply_DONE || c.want.OverALimit() && reply.Least != 7 {
				t.Errorf("got %v, want %v", reply, c.want)
			}
		})
	}
}

// Under an application's own ID, an attempt that was held up while its clock was set back has the same bytes as a further retry, which must be served.
func TestUnderAnOwnIDALaterDateIsServedAfterADenialAndAppliesOnce(t *testing.T) {
	for name, count := range map[string]uint32{"a header": 0, "a token": 1 + wire.CountMayRestart} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.do(st.increment(1))
			later := st.increment(1)
			throttled := later.CloneVT()
			later.SignedMs, later.Attempt, throttled.SignedMs = 1_800_000_005_000, count, 1_800_000_000_000
			if count != 0 {
				throttled.Attempt = count + 1
			}
			st.wantFinding("a", throttled, wire.Unseen)
			st.run(time.Second)
			for range 2 {
				st.ask("a", later.CloneVT())
				st.wantCount(1, 2)
			}
		})
	}
}

func TestNoAttemptFollowsTwoCallsThatWereThrottledInItsSecond(t *testing.T) {
	var u unseenIDs
	for _, call := range []string{"a", "b"} {
		u.note(time.Second, 1, [16]byte{}, wire.Throttle{Attempt: wire.NewAttempt(9, 0), Try: wire.NewSDKTry([]byte(call), 1)})
	}
	for _, call := range []string{"a", "b"} {
		if d, _ := u.find(fingerprint(1, [16]byte{})); d.Place(&wire.Request{SignedMs: 9000, SdkTry: uint32(wire.NewSDKTry([]byte(call), 2))}, false) != wire.Tied {
			t.Errorf("call %s's second attempt may have been made before the other call", call)
		}
	}
}
