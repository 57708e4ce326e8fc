package feed

import (
	"cmp"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// A batch ends with the change that takes it past maxBatchBytes, and a partition of an index is sent maxFlights at a time.
	maxBatchBytes = 24 << 10
	maxFlights    = 8
	// A window that refusals have narrowed doubles with each batch that has none, and beyond widestWindow it is no limit.
	widestWindow = 256

	// A batch is given up after leastPatience, which is about as long as it takes to replace a silent leader.
	// That doubles for a partition that is only slow, or none of its receipts would ever be in time.
	leastPatience, mostPatience = 500 * time.Millisecond, 8 * time.Second
)

// A sender takes the changes for one index to the leaders of its partitions.
type sender struct {
	f       *Feeder
	feed    *wire.Feed
	sources int // that feed it

	backlog backlog
	outlets *outlets
	flights []*flight
	limits  limits
}

// A flight is a batch whose receipt is awaited.
type flight struct {
	id       uint64
	epoch    uint64
	outlet   *outlet
	to       string
	sent     time.Duration
	patience time.Duration
	cargo    []cargo
}

// A cargo is one lane's part of a flight.
type cargo struct {
	lane    *lane
	part    *wire.FeedPart
	changes []*change // from which the part's were taken
}

func newSender(f *Feeder, feed *wire.Feed) *sender {
	x := &sender{f: f, feed: feed, outlets: newOutlets()}
	var seed keyspace.Seed
	copy(seed[:], feed.Seed)
	x.backlog = newBacklog(seed, x.outlets, f.room)
	return x
}

func (x *sender) turn(now time.Duration) {
	x.flights = slices.DeleteFunc(x.flights, func(fl *flight) bool {
		late := now-fl.sent >= fl.patience
		if late {
			x.giveUp(now, fl)
		}
		return late
	})
	for _, o := range x.outlets.withLanes() {
		for o.takesMore(now) && x.send(now, o) {
		}
	}
	x.outlets.seekLeaders(now, x.f.host.Hosts(x.feed.Table), x.askForRoutes, x.askAround)
	x.limits.review(now, x.feed.Table, &x.backlog, len(x.f.senders))
}

func (x *sender) askForRoutes(via, address string, hashes keyspace.Range) {
	x.f.host.Send(address, x.feed.Table, &wire.FeedBatch{Source: x.f.table, First: hashes.First, Last: hashes.Last, Via: via})
}

// askAround asks a partition's members by way of one of the table's own nodes. They may all have changed, so it asks one more of the index's nodes too.
func (x *sender) askAround(o *outlet) {
	own, theirs := x.f.host.Hosts(x.f.table), x.f.host.Hosts(x.feed.Table)
	if len(own) == 0 || len(theirs) == 0 {
		return
	}
	via := own[x.f.random.IntN(len(own))]
	for _, m := range o.route.GetDesc().GetMembers() {
		x.askForRoutes(via, m.Address, o.hashes())
	}
	x.askForRoutes(via, theirs[x.f.random.IntN(len(theirs))], o.hashes())
}

func (o *outlet) takesMore(now time.Duration) bool {
	return o.leader != "" && now >= o.restUntil && (o.flights == 0 || o.window == 0 && o.flights < maxFlights)
}

// send makes a batch of the lanes that have been ready longest, and reports whether there was anything to send.
func (x *sender) send(now time.Duration, o *outlet) bool {
	var cargoes []cargo
	for room := maxBatchBytes; room > 0 && len(o.lanes) > 0 && o.lanes[0].readyAt <= now && (o.window == 0 || len(cargoes) < o.window); {
		l := o.lanes[0]
		o.remove(l)
		if c := load(l, room); c.changes != nil {
			l.flying, cargoes, room = true, append(cargoes, c), room-c.part.SizeVT()
		} else {
			x.backlog.land(l, now+1)
		}
	}
	if cargoes == nil {
		return false
	}
	f, desc := x.f, o.route.Desc
	f.lastBatch++
	batch := &wire.FeedBatch{Id: f.lastBatch, Source: f.table, Epoch: f.epoch, First: desc.First, Last: desc.Last, Generation: desc.Generation, Via: o.via}
	batch.AnnouncedMs = x.limits.event.GetAnnouncedMs()
	for _, c := range cargoes {
		batch.Parts = append(batch.Parts, c.part)
	}
	o.flights++
	x.flights = append(x.flights, &flight{id: batch.Id, epoch: f.epoch, outlet: o, to: o.leader, sent: now, patience: o.patience, cargo: cargoes})
	f.host.Send(o.leader, x.feed.Table, batch)
	if o.via != "" && now >= o.straightAt {
		o.straightAt = now + longestPause
		x.askForRoutes("", o.leader, o.hashes())
	}
	return true
}

