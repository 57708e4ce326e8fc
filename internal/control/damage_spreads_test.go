package control_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/rpc/wire"
)

// One bit flips in one process's database. Then the machines are rebooted one at a time, each once
// the last is ready again, and the elected one last. Two good copies existed when that began.
func TestOneCorruptCopyDoesNotSpreadInARollingReboot(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	// As in any cluster of some age, the log no longer begins at its first entry, so whoever joins is sent the database.
	r.cutPower(r.controls...)
	for _, m := range r.controls {
		r.must(m.Start())
	}
	r.awaitReady(r.controls...)
	r.wantAllTables()

	elected, others := r.elected()
	r.damage(elected, database)
	for _, m := range append(others, elected) {
		r.must(m.Reboot())
		ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
		defer cancel()
		if err := m.WaitReady(ctx); err != nil {
			for _, m := range r.controls {
				_, why := m.Get(r.ctx, "/readyz")
				t.Logf("%s: %v", m.Name, why)
			}
			t.Fatal(err)
		}
	}
	r.wantAllTables()
}

// TestTheOnlyCopyIsNotReplacedByAnEmptyCatalog, but with three processes.
func TestTheOnlyCopyAmongThreeIsNotReplacedByAnEmptyCatalog(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	holder := slices.MaxFunc(r.controls, func(a, b *cluster.Member) int { return strings.Compare(a.Address, b.Address) })
	r.damage(holder, log)
	cluster.Each(r.controls, (*cluster.Member).Kill)
	only, err := filepath.Glob(filepath.Join(holder.Dir, database))
	r.must(err)
	for _, m := range r.controls {
		if m != holder {
			r.must(m.Wipe())
		}
		r.must(m.Start())
	}

	ctx, cancel := context.WithTimeout(r.ctx, 10*time.Second)
	defer cancel()
	if list, err := r.control.ListTables(ctx, &wire.ListTablesRequest{}); err == nil && len(list.Tables) == 0 {
		t.Error("control serves an empty catalog")
		r.awaitReady(holder)
	}
	if left, _ := filepath.Glob(only[0]); len(left) == 0 {
		t.Errorf("the only copy, whose database was sound, has been deleted: %s", only[0])
	}
}

// One bit flips in one process's database, outside the records that the digest covers, and puts two of bbolt's keys out of order.
// "It exits or leaves the catalog, and rejoins with another's copy." Something starts it again whenever it exits, as the systemd unit does.
func TestABitFlippedOutsideTheRecordsCausesNoCrashLoop(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"a restart", "a power cut"} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			r := start(t, cluster.Config{Controls: 3})
			r.create()
			r.wantAllTables()
			time.Sleep(brief / 4) // so that the logs are equal, and the first address founds
			victim := slices.MinFunc(r.controls, func(a, b *cluster.Member) int { return strings.Compare(a.Address, b.Address) })
			if how == "a power cut" {
				r.cutPower(r.controls...)
			}
			victim.Kill()
			paths, err := filepath.Glob(filepath.Join(victim.Dir, database))
			r.must(err)
			data, err := os.ReadFile(paths[0])
			r.must(err)
			r.must(os.WriteFile(paths[0], bytes.ReplaceAll(data, []byte("members_removed"), []byte("mem\x22ers_removed")), 0o600))

			starts, ready := 0, false
			for deadline := time.Now().Add(20 * time.Second); !ready && time.Now().Before(deadline); time.Sleep(time.Second) {
				for _, m := range r.controls {
					if !m.Running() {
						r.must(m.Start())
						starts++
					}
				}
				ready = !slices.ContainsFunc(r.controls, func(m *cluster.Member) bool { _, err := m.Get(r.ctx, "/readyz"); return err != nil })
			}
			if !ready {
				for _, m := range r.controls {
					_, why := m.Get(r.ctx, "/readyz")
					t.Logf("%s: %v", m.Name, why)
				}
				t.Fatalf("not ready after %d starts, of which %d ended in a panic", starts, strings.Count(victim.LogTail(1<<20), "\npanic: "))
			}
			r.wantAllTables()
		})
	}
}

// A damaged folder is kept whole when its process takes another's copy. Here it is later all that is
// left, and the operator has mended it. This is the way back that docs/runbooks/old-catalog.md gives.
func TestALogThatWasSetAsideCanBePutBack(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	time.Sleep(brief / 4)
	holder := r.controls[0]
	holder.Kill()
	paths, err := filepath.Glob(filepath.Join(holder.Dir, database))
	r.must(err)
	r.must(os.Rename(paths[0], paths[0]+".astray"))
	r.must(holder.Start())
	r.awaitReady(holder)
	aside := r.setAside(holder, "damaged-*")
	mended := filepath.Join(aside, "member/snap/db")
	r.must(os.Rename(mended+".astray", mended))
	r.goBackTo(aside)
	r.wantAllTables()
}

// The operator vouches for two disks, though both are old copies. The third, which has the latest table, then returns and joins them.
func TestALogThatWasDoneWithoutByMistakeCanBePutBack(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	holder, others := r.elected()
	old := []string{r.copyDisk(others[0]), r.copyDisk(others[1])}
	r.create()
	r.cutPower(r.controls...)
	for i, m := range others {
		r.must(m.RestoreDisk(old[i]))
		r.must(m.Start())
	}
	r.followAdvice(others[0])
	r.must(holder.Start())
	r.awaitReady(r.controls...)
	r.goBackTo(r.setAside(holder, "overruled-*"))
	r.wantAllTables()
}

