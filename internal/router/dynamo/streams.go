package dynamo

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/router/stream"
	"heatsink/internal/rpc/wire"
)

// Streams is the prefix of X-Amz-Target for the calls that read them.
const Streams = "DynamoDBStreams_20120810."

// pollGap is the least time from a poll that has caught up to the next. So a consumer that
// never pauses costs 50 polls a second, and one that does is never kept waiting.
const pollGap = 20 * time.Millisecond

const errBadIterator item.Invalid = "Invalid ShardIterator"

var (
	errReadingTooMuch = rejection(kindLimitExceeded, "Streams are being read faster than the cluster has room for beside its other requests. Try again after a pause")
	errStreamGone     = rejection(kindNotFound, "Requested resource not found: the stream's table has been deleted")
	errTableUnsettled = &refusal{reason: wire.Refusal_UNREACHABLE, detail: "The stream's table can't be read just now"}
)

// getRecords is the call of that name.
func (s *Server) getRecords(c *call) error {
	var in request.GetRecords
	if err := request.Decode(c.body, &in); err != nil {
		return err
	}
	c.leaveLane()
	limit, err := in.Check(stream.MaxRecords)
	if err != nil {
		return err
	}
	claim, ok := stream.ParseToken(in.ShardIterator)
	if !ok || request.CheckTableName(claim.TableName) != nil {
		return errBadIterator
	}
	if err := Authorize(c.caller, Read, claim.TableName); err != nil {
		return err
	}
	found, err := openStream(s.backend, claim.TableName, claim.TableID, c.deadline(), func() (Table, error) { return s.loadTable(c.caller.Id, claim.TableName, c.deadline()) })
	if err != nil {
		return err
	}
	it, ok := claim.Verify(found.Meta())
	if !ok {
		return errBadIterator
	}
	if wait := time.UnixMilli(it.CaughtUpMs).Add(pollGap).Sub(s.backend.Clock().Now()); wait > 0 {
		time.Sleep(min(wait, pollGap))
	}
	c.table, c.http.Heavy = tableOf(found), true
	return (&recordsCall{call: c, from: it}).answer(limit)
}

