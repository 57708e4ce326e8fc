package control_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/trap"
	"heatsink/internal/rpc/wire"
)

// A failingDisk is a member's folder, on which chosen calls fail. No byte of it is ever damaged.
type failingDisk struct {
	fails atomic.Pointer[func(path string) bool]
}

func (d *failingDisk) fail(which func(path string) bool) { d.fails.Store(&which) }
func (d *failingDisk) mend()                             { d.fails.Store(nil) }

func startOnFailingDisks(t *testing.T, controls int) (*rig, map[*cluster.Member]*failingDisk) {
	if err := trap.Supported(); errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	}
	disks := map[*cluster.Member]*failingDisk{}
	return start(t, cluster.Config{Controls: controls, Customize: func(m *cluster.Member) error {
		d := new(failingDisk)
		disks[m] = d
		m.Prepare = append(m.Prepare, (&trap.Trap{Files: func(path string) syscall.Errno {
			if fails := d.fails.Load(); fails != nil && strings.HasPrefix(path+"/", m.Dir+"/") && (*fails)(path) {
				return syscall.EIO
			}
			return 0
		}}).Set)
		return nil
	}}), disks
}

// tryAddingKey makes an access key.
func (r *rig) tryAddingKey(ctx context.Context) error {
	key, err := r.control.CreateAccessKey(ctx, &wire.AccessKey{Tables: []string{"*"}, Read: true})
	if err == nil {
		r.keys = append(r.keys, key.Id)
	}
	return err
}

func (r *rig) addKeyBriefly() bool {
	ctx, cancel := context.WithTimeout(r.ctx, brief)
	defer cancel()
	return r.tryAddingKey(ctx) == nil
}

func (r *rig) addKeys(n int) {
	r.t.Helper()
	for range n {
		r.must(r.tryAddingKey(r.ctx))
	}
}

// wantAllKeys checks that the catalog itself has kept them.
func (r *rig) wantAllKeys() {
	r.t.Helper()
	r.wantKeysListed()
	r.wantNothingMissed()
}

func (r *rig) wantKeysListed() {
	r.t.Helper()
	list, err := r.control.ListAccessKeys(r.ctx, &wire.Empty{})
	r.must(err)
	for _, id := range r.keys {
		if !slices.ContainsFunc(list.Keys, func(key *wire.AccessKey) bool { return key.Id == id }) {
			r.t.Fatalf("the catalog has lost the access key %s, and has %d of %d", id, len(list.Keys), len(r.keys))
		}
	}
}

// supervise restarts each process that exits, until all are ready.
func (r *rig) supervise() {
	r.t.Helper()
	r.await("ready", func() bool {
		ready := true
		for _, m := range r.controls {
			if !m.Running() {
				m.Kill()
				r.must(m.Start())
			}
			ready = ready && r.complaint(m) == ""
		}
		return ready
	})
}

// Each round fails a later call of a process's start, of its first change and of its stop: once, or as the first of several.
func TestNoFailedCallCostsTheCatalog(t *testing.T) {
	t.Parallel()
	stride := int64(23)
	if clustertest.Long() && !clustertest.Raced() {
		stride = 5 // the seed picks which fifth
	}
	for _, reboots := range []bool{false, true} {
		for _, times := range []int64{1, 4} {
			t.Run(fmt.Sprintf("reboots=%v,times=%d", reboots, times), func(t *testing.T) {
				t.Parallel()
				r, disks := startOnFailingDisks(t, 1)
				r.addKeys(3)
				first := 1 + int64(clustertest.Seed()%uint64(stride))
				for ; r.failCalls(disks[r.controls[0]], first, times, reboots); first += stride {
					r.extendPatience(0)
				}
				if first < 50 {
					t.Errorf("a round made under %d calls on its folder, so the trap must be missing most", first)
				}
			})
		}
	}
}

