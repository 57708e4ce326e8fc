package controller

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

// catchUp brings the catalog's tables up to date with their partitions. Nothing shows whether the catalog was founded on
// an old copy, so after each founding a table is unsure until the leader of every partition has been heard, and a majority of its nodes. A partition
// that has logged a later record than the catalog's holds the owner's last wish, and the catalog takes that.
//
// Until then control issues no record of the table, since that would outrank the one that it has missed.
// Requests, elections, moves, splits and expiry go on.
type catchUp struct {
	founding uint64
	behind   map[*table]*inquiry // unsure, or with a partition that is ahead
	due      map[*table]struct{} // to be looked at by the next flush

	tables     *tableSet
	nodes      *nodeSet
	roll       *rollCall
	escrow     safekeeping
	lifecycle  *lifecycle
	decisions  *decisions
	backups    *Backups
	out        *outbox
	log        *slog.Logger
	reconsider func(*table)
}

// An inquiry is what the nodes have been asked about one table.
type inquiry struct {
	asked     map[string]bool   // by address, whether it has answered
	failed    map[string]bool   // those of them that are to be asked again
	listed    map[string]bool   // the nodes that have said that they hold it
	later     map[string]bool   // the nodes that have reported a later record or an unknown replica, and whether each is being asked
	terms     map[uint64]uint64 // by partition: the latest in any answer, even from a replica whose descriptor is out of date
	fetching  bool              // the later record
	tries     int
	notBefore time.Duration
	begun     bool // the nodes that were up have been asked
}

// ahead returns a partition that has logged a later record than the table's, or nil.
func (t *table) ahead() *partition {
	for p := range t.all() {
		if p.settings > t.Settings.Version {
			return p
		}
	}
	return nil
}

// current reports whether the catalog's record is known to be the table's latest.
func (t *table) current() bool { return !t.unsure && t.ahead() == nil }

// checkCurrent must pass before a client's change is made, or rejected for what the record says.
func (t *table) checkCurrent() error {
	if t.current() {
		return nil
	}
	return status.Errorf(codes.Unavailable, "the catalog may be an old copy, so control can't be sure of table %s until it has heard from the leader of each partition and most of its nodes", t.Table.Name)
}

// vouchedFor reports whether some partition has had this record as its latest since the founding, so that the table may be described.
func (t *table) vouchedFor() bool { return (!t.unsure || t.vouched) && t.ahead() == nil }

// adopt takes a table that has been read from the records, or found on the nodes.
func (c *catchUp) adopt(t *table) {
	if t.unsure = t.CurrentFounding != c.founding; t.unsure {
		c.watch(t)
	}
}

// hear takes a status that the map has taken.
func (c *catchUp) hear(now time.Duration, t *table, status *wire.PartitionStatus) {
	if t.unsure {
		c.roll.hearOfMembers(now, status.Route.Desc)
	}
	if t.unsure || status.SettingsVersion > t.Settings.Version {
		c.watch(t)
	}
}

// hearVersion takes the latest record that a node has of the table, whether it leads or not.
// A node that the map doesn't name is asked too: a partition that seems beyond repair may have moved there.
func (c *catchUp) hearVersion(t *table, address string, version uint64) {
	if !t.unsure {
		return
	}
	news := version > t.Settings.Version || version > 0 && !slices.Contains(t.Directory.Hosts, address)
	c.watch(t)
	if c.behind[t].listed[address] = true; news && !c.behind[t].later[address] {
		c.behind[t].later[address] = false
	}
}

func (c *catchUp) watch(t *table) {
	if c.due[t] = struct{}{}; c.behind[t] == nil {
		c.behind[t] = &inquiry{terms: map[uint64]uint64{}, asked: map[string]bool{}, failed: map[string]bool{}, listed: map[string]bool{}, later: map[string]bool{}}
	}
}

// review has the next flush look at every table that is behind.
func (c *catchUp) review() {
	for t := range c.behind {
		c.due[t] = struct{}{}
	}
}

