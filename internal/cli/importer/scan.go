package importer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/data/item"
)

// A cursor is how far one segment of a Scan has come.
type cursor struct {
	After json.RawMessage `json:",omitempty"`
	Ended bool
}

// readPage returns the items after the cursor, and the cursor after them.
func readPage(ctx context.Context, c Caller, table string, segment, segments int, at cursor) ([]json.RawMessage, cursor, error) {
	in := object{"TableName": table, "ConsistentRead": true}
	if segments > 1 {
		in["Segment"], in["TotalSegments"] = segment, segments
	}
	if at.After != nil {
		in["ExclusiveStartKey"] = at.After
	}
	var page struct {
		Items            []json.RawMessage
		Count            *int
		LastEvaluatedKey map[string]json.RawMessage
	}
	switch err := call(ctx, c, "Scan", in, &page); {
	case err != nil:
		return nil, at, err
	case page.Items == nil && page.Count == nil: // or any other answer would pass for the table's end, in verifying too
		return nil, at, errors.New("its answer to a Scan has neither Items nor a Count")
	case page.Count != nil && *page.Count != len(page.Items):
		return nil, at, fmt.Errorf("its answer to a Scan has %d items, and a Count of %d", len(page.Items), *page.Count)
	case len(page.LastEvaluatedKey) == 0:
		return page.Items, cursor{Ended: true}, nil
	}
	after, err := json.Marshal(page.LastEvaluatedKey)
	return page.Items, cursor{After: after}, err
}

// scan reads the segments side by side, each from its cursor. It hands over each page with the cursor that follows it.
func scan(ctx context.Context, c Caller, table string, from []cursor, take func(ctx context.Context, segment int, items []json.RawMessage, next cursor) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for segment, at := range from {
		all.Go(func() error {
			for !at.Ended {
				items, next, err := readPage(ctx, c, table, segment, len(from), at)
				if err != nil {
					return fmt.Errorf("scanning: %w", err)
				}
				if err := take(ctx, segment, items, next); err != nil {
					return err
				}
				at = next
			}
			return nil
		})
	}
	return all.Wait()
}

// A sum stands for a set of items, in whatever order they came. Two services scan in different orders, so their items
// can't be compared as they come, and looking each one up would cost a read for every item instead of one for every 4 KiB.
type sum struct {
	items  int64
	hashes [2]uint64
}

func (s sum) plus(other sum) sum {
	return sum{s.items + other.items, [2]uint64{s.hashes[0] + other.hashes[0], s.hashes[1] + other.hashes[1]}}
}

// A digest sums a table's items by the minute of their expiry. The source goes on deleting
// items as they expire, and which of them that may have hit is known only once both scans have ended.
type digest struct {
	expiresBy string
	began     time.Time

	mu       sync.Mutex
	byMinute map[int64]sum
}

const (
	// clockSlack allows for a source whose clock is ahead of ours.
	clockSlack = time.Minute
	// tooOld is the age from which a date means "never" to DynamoDB and to us: five years, however leap days are counted.
	tooOld = 5 * 366 * 24 * time.Hour
	// horizon bounds a digest's size. Items that outlast it are summed together.
	horizon = 7 * 24 * time.Hour
)

func (d *digest) add(text []byte) error {
	it, err := item.ParseItem(text) // which has one form for sets in any order, and for numbers in any spelling
	if err != nil {
		return err
	}
	expiry := d.began.Add(horizon).Unix()
	if at, ok := it.Get(d.expiresBy).Whole(); ok && d.expiresBy != "" && at > d.began.Add(-tooOld).Unix() {
		expiry = min(expiry, max(at, d.began.Unix()))
	}
	hash := sha256.Sum256(it)
	one := sum{1, [2]uint64{binary.BigEndian.Uint64(hash[:]), binary.BigEndian.Uint64(hash[8:])}}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byMinute[expiry/60] = d.byMinute[expiry/60].plus(one)
	return nil
}

// split sums the items that can't have expired by then, and counts the others.
func (d *digest) split(now time.Time) (live sum, expiring int64) {
	for minute, s := range d.byMinute {
		if minute > now.Add(clockSlack).Unix()/60 {
			live = live.plus(s)
		} else {
			expiring += s.items
		}
	}
	return live, expiring
}

// read takes in a whole table, and counts its items as it goes.
func (d *digest) read(ctx context.Context, c Caller, table string, segments int, count *atomic.Int64) error {
	d.byMinute = map[int64]sum{}
	return scan(ctx, c, table, make([]cursor, segments), func(_ context.Context, _ int, items []json.RawMessage, _ cursor) error {
		for _, text := range items {
			if err := d.add(text); err != nil {
				return err
			}
		}
		count.Add(int64(len(items)))
		return nil
	})
}
