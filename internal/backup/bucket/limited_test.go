package bucket

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A named pipe stands in for a mount whose server is away. Control waits for its jobs before it can be elected again, and a node before it stops.
func TestACallOnAFolderThatHangsEndsWithItsContext(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "manifest")
	location, _ := FolderURL(dir)
	b, err := Open(t.Context(), location)
	if err := errors.Join(err, syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		_, err := b.Get(ctx, "manifest")
		ended <- err
	}()
	select {
	case err := <-ended:
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it gave %v", err)
		}
	case <-time.After(20 * time.Second):
		t.Error("it still waits")
	}
	if err := b.Put(t.Context(), "other", nil); err != nil {
		t.Errorf("another file: %v", err)
	}
	if writer, err := os.OpenFile(pipe, os.O_RDWR, 0); err == nil {
		writer.Close() // which lets the reader go
	}
}

// A hung bucket holds one object, and answers nothing but Delete until it is released.
type hung struct {
	Bucket
	released chan struct{}
	calls    atomic.Int32
	exists   atomic.Bool
}

func (h *hung) Get(context.Context, string) ([]byte, error) {
	h.calls.Add(1)
	<-h.released
	return nil, nil
}

func (h *hung) Put(context.Context, string, []byte) error {
	<-h.released
	h.exists.Store(true)
	return nil
}

func (h *hung) Delete(context.Context, string) error {
	h.exists.Store(false)
	return nil
}

func TestAHungFolderHoldsOnlySoManyCallsAndServesOnceItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hung{released: make(chan struct{})}
		b := limit(h, transferTimeout)
		for range 2 * maxCalls {
			if _, err := b.Get(t.Context(), "a"); err == nil {
				t.Fatal("it answered")
			}
		}
		if calls := h.calls.Load(); calls != maxCalls {
			t.Errorf("%d calls hang", calls)
		}
		close(h.released)
		if _, err := b.Get(t.Context(), "a"); err != nil {
			t.Error(err)
		}
	})
}

func TestAPutThatWasGivenUpUndoesNoDelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := &hung{released: make(chan struct{})}
		b := limit(h, transferTimeout)
		if b.Put(t.Context(), "a", nil) == nil || b.Delete(t.Context(), "a") == nil {
			t.Error("a change succeeded while the first hung")
		}
		close(h.released)
		err := b.Delete(t.Context(), "a")
		if synctest.Wait(); err != nil || h.exists.Load() {
			t.Errorf("it exists: %v; the deletion gave %v", h.exists.Load(), err)
		}
	})
}
