package controller

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

const (
	// twinWindow is how soon after a call another arrives that was signed in the same second.
	twinWindow = 2 * time.Second

	// decisionBytes is the room that the access keys share. A decision takes about 90 bytes.
	decisionBytes = 64 << 20
	// assuredBytes is what a key may hold whatever the others have taken, so that it can always revoke them.
	assuredBytes = 16 << 10
	// maxRejection cuts short the message of a rejection that is remembered.
	maxRejection = 200
	// escrowedDecisions is how many an old catalog gets back. It refuses copies of the others by their dates.
	escrowedDecisions = 1024
	// batchesForgottenAtOnce keeps a commit small.
	batchesForgottenAtOnce = 64
)

// decisions remembers how each recent change was decided, so that none takes effect twice however late a copy of it comes.
// Rejections count too: a DeleteTable that was told "not found" must not find the next table of that name.
//
// A call is known by its request ID. One whose ID can't be relied on is also known by its contents, and is
// barred if it was signed no later than the last call with those contents. After latecopy.Life only the dates are kept.
type decisions struct {
	byName    map[string]*wire.Decision
	deletions map[uint64]*wire.Decision // those that describe a deleted table, by its ID
	batches   []*wire.DecisionBatch     // oldest first. Each is a record, of the decisions between two flushes
	open      *wire.DecisionBatch       // the last of them, until the next flush
	held      map[string]int            // bytes, by access key
	total     int
	forgotten *wire.ForgottenDates

	latest         []*wire.Decision // the escrowedDecisions that were signed last, in that order
	othersSignedMs int64            // the latest date among the rest

	uptime *uptime
	date   func() int64
	out    *outbox
}

func newDecisions(out *outbox, uptime *uptime, date func() int64) *decisions {
	return &decisions{byName: map[string]*wire.Decision{}, deletions: map[uint64]*wire.Decision{}, held: map[string]int{}, forgotten: new(wire.ForgottenDates), uptime: uptime, date: date, out: out}
}

// Once makes a change, unless it has been decided before. Then it repeats the rejection,
// or has again make an answer from the first decision. Nothing else may change the catalog for a client.
func Once[T any](s *Controller, now time.Duration, origin *wire.Origin, change func() (T, error), again func(first *wire.Decision) (T, error)) (none T, _ error) {
	if err := s.Escrow.CheckCaughtUp(); err != nil {
		return none, err
	}
	answer, err := once(s, now, origin, change, again)
	if s.decisions.of(origin) != nil {
		s.Escrow.owed = s.Escrow.receipt()
	}
	return answer, err
}

// OnceWithoutNodes is Once for giving a node up. That is how a wait for nodes is ended, so it does without the escrow while there is one.
func OnceWithoutNodes[T any](s *Controller, now time.Duration, origin *wire.Origin, change func() (T, error), again func(first *wire.Decision) (T, error)) (T, error) {
	if s.Escrow.waiting(now) != nil {
		return once(s, now, origin, change, again)
	}
	return Once(s, now, origin, change, again)
}

func once[T any](s *Controller, now time.Duration, origin *wire.Origin, change func() (T, error), again func(first *wire.Decision) (T, error)) (none T, _ error) {
	d := s.decisions
	first := d.of(origin)
	if first == nil {
		var answer T
		made, err := attempt(s, now, origin, func() (err error) {
			answer, err = change()
			return err
		})
		if made && decides(err) {
			decision := decisionOf(origin, answer, err)
			if status.Code(err) != codes.InvalidArgument { // that may be for a limit of this key's
				decision.SharedName = origin.SharedId
			}
			if table, _ := any(answer).(*wire.Table); table.GetStatus() == wire.Table_DELETING {
				decision.Deleted = table.CloneVT()
			}
			d.remember(now, origin, decision)
		}
		return answer, err
	}
	if string(first.Name) != string(origin.Id) { // another key's
		if err := s.Keys.Admit(origin); err != nil {
			return none, err
		}
	}
	if d.outlasts(origin, first) {
		if err := d.checkRoom(origin.By); err != nil {
			return none, status.Error(codes.Unavailable, status.Convert(err).Message()) // the first attempt may have had its effect
		}
		d.remember(now, origin, first.CloneVT())
	}
	if first.Rejection != nil {
		return none, rejectionErr(first.Rejection)
	}
	return again(first)
}

