package importer

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// A window is the lines that one goroutine works on, and that a checkpoint lists as done or not.
const windowItems, windowBytes = 5000, 4 << 20

// A window is some lines of one file. Every reading of an export cuts the same ones.
type window struct {
	file  int   // among the export's
	first int64 // how many of the file's items come before it
	lines []line
}

type line struct {
	number int64
	text   []byte
}

// eachWindow reads files side by side, and has so many windows taken at once, in no order. So one large file uses every core too.
// It counts the stored bytes that it reads.
func (e *Export) eachWindow(ctx context.Context, read *atomic.Int64, atOnce int, take func(context.Context, window) error) error {
	windows := make(chan window)
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error {
		defer close(windows)
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(min(atOnce, runtime.GOMAXPROCS(0)))
		for i, f := range e.files {
			readers.Go(func() error { return f.blame(f.cut(ctx, read, window{file: i}, windows)) })
		}
		return readers.Wait()
	})
	for range atOnce {
		all.Go(func() error {
			for w := range windows {
				if err := take(ctx, w); err != nil {
					return e.files[w.file].blame(err)
				}
			}
			return nil
		})
	}
	return all.Wait()
}

func (f file) cut(ctx context.Context, read *atomic.Int64, w window, windows chan<- window) error {
	size := 0
	flush := func() error {
		select {
		case windows <- w:
		case <-ctx.Done():
		}
		w, size = window{file: w.file, first: w.first + int64(len(w.lines))}, 0
		return ctx.Err()
	}
	err := f.eachLine(ctx, read, func(number int64, text []byte) error {
		if w.lines, size = append(w.lines, line{number, slices.Clone(text)}), size+len(text); len(w.lines) < windowItems && size < windowBytes {
			return nil
		}
		return flush()
	})
	if err != nil || len(w.lines) == 0 {
		return err
	}
	return flush()
}

func (f file) blame(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", f.path, err)
}
