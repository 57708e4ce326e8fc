package importer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/secrets"
	"heatsink/internal/sys/wait"
)

// A follower keeps one table equal to its source. The stream is applied from before the first scan, since that may outlast its records.
type follower struct {
	job *Follow
	*destination
	name   string // for the stream's goroutines, since the plan is replaced
	schema item.Schema
	stream *stream

	mu      sync.Mutex // for the checkpoint
	saving  sync.Mutex
	asked   atomic.Int64 // counts the calls of saveShared
	covered int64        // those that the file is as new as

	pressed chan struct{} // a write has been slow
	mended  atomic.Int64
	ready   atomic.Bool
}

func (f *Follow) of(p *Plan) *follower {
	return &follower{job: f, name: p.Name, pressed: make(chan struct{}, 1), destination: &destination{
		Plan: p, to: insistentTarget{f.To, &f.Refusals}, digest: "stream-" + f.identify(p), follows: true,
		// Each run has a file of its own, or one that woke from a pause could put the next one's back.
		checkpointPath: func(tableID, run string) string {
			return filepath.Join(f.Checkpoints, url.PathEscape(tableID+strings.Replace(run, wire.ImportRunTag, ".", 1))+".json")
		},
	}}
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

// prepare finds whatever forbids following the table, and changes nothing.
func (t *follower) prepare(ctx context.Context) error {
	if err := t.find(ctx); err != nil {
		return err
	} else if t.stage == ended {
		return errors.New("it has been cut over already. To follow it again, delete it in this cluster")
	}
	_, err := t.checkpointOf(withPrefix(t.marks, wire.ImportRunTag))
	return cmp.Or(t.Followable(), err)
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
	both.Go(func() error {
		if err := t.becomeReady(ctx); err != nil {
			return err
		}
		for {
			// The items matter more than the settings, and the stream tells of a source that is gone.
			t.noteRejected(t.catchUp(ctx, t.job.SurveyEvery/2+rand.N(t.job.SurveyEvery/2)))
			if err := cmp.Or(ctx.Err(), t.saveShared(), t.claim.check(ctx, time.Now())); err != nil {
				return err
			}
		}
	})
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
	if err := t.catchUp(ctx, 0); err != nil {
		return err
	} else if err := t.mark(ctx, wire.StandbyReady); err != nil {
		return err
	}
	t.ready.Store(true)
	if err := t.CanBeCutOver(); err != nil {
		news += ", but only as a standby: " + err.Error()
	}
	t.job.note(t.name, news)
	return nil
}

// catchUp lets some time pass, waits for the stream, and gives the table its source's settings.
// Until then it raises the budget of a table whose writes are slow: at its source's own, a backlog might never shrink.
func (t *follower) catchUp(ctx context.Context, after time.Duration) error {
	caughtUp := make(chan error, 1)
	go func() {
		wait.For(ctx, after)
		caughtUp <- t.stream.await(ctx)
	}()
	for {
		select {
		case <-t.pressed:
			if own := t.description.billing().Units[writes]; 2*own > t.job.smallFill() {
				t.noteRejected(t.raise(ctx, t.job.Budget))
			} else if own != noLimit { // or else it has the cluster's default, which is likely more than either
				t.noteRejected(t.raise(ctx, t.job.smallFill()))
			}
		case err := <-caughtUp:
			if err == nil && after > 0 {
				err = t.surveyAgain(ctx)
			}
			if err == nil {
				err = t.equip(ctx)
			}
			t.noteRejected(nil)
			return err
		}
	}
}

func (t *follower) noteRejected(err error) {
	if err != nil && !errors.Is(err, context.Canceled) {
		t.rejected = append(t.rejected, fmt.Sprintf("some of its settings (%v)", err))
	}
	if lost := slices.Compact(t.rejected); len(lost) > 0 {
		t.job.note(t.name, "it is WITHOUT "+strings.Join(lost, ", or "))
	}
	t.rejected = nil
}

var errSourceGone = errors.New(`it has been deleted at the source. This cluster's table is as it was then: open it with "heatsink promote", or delete it`)

// surveyAgain brings the plan up to date.
func (t *follower) surveyAgain(ctx context.Context) error {
	p, err := survey(ctx, t.job.source(), t.name)
	if client.IsType(err, "ResourceNotFoundException") || errors.Is(err, errDeleting) || err == nil && t.job.identify(p) != t.job.identify(t.Plan) {
		return errSourceGone
	} else if err == nil {
		t.Plan = p
	}
	return err
}

// explain takes the error that has stopped the table, and records a gap for later runs.
func (t *follower) explain(ctx context.Context, err error) error {
	if err == nil || t.claim == nil || ctx.Err() != nil {
		return err
	}
	missed, isGap := errors.AsType[gap](err)
	if explained := t.claim.explain(ctx, err); explained != err || !isGap && err != errStreamEnded {
		return explained
	}
	if isGap && t.saved.Stream != nil {
		t.locked(func() { t.saved.Stream.Gap = missed.Error() })
		err = adviseVerifying(err)
	}
	recorded := errors.Join(t.saveShared(), t.markStale(ctx))
	asking, cancel := context.WithTimeout(ctx, firstContact)
	defer cancel()
	if t.surveyAgain(asking) == errSourceGone {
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