// failCalls plays one round, and reports whether that came as far as the first call to fail.
func (r *rig) failCalls(disk *failingDisk, first, times int64, reboots bool) bool {
	m := r.controls[0]
	if m.Kill(); reboots {
		r.must(m.LoseMark())
	}
	var calls atomic.Int64
	disk.fail(func(string) bool {
		n := calls.Add(1)
		return first <= n && n < first+times
	})
	r.t.Logf("from call %d", first)
	r.await("a change", func() bool {
		r.supervise()
		return r.addKeyBriefly()
	})
	_ = m.Stop() // a failed call may end it badly
	disk.mend()
	r.supervise()
	r.wantAllKeys()
	return calls.Load() >= first
}

func TestAFolderThatCannotBeListedIsNotTakenForEmpty(t *testing.T) {
	t.Parallel()
	r, disks := startOnFailingDisks(t, 1)
	m := r.controls[0]
	r.addKeys(3)
	r.cutPower(m)
	logs, err := filepath.Glob(filepath.Join(m.Dir, "etcd-*"))
	r.must(err)
	disks[m].fail(func(path string) bool { return strings.HasPrefix(path, logs[0]) })
	r.must(m.Start())
	r.await("it names the error", func() bool {
		complaint := r.complaint(m)
		if complaint == "" {
			t.Fatal("it serves without its catalog")
		}
		return strings.Contains(complaint, logs[0]) && strings.Contains(complaint, syscall.EIO.Error())
	})
	disks[m].mend()
	r.awaitReady(m)
	r.wantAllKeys()
}

// Two processes have the latest keys. As long as neither can read its log, the third must not found the catalog.
func TestALogThatCannotBeReadIsDoneWithoutOnlyBesideASoundMajority(t *testing.T) {
	t.Parallel()
	r, disks := startOnFailingDisks(t, 3)
	elected, others := r.elected()
	behind, unreadable := others[0], others[1]
	behind.Kill()
	r.addKeys(3)
	r.cutPower(r.controls...)
	for _, m := range []*cluster.Member{elected, unreadable} {
		segments, err := filepath.Glob(filepath.Join(m.Dir, log))
		r.must(err)
		disks[m].fail(func(path string) bool { return slices.Contains(segments, path) })
	}
	for _, m := range r.controls {
		r.must(m.Start())
	}
	if r.becomeReadyIn(8*time.Second, behind) { // longer than a process keeps trying to read
		t.Fatal("the process that is behind serves")
	}
	disks[elected].mend()
	r.awaitReady(r.controls...)
	r.wantAllKeys()
	if _, err := os.Stat(filepath.Join(r.setAside(unreadable, "damaged-*"), "member", "wal")); err != nil {
		t.Errorf("the log that stays unreadable isn't kept: %v", err)
	}
}

// After that failure etcd keeps its database locked.
func TestAStartThatFailsMidwayLeavesTheCatalogUsable(t *testing.T) {
	t.Parallel()
	r, disks := startOnFailingDisks(t, 1)
	m := r.controls[0]
	r.addKeys(3)
	m.Kill()
	var failed atomic.Bool
	disks[m].fail(func(path string) bool { return strings.HasSuffix(path, "wal/.touch") && !failed.Swap(true) })
	r.supervise()
	r.wantAllKeys()
	if !failed.Load() {
		t.Error("etcd never tried whether it may write its log")
	}
}

func TestACrashDuringAFoundingLeavesNothingThatPassesForDamage(t *testing.T) {
	t.Parallel()
	r, disks := startOnFailingDisks(t, 1)
	m := r.controls[0]
	r.addKeys(3)
	r.must(m.Stop())
	r.must(m.LoseMark())
	reached, killed := make(chan struct{}), make(chan struct{})
	disks[m].fail(func(path string) bool {
		if strings.Contains(path, "wal.tmp") { // the new database is whole, and its log not begun
			disks[m].mend()
			close(reached)
			<-killed
		}
		return false
	})
	r.must(m.Start())
	select {
	case <-reached:
	case <-r.ctx.Done():
		t.Fatal("it never began a log")
	}
	m.Kill()
	close(killed)
	r.supervise()
	r.wantAllKeys()
	if timesInWholeLog(m, "damaged") > 0 {
		t.Error("it speaks of damage")
	}
}
