package backups

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/backup/shipped"
	"heatsink/internal/control/controller"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// namesInPage bounds a list of timelines, whose tags may take 20 KB each.
const namesInPage = 1000

// Pasts answers the calls that ask to which times tables can be restored. It is safe for concurrent use.
type Pasts struct {
	m       *Manager
	shipper *Shipper
	cache   pastCache
}

// ListTimelines returns a page of them.
func (ps *Pasts) ListTimelines(ctx context.Context, request *wire.TimelinesRequest) (*wire.TimelineList, error) {
	list := new(wire.TimelineList)
	if ps.m.store == nil {
		return list, nil
	}
	own, err := ps.own(ctx)
	if err != nil {
		return nil, err
	}
	pasts, whole := []*past{own}, true
	switch {
	case request.OnlyOwn, request.Line != 0 && request.Line == own.manifest.GetLine():
	case request.Line != 0:
		pasts, err = ps.others(ctx, own, request.Line)
	default:
		// With one of the others missing, a caller might take the next for the only one. But that is no reason to hide our own live tables.
		var others []*past
		if others, err = ps.others(ctx, own, 0); err == nil {
			pasts = append(pasts, others...)
			if len(others) == 0 && own.manifest != nil { // as it also seems in a folder that isn't mounted
				err = ps.m.checkMounted(ctx)
				if err != nil && len(own.byName) > 0 {
					err, whole = nil, false
				}
			}
		} else if errors.Is(err, archive.ErrDamaged) && slices.ContainsFunc(own.manifest.GetTables(), isLive) {
			err, whole = nil, false
		}
	}
	if err != nil {
		return nil, storeFailure(err)
	}
	for _, p := range pasts {
		if p.manifest != nil && !request.OnlyOwn && whole { // all or none, since operators delete the files of an ID that isn't listed
			list.Clusters = append(list.Clusters, p.summary())
		}
	}
	names := []string{request.Table}
	if request.Table == "" {
		names = namesAfter(pasts, request.After)
	}
	for _, name := range names[:min(len(names), namesInPage)] {
		for _, p := range pasts {
			for _, t := range p.byName[name] {
				list.Timelines = append(list.Timelines, &wire.Timeline{
					Table: name, TableId: t.Table.Id, CreatedMs: t.Table.CreatedMs, Tags: t.Table.Tags, Windows: windowsOf(t),
					Ended: t.Ending != wire.ShippedTable_NOT_ENDED, TurnedOff: t.Ending == wire.ShippedTable_TURNED_OFF, GoneAfterS: t.GoneAfterS,
					ListedS: t.ListedS, Line: p.manifest.Line, Own: p.own,
				})
			}
		}
	}
	if list.More = len(names) > namesInPage; request.OnlyOwn { // which asks only for times
		return list, nil
	}
	return list, ps.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		var theirs []string
		for _, t := range list.Timelines {
			if !t.Own {
				theirs = append(theirs, t.Table)
			} else if live := c.Shipping.Describe(t.TableId); live != nil {
				t.Tags = live.Tags
			}
		}
		deleted := c.Backups.DeletedNames(theirs...)
		for _, t := range list.Timelines {
			t.DeletedHere = !t.Own && deleted[t.Table]
		}
		return nil
	})
}

func namesAfter(pasts []*past, after string) (names []string) {
	for _, p := range pasts {
		names = slices.AppendSeq(names, maps.Keys(p.byName))
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name <= after })
	slices.Sort(names)
	return slices.Compact(names)
}

// own returns this cluster's past. It needs the store only for a few seconds after an election.
func (ps *Pasts) own(ctx context.Context) (*past, error) {
	if latest := ps.shipper.manifest.Load(); latest != nil {
		return ps.cache.ofOwn(shipped.Reviewed(latest.ShippingManifest, ps.shipper.clock().Record)), nil
	}
	manifest, err := ps.shipper.stored(ctx)
	return pastOf(shipped.Reviewed(manifest, ps.shipper.clock().Record), true), storeFailure(err)
}

// others returns the past of one line, or for zero those of all other clusters.
func (ps *Pasts) others(ctx context.Context, own *past, line uint64) (others []*past, err error) {
	var named *past
	if store := shipped.In(ps.m.store.Archive); line == 0 {
		others, err = ps.cache.ofOthers(ctx, store, own)
	} else if named, err = ps.cache.ofLine(ctx, store, line); named != nil {
		others = []*past{named}
	}
	if err == nil && len(others) == 0 && (own.manifest == nil || line != 0) {
		err = ps.m.checkMounted(ctx)
	}
	return others, err
}

