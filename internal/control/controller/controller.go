package controller

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"heatsink/internal/control/placement"
	"heatsink/internal/rpc/wire"
)

const (
	// RetryEvery is how often Flush should be called when nothing else happens.
	RetryEvery = 50 * time.Millisecond
	// reviewEvery paces everything that looks at all nodes.
	reviewEvery = 500 * time.Millisecond
)

// Policy holds the flags of control that decide things. Every control process should have the same.
type Policy struct {
	Ceiling       uint64        `default:"500" help:"Hard limit of one partition, in units a second, reads and writes together."`
	DefaultBudget uint64        `default:"2000" help:"Read budget and write budget, in units a second, of a PAY_PER_REQUEST table that names none."`
	SplitBytes    uint64        `default:"1073741824" help:"Size at which a partition splits."`
	Grace         time.Duration `default:"20s" help:"How long a node may be down before its replicas are rebuilt elsewhere."`
}

// Config is what a Controller is made from, besides the records.
type Config struct {
	Policy
	FirstKey *wire.AccessKey // for a new catalog
	Rand     *rand.Rand      // also draws hash seeds, so it must be unpredictable in production
	Log      *slog.Logger
}

// An Errand is an operation for a node. Pass it back to Answer exactly once, unless it sets a directory.
type Errand struct {
	Address string
	Op      *wire.AdminOp
	then    func(*wire.AdminResult)
}

// Output is what Flush leaves for the owner to do, in this order.
type Output struct {
	Records map[string][]byte // to commit together; nil deletes
	Errands []Errand
	Settled []uint64 // tables that have become active, or are gone
}

// A Controller's time starts at zero when it is opened.
type Controller struct {
	cfg Config
	now time.Duration

	tables     map[uint64]*table
	byName     map[string]*table
	names      []string // sorted
	tombstones map[uint64]struct{}
	deletedBy  map[uint64]*wire.TableTombstone // the latest deletions, by call
	nodes      map[string]*node
	replaced   int // of the nodes, as of the last review: dead, with nothing left on them
	lost       []uint64
	keyring    *wire.Keyring
	news       news
	placement  *placement.Cluster

	unsettled map[*table]struct{} // not ACTIVE
	touched   map[*table]struct{} // to be looked at by the next Flush
	wanting   map[*table]struct{} // with a partition that wants split credit

	nextRetry, nextReview time.Duration
	dirty                 map[string]message // nil deletes
	out                   Output
}

// Flush does what earlier calls have left, and whatever is due.
func (s *Controller) Flush(now time.Duration) Output {
	s.now = now
	if now >= s.nextReview {
		s.nextReview = now + reviewEvery
		s.review()
	}
	if now >= s.nextRetry {
		s.nextRetry = now + RetryEvery
		for t := range s.unsettled {
			s.touched[t] = struct{}{}
		}
	}
	for t := range s.touched {
		s.redirect(t)
		s.pursue(t)
	}
	s.touched = map[*table]struct{}{} // not clear: a map that was once large stays slow to walk
	out := s.out
	out.Records, s.out = s.takeRecords(), Output{}
	return out
}

func (s *Controller) review() {
	s.replaced = 0
	for address, n := range s.nodes {
		if s.assess(n); n.condition == placement.Dead && s.placement.Usage(address).Replicas == 0 {
			s.replaced++
		}
	}
	for t := range s.wanting {
		s.grantCredit(t)
	}
	if s.warm() {
		for _, step := range s.placement.Plan(s.now) {
			s.takeStep(step)
		}
	}
}

// send queues an errand. then gets what Answer does.
func (s *Controller) send(address string, op *wire.AdminOp, then func(*wire.AdminResult)) {
	s.out.Errands = append(s.out.Errands, Errand{address, op, then})
}

// Answer takes an errand's result, which is nil if the node couldn't be reached.
func (s *Controller) Answer(now time.Duration, e Errand, result *wire.AdminResult) {
	s.now = now
	if n := s.nodes[e.Address]; n != nil && result == nil {
		n.unreachable = true
		s.assess(n)
	}
	for _, status := range result.GetPartitions() {
		s.observe(status, false)
	}
	e.then(result)
}

func succeeded(result *wire.AdminResult) bool { return result.GetStatus() == wire.AdminResult_OK }

// newID returns a random ID, which is never zero.
func (s *Controller) newID() uint64 { return max(s.cfg.Rand.Uint64(), 1) }
