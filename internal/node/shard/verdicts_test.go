package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

func (st *stage) claims(name string, full bool) []*wire.ExpiryClaim {
	report := &wire.NodeReport{Full: full}
	st.actors[name].shard.Report(st.now, report)
	return report.Expiry
}

// withTimeToLive returns a stage whose counters are due as soon as they are written.
func withTimeToLive(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.TtlAttribute = settings.Version+1, "n"
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(time.Second)
	return st
}

// judgeClaims is a report from one node, and control's answer.
func (st *stage) judgeClaims(name string, disowned bool) {
	a := st.actors[name]
	for _, claim := range st.claims(name, false) {
		verdict := &wire.SettingsVerdict{Digest: claim.Digest, Disowned: disowned}
		op := &wire.AdminOp{Table: claim.Table, Kind: &wire.AdminOp_JudgeSettings{JudgeSettings: verdict}}
		a.do(func() { a.shard.Admin(st.now, op, func(*wire.AdminResult) {}) })
	}
	st.run(time.Second)
}

func TestAFollowerReportsItsTimeToLiveOnceAndAgainInFull(t *testing.T) {
	st := withTimeToLive(t)
	st.admin(1, splitOp())
	st.run(time.Second)
	for i, step := range []struct {
		full bool
		want int
	}{{false, 1}, {false, 0}, {true, 1}, {false, 0}} {
		st.do(st.increment(1))
		if claims := st.claims("b", step.full); len(claims) != step.want || step.want > 0 && claims[0].TtlAttribute != "n" {
			t.Errorf("report %d has %v", i+1, claims)
		}
	}
}

func TestALeaderThatMissedAVerdictGetsItAgainAndKeepsIt(t *testing.T) {
	st := withTimeToLive(t)
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetVerdict() != nil }
	for range 3 {
		st.judgeClaims("c", true)
	}
	st.drop = nil
	st.judgeClaims("c", true)
	for _, name := range []string{"a", "b"} {
		st.restart(name, nil)
		st.run(10 * time.Second)
	}
	st.kill("c")
	st.run(10 * time.Second)
	st.do(st.increment(1))
	st.run(30 * time.Second)
	st.wantCount(1, 1)
}

func TestAFollowerPassesOnThatAVerdictIsTakenBack(t *testing.T) {
	st := withTimeToLive(t)
	st.judgeClaims("c", true)
	st.do(st.increment(1))
	st.judgeClaims("c", false)
	st.run(30 * time.Second)
	st.wantCount(1, 0)
	st.claims("c", false)
	if claims := st.claims("c", false); len(claims) > 0 {
		t.Errorf("it goes on reporting %v", claims)
	}
}

func TestALeaderThatMissedTheTakingBackOfAVerdictHearsOfItAgain(t *testing.T) {
	if knownbug.Fails(t, "D23") {
		return
	}
	st := missATakingBack(t)
	for range 3 {
		st.judgeClaims("b", false)
		st.judgeClaims("c", false)
	}
	st.run(30 * time.Second)
	st.wantCount(1, 0)
}

func TestALeaderThatMissedTheTakingBackOfAVerdictExpiresOnceItReachesControl(t *testing.T) {
	st := missATakingBack(t)
	st.judgeClaims("a", false)
	st.run(30 * time.Second)
	st.wantCount(1, 0)
}

// missATakingBack returns a stage with an item that is due, and a leader that alone still takes its settings for disowned.
func missATakingBack(t *testing.T) *stage {
	st := withTimeToLive(t)
	st.judgeClaims("c", true)
	st.do(st.increment(1))
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetVerdict() != nil }
	for range 2 { // it reports a verdict that it has taken once more
		st.judgeClaims("b", false)
		st.judgeClaims("c", false)
	}
	st.drop = nil
	st.wantCount(1, 1)
	return st
}
