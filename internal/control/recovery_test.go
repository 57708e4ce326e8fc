package control_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/rpc/wire"
)

// brief is how long a test gives control to do something that it mustn't.
const brief = 2 * time.Second

func (r *rig) wantNoAnswer() {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.ctx, brief)
	defer cancel()
	if list, err := r.control.ListTables(ctx, &wire.ListTablesRequest{}); status.Code(err) != codes.Unavailable {
		r.t.Fatalf("control answered %v, %v", list, err)
	}
}

func TestEveryMemberInTurnComesBackEmptyOrOld(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	for i, m := range r.controls {
		old := r.copyDisk(m)
		r.create()
		m.Kill()
		r.must(m.Wipe())
		if i == 1 {
			r.must(m.RestoreDisk(old))
		}
		r.must(m.Start())
		r.awaitReady(m)
	}
	r.create()
	r.wantAllTables()
}

// Only the founding tells a router that its cursor and its keys may be of a catalog that is gone.
func TestARouterIsToldWhenTheCatalogHasGoneBackToAnOldCopy(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 1})
	m := r.controls[0]
	old := r.copyDisk(m)
	r.create()
	before, err := r.control.Watch(r.ctx, new(wire.WatchRequest))
	r.must(err)
	r.cutPower(m)
	r.must(errors.Join(m.Wipe(), m.RestoreDisk(old), m.Start()))
	r.awaitReady(m)
	var after *wire.Changes
	r.await("an answer", func() bool {
		after, err = r.control.Watch(r.ctx, &wire.WatchRequest{Cursor: before.Cursor, Founding: before.Founding})
		return err == nil
	})
	if before.Founding == 0 || after.Founding == before.Founding || !after.LostTrack || after.Keys == nil {
		t.Errorf("the founding was %x and is %x; lost track: %v", before.Founding, after.Founding, after.LostTrack)
	}
}

// A table is on two of the three disks. One of those is rolled back, and the other is away.
// etcd alone would elect one of the two that remain, and the table would be gone.
func TestAMajorityThatMayHaveForgottenWaits(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			r := start(t, cluster.Config{Controls: 3})
			informed, others := r.elected()
			lagging, forgetful := others[0], others[1]
			old := r.copyDisk(forgetful)
			lagging.Kill()
			r.create()
			informed.Kill()
			forgetful.Kill()
			if r.must(forgetful.Wipe()); disk == "old" {
				r.must(forgetful.RestoreDisk(old))
			}
			r.must(errors.Join(lagging.Start(), forgetful.Start()))
			r.wantNoAnswer()
			r.await("the wait is explained", func() bool { return strings.Contains(lagging.LogTail(1), "waiting for "+informed.Address+",") })

			r.must(informed.Start())
			r.wantAllTables()
		})
	}
}

func TestTwoEmptyDisksDoNotFoundASecondCluster(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	survivor, others := r.elected()
	r.create()
	survivor.Pause()
	for _, m := range others {
		m.Kill()
		r.must(m.Wipe())
	}
	r.must(errors.Join(others[0].Start(), others[1].Start()))
	r.wantNoAnswer()
	survivor.Resume()
	r.wantAllTables()
}

// Each case ends with two of three up, on disks that nobody has touched, and the third never returns.
func TestTwoOfThreeServe(t *testing.T) {
	t.Parallel()
	for name, befall := range map[string]func(r *rig, elected, second, third *cluster.Member){
		"one goes silent and another restarts": func(r *rig, elected, second, _ *cluster.Member) {
			second.Pause()
			r.must(elected.Restart())
		},
		"one dies while another is restarting": func(r *rig, elected, second, _ *cluster.Member) {
			r.must(second.Stop())
			r.create()
			elected.Kill()
			r.must(second.Start())
		},
		"one is dead and the others restart": func(r *rig, elected, second, third *cluster.Member) {
			third.Kill()
			for range 3 {
				r.create()
				elected.Kill()
				r.must(errors.Join(second.Stop(), elected.Start(), second.Start()))
			}
		},
		"one is dead and the others restart while they are restarting": func(r *rig, elected, second, third *cluster.Member) {
			third.Kill()
			for i := range 12 {
				r.must([]*cluster.Member{elected, second}[i%2].Restart())
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := start(t, cluster.Config{Controls: 3})
			r.create()
			elected, others := r.elected()
			befall(r, elected, others[0], others[1])
			router := r.Members(cluster.Router)[0]
			r.must(router.Restart())
			r.awaitReady(router)
			r.create()
			r.wantAllTables()
		})
	}
}

// The one that is left can't know that the other two didn't write without it, just before.
func TestWithOneMemberDeadAnotherThatLosesItsDiskWaitsForOneCommand(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.controls[0].Kill()
	for _, m := range r.controls[1:] {
		r.create()
		m.Kill()
		r.must(errors.Join(m.Wipe(), m.Start()))
		r.wantNoAnswer()
		r.followAdvice(m)
		r.awaitReady(r.controls[1:]...)
	}
	r.wantAllTables()
}