func (c *catchUp) flush(now time.Duration) {
	if len(c.due) == 0 {
		return
	}
	warm := c.nodes.warm(now)
	for _, t := range inOrder(maps.Keys(c.due)) {
		q, ahead := c.behind[t], t.ahead()
		if q != nil && len(q.later) == 0 && !t.vouched && c.onePartitionVouches(t) {
			t.vouched = slices.ContainsFunc(slices.Collect(t.all()), c.heard)
		}
		switch {
		case q == nil:
		case !c.tables.holds(t):
			delete(c.behind, t)
		case ahead != nil:
			c.fetch(now, q, ahead)
		case c.tables.contested(t):
		case len(q.later) > 0:
			c.askLater(now, t, q)
		case !t.unsure || c.heardAll(t, warm):
			c.conclude(t)
		case warm:
			c.askHosts(now, t, q)
		}
	}
	c.due = map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
}

// onePartitionVouches reports whether the catalog is known to have missed no call since it was last sure of the table.
// If it has, any one partition may be alone in having logged a change.
func (c *catchUp) onePartitionVouches(t *table) bool {
	return c.escrow.isCaughtUp() && t.CurrentFounding >= c.escrow.missedFounding()
}

// heardAll doesn't wait for a partition that can never have a leader again, unless it may have moved to nodes that have yet to report.
func (c *catchUp) heardAll(t *table, warm bool) bool {
	for p := range t.all() {
		if !c.heard(p) && !(warm && c.roll.sure && c.answered(c.behind[t]) && c.nodes.neverLed(p)) {
			return false
		}
	}
	return c.escrow.isCaughtUp()
}

func (c *catchUp) heard(p *partition) bool {
	return p.leaderHeard && c.behind[p.table].terms[p.route.Desc.Id] <= p.route.Term && c.majorityReported(p)
}

// majorityReported guards against a leader that has been paused, and doesn't know that the others have gone on without it.
// One of them is in any majority, and its answer shows a later term, or that it has dropped the table.
// A report shows only what a node has applied, so it will do only if the catalog is known to have missed no call.
func (c *catchUp) majorityReported(p *partition) bool {
	q, voters, reported := c.behind[p.table], 0, 0
	for _, m := range p.route.Desc.Members {
		if n := c.nodes.byAddress[m.Address]; m.Votes() && (q.listed[m.Address] && c.onePartitionVouches(p.table) || q.asked[m.Address]) && n.identity().GetStore() == m.Store {
			reported++
		}
		if m.Votes() {
			voters++
		}
	}
	return reported > voters/2
}

func (c *catchUp) askLater(now time.Duration, t *table, q *inquiry) {
	for _, address := range slices.Sorted(maps.Keys(q.later)) {
		if n := c.nodes.byAddress[address]; n == nil || c.nodes.isLost(n) {
			delete(q.later, address)
		} else if !q.later[address] && n.answers(now) {
			q.later[address] = true
			c.ask(address, t, func(result *wire.AdminResult) {
				if q.later[address] = false; succeeded(result) {
					delete(q.later, address)
				}
			})
		}
	}
}

// answered reports whether every host that is up has said what it knows of the table.
func (c *catchUp) answered(q *inquiry) bool {
	for address, answered := range q.asked {
		if n := c.nodes.byAddress[address]; !answered && n != nil && n.condition < placement.Silent {
			return false
		}
	}
	return q.begun
}

// looked reports whether the table would have been found to be deleted by now, if any node that is up knew that.
func (c *catchUp) looked(t *table) bool {
	q := c.behind[t]
	return q == nil || c.answered(q) || t.vouchedFor()
}

func (c *catchUp) conclude(t *table) {
	delete(c.behind, t)
	if t.unsure {
		t.unsure, t.CurrentFounding = false, c.founding
		c.tables.save(t)
	}
	c.lifecycle.wake(t)
}

// fetch asks a partition for its record: first its leader, and then each member in turn.
func (c *catchUp) fetch(now time.Duration, q *inquiry, p *partition) {
	if q.fetching || now < q.notBefore {
		return
	}
	members, address := p.route.Desc.Members, p.leader()
	if q.tries++; address == "" || q.tries%2 == 0 {
		address = members[q.tries/2%len(members)].Address
	}
	if q.fetching = true; q.tries > len(members) {
		q.notBefore = now + longestPause
	}
	c.ask(address, p.table, func(*wire.AdminResult) { q.fetching = false })
}

