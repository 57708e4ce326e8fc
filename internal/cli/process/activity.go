package process

import "github.com/prometheus/procfs"

// Activity is what a process has done that costs the same however little it carries.
type Activity struct {
	WakeUps int // times that a thread went to sleep, and so had to be woken
	Packets int // sent on the TCP connections that are open now
	Bare    int // those of them that carried no data, which are nearly all acknowledgements
}

// Plus returns the sum.
func (a Activity) Plus(b Activity) Activity {
	return Activity{a.WakeUps + b.WakeUps, a.Packets + b.Packets, a.Bare + b.Bare}
}

// Since returns the difference from an earlier reading.
func (a Activity) Since(b Activity) Activity {
	return Activity{a.WakeUps - b.WakeUps, a.Packets - b.Packets, a.Bare - b.Bare}
}

// ActivityOf reads the kernel's counts, so it works for any program that the caller may trace.
// It leaves out the connections that the process accepted at the given addresses.
func ActivityOf(pid int, except ...string) (Activity, error) {
	threads, err := procfs.AllThreads(pid)
	if err != nil {
		return Activity{}, err
	}
	a, err := packetsOf(pid, except)
	for _, thread := range threads {
		if status, err := thread.NewStatus(); err == nil { // or else it has just ended
			a.WakeUps += int(status.VoluntaryCtxtSwitches)
		}
	}
	return a, err
}
