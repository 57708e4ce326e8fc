package control_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/trap"
	"heatsink/internal/rpc/wire"
)

// complaint returns what the member's /readyz says, or "" if it is ready.
func (r *rig) complaint(m *cluster.Member) string {
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	if _, err := m.Get(ctx, "/readyz"); err != nil {
		return err.Error()
	}
	return ""
}

// becomeReadyIn reports whether all the members become ready in that time.
func (r *rig) becomeReadyIn(limit time.Duration, members ...*cluster.Member) bool {
	ctx, cancel := context.WithTimeout(r.ctx, limit)
	defer cancel()
	return !slices.ContainsFunc(members, func(m *cluster.Member) bool { return m.WaitReady(ctx) != nil })
}

func timesInWholeLog(m *cluster.Member, text string) int {
	return strings.Count(m.LogTail(1<<20), text)
}

// catchNextFounder returns whichever member next founds the catalog, as soon as it says so, and the others.
func (r *rig) catchNextFounder(start func()) (founder *cluster.Member, others []*cluster.Member) {
	const founding = "founding the cluster"
	before := map[*cluster.Member]int{}
	for _, m := range r.controls {
		before[m] = timesInWholeLog(m, founding)
	}
	for start(); r.ctx.Err() == nil; time.Sleep(200 * time.Microsecond) {
		for i, m := range r.controls {
			if timesInWholeLog(m, founding) > before[m] {
				return m, slices.Delete(slices.Clone(r.controls), i, i+1)
			}
		}
	}
	r.t.Fatal("nobody founded the catalog")
	return nil, nil
}

// After a power cut, the process that founds the catalog anew freezes before anybody has joined it.
// The other two wait for it, and the operator does as they advise. No disk is ever old, empty or damaged.
func (r *rig) pauseAFounderAndDoWithoutIt() (founder *cluster.Member, others []*cluster.Member) {
	r.create()
	r.wantAllTables()
	time.Sleep(brief / 4) // so that the logs are equal, and the first address founds
	r.cutPower(r.controls...)
	founder, others = r.catchNextFounder(func() {
		for _, m := range r.controls {
			r.must(m.Start())
		}
	})
	founder.Pause()
	r.followAdvice(others[0])
	r.awaitReady(others...)
	return founder, others
}

func TestAFounderThatWasDoneWithoutRejoinsWhenItWakes(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	founder, _ := r.pauseAFounderAndDoWithoutIt()
	r.create()
	founder.Resume()
	if !r.becomeReadyIn(20*time.Second, founder) {
		t.Fatalf("20 s after it woke, beside two that serve, %s says: %s", founder.Name, r.complaint(founder))
	}
	r.wantAllTables()
}

func TestAFounderThatWasDoneWithoutUndoesNoChange(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	_, err := r.control.CreateAccessKey(r.ctx, &wire.AccessKey{Tables: []string{"*"}, Admin: true})
	r.must(err)
	founder, others := r.pauseAFounderAndDoWithoutIt()
	r.create()
	revoked := r.Manifest().AccessKey
	_, err = r.control.RevokeAccessKey(r.ctx, &wire.AccessKeyId{Id: revoked})
	r.must(err)
	r.wantAllTables()

	founder.Resume()
	r.becomeReadyIn(5*time.Second, founder) // it has had its chance
	r.must(others[0].Reboot())              // on its own disk, with the other two up
	if !r.becomeReadyIn(30*time.Second, r.controls...) {
		t.Errorf("not all are ready: %q, %q, %q", r.complaint(founder), r.complaint(others[0]), r.complaint(others[1]))
	}

	keys, err := r.control.ListAccessKeys(r.ctx, &wire.Empty{})
	r.must(err)
	if slices.ContainsFunc(keys.Keys, func(key *wire.AccessKey) bool { return key.Id == revoked }) {
		t.Errorf("the revoked key %s is valid again", revoked)
	}
	r.wantAllTables()
}

