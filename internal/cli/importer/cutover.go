package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/router/dynamo/request"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// quietFor is how long no table may have been written to before a cutover goes on.
const quietFor = wire.OpeningQuiet

// lastWriteAge is how old a source's last write must be when its copy opens. The opening is dated early, and a writer's clock may be a second fast.
const lastWriteAge = wire.OpeningQuiet + time.Second

var errStillWritten = errors.New("it is still being written to at the source, so nothing has been opened. Stop every writer, and run this again")

// Cutover ends the following of tables whose writers have stopped, and opens them to applications. It opens none until all have caught up.
//
// Nothing that an open shard says proves that it has no more records. So the source's streams are disabled, and read to their ends.
func (f *Follow) Cutover(ctx context.Context, plans []*Plan) error {
	names, tables, err := f.prepareCutover(ctx, plans)
	if err != nil {
		return err
	}
	each := func(step func(*follower) error) error {
		return eachTable(names, changesAtOnce, func(i int) error { return tables[i].explain(ctx, step(tables[i])) })
	}
	tables, names = slices.DeleteFunc(tables, func(t *follower) bool { return t.stage == ended }), nil
	for _, t := range tables {
		names = append(names, t.name)
	}
	if err := each(func(t *follower) error { return t.claimTable(ctx) }); err != nil {
		return err
	}
	if err := f.finishItems(ctx, names, tables); err != nil {
		return err
	} else if err := each(func(t *follower) error { return t.takeLastSettings(ctx) }); err != nil {
		return err
	}
	return each(func(t *follower) error {
		_, written := t.stream.progress()
		t.lastWritten = later(t.lastWritten, written.applied)
		t.saved.Stream, t.saved.ClosedBy = nil, t.closedBy
		if err := t.end(ctx); err != nil {
			return err
		}
		return os.Remove(t.checkpointPath(t.table.TableID, t.claim.run))
	})
}

// finishItems leaves each table with its source's last items. Meanwhile their budgets are raised as they need.
func (f *Follow) finishItems(ctx context.Context, names []string, tables []*follower) error {
	keeping, stop := context.WithCancel(ctx)
	var keepers sync.WaitGroup
	defer keepers.Wait()
	defer stop()
	for _, t := range tables {
		keepers.Go(func() { _ = t.keepSettings(keeping) }) // the table's next step meets the same error
	}
	unseen, err := f.drain(ctx, names, tables)
	if err != nil {
		return err
	}
	return eachTable(names, changesAtOnce, func(i int) error {
		if !unseen[i] && tables[i].saved.Pass == compared {
			return nil
		}
		return tables[i].explain(ctx, tables[i].compareStopped(ctx))
	})
}

// CheckCutover returns what would keep a cutover from beginning. It changes nothing.
func (f *Follow) CheckCutover(ctx context.Context, plans []*Plan) error {
	_, _, err := f.prepareCutover(ctx, plans)
	return err
}

func (f *Follow) prepareCutover(ctx context.Context, plans []*Plan) ([]string, []*follower, error) {
	names, tables, err := f.enlist(plans)
	if err == nil {
		err = eachTable(names, changesAtOnce, func(i int) error { return tables[i].prepareCutover(ctx) })
	}
	return names, tables, err
}

// CanBeCutOver returns what about the source's table forbids that, if anything.
func (p *Plan) CanBeCutOver() error {
	if p.description.StreamSpecification.StreamEnabled && len(p.description.Replicas) > 0 {
		return errors.New("it is a global table, whose stream a cutover can't disable. Delete its replicas in other regions before you stop the writers")
	}
	return nil
}

