package disks

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/cli/process"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// forbidden is what unshare or mount says if the system has no user namespaces, or allows none, or no mounts in them.
var forbidden = regexp.MustCompile(`(?i)not permitted|permission denied|must be superuser|unshare failed: (no space left|invalid argument|function not implemented)`)

// smallDisk returns a real file system of that size. It is mounted in a
// namespace of its own, which takes no privilege, and is reached through /proc.
func smallDisk(t *testing.T, mib int) string {
	dir := t.TempDir()
	script := fmt.Sprintf(`mount -t tmpfs -o size=%dm small "$0" && echo mounted && exec sleep 3600`, mib)
	cmd := exec.Command("unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, dir)
	out, in, err := os.Pipe()
	Check(t, err)
	defer out.Close()
	cmd.Stdout, cmd.Stderr, cmd.Env = in, in, append(os.Environ(), "LC_ALL=C")
	holder, err := process.Start(cmd, nil)
	in.Close()
	if errors.Is(err, exec.ErrNotFound) {
		t.Skip("no file system can be mounted here: ", err)
	}
	Check(t, err)
	t.Cleanup(holder.Kill)
	switch said, _ := bufio.NewReader(out).ReadString('\n'); {
	case forbidden.MatchString(said):
		t.Skip("no file system can be mounted here: ", said)
	case said != "mounted\n":
		t.Fatal("mounting a small disk: ", said)
	}
	return fmt.Sprintf("/proc/%d/root%s", holder.Pid(), dir)
}

// fillUp takes the last byte of the members' small disks, and returns how to give the room back.
func fillUp(members ...*cluster.Member) (free func() error, err error) {
	var files []string
	for _, m := range members {
		ballast, createErr := os.CreateTemp(filepath.Dir(m.Dir), "ballast")
		if createErr != nil {
			return nil, createErr
		}
		if _, copyErr := io.Copy(ballast, rand.Reader); !errors.Is(copyErr, syscall.ENOSPC) {
			err = errors.Join(err, copyErr)
		}
		files, err = append(files, ballast.Name()), errors.Join(err, ballast.Close())
	}
	return func() (err error) {
		for _, name := range files {
			err = errors.Join(err, os.Remove(name))
		}
		return err
	}, err
}

func startOnSmallDisks(t *testing.T) *torture.Rig {
	return startOnDisks(t, []int{96, 96, 96}, "--reserve", "48")
}

// startOnDisks starts a node on a disk of each size, in MiB.
func startOnDisks(t *testing.T, sizes []int, flags ...string) *torture.Rig {
	return Start(t, cluster.Config{
		Ceiling: RoomyCeiling, Flags: map[cluster.Role][]string{cluster.Node: append(flags, "--cache", "16")},
		Customize: func(m *cluster.Member) error {
			if m.Role == cluster.Node {
				m.Dir, sizes = filepath.Join(smallDisk(t, sizes[0]), m.Name), sizes[1:]
			}
			return nil
		},
	}, Roomy)
}

func TestDeletingMakesRoomOnFullDisks(t *testing.T) {
	t.Parallel()
	rig := startOnSmallDisks(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	h := hoard{rig: rig, table: "hoard"}
	Check(t, rig.Operator.CreateTable(ctx, client.Table{Name: h.table, ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 1}))
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("full-disks")()
		held, err := h.fill(ctx, 0)
		if err != nil {
			return err
		}
		if a := rig.Insist(ctx, rig.NewRequest(history.StrongRead, Table, "player-0"), 0); !a.Outcome.Decided() {
			return fmt.Errorf("full disks stopped a read: %v", &a)
		}
		if err := h.remove(ctx, held); err != nil {
			return err
		}
		again, err := h.fill(ctx, held/2)
		t.Logf("the disks took %d items, and %d once those had been deleted", held, again)
		return errors.Join(err, rig.Operator.DeleteTable(ctx, h.table), EveryRouterWrites(ctx, rig))
	})
	Verdict(t, rig)
}

// The same few items are written again and again, so it is their records that fill the disks.
func TestAStreamThatFillsTheDisksStopsOnlyItsOwnTable(t *testing.T) {
	atFullSize(t)
	rig := startOnDisks(t, []int{256, 256, 256}, "--reserve", "64")
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	h := hoard{rig: rig, table: "hoard", keys: 8, full: "stream is filling"}
	Check(t, rig.Operator.CreateTable(ctx, client.Table{Name: h.table, ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 1, Fixed: true, Stream: true, StreamShards: 1}))
	written, err := h.fill(ctx, 0)
	Check(t, err)
	t.Logf("the stream was stopped after %d writes", written)
	Check(t, EveryRouterWrites(ctx, rig))
	Check(t, h.remove(ctx, h.keys))
	Check(t, workload.Until(ctx, func() error { return rig.Operator.DisableStream(ctx, h.table) }))
	Check(t, workload.Until(ctx, hoarder(rig, 1)))
	Verdict(t, rig)
}

// A hoard is a table of large items that don't compress.
type hoard struct {
	rig   *torture.Rig
	table string
	keys  int    // if not zero, so many items are written again and again
	full  string // what a refusal says once it has filled them, if not the usual
}

