package controller

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// reservationLife is well beyond the time for which a router tries a split, and a node takes to report it.
const reservationLife = time.Minute

// Limits holds each access key to its limits. They are on the tables that its patterns match, whoever made
// them, so a tenant's keys share one count and a new key doesn't start from nothing.
//
// No counter is recorded. Usage is worked out from the tables' own records (tallies), in the same turn
// on the controller as the change that it allows.
type Limits struct {
	keys      *Keyring
	tables    *tableSet
	tallies   *tallies
	leftovers *leftovers
	placement *placement.Cluster
	reserving map[*table]struct{} // those with ReservedSplits
}

// adopt takes charge of the table's reservations.
func (l *Limits) adopt(t *table) {
	if len(t.ReservedSplits) > 0 {
		l.reserving[t] = struct{}{}
	}
}

func (l *Limits) review(now time.Duration) {
	for t := range l.reserving {
		if !l.tables.holds(t) || len(t.ReservedSplits) == 0 {
			delete(l.reserving, t)
		} else {
			l.expire(now, t)
		}
	}
	l.tallies.review(l.keys.record.Keys)
}

// ReserveSplit counts a split before it is made, since control hears of one only afterwards.
func (l *Limits) ReserveSplit(now time.Duration, at *wire.PartitionBoundary) error {
	t, err := l.tables.named(at.Table)
	if err != nil {
		return err
	}
	l.expire(now, t)
	if !slices.Contains(t.ReservedSplits, at.Hash) {
		if !t.startsAt(at.Hash) {
			if err := l.allow(at.By, &wire.Usage{}, &wire.Usage{Partitions: 1}); err != nil {
				return err
			}
		}
		t.ReservedSplits = append(slices.Clip(t.ReservedSplits), at.Hash) // even if it exists: it may merge before the router acts
		l.tables.save(t)
		l.adopt(t)
	}
	if t.reservedAt == nil {
		t.reservedAt = map[uint64]time.Duration{}
	}
	t.reservedAt[at.Hash] = now
	return nil
}

// expire drops old reservations. Those of an earlier controller date from this one's start.
func (l *Limits) expire(now time.Duration, t *table) {
	expired := func(hash uint64) bool { return now >= t.reservedAt[hash]+reservationLife }
	if slices.ContainsFunc(t.ReservedSplits, expired) {
		t.ReservedSplits = slices.DeleteFunc(slices.Clone(t.ReservedSplits), expired)
		maps.DeleteFunc(t.reservedAt, func(hash uint64, _ time.Duration) bool { return expired(hash) })
		l.tables.save(t)
	}
}

// A plannedChange is a table, which may have yet to be placed, and its next description.
type plannedChange struct {
	*table
	next  *wire.Table
	bytes int64 // that a new table is to hold
}

// allowAll checks what one call by this key does to a table and its hidden tables.
func (l *Limits) allowAll(id string, policy Policy, changes []plannedChange) (notYet error) {
	before, after := new(wire.Usage), new(wire.Usage)
	for _, c := range changes {
		if !l.tables.holds(c.table) {
			addUsage(after, initialUsage(c.table, c.bytes))
			continue
		}
		next := policy.settings(c.next)
		was, is := c.usage(c.Settings), c.usage(next)
		is.Budget, is.Partitions = max(is.Budget, was.Budget), max(is.Partitions, was.Partitions) // it holds those until it is ACTIVE, so no other can have them
		addUsage(before, was)
		addUsage(after, is)
		notYet = cmp.Or(notYet, l.awaitSplits(id, c.table, next))
	}
	return cmp.Or(l.boundTable(policy, changes), l.allow(id, before, after), l.boundCluster(before, after), notYet)
}

func addUsage(sum, more *wire.Usage) {
	sum.Tables, sum.Partitions, sum.Budget = sum.Tables+more.Tables, sum.Partitions+more.Partitions, sum.Budget+more.Budget
}

