package backups

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"heatsink/internal/backup/archive"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

// tokenLife is how long a ClientToken stands for its first call, as in DynamoDB.
const tokenLife = 8 * time.Hour

// Transfers looks after exports (transfer_exports.go) and imports (transfer_imports.go). One that is under way is a job in the
// catalog, and one that has ended is a record in the archive. It is safe for concurrent use.
type Transfers struct {
	m      *Manager
	places Places
	date   func() int64
}

// Use must come before any other call, and before the Manager runs. The date is in Unix milliseconds.
func (ts *Transfers) Use(places Places, date func() int64) { ts.places, ts.date = places, date }

// Start begins an export or an import, unless its token has begun one.
func (ts *Transfers) Start(ctx context.Context, origin *wire.Origin, request *wire.TransferRequest) (started *wire.Transfer, err error) {
	t := request.Transfer.CloneVT()
	t.StartedMs = ts.date()
	t.Id = archive.NewID(t.StartedMs, origin.Call)
	var begin func(*controller.Controller, time.Duration) error
	var earlier []*wire.Transfer
	place, problem := ts.places.of(t)
	if problem == nil {
		earlier, problem = ts.recent(ctx, t)
	}
	if problem == nil && t.Kind == wire.Transfer_EXPORT {
		begin, problem = ts.prepareExport(ctx, origin.Call, request.By, t)
	} else if problem == nil {
		begin = prepareImport(ctx, origin.Call, request, place, t)
	}
	err = ts.m.change(ctx, func(c *controller.Controller, now time.Duration) error {
		started, err = controller.Once(c, now, origin, func() (*wire.Transfer, error) {
			earlier = slices.DeleteFunc(earlier, func(first *wire.Transfer) bool { return first.Line == 0 && !c.Backups.HasHadTable(first.TableId) })
			for _, job := range c.Backups.Jobs() { // which may have begun since the look above
				earlier = append(earlier, job.Backup.Transfer)
			}
			if first, err := firstWithToken(earlier, t); first != nil || err != nil {
				return first, err
			} else if problem != nil {
				return nil, problem
			}
			return t, begin(c, now)
		}, func(first *wire.Decision) (*wire.Transfer, error) {
			return &wire.Transfer{Kind: t.Kind, Table: t.Table, Id: first.Made}, nil
		})
		return err
	})
	if err != nil || started == t {
		return started, err
	}
	return ts.Describe(ctx, started.FullName())
}

// recent returns the transfers whose token the new one could repeat. The store has other clusters' too, and a token belongs to one.
// An export's record names a manifest, since a copy of a cluster has the same tables. Any other goes by its table, which the caller must check.
func (ts *Transfers) recent(ctx context.Context, t *wire.Transfer) ([]*wire.Transfer, error) {
	if t.ClientToken == "" {
		return nil, nil
	}
	since := archive.NewID(t.StartedMs-tokenLife.Milliseconds(), 0)
	list, err := ts.list(ctx, t.Kind, t.Table, 1000, func(name *wire.TransferName) bool { return name.Id >= since })
	if err != nil {
		return nil, err
	} else if t.Kind != wire.Transfer_EXPORT {
		return list.Transfers, nil
	}
	own, err := ts.m.Pasts.own(ctx)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(list.Transfers, func(first *wire.Transfer) bool { return first.Line != 0 && !own.includes(first.Line, first.Round) }), nil
}

func firstWithToken(earlier []*wire.Transfer, t *wire.Transfer) (*wire.Transfer, error) {
	for _, first := range earlier {
		switch {
		case t.ClientToken == "" || first.GetClientToken() != t.ClientToken || first.Kind != t.Kind || first.Table != t.Table:
		case !bytes.Equal(first.Request, t.Request):
			return nil, status.Errorf(codes.FailedPrecondition, "the ClientToken was used for another %s, with other parameters", t.Kind.Word())
		default:
			return first, nil
		}
	}
	return nil, nil
}

