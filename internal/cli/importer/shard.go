package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/sys/wait"
)

const (
	// A shard that has little to say is polled at these gaps: the first while it is in use, and the second at most.
	busyPoll, idlePoll = 100 * time.Millisecond, 500 * time.Millisecond
	// A page that is over half of DynamoDB's limits may have been cut short.
	shortRecords, shortBytes = 500, 512 << 10
	// recent allows for records' dates, which are rounded down to the second, and for their way into the stream.
	recent = 2 * time.Second
	// skew is more than a source's dates are likely to be wrong by. No record is left out on the strength of it.
	skew = 20 * time.Minute
	// slowWrite is how long a page may take to write before its table's budget is raised.
	slowWrite = 500 * time.Millisecond
	// maxGathered bounds the bytes of a replay that are held back.
	maxGathered = 64 << 20
)

// A place is how far one shard has been applied. Its fields are sequence numbers, but for those that say otherwise.
type place struct {
	Parent string `json:",omitempty"` // the ID of the shard that must be read to its end first
	// Iterator stands for the place until a record has been met, if the shard is older than the copy: nothing else can name its end.
	Iterator string `json:",omitempty"`
	Start    string `json:",omitempty"` // the first that is needed
	Done     string `json:",omitempty"` // the last that is known to be applied
	// Sent is saved before its record is written. A later run writes nothing until it has read so far, and so puts no item back.
	Sent    string    `json:",omitempty"`
	Ended   time.Time `json:",omitzero"`
	Retired bool      `json:",omitempty"` // it has ended, and its children have taken its place

	through time.Time // as far as can be told, it has no record from before then that is yet to be applied
	closed  bool      // the source will add none
	reading bool
}

// changes hold the last state of some items, by their keys. That of a deleted one is nil.
type changes map[string]json.RawMessage

type streamRecord struct {
	EventName    string
	UserIdentity struct{ Type string }
	Dynamodb     struct {
		ApproximateCreationDateTime float64
		SequenceNumber              string
		Keys, NewImage              json.RawMessage
	}
}

func (r streamRecord) date() time.Time {
	return time.UnixMilli(int64(r.Dynamodb.ApproximateCreationDateTime * 1000))
}

// A stretch is some of a shard's records, reduced to what they leave.
type stretch struct {
	changes        changes
	first, last    string // sequence numbers
	records, bytes int
	written        time.Time // the date of the last that isn't an expiry
	next           string    // an iterator, if the source gave one
	ended          bool      // the shard has no more
	through        time.Time
}

func (s *stretch) add(schema item.Schema, r streamRecord) error {
	d := r.Dynamodb
	key, err := keyOf(schema, d.Keys)
	switch {
	case err != nil || d.SequenceNumber == "":
		return fmt.Errorf("its record %q is not DynamoDB's: %w", d.SequenceNumber, cmp.Or(err, errors.New("it has no sequence number")))
	case r.EventName == "REMOVE":
		s.changes[key] = nil
	case len(d.NewImage) > 0 && d.NewImage[0] == '{':
		s.changes[key] = d.NewImage
	default:
		return fmt.Errorf("its record %s has no NewImage", d.SequenceNumber)
	}
	if s.first, s.last = cmp.Or(s.first, d.SequenceNumber), d.SequenceNumber; r.UserIdentity.Type != "Service" {
		s.written = r.date()
	}
	s.records, s.bytes = s.records+1, s.bytes+len(d.Keys)+len(d.NewImage)
	return nil
}

// keyOf takes an item or its key. It gives the same for every spelling of a number.
func keyOf(schema item.Schema, text json.RawMessage) (string, error) {
	it, err := item.ParseItem(text)
	if err != nil {
		return "", err
	}
	key, err := schema.KeyOfItem(it)
	return string(key), err
}

// precedes compares sequence numbers, which are too long for any integer.
func precedes(a, b string) bool {
	a, b = strings.TrimLeft(a, "0"), strings.TrimLeft(b, "0")
	return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) < 0
}

// A shardReader turns one shard into stretches.
type shardReader struct {
	*stream
	id string
	at place // its own copy, in which Done is the last that it has read
	// replaying is set if the Iterator has expired. It can then only read the shard from its start.
	replaying bool
}

// readShard applies a shard's records until it ends. It reads the next stretch while one is being written.
func (s *stream) readShard(ctx context.Context, id string, at place) error {
	stretches := make(chan stretch)
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error {
		defer close(stretches)
		return (&shardReader{stream: s, id: id, at: at}).run(ctx, stretches)
	})
	both.Go(func() error {
		for next := range stretches {
			if err := s.apply(ctx, id, next); err != nil {
				return err
			}
		}
		return nil
	})
	return both.Wait()
}

