package importer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"heatsink/internal/data/item"
	"heatsink/internal/sys/wait"
)

const (
	pageUnits   = 256 // the read units of a full page of a Scan
	lookUpItems = 100 // BatchGetItem's limit
	// maxSeen bounds the keys that a comparison remembers, at 8 bytes each. The others cost the source a read each.
	maxSeen = 1 << 24
)

// A pass is one scan of a table, while the stream is being applied. Sums of items can't verify that, since the two scans see different moments.
type pass int

const (
	copying  pass = iota // writes the source's items
	checking             // looks them up here, and mends those that differ
	pruning              // looks up at the source the items that are here, unless it has seen them there
	compared
)

// A comparison is the passes of one run.
type comparison struct {
	*follower
	source *Plan         // as it was when they began
	limit  *rate.Limiter // of the source's read units

	seenMu sync.Mutex
	seen   []uint64 // hashes of keys that the source has had since the stream began, which therefore tells of their deletion
}

// compare makes the passes that are left, and returns how many items differed.
func (t *follower) compare(ctx context.Context) (mended int64, _ error) {
	if err := t.stream.await(ctx); err != nil { // a backlog's keys would pile up in the pages
		return 0, err
	}
	select {
	case t.job.turns <- struct{}{}:
		defer func() { <-t.job.turns }()
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	t.settings.Lock()
	source := t.Plan
	t.settings.Unlock()
	perSecond := cmp.Or(t.job.Reads, max(source.readable/2, 1))
	c := &comparison{follower: t, source: source, limit: rate.NewLimiter(rate.Limit(perSecond), 4*pageUnits)}
	parts, fill := min(max(int(perSecond/pageUnits), 1), segments), t.job.Budget
	if _, next, err := readPage(ctx, t.job.source(), t.name, 0, 1, cursor{}); err != nil {
		return 0, fmt.Errorf("scanning: %w", err)
	} else if next.Ended {
		parts, fill = 1, t.job.smallFill()
	}
	if _, err := t.reconcile(ctx, func() error { t.scanFill = fill; return nil }); err != nil {
		return 0, err
	}
	before := t.mended.Load()
	for t.saved.Pass < compared {
		if t.saved.Cursors == nil {
			t.locked(func() { t.saved.Cursors = make([]cursor, parts) })
		}
		all, ctx := errgroup.WithContext(ctx)
		for segment := range t.saved.Cursors {
			all.Go(func() error { return c.scan(ctx, segment) })
		}
		if err := all.Wait(); err != nil {
			return 0, err
		}
		slices.Sort(c.seen)
		t.locked(func() { t.saved.Pass, t.saved.Cursors = t.saved.Pass+1, nil })
	}
	return t.mended.Load() - before, t.saveShared()
}

func (c *comparison) scan(ctx context.Context, segment int) error {
	pass := c.saved.Pass
	for at := c.saved.Cursors[segment]; !at.Ended; {
		var here changes
		var units int
		made, err := c.stream.pages.mend(ctx, func() (there changes, err error) {
			if pass == pruning {
				if here, at, _, err = c.read(ctx, c.to, segment, at); err == nil {
					maps.DeleteFunc(here, func(key string, _ json.RawMessage) bool { return c.hasSeen(key) })
					there, err = c.lookUp(ctx, c.job.source(), here, c.limit)
				}
			} else if there, at, units, err = c.read(ctx, c.job.source(), segment, at); err == nil && pass == checking {
				c.see(there)
				here, err = c.lookUp(ctx, c.to, there, nil)
				c.job.Verified.Add(int64(len(there)))
			}
			maps.DeleteFunc(there, func(key string, text json.RawMessage) bool { return alike(text, here[key]) })
			return there, err
		}, c.stream.await, c.write)
		if err != nil {
			return err
		}
		for key, text := range made {
			if pass != copying && (text != nil || !c.hasExpired(here[key])) {
				c.mended.Add(1)
			}
		}
		c.locked(func() { c.saved.Cursors[segment] = at })
		if err := cmp.Or(c.saveShared(), c.limit.WaitN(ctx, min(units, c.limit.Burst()))); err != nil {
			return err
		}
	}
	return nil
}

// read returns a page, and about what it has cost.
func (c *comparison) read(ctx context.Context, from Caller, segment int, at cursor) (_ changes, next cursor, units int, _ error) {
	items, next, err := readPage(ctx, from, c.name, segment, len(c.saved.Cursors), at)
	if err != nil {
		return nil, at, 0, fmt.Errorf("scanning: %w", err)
	}
	found, size := make(changes, len(items)), 0
	for _, text := range items {
		size += len(text)
	}
	return found, next, min(int(item.ReadUnits(size)), pageUnits), found.put(c.schema, items)
}

func (c changes) put(schema item.Schema, items []json.RawMessage) error {
	for _, text := range items {
		key, err := keyOf(schema, text)
		if err != nil {
			return fmt.Errorf("one of its items is not DynamoDB's: %w", err)
		}
		c[key] = text
	}
	return nil
}

// lookUp returns the state of each of these items in the other table. The limit may be nil.
func (c *comparison) lookUp(ctx context.Context, from Caller, items changes, limit *rate.Limiter) (changes, error) {
	found := make(changes, len(items))
	var keys []json.RawMessage
	for key := range items {
		found[key], keys = nil, append(keys, keyText(c.schema, key))
	}
	for len(keys) > 0 {
		n := min(len(keys), lookUpItems)
		if limit != nil {
			if err := limit.WaitN(ctx, n); err != nil {
				return nil, err
			}
		}
		var out struct {
			Responses       map[string][]json.RawMessage
			UnprocessedKeys map[string]struct{ Keys []json.RawMessage }
		}
		in := object{"RequestItems": object{c.name: object{"Keys": keys[:n], "ConsistentRead": true}}}
		if err := call(ctx, from, "BatchGetItem", in, &out); err != nil {
			return nil, fmt.Errorf("looking items up: %w", err)
		} else if out.Responses == nil { // or any other answer would have the items deleted
			return nil, errors.New("its answer to BatchGetItem has no Responses")
		} else if err := found.put(c.schema, out.Responses[c.name]); err != nil {
			return nil, err
		}
		left := out.UnprocessedKeys[c.name].Keys
		if keys = append(keys[n:], left...); len(left) > 0 {
			wait.For(ctx, firstPause)
		}
	}
	return found, nil
}

// alike disregards the order of attributes and of sets, and the spelling of numbers.
func alike(a, b json.RawMessage) bool {
	if bytes.Equal(a, b) || a == nil || b == nil {
		return bytes.Equal(a, b)
	}
	first, err := item.ParseItem(a)
	second, otherErr := item.ParseItem(b)
	return err == nil && otherErr == nil && bytes.Equal(first, second)
}

// hasExpired excuses an item that the source lacks. That goes on deleting them when its writers have stopped.
func (c *comparison) hasExpired(text json.RawMessage) bool {
	it, _ := item.ParseItem(text)
	at, dated := it.Get(c.source.expiresBy).Whole()
	return dated && c.source.expiresBy != "" && at > time.Now().Add(-tooOld).Unix() && at <= time.Now().Add(clockSlack).Unix()
}

func (c *comparison) see(items changes) {
	c.seenMu.Lock()
	defer c.seenMu.Unlock()
	for key := range items {
		if len(c.seen) < maxSeen {
			c.seen = append(c.seen, xxhash.Sum64String(key))
		}
	}
}

func (c *comparison) hasSeen(key string) bool {
	_, found := slices.BinarySearch(c.seen, xxhash.Sum64String(key))
	return found
}
