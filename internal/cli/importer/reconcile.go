package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/sys/wait"
)

const (
	// soonestSurvey is the least gap between two surveys of a table whose writes are slow.
	soonestSurvey = 5 * time.Second
	// longPress is for how long a small table's writes may be slow before it gets a large one's budget.
	longPress = 10 * time.Second
)

// A reconciler keeps a followed table's settings equal to its source's. It remembers no change, but compares the two
// descriptions each time. No comparison waits for the stream or for a backfill, since those may be waiting for a setting.
type reconciler struct {
	*destination // whose plan and description it guards while the stream runs
	settings     sync.Mutex

	scanFill, pressFill     int64                // the write budgets that a scan and a backlog have asked for, or zero
	firstPressed, pressedAt time.Time            // of the slow writes behind pressFill
	lacking                 map[string]time.Time // since when each of the source's indexes has been missing, by its definition
	named                   []string             // what the table is without, as far as the operator has been told
}

// keepSettings runs beside the stream. It returns only with an error that ends the following.
func (t *follower) keepSettings(ctx context.Context) error {
	surveys, hurry := make(chan surveyed), make(chan struct{}, 1)
	ctx, cancel := context.WithCancel(ctx)
	var surveyor sync.WaitGroup
	defer surveyor.Wait()
	defer cancel()
	surveyor.Go(func() { t.keepSurveying(ctx, hurry, surveys) })
	for again := (<-chan time.Time)(nil); ; {
		var first func() error
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-again:
		case <-t.pressed:
			wait.Wake(hurry)
			first = t.notePress
		case s := <-surveys:
			if err := cmp.Or(t.saveShared(), t.claim.check(ctx, time.Now())); err != nil {
				return err
			}
			first = func() error { return t.adopt(s) }
		}
		// The items matter more than the settings, and the stream tells of a source that is gone. So a failure is only named.
		if done, err := t.reconcile(ctx, first); done || err != nil {
			again = nil
		} else {
			again = time.After(longestPause)
		}
	}
}

type surveyed struct {
	plan *Plan
	err  error
}

func (t *follower) keepSurveying(ctx context.Context, hurry <-chan struct{}, surveys chan<- surveyed) {
	every := t.job.SurveyEvery
	for {
		select {
		case <-ctx.Done():
			return
		case <-hurry:
		case <-time.After(every/2 + rand.N(every/3)):
		}
		p, err := t.survey(ctx)
		select {
		case surveys <- surveyed{p, err}:
			wait.For(ctx, min(soonestSurvey, every/12))
		case <-ctx.Done():
		}
	}
}

var errSourceGone = errors.New(`it has been deleted at the source. This cluster's table is as it was then: open it with "heatsink promote", or delete it`)

func (t *follower) survey(ctx context.Context) (*Plan, error) {
	p, err := survey(ctx, t.job.source(), t.name)
	if client.IsType(err, "ResourceNotFoundException") || errors.Is(err, errDeleting) || err == nil && !t.isOf(p) {
		return nil, errSourceGone
	}
	return p, err
}

// isOf tells its source from a later table of the same name.
func (t *follower) isOf(p *Plan) bool { return t.job.identify(p) == t.job.identify(t.first) }

// adopt also ends the raise for a backlog that has been worked off.
func (t *follower) adopt(s surveyed) error {
	if through, _ := t.stream.progress(); through.After(t.pressedAt) {
		t.pressFill = 0
	}
	t.Plan = cmp.Or(s.plan, t.Plan)
	return s.err
}

// notePress raises the budget of a table whose writes are slow: at its source's own, a backlog might never shrink.
func (t *follower) notePress() error {
	if t.pressedAt = time.Now(); t.pressFill == 0 {
		t.firstPressed, t.pressFill = t.pressedAt, t.job.smallFill()
	}
	if 2*t.description.billing().Units[writes] > t.job.smallFill() || t.pressedAt.Sub(t.firstPressed) > longPress {
		t.pressFill = t.job.Budget
	}
	return nil
}

// converge waits until the table has caught up, and has its source's settings and indexes.
func (t *follower) converge(ctx context.Context) error {
	first := func() error { t.scanFill, t.pressFill = 0, 0; return nil }
	for pause := firstPause; ; pause, first = min(2*pause, longestPause), nil {
		if err := t.stream.await(ctx); err != nil {
			return err
		} else if done, err := t.reconcile(ctx, first); done || err != nil {
			return err
		}
		wait.For(ctx, pause)
	}
}

