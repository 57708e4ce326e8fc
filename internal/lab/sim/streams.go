package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/lab/history"
	polling "heatsink/internal/router/stream"
	records "heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// From streamedSeeds on in each family of faulty runs, every table has a stream. So streams meet all that any family has:
// transactions, combined writes, expiry, old catalogs, reboots. One table's stream is turned off and on, and another table grows.
const streamedSeeds = 900_000

func hasStreams(seed uint64) bool { return seed%1_000_000 >= streamedSeeds }

const (
	growingTable = "growing"
	// The growing table's budget doubles up to this, and its shards with it.
	grownBudget = 240
)

// consumers read every shard of every stream, with production's merge. Each shard has a reader that goes from its start to its end.
// Others begin anywhere, and must find what that one does. At the end, the records are held against the clients' history.
type consumers struct {
	w       *world
	rng     *rand.Rand
	streams []*followed
	readers int // that have yet to finish
	closing bool
}

// A followed stream is one that control has been seen to describe.
type followed struct {
	table    *table
	id       uint64 // of its first era
	shards   []*shardLog
	from, to time.Duration // as in history.Stream; negative until they are known
}

// A shardLog is a shard's records, as far as any reader has got.
type shardLog struct {
	polling.Shard
	table   *table
	records []records.Record
	ended   bool
	latests []latestCall
}

// A latestCall asked for an iterator of the type LATEST.
type latestCall struct {
	sent, ended time.Duration
	after       records.Position
}

// addStreams comes before the tables' creation is first tried.
func (control *control) addStreams() *consumers {
	w := control.w
	c := &consumers{w: w, rng: rand.New(rand.NewPCG(w.history.Seed, 74))}
	growing := w.control.create(specOf(growingTable, 30, 30, 1, true), 0)
	w.history.Budgets[growingTable] = history.Budget{Read: grownBudget, Write: grownBudget}
	w.clients.crowd(growing, keysPerTable, 20, []history.Kind{history.Append, history.Append, history.Put, history.Delete})
	for _, t := range w.control.tables {
		t.spec.Streams = &wire.Streams{All: []*wire.Stream{{View: wire.Stream_NEW_AND_OLD_IMAGES}}}
		if n := c.rng.IntN(4); n > 0 && t != growing {
			t.spec.Tags[wire.StreamShardsTag] = fmt.Sprint(n)
		}
	}
	c.repeat(100*ms, func() bool { c.discover(); return !c.closing })
	c.repeat(300*ms, func() bool { c.dropIn(); return w.now < faultsEnd })
	fickle, flicks := w.control.named("tight"), 3*time.Second
	if w.bank != nil { // so that streams end amid transactions
		fickle, flicks = w.control.named("players"), 500*ms
	}
	c.repeat(flicks, func() bool {
		if fickle.active && w.now < faultsEnd {
			c.turn(fickle, c.rng.IntN(3) > 0)
		}
		return w.now < faultsEnd
	})
	budget := uint64(30)
	c.repeat(4*time.Second, func() bool {
		more := &wire.Billing{ReadUnits: 2 * budget, WriteUnits: 2 * budget}
		if growing.active && c.update(&wire.TableUpdate{Name: growingTable, Billing: more}) {
			budget *= 2
		}
		return w.now < faultsEnd && budget < grownBudget
	})
	return c
}

func (c *consumers) upTo(d time.Duration) time.Duration { return time.Duration(c.rng.Int64N(int64(d))) }

func (c *consumers) repeat(mean time.Duration, do func() bool) {
	c.w.every(func() time.Duration { return mean/2 + c.upTo(mean) }, do)
}

func (c *consumers) update(update *wire.TableUpdate) (made bool) {
	control := c.w.control
	_, err := control.UpdateTable(control.now(), update)
	control.nudge()
	return err == nil
}

