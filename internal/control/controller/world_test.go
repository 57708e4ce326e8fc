package controller

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

// A world is a controller, its catalog, and make-believe nodes whose groups agree at once.
type world struct {
	*Controller
	t         testing.TB
	cfg       Config
	catalog   map[string][]byte
	clock     time.Duration // the present controller's
	calls     uint64
	foundings int // that were asked for

	of03 bool // see newWorldOf03

	hosts  []*host
	groups []*group
	// sent counts commands and written counts records.
	sent, written int
	// deliver, if set, says whether a command gets through.
	deliver func(Command) bool
	// forgetful nodes describe no partition that has left them.
	forgetful bool
	// amendListing, if set, changes what each partition says of its writes.
	amendListing func(*wire.RecentWrites)
}

type host struct {
	id          *wire.Identity
	zone        string
	down, full  bool
	cutOff      bool // from control only
	diskFull    bool
	directories map[uint64]*wire.Directory
	collected   []uint64
	dropped     map[uint64]bool
	lastDropped []uint64
	nodes       []string // as control last listed them
	membership  *wire.Membership
	revoked     *wire.Revocations
	deposits    *wire.Deposits
	firstBoot   uint64 // zero unless a test models its incarnations
}

type group struct {
	desc         *wire.Descriptor
	settings     *wire.Settings
	created      map[string]bool
	leader, term uint64
	wants        bool
	backfilling  bool // all of its global indexes
	load         float32
	bytes        int64
	reported     *wire.PartitionStatus
	fingerprints []uint64 // of the writes that it remembers
	signedMs     int64    // the latest of them
}

// withAndWithoutEscrow runs a test of going back on today's cluster, and on one that comes from release 0.3.
func withAndWithoutEscrow(t *testing.T, nodes int, test func(w *world)) {
	t.Run("with the escrow", func(t *testing.T) { test(newWorld(t, nodes)) })
	t.Run("from release 0.3", func(t *testing.T) { test(newWorldOf03(t, nodes)) })
}

// newWorldOf03 is a cluster that first opens in this release when its catalog goes back. That has only partitions and lists of nodes to go by.
func newWorldOf03(t testing.TB, nodes int) *world {
	w := newWorld(t, nodes)
	w.of03 = true
	return w
}

// forgetEscrow leaves the folders as release 0.3 would have.
func (w *world) forgetEscrow() {
	delete(w.catalog, escrowKey)
	for _, h := range w.hosts {
		h.deposits = nil
	}
}

func newWorld(t testing.TB, nodes int) *world {
	w := &world{t: t, catalog: map[string][]byte{}, cfg: Config{
		Policy:   Policy{Ceiling: 500, DefaultBudget: 2000, SplitBytes: 1 << 30, Grace: 20 * time.Second, MergeAfter: 5 * time.Minute},
		FirstKey: &wire.AccessKey{Id: "first", Secret: "s", Tables: []string{"*"}, Admin: true},
		Founding: 1,
		Rand:     rand.New(rand.NewPCG(1, 2)), Log: slog.New(slog.DiscardHandler),
	}}
	for i := range uint64(nodes) {
		id := &wire.Identity{Address: fmt.Sprintf("n%d", i), Store: 1000 + i, Boot: 1000 + i}
		w.hosts = append(w.hosts, &host{id: id, full: true, directories: map[uint64]*wire.Directory{}, dropped: map[uint64]bool{}})
	}
	w.failOver()
	if nodes > 0 {
		w.report()
		wantCode(t, "founding", w.found(nodes), codes.OK)
	}
	w.run(time.Second)
	return w
}

// found is the operator's command, with the number of nodes or zero.
func (w *world) found(nodes int) error {
	w.foundings++
	err := Found(w.Controller, w.clock, &wire.Origin{Id: fmt.Append(nil, "found ", w.foundings)}, nodes)
	w.Escrow.TakeReceipt()
	return err
}

// failOver replaces the controller with one that knows only what was committed.
func (w *world) failOver() {
	var err error
	if w.Controller, err = Open(w.cfg, maps.Clone(w.catalog)); err != nil {
		w.t.Fatal(err)
	}
	w.clock = 0
}

func (w *world) call() uint64 {
	w.calls++
	return w.calls
}

func (w *world) commit() []Command {
	out := w.Flush(w.clock)
	w.checkTallies()
	w.checkHealth()
	for key, value := range out.Records {
		if w.catalog[key] = value; value == nil {
			delete(w.catalog, key)
		}
	}
	w.sent, w.written = w.sent+len(out.Commands), w.written+len(out.Records)
	return out.Commands
}

// round lets commands go out and come back, in no time.
func (w *world) round() {
	for _, e := range w.commit() {
		var result *wire.AdminResult
		if h := w.host(e.Address); !h.down && !h.cutOff && (w.deliver == nil || w.deliver(e)) {
			result = w.perform(h, e.Op)
		}
		w.Answer(w.clock, e, result)
	}
}

func (w *world) run(d time.Duration) {
	for end := w.clock + d; w.clock < end; w.clock += RetryEvery {
		if w.clock%(500*time.Millisecond) == 0 {
			w.report()
		}
		w.round()
	}
}

