package controller

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/rpc/wire"
)

const (
	// escrowedDeletions covers those of which no node may have heard yet. Nodes remember the rest.
	escrowedDeletions = 256
	// maxPendingBytes holds changes to tables back while so much waits for partitions, since each call has it encoded anew.
	maxPendingBytes = 16 << 20
)

// escrowContents gathers each part of the escrow from the catalog, and puts back what an old catalog has missed.
type escrowContents struct {
	keys        *Keyring
	revocations *Revocations
	firstKey    *wire.AccessKey
	nodes       *nodeSet
	decisions   *decisions
	tables      *tableSet
	lifecycle   *lifecycle
	catchUp     *catchUp
	strays      *strays
	earlier     *earlierWrites
	backups     *Backups
	sets        *BackupSets
	log         *slog.Logger
}

// orderPending takes into a new escrow the changes that were acknowledged below level 4, and are still under way.
func (c escrowContents) orderPending() {
	for _, t := range inOrder(maps.Keys(c.lifecycle.unsettled)) {
		if t.Table.Status != wire.Table_ACTIVE && !t.Table.Hidden() {
			t.markOrdered()
			c.tables.save(t)
		}
	}
}

// markOrdered follows a client's change, which the escrow holds until a partition has logged it.
func (t *table) markOrdered() {
	t.OrderedVersion, t.planReceipt = t.Settings.Version, nil
	if !t.described() { // only its next settings will have the change
		t.OrderedVersion++
	}
}

// amend takes the changes that were made to the table while it was being created, if any.
func (t *table) amend(encoded []byte) {
	if meta := describedIn(&wire.Settings{Description: encoded}); meta != nil {
		meta.Status, meta.TtlStopping = t.Table.Status, t.Table.TtlStopping
		t.Table = meta
	}
	t.markOrdered()
}

// encodeAlike gives equal messages the same bytes, though a table's tags are a map.
func encodeAlike(m interface {
	proto.Message
	message
}) []byte {
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(m)
	if err != nil { // some text isn't UTF-8
		encoded, _ = m.MarshalVT() // generated code, which can't fail
	}
	return encoded
}

// checkRoom must pass before a table is created, updated or backed up.
func (e *Escrow) checkRoom() error {
	if e.sealers[wire.Deposit_CALLS].size > maxPendingBytes {
		return status.Error(codes.Unavailable, "too many changes to tables are waiting for their partitions")
	}
	return nil
}

func (c escrowContents) gather(part wire.Deposit_Part, keepers *wire.Keepers) message {
	switch part {
	case wire.Deposit_NODES:
		d := &wire.NodesDeposit{Keepers: keepers, Lost: c.nodes.lost}
		for _, address := range slices.Sorted(maps.Keys(c.nodes.byAddress)) {
			if n := c.nodes.byAddress[address]; !n.removed {
				d.Nodes = append(d.Nodes, &wire.NodeRecord{Node: n.store(), Draining: n.record.Draining})
			}
		}
		return d
	case wire.Deposit_KEYS:
		return &wire.KeysDeposit{Keys: c.keys.record.Keys, FirstKey: c.firstKey.Fingerprint()}
	default:
		d := &wire.CallsDeposit{Decisions: c.decisions.latest, OthersSignedMs: c.decisions.othersSignedMs, Forgotten: c.decisions.forgotten, Tables: c.pendingTables()}
		d.Deleted = c.tables.buried[max(0, len(c.tables.buried)-escrowedDeletions):]
		for _, gone := range d.Deleted {
			d.WritesUntilMs = append(d.WritesUntilMs, c.earlier.until(gone.Name))
		}
		c.gatherBackups(d)
		return d
	}
}

// forEscrow leaves out what a repeated DeleteTable doesn't show, and then whatever makes the decision large.
func forEscrow(decision *wire.Decision) *wire.Decision {
	const largestDescription = 2 << 10
	if decision.Deleted == nil {
		return decision
	}
	decision = decision.CloneVT()
	table := decision.Deleted
	if table.Tags = nil; table.Restore != nil {
		table.Restore.Source = nil
	}
	if table.SizeVT() > largestDescription {
		table.Indexes, table.IndexCounts, table.GlobalIndexes = nil, nil, nil
	}
	return decision
}

func (c escrowContents) pendingTables() (all []*wire.PendingTable) {
	for _, t := range inOrder(maps.Keys(c.lifecycle.unsettled)) {
		pending, logged := &wire.PendingTable{Settings: t.Settings, Directory: t.Directory}, false
		for p := range t.all() {
			logged = logged || p.settings >= t.OrderedVersion
			if t.Table.Status == wire.Table_CREATING {
				pending.Partitions = append(pending.Partitions, p.route.Desc)
			}
		}
		if !logged || pending.Partitions != nil {
			if t.OrderedVersion > t.Settings.Version {
				pending.Amended = encodeAlike(t.Table)
			}
			all = append(all, pending)
		}
	}
	for _, s := range slices.SortedFunc(maps.Values(c.strays.byID), compareStrays) {
		if s.Ordered {
			all = append(all, &wire.PendingTable{Settings: s.Settings, Directory: s.Directory, Partitions: s.Planned, Amended: s.Amended})
		}
	}
	return all
}