// turn enables a table's stream, or disables it. That is refused if it is so already.
func (c *consumers) turn(t *table, on bool) {
	if c.discover(); c.update(&wire.TableUpdate{Name: t.name, Stream: &wire.StreamChange{Enable: on, View: wire.Stream_NEW_AND_OLD_IMAGES}}) && !on {
		for _, s := range c.streams {
			if s.table == t && s.to < 0 {
				s.to = c.w.now
			}
		}
	}
}

// discover starts a reader for each shard that is new.
func (c *consumers) discover() {
	for _, t := range c.w.control.tables {
		described, _ := c.w.control.DescribeTable(t.name)
		if !t.active || described.GetUnsure() {
			continue
		}
		for i, found := range described.GetStreams().GetAll() {
			at := slices.IndexFunc(c.streams, func(s *followed) bool { return s.table == t && s.id == found.Eras[0].Id })
			if at < 0 {
				at, c.streams = len(c.streams), append(c.streams, &followed{table: t, id: found.Eras[0].Id, from: -min(time.Duration(i), 1), to: -1})
			}
			s := c.streams[at]
			if s.from < 0 && found.Status == wire.Stream_ENABLED {
				s.from = c.w.now
			}
			for _, era := range found.Eras {
				if len(s.shards) == 0 || era.Id > s.shards[len(s.shards)-1].Era {
					c.open(s, era)
				}
			}
		}
	}
}

func (c *consumers) open(s *followed, era *wire.Era) {
	c.w.counts["eras"]++
	for index := range era.Shards {
		log := &shardLog{Shard: polling.ShardOf(era, index), table: s.table}
		s.shards = append(s.shards, log)
		c.read(log, polling.Iterator{Shard: log.Shard, Oldest: true}, 0, -1)
	}
}

// dropIn starts a reader at some record that has been read already, or asks for the latest position.
func (c *consumers) dropIn() {
	if len(c.streams) == 0 {
		return
	}
	s := c.streams[c.rng.IntN(len(c.streams))]
	log, sent := s.shards[c.rng.IntN(len(s.shards))], c.w.now
	it := polling.Iterator{Shard: log.Shard}
	if n := len(log.records); n > 0 && c.rng.IntN(3) > 0 {
		next := n - 1 - c.rng.IntN(1+c.rng.IntN(n))
		if it.After = polling.Before(log.records[next].Position); c.rng.IntN(2) == 0 {
			it.After, next = log.records[next].Position, next+1
		}
		c.w.counts["shards resumed"]++
		c.read(log, it, next, 4)
		return
	}
	c.poll(log.table, it, 0, func(page polling.Page, err error) {
		if err == nil {
			log.latests = append(log.latests, latestCall{sent, c.w.now, page.Next.After})
		}
	})
}

// read polls a shard so many times, or until it ends. The iterator leads to the record with the index next.
func (c *consumers) read(log *shardLog, it polling.Iterator, next, polls int) {
	c.readers++
	limit := []int{1, 5, 40, polling.MaxRecords}[c.rng.IntN(4)]
	if c.closing {
		limit = polling.MaxRecords
	}
	c.poll(log.table, it, limit, func(page polling.Page, err error) {
		if _, refused := errors.AsType[polling.Refused](err); refused {
			page.Next = it
		} else if err != nil { // no run lasts until a record may be trimmed
			c.w.breach(history.StreamsRepeat, "%v of %s can't be read after %v: %v", log.Shard, log.table.name, it.After, err)
			page.Ended = true
		} else if why := log.take(next, page); why != "" {
			c.w.breach(history.StreamsRepeat, "%v of %s, read after %v, %s", log.Shard, log.table.name, it.After, why)
			page.Ended = true
		}
		if page.Ended || polls == 1 {
			c.readers--
			return
		}
		pause := c.upTo(200 * ms)
		if c.w.clients.stopped && !c.closing {
			pause = 2 * time.Second
		}
		c.w.after(pause, func() {
			c.readers--
			c.read(log, page.Next, next+len(page.Records), polls-1)
		})
	})
}

