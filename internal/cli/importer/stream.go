package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/sys/wait"
)

const (
	// Shards are listed at these gaps: the first after one has ended, and the second at most. DynamoDB allows ten listings a second.
	soonestListing, latestListing = 200 * time.Millisecond, time.Minute
	// orphanWait is how long a shard may be listed without its parent, as can happen just after both were made.
	orphanWait = 15 * time.Second
	// shardMemory is how long a shard that has ended is remembered once it isn't listed. One that came back would be applied again.
	shardMemory = 48 * time.Hour
)

// A position is how far a stream has been applied.
type position struct {
	ARN     string
	Began   time.Time // every change since then is in the shards
	Through time.Time // see place.through
	Shards  map[string]*place
	Gap     string `json:",omitempty"` // why it can't be followed any further
	// ClosedBy is the value of the source's wire.ClosedTag, once that has been seen in force while the stream was enabled.
	ClosedBy string `json:",omitempty"`
}

// A gap is an error after which the stream no longer tells how the two tables differ.
type gap struct{ error }

// A stream applies a source's records to the table: those of each item in order, and so each shard's after its parent's.
type stream struct {
	from   Caller // whose calls are insistent
	schema item.Schema
	write  func(context.Context, changes) error
	save   func() error // the position, as it is when this is called or later
	pages  *pages
	count  func(records int)
	relist chan struct{} // a shard has ended, or seems to have
	// heatsinks is whether its shards never rotate.
	heatsinks bool

	mu      *sync.Mutex // also guards the checkpoint that holds the position
	saved   *position
	unsaved bool // some place is further on than the checkpoint says
	written lastWrite
	waiters int       // in await
	orphans time.Time // since when a shard has been without its parent
}

// A lastWrite tells of the records that aren't expiries.
type lastWrite struct{ applied, dated time.Time }

func (s *stream) call(ctx context.Context, name string, in, out any) error {
	return s.from.CallAs(ctx, rand.Text(), client.Streams+name, in, out)
}

type listedShard struct {
	ID                  string `json:"ShardId"`
	Parent              string `json:"ParentShardId"`
	SequenceNumberRange struct{ StartingSequenceNumber, EndingSequenceNumber string }
}

// list returns the stream's status from before its shards were listed. That is DISABLED only if every page says so:
// each may come from another router, and one that is behind may lack the newest shards.
func (s *stream) list(ctx context.Context) (status string, shards []listedShard, _ error) {
	for in := (object{"StreamArn": s.saved.ARN}); ; {
		var out struct {
			StreamDescription struct {
				StreamStatus, LastEvaluatedShardId string
				Shards                             []listedShard
			}
		}
		if err := s.call(ctx, "DescribeStream", in, &out); client.IsType(err, "ResourceNotFoundException") {
			return "", nil, gap{fmt.Errorf("its stream is gone (%w)", err)}
		} else if err != nil {
			return "", nil, fmt.Errorf("listing its stream's shards: %w", err)
		}
		page := out.StreamDescription
		if status == "" || status == "DISABLED" {
			status = page.StreamStatus
		}
		if shards = append(shards, page.Shards...); status == "" {
			return "", nil, errors.New("its answer to DescribeStream has no StreamStatus")
		} else if page.LastEvaluatedShardId == "" {
			return status, shards, nil
		}
		in["ExclusiveStartShardId"] = page.LastEvaluatedShardId
	}
}

func (s *stream) seek(ctx context.Context, shard, kind, sequence string) (string, error) {
	in := object{"StreamArn": s.saved.ARN, "ShardId": shard, "ShardIteratorType": kind}
	if sequence != "" {
		in["SequenceNumber"] = sequence
	}
	var out struct{ ShardIterator string }
	err := s.call(ctx, "GetShardIterator", in, &out)
	if err == nil && out.ShardIterator == "" {
		err = errors.New("its answer to GetShardIterator has no ShardIterator")
	}
	return out.ShardIterator, err
}

