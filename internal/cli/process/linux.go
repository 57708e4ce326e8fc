//go:build linux

package process

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func attributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func pinThread(cpus []int) error { return pin(0, cpus) }

// PinSelf confines this process to the CPUs, if any are given. A thread that starts meanwhile may be missed.
func PinSelf(cpus []int) error {
	threads, err := procfs.AllThreads(syscall.Getpid())
	for _, thread := range threads {
		if failure := pin(thread.PID, cpus); !errors.Is(failure, unix.ESRCH) {
			err = cmp.Or(err, failure)
		}
	}
	return err
}

func pin(thread int, cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(thread, &set); err != nil {
		return fmt.Errorf("pinning to CPUs %v: %w", cpus, err)
	}
	return nil
}

// CPUs lists the CPUs that this process may use, or none if children can't be pinned.
func CPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// packetsOf borrows each of the process's descriptors for a moment, and asks those that are TCP sockets.
func packetsOf(pid int, except []string) (sum Activity, err error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return sum, err
	}
	descriptors, err := proc.FileDescriptors()
	if err != nil {
		return sum, err
	}
	handle, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return sum, err
	}
	defer unix.Close(handle)
	for _, theirs := range descriptors {
		fd, err := unix.PidfdGetfd(handle, int(theirs), 0)
		if err == unix.EBADF {
			continue // it has just been closed
		} else if err != nil {
			return Activity{}, fmt.Errorf("reading the sockets of process %d: %w", pid, err)
		}
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && !slices.Contains(except, localAddress(fd)) {
			sum = sum.Plus(Activity{Packets: int(info.Segs_out), Bare: int(info.Segs_out - info.Data_segs_out)})
		}
		unix.Close(fd)
	}
	return sum, nil
}

func localAddress(fd int) string {
	name, _ := unix.Getsockname(fd)
	switch name := name.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(name.Addr), uint16(name.Port)).String()
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(name.Addr).Unmap(), uint16(name.Port)).String()
	}
	return ""
}