// FindRestorePoint returns the base that a restore to a time begins with, dressed as a backup of that time.
func (ps *Pasts) FindRestorePoint(ctx context.Context, wanted *wire.RestorePoint) (*wire.Backup, error) {
	if ps.m.store == nil {
		return nil, status.Error(codes.Unimplemented, noStore)
	}
	checkTime := ps.shipper.awaitClock(ctx)
	own, err := ps.own(ctx)
	if err != nil {
		return nil, err
	}
	q := pointQuery{wanted: wanted, own: own}
	var live *wire.Table
	err = ps.m.decide(ctx, func(c *controller.Controller, _ time.Duration) (err error) {
		if wanted.Line == 0 {
			q.deleted = c.Backups.DeletedNames(wanted.Table)[wanted.Table]
		}
		if q.present, err = c.DescribeTable(wanted.Table); err == nil {
			live = c.Shipping.Describe(q.present.Id).CloneVT()
		}
		return err
	})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	} else if wanted.Latest && q.present.GetClosing() && shipped.Find(own.manifest, q.present.Id).GetEnding() == wire.ShippedTable_NOT_ENDED {
		return nil, status.Errorf(codes.Unavailable, `the table %s is being deleted, and its last changes have yet to be shipped. "heatsink status" says what holds that up`, wanted.Table)
	}
	found, err := q.choose(func(line uint64) ([]*past, error) { return ps.others(ctx, q.own, line) })
	if err == nil && found.past.own && !wanted.Latest {
		err = checkTime(found.second)
	}
	if err != nil {
		return nil, err
	}
	base, stretch, leadS, err := found.start(ctx, shipped.In(ps.m.store.Archive), wanted.Latest)
	if errors.Is(err, archive.ErrDamaged) { // as every file seems to be, in a folder that isn't mounted
		err = cmp.Or(ps.m.checkMounted(ctx), err)
	}
	if err != nil {
		return nil, storeFailure(err)
	}
	// As in DynamoDB, the settings are the latest, and only the items are of that second. The manifest's are as of its round.
	backup, table := base.CloneVT(), found.table.Table.CloneVT()
	bytes := max(base.Table.Bytes, table.ItemBytes())
	if found.past.own && live.GetId() == table.Id {
		if live.GetRecoveryDays() == 0 { // as it was while it had this history
			live.RecoveryDays = table.RecoveryDays
		}
		table = live
	}
	table.Items, table.Bytes, table.IndexCounts = base.Table.Items, bytes, nil
	backup.Table, backup.CreatedMs, backup.HasRequestIds = table, found.second*1000, true
	backup.Point = &wire.RestorePoint{
		Table: table.Name, TableId: table.Id, Line: found.past.manifest.Line, AtS: found.second, LastLink: stretch.Last, AfterLink: stretch.After,
		LeadS: leadS, Latest: wanted.Latest, // a router asks again with this point, and the second alone may be in doubt
	}
	return backup, nil
}

// A pointQuery decides which table a name and a time stand for. A name may have been many tables', in many clusters that share the store.
type pointQuery struct {
	wanted  *wire.RestorePoint
	present *wire.Table // that has the name in this cluster, if any
	deleted bool        // this cluster has deleted a table of that name, which may have had no history
	own     *past
}

// A candidate is a table that can be restored to a second.
type candidate struct {
	past   *past
	table  *wire.ShippedTable
	second int64
}

func (c candidate) start(ctx context.Context, store *shipped.Store, latest bool) (base *wire.Backup, stretch *wire.ShippedStretch, leadS int64, err error) {
	_, leadS, ended := shipped.End(c.table)
	if latest && ended {
		base, stretch, err = store.StartForEnd(ctx, c.table)
		return base, stretch, leadS, err
	}
	base, stretch, err = store.Start(ctx, c.table, c.second)
	return base, stretch, shipped.LeadAt(c.table, c.second), err
}

// choose settles the cluster first, and only then looks at the time: that one cluster alone has the second is no sign that it is meant.
// Others returns the past of a line, or for zero those of all other clusters.
func (q pointQuery) choose(others func(line uint64) ([]*past, error)) (candidate, error) {
	line := q.wanted.Line
	if line != 0 && line == q.own.manifest.GetLine() || line == 0 && q.meansOurs() {
		if q.own.manifest == nil && q.present.GetRecoveryDays() > 0 {
			return candidate{}, status.Error(codes.Unavailable, "control has yet to read from the store what has been shipped")
		}
		found, err := q.in(q.own)
		origin := q.present.GetRestore().GetPoint() // a restored table's earlier times are those of its source
		if err == nil || line != 0 || origin.GetTable() != q.wanted.Table || origin.Line == q.own.manifest.GetLine() || !q.isBefore(q.present) {
			return found, err
		}
		line = origin.Line
	}
	pasts, err := others(line)
	if err != nil { // the cluster whose manifests are damaged may be the one that is meant
		return candidate{}, storeFailure(err)
	}
	if q.present = nil; line == 0 {
		pasts = append(pasts, q.own)
	}
	rivals := slices.DeleteFunc(slices.Clone(pasts), func(p *past) bool { return !p.has(q.wanted.Table) })
	if len(rivals) > 1 {
		return candidate{}, q.ambiguity(rivals)
	}
	for _, p := range append(rivals, pasts...) {
		switch {
		case len(p.byName[q.wanted.Table]) == 0:
		case !p.own && q.wanted.Line == 0 && q.deleted:
			return candidate{}, status.Errorf(codes.InvalidArgument, `this cluster has deleted a table %s, and has no history of it at that time. `+
				`If you mean the one of cluster %s, give that to SourceCluster, or to "heatsink restore-all --from-cluster"`, q.wanted.Table, keyspace.Format(p.manifest.Line))
		default:
			return q.in(p)
		}
	}
	return candidate{}, status.Errorf(codes.NotFound, "Table not found: %s", q.wanted.Table)
}

