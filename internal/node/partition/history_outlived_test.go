package partition

import (
	"math/rand/v2"
	"testing"
	"time"

	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// answer serves a poll's read.
func (t *table) answer(req *wire.Request) *wire.Reply {
	p, asked := t.at(req.Hash), new(wire.HistoryRead)
	must(0, asked.UnmarshalVT(req.Body))
	if asked.TickToUs > p.state.TimestampUs {
		p.apply(&wire.Command{Kind: &wire.Command_Tick{Tick: asked.TickToUs}})
	}
	page, whole := BeginHistoryPage(p.state, req.Hash, asked)
	if !whole {
		page.Read(p.disk)
	}
	return &wire.Reply{Status: wire.Reply_DONE, Body: page.End(p.state, t.clockMs())}
}

// fromTheOldest reads an era of one shard with a router's polls, and calls between after each page.
func (t *table) fromTheOldest(era uint64, between func()) (all []history.Record, _ error) {
	for it := (stream.Iterator{Shard: stream.Shard{Era: era, Count: 1}, Oldest: true}); ; between() {
		poll := stream.NewPoll(it, 3, []uint64{0})
		for reads := poll.Reads(); len(reads) > 0; reads = poll.Reads() {
			for _, read := range reads {
				poll.Take(read, t.answer(read.Request))
			}
		}
		page, err := poll.Page()
		if all, it = append(all, page.Records...), page.Next; err != nil || page.Ended || page.CaughtUp && it.After.TimestampUs >= t.latestUs() {
			return all, err
		}
	}
}

func (t *table) latestUs() (us uint64) {
	for _, p := range t.parts {
		us = max(us, p.state.History.GetLatestUs())
	}
	return us
}

// D1010. A partition that keeps its rows for longer stands for one whose clock lags, too. Others' timestamps leap ahead.
func TestTheOldestRecordsLeadToAllLaterOnesOfTheirItems(t *testing.T) {
	const retention, items = time.Hour, 8
	passedOver := 0
	for seed := range uint64(700) {
		r, tb, era := rand.New(rand.NewPCG(seed, 0)), newTable(), uint64(1)
		tb.parts[0].state.Level = uint32(level.Holdings)
		configure := func(p *part, retentions uint32) {
			p.state.Settings = &wire.Settings{History: &wire.HistorySettings{Era: era, OldestEra: 1, Shards: 1, KeepS: retentions * uint32(retention.Seconds())}}
		}
		configure(tb.parts[0], 1)
		var written [items][]time.Duration // when each count was
		reshape := func() {
			if len(tb.parts) < 4 && r.IntN(2) == 0 {
				tb.split(r.Uint64())
			} else {
				tb.merge(r.Uint64())
			}
		}
		for step := range 120 {
			switch i, p := r.IntN(items), tb.parts[r.IntN(len(tb.parts))]; r.IntN(12) {
			case 0, 1:
				reshape()
			case 2:
				configure(p, 1+2*r.Uint32N(2))
			case 3:
				p.apply(&wire.Command{Kind: &wire.Command_Tick{Tick: p.state.TimestampUs + r.Uint64N(1000)}})
			case 4, 5:
				tb.wait(time.Duration(r.Int64N(int64(retention / 2))))
			default:
				tb.do(increment(keyOf(i, 0)))
				written[i] = append(written[i], tb.elapsed)
			}
			if step == 60 && seed%2 == 1 {
				era++
				for _, p := range tb.parts {
					configure(p, p.state.Settings.History.KeepS/uint32(retention.Seconds()))
				}
			}
			if step%10 != 9 {
				continue
			}
			var counts [items][]int
			for e := uint64(1); e <= era; e++ {
				records, err := tb.fromTheOldest(e, func() {
					if r.IntN(10) == 0 {
						reshape()
					}
				})
				if err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
				for _, record := range records {
					pk, _ := record.Key.Values()
					i, _ := pk.Whole()
					n, _ := record.New.Get("n").Whole()
					counts[i] = append(counts[i], int(n))
				}
			}
			for i, got := range counts {
				missing := len(written[i]) - len(got)
				for j, n := range got {
					if n != missing+j+1 {
						t.Fatalf("seed %d, step %d: an item that has counted to %d has the records %v", seed, step, len(written[i]), got)
					}
				}
				if missing > 0 && tb.elapsed-written[i][missing-1] < retention {
					t.Fatalf("seed %d, step %d: a record that is %v old is missing", seed, step, tb.elapsed-written[i][missing-1])
				}
				passedOver += missing
			}
		}
	}
	if passedOver == 0 {
		t.Error("no record expired")
	}
}

func TestHoldingsStayFewAndLoseNoRange(t *testing.T) {
	tb := newTable()
	tb.parts[0].state.Level = uint32(level.Holdings)
	tb.setHistory(&wire.HistorySettings{Era: 1, Shards: 1, KeepS: 3600})
	for i := range uint64(3 * maxHoldings) {
		tb.do(increment(key))
		tb.split(hashOf(key) - 1000 + i)
	}
	tb.do(increment(key))
	tb.wait(2 * time.Hour)
	if held := outlivedAfter(tb.at(hashOf(key)).state, 0); len(held) != maxHoldings+1 || held[0].First != 0 || held[0].OutlivedUs == 0 {
		t.Errorf("its holdings are %v", held)
	}
}
