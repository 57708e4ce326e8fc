package importer

import (
	"context"
	"encoding/json"
	"maps"
	"sync"
)

// pages keep a scan's writes from undoing the stream's.
//
// A scanned item has no sequence number. But it is no older than any record that was applied before its page was asked for, and
// every later change has a record that is yet to be applied. So a page leaves to the stream each item that the stream has touched since.
type pages struct {
	mu   sync.Mutex
	open map[*page]bool
}

// A page is open from before it is read until its writes have been answered.
type page struct {
	touched map[string]bool // nil once it has its changes
	changes changes
	writing bool
	closed  chan struct{}
}

// mend makes the changes that find returns, but for those that the stream touches before await has returned. It returns the ones that it made.
func (ps *pages) mend(ctx context.Context, find func() (changes, error), await func(context.Context) error, write func(context.Context, changes) error) (changes, error) {
	p := &page{touched: map[string]bool{}, closed: make(chan struct{})}
	ps.locked(func() { ps.open[p] = true })
	defer close(p.closed)
	defer ps.locked(func() { delete(ps.open, p) })
	found, err := find()
	if err != nil || len(found) == 0 {
		return nil, err
	}
	ps.locked(func() {
		maps.DeleteFunc(found, func(key string, _ json.RawMessage) bool { return p.touched[key] })
		p.touched, p.changes = nil, found
	})
	if err := await(ctx); err != nil { // or the stream would then bring the states that led up to these
		return nil, err
	}
	ps.locked(func() { p.writing = true })
	return found, write(ctx, found)
}

// overtake makes the stream's changes, after any write of the same items that a page has under way.
func (ps *pages) overtake(ctx context.Context, c changes, write func(context.Context, changes) error) error {
	for _, p := range ps.strike(c) {
		select {
		case <-p.closed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer ps.strike(c) // from pages that have been opened meanwhile
	return write(ctx, c)
}

// strike returns the pages for which it is too late.
func (ps *pages) strike(c changes) (writing []*page) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for p := range ps.open {
		for key := range c {
			if p.touched != nil {
				p.touched[key] = true
			} else if !p.writing {
				delete(p.changes, key)
			} else if _, both := p.changes[key]; both {
				writing = append(writing, p)
				break
			}
		}
	}
	return writing
}

func (ps *pages) locked(do func()) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	do()
}
