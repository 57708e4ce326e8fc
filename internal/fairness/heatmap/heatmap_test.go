package heatmap

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// epoch is the asker's wall clock, in seconds, when a story begins.
const epoch = 1_800_000_000

var (
	budgets   = &wire.Budgets{Read: 100, Write: 100, Ceiling: 500}
	lowerHalf = &wire.Descriptor{Id: 1, Last: 1<<63 - 1}
	upperHalf = &wire.Descriptor{Id: 2, First: 1 << 63, Last: keyspace.All.Last}
)

func askAt(elapsed time.Duration) *wire.HeatQuestion {
	return &wire.HeatQuestion{WallMs: epoch*1000 + elapsed.Milliseconds(), Keys: 10}
}

// A node has been up for so long when the story begins.
type node struct {
	*Recorder
	up time.Duration
}

func lookAt(up time.Duration) node {
	n := node{NewRecorder(up, askAt(0)), up}
	n.report(0)
	return n
}

func (n node) report(elapsed time.Duration, keys ...*wire.BusyKey) *wire.HeatReport {
	return n.Report(n.up+elapsed, askAt(elapsed), budgets, keys)
}

func (n node) record(elapsed time.Duration, times int, e Event) {
	for range times {
		n.Record(n.up+elapsed, e)
	}
}

func write(p *wire.Descriptor, hash uint64, name string) Event {
	req := &wire.Request{Kind: wire.Request_WRITE, Hash: hash, Key: item.NewKey(item.String(name), item.String("sort key"))}
	return Event{Request: req, Partition: p, Units: 1, Took: time.Millisecond}
}

func hot(e Event) Event { e.Hot = true; return e }

func TestNodesAddUpWhateverTheirClocks(t *testing.T) {
	a, b := lookAt(time.Hour+300*time.Millisecond), lookAt(700*time.Millisecond)
	a.record(500*time.Millisecond, 9, write(lowerHalf, 0, "too early: the first second is never whole"))
	a.record(1100*time.Millisecond, 80, write(lowerHalf, 0, "a"))
	b.record(1900*time.Millisecond, 10, write(upperHalf, keyspace.All.Last, "b"))
	refused := hot(write(upperHalf, keyspace.All.Last, "c"))
	refused.Refused, refused.Units, refused.Request.Shed = true, 2, 4
	b.record(1900*time.Millisecond, 3, refused)

	const then = 3500 * time.Millisecond
	p := Merge(askAt(then), []*wire.HeatReport{a.report(then), b.report(then)})
	if len(p.Seconds) != 2 || p.Seconds[0].Time != epoch+1 || p.Until != epoch+3 || p.Seconds[1].Writes != (Flow{}) {
		t.Fatalf("got %+v", p)
	}
	s := p.Seconds[0]
	if want := (Flow{Served: 90, Borrowed: 30, Refused: 30}); s.Writes != want || s.Reads != (Flow{}) {
		t.Errorf("writes %+v, want %+v; reads %+v", s.Writes, want, s.Reads)
	}
	if s.Demand[0] != 80 || s.Demand[Bands-1] != 40 || s.Refused[Bands-1] != 30 || s.Hot.Refused != 15 || s.Hot.Writes.Count != 0 {
		t.Errorf("got %+v", s)
	}
}

func TestEachSecondIsToldOnceToAnAskerWithAnotherClock(t *testing.T) {
	n := lookAt(time.Minute)
	var since int64
	var served float32
	for elapsed := time.Second; elapsed < 20*time.Second; elapsed += 700 * time.Millisecond {
		if elapsed < 15*time.Second {
			n.record(elapsed, 1, write(lowerHalf, 0, "a"))
		}
		q := askAt(elapsed - time.Hour - 200*time.Millisecond)
		q.Since = since
		p := Merge(q, []*wire.HeatReport{n.Report(n.up+elapsed, q, budgets, nil)})
		for _, s := range p.Seconds {
			if since != 0 && s.Time != since || s.Time > q.WallMs/1000 {
				t.Fatalf("got second %d, after asking since %d at %d ms", s.Time, since, q.WallMs)
			}
			served, since = served+s.Writes.Served, s.Time+1
		}
	}
	if served != 20 {
		t.Errorf("%v of 20 requests were seen", served)
	}
}