// of returns how a call was decided, whichever access key signed it then, or nil. Its router has checked that this key may make it too.
func (d *decisions) of(origin *wire.Origin) *wire.Decision {
	return cmp.Or(d.byName[string(origin.Id)], d.byName[string(origin.SharedId)])
}

// attempt makes a change for a call that is undecided, unless the attempt may be a late copy or its key has done too much.
//
// A limit decides nothing, since SDKs retry under the same ID and must be able to succeed. But a client that gives up has
// been told that its attempts had no effect. So their last date is remembered, and only one that is signed later is tried.
func attempt(s *Controller, now time.Duration, origin *wire.Origin, change func() error) (made bool, err error) {
	d := s.decisions
	if err := cmp.Or(s.Keys.Admit(origin), d.checkRefused(origin), d.checkLate(now, origin)); err != nil {
		return false, err
	}
	refusal := &wire.Origin{Id: refusalOfKey(origin.By), By: origin.By, SignedMs: origin.SignedMs} // with no room, one date stands for all its calls
	if err = d.checkRoom(origin.By); err == nil {
		refusal.Id, refusal.Contents = refusalOfCall(origin.Id), origin.Contents
		err = s.allowances.spend(now, origin.By, func() error { made = true; return change() })
	}
	if status.Code(err) == codes.ResourceExhausted && origin.SignedMs != 0 {
		s.allowances.charge(now, origin.By, func() { d.remember(now, refusal, decisionOf(origin, nil, err)) })
	}
	return made, err
}

// The names of decisions that are about dates, and not about one call.
func refusalOfCall(id []byte) []byte { return append([]byte("refused "), id...) }
func refusalOfKey(by string) []byte  { return []byte("key refused " + by) }

const missedCalls = "missed calls"

// checkRefused repeats the refusal of an attempt that was signed no earlier than this one.
func (d *decisions) checkRefused(origin *wire.Origin) error {
	for _, name := range [][]byte{refusalOfCall(origin.Id), refusalOfKey(origin.By), []byte(missedCalls)} {
		if last := d.byName[string(name)]; last != nil && origin.SignedMs != 0 && origin.SignedMs <= last.SignedMs {
			return rejectionErr(last.Rejection)
		}
	}
	return nil
}

// noteMissed is for a catalog that has turned out to be an old copy. It has missed decisions too, so any
// call that was signed before this controller began may be a late copy, which would undo a later change.
func (d *decisions) noteMissed(now time.Duration) {
	d.barUntil(now, (d.date()-now.Milliseconds())/1000*1000) // as signatures are dated
}

func (d *decisions) barUntil(now time.Duration, signedMs int64) {
	if last := (&wire.Origin{Id: []byte(missedCalls), SignedMs: signedMs}); signedMs > max(d.missedUntil(), 0) {
		why := status.Error(codes.Unknown, "control has gone back to an old catalog since the call was signed, so it may be a late copy; sign it anew, and check the client's clock")
		d.remember(now, last, decisionOf(last, nil, why))
	}
}

// takeMissed takes a later catalog's decisions, which a fast clock may have dated after this controller began. It reports whether any may be new.
func (d *decisions) takeMissed(now time.Duration, later *wire.CallsDeposit) (news bool) {
	news = len(later.Decisions) == escrowedDecisions || !later.Forgotten.EqualVT(d.forgotten)
	for _, theirs := range later.Decisions {
		if mine := d.byName[string(theirs.Name)]; mine == nil || mine.SignedMs < theirs.SignedMs {
			d.remember(now, &wire.Origin{Id: theirs.Name, By: theirs.By}, theirs)
			news = news || string(theirs.Name) != missedCalls
		}
	}
	if news {
		d.noteMissed(now)
		d.barUntil(now, min(later.OthersSignedMs, d.date()+latecopy.MaxSkewMs))
		d.forgotten.Signed = latecopy.JoinDates(d.forgotten.Signed, later.Forgotten.GetSigned())
		d.out.put(forgottenKey, d.forgotten)
	}
	return news
}

