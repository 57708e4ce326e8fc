package control

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/control/backups"
	"heatsink/internal/control/catalog"
	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/control/usage"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
	"heatsink/internal/sys/wait"
)

// longestTick is the most that the controller's time advances at once. After a longer gap it
// was this process that stood still, and the nodes must not all be taken for dead.
const longestTick = 500 * time.Millisecond

// A commit is a round among the control processes, even if it only proves the term for those who waited.
// So that a few hundred calls a second don't each have one to themselves, it is followed by
// a rest: restForEach of its callers, up to longestRest. A lone caller hardly notices.
const restForEach, longestRest = 5 * time.Millisecond, 20 * time.Millisecond

// Watchers that have nothing to hear are all answered together, this often, so that they share one commit.
const idleAnswerEvery = client.WatchHold - 2*watchGap

// A leader is the elected process, for one term. Calls take turns on the controller, and then wait
// for the next commit, which carries all their changes together and proves that the term lasts.
type leader struct {
	ctx         context.Context // ends with the term
	term        *catalog.Term
	sender      *sender
	backups     *backups.Manager
	sets        *backups.Sets
	shipper     *backups.Shipper
	ledger      atomic.Pointer[usage.Ledger] // nil until the level allows one
	maps        *mapsSnapshots
	status      shared[*wire.ClusterStatus]
	metrics     *metrics
	level       *level.Gate // the process's, which hears of a level only once that is committed
	wake        chan struct{}
	surveys     chan struct{} // a semaphore
	fullReports *fullReports
	// listens is set once the first plan has been followed. No node is heard before then, so the controller's time stands still.
	listens atomic.Bool

	mu             sync.Mutex
	controller     *controller.Controller
	now            time.Duration
	lastTick       time.Time
	committed      chan struct{} // closed by the next commit; nil if nobody waits
	callers        int           // who wait for it
	changed        chan struct{} // closed when the controller's cursor has moved, and every idleAnswerEvery
	nextIdleAnswer time.Duration
	settling       map[uint64]chan struct{} // closed when that table settles
	lost           []uint64                 // as committed
	planned        chan struct{}            // closed once the plan that is being made has been followed; nil if none is
}