// meansOurs reports whether this cluster has the table, or had made one of its name by the time that is wanted.
func (q pointQuery) meansOurs() bool {
	return q.present != nil && q.present.Status != wire.Table_DELETING ||
		!q.wanted.Latest && slices.ContainsFunc(q.own.byName[q.wanted.Table], func(t *wire.ShippedTable) bool {
			windows := shipped.Windows(t)
			return !q.isBefore(t.Table) || len(windows) > 0 && windows[0].From <= q.wanted.AtS
		})
}

func (q pointQuery) isBefore(t *wire.Table) bool {
	return !q.wanted.Latest && q.wanted.AtS*1000 < t.GetCreatedMs()
}

func (q pointQuery) ambiguity(rivals []*past) error {
	var choices []string
	for _, p := range rivals {
		choice := keyspace.Format(p.manifest.Line)
		if p.own {
			choice += " (this one)"
		}
		if latest := p.latestOf(q.wanted.Table); latest > 0 {
			choice += " up to " + dateOfSecond(latest)
		}
		choices = append(choices, choice)
	}
	return status.Errorf(codes.InvalidArgument, `several clusters had a table %s. Choose one with SourceCluster, or with "heatsink restore-all --from-cluster": %s`,
		q.wanted.Table, strings.Join(choices, ", "))
}

func dateOfSecond(second int64) string { return time.Unix(second, 0).UTC().Format(time.RFC3339) }

// in looks at one cluster's tables. Of two that have the second, it takes the later.
func (q pointQuery) in(p *past) (found candidate, _ error) {
	var windows []*wire.Timeline_Window
	for _, t := range p.byName[q.wanted.Table] {
		if !q.mayMean(t) {
			continue
		}
		for _, w := range windowsOf(t) {
			windows = append(windows, w)
			if q.wanted.Latest {
				found = candidate{p, t, w.LastS}
			} else if w.FirstS <= q.wanted.AtS && q.wanted.AtS <= w.LastS {
				found = candidate{p, t, q.wanted.AtS}
			}
		}
		if second, _, ended := shipped.End(t); ended && q.wanted.Latest {
			found = candidate{p, t, second}
		}
	}
	if found.table == nil {
		return found, q.whyNot(p, windows)
	}
	return found, nil
}

// mayMean follows DynamoDB for a caller that names no cluster: the latest time is the present table's, and that must have recovery on.
func (q pointQuery) mayMean(t *wire.ShippedTable) bool {
	if isPresent := t.Table.Id == q.present.GetId(); q.wanted.Line == 0 && q.present != nil && q.present.Status != wire.Table_DELETING &&
		(isPresent && q.present.GetRecoveryDays() == 0 || !isPresent && q.wanted.Latest) {
		return false
	}
	return q.wanted.TableId == 0 || q.wanted.TableId == t.Table.Id
}

func (q pointQuery) whyNot(p *past, windows []*wire.Timeline_Window) error {
	name := q.wanted.Table
	switch {
	case q.present != nil && q.present.GetRecoveryDays() == 0 && (len(windows) == 0 || !q.isBefore(q.present)):
		return status.Errorf(codes.Unimplemented, "Point in time recovery is not enabled for table '%s'", name)
	case q.present == nil && len(p.byName[name]) == 0:
		return status.Errorf(codes.NotFound, "Table not found: %s", name)
	case len(windows) == 0:
		return status.Errorf(codes.OutOfRange, "no time can be restored for table %s, since its first copy has not been completed", name)
	}
	var spans []string
	for _, w := range windows[max(0, len(windows)-5):] {
		spans = append(spans, fmt.Sprintf("from %s to %s", dateOfSecond(w.FirstS), dateOfSecond(w.LastS)))
	}
	return status.Errorf(codes.OutOfRange, `table %s can't be restored to %s. It can to times %s. "heatsink backups %s" lists them all`,
		name, dateOfSecond(q.wanted.AtS), strings.Join(spans, ", and "), name)
}
