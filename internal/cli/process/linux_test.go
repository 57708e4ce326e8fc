//go:build linux

package process

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func mustStart(t *testing.T, cmd *exec.Cmd, cpus []int) *Process {
	t.Helper()
	p, err := Start(cmd, cpus)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestChildIsPinnedAndItsParentIsNot(t *testing.T) {
	before := CPUs()
	var status strings.Builder
	cmd := exec.Command("cat", "/proc/self/status")
	cmd.Stdout = &status
	if err := mustStart(t, cmd, before[:1]).Wait(); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(status.String(), fmt.Sprintf("Cpus_allowed_list:\t%d\n", before[0])) || len(CPUs()) != len(before) {
		t.Errorf("we now have %v, and the child:\n%s", CPUs(), &status)
	}
}

func TestStopEndsAPausedChild(t *testing.T) {
	p := mustStart(t, exec.Command("sleep", "600"), nil)
	p.Signal(syscall.SIGSTOP)
	if err := p.Stop(time.Minute); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Errorf("it ended with %v", err)
	}
}

func TestAChildHasStoppedWhenPauseReturns(t *testing.T) {
	p := mustStart(t, exec.Command("sleep", "600"), nil)
	for range 100 {
		p.Pause()
		if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", p.Pid())); !strings.Contains(string(status), "State:\tT") {
			t.Fatalf("%v\n%s", err, status)
		}
		p.Signal(syscall.SIGCONT)
	}
}

func TestPauseDoesNotWaitForAChildThatEnds(t *testing.T) {
	p := mustStart(t, exec.Command("sleep", "600"), nil)
	began := time.Now()
	p.Signal(syscall.SIGKILL)
	p.Pause()
	<-p.Done()
	p.Pause()
	if took := time.Since(began); took >= pauseWait {
		t.Errorf("it took %v", took)
	}
}

func TestChildDiesWithItsParent(t *testing.T) {
	const asParent = "PROCESS_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		child := exec.Command("sh", "-c", "echo started; exec sleep 600")
		child.Stdout = os.Stdout
		_ = mustStart(t, child, nil).Wait()
		return
	}
	output, pipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	cmd := exec.Command(os.Args[0], "-test.run="+t.Name())
	cmd.Env, cmd.Stdout = append(os.Environ(), asParent+"=1"), pipe
	parent := mustStart(t, cmd, nil)
	pipe.Close()
	if _, err := bufio.NewReader(output).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	parent.Kill()
	// The pipe ends once the child, its last writer, has.
	_ = output.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(output); err != nil {
		t.Errorf("the child lives on: %v", err)
	}
}

func TestActivityCountsPacketsButThoseOfExceptedAddresses(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	const trips = 50
	for range trips {
		for _, step := range []func([]byte) (int, error){client.Write, server.Read, server.Write, client.Read} {
			if _, err := step([]byte{0}); err != nil {
				t.Fatal(err)
			}
		}
	}
	both, err := ActivityOf(os.Getpid())
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, os.ErrPermission) {
		t.Skip("this sandbox doesn't lend sockets:", err)
	}
	clients, clientsErr := ActivityOf(os.Getpid(), listener.Addr().String())
	if err := errors.Join(err, clientsErr); err != nil {
		t.Fatal(err)
	}
	if both.Packets-both.Bare != 2*trips || clients.Packets-clients.Bare != trips || both.WakeUps == 0 {
		t.Errorf("%d round trips made %+v, and without the server's side %+v", trips, both, clients)
	}
}