// allow checks a change by this key in what its tables take. A key that is over a limit may still do whatever doesn't add to it.
// If only deleted tables are in the way, the error is one on which the router tries again, so the client just waits a moment.
func (l *Limits) allow(id string, before, after *wire.Usage) error {
	if id == "" {
		return nil
	}
	i := l.keys.index(id)
	if i < 0 {
		return invalid("the access key %s has been revoked", id)
	}
	key := l.keys.record.Keys[i]
	if key.Limits == nil {
		return nil
	}
	used, left := l.tallies.usage(key), l.leftovers.usage(key)
	var notYet error
	for _, c := range []struct {
		what string
		of   func(*wire.Usage) uint64
	}{{"tables", (*wire.Usage).GetTables}, {"units a second of budget", (*wire.Usage).GetBudget}, {"partitions", (*wire.Usage).GetPartitions}} {
		limit, more := c.of(key.Limits), c.of(after)-min(c.of(after), c.of(before))
		switch {
		case limit == 0 || more == 0:
		case l.tables.checkAllKnown() != nil:
			return l.tables.checkAllKnown()
		case c.of(used)+more > limit:
			return status.Errorf(codes.ResourceExhausted, "the access key %s is limited to %d %s; it has %d, and this needs %d more", id, limit, c.what, c.of(used), more)
		case c.of(used)+c.of(left)+more > limit:
			notYet = status.Errorf(codes.Unavailable, "the access key %s is limited to %d %s, and the nodes have yet to drop its deleted tables", id, limit, c.what)
		}
	}
	return notYet
}

// awaitSplits holds back a key's change of how a table is to split, while its last settings are still splitting it.
// Usage goes by the map, which is a second behind the nodes, and pieces that split again come to more than one split of the whole would.
func (l *Limits) awaitSplits(id string, t *table, next *wire.Settings) error {
	last := t.Settings
	same := split.Provision(next) == split.Provision(last) && next.ReshapeOff == last.ReshapeOff
	if i := l.keys.index(id); same || i < 0 || l.keys.record.Keys[i].Limits.GetPartitions() == 0 {
		return nil
	}
	for p := range t.all() {
		if split.EventualPartitions(last, p.span.Share()) > 1 {
			return status.Errorf(codes.Unavailable, "the access key %s has a limit on partitions, and the table has yet to finish splitting for its last budgets", id)
		}
	}
	return nil
}

// usage returns what the table takes under these settings, with the splits that are on their way.
func (t *table) usage(settings *wire.Settings) *wire.Usage {
	u := &wire.Usage{Tables: 1, Budget: settings.ReadBudget + settings.WriteBudget}
	if t.Table.Hidden() {
		u.Tables = 0
	}
	for p := range t.all() {
		u.Partitions += split.EventualPartitions(settings, p.span.Share())
	}
	if t.Table.Status == wire.Table_UPDATING { // some partitions may be acting on earlier settings
		u.Partitions, u.Budget = max(u.Partitions, t.Held.GetPartitions()), max(u.Budget, t.Held.GetBudget())
	}
	u.Partitions += t.pendingSplits()
	return u
}

// hold must come before a change of settings.
func (t *table) hold() {
	t.Held = t.usage(t.Settings)
	t.Held.Partitions -= t.pendingSplits()
}

func (t *table) pendingSplits() (n uint64) {
	for _, hash := range t.ReservedSplits {
		if !t.startsAt(hash) {
			n++
		}
	}
	return n
}

func (t *table) startsAt(hash uint64) bool {
	p, found := t.partitions.Get(hash)
	return found && p.span.First == hash
}

// initialUsage is the usage of a table that has yet to be placed.
func initialUsage(t *table, bytes int64) *wire.Usage {
	u := t.usage(t.Settings)
	u.Partitions = eventualPartitions(t.Table, t.Settings, bytes)
	return u
}