func (r *shardReader) run(ctx context.Context, stretches chan<- stretch) error {
	held, iterator, clock := stretch{changes: changes{}}, r.at.Iterator, shardClock{caughtUp: r.at.through}
	for pause, quiet := busyPoll, false; ; {
		asked, closed := time.Now(), r.isClosed(r.id)
		records, next, err := r.page(ctx, iterator)
		if err != nil {
			return err
		}
		before, dated := held.bytes, time.Time{}
		for _, each := range records {
			if err := held.add(r.schema, each); err != nil {
				return err
			}
			r.at.Done, dated, pause = each.Dynamodb.SequenceNumber, each.date(), busyPoll
			clock.read(dated)
		}
		// An empty page needn't mean that there is no more, and a short one still less. So this is an estimate, on which no item's last state depends.
		short := len(records) < shortRecords && held.bytes-before < shortBytes
		atEnd := short && !closed && next != "" && (asked.Sub(dated) < recent || len(records) == 0 && quiet)
		if quiet = atEnd || len(records) == 0; atEnd {
			clock = shardClock{caughtUp: asked}
		}
		// A missing iterator alone may be the source's slip. The shard must have been listed as closed before this page was asked for.
		if held.ended = next == "" && closed && len(records) == 0; next == "" && !closed {
			wait.Wake(r.relist)
		}
		if next != "" || len(records) > 0 {
			iterator = next
		}
		held.next, held.through = iterator, earlier(clock.through(), asked)
		r.replaying = r.replaying && !atEnd && dated.Before(r.saved.Began.Add(skew))
		if r.replaying && held.bytes >= maxGathered && !dated.IsZero() && dated.Before(r.saved.Began.Add(-skew)) {
			return gap{fmt.Errorf("its place in the shard %s has expired, and that has too many older records to go through again", r.id)}
		}
		if held.ended || !r.mustGather(held) {
			select {
			case stretches <- held:
			case <-ctx.Done():
				return ctx.Err()
			}
			if held.ended {
				return nil
			}
			held = stretch{changes: changes{}}
		}
		if atEnd && !r.awaited() {
			wait.For(ctx, pause-time.Since(asked))
			pause = min(2*pause, idlePoll)
		} else if short {
			wait.For(ctx, busyPoll/2-time.Since(asked))
		}
	}
}

// A shardClock tells up to when, by our clock, a shard has been read. The source's may be ahead by any amount, so only the differences between its dates count.
type shardClock struct {
	caughtUp    time.Time // by ours. Every record since was made later
	first, last time.Time // the dates of those
}

func (c *shardClock) read(date time.Time) { c.first, c.last = cmp.Or(c.first, date), date }

func (c *shardClock) through() time.Time {
	if c.last.IsZero() {
		return c.caughtUp
	}
	return earlier(c.last, c.caughtUp.Add(c.last.Sub(c.first))) // the first may be from long before, in a replay
}

// mustGather reports whether the table may have later states of the stretch's items.
func (r *shardReader) mustGather(held stretch) bool {
	return precedes(r.at.Done, r.at.Sent) || r.replaying && held.bytes < maxGathered
}

// page goes on from the last record that was read, if the iterator is empty or has expired.
func (r *shardReader) page(ctx context.Context, iterator string) (_ []streamRecord, next string, err error) {
	for {
		if iterator == "" && r.at.Done != "" {
			iterator, err = r.seek(ctx, r.id, "AFTER_SEQUENCE_NUMBER", r.at.Done)
		} else if iterator == "" { // TRIM_HORIZON would pass over trimmed records in silence
			iterator, err = r.seek(ctx, r.id, "AT_SEQUENCE_NUMBER", r.at.Start)
			r.replaying = r.at.Iterator != ""
		}
		var page struct {
			Records           []streamRecord
			NextShardIterator string
		}
		if err == nil {
			err = r.call(ctx, "GetRecords", object{"ShardIterator": iterator}, &page)
		}
		switch {
		case client.IsType(err, "ExpiredIteratorException") && wait.For(ctx, firstPause):
			iterator = ""
		case client.IsType(err, "TrimmedDataAccessException"), client.IsType(err, "ResourceNotFoundException"):
			return nil, "", gap{fmt.Errorf("records of its shard %s are gone that have not been applied (%w)", r.id, err)}
		case err == nil && page.Records == nil: // or any other answer would pass for the shard's end
			return nil, "", errors.New("its answer to GetRecords has no Records")
		default:
			return page.Records, page.NextShardIterator, err
		}
	}
}
