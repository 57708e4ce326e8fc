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
	pasts := []*past{own}
	if !request.OnlyOwn {
		// With one of the others missing, a caller might take the next for the only one. But that is no reason to hide our own.
		if others, err := ps.others(ctx, own); err == nil {
			pasts = append(pasts, others...)
		} else if len(own.byName) == 0 || !errors.Is(err, archive.ErrDamaged) {
			return nil, storeFailure(err)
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
	list.More = len(names) > namesInPage
	return list, nil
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
		manifest, err := ps.shipper.reviewed(latest)
		return ps.cache.ofOwn(manifest), err
	}
	var manifest *wire.ShippingManifest
	var line uint64
	err := ps.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		line, _ = c.Shipping.Line()
		return nil
	})
	if err == nil && line != 0 {
		manifest, err = shipped.In(ps.m.store.Archive).Latest(ctx, line)
		err = storeFailure(err)
	}
	manifest, doubt := ps.shipper.reviewed(&latestManifest{manifest, time.Now(), false})
	return pastOf(manifest, true), cmp.Or(err, doubt)
}

func (ps *Pasts) others(ctx context.Context, own *past) ([]*past, error) {
	others, err := ps.cache.ofOthers(ctx, shipped.In(ps.m.store.Archive), own)
	if err == nil && len(others) == 0 && own.manifest == nil {
		err = ps.m.checkMounted(ctx)
	}
	return others, err
}

// FindRestorePoint returns the base that a restore to a time begins with, dressed as a backup of that time.
func (ps *Pasts) FindRestorePoint(ctx context.Context, wanted *wire.RestorePoint) (*wire.Backup, error) {
	if ps.m.store == nil {
		return nil, status.Error(codes.Unimplemented, noStore)
	}
	own, err := ps.own(ctx)
	if err != nil {
		return nil, err
	}
	q := pointQuery{wanted: wanted, own: own}
	err = ps.m.decide(ctx, func(c *controller.Controller, _ time.Duration) (err error) {
		q.present, err = c.DescribeTable(wanted.Table)
		return err
	})
	if err != nil && status.Code(err) != codes.NotFound {
		return nil, err
	}
	found, err := q.choose(func() ([]*past, error) { return ps.others(ctx, q.own) })
	if err != nil {
		return nil, err
	}
	base, stretch, err := shipped.In(ps.m.store.Archive).Start(ctx, found.table, found.second)
	if errors.Is(err, archive.ErrDamaged) { // as every file seems to be, in a folder that isn't mounted
		err = cmp.Or(ps.m.checkMounted(ctx), err)
	}
	if err != nil {
		return nil, storeFailure(err)
	}
	// As in DynamoDB, the settings are the latest, and only the items are of that second.
	backup, table := base.CloneVT(), found.table.Table.CloneVT()
	table.Items, table.Bytes, table.IndexCounts = base.Table.Items, max(base.Table.Bytes, table.ItemBytes()), nil
	backup.Table, backup.CreatedMs, backup.HasRequestIds = table, found.second*1000, true
	backup.Point = &wire.RestorePoint{
		Table: table.Name, TableId: table.Id, Line: found.past.manifest.Line, AtS: found.second, LastLink: stretch.Last, AfterLink: stretch.After,
	}
	return backup, nil
}

// A pointQuery decides which table a name and a time stand for. A name may have been many tables', in many clusters that share the store.
type pointQuery struct {
	wanted  *wire.RestorePoint
	present *wire.Table // that has the name in this cluster, if any
	own     *past
}

// A candidate is a table that can be restored to a second.
type candidate struct {
	past   *past
	table  *wire.ShippedTable
	second int64
}

// hasPast is false for a table that is listed only because it ended with nothing to restore.
func hasPast(t *wire.ShippedTable) bool {
	return t.Ending == wire.ShippedTable_NOT_ENDED || len(t.Windows) > 0
}