// load takes a lane's oldest changes that may be sent.
func load(l *lane, room int) cargo {
	loaded := cargo{lane: l, part: &wire.FeedPart{Hash: l.hash, Key: []byte(l.key), Credit: l.credit, Again: l.refused, OfHotKeys: l.ordinary == 0}}
	for e := l.changes.Front(); e != nil && room > 0 && (l.window == 0 || len(loaded.changes) < l.window); e = e.Next() {
		if c := e.Value.(*change); c.source.maySend() {
			c.exposed, c.renewed = true, 0
			loaded.changes, loaded.part.Changes = append(loaded.changes, c), append(loaded.part.Changes, c.Change)
			room -= c.Change.SizeVT()
		}
	}
	return loaded
}

// giveUp ends a flight that may yet take effect. That is the second rule of the package's comment.
func (x *sender) giveUp(now time.Duration, fl *flight) {
	x.f.epoch = max(x.f.epoch, fl.epoch+1)
	fl.outlet.patience = max(fl.outlet.patience, min(2*fl.patience, mostPatience))
	x.disown(fl)
	x.land(now, fl, nil)
}

// disown stops sending to a flight's node.
func (x *sender) disown(fl *flight) {
	for _, c := range fl.cargo {
		if o := x.outlets.at(c.lane.hash); o.leader == fl.to {
			o.leader = ""
		}
	}
}

func (x *sender) receive(now time.Duration, from string, r *wire.FeedReceipt) {
	x.limits.event = cmp.Or(r.Preparation, x.limits.event)
	if i := slices.IndexFunc(x.flights, func(fl *flight) bool { return fl.id == r.Id }); i >= 0 {
		fl := x.flights[i]
		x.flights = slices.Delete(x.flights, i, i+1)
		if o := fl.outlet; len(r.Parts) == 0 {
			x.disown(fl)
		} else {
			o.search, o.patience = backoff{}, min(max(4*(now-fl.sent), o.patience/2, leastPatience), mostPatience)
		}
		x.land(now, fl, r.Parts)
	}
	for _, route := range r.Routes {
		x.outlets.learn(from, r.Via, route)
	}
}

// land ends a flight, with an answer for each of its parts or with none.
//
// A hot key that is refused rests by itself. If others are, the whole partition is short of something, and so that
// rests. Its keys keep their places until they have had a turn, which shares what it takes equally among them.
func (x *sender) land(now time.Duration, fl *flight, answers []*wire.FeedReceipt_Part) {
	o, served, short := fl.outlet, 0, false
	for i, c := range fl.cargo {
		readyAt := c.lane.readyAt
		if i < len(answers) {
			advanced := x.unload(now, c, answers[i])
			if advanced {
				served++
			}
			if advanced || c.lane.rest > 0 {
				readyAt = now + x.f.about(c.lane.rest)
			}
			x.outlets.at(c.lane.hash).pool(c.lane)
			short = short || answers[i].Refusal != 0 && c.lane.rest == 0
		}
		x.backlog.land(c.lane, readyAt)
	}
	o.flights, o.window = o.flights-1, nextWindow(o.window, served, short)
	if short {
		o.restUntil = now + x.f.about(firstPause)
	}
}

// unload reports whether the lane has got any further.
func (x *sender) unload(now time.Duration, c cargo, answer *wire.FeedReceipt_Part) (advanced bool) {
	l, weight := c.lane, 0
	for i, sent := range c.part.Changes[:answer.Taken] {
		x.backlog.delivered(now, c.changes[i], sent)
		weight += weightOf(sent)
	}
	x.limits.note(now, x.outlets.at(l.hash), int(answer.Taken), weight, answer.Refusal)
	advanced = answer.Taken > 0 || answer.Credit > l.credit
	l.credit, l.refused = answer.Credit, answer.Refusal != 0
	l.window = nextWindow(l.window, int(answer.Taken), l.refused)
	switch {
	case !l.refused, l.rest == 0 && answer.Refusal != wire.Refusal_HOT_KEY:
		l.rest = 0
	case advanced:
		l.rest = firstPause
	default:
		l.rest = longer(l.rest)
	}
	return advanced
}

func nextWindow(window, taken int, refused bool) int {
	switch {
	case refused:
		return taken + 2
	case window > widestWindow:
		return 0
	}
	return 2 * window
}
