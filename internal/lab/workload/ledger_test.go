package workload

import (
	"fmt"
	"reflect"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"heatsink/internal/lab/history"
)

func someAttempt(n int) history.Attempt {
	a := history.Attempt{Request: history.Request{Op: uint64(n), Key: fmt.Sprint(n)}, Sent: time.Duration(n), Outcome: history.Done}
	if n%3 == 0 {
		a.Parts = []history.Part{{Key: "a", Gold: -1}, {Key: "b", Gold: 1}}
		a.Results = []history.Result{{}, {Failed: true, Saw: history.Value{List: []uint64{a.Op, 1}, Count: 2}}}
	}
	return a
}

func TestALedgerGivesBackWhatItWasGiven(t *testing.T) {
	var l ledger
	var want []history.Attempt
	for _, more := range []int{1, pageLength - 1, 2*pageLength + 1, pageLength} {
		for range more {
			want = append(want, someAttempt(len(want)))
			l.add(want[len(want)-1])
		}
		if !reflect.DeepEqual(l.all(), want) {
			t.Fatalf("%d attempts came back changed", len(want))
		}
	}
}

func TestTheRecordGivesTheCollectorNothingToSearch(t *testing.T) {
	searched := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64())
	}
	const attempts = 50 * pageLength
	rec, before := new(Recorder), searched()
	for n := range attempts {
		rec.add(someAttempt(n))
	}
	if each := (searched() - before) / attempts; each > 50 {
		t.Errorf("each attempt adds %d bytes", each)
	}
	runtime.KeepAlive(rec)
}