// The same, but the third returns during a power cut, and so takes part in the next founding.
func TestALogThatWasDoneWithoutIsKeptThoughItReturnsInAPowerCut(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	holder, others := r.elected()
	old := []string{r.copyDisk(others[0]), r.copyDisk(others[1])}
	r.create()
	r.cutPower(r.controls...)
	for i, m := range others {
		r.must(m.RestoreDisk(old[i]))
		r.must(m.Start())
	}
	r.followAdvice(others[0])
	r.awaitReady(others...)
	r.cutPower(r.controls...)
	for _, m := range r.controls {
		r.must(m.Start())
	}
	r.awaitReady(r.controls...)
	r.goBackTo(r.setAside(holder, "overruled-*"))
	r.wantAllTables()
}

// A process that joined a running cluster has pledged itself to no founding, and has missed nothing.
func TestAPowerCutSetsNoLogAside(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	last := slices.MaxFunc(r.controls, func(a, b *cluster.Member) int { return strings.Compare(a.Address, b.Address) })
	last.Kill()
	r.must(last.Wipe())
	r.must(last.Start())
	r.awaitReady(r.controls...)
	r.cutPower(r.controls...)
	for _, m := range r.controls {
		r.must(m.Start())
	}
	r.awaitReady(r.controls...)
	if timesInWholeLog(last, "setting aside") > 0 {
		t.Error("it keeps a log that the others have all of")
	}
}

// setAside returns the member's one folder that matches.
func (r *rig) setAside(m *cluster.Member, pattern string) string {
	r.t.Helper()
	aside, err := filepath.Glob(filepath.Join(m.Dir, pattern))
	r.must(err)
	if len(aside) != 1 {
		r.t.Fatalf("%s has set aside %v", m.Name, aside)
	}
	return aside[0]
}

func (r *rig) goBackTo(aside string) {
	cluster.Each(r.controls, (*cluster.Member).Kill)
	r.excused = r.timesMissed()
	for _, m := range r.controls {
		logs, err := filepath.Glob(filepath.Join(m.Dir, "etcd-*"))
		r.must(err)
		for _, dir := range logs {
			r.must(os.RemoveAll(dir))
		}
	}
	r.must(os.Rename(aside, filepath.Join(filepath.Dir(aside), "etcd-back")))
	for _, m := range r.controls {
		r.must(m.Start())
	}
}

// A follower that has fallen behind the log is sent the database too, and etcd would put it in the place of its own.
func TestACorruptCopyDoesNotSpreadToAFollowerThatIsBehind(t *testing.T) {
	if !clustertest.Long() {
		t.Skip("it takes most of a minute; set HEATSINK_LONG_TESTS")
	}
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.wantAllTables()
	elected, others := r.elected()
	behind := others[0]
	r.must(behind.Stop())
	time.Sleep(31 * time.Second) // etcd keeps its whole log for 30 s after it has sent a snapshot, as it did to each that joined
	for i := range 400 {         // more entries than the leader keeps
		_, err := r.control.CreateAccessKey(r.ctx, &wire.AccessKey{Tables: []string{fmt.Sprint("t", i)}, Read: true})
		r.must(err)
	}
	r.damage(elected, database)
	r.must(behind.Start())
	r.await("it has refused a copy", func() bool { return timesInWholeLog(behind, "refused the leader's copy") > 0 })
	r.await("the sender has set its own aside", func() bool { return timesInWholeLog(elected, "setting aside") > 0 })
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

// One bit flips in the number of the last entry that a stopped process's database has applied. Believing it, etcd would
// skip the entries up to there, and the process would count toward a majority with changes missing.
func TestAProcessWhoseAppliedIndexIsFlippedTakesAnothersCopy(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	_, others := r.elected()
	victim := others[0]
	r.must(victim.Stop())
	paths, err := filepath.Glob(filepath.Join(victim.Dir, database))
	r.must(err)
	data, err := os.ReadFile(paths[0])
	r.must(err)
	key := []byte("consistent_index")
	for rest, found := data, true; found; {
		if _, rest, found = bytes.Cut(rest, key); found {
			rest[6] ^= 1 // 256 entries ahead
		}
	}
	r.must(os.WriteFile(paths[0], data, 0o600))
	r.must(victim.Start())
	for range 3 {
		r.create()
	}
	for i := range 300 { // so that it applies entries again
		_, err := r.control.CreateAccessKey(r.ctx, &wire.AccessKey{Tables: []string{fmt.Sprint("t", i)}, Read: true})
		r.must(err)
	}
	r.awaitReady(victim)
	// The other follower misses a change, so only the victim can be elected next.
	elected, others := r.elected()
	if elected != victim {
		other := others[1-slices.Index(others, victim)]
		other.Kill()
		r.create()
		elected.Kill()
		r.must(other.Start())
	}
	r.wantAllTables()
}

// etcd lets a follower apply committed entries while it is still writing them to its log. If it is killed then, its database is
// ahead of its log. Here one that has been stopped is given a later database.
func TestAFollowerWhoseDatabaseIsAheadOfItsLogCountsBesideADeadLeader(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	leader, others := r.elected()
	follower := others[0]
	r.must(follower.Stop())
	paths, err := filepath.Glob(filepath.Join(follower.Dir, database))
	r.must(err)
	for range 3 {
		r.create()
	}
	r.must(others[1].Stop()) // which saves its database
	leader.Kill()
	later, err := filepath.Glob(filepath.Join(others[1].Dir, database))
	r.must(err)
	data, err := os.ReadFile(later[0])
	r.must(err)
	r.must(os.WriteFile(paths[0], data, 0o600))

	for _, m := range others {
		r.must(m.Start())
	}
	r.awaitReady(others...)
	r.wantAllTables()
	if !strings.Contains(follower.LogTail(1<<20), "its database ends at entry") {
		t.Error("the follower's database was not ahead of its log")
	}
}
