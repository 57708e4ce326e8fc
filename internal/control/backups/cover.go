package backups

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/agent"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

var errNoLeader = errors.New("a partition has no leader")

// A coverage gets every hash of a table worked on exactly once, by whichever node leads it, all nodes side by side.
// It keeps account of hashes and never of partitions, so a split, a merge or a failover only
// changes who is asked for what is left. Everything but the steps happens on one goroutine.
type coverage struct {
	before  []*wire.BackupSegment // what earlier runs have done, in hash order
	leaders func(context.Context) (*keyspace.Map[string], error)
	// step works from the first hash on, and returns the last that it has done. If it fails it has done none.
	step func(ctx context.Context, address string, hashes keyspace.Range) (last uint64, err error)
	note func(error)
	rank string // see turns.take
	// calling counts the steps that have had their turn.
	calling atomic.Int32

	// Each hash that isn't done is in one of these.
	unplanned []keyspace.Range
	queued    map[string][]keyspace.Range // by leader
	tasks     map[*task]struct{}

	ended chan *task
	steps sync.WaitGroup
	// failingTook is the longest that a step has taken to fail, since the last that succeeded.
	failingTook time.Duration
}

type task struct {
	address string
	hashes  keyspace.Range
	cancel  context.CancelFunc
	began   time.Time
	last    uint64
	err     error
}

// run returns nil once all is done. It fails only if the context ends, or the table is gone.
func (c *coverage) run(ctx context.Context) error {
	c.unplanned, c.tasks, c.ended = gaps(c.before), map[*task]struct{}{}, make(chan *task)
	ctx, cancel := context.WithCancel(ctx)
	defer c.steps.Wait()
	defer cancel()
	var failedAt time.Time
	var stepFailed bool
	for pause := firstPause; !c.done(); {
		err := c.plan(ctx)
		if status.Code(err) == codes.NotFound {
			return err
		}
		advanced, failure := c.work(ctx, time.After(pause))
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case advanced:
			pause, c.failingTook, stepFailed = firstPause, 0, false
			c.note(nil)
		case failure != nil: // a step costs the nodes and the store something, and asking for leaders doesn't
			pause, stepFailed = min(2*pause, longestPause), true
			fallthrough
		case err != nil:
			failedAt = time.Now()
			c.note(cmp.Or(failure, err))
		case !failedAt.IsZero() && !stepFailed, c.hasOutlasted(failedAt): // one step may take many minutes, so its end can't be waited for
			c.note(nil)
		}
	}
	return nil
}

// hasOutlasted reports whether a failure would have come again by now, if its cause were still there.
func (c *coverage) hasOutlasted(failedAt time.Time) bool {
	quiet := time.Since(failedAt) - 2*longestPause
	return quiet > 0 && (c.calling.Load() == 0 || !failedAt.IsZero() && quiet > 2*c.failingTook)
}

// gaps returns the hashes that are in none of the segments, which are in order.
func gaps(segments []*wire.BackupSegment) (left []keyspace.Range) {
	next := keyspace.All.First
	for _, s := range segments {
		if s.First > next {
			left = append(left, keyspace.Range{First: next, Last: s.First - 1})
		}
		if s.Last == keyspace.All.Last {
			return left
		}
		next = s.Last + 1
	}
	return append(left, keyspace.Range{First: next, Last: keyspace.All.Last})
}

func (c *coverage) done() bool { return len(c.unplanned)+len(c.queued)+len(c.tasks) == 0 }

// plan deals out all that hasn't been started, by who leads it now.
func (c *coverage) plan(ctx context.Context) error {
	leaders, err := c.leaders(ctx)
	if err != nil {
		return err
	}
	for address := range c.queued {
		c.withdraw(address)
	}
	left := c.unplanned
	c.unplanned, c.queued = nil, map[string][]keyspace.Range{}
	for _, hashes := range left {
		for span, address := range leaders.Overlapping(hashes) {
			part := keyspace.Range{First: max(span.First, hashes.First), Last: min(span.Last, hashes.Last)}
			if address == "" {
				c.unplanned, err = append(c.unplanned, part), errNoLeader
			} else {
				c.queued[address] = append(c.queued[address], part)
			}
		}
	}
	for t := range c.tasks {
		// A node that is paused or cut off never answers, but it does get replaced.
		if address, _ := leaders.Get(t.hashes.First); address != "" && address != t.address {
			t.cancel()
		}
	}
	return err
}

func (c *coverage) withdraw(address string) {
	c.unplanned = append(c.unplanned, c.queued[address]...)
	delete(c.queued, address)
}

// work keeps each node busy from its queue until it is time to plan again. A node that fails rests until then.
func (c *coverage) work(ctx context.Context, until <-chan time.Time) (advanced bool, failure error) {
	for address := range c.queued {
		c.start(ctx, address)
	}
	for !c.done() {
		select {
		case <-ctx.Done():
			return advanced, failure
		case <-until:
			return advanced, failure
		case t := <-c.ended:
			delete(c.tasks, t)
			if t.err != nil {
				c.withdraw(t.address)
				c.unplanned, failure = append(c.unplanned, t.hashes), t.err
				c.failingTook = max(c.failingTook, time.Since(t.began))
				continue
			}
			if advanced = true; t.last < t.hashes.Last {
				c.queued[t.address] = append(c.queued[t.address], keyspace.Range{First: t.last + 1, Last: t.hashes.Last})
			}
			c.start(ctx, t.address)
		}
	}
	return advanced, failure
}

func (c *coverage) start(ctx context.Context, address string) {
	busy := 0
	for t := range c.tasks {
		if t.address == address {
			busy++
		}
	}
	for ; busy < agent.CallsAtOnce && len(c.queued[address]) > 0; busy++ {
		stepping, cancel := context.WithCancel(ctx)
		t := &task{address: address, hashes: c.queued[address][0], cancel: cancel, began: time.Now()}
		c.queued[address], c.tasks[t] = c.queued[address][1:], struct{}{}
		c.steps.Go(func() {
			defer cancel()
			t.last, t.err = c.step(stepping, address, t.hashes)
			select {
			case c.ended <- t:
			case <-ctx.Done():
			}
		})
	}
	if len(c.queued[address]) == 0 {
		delete(c.queued, address)
	}
}