// The power comes and goes. Twice, one process founds the catalog and dies before anybody has joined it, which raises the term of its log
// and nothing else. The operator has the other two do without it. It is switched on again only after the next power cut.
func TestALogThatWasDoneWithoutNeverOutranksLaterChanges(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	var founder *cluster.Member
	var others []*cluster.Member
	startAll := func() {
		for _, m := range r.controls {
			r.must(m.Start())
		}
	}
	for range 2 {
		r.cutPower(r.controls...)
		founder, others = r.catchNextFounder(startAll)
		cluster.Each(others, (*cluster.Member).Pause)
		r.await("it has founded", func() bool { return strings.Contains(r.complaint(founder), "waiting for more") })
	}
	r.cutPower(r.controls...)
	r.must(errors.Join(others[0].Start(), others[1].Start()))
	r.followAdvice(others[0])
	r.create()
	r.wantAllTables()

	r.cutPower(others...)
	startAll()
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

// The founder wakes beside a process whose disk has been replaced. Those two are a majority, and know nothing of the later changes.
func TestAFounderThatWasDoneWithoutAdmitsNoEmptyDisk(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	founder, others := r.pauseAFounderAndDoWithoutIt()
	r.create()
	cluster.Each(others, (*cluster.Member).Kill)
	founder.Resume()
	r.must(errors.Join(others[0].Wipe(), others[0].Start()))
	time.Sleep(brief)
	r.wantNoAnswer()
	r.must(others[1].Start())
	r.wantAllTables()
}

// Two processes found the catalog twice without the third. Then one of them is switched off, and the other's disk is replaced, so
// nobody who is up has heard of those foundings. No disk is ever an old copy, and no table is made that they could lack.
func TestAFoundingThatNobodyRemembersNeverOutranksLaterChanges(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	time.Sleep(brief / 4) // so that all three have it
	away, emptied, late := r.controls[0], r.controls[1], r.controls[2]
	for range 2 {
		r.cutPower(r.controls...)
		r.must(errors.Join(away.Start(), emptied.Start()))
		r.followAdvice(away)
		r.awaitReady(away, emptied)
	}
	r.cutPower(r.controls...)
	r.must(errors.Join(emptied.Wipe(), emptied.Start(), late.Start()))
	r.followAdvice(late)
	r.create()

	r.cutPower(r.controls...)
	for _, m := range r.controls {
		r.must(m.Start())
	}
	r.wantAllTables()
}

// The same, but the last founder's clock is a day behind. The disks are then just as if the forgotten founding had come last, and one
// of them were an old copy, so no rule can prefer the later changes. They are set aside, though, and an operator can go back to them.
func TestChangesThatLoseToAForgottenFoundingAreKept(t *testing.T) {
	e2etest.NeedTraps(t)
	t.Parallel()
	binary, clocks := filepath.Join(t.TempDir(), "heatsink"), new(trap.Trap)
	if err := trap.WithoutVDSO(clustertest.Binary(t), binary); err != nil {
		t.Fatal(err)
	}
	r := start(t, cluster.Config{Controls: 3, Binary: binary, Customize: func(m *cluster.Member) error {
		m.Prepare = append(m.Prepare, clocks.Set)
		return nil
	}})
	r.create()
	r.wantAllTables()
	time.Sleep(brief / 4) // so that all three have it
	away, emptied, late := r.controls[0], r.controls[1], r.controls[2]
	for range 2 {
		r.cutPower(r.controls...)
		r.must(errors.Join(away.Start(), emptied.Start()))
		r.followAdvice(away)
		r.awaitReady(away, emptied)
	}
	r.cutPower(r.controls...)
	clocks.SetClock(-24 * time.Hour)
	r.must(errors.Join(emptied.Wipe(), emptied.Start(), late.Start()))
	r.followAdvice(late)
	r.create()

	r.cutPower(r.controls...)
	clocks.SetClock(0)
	r.extendPatience(0)
	for _, m := range r.controls {
		r.must(m.Start())
	}
	r.awaitReady(r.controls...)
	r.goBackTo(r.setAside(late, "overruled-*"))
	r.wantAllTables()
}
