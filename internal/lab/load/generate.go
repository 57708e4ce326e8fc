package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
)

const (
	// MaxWorkers bounds a stream's attempts in flight, and so its connections, to
	// what the usual limit on open files allows. Beyond it requests go out late,
	// which counts in their latency.
	MaxWorkers = 4096
	// maxLag is how late a request may be sent. A later one is recorded as unsent, so that a run ends.
	maxLag = 5 * time.Second
	// MaxLatency is more than any attempt takes: its lag, then making a connection, then a driver's time-out.
	MaxLatency = 30 * time.Second
	// maxComplaints is enough to show what is going wrong; the samples have the count.
	maxComplaints = 5
)

// A Job is one generator's part of a plan.
type Job struct {
	Plan    Plan
	Target  Target
	Start   time.Time
	Number  uint32  // from 1, and different for each of the plan's generators
	Streams []int   // those that it sends
	Share   float64 // of their rates and callers
	Shared  string  // a file, empty at first, in which one machine's generators keep their game servers' counters
}

// A Record is what a generator saw.
type Record struct {
	Samples    []Sample
	Complaints []string // the first few errors and wrong answers
}

// A Tally counts answers as they come, for showing progress.
type Tally struct{ Done, NotDone atomic.Int64 }

type generator struct {
	Job
	start   time.Time // on the monotonic clock
	writes  atomic.Uint32
	tally   *Tally
	servers []gameServer
	crowd   crowdAnswers

	mu     sync.Mutex
	logs   [][]Sample
	record Record
}

