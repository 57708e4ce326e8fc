package importer

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"
)

func streamWith(region string, places map[string]*place) *stream {
	return &stream{mu: new(sync.Mutex), heatsinks: region == "ddblocal", saved: &position{ARN: "arn:aws:dynamodb:" + region + ":1:table/a/stream/1", Shards: places}}
}

func TestAShardIsReadOnlyOnceItsParentHasBeen(t *testing.T) {
	s := streamWith("eu-west-1", map[string]*place{"a": {}})
	listed := []listedShard{{ID: "c", Parent: "b"}, {ID: "b", Parent: "a"}, {ID: "a"}}
	for _, want := range []string{"a", "b", "c"} {
		next, err := s.review(listed, true)
		if check(t, err); !slices.Equal(slices.Collect(maps.Keys(next.begin)), []string{want}) || next.ended {
			t.Fatalf("in place of %s came %+v", want, next)
		}
		s.saved.Shards[want] = &place{Ended: time.Now()}
	}
	for _, disabled := range []bool{false, true} {
		if next, err := s.review(listed, disabled); err != nil || next.ended != disabled || next.waits == disabled {
			t.Errorf("at the end came %+v: %v", next, err)
		}
	}
}

func TestAShardWhoseParentWasNeverListedIsAGap(t *testing.T) {
	s := streamWith("eu-west-1", map[string]*place{"a": {Ended: time.Now()}})
	listed := []listedShard{{ID: "c", Parent: "b"}}
	if next, err := s.review(listed, true); err != nil || len(next.begin) > 0 || next.ended {
		t.Fatalf("at first came %+v: %v", next, err)
	}
	s.orphans = s.orphans.Add(-2 * orphanWait)
	if _, err := s.review(listed, true); !errors.As(err, new(gap)) {
		t.Errorf("it ended with %v", err)
	}
}

func TestOnlyHeatsinksOnlyChildMeansASalvage(t *testing.T) {
	one := []listedShard{{ID: "a"}, {ID: "b", Parent: "a"}}
	for _, c := range []struct {
		region   string
		listed   []listedShard
		salvaged bool
	}{{"ddblocal", one, true}, {"ddblocal", append(one, listedShard{ID: "c", Parent: "a"}), false}, {"eu-west-1", one, false}} {
		next, err := streamWith(c.region, map[string]*place{"a": {Ended: time.Now()}}).review(c.listed, false)
		if errors.As(err, new(gap)) != c.salvaged || (len(next.begin) == 0) != c.salvaged {
			t.Errorf("%+v gave %+v: %v", c, next, err)
		}
	}
}

func TestAPageLeavesToTheStreamWhatThatHasTouched(t *testing.T) {
	ps, ctx := &pages{open: map[*page]bool{}}, t.Context()
	var mu sync.Mutex
	table := map[string]string{}
	write := func(_ context.Context, c changes) error {
		mu.Lock()
		defer mu.Unlock()
		for key, text := range c {
			table[key] = string(text)
		}
		return nil
	}
	streamed := func(key string) error { return ps.overtake(ctx, changes{key: []byte("new")}, write) }
	old := []byte("old")
	var later sync.WaitGroup
	_, err := ps.mend(ctx,
		func() (changes, error) {
			return changes{"as it is read": old, "as it waits": old, "as it is written": old, "never": old}, streamed("as it is read")
		},
		func(context.Context) error { return streamed("as it waits") },
		func(ctx context.Context, c changes) error {
			later.Go(func() { _ = streamed("as it is written") })
			time.Sleep(10 * time.Millisecond) // for it to go wrong in
			return write(ctx, c)
		})
	later.Wait()
	if check(t, err); !maps.Equal(table, map[string]string{"as it is read": "new", "as it waits": "new", "as it is written": "new", "never": "old"}) {
		t.Errorf("the table has %v", table)
	}
}
