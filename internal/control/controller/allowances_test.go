package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// maxEscrowRecord bounds the one record that no key pays for. A commit writes it once, however many calls share that.
const maxEscrowRecord = 256

// tag sets tags for an access key, and returns how many bytes that has written.
func (w *world) tag(by, table string, tags map[string]string) (bytes int, err error) {
	origin := &wire.Origin{Id: fmt.Append(nil, w.call()), By: by, SignedMs: someDateMs}
	_, err = Once(w.Controller, w.clock, origin, func() (*wire.Table, error) {
		return w.UpdateTable(w.clock, &wire.TableUpdate{Name: table, SetTags: tags})
	}, nil)
	for _, value := range w.Flush(w.clock).Records {
		bytes += len(value)
	}
	return bytes, err
}

func TestAKeyWritesNoMoreThanItsAllowance(t *testing.T) {
	w := newWorld(t, 3)
	table := spec("large", 1)
	table.Tags = map[string]string{}
	for i := range 49 {
		table.Tags[fmt.Sprint(i)] = strings.Repeat("𠀀", 256)
	}
	if _, err := w.CreateTable(w.clock, w.call(), 0, table); err != nil {
		t.Fatal(err)
	}
	w.run(time.Second)

	const seconds, callsASecond = 5, 1000
	const refusalBytes = 200 // its date, which is charged too
	total, last := 0, ""
	for i := range seconds * callsASecond {
		w.clock += time.Second / callsASecond
		most := refusalBytes
		if w.clock >= w.nextReview { // refusals rewrite the escrow only then
			most += maxEscrowRecord
		}
		bytes, err := w.tag("guest", "large", map[string]string{"n": fmt.Sprint(i)})
		total += bytes
		if err == nil {
			last = fmt.Sprint(i)
		} else if status.Code(err) != codes.ResourceExhausted || bytes > most || w.tables.byName["large"].Table.Tags["n"] != last {
			t.Fatalf("call %d wrote %d bytes, and was answered: %v", i, bytes, err)
		}
	}
	if allowed := allowanceBurst + seconds*allowanceRate; total < allowed*9/10 || total > allowed*101/100 {
		t.Errorf("it wrote %d bytes, and is allowed %d", total, allowed)
	}
	if _, err := w.tag("host", "large", map[string]string{"n": "host"}); err != nil {
		t.Errorf("another key is refused: %v", err)
	}
}

func TestAKeyIsChargedForEachPartitionThatLogsItsTags(t *testing.T) {
	w := newWorld(t, 3)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("wide", 1, partitionsTag, "500")))
	w.run(time.Second)
	tags := map[string]string{}
	for i := range 49 {
		tags[fmt.Sprint(i)] = strings.Repeat("𠀀", 256)
	}
	_, err := w.tag("guest", "wide", tags)
	wantCode(t, "25 MB of tags", err, codes.OK)
	_, err = w.tag("guest", "wide", map[string]string{"0": "again"})
	wantCode(t, "as much again", err, codes.ResourceExhausted)
}