// Generate sends the job's traffic, waits for the last answer, and checks what was read.
func Generate(ctx context.Context, job Job, driver Driver, tally *Tally) (Record, error) {
	servers, unmap, err := openGameServers(job.Shared, job.Plan.GameServers, job.Plan.PoolSize)
	if err != nil {
		return Record{}, err
	}
	defer unmap()
	g := &generator{Job: job, start: time.Now().Add(time.Until(job.Start)), tally: tally, servers: servers}
	group, ctx := errgroup.WithContext(ctx)
	for _, index := range job.Streams {
		group.Go(func() error {
			store, err := driver(job.Target)
			if err != nil {
				return err
			}
			defer store.Close()
			s := &sender{generator: g, dealer: newDealer(&g.Plan, index, job.Share, uint64(job.Number)), store: store, idle: make(chan task)}
			if s.dealer.Callers > 0 {
				return s.closedLoop(ctx)
			}
			return s.openLoop(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return Record{}, err
	}
	g.record.Samples = slices.Concat(g.logs...)
	audit(g.record.Samples, job.Number, g.condemn)
	if g.Plan.Sorted {
		g.crowd.auditSeats(g.record.Samples, g.condemn)
		g.crowd.auditPages(g.record.Samples, g.condemn)
	}
	return g.record, nil
}

func (g *generator) now() time.Duration { return time.Since(g.start) }

// condemn marks an answer as wrong.
func (g *generator) condemn(s *Sample, err error) {
	s.Outcome = client.Wrong
	g.complain(s, err)
}

func (g *generator) complain(s *Sample, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	// Wrong answers have room of their own, so that a fault's broken connections can't crowd them out.
	if n := len(g.record.Complaints); n < maxComplaints || s.Outcome == client.Wrong && n < 2*maxComplaints {
		g.record.Complaints = append(g.record.Complaints,
			fmt.Sprintf("at %.3f s, %s in %s: %v", s.Sent.Seconds(), KeyName(s.Key), g.Plan.Tables[s.Table], err))
	}
}

func (g *generator) keep(log []Sample) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.logs = append(g.logs, log)
}

// A sender sends one stream.
type sender struct {
	*generator
	dealer *dealer
	store  Store

	idle    chan task // received from by each worker that has nothing to do
	workers atomic.Int32
	tasks   sync.WaitGroup
	running sync.WaitGroup
}

// A task is an attempt, and any that follow from its being refused.
type task struct {
	Sample
	settled *atomic.Bool // shared by attempts at one request, if they can overlap
	server  *gameServer  // that sends it, if there are any
	paid    int64        // for this attempt, from the server's retry quota
}

func (s *sender) openLoop(ctx context.Context) error {
	alarm, err := newAlarm()
	if err != nil {
		return err
	}
	defer alarm.close()
	defer s.running.Wait()
	defer close(s.idle)
	defer s.tasks.Wait()
	for sample := range s.dealer.schedule(s.Plan.Duration) {
		if early := sample.Due - s.now(); early > 0 {
			err = alarm.sleep(early)
		}
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		s.tasks.Add(1)
		s.assign(s.newTask(sample))
	}
	return nil
}

// assign gives the task to a worker, waiting for one if need be.
func (s *sender) assign(t task) {
	if !s.offer(t) {
		s.idle <- t
	}
}

// offer gives the task to an idle worker or a new one, unless there can be no more.
func (s *sender) offer(t task) bool {
	select {
	case s.idle <- t:
		return true
	default:
	}
	if s.workers.Add(1) > MaxWorkers {
		s.workers.Add(-1)
		return false
	}
	s.running.Go(func() {
		w := worker{sender: s, call: s.store.Caller()}
		for more := true; more; t, more = <-s.idle {
			w.pursue(t)
			s.tasks.Done()
		}
		s.keep(w.log)
	})
	return true
}

func (s *sender) closedLoop(ctx context.Context) error {
	time.Sleep(s.dealer.Start - s.now())
	for range max(1, int(float64(s.dealer.Callers)*s.Share)) {
		dealer := s.dealer.fork()
		s.running.Go(func() {
			w := worker{sender: s, call: s.store.Caller()}
			for now := s.now(); now < s.Plan.Duration && ctx.Err() == nil; now = s.now() {
				w.pursue(s.newTask(dealer.draw(now)))
			}
			s.keep(w.log)
		})
	}
	s.running.Wait()
	return ctx.Err()
}

func (s *sender) newTask(sample Sample) task {
	t := task{Sample: sample}
	if len(s.servers) > 0 {
		t.server = &s.servers[rand.IntN(len(s.servers))]
	}
	if t.Kind.Writes() {
		t.Version = uint64(s.Number)<<32 | uint64(s.writes.Add(1))
	}
	if s.dealer.Patience > 0 && s.dealer.Callers == 0 {
		t.settled = new(atomic.Bool)
	}
	return t
}

// A worker makes one attempt at a time.
type worker struct {
	*sender
	call    Caller
	request Request
	scratch []byte
	log     []Sample
}

// pursue makes attempts until the request is done, the retries are spent, or another worker has taken over.
func (w *worker) pursue(t task) {
	for {
		last := int(t.Attempt) >= w.dealer.Retries
		keptTurn := func() bool { return true }
		if t.settled != nil && !last {
			keptTurn = w.retryIfSlow(t)
		}
		w.log = append(w.log, t.Sample)
		s := &w.log[len(w.log)-1]
		answer := w.attempt(s, t.server)
		if t.server != nil && w.dealer.Retries == 0 && w.dealer.Callers == 0 {
			w.retryAsSDK(t, answer)
		}
		if s.Outcome == client.Done && t.settled != nil {
			s.Replay = t.settled.Swap(true) && s.Kind.Writes()
		}
		if !keptTurn() || last || !s.Outcome.Retryable() || w.dealer.Polite && s.Outcome.OverLimit() {
			return
		}
		time.Sleep(w.dealer.RetryWait)
		if t.settled != nil && t.settled.Load() {
			return
		}
		t.Attempt, t.Due = t.Attempt+1, w.now()
	}
}

// retryAsSDK has the next attempt made when the SDK would make it, unless the run is over by then. No worker waits meanwhile.
func (s *sender) retryAsSDK(t task, answer Answer) {
	var pause time.Duration
	pause, t.paid = t.server.retry(t.Attempt, t.paid, answer)
	if t.paid == 0 || s.now()+pause >= s.Plan.Duration {
		return
	}
	s.tasks.Add(1)
	time.AfterFunc(pause, func() {
		t.Attempt, t.Due = t.Attempt+1, s.now()
		s.assign(t)
	})
}

// retryIfSlow has another worker make the next attempt once our patience is up.
// It returns a function that cancels this, and reports whether it was in time.
func (s *sender) retryIfSlow(t task) (cancel func() bool) {
	s.tasks.Add(1)
	timer := time.AfterFunc(s.dealer.Patience, func() {
		t.Attempt, t.Due = t.Attempt+1, s.now()
		if t.settled.Load() || !s.offer(t) {
			s.tasks.Done()
		}
	})
	return func() bool {
		stopped := timer.Stop()
		if stopped {
			s.tasks.Done()
		}
		return stopped
	}
}

// attempt sends the sample's request and fills in what became of it.
func (w *worker) attempt(s *Sample, server *gameServer) Answer {
	size := sizeOf(s.Key, w.dealer.Sizes)
	s.Units = uint16(s.Kind.Units(size))
	size -= ListSize(w.dealer.List)
	answer, err := w.send(s, w.compose(s, size), server)
	if answer.Outcome == client.Done {
		w.tally.Done.Add(1)
	} else {
		w.tally.NotDone.Add(1)
	}

	switch {
	case err != nil:
		w.complain(s, err)
	case answer.Outcome == client.Done && (s.Kind == Join || s.Kind == Top):
		if err := w.crowd.take(s, answer.Value, size); err != nil {
			w.condemn(s, err)
		}
	case answer.Outcome != client.Done || !s.Kind.gets():
	case answer.Value == nil && len(w.dealer.Keys) > 0:
		w.condemn(s, errors.New("an item that was filled beforehand is missing"))
	case answer.Value == nil:
		s.Units = 1
	case !readValue(s, answer.Value, size, &w.scratch):
		w.condemn(s, fmt.Errorf("read a value that was never written: %.60q", answer.Value))
	}
	return answer
}

// compose reuses the worker's request for a sample, whose item has this size apart from its list.
func (w *worker) compose(s *Sample, size int) *Request {
	r := &w.request
	*r = Request{
		Kind: s.Kind, Endpoint: rand.IntN(cmp.Or(w.dealer.Routers, len(w.Target.Endpoints))), Table: w.Plan.Tables[s.Table],
		Key: appendKeyName(r.Key[:0], s.Key), Value: r.Value[:0], ID: r.ID[:0], List: w.dealer.List, Timed: w.dealer.Protected,
		Version: s.Version, Sorted: w.Plan.Sorted, Updates: w.dealer.Updates,
	}
	s.Router = uint8(r.Endpoint)
	if s.Kind.Writes() {
		r.ID = appendRequestID(r.ID, uint64(w.Start.UnixNano()), s.Version)
		if w.Plan.SDKIDs {
			r.SDKAttempt = int(s.Attempt) + 1
		}
	}
	if t := &w.dealer.Transfers; s.Kind == Transfer {
		r.Payees, r.Value, s.Units = t.payeesOf(s), append(r.Value, filler()[:t.Bytes]...), uint16(t.Units())
	}
	if s.Kind == Write || s.Kind == Score {
		r.Value, r.IndexKeys = appendValue(r.Value, s, size), w.dealer.appendIndexKeys(nil, s)
	}
	return r
}

// send waits for a connection if the request has a game server, makes the call unless it is too late, and notes the times.
func (w *worker) send(s *Sample, r *Request, server *gameServer) (answer Answer, err error) {
	s.Sent = w.now()
	connected := s.Sent
	if server != nil {
		server.acquire()
		defer server.release()
		connected = w.now()
	}
	if connected-s.Due <= maxLag {
		answer, err = w.call(r)
	}
	s.Done, s.Outcome, s.Spent = w.now(), answer.Outcome, answer.Spent
	s.Spent.Set(Pool, connected-s.Sent)
	return answer, err
}