// take returns how a page differs from what others have read, and adds what is new.
func (l *shardLog) take(next int, page polling.Page) (difference string) {
	for _, r := range page.Records {
		switch {
		case next < len(l.records):
			if was := l.records[next]; r.Position != was.Position || !bytes.Equal(r.Key, was.Key) || !bytes.Equal(r.Old, was.Old) || !bytes.Equal(r.New, was.New) {
				return fmt.Sprintf("has %v where another reader found %v", r.Position, was.Position)
			}
		case l.ended || next > 0 && !r.After(l.records[next-1].Position) || !l.Hashes().Contains(r.Hash):
			return fmt.Sprintf("has %v out of its place", r.Position)
		default:
			l.records = append(l.records, r)
		}
		next++
	}
	if next < len(l.records) && !l.records[next].After(page.Next.After) {
		return fmt.Sprintf("has passed over %v", l.records[next].Position)
	}
	l.ended = l.ended || page.Ended
	return ""
}

// poll makes a page. Most go through a router. The others ask any node that believes it leads, so they find deposed leaders.
func (c *consumers) poll(t *table, it polling.Iterator, limit int, done func(polling.Page, error)) {
	r := c.w.routers[c.rng.IntN(len(c.w.routers))]
	starts := r.open(t).Starts(it.Hashes().First, it.Hashes().Last, 1<<20)
	p := polling.NewPoll(it, limit, starts)
	if limit == 0 {
		p = polling.Latest(it, starts)
	}
	if c.rng.IntN(4) == 0 {
		r = nil
	}
	var round func()
	round = func() {
		reads := p.Reads()
		if len(reads) == 0 {
			c.w.soon(func() { done(p.Page()) })
		}
		left := len(reads)
		for _, read := range reads {
			c.send(r, t, read.Request, func(reply *wire.Reply) {
				p.Take(read, reply)
				if left--; left == 0 {
					round()
				}
			})
		}
	}
	round()
}

// send answers once, even if its router or its node dies.
func (c *consumers) send(r *router, t *table, req *wire.Request, answer func(*wire.Reply)) {
	w, answered := c.w, false
	once := func(reply *wire.Reply) {
		if !answered {
			answered = true
			answer(reply)
		}
	}
	silence := &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_UNREACHABLE}
	w.counts["reads of a history"]++
	if r != nil {
		w.after(requestTimeout+time.Second, func() { once(silence) })
		r.run(func() { caller{router: r}.send(t, req, once) })
		return
	}
	w.after(time.Second, func() { once(silence) })
	if leaders := w.clients.claimants(t, req.Hash); len(leaders) > 0 {
		p := leaders[c.rng.IntN(len(leaders))].process
		req.Table, req.TimeoutMs = t.id, 1000
		p.after(c.upTo(20*ms), func() {
			p.offer(req, func(reply *wire.Reply, _ queue.Flow) { w.after(c.upTo(5*ms), func() { once(reply) }) })
		})
	}
}

// checkEnding disables every stream, reads each to its end, and adds it to the history. It accepts nil.
func (c *consumers) checkEnding() bool {
	if c == nil {
		return true
	}
	c.closing = true
	if !c.w.await(Recovers, c.unfinished) {
		return false
	}
	for _, s := range c.streams {
		if c.w.guilds != nil && s.table == c.w.guilds.table {
			c.checkUnrecorded(s)
			continue
		}
		read := history.Stream{Table: s.table.name, From: s.from, To: s.to}
		if s.from < 0 { // it was never seen to be enabled
			read.From = c.w.now
		}
		for _, log := range s.shards {
			for _, r := range log.records {
				read.Records = append(read.Records, history.Record{Key: nameOf(r.Key), Sequence: string(log.AppendSequence(nil, r.Position)), Old: valueOf(r.Old), New: valueOf(r.New)})
			}
		}
		c.w.history.Streams = append(c.w.history.Streams, read)
		c.w.counts["records read"] += len(read.Records)
	}
	c.checkLatests()
	return true
}

