package sim

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/rpc/wire"
)

// firstOldCatalogSeed begins the seeds in which control goes back to old copies of its catalog, amid all the other faults.
const firstOldCatalogSeed = 21_000_000_000

func catalogGoesBack(seed uint64) bool {
	return among(seed, firstOldCatalogSeed) || among(seed, firstCellSeed) && seed%3 == 0
}

// keep is a node's part in the escrow.
func (p *process) keep(more *wire.Deposits, done func(*wire.AdminResult)) {
	p.after(p.machine.syncTime, func() { done(p.keepNow(more)) })
}

func (p *process) keepNow(more *wire.Deposits) *wire.AdminResult {
	result := new(wire.AdminResult)
	if all, ok := p.machine.disk.deposits.With(more); ok && more.ToStore == p.self.Store {
		p.machine.disk.deposits, result.Status = all, wire.AdminResult_OK
	}
	return result
}

const serialTag, passingTable = "serial", "passing"

// An owner changes tables while the catalog goes back. It counts on a change once every partition has logged that.
type owner struct {
	w       *world
	copies  []map[string][]byte // the first is of a cluster that has no table, and may have no node
	keepers map[*machine]bool   // that have been seen with the escrow

	serial int
	// The latest tag that control has accepted but not yet committed or answered, the latest that it has, and the least that it may show.
	accepted, asked, bound map[*table]int

	// One more table is created and deleted over and over, under one name.
	passing      uint64          // the one that is known to exist, or zero
	opened, gone map[uint64]bool // those that are known to have, and those of them that have been deleted
}

func (w *world) goBackNowAndThen() {
	o := &owner{w: w, keepers: map[*machine]bool{}, accepted: map[*table]int{}, asked: map[*table]int{}, bound: map[*table]int{}, opened: map[uint64]bool{}, gone: map[uint64]bool{}}
	o.copies, w.owner = append(o.copies, maps.Clone(w.control.catalog)), o
	repeat := func(gap time.Duration, do func()) {
		w.every(w.around(gap), func() bool {
			if len(w.control.creating) == 0 && w.now < faultsEnd { // nothing is promised of a table that was never active
				do()
			}
			return w.now < faultsEnd
		})
	}
	repeat(700*ms, func() { o.copies = append(o.copies, maps.Clone(w.control.catalog)) })
	repeat(pick(w, time.Second, 3*time.Second, 5*time.Second), o.goBack)
	repeat(200*ms, o.change)
	repeat(400*ms, o.replace)
	repeat(20*ms, o.check)
}

func (o *owner) goBack() {
	c := o.w.control
	for _, t := range c.tables {
		if routes := t.routes.all(); routes != nil {
			t.forgotten = routes
		}
	}
	c.catalog = maps.Clone(pick(o.w, o.copies...))
	c.founding++
	c.failOver()
	clear(o.asked)
	o.w.log("control goes back to an old catalog")
	o.w.counts["old catalogs"]++
}

// needsKeeper reports whether the loss of a machine's disk would be that of most of the escrow's. An old catalog then waits for an operator. It accepts nil.
func (o *owner) needsKeeper(m *machine) bool {
	if o == nil || m.disk.deposits == nil {
		return false
	}
	left := 0
	for _, other := range o.w.machines {
		if other.disk.deposits != nil {
			if o.keepers[other] = true; other != m && !o.awaitsItsPlace(other) {
				left++
			}
		}
	}
	return 2*left < len(o.keepers)
}

// awaitsItsPlace reports whether a machine has a new disk, and the escrow still names its last. It may have been given a copy, but control can't count it.
func (o *owner) awaitsItsPlace(m *machine) bool {
	named := func(store uint64) bool {
		return slices.ContainsFunc(append(slices.Clip(o.copies), o.w.control.catalog), func(catalog map[string][]byte) bool {
			var record wire.EscrowRecord
			must(record.UnmarshalVT(catalog["escrow"]))
			return slices.ContainsFunc(record.Keepers.GetPresent(), func(k *wire.Identity) bool { return k.Address == m.address && (store == 0 || k.Store == store) })
		})
	}
	return named(0) && !named(m.disk.store)
}

