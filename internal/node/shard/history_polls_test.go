package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/wire"
)

// newWideShard has a stream of one shard over so many partitions, all led by a. It returns where they begin.
func newWideShard(t *testing.T, partitions uint64) (st *stage, starts []uint64) {
	st = newStage(t, "a", "b", "c")
	st.keepHistory(time.Hour, 0)
	return st, st.divide(partitions)
}

// divide splits the table into so many partitions, all led by a, and returns where they begin.
func (st *stage) divide(partitions uint64) (starts []uint64) {
	for i := range partitions {
		if starts = append(starts, i<<48); i > 0 {
			st.admin(i<<48, splitOp())
			st.run(100 * time.Millisecond)
		}
		if st.leader(i<<48) != "a" {
			st.handOver(i<<48, "a")
		}
	}
	return starts
}

// poll reads the shard's first page as a router does. It also returns how many bytes a has sent for it.
func (st *stage) poll(starts []uint64) (page stream.Page, sent int, err error) {
	p := stream.NewPoll(stream.Iterator{Shard: stream.Shard{Era: 1, Count: 1}, Oldest: true}, stream.MaxRecords, starts)
	for reads := p.Reads(); len(reads) > 0; reads = p.Reads() {
		var tickets []*ticket
		for _, read := range reads {
			read.Request.Table = testTable
			tickets = append(tickets, st.send("a", read.Request))
		}
		for i, k := range tickets {
			if !st.runUntil(time.Minute, func() bool { return k.reply != nil }) {
				st.t.Fatal("a read was never answered")
			}
			sent += len(k.reply.Body)
			p.Take(reads[i], k.reply)
		}
	}
	page, err = p.Page()
	return page, sent, err
}

func TestAShardIsReadThoughOneNodeLeadsManyOfItsPartitions(t *testing.T) {
	if knownbug.Fails(t, "H1026", `over 33 partitions .* BUSY`) {
		return
	}
	for _, partitions := range []uint64{32, 33} {
		st, starts := newWideShard(t, partitions)
		for _, hash := range starts {
			st.do(st.increment(hash))
		}
		if page, _, err := st.poll(starts); len(page.Records) != len(starts) {
			t.Errorf("a poll over %d partitions gets %d records: %v", partitions, len(page.Records), err)
		}
	}
}

func TestAShardIsReadThoughAnIdlePartitionsDisksAreExhausted(t *testing.T) {
	if knownbug.Fails(t, "H1027", `that are EXHAUSTED, .* BUSY`) {
		return
	}
	for _, disk := range []wire.Fullness{wire.Fullness_SPENT, wire.Fullness_EXHAUSTED} {
		st, starts := newWideShard(t, 2)
		st.write(20)
		st.tell(Conditions{Disk: disk}, st.names...)
		st.run(time.Second)
		st.wantCount(1000, 1)
		if page, _, err := st.poll(starts); len(page.Records) != 20 {
			t.Errorf("on disks that are %v, a poll gets %d records of 20: %v", disk, len(page.Records), err)
		}
	}
}

func TestAPageOfLargeRecordsCostsLittleMoreThanItHolds(t *testing.T) {
	if knownbug.Fails(t, "F1010", `over 32 partitions, a page of \d+ bytes took`) {
		return
	}
	const records = 32
	for _, partitions := range []uint64{1, records} {
		st, starts := newWideShard(t, partitions)
		for i := range uint64(records) {
			st.do(st.putOf(starts[i%partitions]+i, 200))
			st.run(10 * time.Millisecond)
		}
		page, sent, err := st.poll(starts)
		if err != nil || len(page.Records) == 0 {
			t.Fatalf("a poll gets %d records: %v", len(page.Records), err)
		}
		if held := len(page.Records) * len(page.Records[0].New); sent > 2*held {
			t.Errorf("over %d partitions, a page of %d bytes took %d to make", partitions, held, sent)
		}
	}
}