// take puts back a part that the catalog has missed. The latest at a catch-up replaces what the catalog has.
//
// A late one has turned up once the catalog has gone on, so nobody was told of it, unless the catch-up was cut short.
// It only adds keys and bars copies of calls. To delete a table that its owner has seen alive since would lose data.
func (c escrowContents) take(now time.Duration, o *opened, late bool) {
	nodes, keys, calls := new(wire.NodesDeposit), new(wire.KeysDeposit), new(wire.CallsDeposit)
	switch {
	case o.part == wire.Deposit_NODES && !late && nodes.UnmarshalVT(o.plain) == nil:
		c.takeNodes(now, nodes)
	case o.part == wire.Deposit_KEYS && keys.UnmarshalVT(o.plain) == nil:
		c.log.Warn("the catalog had missed changes to access keys, and has taken them from the nodes")
		c.takeKeys(keys, late)
	case o.part != wire.Deposit_CALLS || calls.UnmarshalVT(o.plain) != nil:
	case !late:
		if c.decisions.takeMissed(now, calls) {
			c.log.Warn("the catalog had missed calls, and has taken their outcomes from the nodes")
		}
		c.takeTables(now, calls)
		c.takeBackups(calls)
	default:
		c.decisions.barCopies(now, calls.Decisions)
	}
}

// introduce records a store that a later catalog knew, unless its node has since spoken for itself.
func (c escrowContents) introduce(now time.Duration, store *wire.Identity) *node {
	c.nodes.introduce(now, store)
	n := c.nodes.byAddress[store.Address]
	if n.heard == 0 && !n.synced && store.Store != 0 && n.identity().Store != store.Store {
		n.record.Node = store
		c.nodes.save(n)
	}
	return n
}

func (c escrowContents) takeNodes(now time.Duration, d *wire.NodesDeposit) {
	for address, n := range c.nodes.byAddress {
		named := slices.ContainsFunc(d.Nodes, func(theirs *wire.NodeRecord) bool { return theirs.Node.Address == address })
		if !named && n.heard == 0 && !n.synced {
			n.removed = true
			c.strays.roll.answered(n)
		}
	}
	for _, theirs := range d.Nodes {
		n := c.introduce(now, theirs.Node)
		if store := n.identity().Store; slices.Contains(d.Lost, store) && n.heard == 0 && !n.synced && !c.nodes.isLost(n) {
			c.nodes.setLost(append(slices.Clone(c.nodes.lost), store))
		}
		n.record.Draining = theirs.Draining
		c.nodes.save(n)
		c.nodes.assess(now, n)
	}
}

// finishRemovals forgets the nodes whose removal the catalog had missed, once no map names them.
func (ns *nodeSet) finishRemovals(now time.Duration) {
	for _, address := range slices.Sorted(maps.Keys(ns.byAddress)) {
		n := ns.byAddress[address]
		if n.removed = n.removed && !n.synced; n.removed && !n.up(now) {
			_, _ = ns.change(now, &wire.NodeChange{Address: address, Action: wire.NodeChange_REMOVE}) // the next review tries again
		}
	}
}

func (c escrowContents) takeKeys(d *wire.KeysDeposit, late bool) {
	record := c.keys.record
	for _, key := range record.Keys {
		replacesFirst := key.Fingerprint() == c.firstKey.Fingerprint() && key.Fingerprint() != d.FirstKey // by heatsink secrets new-key
		if !late && !replacesFirst {
			continue
		}
		if i := slices.IndexFunc(d.Keys, func(theirs *wire.AccessKey) bool { return theirs.Id == key.Id }); i >= 0 {
			d.Keys[i] = key // theirs may have another secret, which nobody has been told of, or which is revoked
		} else {
			d.Keys = append(d.Keys, key)
		}
	}
	record.Keys = slices.DeleteFunc(d.Keys, record.Revocations.Has)
	c.keys.publish()
}

func (c escrowContents) takeTables(now time.Duration, d *wire.CallsDeposit) {
	for i, gone := range d.Deleted {
		switch t, s := c.tables.byID[gone.Id], c.strays.byID[gone.Id]; {
		case t != nil:
			t.outcomesLost = gone.OutcomesLost || !gone.WritesListed
			c.catchUp.takeDeletion(now, t)
		case s != nil:
			c.strays.bury(now, s)
		case !c.tables.deleted(gone.Id):
			c.tables.entomb(gone)
		}
		if i < len(d.WritesUntilMs) && d.WritesUntilMs[i] > c.earlier.until(gone.Name) { // the list of them is lost
			c.earlier.barUntil(now, gone.Name, d.WritesUntilMs[i])
		}
	}
	for _, pending := range d.Tables {
		meta := describedIn(pending.Settings)
		switch t := c.tables.byID[meta.GetId()]; {
		case meta == nil || c.tables.deleted(meta.Id):
		case t == nil:
			c.strays.hearOfPending(meta, pending)
		case pending.Settings.Version > t.Settings.Version:
			c.catchUp.take(now, t, pending.Settings)
			t.amend(pending.Amended)
		case pending.Settings.Version == t.Settings.Version:
			t.amend(pending.Amended)
			c.tables.save(t)
		}
	}
}

// disown is for a founding that acknowledged nothing, and was followed by one with a lower number.
// Its records of tables would outrank that one's, so they are put below whatever the partitions have logged.
func (c escrowContents) disown(now time.Duration, founding uint64) {
	for _, t := range inOrder(maps.Values(c.tables.byID)) {
		if t.Settings.Version>>versionShift >= founding && t.Table.Status != wire.Table_CREATING {
			t.Settings = t.Settings.CloneVT()
			t.Settings.Version, t.OrderedVersion = 0, 0
			c.decisions.doubt(now, t.Table.Id)
			c.tables.save(t)
		}
	}
}