func (w *world) report() {
	reports := map[*host]*wire.NodeReport{}
	for _, h := range w.hosts {
		if !h.down {
			reports[h] = &wire.NodeReport{Node: h.id, Zone: h.zone, Full: h.full, DiskFull: h.diskFull, Directories: map[uint64]uint64{}, SettingsVersions: map[uint64]uint64{}}
		}
	}
	for _, g := range w.groups {
		for _, m := range w.working(g) {
			versions := reports[w.host(m.Address)].SettingsVersions
			versions[g.desc.Table] = max(versions[g.desc.Table], g.settings.Version)
		}
		if m := w.leader(g); m != nil {
			if h, status := w.host(m.Address), w.status(g, m.Address); h.full || !status.EqualVT(g.reported) {
				reports[h].Led, g.reported = append(reports[h].Led, status), status
			}
		}
	}
	for _, h := range w.hosts {
		if report := reports[h]; report != nil && !h.cutOff {
			for id, directory := range h.directories {
				report.Directories[id] = directory.Version
			}
			if h.full {
				report.Nodes, report.LastDropped, report.Revocations = h.nodes, h.lastDropped, h.revoked
				report.Deposits, report.FirstBoot = h.deposits, h.firstBoot
			}
			report.Membership = h.membership
			if admitted, err := w.Escrow.Admit(w.clock, report); !admitted {
				h.full = err == nil
				continue
			}
			h.full = w.Report(w.clock, report)
			if list := w.NodeListFor(report); list != nil {
				h.nodes, h.membership = list.Addresses, list.Membership
			}
		}
	}
}

func (w *world) host(address string) *host {
	return w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h.id.Address == address })]
}

func (w *world) working(g *group) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(g.desc.Members), func(m *wire.Member) bool { return !g.created[m.Address] || w.host(m.Address).down })
}

func (w *world) leader(g *group) *wire.Member {
	working := w.working(g)
	if len(working) < 2 {
		return nil
	}
	if !slices.Contains(working, g.desc.Member(g.leader)) {
		g.leader, g.term = working[0].Replica, g.term+1
	}
	return g.desc.Member(g.leader)
}

func (w *world) status(g *group, address string) *wire.PartitionStatus {
	leader := w.leader(g)
	var feeds []*wire.FeedStatus
	for _, feed := range w.feedsOf(g) {
		feeds = append(feeds, &wire.FeedStatus{Index: feed.Table, Filled: !g.backfilling})
	}
	return &wire.PartitionStatus{
		Route:   &wire.Route{Desc: g.desc, Leader: leader.GetReplica(), Term: g.term},
		Leading: leader.GetAddress() == address, Healthy: len(w.working(g)) == 3, SettingsVersion: g.settings.Version, WantsCredit: g.wants, Load: g.load,
		Deleted: g.settings.Deleted, Feeds: feeds, Bytes: g.bytes,
	}
}

func (*world) feedsOf(g *group) []*wire.Feed { return g.settings.Indexed.GetFeeds() }

func (w *world) group(table, hash uint64) *group {
	for _, g := range w.groups {
		if g.desc.Table == table && g.desc.Range().Contains(hash) {
			return g
		}
	}
	return nil
}

func (w *world) perform(h *host, op *wire.AdminOp) *wire.AdminResult {
	if more := op.GetKeepRevocations(); more != nil {
		h.revoked = h.revoked.With(more)
		return &wire.AdminResult{Status: wire.AdminResult_OK}
	}
	if more := op.GetKeepDeposits(); more != nil {
		all, ok := h.deposits.With(more)
		if !ok {
			return new(wire.AdminResult)
		}
		h.deposits = all
		return &wire.AdminResult{Status: wire.AdminResult_OK}
	}
	address, result := h.id.Address, &wire.AdminResult{Status: wire.AdminResult_OK}
	switch kind := op.Kind.(type) {
	case *wire.AdminOp_Create:
		if !h.dropped[op.Table] {
			w.create(h, kind.Create)
		}
	case *wire.AdminOp_SetDirectory:
		if !h.dropped[op.Table] {
			h.directories[op.Table] = kind.SetDirectory
		}
	case *wire.AdminOp_DropTable:
		delete(h.directories, op.Table)
		h.dropped[op.Table], h.lastDropped = true, []uint64{op.Table}
		for _, g := range w.groups {
			if g.desc.Table == op.Table {
				delete(g.created, address)
			}
		}
	case *wire.AdminOp_Collect:
		h.collected = append(h.collected, kind.Collect.Id)
	case *wire.AdminOp_Recall:
		result.TableDropped, result.Directory = h.dropped[op.Table], h.directories[op.Table]
		for _, g := range w.groups {
			if g.desc.Table == op.Table && g.created[address] && g.desc.MemberOn(h.id.Store) != nil {
				result.Partitions = append(result.Partitions, w.status(g, address))
				if g.settings.Version > max(kind.Recall.KnownVersion, result.Settings.GetVersion()) {
					result.Settings = g.settings
				}
			}
		}
	case *wire.AdminOp_ListWrites:
		g := w.group(op.Table, op.Hash)
		if result.Partitions = append(result.Partitions, w.status(g, address)); g.settings.Deleted {
			result.Writes = &wire.RecentWrites{First: g.desc.First, Last: g.desc.Last, Fingerprints: g.fingerprints, LatestSignedMs: g.signedMs}
			if g.signedMs != 0 {
				result.Writes.Signed = latecopy.AddDates(nil, g.signedMs, g.signedMs)
			}
			if w.amendListing != nil {
				w.amendListing(result.Writes)
			}
		}
	case *wire.AdminOp_Describe:
		if g := w.group(op.Table, op.Hash); g.created[address] || !w.forgetful {
			result.Partitions = append(result.Partitions, w.status(g, address))
		}
	case *wire.AdminOp_DescribeTable:
		for _, g := range w.groups {
			if g.desc.Table == op.Table && w.leader(g).GetAddress() == address {
				result.Partitions = append(result.Partitions, w.status(g, address))
			}
		}
	default:
		g := w.group(op.Table, op.Hash)
		if w.leader(g).GetAddress() == address && (op.Generation == 0 || op.Generation == g.desc.Generation) {
			w.lead(g, op)
		} else {
			result.Status = wire.AdminResult_MISADDRESSED
		}
		result.Partitions = append(result.Partitions, w.status(g, address))
	}
	return result
}

