package workload

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/lab/history"
	"heatsink/internal/sys/wait"
)

// A Crowd sends requests to a set of keys at a steady rate, however slowly they are answered.
type Crowd struct {
	Table     string
	Keys      []string
	Rate      float64        // new requests a second; retries come on top
	After     time.Duration  // how long it waits before it begins
	Mix       []history.Kind // drawn from evenly
	Padding   int
	Bystander bool
	Queries   bool // half of its reads are a Query of the key
	Attempts  int  // if over rawAttempts, a client that isn't an SDK gives up only after so many
	Bank      Bank // if its Mix has transactions
}

// Mixes of requests. One write in eight empties the list, which keeps items small.
var (
	// Increments never reset the counter, so that it can be checked exactly.
	Increments = append(slices.Repeat([]history.Kind{history.Append}, 7), history.Reset)
	// Scores is increments, and as many reads.
	Scores = slices.Concat(Increments, slices.Repeat([]history.Kind{history.StrongRead}, 6), []history.Kind{history.EventualRead, history.EventualRead})
	// Spectators is increments, and seven times as many reads.
	Spectators = slices.Concat(Scores, slices.Repeat([]history.Kind{history.StrongRead}, 48))
	// Sessions also replaces and deletes items. It is for quiet keys: on a busy one, undecided deletes make the search slow.
	Sessions = slices.Concat(Scores, []history.Kind{history.Put, history.Put, history.Delete})
)

// Keys returns n keys that begin with the prefix.
func Keys(prefix string, n int) []string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprintf("%s-%d", prefix, i)
	}
	return keys
}

// How clients behave, as one request in so many.
const (
	viaSDK         = 8
	conditional    = 8
	abandoned      = 4  // not retried, whatever came of it
	doubled        = 25 // sent through two routers at once
	replayed       = 15 // sent again later, although it was answered
	viaQuietRouter = 50 // the last router hears little, so that its map grows old
)

const (
	rawAttempts = 3
	retryPause  = 50 * time.Millisecond
	// replayDelay is long enough for a split or a failover to come between a write and its replay.
	replayDelay = 3 * time.Second
	// maxInFlight bounds a crowd's connections during an outage. Requests beyond it aren't made.
	maxInFlight = 1500
)

// Play runs the crowds until ctx ends and their last requests have come back.
func (rec *Recorder) Play(ctx context.Context, seed uint64, crowds ...Crowd) {
	var players sync.WaitGroup
	for i, c := range crowds {
		players.Go(func() { rec.play(ctx, rand.New(rand.NewPCG(seed, uint64(i))), c) })
	}
	players.Wait()
}

func (rec *Recorder) play(ctx context.Context, rng *rand.Rand, c Crowd) {
	var requests sync.WaitGroup
	defer requests.Wait()
	var inFlight atomic.Int64
	last := lastWrites{}
	for _, a := range slices.Concat(Accounts(c.Table, c.Keys), c.Bank.Accounts) {
		last[a] = new(atomic.Uint64)
	}
	for next := time.Now().Add(c.After); wait.For(ctx, time.Until(next)); {
		next = next.Add(time.Duration(rng.ExpFloat64() / c.Rate * float64(time.Second)))
		own := rand.New(rand.NewPCG(rng.Uint64(), 0))
		if inFlight.Load() >= maxInFlight {
			continue
		}
		key := own.IntN(len(c.Keys))
		r := rec.NewRequest(c.Mix[own.IntN(len(c.Mix))], c.Table, c.Keys[key])
		r.Padding, r.Bystander = c.Padding, c.Bystander
		if r.Kind.Writes() && own.IntN(conditional) == 0 {
			r.IfLast = last[Account{r.Table, r.Key}].Load()
		}
		if r.Kind == history.TransactRead || r.Kind == history.TransactWrite {
			r.Request = c.Bank.transaction(own, r.Request, last)
		} else {
			r.ByQuery = c.Queries && !r.Kind.Writes() && own.IntN(2) == 0
		}
		inFlight.Add(1)
		requests.Go(func() {
			defer inFlight.Add(-1)
			rec.pursue(ctx, own, r, cmp.Or(c.Attempts, rawAttempts), last)
		})
	}
}

// pursue sends one request as one of several kinds of client would.
func (rec *Recorder) pursue(ctx context.Context, rng *rand.Rand, r Request, attempts int, last lastWrites) {
	router := rng.IntN(max(1, len(rec.routers)-1))
	if rng.IntN(viaQuietRouter) == 0 {
		router = len(rec.routers) - 1
	}
	if rng.IntN(viaSDK) == 0 && !r.ByQuery {
		rec.SendWithSDK(ctx, r, router, rng.IntN(replayed) == 0)
		return
	}
	if r.Kind.Writes() && rng.IntN(doubled) == 0 {
		var twin sync.WaitGroup
		defer twin.Wait()
		twin.Go(func() { rec.Send(r, router+1) })
	}
	a := rec.Send(r, router)
	for try := 1; try < attempts && !a.Outcome.Decided() && (attempts > rawAttempts || rng.IntN(abandoned) != 0) && wait.For(ctx, retryPause); try++ {
		a = rec.Send(r, router+try)
	}
	for _, p := range r.Items() {
		if a.Outcome == history.Done && p.Kind.Writes() && p.Kind != history.Delete && p.Kind != history.ConditionCheck {
			last[Account{p.Table, p.Key}].Store(r.Op)
		}
	}
	if r.Kind.Writes() && !a.Outcome.Harmless() && rng.IntN(replayed) == 0 && wait.For(ctx, time.Duration(rng.Int64N(int64(replayDelay)))) {
		rec.Send(r, len(rec.routers)-1)
	}
}

// ReadBack reads strongly every key that has been written to, until each has
// answered or ctx ends. It ends a history, so that lost writes show.
func (rec *Recorder) ReadBack(ctx context.Context) error { return rec.revisit(ctx, history.StrongRead) }

// WriteAgain does the same with one more write to each, to show that they all still take one.
func (rec *Recorder) WriteAgain(ctx context.Context) error { return rec.revisit(ctx, history.Append) }

func (rec *Recorder) revisit(ctx context.Context, kind history.Kind) error {
	const clients = 32
	written := map[[2]string]bool{}
	for _, a := range rec.History().Attempts {
		for _, p := range a.Items() {
			if p.Kind.Writes() {
				written[[2]string{p.Table, p.Key}] = true
			}
		}
	}
	keys := make(chan [2]string, len(written))
	for key := range written {
		keys <- key
	}
	close(keys)
	failures := make(chan error, clients)
	var sending sync.WaitGroup
	for router := range clients {
		sending.Go(func() {
			for key := range keys {
				if a := rec.Insist(ctx, rec.NewRequest(kind, key[0], key[1]), router); !a.Outcome.Decided() {
					failures <- fmt.Errorf("%v: %s", &a, a.Detail)
					return
				}
			}
		})
	}
	sending.Wait()
	close(failures)
	return <-failures
}

// Insist sends the request through one router after another until it is decided or ctx ends.
func (rec *Recorder) Insist(ctx context.Context, r Request, router int) history.Attempt {
	for ; ; router++ {
		if a := rec.Send(r, router); a.Outcome.Decided() || !wait.For(ctx, 4*retryPause) {
			return a
		}
	}
}

// Until tries until it succeeds. If ctx ends first, it returns the last error that wasn't about that.
func Until(ctx context.Context, try func() error) error {
	err := try()
	for err != nil && wait.For(ctx, 2*retryPause) {
		if latest := try(); latest == nil || ctx.Err() == nil {
			err = latest
		}
	}
	return err
}
