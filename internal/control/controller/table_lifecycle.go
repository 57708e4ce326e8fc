package controller

import (
	"cmp"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// A command is repeated at once the first time, since the first answer often names
// the node to ask. After that the pause doubles up to this.
const longestPause = time.Second

// listingPatience is how long a partition may take to list its writes. A slow disk may never do so
// within one call's time limit, so it is then asked only for their dates.
const listingPatience = 10 * time.Second

// progress is how far one partition has got toward its table's state.
type progress struct {
	created, creating uint8 // a bit for each of the first members
	asking            bool
	dropped           bool          // by one of its nodes, on the order of a control process whose catalog is gone
	listed            bool          // its writes, for a table that is being deleted
	listingSince      time.Duration // when it was first asked for them
	unsalvaged        string        // why the last order to salvage it failed
	chosen            *choice       // if it is lost
	eraLeft           bool          // since it was lost, its table has begun an era for it to be salvaged into
	tries             int
	notBefore         time.Duration
}

func (p *progress) tried(now time.Duration) {
	if p.tries++; p.tries > 2 {
		p.notBefore = now + min(RetryEvery<<min(p.tries-3, 8), longestPause)
	}
}

// The lifecycle brings each table to the state that its record calls for: every partition that
// hasn't got there is sent what it lacks, until all have. This needs nothing but the records, so any successor carries on.
type lifecycle struct {
	unsettled map[*table]struct{} // not ACTIVE, or with a partition that has yet to log its record
	due       map[*table]struct{} // to be looked at by the next flush
	nextRetry time.Duration

	policy      Policy
	founding    uint64
	random      *rand.Rand
	tables      *tableSet
	partitions  *partitionMap
	nodes       *nodeSet
	directories *directories
	earlier     *earlierWrites
	leftovers   *leftovers
	out         *outbox
	escrow      safekeeping
	advanced    func(*table) // hears of each table that has been looked at, or is gone

	streamsArrived func(time.Duration, *table) // hears of each table with streams that becomes ACTIVE
}

// newTable returns a table that has yet to be placed.
func (l *lifecycle) newTable(meta *wire.Table) *table {
	return &table{TableRecord: &wire.TableRecord{Table: meta, Settings: l.record(nil, meta), CurrentFounding: l.founding}}
}

// place puts a new table, which is to hold so many bytes, into the catalog.
func (l *lifecycle) place(t *table, bytes int64) error {
	if err := l.partitions.place(t, bytes, l.nodes, l.random); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	t.Directory = l.directories.build(t, 1)
	l.tables.add(t)
	l.out.weighCopies(t)
	l.adopt(t)
	return nil
}

// adopt takes charge of a table that is new, or has been read from the records.
func (l *lifecycle) adopt(t *table) {
	if l.wake(t); t.Table.Status != wire.Table_ACTIVE {
		l.unsettled[t] = struct{}{}
	}
}

func (l *lifecycle) wake(t *table) { l.due[t] = struct{}{} }

// retrySoon has the next flush look at every unsettled table.
func (l *lifecycle) retrySoon() { l.nextRetry = 0 }

// flush takes the next step with every table that has news, or has waited long enough.
func (l *lifecycle) flush(now time.Duration) {
	if now >= l.nextRetry {
		l.nextRetry = now + RetryEvery
		maps.Copy(l.due, l.unsettled)
	}
	for _, t := range inOrder(maps.Keys(l.due)) {
		l.advance(now, t)
		l.advanced(t)
	}
	l.due = map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
}

// unsettle has the table looked at until it is ACTIVE or gone, and all its partitions have logged its record.
func (l *lifecycle) unsettle(t *table) {
	l.unsettled[t] = struct{}{}
	l.wake(t)
}

// hear takes a status that the map has taken.
func (l *lifecycle) hear(t *table, status *wire.PartitionStatus) {
	p, _ := t.partitions.Get(status.Route.Desc.First)
	if _, unsettled := l.unsettled[t]; unsettled || t.doomed || status.Leading && p.settings < t.Settings.Version {
		l.unsettle(t)
	}
}

// revise replaces the table's description, and has its partitions log that.
func (l *lifecycle) revise(t *table, meta *wire.Table) {
	t.Table = meta
	l.renewSettings(t)
	l.tables.announce(t)
}

// renewSettings issues the next version of the table's record, if one is due. The table is UPDATING only if nodes must act on it.
// One that is being created keeps its first version, since all the replicas of a partition must start alike.
// One that the catalog is catching up with waits for that.
func (l *lifecycle) renewSettings(t *table) (renewed bool) {
	inForce := l.policy.inForce(t, t.Table)
	if inForce && t.described() || t.Table.Status == wire.Table_CREATING || !t.current() {
		return false
	}
	last, next := t.Settings, l.record(t.Settings, t.Table)
	for p := range t.all() {
		p.tries, p.notBefore = 0, 0
	}
	if t.Settings = next; !inForce {
		t.beginUpdate(last)
	}
	l.out.weighCopies(t)
	l.unsettle(t)
	return true
}

// beginUpdate notes that some partitions may still go by earlier settings.
func (t *table) beginUpdate(earlier *wire.Settings) {
	t.Lowered = t.Lowered || t.Settings.ReadBudget < earlier.ReadBudget || t.Settings.WriteBudget < earlier.WriteBudget
	t.loggedAt, t.Table = 0, t.Table.CloneVT()
	if was := earlier.TtlAttribute; was != "" && was != t.Settings.TtlAttribute {
		t.Table.TtlStopping = true
	}
	if t.Table.Status == wire.Table_ACTIVE {
		t.Table.Status = wire.Table_UPDATING
	}
}

func (l *lifecycle) advance(now time.Duration, t *table) {
	if !l.tables.holds(t) {
		return
	}
	// A deletion that the catalog has missed was still on its way when this one issued a later record. Nothing can undo it.
	if (t.doomed && t.Table.Status != wire.Table_DELETING || t.Table.Closing && l.historyIsOver(t)) && t.current() {
		l.drop(t, t.Table.CloneVT())
	}
	if t.Table.Closing {
		if !t.closed && l.arrived(now, t) {
			t.closed, l.out.jobsChanged = true, true
		}
		return
	}
	if _, unsettled := l.unsettled[t]; unsettled && l.arrived(now, t) && !l.tables.awaitsIndexes(t) {
		if t.Table.Status == wire.Table_DELETING {
			l.finishDeleting(now, t)
			return
		}
		l.activate(now, t)
	}
	if t.Table.Status == wire.Table_ACTIVE && l.renewSettings(t) { // control's flags or its release have changed, or the table has just opened
		l.tables.save(t)
	}
}

// historyIsOver reports whether some partition of a closing table will never be shipped again, so that no later time can become restorable.
func (l *lifecycle) historyIsOver(t *table) bool {
	for p := range t.all() {
		if p.deleted || p.dropped || l.nodes.declaredBeyondRepair(p.route.Desc) {
			return true
		}
	}
	return t.doomed
}

// arrived reports whether every partition has got to the table's state, and otherwise asks for what they lack.
func (l *lifecycle) arrived(now time.Duration, t *table) bool {
	if !l.escrow.isCaughtUp() || !l.planKept(t) {
		return false
	}
	step, arrived := l.configure, true
	switch t.Table.Status {
	case wire.Table_CREATING:
		if step = l.create; l.tables.contested(t) {
			return false
		}
	case wire.Table_DELETING:
		if !t.current() { // no later record could undo it
			return false
		} else if !t.Table.Closing {
			step = l.delete
		}
	}
	for p := range t.all() {
		arrived = step(now, p) && arrived
	}
	return arrived
}

// planKept reports whether the escrow has the call that a table's partitions are to hear of. If they heard sooner, an old catalog
// could find some of a new table's and not know the rest, or find a change and reject its retry.
func (l *lifecycle) planKept(t *table) bool {
	if t.Table.Status != wire.Table_CREATING && t.OrderedVersion < t.Settings.Version {
		return true
	}
	if t.planReceipt == nil {
		t.planReceipt = l.escrow.receipt()
	}
	return t.planReceipt() == nil
}

// activate settles a table whose partitions have arrived, unless it must wait for time to pass.
func (l *lifecycle) activate(now time.Duration, t *table) {
	if t.Table.Status != wire.Table_ACTIVE {
		if !t.oldTokensExpired(now) || t.opening() && l.earlier.holdsBack(t.Table.Name) {
			return
		}
		t.Table, t.Lowered = t.Table.CloneVT(), false
		t.Table.Status, t.Table.TtlStopping = wire.Table_ACTIVE, false
		if restore := t.Table.Restore; restore.GetStage() == wire.Restore_OPENING && !t.Settings.Restoring {
			restore.Stage = wire.Restore_DONE
		}
		if l.tables.save(t); t.Table.Streams != nil {
			l.streamsArrived(now, t)
		}
	}
	l.settle(t)
}

// opening reports whether clients will see the table as ACTIVE for the first time once it has settled.
func (t *table) opening() bool {
	if t.Table.Restoring() {
		return t.Table.Restore.Stage == wire.Restore_OPENING
	}
	return t.Table.Status == wire.Table_CREATING
}

// oldTokensExpired reports whether a table whose partitions have all logged its settings is bound by them.
// Tokens minted under a larger budget can still be spent, and lent, until their life is over.
func (t *table) oldTokensExpired(now time.Duration) bool {
	t.loggedAt = cmp.Or(t.loggedAt, max(now, 1))
	return !t.Lowered || now-t.loggedAt > budget.Life
}

func (l *lifecycle) settle(t *table) {
	delete(l.unsettled, t)
	l.out.settle(t.Table.Id)
	l.advanced(t)
}

func (p *partition) quorate() bool { return bits.OnesCount8(p.created) > placement.Replicas/2 }

// atWork reports whether a new partition is known to serve.
// A leader alone proves nothing, since the first member leads from the moment it exists.
func (p *partition) atWork() bool {
	return p.route.Desc.Generation > firstGeneration || p.healthy || p.quorate() && p.route.Leader != 0
}

// create reports whether the partition is at work, and otherwise asks for what it lacks.
func (l *lifecycle) create(now time.Duration, p *partition) bool {
	desc := p.route.Desc
	if p.atWork() {
		return true
	}
	if now < p.notBefore {
		return false
	}
	if p.quorate() {
		l.ask(now, p, &wire.AdminOp{Kind: &wire.AdminOp_Describe{Describe: &wire.Empty{}}})
		return false
	}
	op := &wire.AdminOp{Table: desc.Table, Hash: desc.First, Kind: &wire.AdminOp_Create{
		Create: &wire.CreateReplica{Desc: desc, Settings: p.table.Settings, Directory: p.table.Directory},
	}}
	// The founder is last, so that its first messages tend to find the others there.
	for i, m := range slices.Backward(desc.Members) {
		bit := uint8(1) << i
		if (p.created|p.creating)&bit != 0 {
			continue
		}
		p.creating |= bit
		l.out.send(m.Address, op, func(now time.Duration, result *wire.AdminResult) {
			if p.creating &^= bit; succeeded(result) {
				p.created |= bit
			} else {
				p.tried(now)
			}
			l.wake(p.table)
		})
	}
	return false
}

// configure reports whether the partition has logged its table's settings, and otherwise asks it to.
func (l *lifecycle) configure(now time.Duration, p *partition) bool {
	settings := p.table.Settings
	if p.settings >= settings.Version {
		return true
	}
	if now >= p.notBefore {
		l.ask(now, p, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	}
	return false
}

// delete reports whether the partition has logged its table's deletion and listed its writes, and otherwise asks it to.
func (l *lifecycle) delete(now time.Duration, p *partition) bool {
	t := p.table
	switch {
	case p.listed:
	case p.dropped || l.nodes.neverLed(p):
		t.take(&wire.RecentWrites{TooMany: true, LatestSignedMs: l.earlier.date()})
		p.listed, t.outcomesLost = true, true
	case (p.deleted || l.configure(now, p)) && now >= p.notBefore:
		p.listingSince = cmp.Or(p.listingSince, max(now, 1))
		limit := t.listingLimit()
		if now-p.listingSince > listingPatience {
			limit = 0
		}
		l.askFor(now, p, &wire.AdminOp{Kind: &wire.AdminOp_ListWrites{ListWrites: limit}}, func(result *wire.AdminResult) {
			if writes := result.GetWrites(); writes != nil && writes.First <= p.span.First && p.span.Last <= writes.Last {
				t.take(writes)
				p.listed, t.outcomesLost = true, t.outcomesLost || result.OutcomesLost
			}
		})
	}
	return p.listed
}

// ask sends an operation to the partition's leader, or if that isn't known to each member in turn.
// Whatever the answer says about the partition is observed.
func (l *lifecycle) ask(now time.Duration, p *partition, op *wire.AdminOp) {
	l.askFor(now, p, op, func(*wire.AdminResult) {})
}

func (l *lifecycle) askFor(now time.Duration, p *partition, op *wire.AdminOp, then func(*wire.AdminResult)) {
	if p.asking {
		return
	}
	members := p.route.Desc.Members
	to := p.route.Desc.Member(p.route.Leader)
	if to == nil || !l.nodes.byAddress[to.Address].answers(now) || p.tries%4 == 3 {
		for i := range members {
			if to = members[(p.tries+i)%len(members)]; l.nodes.byAddress[to.Address].answers(now) {
				break
			}
		}
	}
	op.Table, op.Hash, p.asking = p.table.Table.Id, max(op.Hash, p.span.First), true
	l.out.send(to.Address, op, func(now time.Duration, result *wire.AdminResult) {
		then(result)
		p.asking, p.dropped = false, p.dropped || result.GetTableDropped()
		p.tried(now)
		l.wake(p.table)
	})
}

// beginDeleting may be repeated.
func (l *lifecycle) beginDeleting(now time.Duration, t *table) {
	if was := t.Table.Status; was != wire.Table_DELETING {
		if l.drop(t, t.Table.CloneVT()); was == wire.Table_CREATING {
			l.abandon(now, t)
		}
	}
}

// beginClosing is beginDeleting for a table whose history must first be shipped. Its partitions only stop taking writes, until drop.
func (l *lifecycle) beginClosing(t *table) {
	meta := t.Table.CloneVT()
	meta.Status, meta.Closing = wire.Table_DELETING, true
	l.revise(t, meta)
}

// drop has the partitions log the table's deletion. It takes over the description.
func (l *lifecycle) drop(t *table, meta *wire.Table) {
	meta.Status, meta.Closing = wire.Table_DELETING, false
	l.revise(t, meta)
}

// abandon ends the deletion of a table that was still being created, if some partition may never have a leader to log it.
// An old catalog may show a table as being created though it has taken writes, which nobody will list.
func (l *lifecycle) abandon(now time.Duration, t *table) {
	for p := range t.all() {
		if !p.atWork() {
			t.take(&wire.RecentWrites{TooMany: !t.Table.Restoring()})
			t.outcomesLost = t.unsure
			l.finishDeleting(now, t)
			return
		}
	}
}

// finishDeleting replaces the table with a tombstone, and frees its space.
func (l *lifecycle) finishDeleting(now time.Duration, t *table) {
	l.earlier.add(now, t.Table.Name, t.recent)
	l.tables.remove(t)
	l.leftovers.add(now, t)
	l.partitions.remove(t)
	l.settle(t)
}

func dropTable(id uint64) *wire.AdminOp {
	return &wire.AdminOp{Table: id, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}}
}