func (c *consumers) unfinished() string {
	for _, t := range c.w.control.tables {
		described, err := c.w.control.DescribeTable(t.name)
		if err != nil {
			return err.Error()
		}
		if described.Streams.Enabled() != nil || described.Unsure {
			c.turn(t, false)
		}
	}
	c.discover()
	for _, s := range c.streams {
		if i := slices.IndexFunc(s.shards, func(l *shardLog) bool { return !l.ended }); i >= 0 && c.readers > 0 {
			return fmt.Sprintf("%v of %s hasn't ended", s.shards[i].Shard, s.table.name)
		}
	}
	if c.readers > 0 {
		return "a shard is still being read"
	}
	return ""
}

// nameOf is the inverse of encoded.
func nameOf(key item.Key) string {
	partition, sort := key.Values()
	if sort.Type == item.Absent {
		return partition.Text()
	}
	return partition.Text() + "/" + sort.Text()
}

// checkUnrecorded is for the table whose items expire, and whose writes are in no history. Its records must lead from nothing to what it holds.
func (c *consumers) checkUnrecorded(s *followed) {
	last := map[string]records.Record{}
	var keys []item.Key
	for _, log := range s.shards {
		for _, r := range log.records {
			before, met := last[string(r.Key)]
			if !bytes.Equal(r.Old, before.New) || r.Expired && (len(r.New) > 0 || r.Old.Get("expires").Type == item.Absent) {
				c.w.breach(history.StreamsExact, "in %s, the record of %s at %v doesn't follow from the one before", s.table.name, nameOf(r.Key), r.Position)
			}
			if last[string(r.Key)] = r; !met {
				keys = append(keys, r.Key)
			}
			if r.Expired {
				c.w.counts["records of expiry"]++
			}
		}
	}
	for _, key := range keys {
		r := last[string(key)]
		c.readers++
		c.send(c.w.routers[0], s.table, &wire.Request{Key: key, Hash: r.Hash, Strong: true, Units: 1}, func(reply *wire.Reply) {
			c.readers--
			var result wire.ReadResult
			if reply.Status != wire.Reply_DONE || result.UnmarshalVT(reply.Body) != nil {
				return // its read budget is small
			}
			c.w.counts["items compared with their last records"]++
			if stored := slices.Concat(result.Items...); !bytes.Equal(stored, r.New) && (len(stored) > 0 || r.New.Get("expires").Type == item.Absent) {
				c.w.breach(history.StreamsExact, "in %s, %s is not as its last record left it", s.table.name, nameOf(key))
			}
		})
		c.w.runFor(20 * ms)
	}
	c.w.await(Recovers, c.unfinished)
}

// checkLatests wants each such iterator to lie after the writes that were acknowledged before its call, and before those that were sent after it.
func (c *consumers) checkLatests() {
	firstSent, acknowledged := map[uint64]time.Duration{}, map[uint64]time.Duration{}
	earliest := func(times map[uint64]time.Duration, op uint64, at time.Duration) {
		if was, ok := times[op]; !ok || at < was {
			times[op] = at
		}
	}
	for _, a := range c.w.history.Attempts {
		// A transaction is acknowledged while some of its items may still be locked, so their records may come later.
		if earliest(firstSent, a.Op, a.Sent); a.Outcome == history.Done && a.Parts == nil {
			earliest(acknowledged, a.Op, a.Ended)
		}
	}
	for _, s := range c.streams {
		for _, log := range s.shards {
			c.w.counts["latest iterators"] += len(log.latests)
			for _, r := range log.records {
				op := valueOf(r.New).Last()
				for _, call := range log.latests {
					if ended, ok := acknowledged[op]; ok && r.After(call.after) && ended < call.sent || !r.After(call.after) && firstSent[op] > call.ended {
						c.w.breach(history.StreamsRepeat, "op %d is at %v, on the wrong side of the latest iterator %+v", op, r.Position, call)
					}
				}
			}
		}
	}
}