// prepareCutover changes nothing, so a mistake leaves the run that is following as it is.
func (t *follower) prepareCutover(ctx context.Context) error {
	streaming := t.description.StreamSpecification.StreamEnabled
	if err := t.find(ctx); err != nil {
		return err
	} else if t.stage == ended && (streaming || t.closedBy != t.saved.ClosedBy) {
		return errors.New("it has been cut over already, but its source has been reopened, and later writes there are not here. " +
			"To move it again, delete it in this cluster and follow it anew. Otherwise name only the other tables")
	} else if t.stage == ended {
		t.job.note(t.name, "an earlier run has opened it, so no later write to its source is here")
		return nil
	}
	saved, err := t.checkpointOf(withPrefix(t.marks, wire.ImportRunTag))
	switch missed := t.gapIn(saved); {
	case err != nil:
		return err
	case t.marks[wire.StandbyTag] == "":
		return errors.New("it isn't ready: run this without --cutover until it is, with its writers going")
	case saved.Stream == nil:
		return fmt.Errorf("%s has no checkpoint of the run that has been following it, or it has been salvaged here. "+
			"Give that run's --checkpoint, or run this without --cutover until it is ready", t.job.Checkpoints)
	case missed != nil:
		return adviseVerifying(missed)
	case saved.Pass != compared && streaming: // without a stream, only a cutover can compare it
		return errors.New(`it is being verified: run this without --cutover until it says "ready, and verified"`)
	}
	if t.ready.Store(true); t.marks[wire.StandbyTag] != wire.StandbyReady {
		t.job.note(t.name, "it had stopped being followed, so it has more to catch up with")
	}
	return t.CanBeCutOver()
}

// drain applies the streams to their ends. It returns which had been disabled before, and so may have missed writes.
func (f *Follow) drain(ctx context.Context, names []string, tables []*follower) (unseen []bool, _ error) {
	unseen, failures := make([]bool, len(tables)), make([]error, len(tables))
	all, draining := errgroup.WithContext(ctx)
	for i, t := range tables {
		all.Go(func() error {
			if err := t.stream.run(draining); err != nil && draining.Err() == nil {
				failures[i] = err
			}
			return cmp.Or(failures[i], draining.Err())
		})
	}
	var quiet time.Time
	all.Go(func() error {
		if err := eachTable(names, changesAtOnce, func(i int) error { return tables[i].awaitSettings(draining) }); err != nil {
			return err
		}
		f.awaitQuiet(draining, tables)
		if err := eachTable(names, changesAtOnce, func(i int) error { return tables[i].closeSource(draining) }); err != nil {
			return err
		}
		if quiet = f.awaitQuiet(draining, tables); draining.Err() != nil {
			return draining.Err()
		}
		return eachTable(names, changesAtOnce, func(i int) (err error) {
			unseen[i], err = tables[i].disableStream(draining)
			return err
		})
	})
	err := all.Wait()
	return unseen, cmp.Or(eachTable(names, changesAtOnce, func(i int) error {
		if _, written := tables[i].stream.progress(); err == nil && !tables[i].sealed() && written.applied.After(quiet) && written.dated.After(quiet.Add(-quietFor)) {
			return errStillWritten
		}
		return tables[i].explain(ctx, failures[i])
	}), err)
}

// awaitSettings comes before the source is changed. A table that is yet to be compared gets its indexes after that.
func (t *follower) awaitSettings(ctx context.Context) error {
	if t.saved.Pass != compared {
		return nil
	}
	return t.converge(ctx)
}

// takeLastSettings is for a table that has its last items, and whose settings nothing else is changing.
func (t *follower) takeLastSettings(ctx context.Context) error {
	p, err := t.survey(ctx)
	if err != nil {
		return err
	}
	t.Plan = p
	return t.converge(ctx)
}

// awaitQuiet keeps a cutover from ending the streams of tables that are plainly in use. It returns when it last looked.
func (f *Follow) awaitQuiet(ctx context.Context, tables []*follower) time.Time {
	for began := time.Now(); wait.For(ctx, firstPause); {
		now := time.Now()
		busy := slices.IndexFunc(tables, func(t *follower) bool {
			through, written := t.stream.progress()
			return through.Sub(written.applied) < quietFor
		})
		if busy < 0 {
			return now
		} else if time.Since(began) > 2*quietFor {
			f.note(tables[busy].name, "waiting, since it is behind, or still being written to at the source")
		}
	}
	return time.Time{}
}