// underWay returns them by ID. They must be read before the archive is, since a job ends only after it has been recorded there.
func (ts *Transfers) underWay(ctx context.Context) (map[string]*wire.Transfer, error) {
	jobs, err := ts.m.jobs(ctx)
	byID := map[string]*wire.Transfer{}
	for _, job := range jobs {
		if t := job.Backup.Transfer.CloneVT(); t != nil {
			t.TableId, t.Failure, byID[t.Id] = cmp.Or(t.TableId, job.Id), ts.m.Problem(job.Id), t
		}
	}
	return byID, err
}

// Describe returns an export or an import.
func (ts *Transfers) Describe(ctx context.Context, name *wire.TransferName) (*wire.Transfer, error) {
	underWay, err := ts.underWay(ctx)
	if err != nil {
		return nil, err
	}
	return ts.find(ctx, name, underWay[name.Id])
}

func (ts *Transfers) find(ctx context.Context, name *wire.TransferName, underWay *wire.Transfer) (*wire.Transfer, error) {
	unknown := status.Errorf(codes.NotFound, "there is no such %s", name.Kind.Word())
	if underWay.FullName().EqualVT(name) {
		return underWay, nil
	} else if ts.m.store == nil || !archive.ValidID(name.Id) {
		return nil, unknown
	}
	t, err := ts.m.store.Transfer(ctx, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, cmp.Or(storeFailure(ts.m.checkMounted(ctx)), unknown)
	} else if err != nil || t.Kind == wire.Transfer_EXPORT {
		return t, storeFailure(err)
	}
	// Callers take an import's end for the moment from which its table can be used, which is a little after it has been loaded.
	return t, ts.m.decide(ctx, func(c *controller.Controller, _ time.Duration) error {
		if table, _ := c.DescribeTable(t.Table); table.GetId() == t.TableId && table.GetStatus() == wire.Table_CREATING {
			t.Status, t.EndedMs, t.FailureCode, t.Failure = wire.Transfer_IN_PROGRESS, 0, "", ""
		}
		return nil
	})
}

// List returns a page of exports, or of imports.
func (ts *Transfers) List(ctx context.Context, request *wire.ListTransfersRequest) (*wire.TransferList, error) {
	viewer := &wire.AccessKey{Tables: request.Patterns}
	return ts.list(ctx, request.Kind, request.Table, min(int(request.Limit), maxListed), func(name *wire.TransferName) bool {
		return (request.Before == "" || name.Id < request.Before) && viewer.Covers(name.Table)
	})
}

func (ts *Transfers) list(ctx context.Context, kind wire.Transfer_Kind, table string, limit int, wanted func(*wire.TransferName) bool) (*wire.TransferList, error) {
	underWay, err := ts.underWay(ctx)
	if err != nil || ts.m.store == nil {
		return new(wire.TransferList), err
	}
	ended, err := ts.m.store.Transfers(ctx, kind, table)
	if err == nil && len(ended) == 0 {
		err = ts.m.checkMounted(ctx)
	}
	if err != nil {
		return nil, storeFailure(err)
	}
	byID := map[string]*wire.TransferName{}
	for _, name := range ended {
		byID[name.Id] = name
	}
	for id, t := range underWay {
		byID[id] = t.FullName()
	}
	maps.DeleteFunc(byID, func(_ string, name *wire.TransferName) bool {
		return name.Kind != kind || table != "" && name.Table != table || !wanted(name)
	})
	ids := slices.SortedFunc(maps.Keys(byID), func(a, b string) int { return cmp.Compare(b, a) })
	list := &wire.TransferList{Transfers: make([]*wire.Transfer, min(len(ids), limit)), More: len(ids) > limit}
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i := range list.Transfers {
		reads.Go(func() (err error) {
			list.Transfers[i], err = ts.find(ctx, byID[ids[i]], underWay[ids[i]])
			return err
		})
	}
	return list, reads.Wait()
}