func TestBystandersStayBystandersThroughASplitButNotForEver(t *testing.T) {
	n := lookAt(0)
	slow := write(&wire.Descriptor{Id: 3, First: 6, Last: lowerHalf.Last}, 9, "neighbour")
	slow.Took = 40 * time.Millisecond
	n.record(time.Second, surgeRequests, hot(write(lowerHalf, 5, "hot")))
	n.record(time.Second, 3, hot(write(upperHalf, 1<<63+1, "the tail of a burst")))
	n.record(time.Second, 1, hot(write(&wire.Descriptor{Id: 1, First: 5, Last: 5}, 5, "hot")))
	n.record(time.Second, 10, slow)
	n.record(time.Second, 5000, write(upperHalf, 1<<63, "far away"))
	n.record(exposure+2*time.Second, 10, slow)

	const then = exposure + 3*time.Second
	seconds := Merge(askAt(then), []*wire.HeatReport{n.report(then)}).Seconds
	first, last := seconds[0], seconds[len(seconds)-1]
	if p99 := first.Bystanders.Writes.P99; p99 < 40 || p99 > 44 || first.Others.Writes.P99 > 1.1 {
		t.Errorf("bystanders %+v, others %+v", first.Bystanders, first.Others)
	}
	if last.Bystanders.Served != 0 || last.Others.Served != 10 {
		t.Errorf("a minute later: bystanders %+v, others %+v", last.Bystanders, last.Others)
	}
}

func TestOnlyBusyKeysAreNamed(t *testing.T) {
	n := lookAt(0)
	names := func() (names []string) {
		for _, k := range n.report(0, &wire.BusyKey{Hash: 1}, &wire.BusyKey{Hash: 2}).Keys {
			names = append(names, k.Name)
		}
		return names
	}
	n.record(0, 1, hot(write(lowerHalf, 1, "hot")))
	n.record(0, 1, write(lowerHalf, 2, "busy"))
	if got := names(); got[0] != "hot" || got[1] != "" {
		t.Errorf("at first: %q", got)
	}
	n.record(0, 1, write(lowerHalf, 2, "x"+strings.Repeat("é", 1000)))
	if got := names(); got[0] != "hot" || !strings.HasSuffix(got[1], "é…") || len(got[1]) > maxNameBytes+len("…") || !utf8.ValidString(got[1]) {
		t.Errorf("once asked for: %q", got)
	}
}

func TestMemoryIsBounded(t *testing.T) {
	n := lookAt(0)
	for i := range uint64(10 * maxNames) {
		n.record(time.Duration(i)*50*time.Millisecond, 1, hot(write(lowerHalf, i, fmt.Sprint(i))))
	}
	n.record(1000*time.Hour, 1, write(lowerHalf, 0, "late"))
	if len(n.names) > maxNames || len(n.closed) > History || n.exposed.Len() > 1 {
		t.Errorf("%d names, %d seconds and %d ranges", len(n.names), len(n.closed), n.exposed.Len())
	}
}

func TestASplitIsToldOnceAndDatedByTheFirstReplica(t *testing.T) {
	log := func(records ...*wire.SplitRecord) *wire.HeatReport {
		return &wire.HeatReport{Splits: &wire.SplitLog{Records: records}}
	}
	splits := Merge(askAt(0), []*wire.HeatReport{
		log(&wire.SplitRecord{WallMs: 9000, Partition: 1, Generation: 1}),
		log(&wire.SplitRecord{WallMs: 1000, Partition: 1, Generation: 1}, &wire.SplitRecord{WallMs: 2000, Partition: 1, Generation: 2}),
	}).Splits
	if len(splits) != 2 || splits[0].Time != 2 || splits[1].Time != 1 {
		t.Errorf("got %+v", splits)
	}
}

func BenchmarkRecord(b *testing.B) {
	n, e := lookAt(0), write(lowerHalf, 0, "player")
	for i := uint64(0); b.Loop(); i++ {
		e.Request.Hash, e.Hot = i%300<<50, i%10 < 7
		n.Record(time.Duration(i)*10*time.Microsecond, e)
	}
}

func TestEveryLimitIsNamedOnceWhileItRefuses(t *testing.T) {
	for number, name := range wire.Limit_name {
		n, refused := lookAt(0), hot(write(lowerHalf, 5, "hot"))
		refused.Refused, refused.Limit = true, wire.Limit(number)
		n.record(time.Second, 1, write(lowerHalf, 9, "served"))
		n.record(time.Second, 1, refused)
		at := func(then time.Duration) []Cause {
			return Merge(askAt(then), []*wire.HeatReport{n.report(then), n.report(then)}).Causes
		}
		if got := at(2 * time.Second); len(got) != 1 || "LIMIT_"+strings.ToUpper(got[0].Limit) != name {
			t.Errorf("%s is shown as %v", name, got)
		}
		if got := at(time.Second + adviceLife); len(got) > 0 {
			t.Errorf("%v is still shown", got)
		}
	}
}