// with gives f sole use of the controller. What it learns there may not be committed yet.
func (l *leader) with(f func(s *controller.Controller, now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for planned := l.planned; planned != nil; planned = l.planned {
		l.mu.Unlock()
		<-planned
		l.mu.Lock()
	}
	f(l.controller, l.tick())
}

// besidePlan is like with, but doesn't wait for a plan. So f may call only what a [controller.Plan] allows.
func (l *leader) besidePlan(f func(s *controller.Controller, now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(l.controller, l.tick())
}

// unlessGone gives f a turn on the controller, but drops it if its caller has given up by then. Such callers try again, and would keep control behind for good.
func (l *leader) unlessGone(ctx context.Context, turn func(func(*controller.Controller, time.Duration)), f func(*controller.Controller, time.Duration)) (err error) {
	turn(func(s *controller.Controller, now time.Duration) {
		if ctx.Err() != nil {
			l.metrics.dropped.Inc()
			err = errDeposed
			return
		}
		f(s, now)
	})
	return err
}

func (l *leader) tick() (now time.Duration) {
	if !l.listens.Load() {
		return 0
	}
	tick := time.Now()
	l.now, l.lastTick = l.now+min(tick.Sub(l.lastTick), longestTick), tick
	return l.now
}

// A plan is a controller.Plan, or what a test puts in its place.
type plan interface {
	Make()
	Follow(now time.Duration)
}

// beginPlan follows a Flush, in the same hold of the lock. Nothing can change until the plan is made, so the commits meanwhile need no Flush.
func (l *leader) beginPlan(p plan) {
	l.planned = make(chan struct{})
	go func() {
		p.Make()
		l.besidePlan(func(_ *controller.Controller, now time.Duration) {
			p.Follow(now)
			close(l.planned)
			l.planned, l.lastTick = nil, time.Now()
			l.listens.Store(true)
		})
		l.nudge()
	}()
}

func (l *leader) nudge() { wait.Wake(l.wake) }

// decide returns f's answer once everything that it rests on is committed. A client's change must also have reached the nodes.
func decide[T any](ctx context.Context, l *leader, f func(*controller.Controller, time.Duration) (T, error)) (none T, _ error) {
	var receipt func() error
	answer, err := decideIn(ctx, l, l.with, func(s *controller.Controller, now time.Duration) (T, error) {
		defer func() { receipt = s.Escrow.TakeReceipt() }()
		return f(s, now)
	})
	if receipt != nil && err != errDeposed {
		if err := l.pass(ctx, receipt); err != nil {
			return none, err
		}
	}
	return answer, err
}

// pass gives a check of the controller a moment to pass, and returns its last result.
func (l *leader) pass(ctx context.Context, check func() error) (err error) {
	l.poll(ctx, settleWait, func(*controller.Controller) bool { err = check(); return err == nil })
	return err
}

// awaitCatchUp fails if the catalog may be an old copy for more than a moment longer. It waits for no plan unless it may be one.
func (l *leader) awaitCatchUp(ctx context.Context) (err error) {
	l.besidePlan(func(s *controller.Controller, _ time.Duration) { err = s.Escrow.CheckCaughtUp() })
	if err == nil {
		return nil
	}
	return l.pass(ctx, l.controller.Escrow.CheckCaughtUp)
}

// decideIn waits only for the commit, and takes the way to get at the controller.
func decideIn[T any](ctx context.Context, l *leader, turn func(func(*controller.Controller, time.Duration)), f func(*controller.Controller, time.Duration) (T, error)) (answer T, err error) {
	var committed chan struct{}
	dropped := l.unlessGone(ctx, turn, func(s *controller.Controller, now time.Duration) {
		if answer, err = f(s, now); l.committed == nil {
			l.committed = make(chan struct{})
		}
		committed = l.committed
		l.callers++
	})
	if dropped != nil {
		return answer, dropped
	}
	l.nudge()
	select {
	case <-committed:
		return answer, err
	case <-l.ctx.Done():
	case <-ctx.Done():
	}
	var none T
	return none, errDeposed
}

// decide is for those whose answers are their own variables.
func (l *leader) decide(ctx context.Context, f func(*controller.Controller, time.Duration) error) error {
	_, err := decide(ctx, l, func(s *controller.Controller, now time.Duration) (any, error) { return nil, f(s, now) })
	return err
}

// await waits for an event, but not for long, and not beyond the call or the term.
func (l *leader) await(ctx context.Context, event <-chan struct{}, limit time.Duration) {
	select {
	case <-event:
	case <-time.After(limit):
	case <-ctx.Done():
	case <-l.ctx.Done():
	}
}

// poll is await for a state of the controller that is seldom waited for, and so has no event. It reports whether that came.
func (l *leader) poll(ctx context.Context, limit time.Duration, reached func(*controller.Controller) bool) (ok bool) {
	for end := time.Now().Add(limit); ; l.await(ctx, nil, longestRest) {
		l.with(func(s *controller.Controller, _ time.Duration) { ok = reached(s) })
		if ok || time.Now().After(end) || ctx.Err() != nil || l.ctx.Err() != nil {
			return ok
		}
	}
}

// run commits and sends what the controller has decided, until the term ends. It calls serve as soon as others may use the controller.
func (l *leader) run(commit func(context.Context, map[string][]byte) error, serve func()) error {
	serve = sync.OnceFunc(serve)
	ticker := time.NewTicker(controller.RetryEvery)
	defer ticker.Stop()
	for cursor := uint64(0); ; {
		var out controller.Output
		var lost []uint64
		var waiting []chan struct{}
		var rest time.Duration
		l.besidePlan(func(s *controller.Controller, now time.Duration) {
			if out.Level, lost = l.level.Level(), l.lost; l.planned == nil {
				out, lost = s.Flush(now), s.Lost()
			}
			if out.Plan != nil {
				l.beginPlan(out.Plan)
			}
			rest = l.restAfter(out)
			waiting = l.takeWaiting(out.Settled, cursor != s.Cursor())
			cursor = s.Cursor()
		})
		serve()
		if err := level.Supported(out.Level); err != nil {
			return err
		}
		if len(out.Records)+len(out.Commands)+len(waiting) > 0 {
			if err := commit(l.ctx, out.Records); err != nil {
				return err
			}
			l.metrics.records.Add(float64(len(out.Records)))
			l.metrics.commands.Add(float64(len(out.Commands)))
		}
		l.besidePlan(func(*controller.Controller, time.Duration) { l.lost = lost })
		l.level.Join(out.Cluster)
		_ = l.level.Raise(out.Level) // it is supported
		l.sender.dispatch(out.Commands)
		if out.JobsChanged {
			l.backups.Wake()
			l.shipper.Wake()
		}
		for _, event := range waiting {
			close(event)
		}
		if rest > 0 {
			l.await(l.ctx, nil, rest)
		}
		select {
		case <-l.wake:
		case <-ticker.C:
		case <-l.ctx.Done():
			return l.ctx.Err()
		}
	}
}

// restAfter returns the rest that is to follow the coming commit.
func (l *leader) restAfter(out controller.Output) time.Duration {
	switch {
	case len(out.Records)+len(out.Commands) == 0:
		return min(time.Duration(l.callers)*restForEach, longestRest)
	case len(l.settling) > 0: // somebody waits for the next steps of a table
		return 0
	default:
		return longestRest
	}
}

// takeWaiting returns the events that the coming commit will bring about.
func (l *leader) takeWaiting(settled []uint64, changed bool) (events []chan struct{}) {
	if l.committed != nil {
		events, l.committed, l.callers = append(events, l.committed), nil, 0
	}
	if changed || l.now >= l.nextIdleAnswer {
		events, l.changed, l.nextIdleAnswer = append(events, l.changed), make(chan struct{}), l.now+idleAnswerEvery
	}
	for _, table := range settled {
		if event := l.settling[table]; event != nil {
			events = append(events, event)
			delete(l.settling, table)
		}
	}
	return events
}

// answer takes the results of a batch of commands, or nil if there are none.
func (l *leader) answer(commands []controller.Command, results []*wire.AdminResult) {
	if len(results) != len(commands) {
		results = make([]*wire.AdminResult, len(commands))
	}
	l.with(func(s *controller.Controller, now time.Duration) {
		for i, command := range commands {
			s.Answer(now, command, results[i])
		}
	})
	l.nudge()
}
