package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// yieldOnB cuts b off, splits its partition, and brings it back to where only the new piece has a majority.
// Its process runs throughout, so whatever it had under way as the leader is still under way when it yields.
func (st *stage) yieldOnB() {
	st.t.Helper()
	st.sever("b", "a", "c", "d")
	st.run(time.Second)
	st.admin(100, splitOp())
	st.run(time.Second)
	st.admin(1, st.moveOp("a", "d"))
	st.run(time.Second)
	st.kill("c")
	st.kill("d")
	st.heal("b", "a")
	if !st.runUntil(10*time.Second, func() bool { return st.actors["b"].shard.Stats().Yields > 0 }) {
		st.t.Fatal("b should have given up its data")
	}
}

func TestAReadThatOutlivesItsReplicasDataDoesNotEndTheProcess(t *testing.T) {
	if knownbug.Fails(t, "H5") {
		return
	}
	defer func() {
		if p := recover(); p != nil {
			t.Fatalf("b's process ends: %v", p)
		}
	}()
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.handOver(1, "b")
	b := st.actors["b"]
	b.holdsJob = func(*Job) bool { return true } // its disk is slow to read
	read := st.send("b", get(2))
	if st.run(10 * time.Millisecond); len(b.jobs) != 1 {
		t.Fatalf("%d jobs are under way", len(b.jobs))
	}
	job := b.jobs[0]
	b.holdsJob, b.jobs = nil, nil
	st.yieldOnB()

	b.do(func() { b.runJob(job); b.shard.JobDone(st.now, job) })
	if st.run(time.Second); read.reply.GetStatus() != wire.Reply_MISADDRESSED {
		t.Fatalf("the read got %v", read.reply)
	}
}