// openStream returns the table with this ID. Consumers take one that isn't found for the end of their shard, so that is
// said only on control's word: the router may still know an earlier table of that name, or the table may not have opened yet.
func openStream(b Backend, name string, id uint64, deadline time.Time, load func() (Table, error)) (Table, error) {
	known := b.KnownTable([]byte(name))
	if known != nil && known.Meta().Id == id {
		return known, nil
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if known == nil {
		if loaded, err := load(); err == nil && loaded.Meta().Id == id || err != nil && status.Code(err) != codes.NotFound {
			return loaded, err
		}
	}
	switch is, err := b.Control().DescribeTable(ctx, &wire.TableName{Name: name}); {
	case status.Code(err) == codes.NotFound || err == nil && !is.Unsure && (is.Id != id || is.Status == wire.Table_DELETING):
		return nil, errStreamGone
	case err != nil:
		return nil, err
	case known != nil && !is.Unsure:
		b.Forget(name, known.Meta().Id)
		if loaded, err := load(); err == nil && loaded.Meta().Id == id {
			return loaded, nil
		}
	}
	return nil, errTableUnsettled
}

// Seek returns the iterator with which a consumer begins: the latest, or else the one given, unless records after that are gone.
func Seek(b Backend, name string, it stream.Iterator, latest bool) (stream.Iterator, error) {
	deadline := time.Now().Add(itemTimeout)
	t, err := openStream(b, name, it.Table, deadline, func() (Table, error) { return b.Table(name, deadline) })
	if err != nil || it.Oldest {
		return it, err
	}
	if latest {
		page, err := runPoll(b, t, stream.Latest(it, startsOf(t, it)), deadline, seeker{})
		return page.Next, err
	}
	_, err = runPoll(b, t, stream.NewPoll(it, 1, startsOf(t, it)), deadline, seeker{})
	return it, err
}

func startsOf(t Table, it stream.Iterator) []uint64 {
	return t.Starts(it.Hashes().First, it.Hashes().Last, math.MaxInt32)
}

// A poller is told when its poll is about to decode so many bytes of replies, and to wait for so many reads.
type poller interface {
	work(bytes int) error
	rest(reads int)
}

// A seeker's replies have a row at most, and its caller has waited for its turn already.
type seeker struct{}

func (seeker) work(int) error { return nil }
func (seeker) rest(int)       {}

// runPoll sends a poll's reads, round by round.
func runPoll(b Backend, t Table, poll *stream.Poll, deadline time.Time, caller poller) (stream.Page, error) {
	for reads := poll.Reads(); len(reads) > 0; reads = poll.Reads() {
		caller.rest(len(reads))
		replies, done := make([]*wire.Reply, len(reads)), make(chan int, len(reads))
		for i, read := range reads {
			t.Send(read.Request, deadline, nil, func(reply *wire.Reply) { replies[i] = reply; done <- len(reply.Body) })
		}
		bytes := 0
		for range reads {
			bytes += <-done
		}
		if err := caller.work(bytes); err != nil {
			return stream.Page{}, err
		}
		for i, read := range reads {
			poll.Take(read, replies[i])
		}
	}
	page, err := poll.Page()
	if len(page.Records) > 0 && page.Setting > b.Dates().Number() { // their dates would fall once it has heard
		return stream.Page{}, &refusal{reason: wire.Refusal_UNREACHABLE, detail: "The cluster's clock has been set, and this router has yet to hear of that from control"}
	}
	switch refused, ok := errors.AsType[stream.Refused](err); {
	case err == stream.ErrTrimmed:
		err = rejection(kindTrimmed, sentence(err.Error()))
	case !ok:
	case refused.Status == wire.Reply_NO_TABLE:
		b.Forget(t.Meta().Name, t.Meta().Id)
		err = errStreamGone
	case refused.Status == wire.Reply_REFUSED && refused.Refusal != wire.Refusal_UNREACHABLE:
		err = errReadingTooMuch
	default:
		err = &refusal{reason: wire.Refusal_UNREACHABLE, detail: "One of the shard's partitions can't be reached just now"}
	}
	return page, err
}

// A recordsCall is a GetRecords whose iterator has been verified.
type recordsCall struct {
	*call
	from stream.Iterator

	rationed bool
	working  time.Time // since when it has been, or zero
}

func (r *recordsCall) answer(limit int) error {
	giveUp := time.Now().Add(laneWait)
	leave, err := r.server.callers.enter(r.caller.Id, Streams, pollsInHand, 0, giveUp)
	if err != nil {
		return errReadingTooMuch
	}
	defer leave()
	r.rationed = r.server.pacer.sinceCompany(time.Now()) < companyLasts
	if r.rationed && !r.server.ration.await(r.table.id^xxhash.Sum64String(r.caller.Id), r.from.CaughtUpMs != 0, giveUp) {
		return errReadingTooMuch
	}
	defer r.rest(0)
	page, err := runPoll(r.server.backend, r.table, stream.NewPoll(r.from, limit, startsOf(r.table, r.from)), r.deadline(), r)
	if err == nil {
		err = r.work(len(page.Records) * recordOverhead)
	}
	if err != nil {
		return err
	}
	r.server.lags.note(r.server.backend.Clock().Now(), r.server.backend.Dates(), r.table.name, page)
	r.putPage(page)
	return nil
}

// work takes a lane in a flow that isn't the table's own, whose large items must not wait for its consumers.
func (r *recordsCall) work(bytes int) error {
	if r.enterLane(queue.Flow{ID: r.table.id + 1, Hot: true}, bytes) != nil {
		return errReadingTooMuch
	}
	if r.working.IsZero() {
		r.working = time.Now()
	}
	return nil
}

func (r *recordsCall) rest(reads int) {
	spent := time.Duration(reads) * readCost
	if !r.working.IsZero() {
		spent, r.working = spent+time.Since(r.working), time.Time{}
	}
	if r.leaveLane(); r.rationed {
		r.server.ration.charge(spent)
	}
}
