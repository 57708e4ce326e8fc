package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
)

// A follower keeps one table equal to its source. The stream is applied from before the first scan, since that may outlast its records.
type follower struct {
	job *Follow
	reconciler
	name   string
	first  *Plan // as the run found the source. The reconciler's is replaced
	schema item.Schema
	stream *stream

	closedBy string // the value of the source's wire.ClosedTag

	mu      sync.Mutex // for the checkpoint
	saving  sync.Mutex
	asked   atomic.Int64 // counts the calls of saveShared
	covered int64        // those that the file is as new as

	pressed chan struct{} // a write has been slow
	mended  atomic.Int64
	ready   atomic.Bool
}

func (f *Follow) of(p *Plan) *follower {
	return &follower{job: f, name: p.Name, first: p, closedBy: p.closedBy, pressed: make(chan struct{}, 1), reconciler: reconciler{destination: &destination{
		Plan: p, to: insistentTarget{f.To, &f.Refusals}, digest: "stream-" + f.identify(p), follows: true,
		// Each run has a file of its own, or one that woke from a pause could put the next one's back.
		checkpointPath: func(tableID, run string) string {
			return filepath.Join(f.Checkpoints, url.PathEscape(tableID+strings.Replace(run, wire.ImportRunTag, ".", 1))+".json")
		},
	}}}
}

// Followable returns what keeps the source's stream from being followed, if anything.
func (p *Plan) Followable() error {
	switch s := p.description.StreamSpecification; {
	case !s.StreamEnabled || p.description.LatestStreamArn == "":
		return fmt.Errorf("it has no stream at the source, or that has been disabled. Enable one there: "+
			"aws dynamodb update-table --table-name %s --stream-specification StreamEnabled=true,StreamViewType=NEW_IMAGE", p.Name)
	case s.StreamViewType != "NEW_IMAGE" && s.StreamViewType != "NEW_AND_OLD_IMAGES":
		return fmt.Errorf("its stream at the source shows %s, and must show NEW_IMAGE or NEW_AND_OLD_IMAGES", s.StreamViewType)
	}
	return nil
}

// prepare finds whatever forbids following the table. It changes nothing, but that a standby whose stream has ended is no longer ready.
func (t *follower) prepare(ctx context.Context) error {
	if err := t.find(ctx); err != nil {
		return err
	} else if t.stage == ended {
		return errors.New("it has been cut over already. To follow it again, delete it in this cluster")
	}
	_, err := t.checkpointOf(withPrefix(t.marks, wire.ImportRunTag))
	unfit := t.Followable()
	if unfit != nil && t.marks[wire.StandbyTag] == wire.StandbyReady {
		unfit = errors.Join(unfit, (&claim{to: t.to, arn: t.table.TableArn}).tag(ctx, wire.StandbyTag, wire.StandbyStale))
	}
	return cmp.Or(unfit, err)
}

// claimTable leaves the table this run's, and the stream ready to run.
func (t *follower) claimTable(ctx context.Context) error {
	table, err := t.build()
	if err != nil {
		return err
	}
	t.schema = wire.SchemaOf(table)
	fresh := t.stage == absent
	if err := t.create(ctx); err != nil {
		return err
	} else if err := t.takeOver(ctx, t.job.smallFill(), t.job.Budget); err != nil {
		return err
	}
	for _, run := range t.claim.earlier {
		_ = os.Remove(t.checkpointPath(t.table.TableID, run)) // it may be on another machine
	}
	s := &stream{
		from: t.job.source(), schema: t.schema, write: t.write, save: t.saveShared, pages: &pages{open: map[*page]bool{}},
		count: func(n int) { t.job.Records.Add(int64(n)) }, relist: make(chan struct{}, 1), heatsinks: t.heatsinks,
		mu: &t.mu, saved: t.saved.Stream, written: lastWrite{applied: time.Now()},
	}
	missed := t.gapIn(t.saved)
	switch {
	case missed != nil && !t.job.Verify:
		return missed
	case missed != nil || s.saved == nil:
		if s.saved == nil && t.marks[wire.StandbyTag] != "" {
			t.job.note(t.name, fmt.Sprintf("%s has no checkpoint of its last run, so every item is being compared", t.job.Checkpoints))
		}
		if err := t.markStale(ctx); err != nil {
			return err
		}
		s.saved = &position{ARN: t.description.LatestStreamArn}
		if err := s.begin(ctx); err != nil {
			return err
		}
		if t.saved.Stream, t.saved.Cursors, t.saved.Pass = s.saved, nil, checking; fresh {
			t.saved.Pass = copying
		}
	case t.job.Verify && t.saved.Pass != copying: // what an earlier run has compared may differ by now
		t.saved.Pass, t.saved.Cursors = checking, nil
	}
	t.job.locked(func() { t.stream = s })
	return t.saveShared()
}