// begin makes the position that of the stream's present end. In release 0.5, a shard that is listed as closed may still be taking its last records.
func (s *stream) begin(ctx context.Context) error {
	status, shards, err := s.list(ctx)
	for err == nil && (status == "ENABLING" || status == "ENABLED" && len(shards) == 0) && wait.For(ctx, soonestListing) {
		status, shards, err = s.list(ctx)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	} else if status != "ENABLED" {
		return fmt.Errorf("its stream is %s", status)
	}
	now, places := time.Now(), map[string]*place{}
	for _, shard := range shards {
		if shard.Parent != "" {
			places[shard.Parent] = &place{Ended: now} // unless it is listed too
		}
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(changesAtOnce)
	for _, shard := range shards {
		p := &place{Parent: shard.Parent, Start: shard.SequenceNumberRange.StartingSequenceNumber}
		places[shard.ID] = p
		all.Go(func() (err error) {
			p.Iterator, err = s.seek(ctx, shard.ID, "LATEST", "")
			gone := client.IsType(err, "ResourceNotFoundException") || client.IsType(err, "TrimmedDataAccessException")
			if gone && shard.SequenceNumberRange.EndingSequenceNumber != "" {
				p.Ended, err = now, nil
			}
			return err
		})
	}
	s.saved.Began, s.saved.Through, s.saved.Shards = now, now, places
	return all.Wait()
}

// run returns nil only once the stream is disabled, and every record that it will ever have has been applied.
func (s *stream) run(ctx context.Context) error {
	all, ctx := errgroup.WithContext(ctx)
	all.Go(func() error {
		for pause := soonestListing; ; pause = min(2*pause, latestListing) {
			status, shards, err := s.list(ctx)
			if err != nil {
				return err
			}
			next, err := s.review(shards, status == "DISABLED")
			if err != nil || next.ended {
				return err
			}
			for id, at := range next.begin {
				all.Go(func() error {
					defer wait.Wake(s.relist)
					return s.readShard(ctx, id, at)
				})
			}
			if next.waits {
				pause = min(pause, idlePoll)
			}
			if !wait.For(ctx, soonestListing) {
				return ctx.Err()
			}
			select {
			case <-s.relist:
				pause = soonestListing / 2
			case <-time.After(pause - soonestListing):
			case <-ctx.Done():
			}
		}
	})
	return all.Wait()
}

// A schedule is what a listing calls for.
type schedule struct {
	begin map[string]place
	waits bool // for a shard that isn't listed yet
	ended bool
}

func (s *stream) review(listed []listedShard, disabled bool) (next schedule, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	places, through := s.saved.Shards, s.throughLocked()
	children, present := map[string]int{}, map[string]bool{}
	for _, shard := range listed {
		if places[shard.ID] == nil {
			places[shard.ID] = &place{Parent: shard.Parent, Start: shard.SequenceNumberRange.StartingSequenceNumber, through: through}
		}
		p := places[shard.ID]
		p.closed, present[shard.ID] = p.closed || disabled || shard.SequenceNumberRange.EndingSequenceNumber != "", true
		children[shard.Parent]++
	}
	next.begin, next.ended = map[string]place{}, disabled
	orphan := ""
	for id, p := range places {
		p.closed = p.closed || children[id] > 0
		switch parent := places[p.Parent]; {
		case !p.Ended.IsZero():
			p.Retired = p.Retired || children[id] > 0 || disabled || !present[id] // one that has been trimmed gets no more children
			next.waits = next.waits || !p.Retired
			continue
		case p.reading:
		case p.Parent != "" && parent == nil:
			orphan = p.Parent
		case parent != nil && parent.Ended.IsZero():
		case parent != nil && p.Iterator == "" && children[p.Parent] == 1 && s.heatsinks:
			// Heatsink's shards don't rotate, and have two children when their table grows.
			return next, gap{errors.New("it has been salvaged, and may have lost writes that this cluster still has. Save those first, if you want them")}
		default:
			if p.through = later(p.through, through); parent != nil {
				p.through = later(p.through, parent.through)
			}
			p.Parent, p.reading = "", true
			next.begin[id] = *p
		}
		next.ended = false
	}
	if orphan == "" {
		s.orphans = time.Time{}
	} else if s.orphans, next.waits = cmp.Or(s.orphans, time.Now()), true; time.Since(s.orphans) > orphanWait {
		return next, gap{fmt.Errorf("its shard %s has been trimmed before it was read", orphan)}
	}
	maps.DeleteFunc(places, func(id string, p *place) bool {
		return p.Retired && !present[id] && children[id] == 0 && time.Since(p.Ended) > shardMemory
	})
	return next, nil
}

// apply takes one shard's stretches in turn.
func (s *stream) apply(ctx context.Context, id string, next stretch) error {
	var due bool
	s.change(id, func(p *place) {
		if due, s.unsaved = s.unsaved || next.records > 0, false; next.records == 0 {
			return
		} else if p.Iterator != "" {
			p.Iterator, p.Start = "", next.first
		}
		p.Sent = next.last
	})
	if due {
		if err := s.save(); err != nil {
			return err
		}
	}
	if err := s.pages.overtake(ctx, next.changes, s.write); err != nil {
		return err
	}
	s.count(next.records)
	s.change(id, func(p *place) {
		if p.through = later(p.through, next.through); !next.written.IsZero() {
			s.written = lastWrite{time.Now(), later(s.written.dated, next.written)}
		}
		if p.Done, s.unsaved = cmp.Or(next.last, p.Done), s.unsaved || next.records > 0; next.ended {
			*p = place{Ended: time.Now(), through: p.through}
		} else if p.Iterator != "" {
			p.Iterator = next.next
		}
	})
	if next.ended {
		return s.save()
	}
	return nil
}

func later(a, b time.Time) time.Time { return slices.MaxFunc([]time.Time{a, b}, time.Time.Compare) }

func earlier(a, b time.Time) time.Time { return slices.MinFunc([]time.Time{a, b}, time.Time.Compare) }

func (s *stream) change(id string, change func(*place)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change(s.saved.Shards[id])
}

func (s *stream) isClosed(id string) (closed bool) {
	s.change(id, func(p *place) { closed = p.closed })
	return closed
}

// throughLocked returns the time up to which the table seems to have every change. It never goes back.
func (s *stream) throughLocked() time.Time {
	least := time.Now()
	for _, p := range s.saved.Shards {
		if !p.Retired && p.through.Before(least) {
			least = p.through
		}
	}
	if least.After(s.saved.Through) {
		s.saved.Through = least
	}
	return s.saved.Through
}

func (s *stream) progress() (through time.Time, _ lastWrite) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.throughLocked(), s.written
}

// await returns once every shard has been read again, to what seems to be its end.
func (s *stream) await(ctx context.Context) error {
	count := func(n int) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.waiters += n
	}
	count(1)
	defer count(-1)
	for since := time.Now(); wait.For(ctx, firstPause); {
		if through, _ := s.progress(); through.After(since) {
			return nil
		}
	}
	return ctx.Err()
}

func (s *stream) awaited() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.waiters > 0
}