// fill writes at least so many items, and goes on until it has been told for a while that the disks are full.
func (h hoard) fill(ctx context.Context, atLeast int) (items int, err error) {
	const settled = 3 * time.Second
	value := make([]byte, 100<<10)
	for taken := time.Now(); ctx.Err() == nil; {
		rand.Read(value)
		body := fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":"%d"},"a":{"B":%q}}}`, h.table, items%cmp.Or(h.keys, math.MaxInt), base64.StdEncoding.EncodeToString(value))
		var a client.Answer
		h.rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(body)}, &a)
		if err = a.Err(); err == nil {
			items, taken = items+1, time.Now()
		} else if items >= atLeast && time.Since(taken) > settled && a.Outcome == client.Busy && strings.Contains(err.Error(), cmp.Or(h.full, "are full")) {
			return items, nil
		} else {
			wait.For(ctx, 50*time.Millisecond)
		}
	}
	return items, fmt.Errorf("after %d items, of at least %d: %w", items, atLeast, errors.Join(err, ctx.Err()))
}

func (h hoard) remove(ctx context.Context, items int) error {
	for i := range items {
		if err := workload.Until(ctx, func() error {
			return h.rig.Operator.Call(ctx, client.Dynamo+"DeleteItem", Fields{"TableName": h.table, "Key": Fields{"pk": Fields{"S": fmt.Sprint(i)}}}, nil)
		}); err != nil {
			return fmt.Errorf("deleting item %d of %d: %w", i, items, err)
		}
	}
	return nil
}

func TestNodesOutliveDisksWithNoRoomAtAll(t *testing.T) {
	t.Parallel()
	rig := startOnSmallDisks(t)
	ms, ctx := rig.Machines, Patiently(t)
	leader, _ := LeaderOf(t, rig)
	without := func(meanwhile func() error, members ...*cluster.Member) error {
		defer rig.Fault("no-room")()
		wait.For(ctx, time.Second)
		free, err := fillUp(members...)
		if err != nil {
			return err
		}
		err = errors.Join(awaitComplaint(ctx, members[0], "full"), meanwhile())
		wait.For(ctx, 4*time.Second)
		return errors.Join(err, free(), ms.AwaitReady(ctx, members...), EveryRouterWrites(ctx, rig), rig.AwaitHealth(ctx))
	}
	rig.Under(t.Context(), Players(), func(context.Context) error {
		return errors.Join(
			without(func() error { return EveryRouterWrites(ctx, rig) }, leader),
			without(func() error { return leader.Restart() }, ms.Members(cluster.Node)...))
	})
	Verdict(t, rig)
}

func TestControlWaitsForRoomAndRejoins(t *testing.T) {
	t.Parallel()
	for _, controls := range []int{1, 3} {
		t.Run(fmt.Sprint("one of ", controls), func(t *testing.T) {
			t.Parallel()
			controlRunsOutOfRoom(t, controls)
		})
	}
}

func TestControlRecoversFromAPowerCutThoughItsDiskIsFull(t *testing.T) {
	if knownbug.FailsSlowly(t, "K30", `the disk is full: waiting for`) {
		return
	}
	rebootOnAFullDisk(t, startWithASmallControl(t, 1, 320).Machines.Members(cluster.Control)[0]) // too small for a ballast
}

func TestControlsBallastLetsItRecoverOnAFullDisk(t *testing.T) {
	t.Parallel()
	rig := startWithASmallControl(t, 1, 640)
	control := rig.Machines.Members(cluster.Control)[0]
	Check(t, workload.Until(Patiently(t), func() error {
		info, err := os.Stat(filepath.Join(control.Dir, "BALLAST"))
		if err == nil && info.Size() == 0 {
			return errors.New("the ballast is empty")
		}
		return err
	}))
	rebootOnAFullDisk(t, control)
}

func rebootOnAFullDisk(t *testing.T, control *cluster.Member) {
	free, err := fillUp(control)
	Check(t, err)
	defer free()
	Check(t, control.Reboot())
	Check(t, control.WaitReady(Patiently(t)))
}

func startWithASmallControl(t *testing.T, controls, mib int) *torture.Rig {
	disk := smallDisk(t, mib)
	return Start(t, cluster.Config{Controls: controls, Ceiling: RoomyCeiling, Customize: func(m *cluster.Member) error {
		if m.Name == "control-0" {
			m.Dir = filepath.Join(disk, m.Name)
		}
		return nil
	}}, Roomy)
}

func controlRunsOutOfRoom(t *testing.T, controls int) {
	rig := startWithASmallControl(t, controls, 320)
	ms, ctx := rig.Machines, Patiently(t)
	all := ms.Members(cluster.Control)
	Check(t, EveryRouterWrites(ctx, rig))
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("control-no-room")()
		free, err := fillUp(all[0])
		if err != nil {
			return err
		}
		// The rig holds the cluster to every table that it has added.
		added, enough := make(chan error, 1), make(chan struct{})
		go func() { added <- addTablesUntil(ctx, rig, enough) }()
		err = awaitComplaint(ctx, all[0], "the disk is full")
		if close(enough); controls > 1 { // the other two can do without it, and can even restart
			for _, m := range all[1:] {
				err = errors.Join(err, m.Restart(), ms.AwaitReady(ctx, all[1:]...))
			}
		}
		return errors.Join(err, free(), ms.AwaitReady(ctx, all...), <-added)
	})
	ServedThroughout(t, Verdict(t, rig))
}

func addTablesUntil(ctx context.Context, rig *torture.Rig, enough <-chan struct{}) error {
	for i := 0; ; i++ {
		if err := rig.AddTable(ctx, client.Table{Name: fmt.Sprint("table-", i), ReadBudget: 10, WriteBudget: 10}); err != nil {
			return err
		}
		select {
		case <-enough:
			return nil
		case <-time.After(50 * time.Millisecond):
		}
	}
}