// reconcile makes one comparison, after any first step under the same lock. It reports whether no index is still to come.
func (t *follower) reconcile(ctx context.Context, first func() error) (done bool, err error) {
	t.settings.Lock()
	defer t.settings.Unlock()
	if t.rejected = nil; first != nil {
		err = first()
	}
	var scanned bool
	t.locked(func() { scanned = t.saved.Pass == compared })
	through, _ := t.stream.progress()
	if !scanned {
		through = time.Time{}
	}
	done, failure := t.apply(ctx, through)
	lost := slices.Concat(t.Lost, t.rejected)
	if err = cmp.Or(err, failure); err != nil && ctx.Err() == nil {
		lost = append(lost, fmt.Sprintf("some of its settings (%v)", err))
	}
	for _, what := range lost {
		if !slices.Contains(t.named, what) {
			t.job.note(t.name, "it is WITHOUT "+what)
		}
	}
	t.named = lost
	return done, err
}

// apply takes the time up to which the table has every item of its source's.
func (r *reconciler) apply(ctx context.Context, through time.Time) (done bool, err error) {
	if err := r.refresh(ctx); err != nil {
		return false, err
	}
	filling := r.table.isChangingIndexes() // one that is done by the end of this comparison still lacks its own budgets
	// One that fails doesn't hold up the others.
	err = errors.Join(r.dropIndexes(ctx), r.followBudgets(ctx), r.addTags(ctx), r.dropTags(ctx), r.protect(ctx), r.startExpiry(ctx))
	done, failure := r.beginIndex(ctx, through)
	return done && !filling, errors.Join(err, failure)
}

// dropIndexes deletes those that the source lacks.
func (r *reconciler) dropIndexes(ctx context.Context) error {
	for _, g := range r.table.GlobalSecondaryIndexes {
		if r.description.globalIndex(g.IndexName) != nil {
			continue
		} else if err := r.removeIndex(ctx, g.IndexName); err != nil {
			return err
		}
	}
	return nil
}

// removeIndex returns once the name is free.
func (r *reconciler) removeIndex(ctx context.Context, name string) (err error) {
	for err = dropIndex(ctx, r.claim, r.Name, name); err == nil; wait.For(ctx, statusPoll) {
		if err = r.refresh(ctx); r.table.globalIndex(name) == nil {
			break
		}
	}
	return err
}

func (r *reconciler) followBudgets(ctx context.Context) error {
	if err := r.followMode(ctx); err != nil {
		return err
	}
	fill := max(r.scanFill, r.pressFill)
	r.fill = cmp.Or(fill, r.fill)
	err := r.budgets().follow(ctx, forFilling(fill))
	for _, g := range r.description.GlobalSecondaryIndexes {
		if here := r.table.globalIndex(g.IndexName); here != nil && here.IndexStatus == "ACTIVE" {
			err = errors.Join(err, r.indexBudgets(g, here.budgets).follow(ctx, units{writes: r.pressFill}))
		}
	}
	return err
}

// followMode changes the billing mode, which takes the indexes' budgets in the same call.
func (r *reconciler) followMode(ctx context.Context) error {
	wanted := r.description.billing()
	if wanted.OnDemand == r.table.billing().OnDemand {
		return nil
	}
	in := wanted.request(r.Name)
	var updates []object
	for _, g := range r.description.GlobalSecondaryIndexes {
		if here := r.table.globalIndex(g.IndexName); here != nil && here.IndexStatus != "DELETING" && !wanted.OnDemand {
			updates = append(updates, object{"Update": g.billing().throughput(object{"IndexName": g.IndexName})})
			in["GlobalSecondaryIndexUpdates"] = updates
		}
	}
	return r.change(ctx, "UpdateTable", in)
}

// beginIndex starts the backfill of one that the table lacks, or has in an old form, unless another is under way.
// Records from before the source had the index may not fit it, so they go first.
func (r *reconciler) beginIndex(ctx context.Context, through time.Time) (done bool, _ error) {
	before, waits := r.lacking, false
	r.lacking = map[string]time.Time{}
	for _, g := range r.description.GlobalSecondaryIndexes {
		if r.table.hasIndex(r.description, g) {
			continue
		}
		definition := fmt.Sprint(g.normal(), r.description.attributesOf(g.KeySchema))
		since, known := before[definition]
		r.lacking[definition] = cmp.Or(since, time.Now())
		if known && r.table.globalIndex(g.IndexName) != nil { // by the second comparison, the new one can usually follow at once
			if err := r.removeIndex(ctx, g.IndexName); err != nil {
				return false, err
			}
		}
		if !known || !through.After(since) || r.table.isChangingIndexes() {
			waits = true
		} else if err := r.unlessRejected(r.changeIndex(ctx, g, "Create", g.creation(r.backfillBudgets(g))), fmt.Sprintf("the index %q", g.IndexName)); err != nil {
			return false, err
		} else if r.table.globalIndex(g.IndexName) != nil {
			waits = true // for its own budgets
		}
	}
	return !waits && !r.table.isChangingIndexes(), nil
}

func (d description) isChangingIndexes() bool {
	return slices.ContainsFunc(d.GlobalSecondaryIndexes, func(g globalIndex) bool { return g.IndexStatus == "CREATING" || g.IndexStatus == "DELETING" })
}
