// Package trap stands between a child process and the kernel, to make the child's calls on files
// fail, its syncs hang and its wall clock jump. The child is the real program, with no hook in it,
// and nothing else on the machine is touched. It takes Linux 5.5, and no privilege.
package trap

import (
	"bytes"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Trap holds what is done to the processes that were started under it. The zero Trap does nothing to them.
type Trap struct {
	// Files, unless nil as the trap is set, is asked about each open, listing, read, write, sync, rename and stat. It returns the error that
	// the call is to fail with, or zero. It may be called on several goroutines at once, it slows the child, and it alone decides on syncs.
	Files func(path string) syscall.Errno

	skew atomic.Int64

	mu      sync.Mutex
	failure syscall.Errno
	delay   time.Duration
	thawed  chan struct{} // nil unless syncs hang
	upset   int
}

// SetClock puts the wall clock ahead of the truth, or behind. The program must have come from WithoutVDSO.
func (t *Trap) SetClock(ahead time.Duration) { t.skew.Store(int64(ahead)) }

// FailSyncs makes every sync return the error, having done nothing.
func (t *Trap) FailSyncs(err syscall.Errno) { t.set(err, 0, nil) }

// SlowSyncs makes every sync take this much longer.
func (t *Trap) SlowSyncs(delay time.Duration) { t.set(0, delay, nil) }

// HangSyncs makes every sync wait until something else is asked for.
func (t *Trap) HangSyncs() { t.set(0, 0, make(chan struct{})) }

// MendSyncs lets syncs be, including those that hang.
func (t *Trap) MendSyncs() { t.set(0, 0, nil) }

// Upset returns how many syncs have been failed, slowed or hung.
func (t *Trap) Upset() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.upset
}

func (t *Trap) set(failure syscall.Errno, delay time.Duration, thawed chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.thawed != nil {
		close(t.thawed)
	}
	t.failure, t.delay, t.thawed = failure, delay, thawed
}

// holdSync keeps one sync for as long as it is to be kept, and returns its error, or zero to let it run.
func (t *Trap) holdSync() syscall.Errno {
	t.mu.Lock()
	failure, delay, thawed := t.failure, t.delay, t.thawed
	if failure != 0 || delay != 0 || thawed != nil {
		t.upset++
	}
	t.mu.Unlock()
	if time.Sleep(delay); thawed != nil {
		<-thawed
	}
	return failure
}

// WithoutVDSO copies a Go program so that it asks the kernel for the time. Otherwise it would read
// it from the vDSO, where no trap can reach. The copy looks there for a name that doesn't exist.
func WithoutVDSO(program, to string) error {
	original, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	changed := bytes.ReplaceAll(original, []byte("__vdso_clock_gettime"), []byte("__vdso_clock_missing"))
	changed = bytes.ReplaceAll(changed, []byte("__kernel_clock_gettime"), []byte("__kernel_clock_missing"))
	if bytes.Equal(changed, original) {
		return errors.New(program + " doesn't find its clock in any known way")
	}
	syscall.ForkLock.RLock() // a child forked meanwhile would hold the file open, and it could not be run
	defer syscall.ForkLock.RUnlock()
	return os.WriteFile(to, changed, 0o700)
}
