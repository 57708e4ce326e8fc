// Package process runs child processes for tests and benchmarks: pinned to
// chosen CPUs, metered, and never left behind.
//
// Pinning, metering, waiting for a pause and dying with the parent need Linux.
// Elsewhere a child runs unpinned, and ends only when it is stopped.
package process

import (
	"errors"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Process is a started child.
type Process struct {
	cmd  *exec.Cmd
	done chan struct{}
	err  error
}

// Start starts the command on the given CPUs, or on any if there are none.
// It has a process group of its own, so that Ctrl-C reaches only the parent,
// which can then stop its children in order.
//
// Each of prepare is first called on the thread that the child takes after, which is never used again.
func Start(cmd *exec.Cmd, cpus []int, prepare ...func() error) (*Process, error) {
	p := &Process{cmd: cmd, done: make(chan struct{})}
	cmd.SysProcAttr = attributes()
	started := make(chan error)
	go func() {
		// A child inherits the affinity of the thread that forks it, and is killed
		// when that thread ends. So it gets a thread that ends only after it has.
		runtime.LockOSThread()
		err := pinThread(cpus)
		for _, step := range append(slices.Clip(prepare), cmd.Start) {
			if err == nil {
				err = step()
			}
		}
		started <- err
		if err == nil {
			p.err = cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// Pid returns the process's ID.
func (p *Process) Pid() int { return p.cmd.Process.Pid }

// Done is closed once the process has ended.
func (p *Process) Done() <-chan struct{} { return p.done }

// Wait waits for the process to end, and returns nil if it did so with status 0.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Running reports whether the process has yet to end. A paused one is running.
func (p *Process) Running() bool {
	select {
	case <-p.done:
		return false
	default:
		return true
	}
}

// Signal sends a signal. It does nothing if the process has ended.
func (p *Process) Signal(sig syscall.Signal) { _ = p.cmd.Process.Signal(sig) }

// pauseWait bounds Pause, since a thread that waits for a stalled disk doesn't stop until the disk answers.
const pauseWait = 5 * time.Second

// Pause freezes the process, and waits until every thread has stopped or the process has ended. The signal alone wakes one
// thread to stop the others, and on a busy machine they can answer a call before that one gets a core.
func (p *Process) Pause() {
	p.Signal(syscall.SIGSTOP)
	for deadline := time.Now().Add(pauseWait); p.Running() && hasActiveThread(p.Pid()) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func hasActiveThread(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // none, if it has ended or the system doesn't list them
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && !slices.Contains([]string{"T", "t", "Z", "X"}, stat.State) // stopped, stopped by a debugger, or ended
	})
}

// Kill crashes the process and waits until it is gone.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.done
}

// Stop asks the process to end, kills it if it hasn't within the grace, and returns what Wait does.
func (p *Process) Stop(grace time.Duration) error {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT)
	select {
	case <-p.done:
	case <-time.After(grace):
		p.Kill()
	}
	return p.err
}

// Usage is what a process has used.
type Usage struct {
	CPU    time.Duration // user and system time since it started, in steps of 10 ms
	Memory int           // resident bytes now
}

// UsageOf meters any process on this machine.
func UsageOf(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	return Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), Memory: stat.ResidentMemory()}, nil
}

// DiskUse is what a process has asked of the disk since it started, in bytes, and the most memory that it has held.
type DiskUse struct{ Read, Written, PeakMemory uint64 }

// DiskUseOf reads the kernel's counts. What a process finds in the kernel's cache is not counted as read.
func DiskUseOf(pid int) (DiskUse, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return DiskUse{}, err
	}
	io, ioErr := proc.IO()
	status, statusErr := proc.NewStatus()
	return DiskUse{Read: io.ReadBytes, Written: io.WriteBytes, PeakMemory: status.VmHWM}, errors.Join(ioErr, statusErr)
}

// MachineCPU returns the time that all of the machine's CPUs have spent on any process.
func MachineCPU() (time.Duration, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	stat, err := fs.Stat()
	total := stat.CPUTotal
	return time.Duration((total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ) * float64(time.Second)), err
}