func TestOneCommandEndsTheWaitAfterAPowerCut(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.cutPower(r.controls...)
	r.must(errors.Join(r.controls[1].Start(), r.controls[2].Start()))
	r.wantNoAnswer()
	r.followAdvice(r.controls[2])
	r.create()
	r.must(r.controls[0].Start())
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

// followAdvice runs the command that the member's /readyz gives, once.
func (r *rig) followAdvice(m *cluster.Member) {
	r.t.Helper()
	var command string
	r.await("it gives a command", func() (found bool) {
		_, err := m.Get(r.ctx, "/readyz")
		_, command, found = strings.Cut(fmt.Sprint(err), "ends the wait: heatsink ")
		return found
	})
	if out, err := exec.Command(m.Argv[0], strings.Fields(command+" --yes")...).CombinedOutput(); err != nil {
		r.t.Fatalf("%v: %s", err, out)
	}
}

func TestTrustDisksDoesNotVouchForACatalogThatIsKnownToBeOld(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	old, ignorant, witness, copied := r.controls[0], r.controls[1], r.controls[2], t.TempDir()
	r.create()
	ignorant.Kill()
	old.Kill()
	r.must(errors.Join(old.CopyDisk(copied), old.Start()))
	r.create()
	witness.Kill()
	old.Kill()
	r.must(errors.Join(old.RestoreDisk(copied), old.Start(), ignorant.Start()))
	for range 2 {
		r.await("it is named as old", func() bool {
			out, err := exec.Command(old.Argv[0], "trust-disks", "--yes", "--secrets", r.Secrets(), old.Address).CombinedOutput()
			return err != nil && strings.Contains(string(out), "--accept-old "+old.Address)
		})
		r.wantNoAnswer()
		r.must(old.Restart())
	}
	r.must(witness.Start())
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

// The third member is still running, and has to give way to the one that is trusted.
func TestTrustDiskOnOneOfTwoThatAreLeft(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	r.create()
	r.controls[0].Kill()
	r.must(r.controls[1].Reboot())
	r.followAdvice(r.controls[1])
	r.create()
	r.must(r.controls[0].Start())
	r.awaitReady(r.controls...)
	r.wantAllTables()
}

func TestAPowerCut(t *testing.T) {
	t.Parallel()
	for _, controls := range []int{1, 5} {
		t.Run(fmt.Sprint(controls), func(t *testing.T) {
			r := start(t, cluster.Config{Controls: controls})
			for range 2 {
				r.create()
				r.cutPower(r.Members()...)
				for _, m := range r.Members() {
					r.must(m.Start())
				}
				r.awaitReady(r.Members()...)
			}
			r.wantAllTables()
		})
	}
}

func TestADeposedProcessGivesNoStaleAnswer(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Controls: 3})
	deposed, _ := r.elected()
	direct := r.dial(deposed)
	_, err := direct.DescribeCluster(r.ctx, &wire.Empty{}) // connects
	r.must(err)
	deposed.Pause()
	r.create()
	time.AfterFunc(brief/4, deposed.Resume)
	ctx, cancel := context.WithTimeout(r.ctx, brief)
	defer cancel()
	if _, err := direct.DescribeTable(ctx, &wire.TableName{Name: r.tables[0]}); status.Code(err) == codes.NotFound {
		t.Error(err)
	}
}

// Tables are created without a pause while control processes are killed at random, often in the
// middle of recovering from the last blow. Half come back with no proof of their disks, and one disk
// at a time is emptied or rolled back.
func TestNoTableIsLostWhileControlIsBattered(t *testing.T) {
	t.Parallel()
	blows := 12
	if clustertest.Long() {
		blows = 100
	}
	r := start(t, cluster.Config{Controls: 3})
	r.extendPatience(time.Duration(blows) * 5 * time.Second)
	calm, creating := make(chan struct{}), sync.WaitGroup{}
	creating.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-calm:
				return
			case <-time.After(20 * time.Millisecond):
			}
			name := fmt.Sprintf("table-%05d", i)
			if err := r.tryCreate(name); err != nil {
				t.Errorf("creating %s: %v", name, err)
				return
			}
			r.tables = append(r.tables, name)
		}
	})
	seed := clustertest.Seed()
	t.Log("seed", seed)
	r.batter(rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1)), blows)
	close(calm)
	creating.Wait()
	r.awaitReady(r.controls...)
	r.wantAllTables()
	t.Log(len(r.tables), "tables")
}

func (r *rig) batter(dice, reboots *rand.Rand, blows int) {
	old := map[*cluster.Member]string{}
	for range blows {
		time.Sleep(time.Duration(dice.IntN(900)) * time.Millisecond)
		dice.Shuffle(len(r.controls), func(i, j int) { r.controls[i], r.controls[j] = r.controls[j], r.controls[i] })
		victims, m := r.controls[:1+dice.IntN(len(r.controls))], r.controls[0]
		losesDisk := dice.IntN(3) == 0
		if losesDisk {
			r.awaitReady(r.controls...) // the last disk that was lost has been refilled
		}
		for _, victim := range victims {
			if victim.Kill(); reboots.IntN(2) == 0 {
				r.must(victim.LoseMark())
			}
		}
		switch {
		case losesDisk && old[m] != "" && dice.IntN(2) == 0:
			r.must(m.RestoreDisk(old[m]))
		case losesDisk:
			r.must(m.Wipe())
		case old[m] == "":
			old[m] = r.t.TempDir()
			r.must(os.MkdirAll(m.Dir, 0o700)) // it may have been killed before it made a new folder
			r.must(m.CopyDisk(old[m]))
		}
		for _, victim := range victims {
			r.must(victim.Start())
		}
	}
}
