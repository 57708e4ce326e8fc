package control

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/control/catalog"
	"heatsink/internal/control/client"
	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

// longestTick is the most that the controller's time advances at once. After a longer gap it
// was this process that stood still, and the nodes must not all be taken for dead.
const longestTick = 500 * time.Millisecond

// A commit is a round among the control processes, even if it only proves the term for those who waited.
// So that a few hundred calls a second don't each have one to themselves, it is followed by
// a rest: restForEach of its callers, up to longestRest. A lone caller hardly notices.
const restForEach, longestRest = 5 * time.Millisecond, 20 * time.Millisecond

// Watchers that have nothing to hear are all answered together, every rollCall, so that they share one commit.
const rollCall = client.WatchHold - 2*watchGap

// An office is one term of the elected process. Calls take turns on the controller, and then wait
// for the next commit, which carries all their changes together and proves that the term lasts.
type office struct {
	ctx      context.Context // ends with the term
	term     *catalog.Term
	couriers *couriers
	metrics  *metrics
	wake     chan struct{}

	mu         sync.Mutex
	controller *controller.Controller
	now        time.Duration
	lastTick   time.Time
	committed  chan struct{} // closed by the next commit; nil if nobody waits
	callers    int           // who wait for it
	news       chan struct{} // closed when the controller's cursor has moved, and at each roll call
	nextRoll   time.Duration
	settling   map[uint64]chan struct{} // closed when that table settles
	lost       []uint64                 // as committed
}

// with gives f sole use of the controller. What it learns there may not be committed yet.
func (o *office) with(f func(s *controller.Controller, now time.Duration)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	tick := time.Now()
	o.now, o.lastTick = o.now+min(tick.Sub(o.lastTick), longestTick), tick
	f(o.controller, o.now)
}

func (o *office) nudge() { wait.Wake(o.wake) }

// decide returns f's answer once everything that it rests on is committed.
func decide[T any](ctx context.Context, o *office, f func(*controller.Controller, time.Duration) (T, error)) (answer T, err error) {
	var committed chan struct{}
	o.with(func(s *controller.Controller, now time.Duration) {
		if answer, err = f(s, now); o.committed == nil {
			o.committed = make(chan struct{})
		}
		committed = o.committed
		o.callers++
	})
	o.nudge()
	select {
	case <-committed:
		return answer, err
	case <-o.ctx.Done():
	case <-ctx.Done():
	}
	var none T
	return none, errDeposed
}

// await waits for an event, but not for long, and not beyond the call or the term.
func (o *office) await(ctx context.Context, event <-chan struct{}, limit time.Duration) {
	select {
	case <-event:
	case <-time.After(limit):
	case <-ctx.Done():
	case <-o.ctx.Done():
	}
}

// run commits and sends what the controller has decided, until the term ends.
func (o *office) run() error {
	ticker := time.NewTicker(controller.RetryEvery)
	defer ticker.Stop()
	for cursor := uint64(0); ; {
		var out controller.Output
		var lost []uint64
		var waiting []chan struct{}
		var rest time.Duration
		o.with(func(s *controller.Controller, now time.Duration) {
			out, lost = s.Flush(now), s.Lost()
			rest = o.restAfter(out)
			waiting = o.takeWaiting(out.Settled, cursor != s.Cursor())
			cursor = s.Cursor()
		})
		if len(out.Records)+len(out.Errands)+len(waiting) > 0 {
			if err := o.term.Commit(o.ctx, out.Records); err != nil {
				return err
			}
			o.metrics.records.Add(float64(len(out.Records)))
			o.metrics.errands.Add(float64(len(out.Errands)))
		}
		o.with(func(*controller.Controller, time.Duration) { o.lost = lost })
		o.couriers.dispatch(out.Errands)
		for _, event := range waiting {
			close(event)
		}
		if rest > 0 {
			o.await(o.ctx, nil, rest)
		}
		select {
		case <-o.wake:
		case <-ticker.C:
		case <-o.ctx.Done():
			return o.ctx.Err()
		}
	}
}

// restAfter returns the rest that is to follow the coming commit.
func (o *office) restAfter(out controller.Output) time.Duration {
	switch {
	case len(out.Records)+len(out.Errands) == 0:
		return min(time.Duration(o.callers)*restForEach, longestRest)
	case len(o.settling) > 0: // somebody waits for the next steps of a table
		return 0
	default:
		return longestRest
	}
}

// takeWaiting returns the events that the coming commit will bring about.
func (o *office) takeWaiting(settled []uint64, news bool) (events []chan struct{}) {
	if o.committed != nil {
		events, o.committed, o.callers = append(events, o.committed), nil, 0
	}
	if news || o.now >= o.nextRoll {
		events, o.news, o.nextRoll = append(events, o.news), make(chan struct{}), o.now+rollCall
	}
	for _, table := range settled {
		if event := o.settling[table]; event != nil {
			events = append(events, event)
			delete(o.settling, table)
		}
	}
	return events
}

// answer takes the results of a batch of errands, or nil if there are none.
func (o *office) answer(errands []controller.Errand, results []*wire.AdminResult) {
	if len(results) != len(errands) {
		results = make([]*wire.AdminResult, len(errands))
	}
	o.with(func(s *controller.Controller, now time.Duration) {
		for i, errand := range errands {
			s.Answer(now, errand, results[i])
		}
	})
	o.nudge()
}
