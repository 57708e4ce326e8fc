package stream

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

const (
	// MaxRecords and pageBytes are DynamoDB's limits on a page.
	MaxRecords, pageBytes = 1000, 1 << 20
	// readsAtOnce bounds a round. A shard has more partitions only if its owner has fixed the shards' number.
	readsAtOnce = 64
	// Each read asks for one and a half times its share of what the page lacks, and a little more.
	// After maxFills more rounds, a page that could be fuller is returned.
	spareRecords, spareBytes, maxFills = 8, 8 << 10, 8
	// readBytes bounds a reply, which holds up those behind it on its node's connection.
	readBytes = 128 << 10
)

// ErrTrimmed means that a record after the iterator's position is gone.
var ErrTrimmed = errors.New("the records after this position are past the stream's retention, and have been trimmed")

var errMisfit = errors.New("a node's answer doesn't fit the read")

// A Refused is the reply to a read that a poll couldn't do without.
type Refused struct{ *wire.Reply }

func (r Refused) Error() string { return "a partition can't be read: " + r.Refusal.String() }

// A Poll makes one page of a shard, in rounds of reads. Call Reads, send them all, give each reply to Take, and repeat until there are no reads.
//
// Each partition answers with its rows and its clock, below which it will never file another. So the records up to the least
// of the clocks are all that there will ever be, and their order is final. An idle partition's clock stands still, and
// would hold the others' records back. It is then asked to tick.
//
// Answers may come from any moment, and from deposed leaders. For the rows, all that matters is that each hash is answered for once.
// What is gone takes more (trims.go).
type Poll struct {
	from  Iterator
	limit int // of records; zero for a poll that Latest has made

	pieces  []*piece         // they cover the shard
	records []history.Record // in order between rounds
	floor   history.Position // from's, or where the oldest records begin
	trims   trims            // what the answers since the last start have said
	leastUs uint64           // what every clock is raised to before it is read
	full    history.Position // the last that the page has room for, or never
	goalUs  uint64           // what lagging clocks are raised to; zero until every piece has been read
	fills   int
	setting uint64 // see Page
	err     error
}

// A piece is the homes that one partition has answered for, or is thought to hold.
type piece struct {
	hashes  keyspace.Range
	through history.Position // the poll has all its records up to here
	clockUs uint64
	state   pieceState
	ticked  bool
}

type pieceState uint8

const (
	unread   pieceState = iota
	cutShort            // it has more rows
	caughtUp
	ended // it will never have more
)

var never = Through(math.MaxUint64)

// NewPoll returns a poll for at most so many records.
// The starts are where the shard's partitions are thought to begin, from its own first hash on.
func NewPoll(from Iterator, limit int, starts []uint64) *Poll {
	p := &Poll{from: from, limit: limit, floor: from.After, trims: noTrims, full: never}
	for _, hashes := range from.Hashes().Cut(starts[1:]) {
		p.pieces = append(p.pieces, &piece{hashes: hashes, through: from.After})
	}
	return p
}

// Latest returns a poll whose page has no records, and leads to exactly those that were not yet written when it began.
// That is one position for all partitions, so it raises each one's clock to the largest.
func Latest(from Iterator, starts []uint64) *Poll {
	from.After = Through(LastTimestamp)
	return NewPoll(from, 0, starts)
}

// A Read is a request that a poll wants sent. The caller may give the request away.
type Read struct {
	Request *wire.Request
	piece   *piece
}

// Reads returns the next round's.
func (p *Poll) Reads() (reads []Read) {
	p.followTrims()
	p.sort()
	wanted := p.wanted()
	wanted = wanted[:min(len(wanted), readsAtOnce)]
	sharers, records, bytes := len(wanted), p.limit, pageBytes
	if p.goalUs == 0 {
		sharers = len(p.pieces)
	} else {
		ready := p.ready()
		records, bytes = records-len(ready), bytes-sizeOf(ready)
	}
	for _, piece := range wanted {
		after := later(piece.through, p.floor)
		read := &wire.HistoryRead{Era: p.from.Era, LastHash: piece.hashes.Last, AfterUs: after.TimestampUs, AfterHome: after.Home, TickToUs: p.leastUs, ForgivenUs: p.from.ForgivenUs}
		if p.limit > 0 {
			read.MaxRecords, read.MaxBytes = share(records, sharers, spareRecords), min(share(bytes, sharers, spareBytes), readBytes)
		}
		if piece.state == caughtUp {
			read.TickToUs = p.goalUs
		}
		body, _ := read.MarshalVT() // generated code, which can't fail
		// A deposed leader's clock is not the latest, and it may not know what a forgiven trim has outlived.
		strong := piece.state == unread && (p.limit == 0 || p.from.ForgivenUs > after.TimestampUs)
		reads = append(reads, Read{&wire.Request{Kind: wire.Request_HISTORY, Hash: piece.hashes.First, Body: body, Strong: strong}, piece})
	}
	return reads
}

func share(room, among, spare int) uint32 { return uint32(max(1, min(room, 3*room/(2*among)+spare))) }