// gapIn returns why the stream can't be followed from a checkpoint, as far as is known.
func (t *follower) gapIn(saved checkpoint) error {
	switch at := saved.Stream; {
	case at == nil:
		return nil
	case at.Gap != "":
		return gap{errors.New(at.Gap)}
	case at.ARN != cmp.Or(t.description.LatestStreamArn, at.ARN):
		return gap{errors.New("its stream has been replaced by another, and the changes between them are in neither")}
	}
	return nil
}

func (t *follower) markStale(ctx context.Context) error {
	if t.ready.Store(false); t.marks[wire.StandbyTag] != wire.StandbyReady {
		return nil
	}
	return t.mark(ctx, wire.StandbyStale)
}

func (t *follower) mark(ctx context.Context, value string) error {
	if t.marks[wire.StandbyTag] == value {
		return nil
	} else if err := t.claim.check(ctx, time.Now()); err != nil {
		return err
	}
	t.marks = map[string]string{wire.StandbyTag: value}
	return t.claim.tag(ctx, wire.StandbyTag, value)
}

var errStreamEnded = errors.New("its stream has been disabled, so later changes can't be followed. " +
	"To go on, enable a new one and add --verify. To move in, stop its writers and add --cutover")

// follow returns only with an error.
func (t *follower) follow(ctx context.Context) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return cmp.Or(t.stream.run(ctx), errStreamEnded) })
	both.Go(func() error { return t.keepSettings(ctx) })
	both.Go(func() error { return t.becomeReady(ctx) })
	return both.Wait()
}

func (t *follower) becomeReady(ctx context.Context) error {
	t.ready.Store(t.marks[wire.StandbyTag] == wire.StandbyReady)
	news := "ready"
	if t.saved.Pass != compared {
		mended, err := t.compare(ctx)
		if err != nil {
			return err
		}
		news = fmt.Sprintf("ready, and verified: %d items differed from the source's, and were mended", mended)
	}
	if err := t.converge(ctx); err != nil {
		return err
	} else if err := t.mark(ctx, wire.StandbyReady); err != nil {
		return err
	}
	t.ready.Store(true)
	if err := t.first.CanBeCutOver(); err != nil {
		news += ", but only as a standby: " + err.Error()
	}
	t.job.note(t.name, news)
	return nil
}

// explain takes the error that has stopped the table. It records for later runs, and for promote, that the table is no longer ready, and any gap.
func (t *follower) explain(ctx context.Context, err error) error {
	if err == nil || t.claim == nil || ctx.Err() != nil {
		return err
	} else if explained := t.claim.explain(ctx, err); explained != err || !t.claim.held || errors.Is(err, errTakenOver) || errors.Is(err, errRemade) {
		return explained
	}
	missed, isGap := errors.AsType[gap](err)
	if !isGap && err != errStreamEnded {
		return errors.Join(err, t.markStale(ctx))
	}
	if isGap && t.saved.Stream != nil {
		t.locked(func() { t.saved.Stream.Gap = missed.Error() })
		err = adviseVerifying(err)
	}
	recorded := errors.Join(t.saveShared(), t.markStale(ctx))
	asking, cancel := context.WithTimeout(ctx, firstContact)
	defer cancel()
	if _, failure := t.survey(asking); failure == errSourceGone {
		err = errSourceGone
	}
	return errors.Join(err, recorded)
}

func adviseVerifying(missed error) error {
	return fmt.Errorf("the source: %w. The table can't be followed any further. Run this again with --verify, which makes every item equal to the source's", missed)
}

func (t *follower) locked(do func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	do()
}

// saveShared is save while the stream runs. Callers that wait together share one write of the file.
func (t *follower) saveShared() (err error) {
	turn := t.asked.Add(1)
	t.saving.Lock()
	defer t.saving.Unlock()
	if t.covered >= turn {
		return nil
	}
	var data []byte
	latest := t.asked.Load()
	t.locked(func() {
		if t.stream != nil {
			t.stream.throughLocked()
		}
		data, _ = json.Marshal(t.saved)
	})
	if err = secrets.WriteFile(t.checkpointPath(t.saved.TableID, t.saved.Run), data); err == nil {
		t.covered = latest
	}
	return err
}