func (w *world) create(h *host, create *wire.CreateReplica) {
	g := w.group(create.Desc.Table, create.Desc.First)
	if g == nil {
		g = &group{desc: create.Desc, settings: create.Settings, created: map[string]bool{}}
		w.groups = append(w.groups, g)
	} else if g.desc.Generation == firstGeneration && !g.desc.EqualVT(create.Desc) {
		w.t.Fatalf("one partition was created as %v and as %v", g.desc, create.Desc)
	}
	g.created[h.id.Address], h.directories[create.Desc.Table] = true, create.Directory
}

func (w *world) lead(g *group, op *wire.AdminOp) {
	switch kind := op.Kind.(type) {
	case *wire.AdminOp_Configure:
		if kind.Configure.Version > g.settings.Version && !g.settings.Deleted {
			g.settings = kind.Configure
		}
	case *wire.AdminOp_SetSplitCredit:
		g.amend().SplitCredit, g.wants = kind.SetSplitCredit, false
	case *wire.AdminOp_Merge:
		w.merge(g)
	case *wire.AdminOp_TransferToStore:
		g.leader, g.term = g.desc.MemberOn(kind.TransferToStore).Replica, g.term+1
	case *wire.AdminOp_Move:
		to, directory := kind.Move.To, w.host(w.leader(g).Address).directories[op.Table]
		if !slices.Contains(directory.Hosts, to.Address) {
			w.t.Errorf("a replica moves to %s, which isn't in its leader's directory", to.Address)
		}
		d := g.amend()
		d.Members = slices.DeleteFunc(d.Members, func(m *wire.Member) bool { return m.Store == kind.Move.FromStore })
		d.Members = append(d.Members, &wire.Member{Replica: d.NextReplica, Store: to.Store, Address: to.Address, Boot: to.Boot})
		d.NextReplica++
		g.created[to.Address], w.host(to.Address).directories[op.Table] = true, directory
	}
}

func (g *group) amend() *wire.Descriptor {
	g.desc = g.desc.CloneVT()
	g.desc.Generation++
	return g.desc
}

// split halves a group without telling the controller, and returns the upper piece.
func (w *world) split(g *group) *group {
	lower := g.amend()
	upper := &group{desc: lower.CloneVT(), settings: g.settings, created: maps.Clone(g.created)}
	lower.Last = lower.First + (lower.Last-lower.First)/2
	upper.desc.Id, upper.desc.First, upper.desc.SplitCredit = w.cfg.Rand.Uint64(), lower.Last+1, 0
	lower.SplitCredit -= min(lower.SplitCredit, 1)
	w.groups = append(w.groups, upper)
	return upper
}

func spec(name string, budget uint64, tags ...string) *wire.Table {
	t := &wire.Table{
		Name: name, PartitionKey: &wire.KeyAttribute{Name: "pk", Type: "S"},
		Billing: &wire.Billing{ReadUnits: budget, WriteUnits: budget}, Tags: map[string]string{},
	}
	for i := 0; i < len(tags); i += 2 {
		t.Tags[tags[i]] = tags[i+1]
	}
	return t
}

func (w *world) must(table *wire.Table, err error) *wire.Table {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
	return table
}

func (w *world) activeTable(name string, budget uint64) *wire.Table {
	w.t.Helper()
	w.must(w.CreateTable(w.clock, w.call(), 0, spec(name, budget)))
	w.run(time.Second)
	return w.wantStatus(name, wire.Table_ACTIVE)
}

func (w *world) wantStatus(name string, status wire.Table_Status) *wire.Table {
	w.t.Helper()
	table := w.must(w.DescribeTable(name))
	if table.Status != status {
		w.t.Fatalf("%s is %v, want %v", name, table.Status, status)
	}
	return table
}