func (o *owner) change() {
	c, t := o.w.control, pick(o.w, o.w.control.tables...)
	o.serial++
	if _, err := c.UpdateTable(c.now(), &wire.TableUpdate{Name: t.name, SetTags: map[string]string{serialTag: strconv.Itoa(o.serial)}}); err == nil {
		o.accepted[t] = o.serial
		c.nudge()
	}
}

func (o *owner) replace() {
	c := o.w.control
	if o.passing == 0 {
		_, _ = c.CreateTable(c.now(), o.w.id(), o.w.wallMs(), &wire.Table{Name: passingTable, PartitionKey: &wire.KeyAttribute{Name: "pk"}, Billing: &wire.Billing{ReadUnits: 1, WriteUnits: 1}})
	} else if _, err := c.DeleteTable(c.now(), o.w.id(), passingTable); err == nil {
		o.passing = 0
	}
	c.nudge()
}

// committed takes the news that control has answered all that it had accepted.
func (o *owner) committed() {
	maps.Copy(o.asked, o.accepted)
	clear(o.accepted)
}

// settled takes the news that the table's partitions have all logged its record, or that it is gone.
func (o *owner) settled(id uint64) {
	c := o.w.control
	for _, t := range c.tables {
		if t.id == id && o.asked[t] > o.bound[t] {
			o.bound[t] = o.asked[t]
			o.w.counts["changes logged"]++
		}
	}
	if found, err := c.DescribeTable(passingTable); err == nil && found.Id == id && !found.Unsure {
		o.passing, o.opened[id] = id, true
	} else if c.Deleted(id) && o.opened[id] { // the deletion of any other may have reached no node
		o.gone[id] = true
		if o.passing == id { // by a deletion that an earlier catalog had accepted
			o.passing = 0
		}
	}
}

func (o *owner) check() {
	w, c := o.w, o.w.control
	for _, t := range c.tables {
		found, err := c.DescribeTable(t.name)
		if shown, _ := strconv.Atoi(found.GetTags()[serialTag]); status.Code(err) != codes.Unavailable && (found.GetId() != t.id || shown < o.bound[t]) {
			w.breach(KeepsChanges, "%s had logged change %d, and is described as %v, %v", t.name, o.bound[t], found, err)
		}
	}
	found, err := c.DescribeTable(passingTable)
	if status.Code(err) != codes.Unavailable && !found.GetUnsure() && (o.gone[found.GetId()] && o.remembered(found.Id) || o.passing != 0 && found.GetId() != o.passing && !c.Deleted(o.passing)) {
		w.breach(KeepsChanges, "the table of that name is %x, and it is described as %v, %v", o.passing, found, err)
	}
}

// remembered reports whether a majority's disks still show that a table was deleted. Once it is gone, they may each go back in turn.
func (o *owner) remembered(id uint64) bool {
	forgetful := 0
	for _, route := range o.w.control.Routes(passingTable).Routes {
		for _, m := range route.Desc.Members {
			if p := o.w.machine(m.Address).process; p != nil && !p.dropped(id) && !slices.ContainsFunc(inspect(p, recallOp(id)), (*wire.PartitionStatus).GetDeleted) {
				forgetful++
			}
		}
	}
	return forgetful < 2
}

func recallOp(table uint64) *wire.AdminOp {
	return &wire.AdminOp{Table: table, Kind: &wire.AdminOp_Recall{Recall: &wire.Recall{}}}
}

func (p *process) dropped(table uint64) (dropped bool) {
	p.workerOf(table).shard.Admin(p.now(), recallOp(table), func(r *wire.AdminResult) { dropped = r.TableDropped })
	return dropped
}

// finish waits for the catalog to have caught up, and leaves only the tables that clients use.
func (o *owner) finish() {
	c := o.w.control
	o.w.await(KeepsChanges, func() string {
		o.check()
		for _, t := range c.tables {
			if found, err := c.DescribeTable(t.name); err != nil || found.Unsure || found.Status != wire.Table_ACTIVE {
				return "control has not caught up with " + t.name + ": " + found.String() + status.Convert(err).Message() + fmt.Sprint(c.DescribeCluster(c.now()).Waiting)
			}
		}
		_, err := c.DeleteTable(c.now(), o.w.id(), passingTable)
		if c.nudge(); status.Code(err) != codes.NotFound {
			return "the passing table can't be deleted: " + status.Convert(err).Message()
		}
		return ""
	})
}