// barCopies is for another catalog's decisions whose changes this one hasn't taken. A retry that is signed anew is a new attempt.
func (d *decisions) barCopies(now time.Duration, others []*wire.Decision) {
	for _, theirs := range slices.Backward(others) {
		if d.byName[string(theirs.Name)] == nil {
			d.barUntil(now, min(theirs.SignedMs, d.date()+latecopy.MaxSkewMs))
		}
	}
}

// doubt is for a table whose latest changes have been dropped. A retry must not be told that one was made.
func (d *decisions) doubt(now time.Duration, table uint64) {
	why := status.Error(codes.Unknown, "control has gone back to an old catalog, and can't tell whether this call took effect")
	for _, first := range slices.Clone(d.latest) {
		if call := (&wire.Origin{Id: first.Name, By: first.By, SignedMs: first.SignedMs}); first.Table == table {
			doubted := decisionOf(call, nil, why)
			doubted.SharedName = first.SharedName
			d.remember(now, call, doubted)
		}
	}
}

// missedUntil returns the latest date at which a request may have been signed that the catalog has missed, or zero.
func (d *decisions) missedUntil() int64 { return d.byName[missedCalls].GetSignedMs() }

// decides reports whether the outcome is one that a client takes as final. It retries after any other, and must then get a new attempt.
func decides(err error) bool {
	switch status.Code(err) {
	case codes.OK, codes.InvalidArgument, codes.NotFound, codes.AlreadyExists, codes.FailedPrecondition, codes.OutOfRange, codes.Unimplemented:
		return true
	}
	return false
}

func rejectionErr(r *wire.Rejection) error { return status.Error(codes.Code(r.Code), r.Message) }

func decisionOf(origin *wire.Origin, answer any, err error) *wire.Decision {
	decision := &wire.Decision{Call: origin.Call}
	if err != nil {
		s := status.Convert(err)
		message := s.Message()[:min(len(s.Message()), maxRejection)]
		decision.Rejection = &wire.Rejection{Code: uint32(s.Code()), Message: strings.Clone(strings.ToValidUTF8(message, ""))}
		return decision
	}
	switch made := answer.(type) {
	case *wire.Table:
		decision.Table = made.Id
	case *wire.Backup:
		decision.Made = made.Id
	case *wire.Transfer:
		decision.Made = made.Id
	case *wire.BackupSet:
		decision.Made = made.Id
	case Merge:
		decision.Table, decision.Made = made.table, keyspace.Format(made.right)
	case *wire.AccessKey:
		decision.Made = made.Id
	}
	return decision
}

// outlasts reports whether a copy of this attempt could still pass for new once what is known of the first has been forgotten.
func (d *decisions) outlasts(origin *wire.Origin, first *wire.Decision) bool {
	return origin.SignedMs > first.SignedMs+latecopy.RetrySpanMs ||
		origin.Contents != nil && origin.SignedMs > d.byName[string(origin.Contents)].GetSignedMs()
}

// checkLate is for a call whose ID isn't known.
func (d *decisions) checkLate(now time.Duration, origin *wire.Origin) error {
	if latecopy.BarsDate(d.forgotten.Signed, origin.SignedMs, d.date()) {
		return invalid("the call was signed at about the time of changes whose IDs have been forgotten, so it may be a late copy of one. This attempt had no effect; an earlier one may have")
	}
	last := d.byName[string(origin.Contents)]
	if last == nil || origin.SignedMs > last.SignedMs {
		return nil
	}
	// Two honest calls in one second have the same signature. Where nobody can have captured the first, the second is served.
	if origin.Private && origin.SignedMs == last.SignedMs && d.age(now, last) < twinWindow {
		return nil
	}
	return status.Error(codes.Aborted, "the call has no signed request ID, and the same call has already been made with this date or a later one, so it may be a late copy. This attempt had no effect; sign it anew")
}