// closeSource has a source that is Heatsink's refuse all further writes, so that a writer which was overlooked loses none.
func (t *follower) closeSource(ctx context.Context) error {
	if !t.first.heatsinks || t.sealed() {
		return nil
	}
	value := rand.Text()
	var closed description
	err := call(ctx, t.job.source(), "TagResource", object{"ResourceArn": t.first.description.TableArn, "Tags": []request.Tag{{Key: wire.ClosedTag, Value: &value}}}, new(object))
	if err == nil {
		t.closedBy = value
		t.job.note(t.name, "the source's table now refuses writes, for as long as it has the tag "+wire.ClosedTag)
		closed, err = awaitActive(ctx, t.job.source(), t.name)
	}
	if err != nil {
		return fmt.Errorf("closing it to writes at the source: %w", err)
	} else if !t.isStreaming(closed) {
		return nil
	}
	t.locked(func() { t.saved.Stream.ClosedBy = value })
	return t.saveShared()
}

// isStreaming goes by the table's description, since a router that can't reach control answers DescribeStream from memory.
func (t *follower) isStreaming(source description) bool {
	return source.StreamSpecification.StreamEnabled && source.LatestStreamArn == t.saved.Stream.ARN
}

// sealed reports whether the source has taken no write that isn't in its stream, and can take none.
func (t *follower) sealed() bool { return t.closedBy != "" && t.closedBy == t.saved.Stream.ClosedBy }

// disableStream reports whether that had been done already, while the source could be written to.
func (t *follower) disableStream(ctx context.Context) (unseen bool, _ error) {
	for first := true; ; first = false {
		if source, err := describe(ctx, t.job.source(), t.name); err != nil || !t.isStreaming(source) {
			return first && !t.sealed(), err
		}
		err := call(ctx, t.job.source(), "UpdateTable", object{"TableName": t.name, "StreamSpecification": object{"StreamEnabled": false}}, new(object))
		// Another change may be under way, or an attempt whose answer was lost may have made this one.
		if !client.IsType(err, "ResourceInUseException") && !(first && client.IsType(err, "ValidationException")) {
			if err != nil {
				err = fmt.Errorf("disabling its stream at the source: %w", err)
			}
			return false, err
		}
		wait.For(ctx, soonestListing)
	}
}

// compareStopped is for a table whose stream had ended before this run saw its writers stop. Only its items can show that it has caught up.
func (t *follower) compareStopped(ctx context.Context) error {
	t.job.note(t.name, "its stream had been disabled already, so every item is being compared")
	for range 2 {
		t.locked(func() { t.saved.Pass, t.saved.Cursors = checking, nil })
		t.lastWritten = time.Now()
		if mended, err := t.compare(ctx); err != nil || mended == 0 {
			return err
		}
	}
	return errStillWritten
}

// Promote opens standbys as they are, without their source. With no names it takes every table that is being imported.
// One that was restored to a time stays closed, unless the caller has checked it. It reports each that it has opened, one at a time, and whether that is known to have missed changes.
func Promote(ctx context.Context, target Target, names []string, checked bool, opened func(table string, stale bool)) (err error) {
	to, named := insistentTarget{target, new(atomic.Int64)}, len(names) > 0
	if !named {
		if names, err = listTables(ctx, to); err != nil {
			return err
		}
	}
	var reporting sync.Mutex
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	return eachTable(names, changesAtOnce, func(i int) error {
		table, err := describe(ctx, to, names[i])
		if err != nil {
			return err
		}
		tags, err := listTags(ctx, to, table.TableArn)
		switch importing := len(withPrefix(tags, wire.ImportSourceTag)) > 0; {
		case err != nil || !importing && !named:
			return err
		case !importing:
			return errors.New("it isn't a standby, or has been opened already")
		case tags[wire.StandbyTag] == "":
			return errors.New("its import has never been complete, so it lacks items, and stays closed")
		case tags[wire.StandbyTag] == wire.StandbyRestored && !checked:
			return errors.New("it was restored to a time, at which its first copy may have been unfinished, so it stays closed. " +
				"If you know that it was ready then, name it and add --was-ready")
		}
		own := slices.DeleteFunc(slices.Sorted(maps.Keys(tags)), func(key string) bool { return !wire.IsImportTag(key) })
		if err := call(ctx, to, "UntagResource", object{"ResourceArn": table.TableArn, "TagKeys": own}, nil); err != nil {
			return err
		} else if _, err := awaitActive(ctx, to, names[i]); err != nil {
			return err
		}
		reporting.Lock()
		defer reporting.Unlock()
		opened(names[i], tags[wire.StandbyTag] != wire.StandbyReady)
		return nil
	})
}
