package evloop

import (
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// A metronome is a source of events for the loops that needs no goroutine.
type metronome struct{ Socket }

func startMetronome(t testing.TB, loops *Loops) *metronome {
	fd, err := newTimerFD()
	if err != nil || !loops.retain() {
		t.Fatal(err)
	}
	m := &metronome{Socket{fd: fd, loops: loops}}
	if err := m.Watch(m); err != nil {
		t.Fatal(err)
	}
	return m
}

func (m *metronome) set(first, every time.Duration) {
	_ = unix.TimerfdSettime(m.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(first)), Interval: unix.NsecToTimespec(int64(every))}, nil)
}

func (m *metronome) Ready(bool) Stage {
	readTimer(uintptr(m.fd))
	return nil
}

// BenchmarkAGoroutineBesideNaps times how late a goroutine hears from Go's own poller, soon after a sleeping loop has begun to nap.
func BenchmarkAGoroutineBesideNaps(b *testing.B) {
	const quiet, due = 4 * longestNap, 6 * longestNap
	loops, err := Start(1)
	if err != nil {
		b.Fatal(err)
	}
	defer loops.Close()
	packets := startMetronome(b, loops)
	defer packets.Close()
	timer, err := newKernelTimer()
	if err != nil {
		b.Fatal(err)
	}
	defer timer.close()
	go func() { // as a process's pings do
		for ; b.Context().Err() == nil; time.Sleep(250 * time.Millisecond) {
		}
	}()
	var late []time.Duration
	for b.Loop() {
		packets.set(quiet, longestNap/10)
		began := time.Now()
		timer.set(due)
		timer.wait()
		late = append(late, time.Since(began)-due)
	}
	slices.Sort(late)
	b.ReportMetric(float64(late[len(late)/2].Microseconds()), "µs-late-median")
	b.ReportMetric(float64(late[len(late)-1].Microseconds()), "µs-late-worst")
}