// checkRoom lets an access key hold less than is free. So one key gets half of the room, and the next half of the rest.
func (d *decisions) checkRoom(by string) error {
	if held := d.held[by]; held >= assuredBytes && held >= decisionBytes-d.total {
		return status.Errorf(codes.ResourceExhausted, "this access key has made too many changes in the last %.0f minutes"+wire.AdviceToWait+", and try again", latecopy.Life.Minutes())
	}
	return nil
}

func (d *decisions) age(now time.Duration, decision *wire.Decision) time.Duration {
	return d.uptime.since(now, decision.ClockMs)
}

// remember files the decision under the call's ID, and the call's date under its contents.
func (d *decisions) remember(now time.Duration, origin *wire.Origin, decision *wire.Decision) {
	if d.open == nil {
		d.open = &wire.DecisionBatch{Number: 1}
		if len(d.batches) > 0 {
			d.open.Number = d.batches[len(d.batches)-1].Number + 1
		}
		d.batches = append(d.batches, d.open)
	}
	file := func(name []byte, decision *wire.Decision) {
		decision.Name, decision.By, decision.ClockMs = name, origin.By, d.uptime.stamp(now)
		decision.SignedMs = max(decision.SignedMs, origin.SignedMs)
		d.open.Decisions = append(d.open.Decisions, decision)
		d.index(decision)
	}
	file(origin.Id, decision)
	if origin.Contents != nil && origin.SignedMs > d.byName[string(origin.Contents)].GetSignedMs() {
		file(origin.Contents, new(wire.Decision))
	}
	d.out.put(decisionsKey(d.open.Number), d.open)
}

func decisionsKey(number uint64) string { return decisionsPrefix + keyspace.Format(number) }

func (d *decisions) index(decision *wire.Decision) {
	d.byName[string(decision.Name)] = decision
	if len(decision.SharedName) > 0 {
		d.byName[string(decision.SharedName)] = decision
	}
	if decision.Deleted != nil {
		d.deletions[decision.Table] = decision
	}
	d.held[decision.By] += decision.SizeVT()
	d.total += decision.SizeVT()
	after := sort.Search(len(d.latest), func(i int) bool { return d.latest[i].SignedMs > decision.SignedMs })
	d.latest = slices.Insert(d.latest, after, forEscrow(decision))
	if len(d.latest) > escrowedDecisions {
		d.othersSignedMs, d.latest = max(d.othersSignedMs, d.latest[0].SignedMs), d.latest[1:]
	}
}

// load takes the batches in order.
func (d *decisions) load(batch *wire.DecisionBatch) {
	d.batches = append(d.batches, batch)
	for _, decision := range batch.Decisions {
		d.index(decision)
		d.uptime.loaded(decision.ClockMs)
	}
}

// flush closes the open batch, and forgets those whose time has come.
func (d *decisions) flush(now time.Duration) {
	d.open = nil
	for range batchesForgottenAtOnce {
		if len(d.batches) == 0 {
			return
		}
		oldest := d.batches[0]
		if d.age(now, oldest.Decisions[len(oldest.Decisions)-1]) < latecopy.Life {
			return
		}
		d.batches[0], d.batches = nil, d.batches[1:]
		for _, decision := range oldest.Decisions {
			d.forget(decision)
		}
		d.out.delete(decisionsKey(oldest.Number))
		d.out.put(forgottenKey, d.forgotten)
	}
}

func (d *decisions) forget(decision *wire.Decision) {
	for _, name := range [][]byte{decision.Name, decision.SharedName} {
		if d.byName[string(name)] == decision {
			delete(d.byName, string(name))
		}
	}
	d.latest = slices.DeleteFunc(d.latest, func(other *wire.Decision) bool { return other.ClockMs <= decision.ClockMs })
	if d.deletions[decision.Table] == decision {
		delete(d.deletions, decision.Table)
	}
	d.total -= decision.SizeVT()
	d.held[decision.By] -= decision.SizeVT()
	if d.held[decision.By] == 0 {
		delete(d.held, decision.By)
	}
	if decision.SignedMs != 0 {
		d.forgotten.Signed = latecopy.AddDates(d.forgotten.Signed, decision.SignedMs, decision.SignedMs)
	}
}
