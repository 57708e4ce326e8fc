package bucket

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"time"
)

// maxCalls bounds the calls on a folder that are under way, and so the threads that a hung one can hold.
const maxCalls = 64

// A limited bucket gives up on a call when its context ends, or after a timeout. It is for a folder: no call on
// a file system can be interrupted, and one on a network's hangs for as long as its server is away.
//
// A call that was given up goes on by itself. So changes to one name take turns: a Delete that has
// succeeded is never undone by an earlier Put of this process.
type limited struct {
	inner   Bucket
	timeout time.Duration
	places  chan struct{}

	mu       sync.Mutex
	changing map[string]chan struct{} // by name; closed when the change has ended
}

func limit(inner Bucket, timeout time.Duration) *limited {
	return &limited{inner: inner, timeout: timeout, places: make(chan struct{}, maxCalls), changing: map[string]chan struct{}{}}
}

func (l *limited) Put(ctx context.Context, name string, data []byte) error {
	data = bytes.Clone(data) // the call may outlive the caller's loan of it
	return l.change(ctx, name, func(ctx context.Context) error { return l.inner.Put(ctx, name, data) })
}

func (l *limited) Delete(ctx context.Context, name string) error {
	return l.change(ctx, name, func(ctx context.Context) error { return l.inner.Delete(ctx, name) })
}

func (l *limited) Get(ctx context.Context, name string) ([]byte, error) {
	return call(ctx, l, name, func(ctx context.Context) ([]byte, error) { return l.inner.Get(ctx, name) })
}

func (l *limited) GetPart(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	return call(ctx, l, name, func(ctx context.Context) ([]byte, error) { return l.inner.GetPart(ctx, name, offset, size) })
}

func (l *limited) Modified(ctx context.Context, name string) (time.Time, error) {
	return call(ctx, l, name, func(ctx context.Context) (time.Time, error) { return l.inner.Modified(ctx, name) })
}

func (l *limited) List(ctx context.Context, folder string) (map[string]int64, error) {
	return call(ctx, l, folder, func(ctx context.Context) (map[string]int64, error) { return l.inner.List(ctx, folder) })
}

// Names goes by its context's deadline, if there is one, since a vast folder may take longer than any one object.
func (l *limited) Names(ctx context.Context, folder string, enough int, prefixes ...string) ([]string, error) {
	names := func(ctx context.Context) ([]string, error) { return l.inner.Names(ctx, folder, enough, prefixes...) }
	if _, bounded := ctx.Deadline(); bounded {
		return callUntil(ctx, l, folder, names)
	}
	return call(ctx, l, folder, names)
}

func (l *limited) change(ctx context.Context, name string, do func(context.Context) error) error {
	_, err := call(ctx, l, name, func(ctx context.Context) (none struct{}, _ error) {
		end, err := l.takeTurn(ctx, name)
		if err != nil {
			return none, err
		}
		defer end()
		return none, do(ctx)
	})
	return err
}

// takeTurn waits until no other change to the name is under way. One that has been given up gets no turn.
func (l *limited) takeTurn(ctx context.Context, name string) (end func(), err error) {
	ours := make(chan struct{})
	for {
		l.mu.Lock()
		earlier, err := l.changing[name], ctx.Err()
		if earlier == nil && err == nil {
			l.changing[name] = ours
		}
		l.mu.Unlock()
		if err != nil {
			return nil, err
		}
		if earlier == nil {
			break
		}
		select {
		case <-earlier:
		case <-ctx.Done():
		}
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.changing, name)
		close(ours)
	}, nil
}

func call[T any](ctx context.Context, l *limited, name string, do func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, l.timeout)
	defer cancel()
	return callUntil(ctx, l, name, do)
}

// callUntil runs do on a goroutine of its own, which keeps its place until it ends.
func callUntil[T any](ctx context.Context, l *limited, name string, do func(context.Context) (T, error)) (none T, _ error) {
	select {
	case l.places <- struct{}{}:
	case <-ctx.Done():
		return none, unanswered(ctx, name)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer func() { <-l.places }()
		var err error
		result, err = do(ctx)
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, unanswered(ctx, name)
	}
}

func unanswered(ctx context.Context, name string) error {
	return fmt.Errorf("the backups' folder gave no answer about %s: %w", name, ctx.Err())
}
