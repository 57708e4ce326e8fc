package shard

import (
	"testing"

	"heatsink/internal/data/expr"
	"heatsink/internal/rpc/wire"
)

// The router was paused before it could record the false condition. Meanwhile its lock was given up, and a late copy of its PREPARE took another.
func TestTheStepThatRecordsAFailureCommitsNoWrite(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	prepare := st.writeWith(func(w *wire.Write) { w.Condition = expr.New(expr.Exists, expr.Attr("n")).Compile() })
	prepare.Units, prepare.Step = 2, &wire.Step{Role: wire.Step_PREPARE, Attempt: 7, Anchor: &wire.Party{Table: testTable + 1}}
	finish := func(step *wire.Step) {
		st.do(&wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_WRITE, Key: testKey, Step: step})
	}
	var first wire.StepResult
	if must(first.UnmarshalVT(st.do(prepare.CloneVT()).Body)); !first.InLock {
		t.Fatalf("the story needs the condition to fail: %v", &first)
	}
	finish(&wire.Step{Role: wire.Step_ABORT, Attempt: 7})
	st.do(st.increment(1))
	st.do(prepare.CloneVT())
	finish(&wire.Step{Role: wire.Step_ABORT, Attempt: 7, Reasons: wire.Reasons{byte(wire.WriteResult_CONDITION_FAILED)}})
	st.wantCount(1, 1)
}