// askHosts is for a table that may have no leaders because it has been deleted. Its nodes remember that for good.
func (c *catchUp) askHosts(now time.Duration, t *table, q *inquiry) {
	q.begun = true
	for _, address := range t.Directory.Hosts {
		n := c.nodes.byAddress[address]
		if _, asked := q.asked[address]; !asked && n.up(now) || q.failed[address] && n.answers(now) {
			q.asked[address], q.failed[address] = false, false
			c.ask(address, t, func(result *wire.AdminResult) {
				q.asked[address], q.failed[address] = succeeded(result), !succeeded(result)
				if succeeded(result) {
					c.due[t] = struct{}{}
				}
			})
		}
	}
}

func recall(table, known uint64) *wire.AdminOp {
	return &wire.AdminOp{Table: table, Kind: &wire.AdminOp_Recall{Recall: &wire.Recall{KnownVersion: known}}}
}

func (c *catchUp) ask(address string, t *table, then func(*wire.AdminResult)) {
	terms := c.behind[t].terms
	c.out.send(address, recall(t.Table.Id, t.Settings.Version), func(now time.Duration, result *wire.AdminResult) {
		for _, status := range result.GetPartitions() {
			terms[status.Route.Desc.Id] = max(terms[status.Route.Desc.Id], status.Route.Term)
		}
		switch then(result); {
		case !c.tables.holds(t):
		case result.GetTableDropped() && t.unsure:
			c.takeDeletion(now, t)
		case result.GetSettings().GetVersion() > t.Settings.Version:
			c.take(now, t, result.Settings)
		}
	})
}

func (c *catchUp) takeDeletion(now time.Duration, t *table) {
	c.log.Warn("the catalog had missed that a table was deleted", "table", t.Table.Name)
	c.decisions.noteMissed(now)
	t.take(&wire.RecentWrites{TooMany: true})
	c.lifecycle.finishDeleting(now, t)
}

// take replaces the table's record with a later one that a partition has logged.
func (c *catchUp) take(now time.Duration, t *table, later *wire.Settings) {
	known, meta := t.Table, describedIn(later)
	if len(later.Description) == 0 {
		meta = inferred(known, t.Settings, later)
	}
	if !wellFormed(later, meta, known.Id) || meta.Name != known.Name {
		return
	}
	meta.MapVersion = max(meta.MapVersion, known.MapVersion)
	if known.Restore.GetStage() > meta.Restore.GetStage() {
		meta.Restore = known.Restore
	}
	t.hold()
	t.Table, t.Settings = meta, later
	c.resume(now, t)
	c.log.Warn("the catalog had missed changes to a table, and has taken them from its nodes", "table", meta.Name)
}

// resume carries on from a record that has been taken from the nodes. Nothing says which earlier ones other partitions still go by.
func (c *catchUp) resume(now time.Duration, t *table) {
	t.Table.Status, t.Table.TtlStopping, t.Lowered, t.loggedAt = wire.Table_UPDATING, true, true, 0
	if t.Settings.Deleted || t.Table.Closing {
		t.Table.Status = wire.Table_DELETING
	}
	c.decisions.noteMissed(now)
	c.backups.follow(now, t)
	c.tables.announce(t)
	c.lifecycle.unsettle(t)
	c.reconsider(t)
	c.watch(t)
}

// inferred returns what settings without a description show of their table, which is all that the nodes act on.
func inferred(known *wire.Table, was, is *wire.Settings) *wire.Table {
	update := &wire.TableUpdate{TtlAttribute: &is.TtlAttribute, SetTags: map[string]string{}}
	if is.ReadBudget != was.ReadBudget || is.WriteBudget != was.WriteBudget {
		update.Billing = &wire.Billing{PayPerRequest: known.Billing.PayPerRequest, ReadUnits: is.ReadBudget, WriteUnits: is.WriteBudget}
	}
	onIf := map[bool]string{false: "off", true: "on"}
	if is.ReshapeOff != was.ReshapeOff {
		update.SetTags[reshapeTag] = onIf[!is.ReshapeOff]
	}
	if is.ShareReads != was.ShareReads {
		update.SetTags[shareReadsTag] = onIf[is.ShareReads]
	}
	meta := known.CloneVT()
	if apply(update, meta); was.Restoring && !is.Restoring {
		meta.Restore.Stage = max(meta.Restore.Stage, wire.Restore_OPENING)
	}
	return meta
}