// choose never takes another cluster's table for one that this cluster has had, unless ours was restored from that cluster.
func (q pointQuery) choose(others func() ([]*past, error)) (candidate, error) {
	line, ours := q.wanted.Line, q.present != nil || slices.ContainsFunc(q.own.byName[q.wanted.Table], hasPast)
	if q.own.isOf(line) || line == 0 && ours {
		if q.own.manifest == nil && q.present.GetRecoveryDays() > 0 {
			return candidate{}, status.Error(codes.Unavailable, "control has yet to read from the store what has been shipped")
		}
		found, err := q.among([]*past{q.own})
		origin := q.present.GetRestore().GetPoint()
		if err == nil || line != 0 || origin.GetTable() != q.wanted.Table || q.own.isOf(origin.GetLine()) || !q.isBefore(q.present) {
			return found, err
		}
		line = origin.Line
	}
	pasts, err := others()
	if line != 0 {
		i := slices.IndexFunc(pasts, func(p *past) bool { return p.manifest.Line == line })
		if i >= 0 {
			pasts, err = pasts[i:i+1], nil
		} else {
			pasts = slices.DeleteFunc(pasts, func(p *past) bool { return !p.isOf(line) })
		}
	}
	if err != nil { // the cluster whose manifests are damaged may be the one that is meant
		return candidate{}, storeFailure(err)
	}
	q.present = nil
	return q.among(pasts)
}

func (q pointQuery) isBefore(t *wire.Table) bool {
	return !q.wanted.Latest && q.wanted.AtS*1000 < t.GetCreatedMs()
}

func (q pointQuery) among(pasts []*past) (candidate, error) {
	var found []candidate
	var windows []*wire.Timeline_Window
	for _, p := range pasts {
		var best candidate
		for _, t := range p.byName[q.wanted.Table] {
			for _, w := range q.windowsOf(t) {
				windows = append(windows, w)
				if q.wanted.Latest {
					best = candidate{p, t, w.LastS}
				} else if w.FirstS <= q.wanted.AtS && q.wanted.AtS <= w.LastS {
					best = candidate{p, t, q.wanted.AtS}
				}
			}
		}
		if best.table != nil {
			found = append(found, best)
		}
	}
	if len(found) == 0 {
		return candidate{}, q.whyNot(pasts, windows)
	}
	slices.SortStableFunc(found, func(a, b candidate) int { return cmp.Compare(b.second, a.second) })
	var lines []string
	for _, c := range found {
		if found[0].second-c.second <= wire.LatestSpreadS {
			lines = append(lines, keyspace.Format(c.past.manifest.Line))
		}
	}
	if len(lines) > 1 {
		return candidate{}, status.Errorf(codes.InvalidArgument, `several clusters had a table %s then. Choose one with SourceCluster, or with "heatsink restore-all --from-cluster": %s`,
			q.wanted.Table, strings.Join(lines, ", "))
	}
	return found[0], nil
}

// windowsOf follows DynamoDB for a caller that names no cluster: the latest time is the present table's, and that must have recovery on.
func (q pointQuery) windowsOf(t *wire.ShippedTable) []*wire.Timeline_Window {
	if isPresent := t.Table.Id == q.present.GetId(); q.wanted.Line == 0 && q.present != nil && q.present.Status != wire.Table_DELETING &&
		(isPresent && q.present.GetRecoveryDays() == 0 || !isPresent && q.wanted.Latest) {
		return nil
	}
	return windowsOf(t)
}

func (q pointQuery) whyNot(pasts []*past, windows []*wire.Timeline_Window) error {
	name := q.wanted.Table
	switch {
	case q.present != nil && q.present.GetRecoveryDays() == 0 && (len(windows) == 0 || !q.isBefore(q.present)):
		return status.Errorf(codes.Unimplemented, "Point in time recovery is not enabled for table '%s'", name)
	case q.present == nil && !slices.ContainsFunc(pasts, func(p *past) bool { return len(p.byName[name]) > 0 }):
		return status.Errorf(codes.NotFound, "Table not found: %s", name)
	case len(windows) == 0:
		return status.Errorf(codes.OutOfRange, "no time can be restored for table %s, since its first copy has not been completed", name)
	}
	date := func(second int64) string { return time.Unix(second, 0).UTC().Format(time.RFC3339) }
	var spans []string
	for _, w := range windows[max(0, len(windows)-5):] {
		spans = append(spans, fmt.Sprintf("from %s to %s", date(w.FirstS), date(w.LastS)))
	}
	return status.Errorf(codes.OutOfRange, `table %s can't be restored to %s. It can to times %s. "heatsink backups %s" lists them all`,
		name, date(q.wanted.AtS), strings.Join(spans, ", and "), name)
}