// wanted returns the pieces that keep the page from being returned.
func (p *Poll) wanted() []*piece {
	where := func(wanted func(*piece) bool) []*piece {
		return slices.DeleteFunc(slices.Clone(p.pieces), func(piece *piece) bool { return p.err != nil || !wanted(piece) })
	}
	if first := where(func(piece *piece) bool { return piece.state == unread }); len(first) > 0 {
		return first
	}
	// The goal is set once, or a busy partition's new records would call for new ticks without end.
	p.goalUs = cmp.Or(p.goalUs, p.goal())
	p.fills++
	return where(func(piece *piece) bool {
		if p.limit == 0 {
			return piece.state == caughtUp && piece.clockUs < p.goalUs
		}
		return p.full.After(piece.through) &&
			(piece.state == cutShort && p.fills <= maxFills || piece.state == caughtUp && !piece.ticked && piece.through.TimestampUs < p.goalUs)
	})
}

// goal never comes from the iterator, whose position a client can choose.
func (p *Poll) goal() (us uint64) {
	if n := len(p.records); n > 0 {
		us = p.records[n-1].TimestampUs
	}
	for _, piece := range p.pieces {
		if p.limit == 0 {
			us = max(us, piece.clockUs)
		}
	}
	return us
}

// Take takes the reply to a read.
func (p *Poll) Take(read Read, reply *wire.Reply) {
	if err := p.take(read.piece, reply); p.err == nil || err == ErrTrimmed {
		p.err = err
	}
}

func (p *Poll) take(asked *piece, reply *wire.Reply) error {
	if reply.Status != wire.Reply_DONE {
		return Refused{reply}
	}
	result := new(wire.HistoryResult)
	if result.UnmarshalVTUnsafe(reply.Body) != nil || !asked.hashes.Contains(result.LastHash) {
		return errMisfit
	}
	p.setting = max(p.setting, result.ClockSetting)
	if result.LastHash < asked.hashes.Last { // the partition has split
		rest := *asked
		rest.hashes.First, asked.hashes.Last = result.LastHash+1, result.LastHash
		p.pieces = append(p.pieces, &rest)
	}
	if p.trims.hear(result); result.EraDropped || result.TrimmedUs != 0 {
		if result.EraDropped || !p.from.Oldest {
			return ErrTrimmed
		}
		asked.state = cutShort // it has been heard, and the poll will start again
		return nil
	}
	state, through := caughtUp, later(asked.through, Through(result.ClockUs))
	if result.CutShort {
		state = cutShort
	} else if result.LaterEra {
		state, through = ended, never
	}
	p.records = slices.Grow(p.records, len(result.Rows))
	for _, row := range result.Rows {
		records, err := history.Records(row)
		if err != nil {
			return err
		}
		for _, r := range records {
			if r.After(later(asked.through, p.floor)) && !r.After(through) && !r.After(p.full) {
				p.records = append(p.records, r)
			}
		}
	}
	asked.ticked = asked.ticked || asked.state == caughtUp
	asked.state, asked.through, asked.clockUs = state, through, result.ClockUs
	return nil
}

func later(a, b history.Position) history.Position {
	if a.After(b) {
		return a
	}
	return b
}

// sort puts the records in order, and drops those that the page could never hold.
func (p *Poll) sort() {
	slices.SortFunc(p.records, func(a, b history.Record) int {
		return cmp.Or(cmp.Compare(a.TimestampUs, b.TimestampUs), cmp.Compare(a.Home, b.Home))
	})
	bytes := 0
	for i := range p.records {
		if bytes += sizeOf(p.records[i : i+1]); i+1 == p.limit || bytes >= pageBytes {
			p.records, p.full = p.records[:i+1], p.records[i].Position
			break
		}
	}
}

func sizeOf(records []history.Record) (bytes int) {
	for i := range records {
		bytes += len(records[i].Key) + len(records[i].Old) + len(records[i].New)
	}
	return bytes
}

// least returns the position up to which the poll has every record of the shard.
func (p *Poll) least() history.Position {
	least := p.full
	for _, piece := range p.pieces {
		if least.After(piece.through) {
			least = piece.through
		}
	}
	return least
}

// ready returns the records whose place is final.
func (p *Poll) ready() []history.Record {
	least := p.least()
	if n := slices.IndexFunc(p.records, func(r history.Record) bool { return r.After(least) }); n >= 0 {
		return p.records[:n]
	}
	return p.records
}

// A Page is what a poll comes to.
type Page struct {
	Records  []history.Record
	Next     Iterator
	Ended    bool   // the shard is closed, and has no more
	CaughtUp bool   // it has no more for now
	Setting  uint64 // the latest of the cluster's clock that a node told of
}

// Page follows the last round. It fails with ErrTrimmed, a Refused, or a node's bad answer.
// A poll that fails midway still returns the records whose place is final, but never passes for one that found nothing.
func (p *Poll) Page() (Page, error) {
	page, least := Page{Records: p.ready(), Next: p.from, Setting: p.setting}, p.least()
	switch {
	case p.err == ErrTrimmed || p.err != nil && len(page.Records) == 0:
		return Page{}, p.err
	case p.limit == 0:
		page.Next.After = Through(p.goalUs)
	default:
		page.Next.After, page.Next.Oldest, page.Ended = least, false, least == never
		page.CaughtUp = least != p.full && !slices.ContainsFunc(p.pieces, func(piece *piece) bool { return piece.state == cutShort })
	}
	return page, nil
}
