// Package reload keeps a value up to date with the files that it is made from.
package reload

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"heatsink/internal/sys/wait"
)

// lookEvery is how often the files are read. Polling works however they are
// replaced, as through the symbolic links of a mounted Kubernetes secret.
const lookEvery = time.Second

// A Value is the last good result of parsing some small files.
type Value[T any] struct {
	paths   []string
	parse   func(texts []string) (*T, error)
	texts   []string // that current was made from
	current atomic.Pointer[T]
}

// Open reads the files for the first time.
func Open[T any](parse func(texts []string) (*T, error), paths ...string) (*Value[T], error) {
	v := &Value[T]{paths: paths, parse: parse}
	_, err := v.refresh()
	return v, err
}

// Current may be called from any goroutine.
func (v *Value[T]) Current() *T { return v.current.Load() }

// Next waits until the files have changed and the value with them, or else ctx has ended.
// Files that are missing, half copied or at odds with each other leave the value as it is.
func (v *Value[T]) Next(ctx context.Context) (changed bool) {
	complaint := ""
	for !changed && wait.For(ctx, lookEvery) {
		var err error
		if changed, err = v.refresh(); changed {
			slog.Info("reloaded", "files", v.paths)
		} else if err != nil && err.Error() != complaint {
			complaint = err.Error()
			slog.Warn("can't reload; going on with what was read before", "files", v.paths, "err", err)
		}
	}
	return changed
}

// Follow takes every change until ctx ends.
func (v *Value[T]) Follow(ctx context.Context) {
	for v.Next(ctx) {
	}
}

func (v *Value[T]) refresh() (changed bool, _ error) {
	var texts []string
	for _, path := range v.paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return false, err
		}
		texts = append(texts, string(text))
	}
	if slices.Equal(texts, v.texts) {
		return false, nil
	}
	value, err := v.parse(texts)
	if err != nil {
		return false, err
	}
	v.texts = texts
	v.current.Store(value)
	return true, nil
}
